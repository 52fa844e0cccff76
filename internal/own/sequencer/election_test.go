package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestLeaderThatOnlySendsIsReplacedWithinTenTicks(t *testing.T) {
	for seed := range uint64(16) {
		c := startCluster(t, seed)
		c.clock.RunFor(time.Duration(seed) * 100 * time.Millisecond) // every phase of the library's quorum check
		leader, first, second := c.getRoles()
		c.links.Partition(func(_, to network.Peer) bool { return to == leader.peer })
		c.clock.RunFor(1500 * time.Millisecond)
		if first.Status().Role != sequencer.RoleLeader && second.Status().Role != sequencer.RoleLeader {
			t.Fatalf("seed %d: no follower leads after 1.5 s of simulated time", seed)
		}
		first.appendRecords(1)
	}
}

func TestReelectedLeaderServesReadsAfterItsTailWasDiscarded(t *testing.T) {
	c := startCluster(t, 1)
	deposed, first, second := c.getRoles()
	id := deposed.appendRecords(1)[0]
	c.isolate(deposed)
	for range 8 {
		request := c.newRequest()
		request.Payload = make([]byte, 600<<10)
		deposed.startAppend(request)
		c.clock.RunFor(20 * time.Millisecond)
	}
	c.clock.RunFor(3 * time.Second)
	c.links.Heal()
	c.clock.RunFor(3 * time.Second)
	for round := 0; c.findLeader() != deposed; round++ {
		if round == 2 {
			t.Fatalf("node %d leads, expected node %d", c.findLeader().peer.NodeIndex, deposed.peer.NodeIndex)
		}
		restarted := c.findLeader()
		restarted.kill()
		c.clock.RunFor(time.Second)
		restarted.start()
		c.waitUntilReady()
	}
	for _, member := range []*node{deposed, first, second} {
		_, err := member.readContent(id)
		c.checkError(err, nil)
	}
}

func TestTwoNodesThatCampaignTogetherElectALeaderInOneTerm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(32) {
		c := startCluster(t, seed) // The nodes start together, so their ticks coincide.
		leader, first, second := c.getRoles()
		leader.appendRecords(1)
		c.clock.RunFor(time.Second)
		expectedTerm := leader.Status().Term + 1
		c.isolate(first)
		leader.kill()
		c.clock.RunFor(2 * time.Second)
		c.links.Heal()
		c.waitUntil("a leader", func() bool { return first.isReady() && second.isReady() })
		if term := first.Status().Term; term != expectedTerm {
			t.Errorf("seed %d: the leader has term %d, expected %d", seed, term, expectedTerm)
		}
	}
}
