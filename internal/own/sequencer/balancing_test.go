package sequencer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// appendSteadily appends at member every 5 ms, and returns how many fsyncs each node made meanwhile.
func (c *cluster) appendSteadily(member *node, count int) (syncCounts map[*node]uint64) {
	syncCounts = map[*node]uint64{}
	for _, each := range c.nodes {
		syncCounts[each] = each.Status().Counters.SyncCount
	}
	for range count {
		c.checkError(member.tryAppend(c.newRequest()).Err, nil)
		c.clock.RunFor(5 * time.Millisecond)
	}
	for _, each := range c.nodes {
		syncCounts[each] = each.Status().Counters.SyncCount - syncCounts[each]
	}
	return syncCounts
}

func TestBusyFollowerGetsEntriesInBatches(t *testing.T) {
	c := startCluster(t, 1)
	leader, fast, slow := c.getRoles()
	slow.processingDelay = 10 * time.Millisecond
	c.clock.RunFor(time.Second)
	if counts := c.appendSteadily(leader, 100); counts[fast] < 90 || counts[slow] > 50 {
		t.Errorf(
			"the followers made %d and %d fsyncs for 100 appends, expected one each and at most half",
			counts[fast],
			counts[slow],
		)
	}
	// The batched follower completes the quorum when the other stops, and then gets each entry at once.
	fast.setPaused(true)
	start := c.clock.Elapsed()
	c.checkError(leader.tryAppend(c.newRequest()).Err, nil)
	if elapsed := c.clock.Elapsed() - start; elapsed > 20*time.Millisecond {
		t.Errorf("the first append without the fast follower took %v, expected at most 20 ms", elapsed)
	}
	c.appendSteadily(leader, 50)
	c.clock.RunFor(time.Second)
	if counts := c.appendSteadily(leader, 100); counts[slow] < 90 {
		t.Errorf("the only follower made %d fsyncs for 100 appends, expected one each", counts[slow])
	}
}

func TestReadsAskTheBatchedFollowerOnlyIfTheOtherIsLate(t *testing.T) {
	c := startCluster(t, 1)
	leader, fast, slow := c.getRoles()
	slow.processingDelay = 10 * time.Millisecond
	id := leader.appendRecords(1)[0]
	c.clock.RunFor(time.Second)
	frameCount := c.frameCount
	for range 100 {
		testnetwork.Must(leader.readContent(id))
	}
	if count := c.frameCount - frameCount; count > 300 {
		t.Errorf("100 reads took %d frames, expected about 200", count)
	}
	fast.setPaused(true)
	start := c.clock.Elapsed()
	testnetwork.Must(leader.readContent(id))
	if elapsed := c.clock.Elapsed() - start; elapsed > 20*time.Millisecond {
		t.Errorf("the first read without the fast follower took %v, expected at most 20 ms", elapsed)
	}
}

func TestSlowLeaderYieldsToTheFastestSibling(t *testing.T) {
	c := startCluster(t, 1)
	leader, first, second := c.getRoles()
	leader.processingDelay = 25 * time.Millisecond
	first.processingDelay, second.processingDelay = 18*time.Millisecond, 16*time.Millisecond
	c.clock.RunFor(10 * time.Second)
	if c.findLeader() != leader {
		t.Fatal("a leader that is 1.5 times as slow as a sibling has yielded")
	}
	leader.processingDelay = 170 * time.Millisecond
	first.processingDelay, second.processingDelay = 50*time.Millisecond, 40*time.Millisecond
	c.clock.RunFor(10 * time.Second)
	if c.findLeader() != leader {
		t.Fatal("the leader has yielded to a saturated sibling")
	}
	leader.processingDelay, second.processingDelay = 4*time.Millisecond, time.Millisecond
	c.clock.RunFor(10 * time.Second)
	if c.findLeader() != leader {
		t.Fatal("a leader with a delay of 4 ms has yielded")
	}
	leader.processingDelay = 5 * time.Millisecond
	if c.clock.RunFor(50 * time.Second); c.findLeader() != leader {
		t.Fatal("a leader with a delay of 5 ms has yielded within 50 s")
	}
	if c.clock.RunFor(15 * time.Second); c.findLeader() != second {
		t.Fatal("the fastest node does not lead after 65 s")
	}
	leader.processingDelay, second.processingDelay = 2*time.Millisecond, 15*time.Millisecond
	if c.appendSteadily(second, 500); c.findLeader() != leader {
		t.Error("a successor with three times the delay of its predecessor has kept the leadership")
	}
}

