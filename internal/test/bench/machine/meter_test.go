package machine

import (
	"testing"

	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

func TestOrdinaryBlocksOfAnEquivocatorAreNoForks(t *testing.T) {
	const ordinaryCount, forkCount = 5000, 7
	w := &workload.Workload{
		Faults: []workload.Fault{{Action: workload.Equivocate, Organizations: workload.Selector{1}, Depth: 1}},
	}
	// The node catches up on the ordinary blocks, and exposes one of the forks.
	last := reading{exposedSequences: []uint64{0, 100 + ordinaryCount + 1}}
	last.Counters[testbed.EquivocatorBlocks] = ordinaryCount + forkCount
	m := &meter{
		trial: &trial.Trial{Workload: w}, node: &testbed.Node{},
		readings: map[workload.Seconds]reading{0: {exposedSequences: []uint64{0, 100}}, 1: last},
	}
	if _, measured := m.computeUsage(0, 1); measured != forkCount {
		t.Errorf("the node received %v fork blocks, expected %d", measured, forkCount)
	}
}
