package decisions

import (
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

func TestErasureMayRepeatAfterARevocationHasLostItsEffect(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		w, reader := newWorld(t, 2), newConsumer(t)
		first, second := w.startNode(), w.startNode()
		proposal := w.proposeAs(1, w.newRule(1, 0))
		first.receive(w.chains...)
		approval, err := first.decideOn(proposal, block.VerdictApprove)
		must(t, err)
		first.receive(w.chains...)
		second.receive(w.chains...)
		reader.expectState(second, proposal, decision.Approved)
		// The second node never evaluates the revocation.
		second.stop()
		w.revoke(proposal.Block)
		reader.expectState(first, proposal, decision.Disputed)
		w.roster.Store(w.Network.Roster)
		second.start()
		if isCommitted {
			answer(w.chains[1], proposal, block.VerdictCommit)
			second.receive(w.chains...)
			second.waitForTracker()
		}
		w.own.erase(approval.ID)
		for _, n := range []*node{first, second} {
			n.receive(w.chains...)
			changes, _ := n.readChanges(reader.cursor, 100)
			if len(changes) != 1 || changes[0].Kind != Erased || !changes[0].MayRepeat {
				t.Errorf("commit %t: a reader at disputed gets %+v, expected an erasure with MayRepeat", isCommitted, changes)
			}
		}
	}
}