func TestResigningLeaderDoesNotChooseALaggingFollower(t *testing.T) {
	for laggingIndex := range 2 {
		c := startCluster(t, 1)
		leader, first, second := c.getRoles()
		lagging, fit := []*node{first, second}[laggingIndex], []*node{second, first}[laggingIndex]
		lagging.processingDelay = time.Second
		c.clock.RunFor(time.Second)
		leader.Resign(func() {})
		c.clock.RunFor(200 * time.Millisecond)
		if c.findLeader() != fit {
			t.Errorf("node %d does not lead, although its sibling lags", fit.peer.NodeIndex)
		}
	}
}

func TestRoundsGetFewerAsTheLeaderGetsBusier(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	for delay, expected := range map[time.Duration]uint64{
		10 * time.Millisecond: 400, 40 * time.Millisecond: 100, time.Second: 25,
	} {
		c := newCluster(t, 1)
		c.configure = func(options *sequencer.Options) { options.CheckpointBytes = 0 } // Each checkpoint adds an fsync.
		c.startAll()
		c.waitUntilReady()
		leader := c.findLeader()
		for _, each := range c.nodes {
			each.processingDelay = delay
		}
		syncCount, acknowledgedCount := leader.Status().Counters.SyncCount, 0
		for range 1000 {
			requests := slices.Repeat([]sequencer.AppendRequest{{Payload: []byte("payload")}}, 8)
			leader.Append(requests, func(results []sequencer.AppendResult) {
				c.checkError(results[0].Err, nil)
				acknowledgedCount++
			})
			c.clock.RunFor(time.Millisecond)
		}
		syncCount = leader.Status().Counters.SyncCount - syncCount
		if syncCount > expected+5 || acknowledgedCount < 950 {
			t.Errorf("delay %v: %d batches took %d fsyncs, expected %d", delay, acknowledgedCount, syncCount, expected)
		}
	}
}

func TestLeadershipDoesNotCircleWhenLeadingMakesANodeSlow(t *testing.T) {
	c := startCluster(t, 1)
	c.clock.Repeat(100*time.Millisecond, func() {
		for _, each := range c.nodes {
			each.processingDelay = time.Millisecond
			if each.Status().Role == sequencer.RoleLeader {
				each.processingDelay = 50 * time.Millisecond
			}
		}
	})
	earlierCount := c.nodes[0].Status().Counters.LeaderChanges
	c.clock.RunFor(time.Minute)
	if count := c.nodes[0].Status().Counters.LeaderChanges - earlierCount; count != 1 {
		t.Errorf("the leader changed %d times in the first minute, expected 1", count)
	}
	c.clock.RunFor(9 * time.Minute)
	if count := c.nodes[0].Status().Counters.LeaderChanges - earlierCount; count < 3 || count > 8 {
		t.Errorf("the leader changed %d times in 10 minutes, expected 3 to 8", count)
	}
}

func TestRandomFaultsOnNodesOfChangingSpeed(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount(*seedCount / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, func(c *cluster) {
				c.clock.Repeat(time.Second, func() {
					c.nodes[c.random.IntN(3)].processingDelay = time.Millisecond << c.random.IntN(7)
				})
			})
		})
	}
}

func TestFollowerWithASlowDiskIsNotTheOneThatCompletesTheQuorum(t *testing.T) {
	for slowIndex := range 2 {
		c := startCluster(t, 1)
		leader, first, second := c.getRoles()
		slow, fast := []*node{first, second}[slowIndex], []*node{second, first}[slowIndex]
		// The other follower has the longer processing delay.
		slow.loop.MaxJobDelay = 20 * time.Millisecond
		fast.processingDelay, leader.processingDelay = 3*time.Millisecond, 3*time.Millisecond
		c.appendSteadily(leader, 200)
		if counts := c.appendSteadily(leader, 100); counts[fast] < 90 || counts[slow] > 50 {
			t.Errorf(
				"the fast and the slow disk made %d and %d fsyncs for 100 appends, expected one each and at most half",
				counts[fast],
				counts[slow],
			)
		}
	}
}

