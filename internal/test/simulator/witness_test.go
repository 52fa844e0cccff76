package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

// isWitnessing reports whether a block of the organization points to id or to a later block of its chain.
func (o *Organization) isWitnessing(id block.ID) bool {
	isAtOrAfter := func(target block.ID) bool { return target.Creator == id.Creator && target.Sequence >= id.Sequence }
	for own := o.getHead(); own.Sequence > 0; {
		predecessors := o.simulation.checker.FindBlock(own).Predecessors
		if slices.ContainsFunc(predecessors, isAtOrAfter) {
			return true
		}
		own = predecessors[0]
	}
	return false
}

func TestTipThatFailsConfirmationIsSelectedAgain(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	observer := s.Organizations[0]
	observer.appendAndWait(1)
	leader := observer.FindLeader()
	setFollowerGraphsHanging := func(areHanging bool) {
		for _, node := range observer.Nodes {
			if node != leader {
				node.process.loops[0].SetJobsHanging(areHanging)
			}
		}
	}
	// The leader selects the record as a tip, but it is durable on no sibling.
	setFollowerGraphsHanging(true)
	record := s.Organizations[1].appendAndWait(1)[0]
	s.Clock.RunFor(12 * time.Second)
	if !leader.IsExposing(record.ID) || observer.isWitnessing(record.ID) {
		t.Fatal("expected the leader to expose the record, and not to point to it yet")
	}
	setFollowerGraphsHanging(false)
	s.Clock.RunFor(12 * time.Second)
	if !observer.isWitnessing(record.ID) {
		t.Fatal("the record is not witnessed")
	}
}
