package sequencer_test

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	siteRoundTrip = 10 * time.Millisecond
	siteSyncTime  = 2 * time.Millisecond
)

// startSites starts nodes that are siteRoundTrip apart, and whose fsyncs take siteSyncTime.
func (c *cluster) startSites() {
	c.siblingDelay = siteRoundTrip / 2
	c.startWithSyncTime()
}

func (c *cluster) startWithSyncTime() {
	c.configure = func(options *sequencer.Options) { options.CheckpointBytes = 0 } // Each checkpoint adds an fsync.
	c.startAll()
	c.waitUntilReady()
	for _, each := range c.nodes {
		each.setSyncDuration(siteSyncTime)
		each.loop.MaxJobDelay = 0
	}
	c.clock.RunFor(time.Second)
	c.appendSteadily(c.findLeader(), 50)
}

// measureAppends returns the longest of 100 appends at origins in turn, and the frames per append beyond those of an
// idle cluster.
func (c *cluster) measureAppends(origins ...*node) (longest time.Duration, framesPerAppend float64) {
	const appendCount = 100
	start, firstFrameCount := c.clock.Elapsed(), c.frameCount
	for index := range appendCount {
		appendStart := c.clock.Elapsed()
		origins[index%len(origins)].appendRecords(1)
		longest = max(longest, c.clock.Elapsed()-appendStart)
	}
	lastFrameCount := c.frameCount
	c.clock.RunFor(c.clock.Elapsed() - start)
	return longest, float64(2*lastFrameCount-firstFrameCount-c.frameCount) / appendCount
}

func TestAppendAtAnyNodeTakesOneRoundTripAndOneFsync(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	for _, each := range c.nodes {
		expectedFrames := 3.3 // the proposal, the entry, the leader's progress, and an acknowledgement per publication
		if each == c.findLeader() {
			expectedFrames = 2 // the entry and the acknowledgement
		}
		// The write of an entry that the leader has deferred can be under way.
		const expected = siteRoundTrip + 2*siteSyncTime + siteSyncTime/2 // The last is the job that signs the receipt.
		if longest, frames := c.measureAppends(each); longest > expected || frames > expectedFrames+0.2 {
			t.Errorf("an append at node %d takes up to %v and %.2f frames, expected %v and %v",
				each.peer.NodeIndex, longest, frames, expected, expectedFrames)
		}
	}
}

func TestEntryOfAFollowerSharesThePacketOfAShortFsync(t *testing.T) {
	const syncTime = time.Millisecond
	c := newCluster(t, 1)
	c.startSites()
	leader, follower, _ := c.getRoles()
	leader.setSyncDuration(syncTime)
	c.appendSteadily(leader, 50)
	const expected = siteRoundTrip + syncTime + 2*siteSyncTime + siteSyncTime/2
	if longest, frames := c.measureAppends(follower); longest > expected || frames > 2.5 {
		t.Errorf("an append takes up to %v and %.2f frames, expected %v and 2.3", longest, frames, expected)
	}
}

func TestAppendsAtBothFollowersInTurnTakeUnderFourFrames(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	_, first, second := c.getRoles()
	const expected = 3.7
	if _, frames := c.measureAppends(first, second); frames > expected+0.2 {
		t.Errorf("an append takes %.2f frames, expected %.2f", frames, expected)
	}
}

// countSyncsUnderLoad appends at origin every millisecond for a second, and returns the fsyncs of counted.
func (c *cluster) countSyncsUnderLoad(origin, counted *node) uint64 {
	c.clock.RunFor(time.Second)
	earlierCount := counted.Status().Counters.SyncCount
	for range 1000 {
		origin.startAppend(c.newRequest())
		c.clock.RunFor(time.Millisecond)
	}
	return counted.Status().Counters.SyncCount - earlierCount
}

func TestBusyFollowerHasFewRoundsInEveryRole(t *testing.T) {
	const delay, maxRoundCount = 80 * time.Millisecond, 60
	for name, prepare := range map[string]func(leader, busy, other *node) (origin *node){
		"as the origin": func(_, busy, _ *node) *node { return busy },
		"as the faster follower": func(leader, _, other *node) *node {
			other.processingDelay = 2 * delay
			return leader
		},
		"without a report": func(leader, busy, _ *node) *node {
			busy.staleness = errors.New("the graph lags")
			return leader
		},
	} {
		c := newCluster(t, 1)
		c.startSites()
		leader, busy, other := c.getRoles()
		busy.processingDelay = delay
		if count := c.countSyncsUnderLoad(prepare(leader, busy, other), busy); count > maxRoundCount {
			t.Errorf("%s, the node makes %d fsyncs in a second, expected at most %d", name, count, maxRoundCount)
		}
	}
}

func TestLeaderProposesTheQueuedRequestOfAFollowerThatHasDied(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	leader, origin, _ := c.getRoles()
	for _, each := range c.nodes {
		each.processingDelay = 160 * time.Millisecond // The leader spaces its rounds by 40 ms.
	}
	c.clock.RunFor(time.Second)
	head := leader.Status().Head.Sequence
	for range 4 {
		leader.startAppend(c.newRequest())
		c.clock.RunFor(time.Millisecond)
	}
	c.clock.RunFor(20 * time.Millisecond) // The earlier rounds commit.
	origin.startAppend(c.newRequest())
	c.clock.RunFor(time.Millisecond)
	origin.kill()
	c.waitUntil("five blocks", func() bool { return leader.Status().Head.Sequence == head+5 })
}

func TestAppendBesideANodeOfThePreviousReleaseTakesTwoRoundTrips(t *testing.T) {
	for releasedIndex := range 3 {
		c := newCluster(t, 1)
		c.releasedNode = c.nodes[releasedIndex]
		c.startSites()
		for _, each := range c.nodes {
			const expected = 2*siteRoundTrip + 3*siteSyncTime
			if longest, _ := c.measureAppends(each); longest > expected {
				t.Errorf("an append at node %d beside node %d takes up to %v, expected %v",
					each.peer.NodeIndex, releasedIndex, longest, expected)
			}
		}
		c.checkAcknowledged()
	}
}
