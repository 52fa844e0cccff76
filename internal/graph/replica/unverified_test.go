package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// newRelayingMesh returns a ring under load, with the nodes between which organization 1's ranges enter organization 2.
func newRelayingMesh(t *testing.T, prepare func(m *mesh)) (m *mesh, parent, entry *node) {
	m = newMesh(t, 6, 1)
	prepare(m)
	m.runLoad(2*time.Second, listIndexes(6)...)
	m.expectConvergence(time.Second)
	const primaryIndex = 2
	return m, m.getNode(1, primaryIndex), m.getNode(2, primaryIndex)
}

// forgeNextRange returns the nodes that receive a forgery of creator's next range from parent, and then publishes it.
func (m *mesh) forgeNextRange(parent *node, creator int) (recipients []network.Peer) {
	genuine := m.chains[creator].Extend(3)
	forged := *genuine
	forged.Signature[0] ^= 1
	m.tap = func(_, to network.Peer, frame []byte) {
		if bytes.Contains(frame, forged.Signature[:]) {
			recipients = append(recipients, to)
		}
	}
	m.inject(parent, 2, encodeRange(&forged))
	m.RunFor(100 * time.Millisecond)
	m.getNode(creator, 0).Publish(genuine.Range)
	return recipients
}

func TestParentsForgeryReachesOnlyTheSiblingsAndClosesOnlyItsOwnLink(t *testing.T) {
	t.Parallel()
	m, parent, entry := newRelayingMesh(t, func(*mesh) {})
	recipients := m.forgeNextRange(parent, 1)
	isElsewhere := func(peer network.Peer) bool { return peer.Member != entry.peer.Member }
	if len(recipients) != network.NodeCount || slices.ContainsFunc(recipients, isElsewhere) {
		t.Errorf("the forgery has reached %v, expected the three nodes of %s", recipients, entry.peer.Member)
	}
	m.expectConvergence(time.Second)
	if count := m.sumCounters().InvalidFrames; count != 1 {
		t.Errorf("%d links were closed, expected 1", count)
	}
}

func TestForgeryFromOutsideTheTreeIsNotForwarded(t *testing.T) {
	t.Parallel()
	m, _, entry := newRelayingMesh(t, func(*mesh) {})
	recipients := m.forgeNextRange(m.getNode(3, entry.peer.NodeIndex), 1)
	if !slices.Equal(recipients, []network.Peer{entry.peer}) {
		t.Errorf("the forgery has reached %v, expected only %s", recipients, entry.peer)
	}
}

func TestSiblingOfVersion4GetsNoUnverifiedRange(t *testing.T) {
	t.Parallel()
	var old *node
	m, parent, _ := newRelayingMesh(t, func(m *mesh) {
		old = m.getNode(2, 1)
		m.cutPower(old)
		old.version = protocol.V4
		m.start(old)
		m.RunFor(10 * time.Second)
	})
	if recipients := m.forgeNextRange(parent, 1); len(recipients) != 2 || slices.Contains(recipients, old.peer) {
		t.Errorf("the forgery has reached %v, expected the two nodes beside %s", recipients, old.peer)
	}
}
