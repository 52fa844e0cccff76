package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

func TestNodeThatLacksOnlyAFloodOfOldPointersStaysCurrent(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 4, 2)
	for _, n := range m.nodes {
		n.editStore = func(options *blockstore.Options) { options.SegmentBytes = 8 << 10 }
		m.cutPower(n)
		m.start(n)
	}
	m.RunFor(3 * time.Second)
	for index := range 30 {
		m.publish(1+2*(index/29), 250)
		m.RunFor(50 * time.Millisecond)
	}
	m.RunFor(2 * scrubInterval)
	slow := m.getNode(0, 2)
	slow.SetIngestPaused(true)
	for index := range uint64(50) {
		var targets []block.ID
		for offset := range uint64(32) {
			targets = append(targets, m.chains[1].IDAt(1+32*index+offset))
		}
		m.getNode(2, 0).Publish(m.chains[2].Extend(1, targets...).Range)
	}
	m.RunFor(time.Second)
	isComplete := slow.StartSurvey()
	if m.RunFor(6 * time.Second); slow.CheckCurrent() != nil || isComplete() {
		t.Errorf("during the flood's 10 s, CheckCurrent returns %v, and the survey is complete: %t",
			slow.CheckCurrent(), isComplete())
	}
	if m.RunFor(8 * time.Second); slow.CheckCurrent() == nil {
		t.Error("the node is current although it lacks released blocks")
	}
}
