package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func selectAllCreators(block.MemberID) bool { return true }

// tryFrontierBarrier reports whether a new barrier of n is passed within a second.
func (m *mesh) tryFrontierBarrier(n *node, selectsCreator func(block.MemberID) bool) bool {
	return m.RunUntil(time.Second, n.StartFrontierBarrier(selectsCreator).IsPassed)
}

// tryShow reports whether n may show ids within a second.
func (m *mesh) tryShow(n *node, ids ...block.ID) bool {
	m.Helper()
	m.expectExposed(5*time.Second, []*node{n}, ids...)
	for range 100 {
		if len(n.SelectUnconfirmed(ids)) == 0 {
			return true
		}
		m.RunFor(10 * time.Millisecond)
	}
	return false
}

// cutOff separates nodes from all others.
func (m *mesh) cutOff(nodes ...*node) {
	isInside := func(peer network.Peer) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return n.peer == peer })
	}
	m.links.Partition(func(from, to network.Peer) bool { return isInside(from) != isInside(to) })
}

func (m *mesh) submitRevocation(n *node, organization int) {
	lastGood := m.chains[organization].Head()
	update := m.members.Revoke(m.members.Roster, lastGood)
	n.SubmitUpdate(update, func(err error) {
		if err != nil {
			m.Error(err)
		}
	})
}

func TestBlockIsShownOnlyAfterASiblingsFsync(t *testing.T) {
	m := newMesh(t, 3, 1)
	holder, siblings := m.getNode(0, 0), m.nodes[1:3]
	for _, sibling := range siblings {
		sibling.syncer.isSyncing = true // Lookups still run.
	}
	m.publish(1, 3)
	id := m.chains[1].Head()
	if m.tryShow(holder, id) || !testnetwork.Must(siblings[0].store.Committed().Contains(id)) {
		t.Fatal("expected an unconfirmed block that the siblings have committed, but not synced")
	}
	siblings[1].syncer.isSyncing = false
	siblings[1].post(func() {})
	if !m.tryShow(holder, id) {
		t.Fatal("the block is unconfirmed although a sibling has synced it")
	}
}

func TestSharedHeadsEndAtTheLastBlockThatASiblingHolds(t *testing.T) {
	m := newMesh(t, 3, 1)
	leading := m.getNode(0, 0)
	m.publish(1, 3)
	m.publish(2, 3)
	m.expectConvergence(5 * time.Second)
	m.RunFor(time.Second)
	expected := block.NewFrontier([]block.ID{m.chains[1].Head(), m.chains[2].Head()})
	for _, sibling := range m.nodes[1:3] {
		sibling.SetIngestPaused(true)
	}
	m.publish(1, 3)
	m.expectExposed(5*time.Second, []*node{leading}, m.chains[1].Head())
	if heads := block.NewFrontier(leading.GetSharedChanges(quorum.SharedChanges{}).Heads); !slices.Equal(heads, expected) {
		t.Errorf("the shared heads are %v, expected %v", heads, expected)
	}
}

func TestNodeWithoutSiblingsShowsOnlyItsConfirmedBlocks(t *testing.T) {
	m := newMesh(t, 3, 1)
	alone := m.getNode(0, 0)
	m.publish(1, 3)
	m.RunFor(2 * heartbeatInterval)
	m.cutPower(m.getNode(0, 1))
	m.cutPower(m.getNode(0, 2))
	m.publish(1, 3)
	confirmed, newer := m.chains[1].IDAt(2), m.chains[1].Head()
	m.RunFor(10 * time.Second)
	m.expectStale(alone)
	if !m.tryShow(alone, confirmed) || m.tryShow(alone, newer) || m.tryFrontierBarrier(alone, selectAllCreators) {
		t.Fatal("expected the node to show the earlier block, and neither to show the later one nor to deny any")
	}

	alone.OverrideRecovery()
	if !m.tryShow(alone, newer) || !m.tryFrontierBarrier(alone, selectAllCreators) || alone.CheckCurrent() != nil {
		t.Fatal("the override has not lifted the barriers")
	}
	m.start(m.getNode(0, 1))
	m.start(m.getNode(0, 2))
	m.RunFor(10 * time.Second)
	m.cutPower(m.getNode(0, 1))
	m.cutPower(m.getNode(0, 2))
	m.RunFor(10 * time.Second)
	if m.tryFrontierBarrier(alone, selectAllCreators) {
		t.Fatal("the override has outlasted the return of the siblings")
	}
}

