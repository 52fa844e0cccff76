package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/salvora/blocklace/internal/base/pagecache"
)

// Scrub checks the next maxBytes of the durable log, and starts again after its
// end. It checks a sealed segment's manifest and index when it enters the segment,
// and counts their size too. A corrupt log is listed by Damage, and other
// corruption is repaired at once; neither is an error.
func (s *Store) Scrub(maxBytes int64) error {
	s.scrubMu.Lock()
	defer s.scrubMu.Unlock()
	if s.scrubber.at == (position{}) {
		s.scrubber.readsDevice = s.isDeviceScrubRequested.Swap(false)
	}
	if !s.isScrubResumed {
		s.isScrubResumed = true
		s.resumeScrub()
	}
	isFinished, err := s.scrubber.advance(maxBytes)
	if isFinished {
		s.scrubber.at = position{}
	}
	return err
}

// RequestDeviceScrub makes the next pass of Scrub read from the device, whose damage the page cache would hide.
func (s *Store) RequestDeviceScrub() { s.isDeviceScrubRequested.Store(true) }

// scrubber verifies the files of a store in log order. It is not safe for concurrent use.
type scrubber struct {
	store *Store
	at    position
	// enteredAt is rewriteLog.count when the scrub entered its segment.
	enteredAt uint64
	// readsDevice makes the pass evict each file from the page cache before it reads it. evicted is in the segment's log.
	readsDevice bool
	evicted     pagecache.Cursor
	buffer      []byte
}

// advance checks about maxBytes, and reports whether it reached the end.
func (s *scrubber) advance(maxBytes int64) (bool, error) {
	at := &s.at
	for maxBytes > 0 {
		s.store.mu.RLock()
		end, failure := s.store.ends[durableLevel], s.store.failure
		s.store.mu.RUnlock()
		if failure != nil {
			return false, failure
		}
		if first := s.store.files.getFirstSegment(); at.segment < first {
			*at = position{segment: first}
		}
		if at.toGroupPosition() >= end.toGroupPosition() || (at.segment == end.segment && end.offset == fileHeaderBytes) {
			return true, nil
		}
		checkedBytes, err := s.scrubNext(end, maxBytes)
		if errors.Is(err, ErrCorrupt) {
			*at = position{segment: at.segment + 1} // the segment is rewritten as a whole
		} else if errors.Is(err, ErrArchiveUnavailable) && s.store.onProblem == nil {
			*at = position{segment: at.segment + 1}
			return false, nil
		} else if err != nil {
			failed := at.segment
			*at = position{segment: failed + 1} // the error may recur for ever
			return false, fmt.Errorf("scrub segment %d: %w", failed, err)
		}
		maxBytes -= checkedBytes
	}
	return false, nil
}

// getDurableLength returns the length of a segment's log up to end, which is a
// durable position, and whether the segment is sealed.
func (s *Store) getDurableLength(number uint32, end position) (length uint32, isSealed bool, err error) {
	s.mu.RLock()
	first := s.recent[0].number
	isSealed = true
	if number >= first {
		length, isSealed = s.recent[number-first].size, s.recent[number-first].isSealed
	}
	s.mu.RUnlock()
	if number == end.segment {
		return end.offset, isSealed, nil
	}
	if number < first {
		err = s.useIndex(number, func(d *directory) error { length = d.logBytes; return nil })
	}
	return length, isSealed, err
}

// scrubNext advances at, which is before end, and returns the bytes that it read.
func (s *scrubber) scrubNext(end position, maxBytes int64) (int64, error) {
	at := &s.at
	limit, isSealed, err := s.store.getDurableLength(at.segment, end)
	if err != nil {
		return 0, err
	}
	switch at.offset {
	case 0:
		s.evictMetadata(isSealed)
		checkedBytes, err := s.store.scrubMetadata(at.segment, isSealed)
		s.enteredAt = s.store.rewrites.count.Load()
		if err == nil {
			at.offset = fileHeaderBytes
		}
		return checkedBytes, err
	case limit:
		*at = position{segment: at.segment + 1}
		return 0, nil
	default:
		if at.offset > limit {
			return 0, errRewritten
		}
		return s.scrubRecords(limit, maxBytes)
	}
}

