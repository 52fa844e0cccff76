package blockstore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/salvora/blocklace/internal/base/durable"
)

// Archive moves the log and the index of the oldest sealed segment beyond Options.LocalBytes to
// Options.ArchiveDirectory, and reports whether it moved one. Reads continue meanwhile. The manifest stays, so a lost
// archive is repaired like any other damage.
func (s *Store) Archive() (hasMoved bool, err error) {
	if s.files.archiveDirectory == "" || len(s.packed) > 0 {
		return false, nil
	}
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	s.mu.RLock()
	activeNumber, failure := s.recent[len(s.recent)-1].number, s.failure
	s.mu.RUnlock()
	last := int64(activeNumber) - 1 - s.localBytes/s.segmentBytes
	for failure == nil && !hasMoved && int64(s.archivedThrough) < last && s.isSealed(s.archivedThrough+1) {
		for _, kind := range []fileKind{logFile, indexFile} {
			wasLocal, err := s.files.moveToArchive(fileID{s.archivedThrough + 1, kind})
			if err != nil {
				return false, fmt.Errorf("move segment %d to %s: %w", s.archivedThrough+1, s.files.archiveDirectory, err)
			}
			hasMoved = hasMoved || wasLocal
		}
		s.archivedThrough++
	}
	return hasMoved, failure
}

// moveToArchive removes the local file only once its copy is durable.
func (f *fileSet) moveToArchive(id fileID) (wasLocal bool, err error) {
	if _, err := f.fs.Stat(f.getPath(id)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	data, err := f.readAll(id)
	if err == nil {
		err = f.replaceIn(f.archiveDirectory, id, data)
	}
	if err == nil {
		err = durable.SyncDirectory(f.fs, f.archiveDirectory)
	}
	if err == nil {
		err = f.fs.Remove(f.getPath(id))
	}
	f.dropHandle(fileID{id.segment, logFile})
	f.dropHandle(id) // an open handle would keep the space allocated
	return true, err
}
