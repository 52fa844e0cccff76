package sequencer_test

import (
	"path"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/quorum"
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
		"stale graph":    func(n *node) { n.staleness = quorum.ErrStale },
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

func TestLeaderThatRebuildsItsIndexesYieldsAfterAJointRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for range 60 {
		request := c.newRequest()
		request.Payload = make([]byte, 300<<10)
		c.checkError(c.nodes[0].tryAppend(request).Err, nil)
	}
	c.clock.RunFor(time.Second)
	c.killAll()
	for _, each := range c.nodes {
		each.disk.DeleteFile(path.Join(ownDirectory, "checkpoint"))
	}
	c.startAll()
	c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
	leader, first, second := c.getRoles()
	leader.setSyncDuration(500 * time.Millisecond) // A rebuild waits for its checkpoints.
	if !c.clock.RunUntil(10*time.Second, func() bool { return first.isReady() && second.isReady() }) {
		t.Fatal("two nodes that have applied the log wait for their leader")
	}
	first.appendRecords(1)
}

func TestLeaderWithoutASigningKeyYieldsAsSoonEachTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for round := range 12 {
		c.clock.RunFor(time.Second)
		leader := c.findLeader()
		leader.keyring.SetKeys()
		if !c.clock.RunUntil(2*time.Second, func() bool { return c.findLeader() != leader }) {
			t.Fatalf("round %d: the node without a key leads after 2 s", round)
		}
		leader.keyring.SetKeys(c.watchKey(c.member.SigningKey, c.member.Credential))
		c.waitUntilReady()
	}
}
