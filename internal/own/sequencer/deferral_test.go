package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

// deferAcknowledgement returns a block that follower has acknowledged to its client just after a publication, and not
// to the leader.
func (c *cluster) deferAcknowledgement(follower *node) block.ID {
	c.clock.RunFor(time.Second)
	c.getPublishedHeader(follower.tryAppend(c.newRequest()).ID.Sequence)
	id := follower.tryAppend(c.newRequest()).ID
	c.clock.RunFor(siteRoundTrip)
	if head := c.findLeader().Status().Head; head == id {
		c.Fatalf("the leader has applied %s, expected a deferred acknowledgement", id)
	}
	return id
}

func TestDeferredAcknowledgementDelaysNoPublication(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	leader, follower, _ := c.getRoles()
	id := c.deferAcknowledgement(follower)
	previousAt := c.publishedAt
	c.getPublishedHeader(id.Sequence)
	if interval := c.publishedAt - previousAt; interval > leader.GetPublishInterval()+time.Millisecond {
		t.Errorf("the block is published %v after the previous one, expected %v", interval, leader.GetPublishInterval())
	}
}

func TestHoldCountsFromTheFirstBlocksProposal(t *testing.T) {
	const hold = 75 * time.Millisecond
	c := newCluster(t, 1)
	c.startSites()
	leader, follower, _ := c.getRoles()
	leader.publishHold = hold
	for _, origin := range []*node{leader, follower} {
		c.clock.RunFor(time.Second)
		start := c.clock.Elapsed()
		first := origin.tryAppend(c.newRequest()).ID
		c.clock.RunFor(hold / 3)
		second := origin.tryAppend(c.newRequest()).ID
		c.getPublishedHeader(first.Sequence)
		publishedAt := c.publishedAt
		c.getPublishedHeader(second.Sequence)
		if elapsed := publishedAt - start; elapsed < hold || elapsed > hold+siteRoundTrip || c.publishedAt != publishedAt {
			t.Errorf("the blocks are published after %v and %v, expected %v for both", elapsed, c.publishedAt-start, hold)
		}
	}
}

func TestReadAtAnotherNodeSeesABlockWithADeferredAcknowledgement(t *testing.T) {
	for readerOffset := range 2 {
		c := newCluster(t, 1)
		c.startSites()
		leader, follower, other := c.getRoles()
		expected, start := c.deferAcknowledgement(follower), c.clock.Elapsed()
		var head *block.ID
		[]*node{leader, other}[readerOffset].ReadHead(func(id block.ID, err error) {
			c.checkError(err, nil)
			head = &id
		})
		c.waitUntil("the head", func() bool { return head != nil })
		if elapsed := c.clock.Elapsed() - start; *head != expected || elapsed > siteRoundTrip+2*siteSyncTime {
			t.Errorf("reader %d gets %s after %v, expected %s after one round trip", readerOffset, head, elapsed, expected)
		}
	}
}
