package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
)

// cutPartners pairs the siblings of third, and then returns third to both while first cannot send to second.
func (s *Simulation) cutPartners(first, second, third *Node, isOneWay bool) (heal func()) {
	healThird := s.Isolate(third)
	s.Clock.RunFor(pairingDuration)
	heal = s.Partition(func(from, to *Node) bool {
		return from == first && to == second || !isOneWay && from == second && to == first
	})
	healThird()
	return heal
}

func TestPartnersWithoutALinkReleaseEachOtherThroughTheThirdNode(t *testing.T) {
	t.Parallel()
	for variant := range 12 {
		s := startScenario(t, Config{OrganizationCount: 2})
		o, isOneWay, isRestarted := s.Organizations[0], variant&1 != 0, variant&2 != 0
		third := o.Nodes[variant/4]
		partners := third.listSiblings()
		o.appendAndWait(1)
		heal := s.cutPartners(partners[0], partners[1], third, isOneWay)
		if isRestarted {
			third.Kill()
			third.Start()
		}
		s.Clock.RunFor(simnet.SilenceTimeout)
		o.appendAndWait(1)
		s.WaitForSync()
		for _, node := range o.Nodes {
			if err := node.Core().Replica.CheckCurrent(); err != nil || node.Core().Sequencer.Status().HasPairingState {
				t.Fatalf("%v is still paired, or serves no reads: %v\n%s", node, err, s.describeNodes())
			}
		}
		heal()
		s.CheckFinalState()
	}
}

// TestSeedsOfCutsBetweenSiblings changes the directed links of one organization, and rolls its nodes back to any earlier
// disk, such as one with a promise. Its steps are long enough for pairings, which are rare in TestSeeds.
func TestSeedsOfCutsBetweenSiblings(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(*seedCount/4, 1), func(t *testing.T, seed uint64) {
		jobDelays := []time.Duration{time.Millisecond, 30 * time.Millisecond, 100 * time.Millisecond}
		s := New(t, Config{Seed: seed, Log: getLog(), OrganizationCount: 1, MaxJobDelay: jobDelays[seed%3]})
		s.WaitUntilReady()
		o := s.Organizations[0]
		stop := o.StartLoad(Load{BatchesPerSecond: 2, ReadRate: 0.2})
		snapshots := map[*Node][]*simdisk.Snapshot{}
		for range 3 {
			third := selectOne(s.random, o.Nodes...)
			partners := third.listSiblings()
			heal := s.cutPartners(partners[seed%2], partners[1-seed%2], third, s.random.IntN(2) == 0)
			for range 4 {
				for _, node := range o.Nodes {
					if !node.hasFaultyDisk() {
						snapshots[node] = append(snapshots[node], node.Disk.TakeSnapshot())
					}
				}
				s.Clock.RunFor(s.Clock.DrawDuration(0, selectOne(s.random, time.Second, pairingDuration)))
				heal()
				heal = s.cutRandomLinks(o)
				switch target := selectOne(s.random, o.Nodes...); {
				case s.random.IntN(4) == 0:
					selectOne(s.random, target.Kill, target.PowerOff, target.FailNextSync)()
				case s.random.IntN(2) == 0 && target.mayLoseDisk() && len(snapshots[target]) > 0:
					target.RollBack(selectOne(s.random, snapshots[target]...))
				}
				o.Start()
			}
			s.Clock.RunFor(simnet.SilenceTimeout)
			heal()
			o.appendAndWait(1)
			s.WaitForSync()
		}
		stop()
		s.CheckFinalState()
	})
}

func (s *Simulation) cutRandomLinks(o *Organization) (heal func()) {
	isBlocked := map[[2]*Node]bool{}
	for _, from := range o.Nodes {
		for _, to := range from.listSiblings() {
			isBlocked[[2]*Node{from, to}] = s.random.IntN(4) == 0
		}
	}
	return s.Partition(func(from, to *Node) bool { return isBlocked[[2]*Node{from, to}] })
}

// TestSeedsOfACutBetweenTwoStartingNodes restarts all three nodes after two have exposed a block, and rolls one back. The
// link between the first two that start fails before the third starts.
func TestSeedsOfACutBetweenTwoStartingNodes(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(*seedCount/4, 1), func(t *testing.T, seed uint64) {
		s := New(t, Config{Seed: seed, Log: getLog(), OrganizationCount: 2, Edges: [][2]int{{0, 1}}})
		s.WaitUntilReady()
		o, creator := s.Organizations[0], s.Organizations[1]
		o.appendAndWait(1)
		s.WaitForSync()
		rolledBack := selectOne(s.random, o.Nodes...)
		snapshot := rolledBack.Disk.TakeSnapshot()
		lagging := selectOne(s.random, rolledBack.listSiblings()...)
		lagging.Core().Replica.SetIngestPaused(true)
		id := creator.appendAndWait(1)[0].ID
		isExposed := func() bool {
			return rolledBack.IsExposing(id) && len(rolledBack.Core().Replica.SelectUnconfirmed([]block.ID{id})) == 0
		}
		if !s.Clock.RunUntil(SyncTimeout, isExposed) {
			t.Fatalf("%v does not expose block %v", rolledBack, id)
		}
		healPeers := s.Isolate(o.Nodes...)
		o.PowerOff()
		rolledBack.RollBack(snapshot)
		last := selectOne(s.random, o.Nodes...)
		for _, node := range last.listSiblings() {
			node.Start()
		}
		s.Clock.RunFor(2 * time.Second)
		heal := s.Partition(func(from, to *Node) bool {
			return slices.Contains(last.listSiblings(), from) && slices.Contains(last.listSiblings(), to)
		})
		s.Clock.RunFor(s.Clock.DrawDuration(0, 2*simnet.SilenceTimeout))
		last.Start()
		areRecovered := func() bool {
			for _, node := range o.Nodes {
				if node.Core().Replica.IsRecovered() && !node.IsExposing(id) {
					t.Fatalf("%v has recovered without block %v", node, id)
				}
			}
			return !slices.ContainsFunc(o.Nodes, func(node *Node) bool { return node.Core().Replica.CheckCurrent() != nil })
		}
		if !s.Clock.RunUntil(SyncTimeout, areRecovered) {
			t.Fatalf("a node serves no reads\n%s", s.describeNodes())
		}
		heal()
		healPeers()
		s.CheckFinalState()
	})
}
