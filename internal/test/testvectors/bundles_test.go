package testvectors

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// scenario is a settlement. The proposer's chain is: 1 the proposal, 2 a record
// that is later erased, 3 a withheld record, 4 the commit, 5 the erasure.
type scenario struct {
	network *testnetwork.Network
	// members has the admission of the fourth member and the revocation of the third.
	members          *roster.Roster
	chains           [4]*testnetwork.Chain
	proposal, erased *block.Record
}

func newScenario() *scenario {
	s := &scenario{network: newNetwork()}
	parties := append(slices.Clip(s.network.Members), s.network.NewApplicant(3))
	for i, party := range parties {
		s.chains[i] = party.NewChain()
	}
	s.proposal = newRecord(
		1,
		block.Metadata{Kind: "settlement", RecordedAt: recordTime, EffectiveAt: recordTime.AddDate(0, 0, 2)},
		"pay 100 EUR",
		"limit checked",
	)
	s.erased = newRecord(2, block.Metadata{Kind: "fraud-match", RecordedAt: recordTime}, "", "personal data")
	proposer := s.chains[0]
	proposer.AppendHeader(block.Header{Commitment: s.proposal.Commitment(parties[0].ID)})
	proposer.AppendHeader(block.Header{Commitment: s.erased.Commitment(parties[0].ID)})
	proposer.Append()
	id := proposer.IDAt(1)
	answer := func(party int, kind block.PointerKind, taggedParty int, verdicts ...block.Verdict) {
		header := block.Header{Commitment: block.Hash{byte(party)}, Pointers: []block.Pointer{{ID: id, Kind: kind}}}
		for _, verdict := range verdicts {
			header.Tags = append(header.Tags, block.VerdictTag(s.proposal.Terms.Salt, id, parties[taggedParty].ID, verdict))
		}
		s.chains[party].AppendHeader(header)
	}
	answer(0, block.PointerReference, 0, block.VerdictCommit)
	proposer.AppendHeader(block.Header{Empty: true, Tags: []block.Tag{block.ErasureTag(s.erased.Metadata.Salt, 2)}})
	answer(1, block.PointerReference, 1, block.VerdictApprove)
	// The first verdict is final.
	answer(1, block.PointerReference, 1, block.VerdictReject)
	// A copy of another member's tag.
	answer(2, block.PointerReference, 1, block.VerdictApprove)
	answer(2, block.PointerTip, 2, block.VerdictApprove) // No reference.
	answer(2, block.PointerReference, 2, block.VerdictCancel, block.VerdictReject, block.VerdictApprove)
	answer(3, block.PointerReference, 3, block.VerdictApprove)

	s.members = s.network.Roster
	for _, change := range []roster.Change{
		{Admit: &roster.Admission{Member: parties[3].Description}},
		{Revoke: &roster.Revocation{LastGood: s.chains[2].IDAt(1)}},
	} {
		s.members = must(s.members.Apply(amendVersion2(s.network, s.members, change)))
	}
	return s
}

func (s *scenario) buildDecision(parts ...block.Part) *bundle.Bundle {
	b := bundle.NewDecision(s.members, s.chains[0].IDAt(1))
	for _, chain := range s.chains {
		b.AddAttestation(new(chain.Attest(1, chain.Head().Sequence)))
	}
	if len(parts) > 0 {
		b.AddDisclosure(s.proposal.Disclose(*b.Decision, parts...))
	}
	return b
}

func (s *scenario) buildInterval() *bundle.Bundle {
	chain := s.chains[0]
	b := bundle.NewInterval(s.network.Roster, 1, chain.Head())
	b.AddAttestation(new(chain.Attest(1, 2)))
	b.AddAttestation(new(chain.Attest(3, 3)))
	b.AddAttestation(new(chain.Attest(5, 5)))
	b.AddAttestation(new(chain.Attest(4, 5))) // Extends the range before it, under the same signature.
	b.AddDisclosure(s.proposal.Disclose(chain.IDAt(1), block.PartMetadata, block.PartTerms, block.PartPayload))
	b.AddErasure(chain.IDAt(2), s.erased.Metadata.Salt)
	return b
}

func (s *scenario) buildEquivocation() *bundle.Bundle {
	fork := s.chains[1].Fork(1)
	fork.Extend(3)
	return bundle.NewEquivocation(
		s.network.Roster,
		&block.EquivocationProof{First: s.chains[1].Attest(1, 2), Second: fork.Attest(3, 4)},
	)
}

