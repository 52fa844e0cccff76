package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestCatchUpCostFollowsTheGapAndNotTheHistory(t *testing.T) {
	t.Parallel()
	const sharedCount, plainBlockBytes = 200_000, 33
	for _, missingCount := range []int{10, selectSize(200_000, 3_000_000)} {
		t.Run(fmt.Sprint(missingCount), func(t *testing.T) {
			t.Parallel()
			s := startScenario(
				t,
				Config{OrganizationCount: 3, Edges: [][2]int{{0, 1}}, Absent: []int{0, 1, 2}, RoundTrip: 200 * time.Millisecond},
			)
			server, requester, creator := s.Organizations[0], s.Organizations[1], s.Organizations[2]
			shared, sharedHead := creator.signChain(sharedCount)
			missing, head := creator.GetIdentity().SignBranch(adversary.Branch{Parent: sharedHead, BlockCount: missingCount})
			server.loadRanges(slices.Concat(shared, missing))
			requester.loadRanges(shared)
			server.Start()
			requester.Start()

			requestCount, externalBytes, readBytes := 0, 0, int64(0)
			s.observeMessages(func(from, _ *Node, message wire.Message) {
				if _, isRequest := message.(*wire.FetchRequest); isRequest && from.organization == requester {
					requestCount++
				}
				if from.organization == server {
					externalBytes += len(wire.Append(nil, protocol.Current, message))
				}
			})
			// The first step of the scrub is not part of the catch-up.
			heal := s.Isolate(requester.Nodes...)
			s.Clock.RunFor(time.Second)
			for _, node := range server.Nodes {
				readBytes -= node.Disk.GetReadBytes()
			}
			heal()
			stopLoad := s.StartLoad(Load{BatchesPerSecond: 2})
			s.waitForExposure(head, requester)
			for _, node := range server.Nodes {
				readBytes += node.Disk.GetReadBytes()
			}
			const fixedBytes = 1 << 20
			expectAtMost(t, "fetch requests", requestCount, len(requester.Nodes))
			expectAtMost(t, "bytes between the organizations", externalBytes, missingCount*plainBlockBytes*3/2+fixedBytes/8)
			expectAtMost(t, "bytes read by the server", readBytes, int64(missingCount*plainBlockBytes*2+fixedBytes))
			stopLoad()
			s.CheckFinalState()
		})
	}
}

// trackPeak returns the highest value of measure over the honest nodes from now on.
func (s *Simulation) trackPeak(measure func(*Node) int) *int {
	peak := new(int)
	s.Clock.Repeat(50*time.Millisecond, func() {
		for _, node := range s.ListHonestNodes() {
			*peak = max(*peak, measure(node))
		}
	})
	return peak
}

func (n *Node) getPendingBytes() int { return n.Core().Replica.Status().PendingBytes }

func TestBlocksWithMissingPredecessorsStayBoundedAndUnexposed(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 5, Dishonest: []int{3, 4}})
	reversed, dangling := s.Organizations[3], s.Organizations[4]
	reversed.StopSequencing()
	dangling.StopSequencing()
	stopLoad, peakBytes := s.StartLoad(lightLoad), s.trackPeak((*Node).getPendingBytes)
	s.Clock.RunFor(time.Second)
	requestCount := 0
	s.observeMessages(func(_, to *Node, message wire.Message) {
		if _, isRequest := message.(*wire.FetchRequest); isRequest && to.organization == dangling {
			requestCount++
		}
	})

	// A long chain behind one block that points to nothing.
	nothing := block.Pointer{ID: block.ID{Creator: s.Organizations[0].ID, Sequence: 1 << 30}}
	first, parent := dangling.GetIdentity().SignBranch(
		adversary.Branch{Parent: dangling.getHead(), BlockCount: 1, Pointers: []block.Pointer{nothing}},
	)
	rest, _ := dangling.GetIdentity().SignBranch(adversary.Branch{Parent: parent, BlockCount: 60_000})
	dangling.sendRanges(slices.Concat(first, rest), s.ListHonest()...)
	reversed.Attack(func(a *adversary.Adversary) { a.SendNewestFirst(60_000) })

	const duration = 20 * time.Second
	for end := s.Clock.Elapsed() + duration; s.Clock.Elapsed() < end; s.Clock.RunFor(time.Second) {
		if latency := s.Organizations[0].measureVisibility(); latency > time.Second {
			t.Errorf("an honest block takes %v of simulated time, expected at most 1s", latency)
		}
	}
	expectAtMost(t, "pending bytes", *peakBytes, 2*causal.MaxPendingBytesPerCreator)
	expectAtMost(t, "unanswerable requests per organization and second", float64(requestCount)/3/duration.Seconds(), 1)
	stopLoad()
	s.CheckFinalState()
}

