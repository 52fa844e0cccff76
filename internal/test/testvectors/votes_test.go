package testvectors

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// newVoteScenario returns a proposal of member 0 with the party 1 and the notary 2, and the first late minute.
func newVoteScenario(edit func(*decision.Rule)) (*ruleScenario, block.Minute) {
	s, deadline := newRuleScenario(), block.GetMinute(recordTime.Add(9*time.Hour))
	rule := &decision.Rule{
		Parties: []block.MemberID{s.Members[1].ID}, RequiredApprovals: 1,
		Deadline: deadline.GetStart(), Notaries: []block.MemberID{s.Members[2].ID},
	}
	if edit != nil {
		edit(rule)
	}
	s.proposal = s.appendRecord(0, "", &decision.Envelope{Rule: rule, Terms: []byte("pay 100 EUR")}, block.Tag{2})
	return s, deadline
}

func TestVotes(t *testing.T) {
	addNotaries := func(ids ...block.MemberID) func(*decision.Rule) {
		return func(rule *decision.Rule) {
			rule.Notaries = slices.SortedFunc(slices.Values(append(ids, rule.Notaries...)), block.MemberID.Compare)
		}
	}
	const none, timely, late = 0, 1, 2
	var vectors []bundleVector
	for _, c := range []struct {
		name                        string
		edit                        func(*decision.Rule)
		closing                     block.Verdict
		approvalStamp, closingStamp int
		// expected is empty for an invalid bundle.
		expected string
	}{
		{"committed", nil, block.VerdictCommit, timely, timely, "committed"},
		{"reversal", nil, block.VerdictCommit, timely, timely, "committed"},
		{"late-commit", nil, block.VerdictCommit, timely, late, "approved"},
		{"late-approval", nil, block.VerdictCommit, late, timely, "approved"},
		{"unstamped-approval", nil, block.VerdictCommit, none, timely, "approved"},
		{"cancelled", nil, block.VerdictCancel, none, timely, "cancelled"},
		{"unstamped-cancellation", nil, block.VerdictCancel, timely, none, "approved"},
		{"superseded", nil, block.VerdictSupersede, timely, timely, "superseded"},
		{"open", nil, 0, timely, none, "approved"},
		{"revoked-notary", nil, block.VerdictCommit, timely, timely, "disputed"},
		{"one-of-three", addNotaries(block.MemberID{1}, block.MemberID{2}), block.VerdictCommit, timely, timely, "approved"},
		{"two-notaries", addNotaries(block.MemberID{1}), 0, none, none, ""},
		{"party-as-notary", func(rule *decision.Rule) { rule.Notaries = rule.Parties }, 0, none, none, ""},
		{"no-deadline", func(rule *decision.Rule) { rule.Deadline = time.Time{} }, 0, none, none, ""},
		{"no-whole-minute", func(rule *decision.Rule) { rule.Deadline = recordTime }, 0, none, none, ""},
	} {
		s, deadline := newVoteScenario(c.edit)
		if c.name == "reversal" {
			s.answer(1, block.VerdictReject)
		}
		s.answer(1, block.VerdictApprove)
		if c.closing != 0 {
			s.answer(0, c.closing)
		}
		s.chains[2].Append()
		for _, timing := range []int{timely, late} {
			for member, stampTiming := range []int{c.closingStamp, c.approvalStamp} {
				if tag := (deadline + block.Minute(timing) - late).ComputeTag(); stampTiming == timing {
					appendStamp(s.chains[2], block.PointerReference, s.chains[member].Head(), tag)
				}
			}
		}
		members := s.Roster
		if c.name == "revoked-notary" {
			members = must(
				members.Apply(s.Amend(members, roster.Change{Revoke: &roster.Revocation{LastGood: s.chains[2].Head()}})),
			)
		}
		entry := bundleVector{Name: c.name, File: "votes/" + c.name + ".json", IsValid: c.expected != ""}
		file := s.encode(bundle.NewDecision(members, s.proposal.Block), []int{0, 1, 2}, s.proposal)
		report, err := must(bundle.Parse(syncFile(t, entry.File, file))).Verify(s.Roster)
		if entry.Report = report; checkValidity(t, c.name, entry.IsValid, err) {
			isOpen := c.expected == "approved" || c.expected == "disputed"
			if notes := summarizeNotes(s.Network, report.Notes); report.Decision.State != c.expected ||
				strings.Contains(notes, "votes_missing") != isOpen {
				t.Errorf("%s: the state is %s with the notes %s, expected %s", c.name, report.Decision.State, notes, c.expected)
			}
		}
		vectors = append(vectors, entry)
	}
	syncVectors(t, "votes.json", append(vectors, listOmissionVectors(t)...))
}