// summarize lists the derived conclusions, in the order of the parties.
func (s *scenario) summarize(report *bundle.Report) string {
	var entries []string
	describe := func(b bundle.Block, conclusion any) {
		party := slices.IndexFunc(s.chains[:], func(c *testnetwork.Chain) bool { return c.Head().Creator == b.ID.Creator })
		entry := fmt.Sprintf("%d:%d %v", party, b.ID.Sequence, conclusion)
		if b.IsRevoked {
			entry += " revoked"
		}
		entries = append(entries, entry)
	}
	switch {
	case report.Decision != nil:
		describe(report.Decision.Block, report.Decision.Status)
		entries = append(entries, summarizeRule(report.Decision)...)
		for _, answer := range report.Decision.Answers {
			if answer.Verdict == 0 {
				describe(answer.Block, "unknown")
			} else {
				describe(answer.Block, answer.Verdict)
			}
		}
	case report.Interval != nil:
		for _, entry := range report.Interval.Blocks {
			describe(entry.Block, entry.Status)
			if entry.Verdict != 0 {
				describe(entry.Block, entry.Verdict)
			}
		}
	default:
		describe(bundle.Block{ID: report.Equivocation.Blocks[0]}, "forked")
	}
	slices.Sort(entries)
	return strings.Join(entries, ", ")
}

type bundleCase struct {
	name string
	file []byte
	// summary is empty for an invalid bundle.
	summary string
}

func (s *scenario) listCases() []bundleCase {
	edit := func(b *bundle.Bundle, change func(*bundle.Bundle)) []byte {
		b = must(bundle.Parse(must(b.Encode()))) // A deep copy.
		change(b)
		return must(jsonfile.Encode(b))
	}
	decision, interval, equivocation := s.buildDecision(block.PartTerms), s.buildInterval(), s.buildEquivocation()
	proposer := s.chains[0]
	fork := proposer.Fork(2)
	fork.Extend(1)
	malformed := &block.Record{Metadata: block.Opening{Content: []byte("not metadata")}}
	malformedChain := s.network.Members[0].NewChain()
	malformedChain.AppendHeader(block.Header{Commitment: malformed.Commitment(proposer.Head().Creator)})
	endpointUpdate := signUpdate(must(s.members.Propose(roster.Change{
		UpdateEndpoints: &roster.EndpointUpdate{RootState: roster.RootState{Member: s.network.Members[0].ID}},
	})), s.network.Members[0].RootKey)
	const intervalSummary = "0:1 disclosed, 0:2 erased, 0:3 withheld, 0:4 commit, 0:4 withheld, 0:5 empty"

	return []bundleCase{
		{"decision", must(decision.Encode()), "0:1 disclosed, 0:4 commit, 1:1 approve, 2:3 reject revoked, 3:1 approve"},
		{
			"decision-without-terms",
			must(s.buildDecision().Encode()),
			"0:1 withheld, 0:4 unknown, 1:1 unknown, 1:2 unknown, 2:1 unknown, 2:3 unknown revoked, 3:1 unknown",
		},
		{"interval", must(interval.Encode()), intervalSummary},
		{"interval-with-metadata-of-erased-record", edit(interval, func(b *bundle.Bundle) {
			b.AddDisclosure(s.erased.Disclose(proposer.IDAt(2), block.PartMetadata))
		}), intervalSummary},
		{"equivocation", must(equivocation.Encode()), "1:2 forked"},
		{name: "another-network", file: edit(decision, func(b *bundle.Bundle) { b.Network[0] ^= 1 })},
		{name: "no-claim", file: edit(decision, func(b *bundle.Bundle) { b.Decision = nil })},
		{name: "two-claims", file: edit(decision, func(b *bundle.Bundle) { b.Interval = interval.Interval })},
		{name: "decision-not-attested", file: edit(decision, func(b *bundle.Bundle) { b.Decision.Hash[0] ^= 1 })},
		{name: "missing-admission", file: edit(decision, func(b *bundle.Bundle) { b.Amendments = b.Amendments[1:] })},
		{
			name: "repeated-amendment",
			file: edit(decision, func(b *bundle.Bundle) { b.Amendments = append(b.Amendments, flipBit(b.Amendments[0], -2)) }),
		},
		{
			name: "endpoint-update",
			file: edit(decision, func(b *bundle.Bundle) { b.Amendments = append(b.Amendments, endpointUpdate) }),
		},
		{
			name: "changed-terms",
			file: edit(decision, func(b *bundle.Bundle) { b.Disclosures[0].Terms.Content = []byte("pay 900 EUR") }),
		},
		{name: "terms-presented-as-payload", file: edit(decision, func(b *bundle.Bundle) {
			b.Disclosures[0].Terms, b.Disclosures[0].Payload = nil, b.Disclosures[0].Terms
		})},
		{
			name: "changed-hidden-digest",
			file: edit(decision, func(b *bundle.Bundle) { b.Disclosures[0].Digests[block.PartPayload][0] ^= 1 }),
		},
		{name: "repeated-disclosure", file: edit(decision, func(b *bundle.Bundle) { b.AddDisclosure(b.Disclosures[0]) })},
		{
			name: "malformed-metadata",
			file: edit(bundle.NewDecision(s.network.Roster, malformedChain.Head()), func(b *bundle.Bundle) {
				b.AddAttestation(new(malformedChain.Attest(1, 1)))
				b.AddDisclosure(malformed.Disclose(*b.Decision, block.PartMetadata))
			}),
		},
		{
			name: "attestation-with-trailing-byte",
			file: edit(decision, func(b *bundle.Bundle) { b.Attestations[1] = append(b.Attestations[1], 0) }),
		},
		{
			name: "interval-with-gap",
			file: edit(interval, func(b *bundle.Bundle) { b.Attestations = slices.Delete(b.Attestations, 1, 2) }),
		},
		{
			name: "interval-with-fork",
			file: edit(interval, func(b *bundle.Bundle) { b.AddAttestation(new(fork.Attest(3, 3))) }),
		},
		{name: "interval-from-sequence-0", file: edit(interval, func(b *bundle.Bundle) { b.Interval.FirstSequence = 0 })},
		{
			name: "erasure-of-another-block",
			file: edit(interval, func(b *bundle.Bundle) { b.Erasures[0].Block = proposer.IDAt(3) }),
		},
		{name: "erasure-without-its-tag", file: edit(interval, func(b *bundle.Bundle) {
			b.Interval.LastBlock, b.Attestations = proposer.IDAt(3), b.Attestations[:2]
		})},
		{
			name: "equivocation-of-another-member",
			file: edit(equivocation, func(b *bundle.Bundle) { b.Equivocation = &s.network.Members[0].ID }),
		},
		{
			name: "equivocation-without-conflict",
			file: edit(equivocation, func(b *bundle.Bundle) { b.Attestations[1] = b.Attestations[0] }),
		},
		{
			name: "base64-with-padding-bits",
			file: bytes.Replace(must(decision.Encode()), []byte(`"cGF5IDEwMCBFVVI="`), []byte(`"cGF5IDEwMCBFVVJ="`), 1),
		},
	}
}

