package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// recoverLog loads the newest checkpoint and replays the segments after it.
func (s *Store) recoverLog() error {
	if err := s.files.createDirectory(); err != nil {
		return err
	}
	existing, err := s.listFiles()
	if err != nil {
		return err
	}
	var lastIndexed uint32
	for _, id := range existing {
		if id.kind == indexFile {
			lastIndexed = max(lastIndexed, id.segment)
		}
	}
	var checkpointed uint32
	if s.graph, checkpointed, err = s.files.findCheckpoint(lastIndexed); err != nil {
		return err
	}
	for number := checkpointed + 1; s.active == nil; number++ {
		if err := s.recoverSegment(number, existing); err != nil {
			return err
		}
	}
	if len(existing) > 0 {
		if err := s.files.syncDirectory(); err != nil {
			return err
		}
	}
	end := position{s.active.number, s.active.size}
	s.ends, s.versions = [levelCount]position{end, end}, [levelCount]Version{1, 1}
	for _, owner := range s.graph.sorted {
		owner.versions = s.versions
		for _, b := range owner.branches {
			b.heads[durableLevel] = b.heads[committedLevel]
		}
	}
	return nil
}

// listFiles returns the store's files, newest first, and removes temporary ones.
func (s *Store) listFiles() ([]fileID, error) {
	names, err := s.files.fs.List(s.files.directory)
	if err != nil {
		return nil, fmt.Errorf("list files: %w", err)
	}
	slices.Sort(names)
	var ids []fileID
	for _, name := range names {
		stem, isTemporary := strings.CutSuffix(name, temporarySuffix)
		switch id, ok := parseFileName(stem); {
		case ok && isTemporary:
			if err := s.files.fs.Remove(filepath.Join(s.files.directory, name)); err != nil {
				return nil, fmt.Errorf("remove %s: %w", name, err)
			}
		case ok:
			ids = append(ids, id)
		}
	}
	slices.SortFunc(
		ids,
		func(a, b fileID) int { return cmp.Or(cmp.Compare(b.segment, a.segment), cmp.Compare(b.kind, a.kind)) },
	)
	return ids, nil
}

// recoverSegment replays one segment, and seals it or makes it the active one.
//
// It writes the kept records to a new file. Syncing the old file would not do:
// after a failed fsync, Linux serves pages from its cache that it will never
// write. The copy also removes a torn tail, whose intact pages could otherwise
// reappear behind later appends.
func (s *Store) recoverSegment(number uint32, existing []fileID) error {
	replayed, err := s.files.replaySegment(number, s.graph, &s.hashes)
	if err != nil {
		return err
	}
	recovered := replayed.segment
	s.recent = append(s.recent, recovered)
	if recovered.ending == nil {
		s.active = recovered
		if err := s.discardTail(replayed, existing); err != nil || recovered.size == fileHeaderBytes {
			return err
		}
	}
	logID, journalID := fileID{number, logFile}, fileID{number, journalFile}
	if err := s.files.replace(logID, replayed.logData); err != nil {
		return err
	}
	// A descriptor must not become durable before its record.
	if err := s.files.syncDirectory(); err != nil {
		return err
	}
	if err := s.files.replace(journalID, replayed.journalData); err != nil {
		return err
	}
	s.addDamage(number, replayed.damaged...)
	if recovered.ending != nil {
		return s.sealSegment(recovered)
	}
	recovered.journalSize = int64(len(replayed.journalData))
	recovered.queuedJournalSize = recovered.journalSize
	if recovered.log, err = s.files.openForWriting(logID); err == nil {
		recovered.journal, err = s.files.openForWriting(journalID)
	}
	if err != nil {
		return fmt.Errorf("open segment %d for writing: %w", number, err)
	}
	return nil
}

// discardTail removes the files that follow the end of the recovered log. Their
// records may depend on the discarded ones.
func (s *Store) discardTail(last *replayedSegment, existing []fileID) error {
	wasSynced, removedCount := last.wasDiscardSynced, 0
	for _, id := range existing {
		isKept := id.segment < last.number ||
			(id.segment == last.number && id.kind != indexFile && last.size > fileHeaderBytes)
		if isKept {
			break
		}
		if err := s.files.remove(id); err != nil {
			return err
		}
		wasSynced = wasSynced || id.kind == indexFile || (id.kind == journalFile && id.segment > last.number)
		removedCount++
	}
	attributes := []any{
		"segment",
		last.number,
		"offset",
		last.size,
		"discarded_bytes",
		last.discardedBytes,
		"removed_files",
		removedCount,
	}
	if wasSynced {
		s.logger.Error("a record and its descriptor are both corrupt; later blocks must be fetched again", attributes...)
	} else if last.discardedBytes > 0 || removedCount > 0 {
		s.logger.Info("discarded the unsynced end of the block log", attributes...)
	}
	if removedCount == 0 {
		return nil
	}
	return s.files.syncDirectory()
}

// rebuildSegment regenerates the journal and index of a sealed segment, and of
// the segments before it whose checkpoints are corrupt too.
func (s *Store) rebuildSegment(number uint32, cause error) error {
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	s.logger.Warn("rebuilding a segment's journal and index", "segment", number, "cause", cause)
	g, checkpointed, err := s.files.findCheckpoint(number - 1)
	if err != nil {
		return err
	}
	for current := checkpointed + 1; current <= number; current++ {
		replayed, err := s.files.replaySegment(current, g, nil)
		if err != nil {
			return err
		}
		if replayed.ending == nil {
			return s.abandonLog(position{current, replayed.size})
		}
		s.addDamage(current, replayed.damaged...)
		if err := s.files.replace(fileID{current, journalFile}, replayed.journalData); err != nil {
			return err
		}
		if err := s.files.replace(fileID{current, indexFile}, s.encodeIndex(replayed.segment)); err != nil {
			return err
		}
	}
	return s.files.syncDirectory()
}

// abandonLog handles a record that cannot be identified because its descriptor is corrupt too.
func (s *Store) abandonLog(at position) error {
	return s.truncateAtReopen(at, "and its descriptor are both lost")
}

// truncateAtReopen fails the store and removes the journal of a corrupt record's
// segment and the checkpoints from there on, so that the next Open ends the log
// before the record.
func (s *Store) truncateAtReopen(at position, reason string) error {
	s.sealMu.Lock()
	defer s.sealMu.Unlock()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	if err := s.Err(); err != nil {
		return err
	}
	err := s.recordFailure(fmt.Errorf("the record at offset %d of %s %s; reopen the store to discard the log from there",
		at.offset, fileID{at.segment, logFile}, reason))
	s.mu.RLock()
	last := s.ends[committedLevel].segment
	s.mu.RUnlock()
	for number := last; number >= at.segment; number-- {
		if removeErr := s.files.remove(fileID{number, indexFile}); removeErr != nil {
			return errors.Join(err, removeErr)
		}
	}
	return errors.Join(err, s.files.remove(fileID{at.segment, journalFile}), s.files.syncDirectory())
}
