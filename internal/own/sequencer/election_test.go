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
