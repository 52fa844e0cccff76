package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// pushForeignBlock returns a request that references a block which all nodes hold and have pushed.
func (c *cluster) pushForeignBlock() (newRequest func() sequencer.AppendRequest) {
	foreign := c.consortium.Members[1].NewChain().Extend(1)
	for _, member := range c.nodes {
		member.storeRange(foreign)
	}
	c.pushedIDs = []block.ID{foreign.LastID()}
	return func() sequencer.AppendRequest {
		request := c.newRequest()
		request.References = c.pushedIDs
		return request
	}
}

func TestReferenceAtAFollowerAddsNoRoundTrip(t *testing.T) {
	c := newCluster(t, 1)
	c.startSites()
	newRequest := c.pushForeignBlock()
	_, follower, _ := c.getRoles()
	start := c.clock.Elapsed()
	c.checkError(follower.tryAppend(newRequest()).Err, nil)
	if elapsed := c.clock.Elapsed() - start; elapsed >= 2*siteRoundTrip {
		t.Errorf("the append took %v, expected one round trip of %v", elapsed, siteRoundTrip)
	}
}

func TestLeadersBarRefusesAFollowersReferenceOnlyWithTheThirdNodes(t *testing.T) {
	for _, isLeaderReleased := range []bool{false, true} {
		c := newCluster(t, 1)
		c.startSites()
		leader, lagging, third := c.getRoles()
		if isLeaderReleased {
			c = newCluster(t, 1)
			c.releasedNode = c.nodes[leader.peer.NodeIndex]
			c.startSites()
			c.waitUntil("the released node to lead", func() bool {
				if current := c.findLeader(); current != nil && current != c.releasedNode {
					current.processingDelay = 15 * time.Millisecond
				}
				return c.findLeader() == c.releasedNode
			})
			c.waitUntilReady()
			leader, lagging, third = c.getRoles()
		}
		newRequest := c.pushForeignBlock()
		head := leader.Status().Head
		c.barredMember, c.unbarringNodes = c.pushedIDs[0].Creator, []*node{lagging}
		c.checkError(lagging.tryAppend(newRequest()).Err, sequencer.ErrUnavailable)
		if leader.Status().Head != head {
			t.Fatalf("the refused record has created block %s", leader.Status().Head)
		}
		c.unbarringNodes = []*node{lagging, third}
		c.checkError(lagging.tryAppend(newRequest()).Err, nil)
	}
}

func TestFollowerThatBecomesTheLeaderAsksASiblingAboutItsReference(t *testing.T) {
	for seed := range uint64(4) {
		for followerIndex := range 2 { // One of them succeeds the leader.
			c := newCluster(t, seed)
			c.startSites()
			newRequest := c.pushForeignBlock()
			leader, first, second := c.getRoles()
			lagging := []*node{first, second}[followerIndex]
			c.barredMember, c.unbarringNodes = c.pushedIDs[0].Creator, []*node{lagging}
			results := lagging.startAppend(newRequest())
			c.clock.RunFor(time.Millisecond)
			leader.kill()
			c.checkError(c.waitForResults(results)[0].Err, sequencer.ErrUnavailable)
		}
	}
}
