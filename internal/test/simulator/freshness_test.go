package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

// checkNegativeAnswers fails the run if the node would deny a new record that its siblings have exposed for long.
func (n *Node) checkNegativeAnswers(creator *Organization) {
	s := n.simulation
	record := creator.appendAndWait(1)[0]
	s.Clock.RunFor(quorum.MaxStaleness + time.Second)
	for range 100 {
		if n.IsExposing(record.ID) || !n.listSiblings()[0].IsExposing(record.ID) {
			s.failf("expected block %s at the siblings of %v only", record.ID, n)
		}
		if n.Core().Replica.CheckCurrent() == nil {
			s.failf("absence: %v would answer not_found for block %s, which its siblings expose", n, record.ID)
		}
		s.Clock.RunFor(100 * time.Millisecond)
	}
	s.checkNoDenial(record.ID, n)
}

func TestStaleNodeGivesNoNegativeAnswer(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3})
	node, creator := s.Organizations[0].Nodes[0], s.Organizations[1]
	isCurrent := func() bool { return node.Core().Replica.CheckCurrent() == nil }
	hangGraphSyncs := func() func() {
		node.process.loops[0].SetJobsHanging(true)
		return func() { node.process.loops[0].SetJobsHanging(false) }
	}
	for _, startFault := range []func() func(){hangGraphSyncs, func() func() { return s.Isolate(node) }} {
		endFault := startFault()
		node.checkNegativeAnswers(creator)
		endFault()
		if !s.Clock.RunUntil(10*time.Second, isCurrent) {
			t.Fatalf("the node stays stale after the fault: %v", node.Core().Replica.CheckCurrent())
		}
	}
	s.CheckFinalState()
}

func TestNodeShowsNoBlockThatARollbackCanTakeAway(t *testing.T) {
	t.Parallel()
	for creatorIndex, name := range []string{"own block", "block of a peer"} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, Config{OrganizationCount: 3})
			organization := s.Organizations[0]
			organization.appendAndWait(1)
			s.Clock.RunFor(time.Second)
			node := organization.FindLeader()
			snapshot := node.Disk.TakeSnapshot()
			for _, sibling := range node.listSiblings() {
				sibling.process.loops[0].SetJobsHanging(true)
			}
			id := s.Organizations[creatorIndex].appendAndWait(1)[0].ID
			if node.tryShow(id, time.Second) || !node.IsExposing(id) {
				t.Fatalf("expected %v to hold %s, and not to show it", node, id)
			}
			heal := s.Isolate(organization.Nodes...)
			organization.PowerOff()
			node.RollBack(snapshot)
			for _, stopped := range organization.Nodes {
				stopped.Start()
				if stopped.IsExposing(id) {
					t.Fatalf("%v has kept %s, so the fault had no effect", stopped, id)
				}
			}
			// An own block returns from the own chain's log.
			if creatorIndex == 0 {
				s.checkNoDenial(id, node)
			}
			heal()
			s.checkAnswers(id, organization.Nodes...)
			s.CheckFinalState()
		})
	}
}

func TestRolledBackNodeRegainsWhatItHasShownAlsoWhenLowOnSpace(t *testing.T) {
	t.Parallel()
	var snapshot *simdisk.Snapshot
	s, id, healThird, _ := startTwoHolders(t, func(nodes []*Node) { snapshot = nodes[0].Disk.TakeSnapshot() })
	organization := s.Organizations[0]
	organization.PowerOff()
	organization.Nodes[0].RollBack(snapshot)
	healThird()
	for _, stopped := range organization.Nodes {
		stopped.Start()
		stopped.setLowOnSpace(true)
	}
	s.checkNoDenial(id, organization.Nodes...)
	for _, node := range organization.Nodes {
		if !node.IsExposing(id) || !node.Core().Replica.IsRecovered() {
			t.Errorf("%v has not recovered %s", node, id)
		}
	}
}
