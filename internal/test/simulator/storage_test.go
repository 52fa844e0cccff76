package simulator

import (
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/node/datadir"
)

// makeLeader restarts the other leaders until the node is elected.
func (n *Node) makeLeader() {
	s := n.simulation
	for attemptCount := 0; n.organization.FindLeader() != n; attemptCount++ {
		if attemptCount == 50 {
			s.failf("%v has not won any of %d elections", n, attemptCount)
		}
		leader := n.organization.FindLeader()
		leader.Kill()
		n.organization.appendAndWait(1)
		leader.Start()
		s.WaitUntilReady()
	}
}

func TestCorruptNodeServesOnlyRepairedDataAsLeader(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{datadir.Graph, datadir.Own} {
		for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
			t.Run(directory+" "+name, func(t *testing.T) {
				t.Parallel()
				s := startScenario(t, Config{OrganizationCount: 2, SegmentBytes: 4 << 10, CheckpointBytes: 8 << 10})
				stopLoad := s.StartLoad(Load{BatchesPerSecond: 30, MaxPayloadBytes: 500})
				s.Clock.RunFor(4 * time.Second)
				stopLoad()
				s.WaitForSync()
				node := s.Organizations[0].Nodes[0]
				node.Corrupt(30, func(path string) bool { return strings.HasPrefix(path, directory) })
				if isRestarted {
					node.Kill()
					node.Start()
				}
				s.WaitUntilReady()
				node.makeLeader()
				s.CheckFinalState()
			})
		}
	}
}

func TestFullDiskStopsDownloadsAndTheOtherNodesContinue(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3, Edges: [][2]int{{0, 1}}, Absent: []int{2}})
	holder, organization := s.Organizations[1], s.Organizations[0]
	full := organization.Nodes[0]
	ranges, head := s.Organizations[2].signChain(300_000)
	holder.loadRanges(ranges)
	holder.Start()
	stopLoad := s.StartLoad(lightLoad)
	s.Clock.RunUntil(SyncTimeout, func() bool { return full.countReceivedBytes() > 100_000 })
	full.SetDiskFull(true)

	s.Clock.RunFor(2 * time.Second)
	startBytes := full.countReceivedBytes()
	s.waitForExposure(organization.appendAndWait(1)[0].ID, holder)
	s.Clock.RunFor(SyncTimeout)
	expectAtMost(t, "bytes downloaded onto the full disk", full.countReceivedBytes()-startBytes, 100_000)
	if full.IsReady() || !organization.Nodes[1].IsExposing(head) {
		t.Errorf(
			"the full node's readiness is %v and its sibling's exposure of the backlog is %v",
			full.IsReady(),
			organization.Nodes[1].IsExposing(head),
		)
	}

	full.SetDiskFull(false)
	s.waitForExposure(head, organization)
	stopLoad()
	s.CheckFinalState()
}

func TestWritesOfAFailedFsyncSurviveALaterPowerLoss(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	organization := s.Organizations[0]
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 20, MaxPayloadBytes: 3000})
	for round := range 9 {
		node := organization.Nodes[round%3]
		failing := node.process
		node.FailNextSync()
		if !s.Clock.RunUntil(SyncTimeout, func() bool { return node.process != failing }) {
			t.Fatalf("%v keeps running after a failed fsync", node)
		}
		s.Clock.RunFor(2 * time.Second)
		organization.PowerOff()
		organization.Start()
		s.WaitForSync()
	}
	stopLoad()
	s.CheckFinalState()
}

func TestCorruptBlockThatNoNeighborHoldsIsAbandoned(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3, Dishonest: []int{2}, Absent: []int{2}})
	node := s.Organizations[0].Nodes[0]
	ranges, head := s.Organizations[2].signChain(200)
	node.loadRanges(ranges)
	node.Corrupt(1, func(path string) bool { return strings.HasSuffix(path, ".log") })
	node.Start()
	if count := len(node.Core().Store.Damage()); count != 1 {
		t.Fatalf("the store has %d damaged ranges, expected the one that ends in %v", count, head)
	}
	s.WaitUntilReady()
	s.Organizations[0].appendAndWait(1)
	s.CheckFinalState()
}

func TestIdleNodeRepairsHeavyCorruption(t *testing.T) {
	t.Parallel()
	cases := map[string]func(path string) bool{
		"records":                 func(path string) bool { return strings.HasSuffix(path, ".log") },
		"records and descriptors": func(path string) bool { return strings.HasPrefix(path, datadir.Graph) },
	}
	for name, isEligible := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, Config{OrganizationCount: 1})
			organization := s.Organizations[0]
			for range 20 {
				organization.appendAndWait(1)
				s.WaitForSync()
			}
			node, head := organization.Nodes[0], organization.getHead()
			node.Corrupt(60, isEligible)
			node.exposure.Restart()
			// The timeout ends before the next step of the scrub.
			s.WaitUntil(3*time.Second, "a read of the whole chain", func() error {
				node.inspectBlocks()
				if !node.IsExposing(head) {
					return nodeError{node}
				}
				return nil
			})
			s.CheckFinalState()
		})
	}
}

func TestCorruptOnlyCopyOfAnEntryIsNotCommitted(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 1})
	organization := s.Organizations[0]
	leader, record := organization.FindLeader(), organization.NewRecord(1<<20)
	heal := s.Isolate(leader)
	leader.Append([]*Record{record}, func(bool) {})
	s.Clock.RunFor(50 * time.Millisecond)
	organization.PowerOff()
	heal()
	// After the restart the entry has passed the check of the log's tail, and is not in memory.
	organization.Start()
	leader.Corrupt(1, func(path string) bool { return strings.HasSuffix(path, "/log") })
	s.WaitUntilReady()
	organization.Append(record)
	s.CheckFinalState()
}

func TestWipedNodeRecoversTheBlocksOfAdmittedMembersToo(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2, Edges: [][2]int{{0, 1}}, Applicant: 1, Absent: []int{1}})
	s.AdmitApplicant()
	s.Organizations[1].Start()
	last := s.Organizations[1].appendAndWait(1)[0]
	s.WaitForSync()
	// A slow disk delays the admission, which takes effect once it is durable.
	wiped := s.Organizations[0].Nodes[0]
	wiped.Wipe()
	wiped.SetJobsHanging(true)
	wiped.Start()
	s.Clock.Schedule(3*time.Second, func() { wiped.SetJobsHanging(false) })
	if !s.Clock.RunUntil(SyncTimeout, wiped.Core().Replica.IsRecovered) || !wiped.IsExposing(last.ID) {
		t.Errorf(
			"IsRecovered is %v and the exposure of the admitted member's block is %v, expected both",
			wiped.Core().Replica.IsRecovered(),
			wiped.IsExposing(last.ID),
		)
	}
}
