package sequencer_test

import (
	"testing"
	"time"
)

func TestLaggingLeaderYieldsWithinFourTicksButNeverToALaggingNode(t *testing.T) {
	c := startCluster(t, 1)
	leader, first, second := c.getRoles()
	leader.processingDelay, first.processingDelay, second.processingDelay = 2*time.Second, time.Second, time.Second
	c.clock.RunFor(10 * time.Second)
	if c.findLeader() != leader {
		t.Fatal("a lagging leader has yielded to a lagging follower")
	}
	first.kill()
	second.processingDelay = time.Millisecond
	c.clock.RunFor(650 * time.Millisecond)
	if c.findLeader() != second {
		t.Fatal("the only node that does not lag is not the leader")
	}
}

func TestLeadershipDoesNotCircleWhenLeadingMakesANodeLag(t *testing.T) {
	c := startCluster(t, 1)
	c.clock.Repeat(100*time.Millisecond, func() {
		for _, each := range c.nodes {
			each.processingDelay = time.Millisecond
		}
		if leader := c.findLeader(); leader != nil {
			leader.processingDelay = time.Second
		}
	})
	c.clock.RunFor(10 * time.Minute)
	if count := c.nodes[0].Status().Counters.LeaderChanges; count < 3 || count > 30 {
		t.Errorf("the leader changed %d times in 10 minutes, expected 3 to 30", count)
	}
}
