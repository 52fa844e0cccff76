package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

func TestSiblingsTickTogetherOnlyUnderLoad(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 10, 2)
	m.runLoad(2*time.Second, listIndexes(10)...)
	first := m.getNode(0, 0)
	for nodeIndex := range network.NodeCount {
		state := m.getNode(0, nodeIndex).ticker
		if difference := int64(state.number - first.ticker.number); !state.isContinuous || max(difference, -difference) > 1 {
			t.Errorf("node %d is at tick %d, continuous %t; node 0 is at %d",
				nodeIndex, state.number, state.isContinuous, first.ticker.number)
		}
	}
	m.RunFor(time.Second)
	if first.ticker.isContinuous {
		t.Error("an idle node ticks continuously")
	}
}

func TestRangeIsForwardedByANodeThatLacksItsPredecessor(t *testing.T) {
	m := newMesh(t, 5, 1)
	m.runLoad(500*time.Millisecond, listIndexes(5)...)
	m.expectConvergence(time.Second)
	withheld := m.chains[3].Extend(1)
	m.getNode(0, 0).Publish(m.chains[0].Extend(1, withheld.LastID()).Range)
	m.RunFor(300 * time.Millisecond)
	for _, n := range m.nodes {
		if tail := n.gate.Tail(m.chains[0].Head().Creator); tail != m.chains[0].Head() {
			t.Errorf("%s has received up to %s, expected %s", n.peer, tail, m.chains[0].Head())
		}
		if isExposed, _ := n.store.Durable().Contains(m.chains[0].Head()); isExposed {
			t.Errorf("%s exposes a block before its predecessor", n.peer)
		}
	}
	m.getNode(3, 0).Publish(withheld.Range)
	m.expectConvergence(300 * time.Millisecond)
}

func TestRangesThatNeverCloseStopSpreading(t *testing.T) {
	m := newMesh(t, 5, 1)
	m.runLoad(500*time.Millisecond, listIndexes(5)...)
	m.expectConvergence(time.Second)
	absent := block.ID{Creator: m.members.Members[3].ID, Sequence: 1 << 30}
	open := m.chains[0].Extend(1, absent)
	distant := m.getNode(2, 0)
	m.getNode(0, 0).Publish(open.Range)
	m.RunFor(2 * pendingTimeout)
	before := distant.Status().Counters
	m.inject(m.getNode(0, 0), 1, encodeRange(open))
	m.RunFor(2 * pendingTimeout)
	if after := distant.Status().Counters; after.ReceivedBlocks != before.ReceivedBlocks || after.Fetches > 0 {
		t.Errorf("the counters of a node two hops away went from %+v to %+v", before, after)
	}
}

func TestPausedEntryDelaysItsSiblingsLessThanARepair(t *testing.T) {
	t.Parallel()
	const organizationCount = 12
	m := newMeshWithEntries(t, organizationCount, 3, 1)
	m.runLoad(2*time.Second, listIndexes(organizationCount)...)
	paused, sibling := m.getNode(0, 1), m.getNode(0, 2)
	paused.loop.SetPaused(true)
	m.runLoad(200*time.Millisecond, listIndexes(organizationCount)...)
	m.expectExposed(100*time.Millisecond, []*node{sibling}, m.listHeads()...)
	if counters := sibling.reporter.collectCounters(); counters.Hedges == 0 || counters.Repairs > 0 {
		t.Errorf("the sibling's counters are %+v, expected a hedge and no repair", counters)
	}
	paused.loop.SetPaused(false)
	m.expectConvergence(300 * time.Millisecond)
}

