package replica

import (
	"testing"
	"time"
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
