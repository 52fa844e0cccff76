package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

func TestStaleSiblingDoesNotStandInForTheOneThatVouches(t *testing.T) {
	m := newMesh(t, 3, 1)
	stale, wiped, partner := m.getNode(0, 0), m.getNode(0, 1), m.getNode(0, 2)
	m.cutPower(stale)
	m.runLoad(time.Second, 1, 2)
	m.expectExposed(time.Second, []*node{wiped, partner}, m.listHeads()...)
	m.isolate(0)
	m.cutPower(wiped)
	m.cutPower(partner)
	wiped.disk.Wipe()
	m.start(stale)
	m.start(wiped)
	wiped.RecoverFromOneSibling(partner.peer.NodeIndex)
	m.RunFor(5 * time.Second)
	if wiped.IsRecovered() {
		t.Fatal("the node has recovered from the stale sibling alone")
	}
	m.cutPower(stale)
	m.start(partner)
	if !m.RunUntil(5*time.Second, wiped.IsRecovered) {
		t.Fatalf("still waiting for %s", wiped.Status().WaitingFor)
	}
	m.expectExposed(0, []*node{wiped}, m.listHeads()...)
}

func TestSiblingStandsInForTheThirdNodeOnlyWithItsCurrentFrontier(t *testing.T) {
	m := newMesh(t, 3, 1)
	middle, wiped, holder := m.getNode(0, 0), m.getNode(0, 1), m.getNode(0, 2)
	m.links.Partition(func(from, to network.Peer) bool { return from == middle.peer || to == middle.peer })
	m.runLoad(time.Second, 1, 2)
	m.expectExposed(5*time.Second, []*node{wiped, holder}, m.listHeads()...)
	m.cutPower(wiped)
	wiped.disk.Wipe()
	linkToMiddle := func(siblings ...network.Peer) {
		m.links.Partition(func(from, to network.Peer) bool {
			isToMiddle := to == middle.peer && slices.Contains(siblings, from)
			return !isToMiddle && (from != middle.peer || !slices.Contains(siblings, to))
		})
	}
	linkToMiddle(wiped.peer)
	m.start(wiped)
	if m.RunUntil(10*time.Second, wiped.IsRecovered) || !middle.IsRecovered() {
		t.Fatal("the node has recovered from a sibling that lacks the third node's blocks, or that sibling is recovering")
	}
	linkToMiddle(wiped.peer, holder.peer)
	if !m.RunUntil(10*time.Second, wiped.IsRecovered) {
		t.Fatalf("still waiting for %s", wiped.Status().WaitingFor)
	}
	m.expectExposed(0, []*node{wiped}, m.listHeads()...)
}

func TestNodeThatHasNotStartedRaftTakesNoRelayedFrontier(t *testing.T) {
	m := newMesh(t, 3, 1)
	starting, third := m.getNode(0, 1), m.getNode(0, 2)
	m.cutPower(starting)
	m.links.Partition(func(from, to network.Peer) bool {
		return from == starting.peer && to == third.peer || from == third.peer && to == starting.peer
	})
	m.start(starting)
	starting.SetExcludedSiblings(1<<network.NodeCount-1, [network.NodeCount]uint64{})
	if m.RunUntil(5*time.Second, starting.IsRecovered) {
		t.Fatal("the node has recovered while an earlier process can expose blocks with the third node")
	}
	starting.SetExcludedSiblings(1<<third.peer.NodeIndex, [network.NodeCount]uint64{})
	if !m.RunUntil(5*time.Second, starting.IsRecovered) {
		t.Fatalf("still waiting for %s", starting.Status().WaitingFor)
	}
}