func TestLeadershipMovesToTheNodeThatReachesBothSiblings(t *testing.T) {
	c := startCluster(t, 1)
	leader, middle, far := c.getRoles()
	request := c.newRequest()
	id := leader.tryAppend(request).ID
	c.clock.RunFor(time.Second)
	c.links.Partition(func(from, to network.Peer) bool { return from != middle.peer && to != middle.peer })
	middle.processingDelay = 10 * time.Millisecond // Its siblings are faster.
	middle.eraseRecords(id)
	c.clock.RunFor(15 * time.Second)
	c.checkAbsent(request.Payload)
	far.appendRecords(1)
	term := middle.Status().Term
	if c.clock.RunFor(time.Minute); middle.Status().Term != term {
		t.Errorf("the term has changed from %d to %d", term, middle.Status().Term)
	}
}

func TestErasureOfABarredMemberReachesAFollowerBehindACutLink(t *testing.T) {
	c := startCluster(t, 1)
	leader, middle, _ := c.getRoles()
	request := c.newRequest()
	id := leader.tryAppend(request).ID
	c.clock.RunFor(time.Second)
	c.barredMember = c.member.ID
	c.installKeys() // A barred member may have destroyed its key.
	c.links.Partition(func(from, to network.Peer) bool { return from != middle.peer && to != middle.peer })
	middle.eraseRecords(id)
	c.clock.RunFor(15 * time.Second)
	c.checkAbsent(request.Payload)
	term := middle.Status().Term
	if c.clock.RunFor(time.Minute); middle.Status().Term != term {
		t.Errorf("the term has changed from %d to %d", term, middle.Status().Term)
	}
}

// startCutBesideSlowMiddle cuts the link between the leader and far, and makes the third node's disk slow.
func startCutBesideSlowMiddle(t *testing.T, writeTime, appendInterval time.Duration) (c *cluster, middle, far *node) {
	c = startCluster(t, 1)
	leader, middle, far := c.getRoles()
	middle.setSyncDuration(writeTime)
	c.clock.Repeat(appendInterval, func() { leader.startAppend(c.newRequest()) })
	c.clock.RunFor(2 * time.Second)
	c.links.Partition(func(from, to network.Peer) bool { return from != middle.peer && to != middle.peer })
	return c, middle, far
}

func TestLeadershipDoesNotCircleThroughAMiddleNodeWithASlowDisk(t *testing.T) {
	c, middle, _ := startCutBesideSlowMiddle(t, 2300*time.Millisecond, 8*time.Second)
	earlierCount := middle.Status().Counters.LeaderChanges
	c.clock.RunFor(3 * time.Minute)
	if count := middle.Status().Counters.LeaderChanges - earlierCount; count > 2 {
		t.Errorf("the leader changed %d times in 3 minutes, expected at most 2", count)
	}
}

func TestLeadershipMovesToAMiddleNodeWhoseDiskIsAlwaysBusy(t *testing.T) {
	c, middle, far := startCutBesideSlowMiddle(t, 600*time.Millisecond, 50*time.Millisecond)
	c.waitUntil("the middle node to lead", func() bool { return c.findLeader() == middle && far.isReady() })
}

func TestLeadershipReturnsToAMiddleNodeAfterEachHangOfItsDisk(t *testing.T) {
	t.Parallel()
	c, middle, far := startCutBesideSlowMiddle(t, 0, 500*time.Millisecond)
	for hangCount := range 6 {
		if !c.clock.RunUntil(50*time.Second, func() bool { return c.findLeader() == middle && far.isReady() }) {
			t.Fatalf("the middle node does not lead after %d hangs", hangCount)
		}
		c.clock.Schedule(0, func() { middle.loop.SetJobsHanging(true) })
		c.clock.Schedule(3*time.Second, func() { middle.loop.SetJobsHanging(false) })
		middle.startAppend(c.newRequest())
		c.clock.RunFor(5 * time.Second)
	}
}
