package blockstore

import (
	"encoding/binary"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/durable"
)

// The file scrubPositionName has the segment at which the next process continues the scrub, and a CRC-32C. Without it
// the scrub starts at the first.
const scrubPositionName = "scrub-position"

// resumeScrub runs before the first Scrub. The caller holds scrubMu.
func (s *Store) resumeScrub() {
	data, _ := durable.ReadFile(s.files.fs, filepath.Join(s.files.directory, scrubPositionName))
	if content, isIntact := stripChecksum(data, 0); isIntact && len(content) == 4 {
		s.savedScrubSegment = binary.LittleEndian.Uint32(content)
		s.scrubber.at = position{segment: s.savedScrubSegment}
	}
}

// SaveScrubPosition lets the next process continue the current pass.
func (s *Store) SaveScrubPosition() error {
	s.scrubMu.Lock()
	defer s.scrubMu.Unlock()
	segment := s.scrubber.at.segment
	if segment <= s.files.getFirstSegment() {
		segment = 0
	}
	if err := s.Err(); err != nil || segment == s.savedScrubSegment {
		return err
	}
	data := appendChecksum(appendUint32s(nil, segment), 0, 0)
	err := durable.ReplaceFile(s.files.fs, filepath.Join(s.files.directory, scrubPositionName), data)
	if err == nil {
		s.savedScrubSegment = segment
	}
	return err
}

// CountAppendedBytes returns the growth of the log since Open.
func (s *logState) CountAppendedBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.appendedBytes
}
