package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

func TestRoutesToAnUnreachableMemberSettle(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: selectSize(12, 60), Degree: selectSize(5, 20)})
	stopLoad, lost := s.StartLoad(Load{BatchesPerSecond: 2}), s.Organizations[0]
	s.Clock.RunFor(2 * time.Second)
	heal := s.Isolate(lost.Nodes...)
	s.Clock.RunFor(8 * time.Second)
	// A late range of any reachable creator starts a repair, with one subscription, also without a cut.
	countRepairs := func() (count int) {
		for _, node := range s.ListHonestNodes() {
			count += int(node.Core().Replica.Status().Counters.Repairs)
		}
		return count
	}
	messageCount, lostCount, earlierRepairCount := 0, 0, countRepairs()
	s.observeMessages(func(_, to *Node, message wire.Message) {
		switch message := message.(type) {
		case *wire.Routes:
			messageCount++
		case *wire.Subscribe:
			messageCount++
			creator := to.Core().Replica.Status().Creators[message.Creator].ID
			if (creator == lost.ID) != (to.organization == lost) {
				lostCount++
			}
		}
	})
	s.Clock.RunFor(8 * time.Second)
	repairCount := countRepairs() - earlierRepairCount
	messageCount -= repairCount
	expectAtMost(t, "repairs from 8 s after the cut", repairCount, len(s.ListHonestNodes())/2)
	expectAtMost(t, "subscriptions, other than repairs, and route changes from 8 s after the cut", messageCount, 0)
	expectAtMost(t, "subscriptions to an unreachable member from 8 s after the cut", lostCount, 0)
	for _, node := range s.ListHonestNodes() {
		for _, creator := range node.Core().Replica.Status().Creators {
			expected := (creator.ID == lost.ID) == (node.organization == lost)
			if creator.UnreachableSince.IsZero() != expected {
				t.Errorf("%v: %v is reachable: %t, expected %t", node, creator.ID, !expected, expected)
			}
		}
	}
	heal()
	stopLoad()
	s.CheckFinalState()
}

func TestHealedSplitCostsBusyNodesBoundedWork(t *testing.T) {
	t.Parallel()
	const organizationCount = 10
	s := startScenario(t, Config{OrganizationCount: organizationCount, Degree: 4})
	for _, node := range s.ListHonestNodes() {
		node.SetCPUCost(8)
	}
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 20, MaxBatchSize: 3, ReferenceRate: 0.5})
	isLeft := func(node *Node) bool { return node.organization.index < organizationCount/2 }
	heal := s.Partition(func(from, to *Node) bool { return isLeft(from) != isLeft(to) })
	s.Clock.RunFor(8 * time.Second)
	heal()
	s.WaitForSync()
	stopLoad()
	s.CheckFinalState()
	var longestStep time.Duration
	var checksPerBlock float64
	for _, node := range s.ListHonestNodes() {
		counters := node.Core().Replica.Status().Counters
		checksPerBlock = max(checksPerBlock, float64(counters.GateChecks)/float64(counters.CommittedBlocks))
		longestStep = max(longestStep, node.process.loops[0].GetLongestStep())
	}
	expectAtMost(t, "checks of the gate per block", checksPerBlock, 4)
	expectAtMost(t, "longest step", longestStep, time.Second)
	if longestStep == 0 {
		t.Error("no step took simulated time, expected a CPU cost")
	}
}
