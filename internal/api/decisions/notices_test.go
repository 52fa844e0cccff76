package decisions

import (
	"os"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// eraseWithoutBlock erases a record as a barred member does, and waits until nodes have its notice.
func (w *world) eraseWithoutBlock(id block.ID, nodes ...*node) {
	w.own.mutex.Lock()
	w.own.markErased(id.Sequence, 0)
	w.own.mutex.Unlock()
	for _, n := range nodes {
		n.waitForNotice(id)
	}
}

func (n *node) waitForNotice(id block.ID) {
	n.waitUntil("the node has found the erasure", func() (hasNotice bool) {
		n.waitForTracker()
		must(n, n.database.read(n.tracker.result.Load().generation, func(stored tables) error {
			hasNotice = stored.hasNotice(Erased, id.Sequence)
			return nil
		}))
		return hasNotice
	})
}

// expectNotices reads the changes after cursor, which must have kind and name the expected records.
func (n *node) expectNotices(cursor string, kind ChangeKind, expected ...block.ID) (next string) {
	n.Helper()
	changes, next := n.readChanges(cursor, 100)
	var records []block.ID
	for _, change := range changes {
		if records = append(records, change.Decision.Record); change.Kind != kind || !change.MayRepeat {
			n.Errorf("change is %+v, expected kind %d with MayRepeat", change, kind)
		}
	}
	if !slices.Equal(records, expected) {
		n.Errorf("changes name %v, expected %v", records, expected)
	}
	return next
}

func TestWatchReportsABarredMembersErasuresOnAnyNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	first, second := w.startNode(), w.startNode()
	proposal := first.propose(nil)
	cancellation := testnetwork.Must(first.decideOn(proposal, block.VerdictCancel)).ID
	first.receive(w.chains...)
	second.receive(w.chains...)
	second.waitForTracker()
	second.stop()
	w.convict(0)
	_, start := first.readChanges("", 100)
	w.eraseWithoutBlock(cancellation, first)
	middle := first.expectNotices(start, Erased, cancellation)
	w.eraseWithoutBlock(proposal.Block, first)
	end := first.expectNotices(middle, Erased, proposal.Block)
	first.expectNotices(end, Erased)

	// These nodes find the erasures in the other order.
	second.start()
	first.stop()
	must(t, os.RemoveAll(first.directory+"/decisions"))
	first.start()
	for _, n := range []*node{first, second} {
		n.waitForNotice(cancellation)
		n.expectNotices(end, Erased)
		n.expectNotices(middle, Erased, proposal.Block, cancellation)
	}
}

func TestSiblingThatHasYetToFindAnErasureRepeatsNoDecision(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	first, second := w.startNode(), w.startNode()
	first.propose(nil)
	erased := first.propose(nil).Block
	first.receive(w.chains...)
	second.receive(w.chains...)
	w.convict(0)
	second.stopTracker()
	second.runOneStep()
	_, cursor := first.readChanges("", 100)
	w.eraseWithoutBlock(erased, first)
	cursor = first.expectNotices(cursor, Erased, erased)
	second.tracker.catchUpTimeout = maxLag
	if changes, _, err := second.tryReadChanges(cursor, 100); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a node without a pass of its search returns %+v and %v, expected unavailable", changes, err)
	}
	second.stop()
	second.start()
	second.expectNotices(cursor, Erased)
}

func TestErasureWithoutABlockIsFoundAfterItsRevocationHasLostItsEffect(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 2).startNode()
	proposals := []*block.Disclosure{n.propose(nil), n.propose(nil)}
	n.receive(n.chains...)
	n.revoke(n.chains[0].Head())
	n.eraseWithoutBlock(proposals[0].Block, n)
	n.eraseWithoutBlock(proposals[1].Block)
	n.roster.Store(n.Network.Roster)
	n.waitForNotice(proposals[1].Block)
	if listed := n.list(false); len(listed) != 0 {
		t.Errorf("%d erased decisions are listed", len(listed))
	}
}

func TestDecisionIsSentAgainIfARestoreUndoesItsErasureWithoutABlock(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 2).startNode()
	proposal := n.propose(nil)
	restored := n.own.takeBackup()
	n.receive(n.chains...)
	n.convict(0)
	_, cursor := n.readChanges("", 100)
	n.eraseWithoutBlock(proposal.Block, n)
	cursor = n.expectNotices(cursor, Erased, proposal.Block)
	n.restoreBackup(restored, false)
	n.expectNotices(n.expectNotices(cursor, Added, proposal.Block), Added)
}

