package decisions

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// expectRepeated checks that changes are all those of one decision, with MayRepeat, and end in expected.
func expectRepeated(t *testing.T, changes []Change, proposal *block.Disclosure, expected decision.State) {
	t.Helper()
	if len(changes) == 0 || changes[0].Kind != Added || changes[len(changes)-1].Decision.State != expected {
		t.Fatalf("the changes are %+v, expected them to lead from the addition to %v", changes, expected)
	}
	for _, change := range changes {
		if change.Decision.ID != proposal.Block || !change.MayRepeat {
			t.Errorf("change %+v is not a repetition of decision %s", change, proposal.Block)
		}
	}
}

func TestCursorOfALostBranchSkipsNoVerdictOfTheOtherBranch(t *testing.T) {
	for name, bar := range map[string]func(*world){
		"convicted":  func(w *world) { w.convict(1) },
		"not barred": func(*world) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3)
			before, after := w.startNode(), w.startNode()
			proposal := w.proposeAs(1, w.newRule(1, 0))
			_, err := before.decideOn(proposal, block.VerdictApprove)
			must(t, err)
			before.propose(w.newRule(1, 2))
			lost := w.chains[1].Fork(proposal.Block.Sequence)
			lost.Append()
			answer(w.chains[1], proposal, block.VerdictCommit)
			before.receive(w.chains[0], lost)
			after.receive(w.chains...)
			// One cursor ends inside its interval.
			_, innerCursor := before.readChanges("", 2)
			_, endCursor := before.readChanges("", 100)
			bar(w)

			changes, cursor := after.readChanges(endCursor, 100)
			expectRepeated(t, changes, proposal, decision.Committed)
			if changes, _ = after.readChanges(cursor, 100); len(changes) > 0 {
				t.Errorf("the next watch has the changes %+v, expected none", changes)
			}
			changes, _ = after.readChanges(innerCursor, 100)
			if len(changes) == 0 || changes[0].Decision.ID == proposal.Block || changes[0].MayRepeat {
				t.Fatalf("the changes are %+v, expected the other decision first, exactly once", changes)
			}
			expectRepeated(t, changes[1:], proposal, decision.Committed)
		})
	}
}

func TestVerdictThatReturnsAfterItsLossIsFlagged(t *testing.T) {
	w := newWorld(t, 2)
	before, after := w.startNode(), w.startNode()
	proposal := w.proposeAs(1, w.newRule(1, 0))
	_, err := before.decideOn(proposal, block.VerdictApprove)
	must(t, err)
	after.receive(w.chains...)
	w.revoke(answer(w.chains[1], proposal, block.VerdictCommit))
	before.receive(w.chains...)
	_, cursor := before.readChanges("", 100)

	changes, cursor := after.readChanges(cursor, 100)
	expectRepeated(t, changes, proposal, decision.Disputed)
	after.receive(w.chains...)
	changes, _ = after.readChanges(cursor, 100)
	if len(changes) != 1 || changes[0].Decision.State != decision.Committed || !changes[0].MayRepeat {
		t.Errorf("the changes are %+v, expected the commit with MayRepeat", changes)
	}
}

func TestCursorBeyondAShorterChainResumesOnceNoNeighborHasItsHead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	before, after := w.startNode(), w.startNode()
	proposal := w.proposeAs(1, w.newRule(1, 0))
	_, err := before.decideOn(proposal, block.VerdictApprove)
	must(t, err)
	lost := w.chains[1].Fork(proposal.Block.Sequence)
	lost.Extend(3)
	answer(w.chains[1], proposal, block.VerdictCommit)
	before.receive(w.chains[0], lost)
	after.receive(w.chains...)
	_, cursor := before.readChanges("", 100)
	if changes, _, err := after.tryReadChanges(cursor, 100); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a node that may lag returns %+v and %v, expected unavailable", changes, err)
	}
	w.areMissingBlocksLost.Store(true)
	changes, _ := after.readChanges(cursor, 100)
	expectRepeated(t, changes, proposal, decision.Committed)
}

