package blockstore

import (
	"io"
	"slices"

	"github.com/salvora/blocklace/internal/graph/archive"
)

// GroupPosition identifies a group in the log of an open store. A later group has a greater position. A repair or a
// compaction changes the positions within its segment, and a rising floor those that are not IsStable.
type GroupPosition uint64

func (p position) toGroupPosition() GroupPosition {
	return GroupPosition(p.segment)<<32 | GroupPosition(p.offset)
}

// CountRewrites returns a number that grows whenever positions have changed.
func (v View) CountRewrites() uint64 { return v.store.rewrites.count.Load() }

func (p GroupPosition) toPosition() position { return position{uint32(p >> 32), uint32(p)} }

func (p position) precedes(other position) bool { return p.toGroupPosition() < other.toGroupPosition() }

// GetNextGroupPosition returns the position that the next Append gives its group.
// It belongs to the writer goroutine.
func (s *Store) GetNextGroupPosition() GroupPosition {
	return position{s.active.number, s.active.size}.toGroupPosition()
}

// GroupSummary is what the index knows of a group, less the ranges that a scan omits.
type GroupSummary struct {
	Position   GroupPosition
	RangeCount int
	// RangeBytes is at least the encoded size of the ranges.
	RangeBytes int
}

// selection lists records of one segment in log order.
type selection struct {
	segment    uint32
	records    []extent
	selectedAt uint64
	// floor is the scanner's then, and entries its selectedEntries.
	floor   *floor
	entries []archive.Entry
}

// Split moves groups from the front of the scan to a new scanner, until accept
// refuses one or the view ends. It reads indexes only, so the results of
// consecutive calls can read and decode the log concurrently. It returns io.EOF if
// no group is left, and may then be called again. It must not follow a Peek
// without Advance.
func (s *Scanner) Split(accept func(GroupSummary) bool) (*Scanner, error) {
	part := &Scanner{
		view:           s.view,
		held:           s.held,
		readAheadBytes: maxReadAheadBytes,
		isSplit:        true,
	}
	for s.starts = nil; ; {
		if err := s.fillQueue(); err != nil && len(part.selections) == 0 {
			return nil, err
		} else if err != nil {
			break // the next call meets the error again
		}
		count := s.countAcceptedRecords(accept)
		if count > 0 {
			part.selections = append(part.selections, selection{
				s.selectedSegment, slices.Clone(s.queue[:count]), s.selectedAt, s.floor, s.selectedEntries,
			})
		}
		s.queue = s.queue[count:]
		if len(s.queue) > 0 {
			break
		}
	}
	part.forked = s.forked
	return part, nil
}

func (s *Scanner) countAcceptedRecords(accept func(GroupSummary) bool) (count int) {
	for count < len(s.queue) {
		start := position{s.selectedSegment, s.queue[count].groupOffset}
		group := GroupSummary{Position: start.toGroupPosition()}
		for rest := s.queue[count:]; len(rest) > 0 && rest[0].groupOffset == start.offset; rest = rest[1:] {
			group.RangeCount++
			group.RangeBytes += int(rest[0].length) - recordHeaderBytes - checksumBytes
		}
		if !accept(group) {
			break
		}
		count += group.RangeCount
	}
	return count
}

// fillQueue selects records until the queue holds one, or returns io.EOF.
func (s *Scanner) fillQueue() (err error) {
	for len(s.queue) == 0 && err == nil {
		switch {
		case !s.isSplit:
			err = s.selectRecords()
		case len(s.selections) == 0:
			err = io.EOF
		default:
			next := s.selections[0]
			s.selectedSegment, s.queue, s.selectedAt = next.segment, next.records, next.selectedAt
			s.floor, s.selectedEntries, s.selections = next.floor, next.entries, s.selections[1:]
		}
	}
	return err
}