// listOmissionVectors returns bundles that show enough votes, but omit the block by which nodes have another outcome.
func listOmissionVectors(t *testing.T) (vectors []bundleVector) {
	addVector := func(name string, s *ruleScenario, proposer *testnetwork.Chain, notaries []int, answers ...*block.Disclosure) {
		claim, id := bundle.NewDecision(s.Roster, s.proposal.Block), s.proposal.Block
		claim.AddAttestation(new(proposer.Attest(id.Sequence, id.Sequence)))
		tag := block.GetMinute(recordTime).ComputeTag()
		for _, answer := range answers {
			id = answer.Block
			claim.AddAttestation(new(s.chains[findMemberIndex(s.Network, id)].Attest(id.Sequence, id.Sequence)))
			for _, notary := range notaries {
				claim.AddAttestation(new(appendStamp(s.chains[notary], block.PointerReference, id, tag)))
			}
		}
		entry := bundleVector{Name: name, File: "votes/" + name + ".json", IsValid: true}
		file := syncFile(t, entry.File, s.encode(claim, nil, s.proposal))
		entry.Report = must(must(bundle.Parse(file)).Verify(s.Roster))
		if codes := entry.Report.ListBlockingNotes(); !slices.Equal(codes, []bundle.NoteCode{"outcome_unproved"}) {
			t.Errorf("%s: the state %s has the blocking notes %v, expected outcome_unproved",
				name, entry.Report.Decision.State, codes)
		}
		vectors = append(vectors, entry)
	}
	addCommitAfterCancellation := func(name string, s *ruleScenario, proposer *testnetwork.Chain) {
		s.answer(0, block.VerdictCancel)
		addVector(name, s, proposer, []int{2}, s.answer(1, block.VerdictApprove), s.answer(0, block.VerdictCommit))
	}

	s, _ := newVoteScenario(nil)
	addCommitAfterCancellation("omitted-cancellation", s, s.chains[0])

	// The closing blocks are on another branch than the proposal, and have lower sequences.
	s, _ = newVoteScenario(nil)
	proposer, terms := s.chains[0], must(decision.DecodeEnvelope(s.Members[0].ID, s.proposal.Terms.Content))
	proposer.Extend(4)
	s.proposal = s.appendRecord(0, "", terms, block.Tag{2})
	s.chains[0] = proposer.Fork(1)
	addCommitAfterCancellation("omitted-cancellation-on-fork", s, proposer)

	// Member 1 has voted for expiry, as has the notary that the bundle omits, and then stamps an earlier minute.
	s, deadline := newVoteScenario(func(rule *decision.Rule) {
		rule.Notaries = append(rule.Notaries, rule.Parties[0], block.MemberID{1})
		rule.Parties = []block.MemberID{{2}}
		slices.SortFunc(rule.Notaries, block.MemberID.Compare)
	})
	appendStamp(s.chains[1], block.PointerReference, s.proposal.Block, deadline.ComputeTag())
	addVector("omitted-cutoff", s, s.chains[0], []int{1, 2}, s.answer(0, block.VerdictCancel))
	return vectors
}
