package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

// backUpOwnChain returns a backup without the graph.
func (o *Organization) backUpOwnChain() (backup Backup) {
	o.FindLeader().BackUpOwnChain(func(taken Backup) { backup = taken })
	o.simulation.Clock.RunFor(time.Second)
	return backup
}

func TestRestoredNodesContinueFromTheArchive(t *testing.T) {
	t.Parallel()
	const blockCount = 40_000
	s := startScenario(t, Config{
		OrganizationCount: 3, Edges: [][2]int{{0, 2}}, Absent: []int{1}, HasArchives: true, SegmentBytes: 32 << 10,
	})
	o := s.Organizations[0]
	o.appendAndWait(1)
	s.Clock.RunFor(12 * time.Second) // The peer witnesses the block.
	ranges, head := s.Organizations[1].signChain(blockCount)
	for _, holder := range []*Organization{o, s.Organizations[2]} {
		holder.loadRanges(ranges)
		holder.Start()
	}
	s.Clock.RunFor(time.Minute)
	backup := o.backUpOwnChain()
	o.appendAndWait(1)
	s.WaitForSync()
	o.RestoreAll(backup)
	var startBytes [3]int
	for index, node := range o.Nodes {
		startBytes[index] = node.countReceivedBytes()
	}
	o.Start()
	o.appendAndWait(1)
	s.WaitForSync()
	for index, node := range o.Nodes {
		count := node.countReceivedBytes() - startBytes[index]
		if !node.IsExposing(head) || count > blockCount*len(block.Hash{})/4 {
			t.Errorf(
				"%v has received %d bytes for %d blocks, and exposes the last: %v",
				node,
				count,
				blockCount,
				node.IsExposing(head),
			)
		}
	}
	s.CheckFinalState()
}

// An earlier restore can have signed the sequences of such blocks again.
func TestRestoredNodesTakeNoUnwitnessedOwnBlockFromTheArchive(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2, HasArchives: true, SegmentBytes: 1 << 10})
	o, peer := s.Organizations[0], s.Organizations[1]
	peer.PowerOff()
	for range 200 {
		o.appendAndWait(3)
		s.Clock.RunFor(100 * time.Millisecond)
	}
	if count := o.FindLeader().Core().Replica.Status().Archive.SegmentCount; count < 16 {
		t.Fatalf("the archive has %d segments, expected at least 16", count)
	}
	o.RestoreAll(o.backUpOwnChain())
	o.Start()
	for _, node := range o.Nodes {
		if head := node.Core().Store.Committed().Head(o.ID); head.Sequence > 0 {
			t.Errorf("%v starts with own block %v, which no peer has", node, head)
		}
	}
	peer.Start()
	s.CheckFinalState()
}
