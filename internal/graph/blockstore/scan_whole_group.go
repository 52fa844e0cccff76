package blockstore

import (
	"cmp"

	"github.com/salvora/blocklace/internal/graph/archive"
)

// NextWhole is Next, but also returns the ranges of the group that the scan omits, unless the selected ones are on one
// branch. Two selected blocks can be ordered through any other range of their group.
func (s *Scanner) NextWhole() (Group, error) {
	selected, err := s.Peek()
	if err != nil {
		return Group{}, err
	}
	for index := range selected.Ranges {
		if selected.Ranges[index].Creator != selected.Ranges[0].Creator || selected.Branches[index] != selected.Branches[0] {
			whole, err := s.readWholeGroup(s.GetPosition().toPosition())
			if err == nil {
				s.Advance()
			}
			return whole, err
		}
	}
	return s.Next()
}

// readWholeGroup reads the records from at to the end of their group, with a doubling read-ahead.
func (s *Scanner) readWholeGroup(at position) (group Group, err error) {
	if at.segment == archivedSegment {
		return s.readWholeArchivedGroup(archive.Position(at.offset))
	}
	store := s.view.store
	segmentBytes, _, err := store.getDurableLength(at.segment, s.view.GetEndPosition().toPosition())
	if err != nil {
		return Group{}, err
	}
	var data []byte
	for readBytes := minReadAheadBytes; ; {
		var decoded record
		if remainingBytes := int(segmentBytes) - int(at.offset); !decoded.readLength(data) && len(data) < remainingBytes {
			data, readBytes = make([]byte, min(readBytes, remainingBytes)), 2*readBytes
			err := store.readLog(data, at, sequentialAccess)
			if err := cmp.Or(store.rewrites.check(at.segment, s.selectedAt), err); err != nil {
				return Group{}, err
			}
			continue
		}
		if !decoded.decode(data, at) {
			return Group{}, store.reportCorruptRecord(at)
		}
		s.addRecord(&group, &decoded, at)
		if decoded.flags&flagGroupEnd != 0 {
			return group, nil
		}
		data, at.offset = data[decoded.length:], at.offset+decoded.length
	}
}
