package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/testtool"
)

// A sibling that suspends its subscriptions last holds a few blocks alone. A reference to them waits for a second node.
func TestNodeThatFetchesABacklogTakesASiblingsFewBlocksAtOnce(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	m := newMesh(t, 16, 2)
	m.isolate(0)
	m.RunFor(4 * time.Second) // The links close.
	m.runHeavyLoad(3 * time.Second)
	nodes := []*node{m.getNode(0, 0), m.getNode(0, 1), m.getNode(0, 2)}
	for organization := 1; organization < len(m.chains); organization++ {
		for nodeIndex := range nodes {
			m.getNode(organization, nodeIndex).loop.MaxJobDelay = 800 * time.Millisecond // The packs arrive slowly.
		}
	}
	m.links.Heal()
	fetcherIndex := -1
	for deadline := m.Elapsed() + 10*time.Second; fetcherIndex < 0; m.RunFor(10 * time.Millisecond) {
		if m.Elapsed() > deadline {
			t.Fatal("no node fetches a backlog with its subscriptions suspended")
		}
		fetcherIndex = slices.IndexFunc(nodes, func(n *node) bool {
			return n.fetcher.IsFetchingBacklog() && n.table.Backlog.IsLiveSuspended()
		})
	}
	fetching, holder := nodes[fetcherIndex], nodes[(fetcherIndex+1)%len(nodes)]
	signed := m.chains[0].Extend(1)
	holder.post(func() {
		if err := holder.ingester.stageRange(nil, &signed.Range, time.Time{}); err != nil {
			t.Error(err)
		}
		holder.ticker.tickForOwnRange()
	})
	m.expectExposed(500*time.Millisecond, []*node{fetching}, signed.LastID())
	if !fetching.fetcher.IsFetchingBacklog() {
		t.Error("the block has arrived only after the backlog")
	}
}
