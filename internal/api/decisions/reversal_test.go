package decisions

import (
	"context"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// A bundle can omit the rejection, and then proves the commit. See journal/bugs/1090-bundle-hides-a-rejection.md.
func TestVoteCountsAnApprovalThatFollowsARejection(t *testing.T) {
	w, now := newWorld(t, 6), block.GetMinute(time.Now())
	rule := w.newNotarizedRule(0, now+60)
	rule.Parties, rule.RequiredApprovals = w.newRule(2, 0, 5).Parties, 2
	n, proposal := w.startNode(), w.proposeAs(1, rule)
	n.stampHeads(now, 2, 3, 4)
	approval := testnetwork.Must(n.decideOn(proposal, block.VerdictApprove)).ID
	answer(w.chains[5], proposal, block.VerdictReject)
	n.stampHeads(now, 2, 3, 4)
	changes, cursor := n.readChanges("", -1)
	if state := changes[len(changes)-1].Decision.State; state != decision.Rejected {
		t.Fatalf("the state is %v, expected rejected", state)
	}
	n.expectError(n.CheckErasable(t.Context(), ErasureRequest{
		IDs: []block.ID{approval}, AwaitVerdicts: func(context.Context) error { return nil },
	}), "read its outcome")

	reversal := answer(w.chains[5], proposal, block.VerdictApprove)
	commit := answer(w.chains[1], proposal, block.VerdictCommit)
	for _, notary := range w.chains[2:5] {
		appendStamp(notary, now, reversal, commit)
		appendStamp(notary, now+60)
	}
	n.receive(w.chains[5], w.chains[1])
	n.receive(w.chains...)
	changes, _ = n.readChanges(cursor, -1)
	for _, current := range []*Decision{n.evaluate(proposal), &changes[len(changes)-1].Decision} {
		if given := current.FindAnswer(reversal.Creator); current.State != decision.Committed || given.Block != reversal {
			t.Errorf("the state is %v with the answer %v, expected committed with the approval", current.State, given.Verdict)
		}
	}
}
