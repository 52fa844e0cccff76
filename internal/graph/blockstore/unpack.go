package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
)

// Unpack replaces the newest pack of format 2 by its log, and reports whether there was one. Reads continue meanwhile.
// Calls must not overlap.
func (s *Store) Unpack() (hasUnpacked bool, err error) {
	if len(s.packed) == 0 {
		return false, nil
	}
	number := s.packed[0]
	s.rebuildMu.Lock()
	if err = s.Err(); err == nil {
		err = s.files.unpack(number)
	}
	s.rebuildMu.Unlock()
	if err != nil {
		return false, fmt.Errorf("convert %s: %w", fileID{number, packFile}, err)
	}
	s.packed = s.packed[1:]
	return true, nil
}

// unpack removes a local pack once its log is durable. A log that exists is kept, since it may
// be newer.
func (f *fileSet) unpack(number uint32) error {
	logID, packPath := fileID{number, logFile}, f.getPath(fileID{number, packFile})
	if _, err := f.fs.Stat(packPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	_, err := f.fs.Stat(f.getPath(logID))
	if errors.Is(err, fs.ErrNotExist) {
		var data []byte
		if data, err = readAndClose(f.openIn(f.directory, logID)); err == nil {
			err = f.replace(logID, data)
		}
	}
	if err == nil {
		err = f.syncDirectory()
	}
	if err != nil {
		return err
	}
	return f.fs.Remove(packPath)
}
