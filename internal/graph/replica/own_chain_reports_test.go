package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

func TestPeerReportCountsOnlyAfterItsAmendments(t *testing.T) {
	m := newMesh(t, 3, 1)
	restarted, peer, revoked := m.getNode(0, 0), m.getNode(1, 0), m.members.Members[2].ID
	m.cutPower(restarted)
	change := roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: revoked}}}
	peer.AddUpdate(m.members.Amend(peer.Roster(), change))
	m.RunFor(5 * time.Second)
	m.start(restarted)
	restarted.loop.SetJobsHanging(true) // The amendment cannot become durable.
	isCounted := func() bool {
		return slices.ContainsFunc(restarted.ListPeerReports(), func(report PeerReport) bool {
			return report.Member == peer.peer.Member && report.IsRecovered
		})
	}
	if m.RunUntil(5*time.Second, isCounted) {
		t.Fatal("the report counts before the peer's amendment is in effect")
	}
	restarted.loop.SetJobsHanging(false)
	if !m.RunUntil(5*time.Second, isCounted) || !restarted.IsBarred(revoked) {
		t.Fatalf("the reports are %v, expected the peer's to count with its amendment", restarted.ListPeerReports())
	}
}

func TestOwnBlockCountsAsHeldOnlyOnTwoNodesOfAPeer(t *testing.T) {
	m := newMesh(t, 3, 1)
	for _, each := range m.nodes[:network.NodeCount] {
		each.SetPeers([]block.MemberID{m.members.Members[1].ID, m.members.Members[2].ID})
	}
	creator, holder := m.getNode(0, 0), m.getNode(1, 0)
	m.publish(0, 1)
	early := m.chains[0].Head()
	m.RunFor(3 * time.Second)

	// One node of each peer shares the creator's side of a partition.
	isInside := func(peer network.Peer) bool { return peer.Member == creator.peer.Member || peer.NodeIndex == 0 }
	m.links.Partition(func(from, to network.Peer) bool { return isInside(from) != isInside(to) })
	m.RunFor(5 * time.Second)
	m.publish(0, 1)
	last := m.chains[0].Head()
	m.expectExposed(5*time.Second, []*node{holder}, last)
	isHeld := func() bool { return creator.IsHeldByPeer(last) }
	for range 50 {
		m.RunFor(100 * time.Millisecond)
		if isHeld() || creator.GetReplicatedOwnSequence() != early.Sequence || !creator.IsHeldByPeer(early) {
			t.Fatalf("block 2 is held: %t; replicated sequence: %d, expected 1", isHeld(), creator.GetReplicatedOwnSequence())
		}
	}
	m.links.Heal()
	m.RunFor(10 * time.Second)
	if !isHeld() || creator.GetReplicatedOwnSequence() != last.Sequence {
		t.Fatalf("block 2 is held: %t; replicated sequence: %d, expected 2", isHeld(), creator.GetReplicatedOwnSequence())
	}
}

func TestPeerReportCountsOnlyWithoutPendingOwnRanges(t *testing.T) {
	for _, isPredecessorPublished := range []bool{false, true} {
		m := newMesh(t, 3, 1)
		creator, peer := m.getNode(0, 0), m.getNode(1, 0)
		predecessor := m.chains[2].Extend(1)
		m.inject(creator, 1, encodeRange(m.chains[0].Extend(1, predecessor.LastID())))
		m.RunFor(100 * time.Millisecond)
		m.cutPower(creator)
		m.start(creator)
		isCounted := func(report PeerReport) bool { return report.Member == peer.peer.Member && report.IsRecovered }
		hasReport := func() bool { return slices.ContainsFunc(creator.ListPeerReports(), isCounted) }
		if m.RunUntil(pendingTimeout-500*time.Millisecond, hasReport) {
			t.Fatalf("the reports are %v while block 1 is pending at %s", creator.ListPeerReports(), peer.peer)
		}
		expected := PeerReport{Member: peer.peer.Member, IsRecovered: true}
		if isPredecessorPublished {
			m.getNode(2, 0).Publish(predecessor.Range)
			expected.Sequence = 1
		}
		if !m.RunUntil(3*time.Second, hasReport) || !slices.Contains(creator.ListPeerReports(), expected) {
			t.Fatalf("the reports are %v, expected %v", creator.ListPeerReports(), expected)
		}
	}
}
