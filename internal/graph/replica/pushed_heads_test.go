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

func getSharedFrontier(n *node) block.Frontier {
	return block.NewFrontier(n.GetSharedChanges(quorum.SharedChanges{}).Heads)
}

// awaitShared reports whether head is in the shared frontier of n within timeout.
func (m *mesh) awaitShared(n *node, head block.ID, timeout time.Duration) bool {
	return m.RunUntil(timeout, func() bool { return slices.Contains(getSharedFrontier(n), head) })
}

// storeAlone gives ranges to one node only, which stores nothing from its neighbors afterwards.
func (m *mesh) storeAlone(n *node, ranges ...*block.HashedRange) {
	m.Helper()
	n.SetIngestPaused(true)
	if err := n.store.Append(ranges, n.loop.Now()); err != nil {
		m.Fatal(err)
	}
	n.syncer.hasUnsyncedBlocks = true
	n.post(func() {})
	m.expectExposed(time.Second, []*node{n}, ranges[len(ranges)-1].LastID())
}

func (m *mesh) restartWithVersion(version protocol.Version, nodes ...*node) {
	for _, n := range nodes {
		m.cutPower(n)
		n.version = version
		m.start(n)
		m.RunFor(10 * time.Second)
	}
}

func TestLiveBlocksAreSharedWithoutAQuery(t *testing.T) {
	m := newMesh(t, 4, 1)
	var pushCount, queryCount int
	m.tap = func(from, to network.Peer, frame []byte) {
		for from.Member == to.Member && len(frame) > 0 {
			message, rest, err := wire.Decode(frame, protocol.Current)
			if frame = rest; err != nil {
				t.Fatal(err)
			}
			switch message.(type) {
			case *wire.DurableHeads:
				pushCount++
			case *wire.HolderQuery, *wire.FrontierQuery:
				queryCount++
			}
		}
	}
	for range 20 {
		m.runLoad(100*time.Millisecond, 0, 1, 2, 3)
		for _, n := range m.nodes {
			getSharedFrontier(n)
		}
	}
	m.expectConvergence(time.Second)
	m.RunFor(50 * time.Millisecond)
	for _, n := range m.nodes {
		if actual, expected := getSharedFrontier(n), block.NewFrontier(m.listHeads()); !slices.Equal(actual, expected) {
			t.Errorf("%s shares %v, expected %v", n.peer, actual, expected)
		}
	}
	if pushCount == 0 || queryCount > 0 {
		t.Errorf("siblings have sent %d pushes and %d queries, expected only pushes", pushCount, queryCount)
	}
}

// expectSharedFrontierSound checks that each shared head is durable at a sibling, and its pointers' targets shared.
func (m *mesh) expectSharedFrontierSound(n *node, siblings ...*node) {
	m.Helper()
	frontier := getSharedFrontier(n)
	for _, head := range frontier {
		if !slices.ContainsFunc(siblings, func(s *node) bool { return testnetwork.Must(s.store.Durable().Contains(head)) }) {
			m.Fatalf("%s shares %s, which no sibling holds", n.peer, head)
		}
		stored := testnetwork.Must(block.HashRange(testnetwork.Must(n.store.Durable().ReadRange(head)).Range))
		for _, pointer := range stored.Pointers() {
			if heads := frontier.HeadsOf(pointer.ID.Creator); len(heads) == 0 || heads[0].Sequence < pointer.ID.Sequence {
				m.Fatalf("%s shares %s, but not its target %s", n.peer, head, pointer.ID)
			}
		}
	}
}

func TestSharedFrontierIsCausallyClosedAndAdvancesAtUnequalSpeeds(t *testing.T) {
	for _, version := range []protocol.Version{protocol.V4, protocol.V5} {
		m := newMesh(t, 5, 2)
		fast, slow := m.getNode(0, 0), m.getNode(0, 1)
		m.restartWithVersion(version, slow)
		m.cutPower(m.getNode(0, 2))
		fast.loop.MaxJobDelay, slow.loop.MaxJobDelay = 150*time.Millisecond, 400*time.Millisecond
		for range 10 {
			earlier := m.chains[1].Head()
			for step := range 300 {
				m.publish(1+step%4, 2)
				m.RunFor(7 * time.Millisecond)
				m.expectSharedFrontierSound(fast, slow)
				m.expectSharedFrontierSound(slow, fast)
			}
			for _, n := range []*node{fast, slow} {
				if heads := getSharedFrontier(n).HeadsOf(earlier.Creator); len(heads) == 0 || heads[0].Sequence < earlier.Sequence {
					t.Fatalf("with version %d, %s shares %v, expected at least %s", version, n.peer, heads, earlier)
				}
			}
		}
	}
}

