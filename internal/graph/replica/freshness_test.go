package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/link/network"
)

const stalenessLimit = quorum.MaxStaleness + 100*time.Millisecond

func (m *mesh) expectAlwaysCurrent(duration time.Duration, n *node) {
	m.Helper()
	if m.RunUntil(duration, func() bool { return n.CheckCurrent() != nil }) {
		m.Fatalf("%s: %v", n.peer, n.CheckCurrent())
	}
}

func (m *mesh) expectStale(n *node) {
	m.Helper()
	if err := n.CheckCurrent(); !errors.Is(err, quorum.ErrStale) {
		m.Fatalf("CheckCurrent of %s returned %v, expected ErrStale", n.peer, err)
	}
}

func TestIsolatedNodeIsStaleUntilItHasCaughtUp(t *testing.T) {
	m := newMesh(t, 3, 1)
	isolated := m.getNode(0, 1)
	m.expectAlwaysCurrent(10*time.Second, isolated)
	m.links.Partition(func(from, to network.Peer) bool { return from == isolated.peer || to == isolated.peer })
	m.runLoad(stalenessLimit, 0, 1, 2)
	m.expectStale(isolated)
	m.expectAlwaysCurrent(5*time.Second, m.getNode(0, 0))
	m.links.Heal()
	if !m.RunUntil(5*time.Second, func() bool { return isolated.CheckCurrent() == nil }) {
		t.Fatal(isolated.CheckCurrent())
	}
	m.expectConvergence(0)
}

func TestNodeWithABlockedFsyncIsStale(t *testing.T) {
	m := newMesh(t, 3, 1)
	blocked := m.getNode(0, 1)
	blocked.loop.MaxJobDelay = 1000 * time.Hour
	m.runLoad(100*time.Millisecond, 1)
	m.RunFor(stalenessLimit + heartbeatInterval)
	m.expectStale(blocked)
	m.expectAlwaysCurrent(5*time.Second, m.getNode(0, 0))
}

func TestIsolatedOrganizationServesItsOwnViewAndSaysSinceWhen(t *testing.T) {
	m := newMesh(t, 3, 1)
	n := m.getNode(0, 0)
	if lostAt := n.Status().PeersLostAt; !lostAt.IsZero() {
		t.Fatalf("PeersLostAt is %v while all links are open", lostAt)
	}
	cutAt := n.loop.Now()
	m.isolate(0)
	m.expectAlwaysCurrent(20*time.Second, n)
	if delay := n.Status().PeersLostAt.Sub(cutAt); delay < 0 || delay > 6*time.Second {
		t.Errorf("PeersLostAt is %v after the partition, expected 0 to 6 s", delay)
	}
}

func TestWipedSiblingDoesNotMakeAStaleNodeCurrent(t *testing.T) {
	m := newMesh(t, 3, 1)
	stale, wiped := m.getNode(0, 1), m.getNode(0, 2)
	m.cutPower(wiped)
	isInside := func(peer network.Peer) bool { return peer == stale.peer || peer == wiped.peer }
	m.links.Partition(func(from, to network.Peer) bool { return isInside(from) != isInside(to) })
	m.runLoad(stalenessLimit, 1, 2)
	m.expectStale(stale)
	wiped.disk.Wipe()
	m.start(wiped)
	if m.RunUntil(10*time.Second, func() bool { return stale.CheckCurrent() == nil }) {
		t.Fatal("the node is current by the report of a sibling that is recovering")
	}
	m.links.Heal()
	if !m.RunUntil(5*time.Second, func() bool { return stale.CheckCurrent() == nil }) {
		t.Fatal(stale.CheckCurrent())
	}
}

// configurePeers makes the nodes of organization 0 expect links to all others.
func (m *mesh) configurePeers() {
	var peers []block.MemberID
	for _, member := range m.members.Members[1:] {
		peers = append(peers, member.ID)
	}
	for nodeIndex := range network.NodeCount {
		m.getNode(0, nodeIndex).SetPeers(peers)
	}
}

func TestTwoLaggingNodesDoNotMakeEachOtherCurrent(t *testing.T) {
	m := newMesh(t, 3, 1)
	pair := m.nodes[:2]
	setPaused := func(isPaused bool) {
		for _, n := range pair {
			n.SetIngestPaused(isPaused)
		}
	}
	// The pair stores only the first block, and so reaches the open probe's frontier long after its report.
	setPaused(true)
	old := m.chains[1].Extend(1)
	m.getNode(1, 0).Publish(old.Range)
	m.RunFor(2 * time.Second)
	m.publish(2, 1)
	m.RunFor(10 * time.Second)
	for _, n := range pair {
		n.post(func() { _ = n.ingester.stageRange(nil, &old.Range, time.Time{}) })
	}
	if m.RunUntil(10*time.Second, func() bool { return pair[0].CheckCurrent() == nil }) {
		t.Fatal("the node is current although it lacks a block that its sibling has held for 10 s")
	}
	m.expectExposed(0, pair, old.LastID())
	setPaused(false)
	if !m.RunUntil(10*time.Second, func() bool { return pair[0].CheckCurrent() == nil }) {
		t.Fatal(pair[0].CheckCurrent())
	}
}

func TestPeersWithoutSiblingsAreNoEvidence(t *testing.T) {
	m := newMesh(t, 3, 1)
	stale := m.getNode(0, 0)
	m.links.Partition(func(from, to network.Peer) bool { return (from.NodeIndex == 0) != (to.NodeIndex == 0) })
	m.expectAlwaysCurrent(stalenessLimit, m.getNode(0, 1))
	for range 100 {
		m.expectStale(stale)
		m.expectAlwaysCurrent(100*time.Millisecond, m.getNode(0, 1))
	}
}

func TestSurveyNeedsBothSiblingsAndThePeers(t *testing.T) {
	for name, startFault := range map[string]func(*mesh){
		"sibling down": func(m *mesh) { m.cutPower(m.getNode(0, 2)) },
		"no peers":     func(m *mesh) { m.isolate(0) },
		"one peer of four": func(m *mesh) {
			m.isolate(2, 3, 4)
			m.RunFor(10 * time.Second) // The links close.
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 5, 2)
			m.configurePeers()
			m.RunFor(5 * time.Second)
			if !m.RunUntil(quorum.MaxStaleness, m.getNode(0, 0).StartSurvey()) {
				t.Fatal("the survey of a healthy, idle network is incomplete")
			}
			startFault(m)
			if m.RunUntil(10*time.Second, m.getNode(0, 0).StartSurvey()) {
				t.Fatal("the survey is complete during the fault")
			}
		})
	}
}
