package vfs

import (
	"errors"
	"os"
)

// CreateTemporary returns an empty file in the system's temporary directory. It has no name, so no crash leaves it behind.
func CreateTemporary() (File, error) {
	file, err := os.CreateTemp("", "lace-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return temporaryFile{file}, nil
}

// temporaryFile does not outlive its process, and so needs no fsync.
type temporaryFile struct{ *os.File }

func (temporaryFile) Sync() error     { return nil }
func (temporaryFile) SyncData() error { return nil }