func TestHeadBetweenTwoPushedOnesIsConfirmed(t *testing.T) {
	m := newMesh(t, 3, 1)
	lagging, leading := m.getNode(0, 0), m.getNode(0, 1)
	m.isolate(0)
	m.cutPower(m.getNode(0, 2))
	first, second := m.chains[1].Extend(2), m.chains[1].Extend(2)
	lagging.SetIngestPaused(true)
	m.storeAlone(leading, first, second)
	m.storeAlone(lagging, first)
	if !m.awaitShared(lagging, first.LastID(), 50*time.Millisecond) ||
		!m.awaitShared(leading, first.LastID(), 50*time.Millisecond) {
		t.Errorf(
			"the nodes share %v and %v, expected %s",
			getSharedFrontier(lagging),
			getSharedFrontier(leading),
			first.LastID(),
		)
	}
}

func TestCreatorWithABranchAtEachNodeDelaysNoOther(t *testing.T) {
	for _, version := range []protocol.Version{protocol.V4, protocol.V5} {
		m := newMesh(t, 3, 1)
		first, second := m.getNode(0, 0), m.getNode(0, 1)
		m.restartWithVersion(version, second)
		m.isolate(0)
		m.cutPower(m.getNode(0, 2))
		first.SetIngestPaused(true)
		second.SetIngestPaused(true)
		offender, honest := m.chains[1], m.chains[2].Extend(1)
		common := offender.Extend(1)
		fork := offender.Fork(1)
		m.storeAlone(first, common, offender.Extend(1), honest)
		m.storeAlone(second, common, fork.Extend(2), honest)
		for n, head := range map[*node]block.ID{first: offender.Head(), second: fork.Head()} {
			if !m.awaitShared(n, honest.LastID(), 100*time.Millisecond) || !m.tryShow(n, common.LastID()) {
				t.Errorf("with version %d, %s withholds blocks that both nodes hold", version, n.peer)
			}
			if m.tryShow(n, head) || len(getSharedFrontier(n).HeadsOf(head.Creator)) > 0 {
				t.Errorf("with version %d, %s shows a branch that only it holds", version, n.peer)
			}
		}
	}
}

func TestHeadsPushedBeforeAPromiseConfirmNoLaterBlock(t *testing.T) {
	m := newMesh(t, 3, 1)
	bound, third := m.getNode(0, 0), m.getNode(0, 2)
	m.isolate(0)
	bound.SetIngestPaused(true)
	m.getNode(0, 1).SetIngestPaused(true)
	signed := m.chains[1].Extend(1)
	m.storeAlone(third, signed)
	m.RunFor(100 * time.Millisecond)
	bound.SetExcludedSiblings(1<<third.peer.NodeIndex, [network.NodeCount]uint64{})
	m.storeAlone(bound, signed)
	if m.tryShow(bound, signed.LastID()) || m.tryShow(third, signed.LastID()) || bound.CheckSharing() != nil {
		t.Error("expected both nodes to wait for the partner")
	}
	m.RunFor(quorum.MaxStaleness)
	if bound.CheckSharing() == nil {
		t.Error("the node would keep a frontier watch silent for ever")
	}
	bound.SetExcludedSiblings(0, [network.NodeCount]uint64{})
	if !m.awaitShared(bound, signed.LastID(), 50*time.Millisecond) ||
		!m.awaitShared(third, signed.LastID(), 50*time.Millisecond) || bound.CheckSharing() != nil {
		t.Error("the block is not shared after the release")
	}
}

func TestHeadsOfAClosedLinkConfirmNothing(t *testing.T) {
	m := newMesh(t, 3, 1)
	holder, wiped := m.getNode(0, 0), m.getNode(0, 1)
	m.isolate(0)
	holder.SetIngestPaused(true)
	m.getNode(0, 2).SetIngestPaused(true)
	signed := m.chains[1].Extend(1)
	m.storeAlone(wiped, signed)
	m.RunFor(100 * time.Millisecond)
	m.cutPower(wiped)
	wiped.disk.Wipe()
	m.start(wiped)
	m.RunFor(10 * time.Second)
	wiped.SetIngestPaused(true)
	m.storeAlone(holder, signed)
	if !wiped.IsRecovered() || m.tryShow(holder, signed.LastID()) {
		t.Error("expected a recovered sibling, whose earlier disk confirms nothing")
	}
}

