package blockstore

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// recentHistorySegmentCount segments, 512 MiB, are local at every node: less than one keeps after a skip or on a full
// disk, since the same blocks can take fewer bytes there.
const recentHistorySegmentCount = 16

// horizon has the main heads at the end of the last old segment.
type horizon struct {
	segment   uint32
	sequences map[block.MemberID]uint64
}

// UpdateHorizon makes IsOld follow the log. It can read an index, and calls must not overlap.
func (s *Store) UpdateHorizon() error {
	s.mu.RLock()
	last := s.recent[len(s.recent)-1].number
	s.mu.RUnlock()
	next := &horizon{max(last, recentHistorySegmentCount) - recentHistorySegmentCount, map[block.MemberID]uint64{}}
	if current := s.horizon.Load(); next.segment < s.files.getFirstSegment() ||
		current != nil && current.segment == next.segment {
		return nil
	}
	err := s.addMainSequences(next.sequences, position{segment: next.segment}, true)
	if err == nil {
		s.horizon.Store(next)
	}
	return err
}

// HasOldBlocks is false if IsOld is for every block.
func (v View) HasOldBlocks() bool {
	return v.store.horizon.Load() != nil || v.store.files.floor.Load() != nil
}

// IsOld reports whether a main-branch block precedes the history that all nodes keep locally, or is below the floor.
func (v View) IsOld(id block.ID) bool {
	if current := v.store.horizon.Load(); current != nil && id.Sequence <= current.sequences[id.Creator] {
		return true
	}
	return v.IsBelowFloor(id.Creator, id.Sequence)
}

// ListActiveCreators returns the creators whose main heads are not old.
func (v View) ListActiveCreators() (creators []block.MemberID) {
	for _, head := range slices.DeleteFunc(v.MainHeads(), v.IsOld) {
		creators = append(creators, head.Creator)
	}
	return creators
}
