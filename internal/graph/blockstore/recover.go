package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
)

// recovery brings a store that is being opened to the end of its log.
type recovery struct {
	store *Store
	// existing lists the files that the store had, newest first.
	existing []fileID
}

// recoverLog loads the newest checkpoint and replays the segments after it.
func (r *recovery) recoverLog() error {
	existing, err := r.listFiles()
	if err != nil {
		return err
	}
	if existing, err = r.loadFloor(existing); err != nil {
		return err
	}
	r.existing = existing
	var checkpointed uint32
	lastSealed := r.store.removedThrough
	for _, id := range existing {
		if id.isOfSealedSegment() {
			lastSealed = max(lastSealed, id.segment)
		} else if id.kind == packFile {
			r.store.packed = append(r.store.packed, id.segment)
		}
	}
	r.store.graph, checkpointed, err = r.store.files.loadGraph(lastSealed)
	if err != nil {
		return err
	}
	for number := checkpointed + 1; r.store.active == nil; number++ {
		if err := r.recoverSegment(number); err != nil {
			return err
		}
	}
	if len(existing) > 0 {
		if err := r.store.files.syncDirectory(); err != nil {
			return err
		}
	}
	if current := r.store.files.floor.Load(); current != nil {
		if r.store.active.number <= current.lastSharedSegment {
			return errFloorNotHeld
		}
		if err := current.mapBranches(r.store.graph); err != nil {
			return err
		}
	}
	end := position{r.store.active.number, r.store.active.size}
	r.store.ends, r.store.versions = [levelCount]position{end, end}, [levelCount]Version{1, 1}
	for _, owner := range r.store.graph.sorted {
		owner.versions, owner.digests[durableLevel] = r.store.versions, owner.digests[committedLevel]
		r.store.graph.recordDurableChange(owner)
		for _, b := range owner.branches {
			b.heads[durableLevel] = b.heads[committedLevel]
		}
	}
	r.store.graph.unlistSponsored()
	return r.findLostFiles(checkpointed)
}

// loadFloor removes the files that a crash has left below the floor, and returns the rest of existing.
func (r *recovery) loadFloor(existing []fileID) ([]fileID, error) {
	s := r.store
	loaded, isDamaged, err := s.files.readFloor(s.archive)
	if isDamaged {
		s.reportProblem(slog.LevelError, floorName+" is corrupt")
	}
	if err != nil {
		return nil, err
	}
	if loaded == nil {
		return existing, s.pinned.removeAll()
	}
	if isDamaged {
		_ = s.files.writeFloor(loaded) // The intact half serves meanwhile.
	}
	s.files.floor.Store(loaded)
	s.rewrites.firstSegment.Store(loaded.firstSegment)
	s.removedThrough = loaded.firstSegment - 1
	// A process can have ended between the rename of the floor and the sync.
	if err := s.files.syncDirectory(); err != nil {
		return nil, err
	}
	existing = slices.DeleteFunc(existing, func(id fileID) bool {
		if id.segment < loaded.firstSegment {
			_ = s.files.remove(id) // The next Open tries again.
		}
		return id.segment < loaded.firstSegment
	})
	if s.files.lastArchived.Load() < loaded.firstSegment {
		s.files.lastArchived.Store(0)
		s.archiveFailure.Store(nil)
	}
	return existing, nil
}

// verifiedSegmentCount is how many of the newest sealed segments Open compares with their indexes. A read or the
// scrub does so for the others, whose number has no bound.
const verifiedSegmentCount = 8

// findLostFiles reports the sealed segments whose log is missing or, among the newest, truncated or replaced.
func (r *recovery) findLostFiles(lastSealed uint32) error {
	hasLog := listSegmentsWithLog(r.existing)
	for number := r.store.files.getFirstSegment(); number <= lastSealed; number++ {
		if !hasLog[number] {
			if r.store.ArchiveErr() == nil {
				r.store.addDamage(number, "is missing")
			}
		} else if number+verifiedSegmentCount > lastSealed {
			_, err := r.store.files.readMatchingDirectory(number)
			if errors.Is(err, errIndexCorrupt) {
				err = r.store.rebuildMetadata(number, err)
			}
			if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrArchiveUnavailable) {
				return err
			}
		}
	}
	return nil
}

func (id fileID) isOfSealedSegment() bool { return id.kind == indexFile || id.kind == manifestFile }

// listFiles returns the store's files, newest first. It omits those of an unavailable second directory.
//
// The local files end the log, also if there are none. After a restore, a rollback or a wipe the second directory has
// later segments, which can hold own blocks whose sequences a restore has used again. Those are left unread.
func (r *recovery) listFiles() ([]fileID, error) {
	f := r.store.files
	if err := f.createDirectory(f.directory); err != nil {
		return nil, err
	}
	ids, err := f.listFiles(f.directory)
	if err == nil && f.archiveDirectory != "" {
		var last uint32
		for _, id := range ids {
			if last = max(last, id.segment-1); id.isOfSealedSegment() {
				last = max(last, id.segment)
			}
		}
		f.lastArchived.Store(findLastAbsentLog(ids, last))
		ids = append(ids, r.listSecondDirectory()...)
	}
	slices.SortFunc(
		ids,
		func(a, b fileID) int { return cmp.Or(cmp.Compare(b.segment, a.segment), cmp.Compare(b.kind, a.kind)) },
	)
	return ids, err
}

