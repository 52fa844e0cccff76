package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func (n *node) setSyncDuration(duration time.Duration) { n.loop.MinJobDelay = duration / 2 }

func TestLeaderIsElectedWithASlowVoter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := startCluster(t, seed)
		leader, fast, slow := c.getRoles()
		if seed%2 == 1 {
			fast, slow = slow, fast
		}
		leader.appendRecords(1)
		c.clock.RunFor(time.Second)
		slow.setSyncDuration(time.Duration(1200+600*(seed/2)) * time.Millisecond)
		leader.kill()
		c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
		c.clock.RunFor(15 * time.Second)
		fast.appendRecords(1)
	}
}

func TestNodeWithASlowDiskRecoversUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, slow, _ := c.getRoles()
	c.clock.Repeat(20*time.Millisecond, func() { leader.startAppend(c.newRequest()) })
	slow.kill()
	c.clock.RunFor(time.Second)
	slow.start()
	slow.setSyncDuration(200 * time.Millisecond)
	c.waitUntil("the recovery", slow.isReady)
}

func TestFollowerIsReadyOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, lagging, _ := c.getRoles()
	c.isolate(lagging)
	c.clock.RunFor(2 * time.Second)
	for range 20 {
		request := c.newRequest()
		request.Payload = make([]byte, 1<<20)
		c.checkError(leader.tryAppend(request).Err, nil)
	}
	c.links.SetBandwidth(2 << 20)
	c.links.Heal()
	c.waitUntil("the follower to be ready", lagging.isReady)
	if head, expected := lagging.Status().Head, leader.Status().Head; head != expected {
		t.Fatalf("the follower is ready at block %d of %d", head.Sequence, expected.Sequence)
	}
	lagging.appendRecords(1)
}

func TestLeaderIsUnreadyWhileBothFollowersDisksHang(t *testing.T) {
	c := startCluster(t, 1)
	leader, first, second := c.getRoles()
	first.loop.SetJobsHanging(true)
	second.loop.SetJobsHanging(true)
	leader.tryAppend(c.newRequest())
	if leader.isReady() {
		t.Fatal("the leader is ready, although it can commit nothing")
	}
	second.loop.SetJobsHanging(false)
	c.waitUntil("the leader to be ready", leader.isReady)
	leader.appendRecords(1)
}

func TestLargeAppendOnSlowLinksKeepsTheLeader(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		c := startCluster(t, 1)
		term := c.findLeader().Status().Term
		c.links.SetBandwidth(50_000_000 / 8)
		requests := []sequencer.AppendRequest{c.newRequest(), c.newRequest(), c.newRequest()}
		for i := range requests {
			requests[i].Payload = make([]byte, 11<<20/3)
		}
		c.checkError(c.waitForResults(c.nodes[index].startAppend(requests...))[0].Err, nil)
		if actual := c.nodes[index].Status().Term; actual != term {
			t.Fatalf("the term has changed from %d to %d", term, actual)
		}
	}
}

func TestLargeErasureDelaysNeitherAppendsNorASmallErasure(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, 1)
	leader, restarted, _ := c.getRoles()
	var largeIDs []block.ID
	for range 24 {
		request := c.newRequest()
		request.Payload = append(make([]byte, 4<<20-100), "large payload"...)
		largeIDs = append(largeIDs, leader.tryAppend(request).ID)
	}
	smallID := leader.appendRecords(1)[0]
	smallPayload := c.acknowledged[smallID]
	c.clock.RunFor(time.Second)
	for _, member := range c.nodes {
		member.setSyncDuration(time.Second) // The overwrites take 12 s.
	}
	leader.eraseRecords(largeIDs...)
	leader.eraseRecords(smallID)
	c.clock.RunFor(3 * time.Second)
	c.checkAbsent(smallPayload)
	for range 2 { // Each makes a checkpoint overdue.
		request := c.newRequest()
		request.Payload = make([]byte, 64<<10)
		c.checkError(leader.tryAppend(request).Err, nil)
	}
	if restarted.Status().PendingErasures == 0 {
		t.Fatal("the overwrites have ended, expected the appends to overlap them")
	}
	restarted.powerOff()
	restarted.start()
	c.clock.RunFor(45 * time.Second)
	c.checkAbsent([]byte("large payload"))
}

func TestSlowWriteAddsNoFsyncToLaterOnes(t *testing.T) {
	c := newCluster(t, 1)
	c.configure = func(options *sequencer.Options) { options.CheckpointBytes = 1 << 30 }
	c.startAll()
	c.waitUntilReady()
	leader, slow, _ := c.getRoles()
	c.clock.Repeat(200*time.Millisecond, func() { leader.startAppend(c.newRequest()) })
	slow.setSyncDuration(3200 * time.Millisecond)
	c.clock.RunFor(10 * time.Second)
	fsyncCount, earlierWriteCount := uint64(0), slow.Status().Counters.SyncCount
	slow.disk.SetBeforeSync(func() { fsyncCount++ })
	c.clock.RunFor(40 * time.Second)
	if writeCount := slow.Status().Counters.SyncCount - earlierWriteCount; writeCount == 0 || fsyncCount > writeCount+1 {
		t.Errorf("%d writes took %d fsyncs, expected one each", writeCount, fsyncCount)
	}
}
