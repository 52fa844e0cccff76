package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// Earlier releases moved the logs of old segments, with copies of their indexes, to Options.ArchiveDirectory. The
// store only reads those files, and deletes them once the archive has their blocks.

// ErrArchiveUnavailable reports a failure of Options.Archive or Options.ArchiveDirectory. Unlike local damage it starts
// no repair, since the files are likely to return. A view with a budget also reports a late lookup with it.
var ErrArchiveUnavailable = archive.ErrUnavailable

// ProbeSecondDirectory sets ArchiveErr.
func (s *segmentStorage) ProbeSecondDirectory() error {
	var err error
	if s.files.lastArchived.Load() > 0 {
		err = cmp.Or(s.files.checkArchive(), s.files.probeArchive())
	}
	s.archiveFailure.Store(&err)
	return err
}

// ArchiveErr returns why Open or the latest ProbeSecondDirectory could not use Options.ArchiveDirectory, or nil.
func (s *segmentStorage) ArchiveErr() error {
	if failure := s.archiveFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// IsRepairOfSecondDirectory reports that the next Repair would add a log of Options.ArchiveDirectory to the local disk.
func (s *Store) IsRepairOfSecondDirectory() bool {
	damage := s.Damage()
	return len(damage) > 0 && damage[0] <= s.files.lastArchived.Load() && !s.files.isLocal(fileID{damage[0], logFile})
}

func (f *fileSet) isLocal(id fileID) bool {
	_, err := f.fs.Stat(f.getPath(id))
	return !errors.Is(err, fs.ErrNotExist)
}

// listDirectories returns where a file may be, in order of precedence.
func (f *fileSet) listDirectories(id fileID) []string {
	if f.archiveDirectory == "" || id.kind == journalFile || id.kind == manifestFile ||
		id.segment > f.lastArchived.Load() {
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
