package blockstore

import (
	"math"
	"slices"
	"sync/atomic"
)

// maxHeldSegmentCount bounds the sealed segments that holds keep local, so that a stuck reader fills no disk.
const maxHeldSegmentCount = 4

// ArchiveHold keeps local what a reader that follows the log would read again after a restart, when the archive may be
// away. It is safe for concurrent use.
type ArchiveHold struct {
	// segment is the first that the reader has not durably passed.
	segment atomic.Uint32
}

// NewArchiveHold returns a hold on the whole log.
func (v View) NewArchiveHold() *ArchiveHold {
	hold := &ArchiveHold{}
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	v.store.holds = append(v.store.holds, hold)
	return hold
}

// IsBefore reports whether Advance(at) would free a segment.
func (h *ArchiveHold) IsBefore(at GroupPosition) bool {
	return h.segment.Load() < at.toPosition().segment
}

// Advance reports that the reader has saved its work on the groups before at.
func (h *ArchiveHold) Advance(at GroupPosition) { h.segment.Store(at.toPosition().segment) }

// Release ends the hold.
func (h *ArchiveHold) Release() { h.segment.Store(math.MaxUint32) }

// isHeld reports whether a hold keeps a sealed segment local. The caller holds mu.
func (s *Store) isHeld(number uint32) bool {
	return number+maxHeldSegmentCount >= s.recent[len(s.recent)-1].number &&
		slices.ContainsFunc(s.holds, func(hold *ArchiveHold) bool { return hold.segment.Load() <= number })
}
