package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/replica"
)

// checkNegativeAnswers fails the run if the node would deny a new record that its siblings have exposed for long.
func (n *Node) checkNegativeAnswers(creator *Organization) {
	s := n.simulation
	record := creator.appendAndWait(1)[0]
	s.Clock.RunFor(replica.MaxStaleness + time.Second)
	for range 100 {
		if n.IsExposing(record.ID) || !n.listSiblings()[0].IsExposing(record.ID) {
			s.failf("expected block %s at the siblings of %v only", record.ID, n)
		}
		if n.Core().Replica.CheckCurrent() == nil {
			s.failf("absence: %v would answer not_found for block %s, which its siblings expose", n, record.ID)
		}
		s.Clock.RunFor(100 * time.Millisecond)
	}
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

func TestRolledBackNodeDeniesNoBlockThatOnlyItHadStored(t *testing.T) {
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
			if !s.Clock.RunUntil(time.Second, func() bool { return node.IsExposing(id) }) {
				t.Fatalf("%v does not expose %s", node, id)
			}
			heal := s.Isolate(organization.Nodes...)
			for _, stopped := range organization.Nodes {
				stopped.PowerOff()
			}
			node.RollBack(snapshot)
			for _, stopped := range organization.Nodes {
				stopped.Start()
				if stopped.IsExposing(id) {
					t.Fatalf("%v has kept %s, so the fault had no effect", stopped, id)
				}
			}
			isCurrent := func() bool { return node.Core().Replica.CheckCurrent() == nil }
			if !s.Clock.RunUntil(replica.MaxStaleness*2/3, isCurrent) {
				heal()
			}
			if !s.Clock.RunUntil(10*time.Second, isCurrent) || !node.IsExposing(id) {
				t.Fatalf("%v is current: %v; it exposes %s: %v", node, isCurrent(), id, node.IsExposing(id))
			}
			s.CheckFinalState()
		})
	}
}

func TestRolledBackNodeAwaitsHalfOfItsPeersAlsoWhenLowOnSpace(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 4, Edges: [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}}})
	organization, stale := s.Organizations[0], s.Organizations[3]
	organization.appendAndWait(1)
	s.Clock.RunFor(time.Second)
	node := organization.FindLeader()
	snapshot := node.Disk.TakeSnapshot()
	healStale := s.Isolate(stale.Nodes...)
	for _, sibling := range node.listSiblings() {
		sibling.process.loops[0].SetJobsHanging(true)
	}
	id := s.Organizations[1].appendAndWait(1)[0].ID
	if !s.Clock.RunUntil(time.Second, func() bool { return node.IsExposing(id) }) {
		t.Fatalf("%v does not expose %s", node, id)
	}
	heal := s.Isolate(slices.Concat(organization.Nodes, stale.Nodes)...)
	organization.PowerOff()
	stale.PowerOff()
	s.Clock.RunFor(5 * time.Second)
	healStale()
	stale.Start()
	s.Clock.RunFor(5 * time.Second)
	node.RollBack(snapshot)
	for _, stopped := range organization.Nodes {
		stopped.Start()
		stopped.setLowOnSpace(true)
	}
	isCurrent := func() bool { return node.Core().Replica.CheckCurrent() == nil }
	if s.Clock.RunUntil(replica.MaxStaleness*2/3, isCurrent) {
		t.Fatalf("%v is current although it reaches only one peer of three", node)
	}
	heal()
	if !s.Clock.RunUntil(10*time.Second, isCurrent) || !node.IsExposing(id) {
		t.Fatalf("%v is current: %v; it exposes %s: %v", node, isCurrent(), id, node.IsExposing(id))
	}
}
