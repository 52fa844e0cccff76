package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// lateIndexError is the number of a segment whose index was not usable within an event loop's time budget.
type lateIndexError uint32

func (e lateIndexError) Error() string {
	return fmt.Sprintf("%s is being replaced", fileID{uint32(e), indexFile})
}

// Is makes an event loop repeat the lookup, as after one in a slow archive.
func (lateIndexError) Is(target error) bool { return target == ErrArchiveUnavailable }

// useIndex is Store.useIndex, except that a view with a budget never takes rebuildMu. A rebuild reads a whole log,
// which can be archived, and a merge writes one under that lock.
func (v locator) useIndex(segment uint32, use func(*directory) error) error {
	s := v.store
	if !v.hasArchiveBudget {
		return s.useIndex(segment, use)
	}
	cause := v.tryLocalIndex(segment, use)
	if !needsRebuild(cause) {
		return cause
	}
	if errors.Is(cause, errIndexCorrupt) && slices.Contains(s.Damage(), segment) {
		return fmt.Errorf("segment %d: %w", segment, ErrCorrupt)
	}
	var err error
	if !s.runArchiveLookup(func() { err = s.restoreIndex(segment, cause) }) {
		return lateIndexError(segment)
	}
	if err == nil {
		err = v.tryLocalIndex(segment, use)
	}
	if needsRebuild(err) {
		return lateIndexError(segment)
	}
	return err
}

// tryLocalIndex is Store.tryIndex without a read of the archive. It compares an archived segment's index only with the
// manifest. readArchivedRecord compares it with the log.
func (v locator) tryLocalIndex(segment uint32, use func(*directory) error) error {
	s := v.store
	if !v.mustSpareArchive(segment) {
		return s.tryIndex(segment, use)
	}
	if id := (fileID{segment, indexFile}); !s.files.isLocal(id) {
		return fmt.Errorf("%s: %w", id, errIndexCorrupt)
	}
	loaded := s.findCachedDirectory(segment)
	if loaded == nil {
		loadedAt := s.rewrites.count.Load()
		var err error
		if loaded, err = s.files.readDirectory(segment); err == nil {
			loaded.loadedAt, err = loadedAt, s.files.checkSameLog(loaded, manifestFile)
		}
		if err != nil {
			return cmp.Or(s.rewrites.check(segment, loadedAt), err)
		}
	}
	err := use(loaded)
	return cmp.Or(s.rewrites.check(segment, loaded.loadedAt), err)
}

// restoreIndex removes the cause for which tryLocalIndex has failed. It returns at once beside another call, so that
// repeated lookups do not occupy the jobs of Options.RunArchiveLookup.
func (s *Store) restoreIndex(segment uint32, cause error) error {
	if s.isRestoringIndex.Swap(true) {
		return nil
	}
	defer s.isRestoringIndex.Store(false)
	err := s.copyArchivedIndex(segment)
	if err == nil && errors.Is(cause, errIndexCorrupt) {
		_, err = s.scrubMetadata(segment, true)
	}
	if err != nil && !IsUnreadable(err) && s.Err() == nil {
		return fmt.Errorf("%w: %w", lateIndexError(segment), err)
	}
	return err
}

// copyArchivedIndex copies an index that only the archive has. It also waits for a rewrite in progress.
func (s *Store) copyArchivedIndex(segment uint32) (err error) {
	id, loadedAt := fileID{segment, indexFile}, s.rewrites.count.Load()
	var data []byte
	if !s.files.isLocal(id) {
		data, err = s.files.readAll(id)
	}
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	if err = cmp.Or(err, s.Err()); err != nil || data == nil || s.rewrites.check(segment, loadedAt) != nil {
		return err
	}
	return s.files.replace(id, data)
}
