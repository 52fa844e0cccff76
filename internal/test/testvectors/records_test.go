package testvectors

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

type verdictTag struct {
	Member  block.MemberID `json:"member"`
	Verdict block.Verdict  `json:"verdict"`
	Tag     block.Tag      `json:"tag"`
}

type recordVector struct {
	Name        string            `json:"name"`
	Disclosure  *block.Disclosure `json:"disclosure"`
	Commitment  block.Hash        `json:"commitment"`
	ErasureKey  block.Salt        `json:"erasure_key"`
	ErasureTag  block.Tag         `json:"erasure_tag"`
	VerdictTags []verdictTag      `json:"verdict_tags"`
}

var recordTime = time.Date(2027, time.January, 4, 9, 30, 0, 123456000, time.UTC)

func newRecord(seed byte, metadata block.Metadata, terms, payload string) *block.Record {
	return must(block.NewRecord(rand.NewChaCha8([32]byte{seed}), metadata, []byte(terms), []byte(payload)))
}

// The committed file pins these constructions; an independent verifier recomputes them.
func TestRecords(t *testing.T) {
	network := newNetwork()
	proposer, counterparty := network.Members[0].ID, network.Members[1].ID
	chain := network.Members[0].NewChain()
	newVector := func(name string, record *block.Record) recordVector {
		header := chain.AppendHeader(block.Header{Commitment: record.Commitment(proposer)})
		disclosure := record.Disclose(header.ID(), block.PartMetadata, block.PartTerms, block.PartPayload)
		vector := recordVector{
			Name:       name,
			Disclosure: disclosure,
			Commitment: header.Commitment,
			ErasureKey: block.ErasureKey(
				record.Metadata.Salt,
			),
			ErasureTag: block.ErasureTag(record.Metadata.Salt, header.Sequence),
		}
		for verdict := block.VerdictApprove; verdict <= block.VerdictSupersede; verdict++ {
			member := proposer
			if !verdict.IsAllowed(header.ID(), member) {
				member = counterparty
			}
			vector.VerdictTags = append(
				vector.VerdictTags,
				verdictTag{member, verdict, block.VerdictTag(record.Terms.Salt, header.ID(), member, verdict)},
			)
		}
		return vector
	}
	for _, vector := range syncVectors(t, "records.json", []recordVector{
		newVector("all parts", newRecord(
			1, block.Metadata{Kind: "règlement", RecordedAt: recordTime, EffectiveAt: time.Unix(-1, 0)},
			"pay 100 EUR", "\x00\xff",
		)),
		newVector("empty parts", newRecord(2, block.Metadata{RecordedAt: recordTime}, "", "")),
	}) {
		record := block.Record{
			Metadata: *vector.Disclosure.Metadata,
			Terms:    *vector.Disclosure.Terms,
			Payload:  *vector.Disclosure.Payload,
		}
		if record.Commitment(proposer) != vector.Commitment {
			t.Errorf("%s: the disclosure does not open commitment %s", vector.Name, vector.Commitment)
		}
	}
}
