package decisions

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// copyFrom makes the node's next start fetch from sibling, through the result of wrap unless that is nil. It returns
// the number of copies that have ended.
func (n *node) copyFrom(sibling *node, wrap func(io.WriterAt) io.WriterAt) (copyCount *atomic.Int32) {
	copyCount = new(atomic.Int32)
	n.fetchState = func(_ context.Context, _ statecopy.Name, destination io.WriterAt) error {
		defer copyCount.Add(1)
		if wrap != nil {
			destination = wrap(destination)
		}
		return sibling.ExportStates(destination)
	}
	return copyCount
}

// proposeBacklog returns more approved decisions than a node derives itself.
func (n *node) proposeBacklog() (proposals []*block.Disclosure, states map[block.ID]decision.State) {
	states = map[block.ID]decision.State{}
	for range minCopiedBacklog + 1 {
		proposal := n.propose(n.newRule(1, 1))
		answer(n.chains[1], proposal, block.VerdictApprove)
		proposals, states[proposal.Block] = append(proposals, proposal), decision.Approved
	}
	return proposals, states
}

func TestReplacedNodeContinuesFromASiblingsStates(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	sibling, replaced := w.startNode(), w.startNode()
	proposals, expected := sibling.proposeBacklog()
	open := sibling.propose(w.newRule(1, 2))
	replaced.receive(w.chains...)
	w.chains[2].Append()
	sibling.receive(w.chains...)
	sibling.waitForTracker()

	// The sibling's position has a block that the node lacks, and the copy a decision that is erased later.
	copyCount := replaced.copyFrom(sibling, nil)
	replaced.replaceDisk()
	w.waitUntil("the copy ends", func() bool { return copyCount.Load() > 0 })
	w.own.erase(proposals[0].Block)
	delete(expected, proposals[0].Block)
	w.waitUntil("the erased salt leaves the copy", func() bool {
		data, _ := os.ReadFile(replaced.getDatabasePath())
		return bytes.Contains(data, open.Terms.Salt[:]) && !bytes.Contains(data, proposals[0].Terms.Salt[:])
	})
	answer(w.chains[2], open, block.VerdictReject)
	expected[open.Block] = decision.Rejected
	replaced.receive(w.chains...)
	replaced.expectListedStates(expected)
	if keyCount := replaced.finder.keyCount.Load(); keyCount > 0 || copyCount.Load() != 1 {
		t.Errorf("the node has looked up %d keys after %d copies, expected none after 1", keyCount, copyCount.Load())
	}
}

func TestRebuildDelaysNoReadinessIfBothSiblingsRebuildToo(t *testing.T) {
	t.Parallel()
	for fetchError, expected := range map[error]bool{statecopy.ErrNoneCurrent: true, statecopy.ErrNotCurrent: false} {
		n := newWorld(t, 2).startNode()
		_, states := n.proposeBacklog()
		n.receive(n.chains...)
		// The rebuild stops at its first fsync after the attempt.
		var hasFetched atomic.Bool
		stopped, resumed := make(chan struct{}), make(chan struct{})
		stop := sync.OnceFunc(func() { close(stopped); <-resumed })
		n.stop()
		n.fetchState = func(context.Context, statecopy.Name, io.WriterAt) error {
			hasFetched.Store(true)
			return fetchError
		}
		n.statesFS = hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, _ string) error {
			if operation == hookfs.Sync && hasFetched.Load() {
				stop()
			}
			return nil
		})
		must(t, os.Remove(n.getDatabasePath()))
		n.start()
		<-stopped
		if isReady := n.DescribeWait() == ""; isReady != expected {
			t.Errorf("after the error %q, readiness is %v, expected %v", fetchError, isReady, expected)
		}
		close(resumed)
		n.expectListedStates(states)
	}
}

// damagingWriter changes one byte of each page.
type damagingWriter struct{ io.WriterAt }

func (d damagingWriter) WriteAt(data []byte, offset int64) (int, error) {
	damaged := bytes.Clone(data)
	for index := 2000; index < len(data); index += 4096 {
		damaged[index]++
	}
	return d.WriterAt.WriteAt(damaged, offset)
}

