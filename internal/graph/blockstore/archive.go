package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// archiveMarkerName is an empty local file, which shows that the archive directory has existed.
const archiveMarkerName = "archive-created"

// ErrArchiveUnavailable reports a failure of Options.Archive or Options.ArchiveDirectory. Unlike local damage it starts
// no repair, since the files are likely to return. A view with a budget also reports a late lookup with it.
var ErrArchiveUnavailable = archive.ErrUnavailable

// Archive moves the log of the oldest sealed segment beyond Options.LocalBytes to Options.ArchiveDirectory, and reports
// whether it copied a file. The index is kept in both directories, and the manifest stays, so that only a read of an
// archived record needs the archive. It holds no lock while it uses the archive. Calls must not overlap.
func (s *Store) Archive() (hasCopied bool, err error) { return s.archiveNext(archiveAfterHolds) }

// ArchiveDespiteHolds is Archive for a disk that is nearly full. It ignores each ArchiveHold, and does not wait
// for Unpack, which needs space: it moves a local pack as its log.
func (s *Store) ArchiveDespiteHolds() (hasCopied bool, err error) {
	return s.archiveNext(archiveAtOnce)
}

// ArchiveWithoutReplacing is ArchiveDespiteHolds for an archive that may be another store's. It stops at a segment
// of which the archive has a log.
func (s *Store) ArchiveWithoutReplacing() (hasCopied bool, err error) {
	return s.archiveNext(archiveIfAbsent)
}

type archiveMode uint8

const (
	archiveAfterHolds archiveMode = iota
	archiveAtOnce
	archiveIfAbsent
)

func (s *Store) archiveNext(mode archiveMode) (hasCopied bool, err error) {
	if s.files.archiveDirectory == "" || len(s.packed) > 0 && mode == archiveAfterHolds {
		return false, nil
	}
	if err := s.Err(); err != nil {
		return false, err
	}
	for err = s.files.checkArchive(); err == nil && !hasCopied; {
		s.rebuildMu.Lock()
		number, loadedAt := s.archivedThrough+1, s.rewrites.count.Load()
		s.rebuildMu.Unlock()
		s.mu.RLock()
		isHeld := mode == archiveAfterHolds && s.isHeld(number)
		s.mu.RUnlock()
		if !s.belongsInArchive(number) ||
			s.files.hasLocalLog(number) && (isHeld || mode == archiveIfAbsent && s.files.mayBeArchived(number)) {
			break
		}
		if hasCopied, err = s.archiveSegment(number, loadedAt); err != nil {
			hasCopied, err = false, fmt.Errorf("move segment %d to the archive: %w", number, err)
		}
	}
	if err == nil && !hasCopied {
		err = s.files.probeArchive()
	}
	s.archiveFailure.Store(&err)
	return hasCopied, err
}

// belongsInArchive reports whether a segment is sealed, and beyond Options.LocalBytes.
func (s *Store) belongsInArchive(number uint32) bool {
	s.mu.RLock()
	activeNumber := s.recent[len(s.recent)-1].number
	s.mu.RUnlock()
	return s.files.archiveDirectory != "" && int64(number) < int64(activeNumber)-s.localBytes/s.segmentBytes &&
		s.isSealed(number)
}

// IsRepairAheadOfArchive reports that the next Repair would add a log to the local directory, while an earlier one
// there still awaits its move to the archive.
func (s *Store) IsRepairAheadOfArchive() bool {
	damage := s.Damage()
	if len(damage) == 0 || s.files.hasLocalLog(damage[0]) {
		return false
	}
	s.rebuildMu.Lock()
	number := s.archivedThrough + 1
	s.rebuildMu.Unlock()
	for ; number < damage[0] && s.belongsInArchive(number); number++ {
		if s.files.hasLocalLog(number) {
			return true
		}
	}
	return false
}

