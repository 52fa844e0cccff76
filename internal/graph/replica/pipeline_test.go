package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// The peers' logs differ in their orders, and each peer builds a pack in up to 0.6 s.
func TestLongBacklogComesFromSeveralSlowPeersAtOnce(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	const rangeCount, blocksPerRange, blockCount = 1400, 250, 3 * 1400 * 250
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
		n.loop.MaxJobDelay = 300 * time.Millisecond
	}
	returning := m.members.Members[0].ID
	startBytes, start := m.outsideBytes[returning], m.Now()
	m.links.Heal()
	m.expectConvergence(20 * time.Second)
	if duration := m.Now().Sub(start); duration > time.Second {
		t.Errorf("the catch-up takes %v", duration)
	}
	if bytesPerBlock := (m.outsideBytes[returning] - startBytes) / blockCount; bytesPerBlock > 3 {
		t.Errorf("the returning organization received %d bytes per block; one copy has 35", bytesPerBlock)
	}
}