// evictMetadata precedes the scrub of a segment.
func (s *scrubber) evictMetadata(isSealed bool) {
	s.evicted = pagecache.Cursor{}
	s.evictLog(fileHeaderBytes)
	if s.readsDevice && isSealed {
		for _, kind := range []fileKind{indexFile, manifestFile} {
			s.store.files.evictFile(fileID{s.at.segment, kind}, 0, math.MaxInt64)
		}
	}
}

// evictLog precedes a read of the segment's log up to end.
func (s *scrubber) evictLog(end int64) {
	if start, end := s.evicted.Advance(end); s.readsDevice && start < end {
		s.store.files.evictFile(fileID{s.at.segment, logFile}, start, end)
	}
}

// scrubMetadata checks the log's header and a sealed segment's other files.
func (s *Store) scrubMetadata(number uint32, isSealed bool) (int64, error) {
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	for _, kind := range segmentFileKinds {
		s.files.dropHandle(fileID{number, kind}) // a handle hides that its file was deleted or replaced
	}
	id, header := fileID{number, logFile}, make([]byte, fileHeaderBytes)
	err := s.files.readAt(id, header, 0, sequentialAccess)
	if err == nil {
		err = s.files.checkHeader(id, header)
	}
	if errors.Is(err, ErrCorrupt) {
		s.addDamage(number, "has a corrupt header")
	}
	if err != nil || !isSealed {
		return fileHeaderBytes, err
	}
	indexBytes, err := s.files.verifyIndex(number)
	if err == nil {
		err = s.files.verifyManifest(number)
	}
	switch {
	case errors.Is(err, errNeedsManifest) && s.onProblem != nil:
		err = nil
	case errors.Is(err, errIndexCorrupt), errors.Is(err, errManifestCorrupt), errors.Is(err, errNeedsManifest):
		err = s.rebuildMetadata(number, err)
	case err == nil:
		err = s.files.remove(fileID{number, journalFile}) // a crash may have left it
	}
	return int64(fileHeaderBytes + indexBytes), err
}

// verifyIndex checks every checksum of an index file and returns about its size.
func (f *fileSet) verifyIndex(number uint32) (int, error) {
	d, err := f.readMatchingDirectory(number)
	if err != nil {
		return 0, err
	}
	return d.getForkTable().offset + d.forkEntryCount*forkEntryBytes + d.checkpointBytes, f.verifyTables(d)
}

// verifyTables checks the checksums of an index file after its directory.
func (f *fileSet) verifyTables(d *directory) error {
	_, err := f.readCheckpointBytes(d)
	return errors.Join(err,
		d.getEntryTable().visit(f, 0, d.entryCount, sequentialAccess, func(entry) bool { return true }),
		d.getForkTable().visit(f, 0, d.forkEntryCount, sequentialAccess, func(forkEntry) bool { return true }))
}

// scrubRecords checks the records that start in the next maxBytes before limit.
func (s *scrubber) scrubRecords(limit uint32, maxBytes int64) (int64, error) {
	const maxReadBytes = 1 << 20
	at := &s.at
	start := at.offset
	stepBytes := uint32(min(maxBytes, maxReadBytes, int64(limit-start)))
	byteCount := int(min(stepBytes+maxRecordBytes, limit-start))
	s.buffer = slices.Grow(s.buffer[:0], byteCount)
	data := s.buffer[:byteCount]
	s.evictLog(int64(start) + int64(len(data)))
	err := s.store.readLog(data, *at, sequentialAccess)
	if err := cmp.Or(s.store.rewrites.check(at.segment, s.enteredAt), err); err != nil {
		return 0, err
	}
	var decoded record
	for ; at.offset-start < stepBytes; at.offset += decoded.length {
		if !decoded.decode(data[at.offset-start:], *at) {
			return int64(stepBytes), s.store.reportCorruptRecord(*at)
		}
	}
	s.store.recycleScrubbedPages(position{at.segment, start}, at.offset)
	return int64(at.offset - start), nil
}
