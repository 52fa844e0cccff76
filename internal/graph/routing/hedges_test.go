package routing

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

func (f *fixture) addPeerAt(name string, distance uint64, roundTrip time.Duration) {
	f.addPeer(name, distance).roundTrip = roundTrip
	f.SelectParents(f.now)
}

func (f *fixture) announceFrame(name string) {
	f.receive(name, &wire.Tick{NextMilliseconds: 20})
}

func TestLateParentIsHedgedOnceAPeerWouldBeFaster(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 0)
	f.addPeer("second", 30)
	f.deliver("parent", 10)
	f.announceFrame("parent")
	f.advance(90 * time.Millisecond) // The hedge would take a tick, and one and a half round trips of its idle link.
	f.expectSubscriptions("parent")
	f.advance(10 * time.Millisecond)
	f.expectSubscriptions("parent", "second")
	f.deliver("second", 20)
	f.SelectParents(f.now)
	if distance := f.creators[creatorIndex].distance; distance != 30 {
		t.Errorf("the distance during the hedge is %d, expected 30", distance)
	}

	f.announceFrame("parent")
	f.advance(30 * time.Millisecond)
	f.expectSubscriptions("parent")
}

func TestLossOnALongLinkIsHedgedAtTheNearestIndependentPeer(t *testing.T) {
	f := newFixture(t)
	f.addPeerAt("parent", 0, 200*time.Millisecond)
	f.addPeerAt("far", 10, 200*time.Millisecond)
	f.addPeerAt("subscriber of a sibling", 120, 2*time.Millisecond)
	f.addPeerAt("near", 110, 20*time.Millisecond)
	f.deliver("parent", 10)
	f.announceFrame("parent")
	f.advance(40 * time.Millisecond)
	f.expectSubscriptions("near", "parent")
}

func TestHedgesTakeABoundedShareOfTheTime(t *testing.T) {
	f := newFixture(t)
	f.addPeerAt("parent", 0, 200*time.Millisecond)
	near := f.addPeer("near", 110)
	const stepCount = 3000
	hedgedCount := 0
	for step := range stepCount {
		// Punctual frames end each hedge before it becomes a failover.
		if step%20 == 0 || step%20 > 14 {
			f.deliver("parent", f.Committed(creatorIndex)+10)
			f.announceFrame("parent")
		}
		if f.advance(10 * time.Millisecond); near.isSubscribed {
			hedgedCount++
		}
	}
	if share := float64(hedgedCount) / stepCount; share < maxHedgedShare/2 || share > 1.2*maxHedgedShare {
		t.Errorf("the creators were hedged for %.2f of the time, expected about %v", share, maxHedgedShare)
	}
}

func TestLateSiblingIsHedgedOutside(t *testing.T) {
	f := newFixture(t)
	f.addNeighbor("entry", network.Peer{Member: selfID, NodeIndex: 1}, 30)
	f.addPeer("peer", 30)
	f.deliver("entry", 10)
	f.announceFrame("entry")
	f.advance(100 * time.Millisecond)
	f.expectSubscriptions("entry", "peer")
}

func TestEachOfTwoEntriesHedgesOnlyItsOwnPeer(t *testing.T) {
	f := newFixture(t)
	f.isEntryRedundant = true
	f.addNeighbor("entry", network.Peer{Member: selfID, NodeIndex: 1}, 20)
	f.addPeer("second entry", 0)
	f.addPeer("third", 30)
	f.deliver("entry", 10)
	f.announceFrame("entry")
	f.advance(150 * time.Millisecond)
	f.expectSubscriptions("entry", "second entry")
	f.receive("entry", &wire.Tick{})
	f.announceFrame("second entry")
	f.advance(150 * time.Millisecond)
	f.expectSubscriptions("entry", "second entry", "third")
}

func TestSecondEntryEndsOnceBothSiblingsLinksHaveQueues(t *testing.T) {
	f := newFixture(t)
	f.isEntryRedundant = true
	f.addPeer("peer", 30)
	for index, name := range []string{"first", "second"} {
		f.addNeighbor(name, network.Peer{Member: selfID, NodeIndex: index + 1}, uint64(59+index*10))
		f.receive(name, &wire.Clock{})
	}
	f.advance(100 * time.Millisecond)
	f.receive("first", &wire.Clock{})
	f.advance(200 * time.Millisecond)
	f.expectSubscriptions("first", "peer")
	f.receive("second", &wire.Clock{Milliseconds: 200})
	for range 2 { // The node stalls twice, and each time ticks before the later frames have reached its sockets.
		f.now = f.now.Add(minLateLinksPeriod)
		f.HedgeLateNeighbors(true, f.now)
	}
	f.advance(minLateLinksPeriod)
	f.expectSubscriptions("first", "peer")
	f.advance(10 * time.Millisecond)
	f.expectSubscriptions("first")
}

func TestRoutesLeaveALinkWhoseFramesAllArriveLate(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 0)
	f.addPeer("second", 30)
	f.receive("parent", &wire.Clock{})
	f.advance(100 * time.Millisecond)
	for sentAt := 20 * time.Millisecond; sentAt <= failoverDelay+100*time.Millisecond; sentAt += 20 * time.Millisecond {
		f.advance(20 * time.Millisecond)
		f.receive("parent", &wire.Clock{Milliseconds: uint64(sentAt.Milliseconds())})
		f.announceFrame("parent")
		f.deliver("parent", f.Committed(creatorIndex)+10)
	}
	f.expectSubscriptions("parent", "second")
	f.SelectParents(f.now)
	f.deliver("second", f.Committed(creatorIndex)+10)
	f.receive("parent", &wire.Tick{})
	f.advance(500 * time.Millisecond)
	f.SelectParents(f.now)
	f.expectSubscriptions("second")

	f.advance(routeBackoff.initial)
	f.SelectParents(f.now)
	f.deliver("parent", f.Committed(creatorIndex)+10)
	f.expectSubscriptions("parent")
}

func TestNodeDoesNotBlameItsNeighborsForItsOwnLateness(t *testing.T) {
	for name, isLate := range map[string]bool{"a late tick": true, "most neighbors late": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addPeer("parent", 0)
			f.addPeer("second", 30)
			f.addPeer("third", 60)
			f.deliver("parent", 10)
			f.announceFrame("parent")
			if !isLate {
				f.announceFrame("third")
			}
			f.HedgeLateNeighbors(isLate, f.now.Add(300*time.Millisecond))
			f.expectSubscriptions("parent")
		})
	}
}