func TestFrontierBarrierCoversWhatTheSiblingsHaveShown(t *testing.T) {
	m := newMesh(t, 3, 1)
	lagging := m.getNode(0, 2)
	lagging.SetIngestPaused(true)
	m.publish(1, 3)
	if !m.tryShow(m.getNode(0, 0), m.chains[1].Head()) {
		t.Fatal("two holders do not show the block")
	}
	isOwn := func(creator block.MemberID) bool { return creator == lagging.peer.Member }
	if m.tryFrontierBarrier(lagging, selectAllCreators) {
		t.Error("the node would deny a block that its sibling has shown")
	}
	m.RunFor(stalenessLimit)
	if !m.tryFrontierBarrier(lagging, isOwn) || !m.tryFrontierBarrier(lagging, nil) {
		t.Error("another member's block holds up the answers about own blocks or documents")
	}
	lagging.SetIngestPaused(false)
	m.expectConvergence(5 * time.Second)
	if !m.tryFrontierBarrier(lagging, selectAllCreators) {
		t.Error("the node gives no negative answer after it has caught up")
	}
}

func TestAnyTwoNodesAnswerAndTheThirdShowsNothingNew(t *testing.T) {
	m := newMesh(t, 3, 1)
	m.configurePeers()
	pair, connected := m.nodes[:2], m.getNode(0, 2)
	m.cutOff(pair...)
	m.publish(1, 3)
	m.RunFor(10 * time.Second)
	if m.tryShow(connected, m.chains[1].Head()) || m.tryFrontierBarrier(connected, selectAllCreators) {
		t.Error("a node answers on the word of its peers")
	}
	for _, n := range pair {
		if !m.tryFrontierBarrier(n, selectAllCreators) || n.CheckCurrent() != nil {
			t.Errorf("%s gives no negative answer although it reaches a sibling", n.peer)
		}
	}
}

func TestRecoveringSiblingPassesNoFrontierBarrier(t *testing.T) {
	m := newMesh(t, 3, 1)
	stale, wiped := m.getNode(0, 1), m.getNode(0, 2)
	m.cutOff(stale)
	m.publish(1, 3)
	if !m.tryShow(wiped, m.chains[1].Head()) {
		t.Fatal("two holders do not show the block")
	}
	m.cutPower(wiped)
	wiped.disk.Wipe()
	m.cutOff(stale, wiped)
	m.start(wiped)
	m.RunFor(10 * time.Second)
	isWiped := func(link LinkStatus) bool { return link.Peer == wiped.peer }
	if !slices.ContainsFunc(stale.Status().Links, isWiped) || m.tryFrontierBarrier(stale, selectAllCreators) {
		t.Fatal("expected a link to the wiped sibling, whose frontier does not count")
	}
}

