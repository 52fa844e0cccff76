package blockstore

import (
	"errors"
	"fmt"
)

// Scrub checks the next maxBytes of the durable log, and starts again after its
// end. It checks a sealed segment's journal and index when it enters the segment,
// and counts their size too. Corrupt records are listed by Damage, and other
// corruption is repaired at once; neither is an error.
func (s *Store) Scrub(maxBytes int64) error {
	s.scrubMu.Lock()
	defer s.scrubMu.Unlock()
	isFinished, err := s.scrubFrom(&s.scrubPosition, maxBytes)
	if isFinished {
		s.scrubPosition = position{}
	}
	return err
}

// scrubFrom advances at by about maxBytes, and reports whether it reached the end.
func (s *Store) scrubFrom(at *position, maxBytes int64) (bool, error) {
	for maxBytes > 0 {
		s.mu.RLock()
		end, failure := s.ends[durableLevel], s.failure
		s.mu.RUnlock()
		if failure != nil {
			return false, failure
		}
		at.segment = max(at.segment, 1)
		if *at == end || (at.segment == end.segment && end.offset == fileHeaderBytes) {
			return true, nil
		}
		checkedBytes, err := s.scrubNext(at, end, maxBytes)
		if err != nil {
			return false, fmt.Errorf("scrub segment %d: %w", at.segment, err)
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
	if isSealed = true; number >= first {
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
func (s *Store) scrubNext(at *position, end position, maxBytes int64) (int64, error) {
	limit, isSealed, err := s.getDurableLength(at.segment, end)
	if err != nil {
		return 0, err
	}
	switch at.offset {
	case 0:
		checkedBytes, err := s.scrubMetadata(at.segment, isSealed, limit)
		if err == nil {
			at.offset = fileHeaderBytes
		}
		return checkedBytes, err
	case limit:
		*at = position{segment: at.segment + 1}
		return 0, nil
	default:
		return s.scrubRecords(at, limit, maxBytes)
	}
}

// scrubMetadata checks the log's header and a sealed segment's other files.
func (s *Store) scrubMetadata(number uint32, isSealed bool, logBytes uint32) (int64, error) {
	id, header := fileID{number, logFile}, make([]byte, fileHeaderBytes)
	err := s.files.readAt(id, header, 0, sequentialAccess)
	if err == nil {
		err = s.files.checkHeader(id, header)
	}
	if errors.Is(err, ErrCorrupt) {
		s.logger.Warn("rewriting a corrupt file header", "file", id)
		err = s.overwriteLog(position{segment: number}, s.files.appendHeader(nil, logFile))
	}
	if err != nil || !isSealed {
		return fileHeaderBytes, err
	}
	journalBytes, err := s.files.verifyJournal(number, logBytes)
	indexBytes := 0
	if err == nil {
		indexBytes, err = s.files.verifyIndex(number)
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, errIndexCorrupt) {
		err = s.rebuildSegment(number, err)
	}
	return int64(fileHeaderBytes + journalBytes + indexBytes), err
}

// verifyJournal checks that a journal describes logBytes of log without a gap,
// and returns its size.
func (f *fileSet) verifyJournal(number, logBytes uint32) (int, error) {
	id := fileID{number, journalFile}
	data, err := f.readAll(id)
	if err == nil {
		err = f.checkHeader(id, data)
	}
	if err != nil {
		return len(data), err
	}
	journal, offset := newJournalReader(data, number), uint32(fileHeaderBytes)
	for journal.readNext() && journal.current.offset == offset {
		offset += journal.current.length
	}
	if journal.sawCorruption || offset != logBytes {
		return len(data), fmt.Errorf("%s: %w", id, ErrCorrupt)
	}
	return len(data), nil
}

// verifyIndex checks every checksum of an index file and returns about its size.
func (f *fileSet) verifyIndex(number uint32) (int, error) {
	d, err := f.readDirectory(number)
	if err != nil {
		return 0, err
	}
	_, err = f.readCheckpoint(number)
	return d.getForkTable().offset + d.forkEntryCount*forkEntryBytes + d.checkpointBytes, errors.Join(err,
		d.getEntryTable().visit(f, 0, d.entryCount, sequentialAccess, func(entry) bool { return true }),
		d.getForkTable().visit(f, 0, d.forkEntryCount, sequentialAccess, func(forkEntry) bool { return true }))
}

// scrubRecords checks the records that start in the next maxBytes before limit.
func (s *Store) scrubRecords(at *position, limit uint32, maxBytes int64) (int64, error) {
	const maxReadBytes = 1 << 20
	start := at.offset
	stepBytes := uint32(min(maxBytes, maxReadBytes, int64(limit-start)))
	data := make([]byte, min(stepBytes+maxRecordBytes, limit-start))
	if err := s.readLog(data, *at, sequentialAccess); err != nil {
		return 0, err
	}
	var decoded record
	for at.offset-start < stepBytes {
		if decoded.decode(data[at.offset-start:], *at) {
			at.offset += decoded.length
			continue
		}
		if err := s.identifyCorruptRecord(*at); err != nil {
			return 0, err
		}
		s.mu.RLock()
		damaged, isDamaged := s.damage[*at]
		s.mu.RUnlock()
		if !isDamaged {
			break // repaired since the read
		}
		at.offset += damaged.length
	}
	return int64(max(at.offset-start, 1)), nil
}
