package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/replica"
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

func TestLeadershipMovesToTheOnlyNodeThatCanPublishAndWitness(t *testing.T) {
	for name, impair := range map[string]func(*node){
		"full disk":      func(n *node) { n.SetLowOnSpace(true) },
		"stale graph":    func(n *node) { n.staleness = replica.ErrStale },
		"no signing key": func(n *node) { n.keyring.SetKeys() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			leader, impaired, intact := c.getRoles()
			leader.appendRecords(1)
			intact.processingDelay = 3 * time.Millisecond // The impaired follower is faster.
			impair(leader)
			impair(impaired)
			c.waitUntil("the intact node to lead", func() bool { return c.findLeader() == intact })
			term := intact.Status().Term
			c.clock.RunFor(time.Minute)
			if actual := intact.Status().Term; actual != term {
				t.Fatalf("the term has changed from %d to %d", term, actual)
			}
		})
	}
}