func TestVerdictThatIsGivenAgainAfterItsLossIsFlagged(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	before, after := w.startNode(), w.startNode()
	proposal := w.proposeAs(1, w.newRule(1, 0))
	_, err := before.decideOn(proposal, block.VerdictApprove)
	must(t, err)
	lost := w.chains[1].Fork(proposal.Block.Sequence)
	answer(lost, proposal, block.VerdictCommit)
	w.chains[1].Extend(3)
	before.receive(w.chains[0], lost)
	after.receive(w.chains...)
	_, cursor := before.readChanges("", 100)
	changes, cursor := after.readChanges(cursor, 100)
	expectRepeated(t, changes, proposal, decision.Approved)

	later := w.proposeAs(1, w.newRule(1, 0))
	_, err = after.decideOn(later, block.VerdictApprove)
	must(t, err)
	answer(w.chains[1], proposal, block.VerdictCommit)
	answer(w.chains[1], later, block.VerdictCommit)
	after.receive(w.chains...)
	changes, _ = after.readChanges(cursor, 100)
	commitCount := 0
	for _, change := range changes {
		if change.Decision.State == decision.Committed {
			if commitCount++; change.MayRepeat != (change.Decision.ID == proposal.Block) {
				t.Errorf("the commit %+v has MayRepeat %t, expected it only for the earlier decision", change, change.MayRepeat)
			}
		}
	}
	if commitCount != 2 {
		t.Errorf("the changes are %+v, expected two commits", changes)
	}
}

func TestEveryChangeOfADecisionFromBeforeALostHeadIsFlagged(t *testing.T) {
	const proposer, party, otherParty = 1, 2, 3
	for name, test := range map[string]struct {
		lostMember, approver int
		// replaceRecord gives the decision a later record.
		replaceRecord func(n *node, proposal *block.Disclosure, imported block.ID)
	}{
		"another party approves":       {party, otherParty, nil},
		"party after an import":        {party, party, importAfterRestore},
		"proposer after an import":     {proposer, party, importAfterRestore},
		"party after an erased import": {party, party, rejectAfterErasure},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4)
			before, after := w.startNode(), w.startNode()
			proposal := w.proposeAs(proposer, w.newRule(1, 0, party, otherParty))
			imported := before.Import(t.Context(), proposal, "").ID
			lost := w.chains[test.lostMember].Fork(w.chains[test.lostMember].Head().Sequence)
			if test.lostMember == party {
				answer(lost, proposal, block.VerdictApprove)
			} else {
				lost.Append()
				answer(w.chains[party], proposal, block.VerdictApprove)
			}
			after.receive(w.chains...)
			before.receive(w.chains...)
			before.receive(lost)
			_, cursor := before.readChanges("", 100)
			w.areMissingBlocksLost.Store(true)
			if test.replaceRecord != nil {
				test.replaceRecord(after, proposal, imported)
				after.receive(w.chains...)
			}
			changes, cursor := after.readChanges(cursor, 100)

			// These blocks follow the lost head's sequence.
			w.chains[test.lostMember].Extend(3)
			later := w.proposeAs(proposer, w.newRule(1, 0, party, otherParty))
			must(t, after.Import(t.Context(), later, "").Err)
			for _, answered := range []*block.Disclosure{proposal, later} {
				answer(w.chains[test.approver], answered, block.VerdictApprove)
				answer(w.chains[proposer], answered, block.VerdictCommit)
			}
			after.receive(w.chains...)
			laterChanges, _ := after.readChanges(cursor, 100)
			commitCount := 0
			for _, change := range append(changes, laterChanges...) {
				if change.Decision.State == decision.Committed {
					commitCount++
				}
				if change.Decision.Proposal != nil && change.MayRepeat != (change.Decision.ID == proposal.Block) {
					t.Errorf("change %+v has MayRepeat %t, expected it only for the earlier decision", change, change.MayRepeat)
				}
			}
			if commitCount != 2 {
				t.Errorf("the changes are %+v, expected two commits", laterChanges)
			}
		})
	}
}

func importAfterRestore(n *node, proposal *block.Disclosure, _ block.ID) {
	n.restoreEmptyBackup()
	must(n, n.Import(n.Context(), proposal, "").Err)
}

func rejectAfterErasure(n *node, proposal *block.Disclosure, imported block.ID) {
	n.own.erase(imported)
	testnetwork.Must(n.decideOn(proposal, block.VerdictReject))
}
