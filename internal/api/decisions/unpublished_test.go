package decisions

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestWatchOfABarredMemberReportsItsUnpublishedRecordsOnce(t *testing.T) {
	t.Parallel()
	w, reader := newWorld(t, 2), newConsumer(t)
	first, second := w.startNode(), w.startNode()
	erased, foreign := first.propose(nil), w.proposeAs(1, w.newRule(1, 0))
	first.receive(w.chains...)
	second.receive(w.chains...)
	lastPublished := w.chains[0].Head()
	own := first.propose(w.newRule(1, 1))
	testnetwork.Must(first.decideOn(foreign, block.VerdictApprove))
	w.own.erase(erased.Block)
	if count := reader.read(first, 100); count != 0 {
		t.Errorf("%d changes arrive before their blocks are published, expected 0", count)
	}

	w.revoke(lastPublished)
	for _, n := range []*node{first, second, first, second} {
		reader.read(n, 1)
	}
	if reader.states[own.Block] != decision.Disputed || reader.states[foreign.Block] != decision.Pending ||
		!reader.erasure[erased.Block] {
		t.Errorf("the watch has the states %v and the erasures %v, expected two and one", reader.states, reader.erasure)
	}

	// The revocation loses its effect, and the blocks are published.
	w.roster.Store(w.Network.Roster)
	reader.expectState(second, own, decision.Pending)
	first.receive(w.chains...)
	reader.expectState(first, foreign, decision.Approved)
}

func TestRunningWatchReportsARecordThatIsCommittedAfterItsMemberIsBarred(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 2).startNode()
	n.propose(nil)
	n.receive(n.chains...)
	n.convict(0)
	n.waitForTracker()
	stream := testnetwork.Must(n.Watch(t.Context(), "", true))
	defer stream.Close()
	proposal := n.propose(nil)
	n.waitUntil("the watch reports the proposal", func() (isAdded bool) {
		testnetwork.Must(stream.Read(t.Context(), func(change *Change) bool {
			isAdded = isAdded || change.Kind == Added && change.Decision.ID == proposal.Block
			return true
		}))
		return isAdded
	})
}

func TestCursorOfAnUnpublishedRecordIsRefusedOnceARestoreHasLostIt(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 2).startNode()
	n.propose(nil)
	n.receive(n.chains...)
	restored := n.own.takeBackup()
	n.propose(nil)
	n.convict(0)
	_, cursor := n.readChanges("", 100)
	n.stop()
	n.own.records = restored.records // No peer returns the block.
	n.start()
	if _, _, err := n.tryReadChanges(cursor, 100); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("the watch returns %v, expected failed_precondition", err)
	}
}
