package blockstore

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// FindBoundary returns the first end of a segment that is at least half a segment after at, and main heads that precede
// it. They are the last such blocks, except in the segments that the floor overlaps. It returns no heads at the end of
// the log, or if it cannot read them.
func (v View) FindBoundary(at GroupPosition) (end GroupPosition, heads block.Frontier) {
	start, f := at.toPosition(), v.store.files.floor.Load()
	if start.segment == archivedSegment && f != nil {
		serial := min(
			(archive.Position(start.offset) + groupsPerSegment/2 + archive.MaxGroupCount - groupsPerSegment).GetSerial(),
			f.state.Serial,
		)
		manifest, err := f.reader.LoadManifest(max(serial, 1))
		if err != nil {
			return 0, nil
		}
		return GroupPosition(archive.GetPosition(manifest.Serial+1, 0)), manifest.Heads
	}
	next := position{segment: start.segment + 1}
	if int64(start.offset) > v.store.segmentBytes/2 {
		next.segment++
	}
	if next.toGroupPosition() >= v.GetEndPosition() {
		return 0, nil
	}
	heads, err := v.listMainHeadsBefore(next)
	if err != nil {
		return 0, nil
	}
	return next.toGroupPosition(), heads
}
