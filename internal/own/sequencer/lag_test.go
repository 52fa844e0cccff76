package sequencer_test

import (
	"testing"
	"time"
)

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