func TestBarriersTellBranchesApart(t *testing.T) {
	m := newMesh(t, 3, 1)
	offender, first, second := m.getNode(1, 0), m.getNode(0, 0), m.getNode(0, 1)
	offender.loop.SetPaused(true)
	m.cutPower(m.getNode(0, 2))
	fork := m.chains[1].Fork(0)
	for n, signed := range map[*node]*block.HashedRange{first: m.chains[1].Extend(1), second: fork.Extend(2)} {
		// Neither stores the other's branch.
		n.SetIngestPaused(true)
		if err := n.store.Append([]*block.HashedRange{signed}, n.loop.Now()); err != nil {
			t.Fatal(err)
		}
		n.syncer.hasUnsyncedBlocks = true
	}
	if m.tryShow(first, m.chains[1].Head()) {
		t.Error("a sibling's longer branch confirms a block")
	}
	if m.tryFrontierBarrier(second, selectAllCreators) {
		t.Error("a longer branch passes for the sibling's")
	}
	first.SetIngestPaused(false)
	second.SetIngestPaused(false)
	proof := &block.EquivocationProof{First: m.chains[1].Attest(1, 1), Second: fork.Attest(1, 1)}
	if err := first.forks.addProof(proof); err != nil {
		t.Fatal(err)
	}
	m.RunFor(3 * time.Second)
	for _, n := range []*node{first, second} {
		if !m.tryShow(n, m.chains[1].Head(), fork.Head()) || !m.tryFrontierBarrier(n, selectAllCreators) {
			t.Errorf("%s does not answer after the exchange of the branches", n.peer)
		}
	}
}

func TestBarriersCoverDocuments(t *testing.T) {
	m := newMesh(t, 4, 1)
	holder, second, third := m.getNode(0, 0), m.getNode(0, 1), m.getNode(0, 2)
	second.loop.SetJobsHanging(true)
	third.loop.SetJobsHanging(true)
	m.submitRevocation(holder, 2)
	m.RunFor(time.Second)
	if !holder.IsBarred(m.members.Members[2].ID) || holder.AreDocumentsConfirmed() {
		t.Fatal("expected a revocation that is in effect and unconfirmed")
	}
	second.loop.SetJobsHanging(false)
	if !m.RunUntil(time.Second, holder.AreDocumentsConfirmed) {
		t.Fatal("the revocation is unconfirmed although a sibling has saved it")
	}
	barrier := third.StartFrontierBarrier(nil)
	m.RunFor(time.Second)
	third.loop.SetJobsHanging(false)
	if !m.RunUntil(time.Second, barrier.IsPassed) || !third.IsBarred(m.members.Members[2].ID) {
		t.Fatal("expected the barrier to be passed once the revocation is in effect")
	}
}

func TestRecoveryRegainsTheSiblingsDocumentsAndForks(t *testing.T) {
	m := newMesh(t, 3, 1)
	wiped, offender := m.getNode(0, 0), m.getNode(1, 0)
	offender.loop.SetPaused(true)
	m.inject(offender, 0, encodeRange(m.chains[1].Extend(2)))
	m.expectExposed(time.Second, m.nodes[:3], m.chains[1].Head())
	fork := m.chains[1].Fork(0)
	fork.Extend(1)
	proof := &block.EquivocationProof{First: m.chains[1].Attest(1, 1), Second: fork.Attest(1, 1)}
	document := &wire.Document{Kind: wire.EquivocationProof, Encoding: proof.AppendEncoding(nil)}
	m.inject(offender, 0, wire.Append(nil, protocol.Current, document))
	m.RunFor(time.Second)
	m.isolate(0)
	m.cutPower(wiped)
	wiped.disk.Wipe()
	m.start(wiped)
	wiped.loop.MaxJobDelay = 500 * time.Millisecond
	if !m.RunUntil(20*time.Second, wiped.IsRecovered) {
		t.Fatalf("still waiting for %s", wiped.Status().WaitingFor)
	}
	m.expectExposed(0, []*node{wiped}, m.chains[1].Head())
	if len(wiped.Evidence()) != 1 {
		t.Error("the node has recovered without its siblings' proof")
	}
}