func TestRepeatedPartitionsLeaveTipsAndLatencyBounded(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: selectSize(10, 100), Degree: selectSize(4, 20)})
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 1})
	observed := s.Organizations[0]
	for range selectSize(4, 20) {
		sides := map[*Organization]int{}
		for _, organization := range s.Organizations {
			sides[organization] = s.random.IntN(4)
		}
		heal := s.Partition(func(from, to *Node) bool { return sides[from.organization] != sides[to.organization] })
		s.Clock.RunFor(4 * time.Second)
		start := s.Clock.Elapsed()
		observed.appendAndWait(1)
		expectAtMost(t, "append latency in the partition", s.Clock.Elapsed()-start, 100*time.Millisecond)
		heal()
		s.WaitForSync()
	}
	s.Clock.RunFor(3 * time.Second)
	expectAtMost(t, "visibility after the last partition", observed.measureVisibility(), 500*time.Millisecond)
	stopLoad()
	s.CheckFinalState()
	expectAtMost(t, "heads", len(observed.Nodes[0].exposure.Frontier()), len(s.Organizations))
	pointerCount, blockCount := 0, 0
	for id := observed.getHead(); id.Sequence > 0; blockCount++ {
		predecessors := s.checker.FindBlock(id).Predecessors
		pointerCount, id = pointerCount+len(predecessors)-1, predecessors[0]
	}
	expectAtMost(t, "pointers per block", float64(pointerCount)/float64(blockCount), 8)
}

func TestEachBlockIsReceivedAboutOnce(t *testing.T) {
	t.Parallel()
	checkCopiesPerBlock(t, Config{OrganizationCount: selectSize(21, 60), Degree: 20, SingleEntry: true}, 0)
}

func TestSecondEntryAddsAtMostOneCopy(t *testing.T) {
	t.Parallel()
	checkCopiesPerBlock(t, Config{OrganizationCount: selectSize(10, 60), Degree: 20}, 1)
}

func checkCopiesPerBlock(t *testing.T, config Config, addedCount float64) {
	s := startScenario(t, config)
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 3, MaxBatchSize: 10})
	s.Clock.RunFor(2 * time.Second)
	returning := s.Organizations[0]
	heal := s.Isolate(returning.Nodes...)
	s.Clock.RunFor(4 * time.Second)
	heal()
	s.WaitForSync()
	stopLoad()
	s.CheckFinalState()
	var meanRatio, maxRatio float64
	for _, node := range s.ListHonestNodes() {
		counters := node.Core().Replica.Status().Counters
		ratio := float64(counters.ReceivedBlocks) / float64(counters.CommittedBlocks)
		meanRatio, maxRatio = meanRatio+ratio/float64(len(s.nodes)), max(maxRatio, ratio)
	}
	expectAtMost(t, "mean copies per block", meanRatio, 1.2+addedCount)
	expectAtMost(t, "copies per block at the worst node", maxRatio, 2+addedCount)
}

func TestOneHonestPathIsEnough(t *testing.T) {
	t.Parallel()
	attacks := map[string]adversary.Behavior{
		"withholding":        adversary.Withhold,
		"trickling":          adversary.Trickle | adversary.UnderstateDistance,
		"false frontier":     adversary.InflateProgress | adversary.Withhold,
		"false distance":     adversary.UnderstateDistance | adversary.Withhold,
		"not reading":        adversary.StopReading,
		"corrupt frames":     adversary.CorruptFrames,
		"every lie together": adversary.InflateProgress | adversary.UnderstateDistance | adversary.Trickle,
	}
	for name, behaviors := range attacks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Organization 4 is the shortcut of the honest path 0-1-2-3.
			s := startScenario(
				t,
				Config{
					OrganizationCount: 5,
					Dishonest:         []int{4},
					Edges:             [][2]int{{0, 1}, {1, 2}, {2, 3}, {0, 4}, {1, 4}, {2, 4}, {3, 4}},
				},
			)
			stopLoad := s.StartLoad(lightLoad)
			s.Clock.RunFor(2 * time.Second)
			s.Organizations[4].SetBehaviors(behaviors)
			var latency time.Duration
			for start := s.Clock.Elapsed(); s.Clock.Elapsed() < start+12*time.Second; s.Clock.RunFor(100 * time.Millisecond) {
				isSettled := s.Clock.Elapsed() > start+5*time.Second
				if measured := s.Organizations[0].measureVisibility(); isSettled {
					latency = max(latency, measured)
				}
			}
			expectAtMost(t, "visibility from 5 s after the attack starts", latency, time.Second)
			stopLoad()
			s.CheckFinalState()
		})
	}
}