func TestUnusableCopyIsRemovedAndTheStatesAreDerived(t *testing.T) {
	t.Parallel()
	w, other := newWorld(t, 2), newWorld(t, 2)
	sibling, stranger, replaced := w.startNode(), other.startNode(), w.startNode()
	_, expected := sibling.proposeBacklog()
	foreign := stranger.propose(other.newRule(1, 1))
	for _, n := range []*node{sibling, stranger, replaced} {
		n.receive(n.chains...)
		n.waitForTracker()
	}
	for source, wrap := range map[*node]func(io.WriterAt) io.WriterAt{
		sibling:  func(destination io.WriterAt) io.WriterAt { return damagingWriter{destination} },
		stranger: nil, // Its own chain is another one.
	} {
		copyCount := replaced.copyFrom(source, wrap)
		replaced.replaceDisk()
		replaced.expectListedStates(expected)
		paths := testnetwork.Must(filepath.Glob(filepath.Join(replaced.directory, "decisions", "*")))
		if copyCount.Load() == 0 || len(paths) != 1 ||
			bytes.Contains(testnetwork.Must(os.ReadFile(paths[0])), foreign.Terms.Salt[:]) {
			t.Errorf("the directory has %v after %d copies, expected only the derived file", paths, copyCount.Load())
		}
	}
}

func TestCopyKeepsTheAnswersOnTheSiblingsMainBranch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	sibling, replaced := w.startNode(), w.startNode()
	w.chains[1].Append()
	fork := w.chains[1].Fork(1)
	fork.AppendHeader(block.Header{Tags: drawDecoyTag()})
	proposals, expected := sibling.proposeBacklog()
	sibling.receive(w.chains...)
	for _, proposal := range proposals { // A final decision awaits no tag, so no lookup adds the branch.
		testnetwork.Must(sibling.decideOn(proposal, block.VerdictCommit))
	}
	sibling.receive(w.chains[0], fork)
	replaced.receive(fork)
	replaced.receive(w.chains...)
	w.convict(1)
	for _, proposal := range proposals {
		expected[proposal.Block] = sibling.evaluate(proposal).State
	}
	w.waitUntil("the sibling has evaluated all rows again", func() (isDone bool) {
		sibling.expectListedStates(expected)
		must(t, sibling.database.read(sibling.tracker.result.Load().generation, func(stored tables) error {
			isDone = len(stored.getReevaluations()) == 0
			return nil
		}))
		return isDone
	})
	replaced.copyFrom(sibling, nil)
	replaced.replaceDisk()
	replaced.expectListedStates(expected)
	changes, _ := replaced.readChanges("", 4*len(proposals))
	if expectedChanges, _ := sibling.readChanges("", 4*len(proposals)); len(changes) != len(expectedChanges) {
		t.Errorf("the stream has %d changes, expected the sibling's %d", len(changes), len(expectedChanges))
	}
}

func TestNodeWhoseStatesAreBelowTheFloorCopiesThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	shared := testgraph.NewArchive(w.Network.Roster)
	sibling, stale := w.startNode(), w.startArchivingNode(shared)
	proposal := sibling.propose(w.newRule(1, 1))
	w.chains[1].Append()
	stale.receive(w.chains...)
	stale.waitForTracker()
	stale.stop()
	answer(w.chains[1], proposal, block.VerdictApprove)
	for range 30 {
		w.chains[1].Append()
		for range 20 {
			w.chains[1].AppendHeader(block.Header{Tags: drawDecoyTag()})
		}
		stale.receive(w.chains...)
		shared.AddSegment(stale.store)
	}
	shared.RaiseFloor(stale.store, 1000)
	sibling.receive(w.chains...)
	sibling.waitForTracker()
	copyCount := stale.copyFrom(sibling, nil)
	stale.start()
	if stale.expectListedStates(map[block.ID]decision.State{proposal.Block: decision.Approved}); copyCount.Load() != 1 {
		t.Errorf("the node has made %d copies, expected 1", copyCount.Load())
	}
}