// ArchiveErr returns why the latest call of Archive or Unpack could not use the archive, or nil.
func (s *Store) ArchiveErr() error {
	if failure := s.archiveFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// archiveSegment keeps a log that was rewritten since rewriteLog.count was loadedAt, which Archive then copies again.
func (s *Store) archiveSegment(number uint32, loadedAt uint64) (hasCopied bool, err error) {
	f, logID, indexID := s.files, fileID{number, logFile}, fileID{number, indexFile}
	// No repair is possible without the manifest, and the scrub can take days to reach a segment.
	if !f.hasLocalLog(number) && !f.isLocal(fileID{number, manifestFile}) && !slices.Contains(s.Damage(), number) {
		if _, err := s.scrubMetadata(number, true); err != nil && !errors.Is(err, ErrCorrupt) {
			return false, err
		}
		if f.isLocal(fileID{number, manifestFile}) {
			return true, nil
		}
	}
	if hasCopied = f.hasLocalLog(number); hasCopied {
		err = f.copyToArchive(logID, indexID)
	} else if !f.isLocal(indexID) { // format 2 kept no local copy
		if err = s.copyArchivedIndex(number); err == nil && f.isLocal(indexID) {
			return true, nil
		}
	}
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	err = cmp.Or(err, s.Err())
	if err != nil || s.rewrites.check(number, loadedAt) != nil || s.archivedThrough+1 != number {
		return hasCopied, err
	}
	f.lastArchivable.Store(max(number, f.lastArchivable.Load()))
	f.lastArchived.Store(max(number, f.lastArchived.Load()))
	if hasCopied {
		if err := f.removeLocalLog(number); err != nil {
			return false, err
		}
	}
	s.archivedThrough = number
	return hasCopied, nil
}

func (f *fileSet) isLocal(id fileID) bool {
	_, err := f.fs.Stat(f.getPath(id))
	return !errors.Is(err, fs.ErrNotExist)
}

func (f *fileSet) hasLocalLog(number uint32) bool {
	return f.isLocal(fileID{number, logFile}) || f.isLocal(fileID{number, packFile})
}

// removeLocalLog removes a pack durably first, since it may be older than the log that hides it.
func (f *fileSet) removeLocalLog(number uint32) error {
	logID, packID := fileID{number, logFile}, fileID{number, packFile}
	defer f.dropHandle(logID) // an open handle would keep the space allocated
	if f.isLocal(packID) {
		if err := f.fs.Remove(f.getPath(packID)); err != nil {
			return err
		}
		if err := f.syncDirectory(); err != nil || !f.isLocal(logID) {
			return err
		}
	}
	return f.fs.Remove(f.getPath(logID))
}

// isMergedInArchive reports whether a segment's index and manifest are intact and of one log, and the archive holds
// another, which is merged.
func (f *fileSet) isMergedInArchive(number uint32) bool {
	if f.hasLocalLog(number) || f.verifyManifest(number) != nil {
		return false
	}
	index, err := f.readDirectory(number)
	if err != nil || f.checkSameLog(index, manifestFile) != nil || f.verifyTables(index) != nil {
		return false
	}
	var first [recordHeaderBytes]byte
	return errors.Is(f.checkSameLog(index, logFile), errIndexCorrupt) &&
		f.readAt(fileID{number, logFile}, first[:], fileHeaderBytes, randomAccess) == nil && isMergedRecord(first[:])
}

func (f *fileSet) mayBeArchived(number uint32) bool {
	return slices.ContainsFunc([]fileKind{logFile, packFile}, func(kind fileKind) bool {
		_, err := f.fs.Stat(filepath.Join(f.archiveDirectory, fileID{number, kind}.String()))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

func (f *fileSet) copyToArchive(ids ...fileID) error {
	for _, id := range ids {
		data, err := f.readAll(id)
		if err == nil {
			err = f.replaceIn(f.archiveDirectory, id, data)
		}
		if err != nil {
			return err
		}
	}
	return durable.SyncDirectory(f.fs, f.archiveDirectory)
}

// listDirectories returns where a file may be, in order of precedence.
func (f *fileSet) listDirectories(id fileID) []string {
	if f.archiveDirectory == "" || id.kind == journalFile || id.kind == manifestFile ||
		id.segment > f.lastArchivable.Load() {
		return []string{f.directory}
	}
	return []string{f.directory, f.archiveDirectory}
}

// checkArchive tells a volume that is not mounted from an archive that has lost its files.
func (f *fileSet) checkArchive() error {
	_, err := f.fs.Stat(f.archiveDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing; mount its volume or, if its files are lost, create that directory",
			ErrArchiveUnavailable, f.archiveDirectory)
	}
	return f.classifyError(f.archiveDirectory, err)
}

// probeArchive reads a byte of the last archived log from its device, since a failed volume can still pass
// checkArchive. A missing or empty file is damage, which the scrub finds.
func (f *fileSet) probeArchive() error {
	id := fileID{f.lastArchived.Load(), logFile}
	if id.segment == 0 {
		return nil
	}
	file, err := f.openIn(f.archiveDirectory, id)
	if err == nil {
		pagecache.EvictRange(file, 0, pagecache.MaxFolioBytes)
		vfs.DisableReadahead(file)
		_, err = file.ReadAt(make([]byte, 1), 0)
		_ = file.Close() // a read-only handle has no data to lose
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return nil
	}
	return f.classifyError(f.archiveDirectory, err)
}

// classifyError turns the failure of an operation in the archive into ErrArchiveUnavailable. A missing file remains
// fs.ErrNotExist if the archive directory exists.
func (f *fileSet) classifyError(directory string, err error) error {
	switch {
	case err == nil || directory != f.archiveDirectory:
		return err
	case errors.Is(err, fs.ErrNotExist):
		return cmp.Or(f.checkArchive(), err)
	default:
		return fmt.Errorf("%w: %w", ErrArchiveUnavailable, err)
	}
}

// openArchive returns the archive's files. It creates the directory only for a store that has never had one.
func (f *fileSet) openArchive(local []fileID) ([]fileID, error) {
	markerPath := filepath.Join(f.directory, archiveMarkerName)
	_, err := f.fs.Stat(markerPath)
	isMarked := !errors.Is(err, fs.ErrNotExist)
	// Format 2 has no marker, but an archive that it used holds the first log.
	isFirstLog := func(id fileID) bool { return id == fileID{1, logFile} || id == fileID{1, packFile} }
	if !isMarked && (len(local) == 0 || slices.ContainsFunc(local, isFirstLog)) {
		if _, err := f.fs.Stat(filepath.Dir(f.archiveDirectory)); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrArchiveUnavailable, err)
		}
		if err := f.createDirectory(f.archiveDirectory); err != nil {
			return nil, f.classifyError(f.archiveDirectory, err)
		}
	}
	archived, err := f.listFiles(f.archiveDirectory)
	if err != nil || isMarked {
		return archived, f.classifyError(f.archiveDirectory, err)
	}
	marker, err := f.fs.Create(markerPath)
	if err != nil {
		return nil, err
	}
	return archived, errors.Join(marker.Close(), f.syncDirectory())
}
