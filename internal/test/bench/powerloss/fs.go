// Package powerloss wraps the real file system with an undo log of everything
// that is not yet synced, so that a process can lose power on demand.
package powerloss

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// FS is a vfs.FS that can discard its unsynced changes. File contents are
// durable after a sync of the file, and names after a sync of their directory.
type FS struct {
	vfs.FS
	stashDirectory string

	// mutex guards the fields below and serializes changes. CutPower never releases it.
	mutex           sync.Mutex
	changeCount     uint64
	areSyncsStalled bool
	nameChanges     []nameChange
	dirtyByInode    map[uint64]*dirtyFile
}

// nameChange is an unsynced change of a directory.
type nameChange struct {
	number    uint64
	directory string
	undo      func() error
	// stashPath, if set, holds what the change removed.
	stashPath string
}

// New returns a file system that keeps removed files in stashDirectory, on the
// same device, until their removal is durable.
func New(stashDirectory string) (*FS, error) {
	if err := errors.Join(os.RemoveAll(stashDirectory), os.MkdirAll(stashDirectory, 0o700)); err != nil {
		return nil, fmt.Errorf("create stash directory: %w", err)
	}
	return &FS{FS: vfs.Default, stashDirectory: stashDirectory, dirtyByInode: map[uint64]*dirtyFile{}}, nil
}

// StallSyncs makes every sync that has not returned block forever, while reads and writes continue. Called a while
// before CutPower, it gives a program that does not wait for its syncs the time to act on data that it then loses.
func (f *FS) StallSyncs() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.areSyncsStalled = true
}

// CutPower undoes every unsynced change and returns their count. From then on,
// every operation, and every sync or read in progress, blocks forever.
func (f *FS) CutPower() (changeCount int, err error) {
	f.mutex.Lock()
	for _, dirty := range f.dirtyByInode {
		changeCount += len(dirty.writes)
		err = errors.Join(err, dirty.undoWrites())
	}
	for _, change := range slices.Backward(f.nameChanges) {
		changeCount++
		// A durable change of an ancestor directory may have taken the path away.
		if undoErr := change.undo(); !errors.Is(undoErr, fs.ErrNotExist) {
			err = errors.Join(err, undoErr)
		}
	}
	return changeCount, err
}

// getChangeCount returns the number of the latest change. It blocks after CutPower.
func (f *FS) getChangeCount() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.changeCount
}

func (f *FS) recordNameChange(path, stashPath string, undo func() error) {
	f.changeCount++
	f.nameChanges = append(f.nameChanges, nameChange{f.changeCount, filepath.Dir(filepath.Clean(path)), undo, stashPath})
}

func (f *FS) recordCreation(path string) {
	f.recordNameChange(path, "", func() error { return os.RemoveAll(path) })
}

// stash keeps path recoverable by calling move, which is os.Rename or os.Link.
func (f *FS) stash(path string, move func(oldPath, newPath string) error) error {
	stashPath := filepath.Join(f.stashDirectory, strconv.FormatUint(f.changeCount, 10))
	if err := move(path, stashPath); err != nil {
		return err
	}
	f.recordNameChange(path, stashPath, func() error { return os.Rename(stashPath, path) })
	return nil
}

func (f *FS) stashIfPresent(path string, move func(oldPath, newPath string) error) error {
	if err := f.stash(path, move); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// commitNameChanges makes the changes of directory up to lastNumber durable.
func (f *FS) commitNameChanges(directory string, lastNumber uint64) (err error) {
	f.nameChanges = slices.DeleteFunc(f.nameChanges, func(change nameChange) bool {
		isCommitted := change.directory == directory && change.number <= lastNumber
		if isCommitted && change.stashPath != "" {
			err = errors.Join(err, os.RemoveAll(change.stashPath))
		}
		return isCommitted
	})
	return err
}

// Create implements vfs.FS.
func (f *FS) Create(name string) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.stashIfPresent(name, os.Rename); err != nil {
		return nil, err
	}
	return f.openForWrite(name)
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.openForWrite(name)
}

func (f *FS) openForWrite(name string) (vfs.File, error) {
	_, statErr := os.Stat(name)
	inner, err := f.FS.OpenReadWrite(name)
	if err != nil {
		return nil, err
	}
	if statErr != nil {
		f.recordCreation(name)
	}
	return f.wrapFile(inner, name)
}

// Open implements vfs.FS.
func (f *FS) Open(name string) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	inner, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return f.wrapFile(inner, name)
}

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := f.FS.Link(oldName, newName)
	if err == nil {
		f.recordCreation(newName)
	}
	return err
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if entries, _ := os.ReadDir(name); len(entries) > 0 {
		return f.FS.Remove(name) // fails with the usual error
	}
	return f.stash(name, os.Rename)
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.stashIfPresent(name, os.Rename)
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.stashIfPresent(newName, os.Link); err != nil {
		return err
	}
	err := f.FS.Rename(oldName, newName)
	if err == nil {
		f.recordNameChange(newName, "", func() error { return os.Rename(newName, oldName) })
	}
	return err
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(directory string, permissions os.FileMode) error {
	directory = filepath.Clean(directory)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if err := f.MkdirAll(filepath.Dir(directory), permissions); err != nil {
			return err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.recordCreation(directory)
	}
	return f.FS.MkdirAll(directory, permissions)
}
