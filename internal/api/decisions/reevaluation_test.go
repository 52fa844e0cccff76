package decisions

import (
	"math"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// stopTracker leaves the steps to runOneStep.
func (n *node) stopTracker() {
	n.waitForTracker()
	n.Service.stop()
	n.worker.Wait()
}

// runOneStep runs a step whose result serves all later calls.
func (n *node) runOneStep() {
	n.tracker.result.Load().requestCount = 0
	n.tracker.requestCount.Add(1)
	defer n.tracker.follow()()
	if testnetwork.Must(n.tracker.runStep(n.Context())) {
		n.Fatal("the step leaves a backlog of own records")
	}
	n.tracker.result.Load().requestCount = math.MaxUint64
}

func (n *node) countStored(state decision.State) (count int) {
	must(n, n.database.read(n.tracker.result.Load().generation, func(stored tables) error {
		count = len(stored.listSequences(&ListRequest{States: []decision.State{state}}, math.MaxInt32))
		return nil
	}))
	return count
}

// expectListed compares the lists of each state, in both orders, with a direct evaluation of proposals.
func (n *node) expectListed(proposals []*block.Disclosure) map[block.ID]decision.State {
	n.Helper()
	states, byState := map[block.ID]decision.State{}, map[decision.State][]block.ID{}
	for _, proposal := range proposals {
		state := n.evaluate(proposal).State
		states[proposal.Block], byState[state] = state, append(byState[state], proposal.Block)
	}
	for state := decision.Pending; state <= decision.Disputed; state++ {
		for _, start := range []uint64{0, block.MaxSequence} {
			var listed []block.ID
			request := ListRequest{States: []decision.State{state}, IsNewestFirst: start > 0, StartSequence: start}
			for hasMore := true; hasMore; {
				var err error
				request.StartSequence, hasMore, err = n.List(n.Context(), request, 300, func(d *Decision) bool {
					listed = append(listed, d.ID)
					return true
				})
				must(n, err)
			}
			if request.IsNewestFirst {
				slices.Reverse(listed)
			}
			if !slices.Equal(listed, byState[state]) {
				n.Errorf("%d decisions are listed as %v from %d, expected %d", len(listed), state, start, len(byState[state]))
			}
		}
	}
	return states
}

func TestListsAndWatchesAreExactAfterEachPageOfAReevaluation(t *testing.T) {
	t.Parallel()
	n, reader := newWorld(t, 3).startNode(), newConsumer(t)
	var proposals []*block.Disclosure
	for range 3*reevaluationPageRows + 10 {
		proposals = append(proposals, n.proposeAs(1, n.newRule(1, 0)))
		testnetwork.Must(n.decideOn(proposals[len(proposals)-1], block.VerdictApprove))
	}
	forkSequence := n.chains[1].Head().Sequence
	for i, proposal := range proposals {
		if i%3 > 0 {
			answer(n.chains[1], proposal, block.VerdictCommit)
		}
	}
	n.receive(n.chains...)
	reader.read(n, math.MaxInt)
	n.stopTracker()

	// A fork cancels the last decisions first, so the answer to an early row makes the position include them.
	forks := []*testnetwork.Chain{n.chains[1].Fork(forkSequence), n.chains[1].Fork(forkSequence)}
	for i := len(proposals) - 1; i >= 0; i -= 7 {
		answer(forks[i%2], proposals[i], block.VerdictCancel)
	}
	n.receive(forks[0])
	n.convict(1)
	for stepCount := 1; stepCount == 1 || n.tracker.isReevaluating; stepCount++ {
		if stepCount == 2 {
			proposals = append(proposals, n.propose(n.newRule(1, 2)))
			n.receive(n.chains[0], forks[1])
		}
		if n.runOneStep(); stepCount < 4 != n.tracker.isReevaluating {
			t.Fatalf("after step %d, isReevaluating is %t; expected 4 steps", stepCount, n.tracker.isReevaluating)
		}
		reader.read(n, math.MaxInt)
		for id, expected := range n.expectListed(proposals) {
			if reader.states[id] != expected {
				t.Fatalf("after step %d, the stream is at %v for %s, expected %v", stepCount, reader.states[id], id, expected)
			}
		}
	}
}

func TestInterruptedReevaluationIsUndoneWithItsRevocation(t *testing.T) {
	t.Parallel()
	n := newWorld(t, 2).startNode()
	lastGood := n.chains[1].Append()
	var proposals []*block.Disclosure
	for range reevaluationPageRows + 10 {
		proposals = append(proposals, n.propose(n.newRule(1, 1)))
		answer(n.chains[1], proposals[len(proposals)-1], block.VerdictApprove)
	}
	n.receive(n.chains...)
	n.stopTracker()
	n.revoke(lastGood)
	if n.runOneStep(); n.countStored(decision.Disputed) != reevaluationPageRows {
		t.Fatalf("one step disputes %d rows, expected %d", n.countStored(decision.Disputed), reevaluationPageRows)
	}
	n.expectListed(proposals)
	n.stop()
	n.roster.Store(n.Network.Roster)
	n.start()
	n.expectListed(proposals)
	reader := newConsumer(t)
	if reader.read(n, math.MaxInt); reader.states[proposals[0].Block] != decision.Approved {
		t.Errorf("stream ends at %v, expected approved", reader.states[proposals[0].Block])
	}
	n.waitUntil("all rows are approved", func() bool { return n.countStored(decision.Approved) == len(proposals) })
}
