package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/durable"
)

// Unpack replaces the newest pack of format 2 by its log, and reports whether there was one. Reads continue meanwhile.
// Calls must not overlap each other or Archive.
func (s *Store) Unpack() (hasUnpacked bool, err error) {
	if len(s.packed) == 0 {
		return false, nil
	}
	number := s.packed[0]
	s.rebuildMu.Lock()
	if err = s.Err(); err == nil {
		err = s.files.unpackIn(s.files.directory, number)
	}
	s.rebuildMu.Unlock()
	if err == nil && s.files.archiveDirectory != "" {
		if err = s.files.checkArchive(); err == nil {
			err = s.files.unpackIn(s.files.archiveDirectory, number)
		}
		s.archiveFailure.Store(new(err))
	}
	if err != nil {
		return false, fmt.Errorf("convert %s: %w", fileID{number, packFile}, err)
	}
	s.packed = s.packed[1:]
	return true, nil
}

// unpackIn removes a pack from directory once its log is durable there. A log that exists is kept, since it may
// be newer.
func (f *fileSet) unpackIn(directory string, number uint32) error {
	logID, packPath := fileID{number, logFile}, filepath.Join(directory, fileID{number, packFile}.String())
	if _, err := f.fs.Stat(packPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	_, err := f.fs.Stat(filepath.Join(directory, logID.String()))
	if errors.Is(err, fs.ErrNotExist) {
		var data []byte
		if data, err = readAndClose(f.openIn(directory, logID)); err == nil {
			err = f.replaceIn(directory, logID, data)
		}
	}
	if err == nil {
		err = durable.SyncDirectory(f.fs, directory)
	}
	if err != nil {
		return err
	}
	return f.fs.Remove(packPath)
}