func (r *recovery) listSecondDirectory() []fileID {
	f, last := r.store.files, r.store.files.lastArchived.Load()
	if last == 0 {
		return nil
	}
	ids, err := f.listFiles(f.archiveDirectory)
	r.store.archiveFailure.Store(new(f.classifyError(f.archiveDirectory, err)))
	return slices.DeleteFunc(ids, func(id fileID) bool { return id.segment > last })
}

// findLastAbsentLog returns the last segment up to last whose log is not among ids, or 0.
func findLastAbsentLog(ids []fileID, last uint32) uint32 {
	hasLog := listSegmentsWithLog(ids)
	for last > 0 && hasLog[last] {
		last--
	}
	return last
}

func listSegmentsWithLog(ids []fileID) map[uint32]bool {
	hasLog := map[uint32]bool{}
	for _, id := range ids {
		hasLog[id.segment] = hasLog[id.segment] || id.kind == logFile || id.kind == packFile
	}
	return hasLog
}

// listFiles returns the store's files in directory, and removes temporary ones.
func (f *fileSet) listFiles(directory string) (ids []fileID, err error) {
	names, err := f.fs.List(directory)
	if err != nil {
		return nil, fmt.Errorf("list files: %w", err)
	}
	slices.Sort(names)
	for _, name := range names {
		stem, isTemporary := strings.CutSuffix(name, temporarySuffix)
		switch id, ok := parseFileName(stem); {
		case ok && isTemporary:
			if err := f.fs.Remove(filepath.Join(directory, name)); err != nil {
				return nil, fmt.Errorf("remove %s: %w", name, err)
			}
		case ok:
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// recoverSegment replays one segment, and seals it or makes it the active one.
//
// It writes the kept records again. Syncing the file would not do:
// after a failed fsync, Linux serves pages from its cache that it will never
// write. That also removes a torn tail, whose intact pages could otherwise
// reappear behind later appends.
func (r *recovery) recoverSegment(number uint32) error {
	// Of a whole segment, the ring would keep the hashes of about a third.
	hashedBytes := int(r.store.segmentBytes / 3)
	replayed, err := r.store.files.replaySegment(number, r.store.graph, &r.store.hashes, true, hashedBytes)
	if err != nil {
		return err
	}
	recovered := replayed.segment
	r.store.recent = append(r.store.recent, recovered)
	if recovered.ending == nil {
		r.store.active = recovered
		if err := r.discardTail(replayed); err != nil || recovered.size == fileHeaderBytes {
			return err
		}
	}
	logID, journalID := fileID{number, logFile}, fileID{number, journalFile}
	if err := r.store.files.rewrite(logID, replayed.logData); err != nil {
		return err
	}
	// A descriptor must not become durable before its record.
	if err := r.store.files.syncDirectory(); err != nil {
		return err
	}
	if replayed.isDamaged {
		r.store.addDamage(number, "has lost synced records")
	}
	if replayed.isHeaderDamaged {
		r.store.reportProblem(slog.LevelWarn, logID.String()+" has a corrupt header")
	}
	if replayed.isJournalDamaged {
		r.store.reportProblem(slog.LevelWarn, fmt.Sprintf("%s is corrupt, or was torn by a power loss", journalID))
	}
	if recovered.ending != nil {
		return r.store.sealSegment(recovered)
	}
	if err := r.store.files.rewrite(journalID, replayed.journalData); err != nil {
		return err
	}
	recovered.journalSize = int64(len(replayed.journalData))
	recovered.queuedJournalSize = recovered.journalSize
	if recovered.log, err = r.store.files.openForWriting(logID); err == nil {
		recovered.journal, err = r.store.files.openForWriting(journalID)
	}
	if err != nil {
		return fmt.Errorf("open segment %d for writing: %w", number, err)
	}
	return nil
}

// discardTail removes the files that follow the end of the recovered log. Their
// records may depend on the discarded ones.
func (r *recovery) discardTail(last *replayedSegment) error {
	wasSynced, removedCount := last.wasDiscardSynced, 0
	for _, id := range r.existing {
		isKept := id.segment < last.number ||
			(id.segment == last.number && !id.isOfSealedSegment() && last.size > fileHeaderBytes)
		if isKept {
			continue
		}
		if err := r.store.files.remove(id); err != nil {
			return err
		}
		wasSynced = wasSynced || id.isOfSealedSegment() || (id.kind == journalFile && id.segment > last.number)
		removedCount++
	}
	if wasSynced {
		r.store.reportProblem(slog.LevelError, fmt.Sprintf(
			"%s is corrupt at offset %d and nothing names its blocks; the log is fetched again from there",
			fileID{last.number, logFile}, last.size))
	} else if last.discardedBytes > 0 || removedCount > 0 {
		r.store.logger.Info("discarded the unsynced end of the block log", "segment", last.number, "offset", last.size,
			"discarded_bytes", last.discardedBytes, "removed_files", removedCount)
	}
	if removedCount == 0 {
		return nil
	}
	return r.store.files.syncDirectory()
}
