package durable

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// ReadFile returns the contents of the file at path.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// ReplaceFile writes data to a temporary file, syncs it, renames it to path and
// syncs the directory. The file system may modify data.
func ReplaceFile(fs vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, filepath.Dir(path))
}

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