func TestSecondEntryHidesAPausedNode(t *testing.T) {
	t.Parallel()
	const organizationCount = 12
	m := newMesh(t, organizationCount, 3)
	m.runLoad(2*time.Second, listIndexes(organizationCount)...)
	m.getNode(0, 1).loop.SetPaused(true)
	for organization := range organizationCount {
		m.publish(organization, 1)
	}
	// That is the time of three hops, and less than a hedge would take.
	m.expectExposed(110*time.Millisecond, []*node{m.getNode(0, 0), m.getNode(0, 2)}, m.listHeads()...)
	if counters := m.getNode(0, 2).reporter.collectCounters(); counters.Repairs > 0 {
		t.Errorf("the sibling's counters are %+v, expected no repair", counters)
	}
	m.getNode(0, 1).loop.SetPaused(false)
	m.expectConvergence(300 * time.Millisecond)
}

// A quiet mesh has no continuous ticks, so no overdue frame reveals the pause (bug 38).
func TestSecondEntryHidesAPausedNodeOfAQuietMesh(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 2, 3)
	for pausedIndex := range 3 {
		m.publish(1, 1)
		m.RunFor(2 * time.Second)
		m.getNode(0, pausedIndex).loop.SetPaused(true)
		m.publish(1, 1)
		siblings := []*node{m.getNode(0, (pausedIndex+1)%3), m.getNode(0, (pausedIndex+2)%3)}
		m.expectExposed(110*time.Millisecond, siblings, m.chains[1].Head())
		m.getNode(0, pausedIndex).loop.SetPaused(false)
	}
}

func (m *mesh) listHeads() (heads []block.ID) {
	for _, chain := range m.chains {
		heads = append(heads, chain.Head())
	}
	return heads
}

func TestStallWithinAStepLeavesNoFalseQueueOnTheLinks(t *testing.T) {
	t.Parallel()
	const organizationCount = 8
	m := newMesh(t, organizationCount, 2)
	m.runLoad(time.Second, listIndexes(organizationCount)...)
	// The step began 300 ms before it reads these frames.
	stalled := m.getNode(0, 1)
	for _, open := range stalled.links.open {
		sender := m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return n.peer == open.link.Peer() })]
		clock := &wire.Clock{Milliseconds: sender.server.GetClock() - uint64(open.link.RoundTrip().Milliseconds()/2)}
		if err := stalled.ticker.receiver.handleMessage(open, clock, m.Now().Add(-300*time.Millisecond)); err != nil {
			t.Fatal(err)
		}
	}
	m.runLoad(time.Second, listIndexes(organizationCount)...)
	if hedgeCount := stalled.reporter.collectCounters().Hedges; hedgeCount > 0 ||
		stalled.table.Congestion.HasQueues(m.Now()) {
		t.Errorf(
			"the node has opened %d hedges, and HasQueues is %t",
			hedgeCount,
			stalled.table.Congestion.HasQueues(m.Now()),
		)
	}
}

func TestSiblingsRangeTakesNoFrameOfItsOwnToTheOtherSibling(t *testing.T) {
	t.Parallel()
	const organizationCount = 24
	m := newMesh(t, organizationCount, 6)
	m.runLoad(2*time.Second, listIndexes(organizationCount)...)
	tickCount, rangeOnlyCount := 0, 0
	m.tap = func(from, to network.Peer, frame []byte) {
		if from.Member != to.Member {
			return
		}
		hasOnlyRanges := true
		for len(frame) > 0 {
			message, rest, err := wire.Decode(frame, protocol.Current)
			if err != nil {
				t.Fatal(err)
			}
			if _, isTick := message.(*wire.Tick); isTick {
				tickCount++
			}
			_, isRange := message.(*wire.Range)
			hasOnlyRanges, frame = hasOnlyRanges && isRange, rest
		}
		if hasOnlyRanges {
			rangeOnlyCount++
		}
	}
	m.runLoad(time.Second, listIndexes(organizationCount)...)
	if tickCount == 0 || rangeOnlyCount > tickCount/50 {
		t.Errorf("siblings sent %d frames with only ranges beside %d ticks, expected at most 2%%", rangeOnlyCount, tickCount)
	}
}
