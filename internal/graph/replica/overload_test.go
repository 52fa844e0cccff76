package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// runHeavyLoad makes all organizations but the first publish 5,000 blocks/s each.
func (m *mesh) runHeavyLoad(duration time.Duration) {
	for end := m.Elapsed() + duration; m.Elapsed() < end; m.RunFor(50 * time.Millisecond) {
		for organization := 1; organization < len(m.chains); organization++ {
			m.publish(organization, 250)
		}
	}
}

func (n *node) countExposed() (count uint64) {
	for _, head := range n.store.Durable().MainHeads() {
		count += head.Sequence
	}
	return count
}

func TestStalledNodeSaysWhy(t *testing.T) {
	for cause, applyFault := range map[StallCause]func(*node){
		StallFsync:        func(n *node) { n.loop.MaxJobDelay = 1000 * time.Hour },
		StallIngestPaused: func(n *node) { n.SetIngestPaused(true) },
	} {
		m := newMesh(t, 3, 1)
		faulty, healthy := m.getNode(0, 1), m.getNode(0, 0)
		applyFault(faulty)
		m.runLoad(2*stallDelay, 1)
		if status := faulty.Status(); status.Stall.Cause != cause || status.Counters.Stalls != 1 {
			t.Errorf("stall %d is %+v, expected one with the cause %s", status.Counters.Stalls, status.Stall, cause)
		}
		m.RunFor(2 * stallDelay)
		if count := healthy.Status().Counters.Stalls; count != 0 {
			t.Errorf("a healthy node counts %d stalls", count)
		}
		faulty.SetIngestPaused(false)
		m.RunFor(2 * stallDelay)
		if stall := faulty.Status().Stall; (stall.Cause == "") != (cause == StallIngestPaused) {
			t.Errorf("the stall of cause %s is %+v after the pause has ended", cause, stall)
		}
	}
}

// The sibling with the lower index fetches a backlog of its own, slowly and from far behind.
func TestNodeDoesNotWaitForAFetchingSiblingThatIsBehindIt(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m := newMesh(t, 5, 2)
	behind, ahead := m.getNode(0, 0), m.getNode(0, 1)
	m.cutPower(behind)
	m.cutPower(m.getNode(0, 2))
	m.runHeavyLoad(8 * time.Second)
	m.cutPower(ahead)
	m.runHeavyLoad(5 * time.Second)

	m.start(behind)
	behind.loop.MaxJobDelay = 1000 * time.Hour
	if !m.RunUntil(5*time.Second, behind.fetcher.IsFetchingBacklog) {
		t.Fatal("the sibling does not fetch its backlog")
	}
	m.start(ahead)
	for _, chain := range m.chains {
		m.expectExposed(2*time.Second, []*node{ahead}, chain.Head())
	}
}

func TestFetchFromALaggingSiblingDoesNotDelayTheBacklog(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m := newMesh(t, 5, 2)
	behind, ahead := m.getNode(0, 0), m.getNode(0, 1)
	m.cutPower(m.getNode(0, 2))
	behind.SetIngestPaused(true)
	m.runHeavyLoad(8 * time.Second)
	m.cutPower(ahead)
	m.runHeavyLoad(5 * time.Second)
	m.isolate(0)
	for range routing.MaxLiveGapPerCreator/250 + 1 {
		m.publish(0, 250)
		m.RunFor(5 * time.Millisecond)
	}

	behind.loop.MaxJobDelay = 1000 * time.Hour
	m.start(ahead)
	isFetching := func() bool { return ahead.fetcher.DescribeFetches().IsFetching }
	if !m.RunUntil(5*time.Second, isFetching) {
		t.Fatal("the node does not fetch the own blocks from its sibling")
	}
	m.links.Heal()
	for _, chain := range m.chains[1:] {
		m.expectExposed(2*time.Second, []*node{ahead}, chain.Head())
	}
}

func TestNodeDoesNotWaitForLaggingSiblings(t *testing.T) {
	t.Parallel()
	for laggingCount := 1; laggingCount < network.NodeCount; laggingCount++ {
		m := newMesh(t, 3, 1)
		first := m.getNode(0, 0)
		m.runHeavyLoad(time.Second)
		for nodeIndex := 1; nodeIndex <= laggingCount; nodeIndex++ {
			m.getNode(0, nodeIndex).SetIngestPaused(true)
		}
		m.runHeavyLoad(3 * time.Second)
		lag := m.getNode(1, 0).countExposed() - first.countExposed()
		if lag > 10_000 {
			t.Errorf("beside %d lagging siblings, the node is %d blocks behind its peer", laggingCount, lag)
		}
		m.runHeavyLoad(3 * time.Second)
		m.expectExposed(time.Second, []*node{first}, m.chains[1].Head(), m.chains[2].Head())
	}
}

func TestOneCreatorsBacklogDoesNotSuspendTheOthers(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	for name, entryIndex := range map[string]int{"the node fetches": 0, "a slow sibling fetches": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 3, 1)
			m.isolate(0)
			for range 1200 {
				m.publish(1, 250)
				m.RunFor(5 * time.Millisecond)
			}
			// The siblings of the organization's first node verify the backlog slowly.
			m.getNode(0, 1).loop.MaxJobDelay = 2 * time.Second
			m.getNode(0, 2).loop.MaxJobDelay = 2 * time.Second
			first, entry := m.getNode(0, 0), m.getNode(0, entryIndex)
			// Otherwise the order in which the links reconnect would decide which node fetches.
			m.links.Partition(func(from, to network.Peer) bool {
				isSibling := func(peer network.Peer) bool { return peer.Member == entry.peer.Member && peer != entry.peer }
				return from.Member != to.Member && (isSibling(from) || isSibling(to))
			})
			isSuspended := m.RunUntil(8*time.Second, func() bool {
				if entry.fetcher.IsFetchingBacklog() {
					m.links.Heal()
				}
				return first.table.Backlog.IsLiveSuspended()
			})
			if isSuspended {
				t.Error("the first node has suspended its subscriptions")
			}
			m.expectExposed(time.Second, []*node{first}, m.chains[1].Head())
		})
	}
}

func TestPacksOfASiblingThatIsBehindDoNotSuspendTheNode(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 3, 1)
	healthy, behind := m.getNode(0, 0), m.getNode(0, 1)
	behind.SetIngestPaused(true)
	m.runHeavyLoad(time.Second)
	for _, open := range healthy.links.open {
		if open.link.Peer() == behind.peer {
			open.source.State.IsFetchingBacklog, open.source.State.IsReceivingBacklog = true, true
		}
	}
	if m.runHeavyLoad(time.Second); healthy.table.Backlog.IsLiveSuspended() {
		t.Error("the node has suspended its subscriptions")
	}
}
