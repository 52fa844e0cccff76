package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testtool"
)

const slowBacklogBlockCount = 3 * 1400 * 250

// newSlowSourceMesh returns a mesh whose first organization is cut off. Its peers' logs differ in their orders, and each
// peer builds a pack in up to 0.3 s.
func newSlowSourceMesh(t *testing.T) *mesh {
	testtool.SkipIfShort(t)
	t.Parallel()
	const blocksPerRange, rangeCount = 250, slowBacklogBlockCount / 3 / 250
	m := newMesh(t, 4, 2)
	for _, n := range m.nodes {
		n.editStore = func(options *blockstore.Options) { options.SegmentBytes = 2 << 20 }
		m.cutPower(n)
		m.start(n)
	}
	m.RunFor(3 * time.Second)
	m.isolate(0)
	for range rangeCount {
		for organization := 1; organization < 4; organization++ {
			m.publish(organization, blocksPerRange)
		}
		m.RunFor(10 * time.Millisecond)
	}
	for _, n := range m.nodes[network.NodeCount:] {
		n.loop.MaxJobDelay = 150 * time.Millisecond
	}
	return m
}

func TestLongBacklogComesFromSeveralSlowPeersAtOnce(t *testing.T) {
	m := newSlowSourceMesh(t)
	returning := m.members.Members[0].ID
	startBytes := m.outsideBytes[returning]
	m.links.Heal()
	m.expectConvergence(10 * time.Second)
	if !slices.ContainsFunc(m.nodes[:network.NodeCount], func(n *node) bool { return n.fetcher.IntervalCount > 1 }) {
		t.Error("no node has fetched two intervals beside earlier ones")
	}
	if bytesPerBlock := (m.outsideBytes[returning] - startBytes) / slowBacklogBlockCount; bytesPerBlock > 38 {
		t.Errorf("the returning organization received %d bytes per block; one copy has 33", bytesPerBlock)
	}
}

func TestPeerThatEndsBeforeItsBoundaryLosesNoBlock(t *testing.T) {
	m := newSlowSourceMesh(t)
	m.links.Heal()
	isPipelining := func(n *node) bool { return n.fetcher.IntervalCount > 0 }
	if !m.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(m.nodes[:network.NodeCount], isPipelining) }) {
		t.Fatal("no node fetches a second interval")
	}
	entry := m.nodes[slices.IndexFunc(m.nodes, isPipelining)]
	source, _ := entry.fetcher.FindActiveSource()
	from := m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return n.peer == source })]
	for id := range entry.fetcher.FetchCount {
		m.inject(from, 0, wire.Append(nil, protocol.Current, &wire.FetchEnd{FetchID: id}))
	}
	m.expectConvergence(10 * time.Second)
}