// A node defers repairs while it has unread messages. A peer that could cause that would delay what it withholds.
func TestFloodOfAWithholdingPeerDoesNotDelayRepairs(t *testing.T) {
	t.Parallel()
	const pathLength = 12
	var edges [][2]int
	var path []block.MemberID
	for index := range pathLength {
		edges = append(edges, [2]int{index, pathLength})
		if index > 0 {
			edges = append(edges, [2]int{index - 1, index})
		}
	}
	s := startScenario(t, Config{OrganizationCount: pathLength + 1, Dishonest: []int{pathLength}, Edges: edges})
	for _, honest := range s.Organizations[:pathLength] {
		path = append(path, honest.ID)
	}
	shortcut := s.Organizations[pathLength]
	shortcut.SetBehaviors(adversary.UnderstateDistance)
	s.Organizations[0].measureVisibility()
	s.Clock.RunFor(5 * time.Second)
	// It neither forwards nor advertises the block.
	shortcut.SetBehaviors(adversary.UnderstateDistance | adversary.StopReading)
	// Ranges of an unknown creator are dropped, but 300 of them exceed a link's budget for one step.
	unknown := slices.Repeat([]block.Range{testnetwork.New(99, 1).Members[0].NewChain().Extend(1).Range}, 300)
	s.Clock.Repeat(
		100*time.Millisecond,
		func() { shortcut.Attack(func(a *adversary.Adversary) { a.SendRanges(path, unknown) }) },
	)
	s.Clock.RunFor(200 * time.Millisecond)
	expectAtMost(t, "visibility", s.Organizations[0].measureVisibility(), 5*time.Second)
}

func TestPeerThatStopsReadingCostsBoundedMemory(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 4, Dishonest: []int{2, 3}, Edges: [][2]int{{0, 1}, {0, 2}, {1, 3}}})
	reader, flooder := s.Organizations[2], s.Organizations[3]
	flooder.StopSequencing()
	s.Clock.RunFor(2 * time.Second)
	reader.SetBehaviors(adversary.StopReading)
	peakBytes := s.trackPeak(func(node *Node) (queuedBytes int) {
		for _, link := range s.mesh.ListLinks(node.peer) {
			live, bulk := link.QueuedBytes()
			queuedBytes += live + bulk
		}
		return queuedBytes
	})
	const rangeCount = 1000
	flooder.Attack(func(a *adversary.Adversary) { a.SendFullRanges(rangeCount, 5*time.Second) })
	var latency time.Duration
	for start := s.Clock.Elapsed(); s.Clock.Elapsed() < start+6*time.Second; {
		latency = max(latency, s.Organizations[1].measureVisibility())
	}
	expectAtMost(t, "visibility during a flood of valid blocks", latency, time.Second)
	expectAtMost(t, "queued bytes", *peakBytes, 1<<20)
	if head := s.Organizations[0].Nodes[0].Core().Store.Durable().Head(flooder.ID); head.Sequence < rangeCount*256 {
		t.Errorf("the flood has reached sequence %d, expected all %d ranges", head.Sequence, rangeCount)
	}
	s.CheckFinalState()
}

func TestReconnectionAloneTriggersSync(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3})
	heal := s.Isolate(s.Organizations[0].Nodes...)
	for _, organization := range s.Organizations {
		organization.appendAndWait(50)
	}
	s.Clock.RunFor(2 * time.Minute)
	heal()
	s.CheckFinalState()
}

func TestForgedBlocksAreNeverExposedAndFrameNoOne(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 4, Dishonest: []int{3}})
	forger := s.Organizations[3]
	stopLoad := s.StartLoad(lightLoad)
	s.Clock.RunFor(time.Second)
	forger.Attack(func(a *adversary.Adversary) { a.Forge(300, 10*time.Second) })
	s.Clock.RunFor(10 * time.Second)
	forger.Attack((*adversary.Adversary).PointToNothing)
	s.Clock.RunFor(time.Second)
	stopLoad()
	s.CheckFinalState()
	var rejectionCount uint64
	for _, node := range s.ListHonestNodes() {
		rejectionCount += node.Core().Replica.Status().Counters.InvalidFrames
	}
	if rejectionCount == 0 {
		t.Error("no node has rejected a frame, expected the forgeries to arrive")
	}
}
