package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// newMeshWithOldBlocks returns a mesh in which the first 1,600 blocks of member 1 are old.
func newMeshWithOldBlocks(t *testing.T) *mesh {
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
	return m
}

// publishFlood lets member 2 point to old blocks, which takes 10 s to release.
func (m *mesh) publishFlood() {
	for index := range uint64(50) {
		var targets []block.ID
		for offset := range uint64(32) {
			targets = append(targets, m.chains[1].IDAt(1+32*index+offset))
		}
		m.getNode(2, 0).Publish(m.chains[2].Extend(1, targets...).Range)
	}
	m.RunFor(time.Second)
}

func TestRestartedNodeKeepsHoldingAFloodOfOldPointers(t *testing.T) {
	t.Parallel()
	m := newMeshWithOldBlocks(t)
	m.publishFlood()
	restarted := m.getNode(0, 2)
	m.cutPower(restarted)
	m.start(restarted)
	m.RunFor(3 * time.Second)
	if released, _ := restarted.oldPointers.GetLimits(m.chains[2].Head().Creator); released >= 50 {
		t.Errorf("4 s into the flood, the node points to its blocks up to %d, expected fewer than 50", released)
	}
}

func TestNodeThatLacksOnlyAFloodOfOldPointersStaysCurrent(t *testing.T) {
	t.Parallel()
	m := newMeshWithOldBlocks(t)
	slow := m.getNode(0, 2)
	slow.SetIngestPaused(true)
	m.publishFlood()
	isComplete := slow.StartSurvey()
	if m.RunFor(6 * time.Second); slow.CheckCurrent() != nil || isComplete() {
		t.Errorf("during the flood's 10 s, CheckCurrent returns %v, and the survey is complete: %t",
			slow.CheckCurrent(), isComplete())
	}
	if m.RunFor(8 * time.Second); slow.CheckCurrent() == nil {
		t.Error("the node is current although it lacks released blocks")
	}
}
