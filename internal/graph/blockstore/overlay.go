package blockstore

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// overlayFS keeps all changes in memory, so that Check can recover a store exactly as a start would without writing.
// Its memory follows the active segment and the indexes that have to be rebuilt.
type overlayFS struct {
	// base is not embedded, so that no method that writes can reach it by omission.
	base vfs.FS
	mu   sync.Mutex
	// files holds nil for a removed file.
	files map[string]*overlayFile
	// directories has those of MkdirAll as its keys.
	directories sync.Map
}

// overlayFile is a file that exists only in an overlayFS.
type overlayFile struct {
	fs.FileInfo
	data []byte
}

// overlayHandle is an open overlayFile.
type overlayHandle struct {
	*overlayFile
	readOffset int64
}

func (h *overlayHandle) Read(dst []byte) (int, error) {
	count, err := h.ReadAt(dst, h.readOffset)
	h.readOffset += int64(count)
	return count, err
}

// unsyncedFile is a file of the underlying file system, which may be read-only and then refuses fsync.
type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }

func (o *overlayFS) find(name string) (file *overlayFile, isChanged bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	file, isChanged = o.files[name]
	return file, isChanged
}

func (o *overlayFS) set(name string, file *overlayFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.files[name] = file
}

func (o *overlayFS) Create(name string) (vfs.File, error) {
	o.set(name, &overlayFile{})
	return o.Open(name)
}

func (o *overlayFS) Open(name string) (vfs.File, error) {
	switch file, isChanged := o.find(name); {
	case !isChanged:
		opened, err := o.base.Open(name)
		return unsyncedFile{opened}, err
	case file == nil:
		return nil, fs.ErrNotExist
	default:
		return &overlayHandle{overlayFile: file}, nil
	}
}

func (o *overlayFS) OpenReadWrite(name string) (vfs.File, error) {
	if file, _ := o.find(name); file != nil {
		return &overlayHandle{overlayFile: file}, nil
	}
	return nil, errors.ErrUnsupported
}

func (o *overlayFS) Rename(oldName, newName string) error {
	file, _ := o.find(oldName)
	o.set(newName, file)
	return o.Remove(oldName)
}

func (o *overlayFS) Remove(name string) error {
	o.set(name, nil)
	return nil
}

func (o *overlayFS) RemoveAll(name string) error { return o.Remove(name) }

func (o *overlayFS) Link(string, string) error { return errors.ErrUnsupported }

func (o *overlayFS) MkdirAll(directory string, _ fs.FileMode) error {
	o.directories.Store(directory, true)
	return nil
}

// List omits the overlay's files, so a directory that only the overlay has is empty.
func (o *overlayFS) List(directory string) ([]string, error) {
	if _, isRemoved := o.find(directory); isRemoved {
		return nil, fs.ErrNotExist
	}
	names, err := o.base.List(directory)
	if o.isOnlyInOverlay(directory, err) {
		return nil, nil
	}
	return names, err
}

// Stat describes a directory that only the overlay has as its parent.
func (o *overlayFS) Stat(name string) (fs.FileInfo, error) {
	info, err := o.base.Stat(name)
	if o.isOnlyInOverlay(name, err) {
		return o.base.Stat(filepath.Dir(name))
	}
	return info, err
}

// isOnlyInOverlay reports whether MkdirAll has created directory, for which the underlying file system has returned err.
func (o *overlayFS) isOnlyInOverlay(directory string, err error) bool {
	_, isCreated := o.directories.Load(directory)
	return isCreated && errors.Is(err, fs.ErrNotExist)
}

func (f *overlayFile) ReadAt(dst []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(dst, offset)
}

func (f *overlayFile) WriteAt(data []byte, offset int64) (int, error) {
	f.data = append(f.data[:offset], data...)
	return len(data), nil
}

func (f *overlayFile) Write(data []byte) (int, error) { return f.WriteAt(data, f.Size()) }
func (f *overlayFile) Sync() error                    { return nil }
func (f *overlayFile) Stat() (fs.FileInfo, error)     { return f, nil }
func (f *overlayFile) Size() int64                    { return int64(len(f.data)) }
func (f *overlayFile) Fd() uintptr                    { return vfs.InvalidFd }
func (f *overlayFile) SyncData() error                { return nil }
func (f *overlayFile) Close() error                   { return nil }
