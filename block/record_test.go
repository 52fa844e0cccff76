package block_test

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var allParts = []block.Part{block.PartMetadata, block.PartTerms, block.PartPayload}

func newRecord() *block.Record {
	return testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{Kind: "vote"}, []byte("yes"), []byte("yes")))
}

func TestEqualContentHasUnrelatedDigests(t *testing.T) {
	seen := map[block.Hash]bool{}
	for range 2 {
		for _, digest := range newRecord().Digests(block.MemberID{}) {
			seen[digest] = true
		}
	}
	if len(seen) != 2*block.PartCount {
		t.Errorf("two equal records have %d distinct digests, expected 6", len(seen))
	}
}

func TestDisclosureOpensExactlyItsParts(t *testing.T) {
	record, creator := newRecord(), network.Members[0]
	header := creator.NewChain().AppendHeader(block.Header{Commitment: record.Commitment(creator.ID)})
	for subset := range 1 << block.PartCount {
		var parts []block.Part
		for _, part := range allParts {
			if subset>>part&1 == 1 {
				parts = append(parts, part)
			}
		}
		disclosure := record.Disclose(header.ID(), parts...)
		if err := disclosure.Verify(&header); err != nil {
			t.Errorf("parts %v: %v", parts, err)
		}
		for part, opening := range disclosure.Openings() {
			if (opening != nil) != (subset>>part&1 == 1) {
				t.Errorf("parts %v: %s has opening %v", parts, block.Part(part), opening)
			}
		}
		fields := [][]byte{disclosure.Block.Creator[:], disclosure.Block.Hash[:]}
		for part, opening := range disclosure.Openings() {
			fields = append(fields, disclosure.Digests[part][:])
			if opening != nil {
				fields = append(fields, opening.Salt[:], opening.Content)
			}
		}
		for fieldIndex, field := range fields {
			for i := range field {
				field[i] ^= 1
				if disclosure.Verify(&header) == nil {
					t.Errorf("parts %v: disclosure verifies with byte %d of field %d changed", parts, i, fieldIndex)
				}
				field[i] ^= 1
			}
		}
		disclosure.Block.Sequence++
		if disclosure.Verify(&header) == nil {
			t.Errorf("parts %v: disclosure verifies with another sequence", parts)
		}
	}
}

func TestCopiedDigestsCannotBeOpened(t *testing.T) {
	record := newRecord()
	copied, copier := record.Digests(network.Members[0].ID), network.Members[1]
	header := copier.NewChain().AppendHeader(block.Header{Commitment: copied.Commitment(copier.ID)})
	disclosure := &block.Disclosure{Block: header.ID(), Digests: copied, Payload: &record.Payload}
	if err := disclosure.Verify(&header); !errors.Is(err, block.ErrDisclosureMismatch) {
		t.Errorf("error is %v, expected ErrDisclosureMismatch", err)
	}
}

func TestVerdictNeedsTheTermsSalt(t *testing.T) {
	salt, approver := newRecord().Terms.Salt, network.Members[1]
	proposal := network.Members[0].NewChain().Append()
	header := approver.NewChain().AppendHeader(block.Header{
		Pointers: []block.Pointer{{ID: proposal, Kind: block.PointerReference}},
		Tags:     []block.Tag{block.VerdictTag(salt, proposal, approver.ID, block.VerdictApprove)},
	})
	if verdict, ok := header.FindVerdict(salt, proposal); !ok || verdict != block.VerdictApprove {
		t.Errorf("verdict is %s, expected approve", verdict)
	}
	if verdict, ok := header.FindVerdict(block.Salt{}, proposal); ok {
		t.Errorf("verdict %s is readable without the salt", verdict)
	}
}

func TestNewRecordRejectsUnencodableMetadata(t *testing.T) {
	for _, metadata := range []block.Metadata{
		{Kind: strings.Repeat("k", block.MaxKindBytes+1)}, {Kind: "\xff"},
		{EffectiveAt: time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)},
	} {
		if _, err := block.NewRecord(rand.Reader, metadata, nil, nil); !errors.Is(err, block.ErrMalformed) {
			t.Errorf("%+v: error is %v, expected ErrMalformed", metadata, err)
		}
	}
}
