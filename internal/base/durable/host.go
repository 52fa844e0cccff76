package durable

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// File modes.
const (
	PrivateMode os.FileMode = 0o600
	PublicMode  os.FileMode = 0o644
)

// WriteFile creates or replaces the file at path.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	return StreamFile(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// CreateFile is WriteFile, but fails with os.ErrExist instead of replacing a file.
func CreateFile(path string, data []byte, mode os.FileMode) error {
	placeholder, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, mode)
	if err != nil {
		return err
	}
	if err := errors.Join(placeholder.Close(), WriteFile(path, data, mode)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// StreamFile is WriteFile for contents that write produces. If write fails, the
// file at path is unchanged. Where the file system allows it, a process that is killed meanwhile leaves no file.
func StreamFile(path string, mode os.FileMode, write func(io.Writer) error) error {
	directory := filepath.Dir(path)
	temporaryPath := path + "." + rand.Text()[:10] + ".partial"
	temporary, addName, err := createTemporaryFile(temporaryPath)
	if err != nil {
		return err
	}
	if err = write(temporary); err == nil && mode != PrivateMode {
		err = temporary.Chmod(mode)
	}
	if err = errors.Join(err, temporary.Sync()); err == nil {
		err = addName()
	}
	// The second sync covers the link count.
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		if removalErr := os.Remove(temporaryPath); !errors.Is(removalErr, os.ErrNotExist) {
			err = errors.Join(err, removalErr)
		}
		return err
	}
	return SyncDirectory(vfs.Default, directory)
}

// createTemporaryFile returns a private file, which is at path once addName has succeeded.
func createTemporaryFile(path string) (file *os.File, addName func() error, err error) {
	if file, addName = createUnnamedFile(path); file != nil {
		return file, addName, nil
	}
	file, err = os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, PrivateMode)
	return file, func() error { return nil }, err
}