func TestNodeWithAPromiseAndTheThirdNodeAreNotTwoHolders(t *testing.T) {
	m := newMesh(t, 4, 1)
	bound, partner, third := m.getNode(0, 0), m.getNode(0, 1), m.getNode(0, 2)
	bound.SetExcludedSiblings(1<<third.peer.NodeIndex, [network.NodeCount]uint64{})
	m.cutOff(partner)
	m.publish(1, 3)
	m.submitRevocation(bound, 2)
	for _, n := range []*node{bound, third} {
		if m.tryShow(n, m.chains[1].Head()) || n.AreDocumentsConfirmed() {
			t.Errorf("%s shows what the partner lacks", n.peer)
		}
	}
	bound.SetExcludedSiblings(0, [network.NodeCount]uint64{})
	for _, n := range []*node{bound, third} {
		if !m.tryShow(n, m.chains[1].Head()) || !m.RunUntil(2*heartbeatInterval, n.AreDocumentsConfirmed) {
			t.Errorf("%s shows nothing after the release", n.peer)
		}
	}
}

func TestReopenedStoreThatHasLostBlocksNeedsBothSiblings(t *testing.T) {
	for name, isTruncated := range map[string]bool{"intact": false, "truncated": true} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 3, 1)
			reopened, holder, stale := m.getNode(0, 0), m.getNode(0, 1), m.getNode(0, 2)
			snapshot := reopened.disk.TakeSnapshot()
			m.cutOff(stale)
			m.publish(1, 3)
			if !m.tryShow(reopened, m.chains[1].Head()) {
				t.Fatal("two holders do not show the block")
			}
			m.cutPower(holder)
			m.cutPower(reopened)
			m.isolate(0)
			if reopened.memory = reopened.GetMemory(); isTruncated {
				reopened.disk.Restore(snapshot)
			}
			m.start(reopened)
			reopened.ResumeRecovery()
			if isRecovered := m.RunUntil(10*time.Second, reopened.IsRecovered); isRecovered == isTruncated {
				t.Fatalf("recovered from the stale sibling: %t, expected %t", isRecovered, !isTruncated)
			}
			m.start(holder)
			if !m.RunUntil(10*time.Second, reopened.IsRecovered) {
				t.Fatalf("still waiting for %s", reopened.Status().WaitingFor)
			}
			m.expectExposed(0, []*node{reopened}, m.chains[1].Head())
		})
	}
}

func TestNodeThatLacksOnlyBlocksPassesTheBarrierOfDocuments(t *testing.T) {
	m := newMesh(t, 3, 1)
	wiped := m.getNode(0, 0)
	m.publish(1, 3)
	m.expectConvergence(time.Second)
	m.cutPower(wiped)
	wiped.disk.Wipe()
	m.cutOff(m.getNode(0, 2))
	m.start(wiped)
	wiped.syncer.isSyncing = true
	m.RunFor(5 * time.Second)
	if m.tryFrontierBarrier(wiped, nil) || m.tryFrontierBarrier(m.getNode(0, 1), nil) {
		t.Fatal("a node counts before it has the documents of both siblings")
	}
	m.links.Heal()
	m.RunFor(5 * time.Second)
	if wiped.IsRecovered() || !m.tryFrontierBarrier(wiped, nil) || m.tryFrontierBarrier(wiped, selectAllCreators) {
		t.Fatal("expected a recovering node that answers for documents only")
	}
}

func TestRestartedNodeLearnsFromItsSiblingsWhatAPeerHolds(t *testing.T) {
	m := newMesh(t, 3, 1)
	m.publish(0, 2)
	m.RunFor(4 * heartbeatInterval)
	m.isolate(0)
	m.publish(0, 1)
	for _, n := range m.nodes[:network.NodeCount] {
		m.cutPower(n)
		m.start(n)
		m.RunFor(5 * heartbeatInterval)
		if !n.IsHeldByPeer(m.chains[0].IDAt(2)) || n.IsHeldByPeer(m.chains[0].Head()) {
			t.Errorf("expected %s to know a peer's copy of block 2, and none of block 3", n.peer)
		}
	}
}
