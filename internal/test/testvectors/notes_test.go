package testvectors

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// newOpenScenario returns a proposal at block 0:2 and hour 2 that needs the approval of member 1.
func newOpenScenario(deadlineHour int) *ruleScenario {
	s := newRuleScenario()
	s.parts = append(s.parts, block.PartPayload)
	rule := &decision.Rule{
		Parties: []block.MemberID{s.Members[1].ID}, RequiredApprovals: 1,
		Deadline: recordTime.Add(time.Duration(deadlineHour) * time.Hour),
	}
	s.proposal = s.appendRecord(0, "", &decision.Envelope{Rule: rule, Terms: []byte("pay 100 EUR")}, block.Tag{2})
	return s
}

// encodeBlocks attests only the disclosed blocks.
func (s *ruleScenario) encodeBlocks(b *bundle.Bundle, disclosures ...*block.Disclosure) []byte {
	for _, disclosure := range disclosures {
		id := disclosure.Block
		b.AddAttestation(new(s.chains[findMemberIndex(s.Network, id)].Attest(id.Sequence, id.Sequence)))
	}
	return s.encode(b, nil, disclosures...)
}

func (s *ruleScenario) encodeAnswers(answers ...*block.Disclosure) []byte {
	return s.encodeBlocks(bundle.NewDecision(s.Roster, s.proposal.Block), append(answers, s.proposal)...)
}

func findMemberIndex(network *testnetwork.Network, id block.ID) int {
	for index, member := range network.Members {
		if member.ID == id.Creator {
			return index
		}
	}
	return len(network.Members)
}

// summarizeNotes writes each block as MEMBER_INDEX:SEQUENCE.
func summarizeNotes(network *testnetwork.Network, notes []bundle.Note) string {
	var entries []string
	for _, note := range notes {
		var names []string
		for _, id := range note.Blocks {
			names = append(names, fmt.Sprintf("%d:%d", findMemberIndex(network, id), id.Sequence))
		}
		slices.Sort(names)
		entries = append(entries, string(note.Code)+" "+strings.Join(names, " "))
	}
	return strings.Join(entries, ", ")
}

func TestNotes(t *testing.T) {
	timely := newOpenScenario(9)
	approval := timely.answer(1, block.VerdictApprove)
	commit := timely.answer(0, block.VerdictCommit, approval.Block)
	undated, unopened := *commit, *commit
	undated.Metadata, unopened.Terms = nil, nil
	encodeInterval := func(s *ruleScenario, first uint64, disclosures ...*block.Disclosure) []byte {
		return s.encodeBlocks(bundle.NewInterval(s.Roster, first, disclosures[0].Block), disclosures...)
	}

	late := newOpenScenario(3)
	lastApproval := late.answer(1, block.VerdictApprove)
	lateCommit := late.answer(0, block.VerdictCommit, lastApproval.Block)

	reversed := newOpenScenario(9)
	rejection, reversal := reversed.answer(1, block.VerdictReject), reversed.answer(1, block.VerdictApprove)

	joint := newRuleScenario()
	joint.answer(2, block.VerdictReject)
	honest, hiding := joint.answer(1, block.VerdictApprove), joint.answer(2, block.VerdictApprove)
	jointCommit := joint.answer(0, block.VerdictCommit, honest.Block, hiding.Block)

	cancelled := newOpenScenario(9)
	unusedApproval, cancellation := cancelled.answer(1, block.VerdictApprove), cancelled.answer(0, block.VerdictCancel)
	secondClosing := cancelled.answer(0, block.VerdictCommit, unusedApproval.Block)

	backdated := newOpenScenario(9)
	backdated.recordCount = 0

	s := newScenario()
	superseded := newOpenScenario(9)
	replaced := superseded.proposal.Block
	tag := block.VerdictTag(superseded.proposal.Terms.Salt, replaced, replaced.Creator, block.VerdictSupersede)
	envelope := &decision.Envelope{Subject: &replaced, Verdict: block.VerdictSupersede}
	superseded.proposal = superseded.appendRecord(0, "", envelope, tag)
	if actual := must(s.verify(superseded.encodeAnswers())).Decision.Supersedes; actual == nil || *actual != replaced {
		t.Errorf("the successor supersedes %v, expected %s", actual, replaced)
	}

	trade, tradeInterval := listTradeCases()

	var vectors []bundleVector
	for _, c := range []struct {
		name     string
		file     []byte
		expected string
	}{
		{"complete-decision", timely.encodeAnswers(approval, commit), ""},
		{"complete-interval", encodeInterval(timely, 2, commit, timely.proposal), ""},
		{"trade", trade, ""},
		{"trade-interval", tradeInterval, "payload_unopened 0:2"},
		{"approval-left-out", timely.encodeAnswers(commit), "commit_unproved 0:3, missing_verdict 0:2"},
		{"commit-time-left-out", timely.encodeAnswers(approval, &undated), "metadata_unopened 0:3"},
		{"commit-terms-left-out", timely.encodeAnswers(approval, &unopened), "commit_unproved 0:3"},
		{"proposal-left-out", encodeInterval(timely, 3, commit), "unreadable_tag 0:3"},
		{"verdict-terms-left-out", encodeInterval(timely, 3, &unopened), "terms_unopened 0:3, unreadable_tag 0:3"},
		{"late-commit", late.encodeAnswers(lastApproval, lateCommit), "late 0:3"},
		{"late-commit-in-interval", encodeInterval(late, 3, lateCommit, late.proposal), "late 0:3"},
		{"reversal", reversed.encodeAnswers(rejection, reversal), "no_closing 0:2, repeated_verdict 1:2"},
		{"reversal-in-interval", encodeInterval(reversed, 1, reversal, rejection, reversed.proposal), "repeated_verdict 1:2"},
		{"rejection-left-out", reversed.encodeAnswers(reversal), "chain_gap 1:2, no_closing 0:2"},
		{
			"commit-hides-rejection", joint.encodeAnswers(honest, hiding, jointCommit),
			"chain_gap 2:2, late 0:2 1:1 2:2, metadata_unopened 0:1, payload_unopened 0:1",
		},
		{"cancellation", cancelled.encodeAnswers(unusedApproval, cancellation), ""},
		{"cancellation-left-out", cancelled.encodeAnswers(unusedApproval), "no_closing 0:2"},
		{"commit-hides-cancellation", cancelled.encodeAnswers(unusedApproval, secondClosing), "chain_gap 0:4"},
		{"supersession", superseded.encodeAnswers(), "no_closing 0:3, no_rule 0:3"},
		{"backdated", backdated.encodeAnswers(backdated.answer(1, block.VerdictApprove)), "backdated 1:1, no_closing 0:2"},
		{
			"first-release", must(s.buildDecision(block.PartMetadata, block.PartTerms, block.PartPayload).Encode()),
			"ambiguous_verdict 2:2, commit_unproved 0:4, creator_revoked 2:3, no_rule 0:1, repeated_verdict 1:2",
		},
	} {
		entry := bundleVector{Name: c.name, File: "notes/" + c.name + ".json", IsValid: true}
		entry.Report = must(s.verify(syncFile(t, entry.File, c.file)))
		if actual := summarizeNotes(s.network, entry.Report.Notes); actual != c.expected {
			t.Errorf("%s: notes are %q, expected %q", c.name, actual, c.expected)
		}
		vectors = append(vectors, entry)
	}
	syncVectors(t, "notes.json", vectors)
}