func TestDecisionIsSentAgainIfAnotherErasureFollowsTheRestoreThatUndidItsOwn(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 2).startNode()
	undone, other := n.propose(nil).Block, n.propose(nil).Block
	restored := n.own.takeBackup()
	n.receive(n.chains...)
	n.convict(0)
	_, cursor := n.readChanges("", 100)
	n.eraseWithoutBlock(undone, n)
	cursor = n.expectNotices(cursor, Erased, undone)
	n.restoreBackup(restored, false)
	n.eraseWithoutBlock(other, n)
	n.waitForNotice(other)
	changes, _ := n.readChanges(cursor, 100)
	if !slices.ContainsFunc(
		changes,
		func(change Change) bool { return change.Kind == Added && change.Decision.Record == undone },
	) {
		t.Errorf("the changes are %+v, expected the decision of %s again", changes, undone)
	}
}

func TestWatchNamesTheLostRecordsThatAnUnreadErasureMayHaveNamed(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newConsumer(t)
	proposal := n.propose(nil)
	n.receive(n.chains...)
	reader.expectState(n, proposal, decision.Pending)
	cancellation := testnetwork.Must(n.decideOn(proposal, block.VerdictCancel)).ID
	n.own.erase(proposal.Block)
	n.propose(nil) // follows the erasure
	n.receive(n.chains...)
	_, prompt := n.readChanges(reader.cursor, 100)
	n.restoreEmptyBackup()
	n.expectNotices(prompt, Lost)
	changes, cursor := n.readChanges(reader.cursor, 1)
	if len(changes) != 1 || changes[0].Kind != Lost || changes[0].Decision.Record != proposal.Block {
		t.Errorf("changes are %+v, expected the lost proposal", changes)
	}
	n.expectNotices(n.expectNotices(cursor, Lost, cancellation), Lost)
}

func TestErasureOfALostRecordIsReportedAndKeepsTheStates(t *testing.T) {
	n := newWorld(t, 2).startNode()
	proposals := []*block.Disclosure{n.propose(nil), n.propose(nil)}
	n.receive(n.chains...)
	_, cursor := n.readChanges("", 100)
	n.restoreEmptyBackup()
	cursor = n.expectNotices(cursor, Erased)
	generation := n.tracker.result.Load().generation
	n.own.mutex.Lock()
	n.chains[0].AppendHeader(block.Header{Empty: true, Tags: drawDecoyTag()})
	n.own.records = append(n.own.records, sequencer.Content{
		ID: n.chains[0].Head(), State: sequencer.ContentEmpty, ErasedSequences: []uint64{proposals[0].Block.Sequence},
	})
	n.own.mutex.Unlock()
	n.receive(n.chains...)
	n.expectNotices(n.expectNotices(cursor, Erased, proposals[0].Block), Erased)
	if n.tracker.result.Load().generation != generation {
		t.Error("the erasure has made the node rebuild its states")
	}
}

func TestDecisionThatWasReportedAsLostIsSentAgainWhenItReturns(t *testing.T) {
	n := newWorld(t, 2).startNode()
	kept, erased := n.propose(nil), n.propose(nil)
	n.receive(n.chains...)
	_, cursor := n.readChanges("", 100)
	n.own.erase(erased.Block)
	newer := n.own.takeBackup()
	n.receive(n.chains...)
	n.restoreEmptyBackup()
	cursor = n.expectNotices(cursor, Lost, kept.Block, erased.Block)
	n.restoreBackup(newer, false)
	changes, _ := n.readChanges(cursor, 100)
	if len(changes) != 2 || changes[0].Kind != Added || !changes[0].MayRepeat || changes[1].Kind != Erased {
		t.Errorf("changes are %+v, expected the first decision again, and the erasure of the second", changes)
	}
}

func TestWatchCursorOfAnotherMemberIsRefused(t *testing.T) {
	n := newWorld(t, 2).startNode()
	n.propose(nil)
	n.receive(n.chains...)
	n.waitForTracker()
	passed := cursor{progress: progress{from: n.tracker.result.Load().position}}
	n.expectNotices(passed.encode(n.self), Added)
	_, err := n.Watch(t.Context(), passed.encode(n.Members[1].ID), false)
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("error is %v, expected failed_precondition", err)
	}
}

func TestSiblingThatFindsErasuresInAnotherOrderRepeatsNoDecision(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	first, second := w.startNode(), w.startNode()
	ids := []block.ID{first.propose(nil).Block, first.propose(nil).Block, first.propose(nil).Block}
	first.receive(w.chains...)
	second.receive(w.chains...)
	second.waitForTracker()
	second.stop()
	w.convict(0)
	_, cursor := first.readChanges("", 100)
	w.eraseWithoutBlock(ids[2], first)
	cursor = first.expectNotices(cursor, Erased, ids[2])
	w.eraseWithoutBlock(ids[0], first)
	second.start()
	second.waitForNotice(ids[2])
	second.expectNotices(cursor, Erased, ids[0], ids[2])
}