func (s *scenario) verify(file []byte) (*bundle.Report, error) {
	parsed, err := bundle.Parse(file)
	if err != nil {
		return nil, err
	}
	return parsed.Verify(s.network.Roster)
}

type bundleVector struct {
	Name    string         `json:"name"`
	File    string         `json:"file"`
	IsValid bool           `json:"valid"`
	Report  *bundle.Report `json:"report,omitempty"`
}

func TestBundles(t *testing.T) {
	s := newScenario()
	var vectors []bundleVector
	for _, c := range slices.Concat(s.listCases(), listRuleCases(), listRetiredKeyCases()) {
		entry := bundleVector{Name: c.name, File: "bundles/" + c.name + ".json", IsValid: c.summary != ""}
		var err error
		entry.Report, err = s.verify(syncFile(t, entry.File, c.file))
		if checkValidity(t, c.name, entry.IsValid, err) && s.summarize(entry.Report) != c.summary {
			t.Errorf("%s: report shows %q, expected %q", c.name, s.summarize(entry.Report), c.summary)
		}
		vectors = append(vectors, entry)
	}
	syncVectors(t, "bundles.json", vectors)
}

func TestBundleRejectsEveryChangedCharacter(t *testing.T) {
	s := newScenario()
	for _, b := range []*bundle.Bundle{s.buildDecision(block.PartTerms), s.buildInterval(), s.buildEquivocation()} {
		file := must(b.Encode())
		if _, err := s.verify(file); err != nil {
			t.Fatal(err)
		}
		for index := range file {
			if report, err := s.verify(flipBit(file, index)); err == nil {
				t.Errorf(
					"bundle is accepted with byte %d changed, near %q: %s",
					index,
					file[max(index-20, 0):index+1],
					s.summarize(report),
				)
			}
		}
	}
}

func FuzzBundle(f *testing.F) {
	s := newScenario()
	for _, c := range append(s.listCases(), listRuleCases()...) {
		f.Add(c.file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		report, err := s.verify(file)
		if err != nil {
			return
		}
		again, err := s.verify(must(must(bundle.Parse(file)).Encode()))
		if err != nil || !reflect.DeepEqual(report, again) {
			t.Errorf("report changes after encoding the bundle again: %v", err)
		}
	})
}
