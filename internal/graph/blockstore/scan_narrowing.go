package blockstore

import (
	"maps"

	"github.com/salvora/blocklace/block"
)

// GetEndPosition returns the position that follows the view's last group.
func (v View) GetEndPosition() GroupPosition {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	return v.store.ends[v.level].toGroupPosition()
}

// OmitMainThrough omits, from the rest of the scan, each creator's main-branch ranges that end at or before its entry
// in sequences, which may be ahead of the view. Earlier results of Split are unaffected. It must not follow a Peek.
func (s *Scanner) OmitMainThrough(sequences map[block.MemberID]uint64) {
	held := *s.held
	held.main = maps.Clone(held.main)
	for creator, sequence := range sequences {
		if sequence > held.main[creator] {
			held.main[creator], s.held = sequence, &held
		}
	}
	if s.held == &held {
		s.archived.selected = nil
	}
	if s.held == &held && len(s.queue) > 0 {
		s.cursor, s.queue = position{s.selectedSegment, s.queue[0].groupOffset}, nil
	}
}
