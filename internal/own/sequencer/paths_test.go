package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// pathFault returns the delay that a fault at one node adds to a frame.
type pathFault func(c *cluster, isOutbound bool) time.Duration

var pathFaults = map[string]pathFault{
	"outbound delay": func(_ *cluster, isOutbound bool) time.Duration {
		return map[bool]time.Duration{true: 300 * time.Millisecond}[isOutbound]
	},
	"inbound delay": func(_ *cluster, isOutbound bool) time.Duration {
		return map[bool]time.Duration{false: 300 * time.Millisecond}[isOutbound]
	},
	"distant site": func(*cluster, bool) time.Duration { return 15 * time.Millisecond },
	"retransmissions": func(c *cluster, _ bool) time.Duration {
		return map[bool]time.Duration{true: 200 * time.Millisecond}[c.random.IntN(100) < 8]
	},
}

// countElections appends at writer for 15 s and then for a minute, and returns the number of terms in each period.
func (c *cluster) countElections(writer *node) (early, late uint64) {
	c.clock.Repeat(100*time.Millisecond, func() { writer.startAppend(c.newRequest()) })
	firstTerm := writer.Status().Term
	c.clock.RunFor(15 * time.Second)
	middleTerm := writer.Status().Term
	c.clock.RunFor(time.Minute)
	return middleTerm - firstTerm, writer.Status().Term - middleTerm
}

func TestLeadershipLeavesANodeWithSlowPathsAndOnlyThat(t *testing.T) {
	t.Parallel()
	for name, fault := range pathFaults {
		for _, location := range []string{"leader", "follower", "everywhere"} {
			t.Run(name+" at "+location, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1)
				leader, first, second := c.getRoles()
				faulty, expectedCount := first, uint64(0)
				if location == "leader" {
					faulty, expectedCount = leader, 1
				}
				for _, each := range c.nodes { // The faulty node has the most CPU time to spare.
					each.processingDelay = 3 * time.Millisecond
				}
				faulty.processingDelay = time.Millisecond
				c.getAddedDelay = func(from, to network.Peer) time.Duration {
					if location == "everywhere" {
						return fault(c, from.NodeIndex < to.NodeIndex)
					} else if from == faulty.peer || to == faulty.peer {
						return fault(c, from == faulty.peer)
					}
					return 0
				}
				if early, late := c.countElections(second); early != expectedCount || late != 0 || c.findLeader() == faulty {
					t.Errorf("%d elections in 15 s and %d later, expected %d and 0", early, late, expectedCount)
				}
			})
		}
	}
}

func TestLeaderBehindCongestedLinksLeavesTheElectionToItsFollowers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, first, _ := c.getRoles()
	start := c.clock.Elapsed()
	c.getAddedDelay = func(from, _ network.Peer) time.Duration { // The queue grows without a gap between frames.
		return map[bool]time.Duration{true: min((c.clock.Elapsed()-start)/2, 2500*time.Millisecond)}[from == leader.peer]
	}
	c.clock.Repeat(50*time.Millisecond, func() { leader.startAppend(c.newRequest()) })
	c.clock.RunFor(15 * time.Second)
	term, appendStart := first.Status().Term, c.clock.Elapsed()
	if first.appendRecords(1); c.clock.Elapsed()-appendStart > 50*time.Millisecond {
		t.Errorf("an append took %v, expected at most 50 ms", c.clock.Elapsed()-appendStart)
	}
	if c.clock.RunFor(time.Minute); first.Status().Term != term || c.findLeader() == leader {
		t.Errorf("the term has risen by %d, and node %d leads", first.Status().Term-term, c.findLeader().peer.NodeIndex)
	}
}

// The backlog delays the probes, keeps them out of the path's samples, and keeps the followers from reporting.
func TestLeaderLeavesSlowPathsOnWhichABacklogGrows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, first, _ := c.getRoles()
	c.getAddedDelay = func(from, _ network.Peer) time.Duration {
		return map[bool]time.Duration{true: 300 * time.Millisecond}[from == leader.peer]
	}
	term := first.Status().Term
	c.clock.RunFor(500 * time.Millisecond)
	c.links.SetBandwidth(100_000)
	request := sequencer.AppendRequest{Payload: make([]byte, 20<<10)}
	c.clock.Repeat(50*time.Millisecond, func() { leader.startAppend(request) })
	if !c.clock.RunUntil(8*time.Second, func() bool { return first.Status().Term > term }) {
		t.Errorf("node %d still leads after 8 s", leader.peer.NodeIndex)
	}
}

func TestOutageThatCausesNoElectionCausesNoTransferEither(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, _, _ := c.getRoles()
	term := leader.Status().Term
	c.links.Partition(func(_, to network.Peer) bool { return to == leader.peer })
	c.clock.RunFor(900 * time.Millisecond)
	c.links.Heal()
	if c.clock.RunFor(20 * time.Second); leader.Status().Term != term {
		t.Errorf("the term has risen by %d, expected 0", leader.Status().Term-term)
	}
}

func TestLargeRecordsOnSlowLinksDoNotMoveTheLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, _, _ := c.getRoles()
	c.links.SetBandwidth(10_000_000 / 8)
	c.clock.Repeat(8*time.Second, func() { leader.startAppend(sequencer.AppendRequest{Payload: make([]byte, 3<<20)}) })
	if early, late := c.countElections(leader); early+late != 0 {
		t.Errorf("the term has risen by %d, expected 0", early+late)
	}
}