func TestTipsHaveASecondHolderEvenAfterAnOverride(t *testing.T) {
	m := newMesh(t, 3, 1)
	holder := m.getNode(0, 0)
	m.publish(1, 3)
	m.RunFor(time.Second)
	expected := []block.ID{m.chains[1].Head()}
	m.cutPower(m.getNode(0, 1))
	m.cutPower(m.getNode(0, 2))
	m.RunFor(10 * time.Second)
	holder.OverrideRecovery()
	m.publish(1, 3)
	m.publish(2, 3)
	if !m.awaitShared(holder, m.chains[1].Head(), 5*time.Second) ||
		!m.awaitShared(holder, m.chains[2].Head(), time.Second) {
		t.Fatal("the override has not lifted the barrier of the frontier")
	}
	m.RunFor(time.Second)
	if tips := holder.SelectTips(2, false); !slices.Equal(tips, expected) {
		t.Errorf("the tips are %v, expected %v", tips, expected)
	}
}

func TestPushesJoinTheFramesOfTicksUnlessASiblingHasWaiters(t *testing.T) {
	m := newMesh(t, 4, 1)
	countSeparatePushes := func(hasWaiters bool) (count int) {
		for step := range 400 {
			if m.publish(step%4, 1); step == 100 {
				m.tap = func(_, to network.Peer, frame []byte) {
					message, rest, _ := wire.Decode(frame, protocol.Current)
					if _, isPush := message.(*wire.DurableHeads); isPush && len(rest) == 0 && to == m.nodes[0].peer {
						count++
					}
				}
			}
			if m.RunFor(5 * time.Millisecond); hasWaiters {
				getSharedFrontier(m.nodes[0])
			}
		}
		m.tap = nil
		return count
	}
	if without, with := countSeparatePushes(false), countSeparatePushes(true); without > 0 || with == 0 {
		t.Errorf("%d pushes have a frame of their own without waiters and %d with, expected none and some", without, with)
	}
}

func TestFrontierBarrierCostsOnlyTheChangedHeads(t *testing.T) {
	m := newMesh(t, 6, 1)
	m.runLoad(200*time.Millisecond, listIndexes(6)...)
	m.expectConvergence(5 * time.Second)
	m.RunFor(time.Second)
	lagging, headCount := m.getNode(0, 0), 0
	m.tap = func(_, to network.Peer, frame []byte) {
		for to == lagging.peer && len(frame) > 0 {
			var message wire.Message
			message, frame, _ = wire.Decode(frame, protocol.Current)
			switch message := message.(type) {
			case *wire.DurableHeads:
				headCount += len(message.Heads)
			case *wire.FrontierAnswer:
				headCount += len(message.Heads)
			}
		}
	}
	lagging.SetIngestPaused(true)
	m.publish(1, 1)
	m.expectExposed(5*time.Second, m.nodes[1:3], m.chains[1].Head())
	isOther := func(creator block.MemberID) bool { return creator != m.chains[1].Head().Creator }
	for range 3 {
		if m.tryFrontierBarrier(lagging, selectAllCreators) || !m.tryFrontierBarrier(lagging, isOther) {
			t.Fatal("expected the barrier to wait for one creator only")
		}
	}
	if expected := network.NodeCount - 1; headCount != expected {
		t.Errorf("the siblings have sent %d heads, expected %d", headCount, expected)
	}
}

func TestHeadsPushedBeforeAChangeOfTheAdmissionNeedAQuery(t *testing.T) {
	for _, hasChanged := range []bool{false, true} {
		m := newMesh(t, 3, 1)
		holder, sibling := m.getNode(0, 0), m.getNode(0, 1)
		m.isolate(0)
		holder.SetIngestPaused(true)
		m.getNode(0, 2).SetIngestPaused(true)
		signed := m.chains[1].Extend(1)
		m.storeAlone(sibling, signed)
		m.RunFor(100 * time.Millisecond)
		sibling.loop.SetPaused(true)
		if hasChanged {
			holder.SetExcludedSiblings(1<<sibling.peer.NodeIndex, [network.NodeCount]uint64{})
			holder.SetExcludedSiblings(0, [network.NodeCount]uint64{})
		}
		m.storeAlone(holder, signed)
		if isShown := m.tryShow(holder, signed.LastID()); isShown == hasChanged {
			t.Errorf("with a changed admission %t, the earlier push confirms the block: %t", hasChanged, isShown)
		}
		if sibling.loop.SetPaused(false); !m.tryShow(holder, signed.LastID()) {
			t.Error("the sibling's answer does not confirm the block")
		}
	}
}
