// Package hookfs wraps a file system so that a test can count, block or fail its operations.
package hookfs

import (
	"io/fs"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// Operation is a class of file system calls.
type Operation int

// Write includes every change of a directory.
const (
	Read Operation = iota
	Write
	Sync
)

// Hook runs before an operation on path. If it returns an error, the operation fails with that error.
type Hook func(operation Operation, path string) error

// Wrap returns inner with hook installed.
func Wrap(inner vfs.FS, hook Hook) vfs.FS { return hookedFS{inner, hook} }

type hookedFS struct {
	vfs.FS
	hook Hook
}

func (f hookedFS) openFile(operation Operation, path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	if err := f.hook(operation, path); err != nil {
		return nil, err
	}
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return hookedFile{file, path, f.hook}, nil
}

func (f hookedFS) Open(name string) (vfs.File, error)   { return f.openFile(Read, name, f.FS.Open) }
func (f hookedFS) Create(name string) (vfs.File, error) { return f.openFile(Write, name, f.FS.Create) }

func (f hookedFS) OpenReadWrite(name string) (vfs.File, error) {
	return f.openFile(Write, name, f.FS.OpenReadWrite)
}

func (h Hook) run(operation Operation, path string, call func() error) error {
	if err := h(operation, path); err != nil {
		return err
	}
	return call()
}

func (f hookedFS) Link(oldName, newName string) error {
	return f.hook.run(Write, newName, func() error { return f.FS.Link(oldName, newName) })
}

func (f hookedFS) Rename(oldName, newName string) error {
	return f.hook.run(Write, newName, func() error { return f.FS.Rename(oldName, newName) })
}

func (f hookedFS) Remove(name string) error {
	return f.hook.run(Write, name, func() error { return f.FS.Remove(name) })
}

func (f hookedFS) RemoveAll(name string) error {
	return f.hook.run(Write, name, func() error { return f.FS.RemoveAll(name) })
}

func (f hookedFS) MkdirAll(directory string, mode fs.FileMode) error {
	return f.hook.run(Write, directory, func() error { return f.FS.MkdirAll(directory, mode) })
}

type hookedFile struct {
	vfs.File
	path string
	hook Hook
}

func (f hookedFile) Sync() error     { return f.hook.run(Sync, f.path, f.File.Sync) }
func (f hookedFile) SyncData() error { return f.hook.run(Sync, f.path, f.File.SyncData) }

func (f hookedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.hook(Read, f.path); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f hookedFile) Write(data []byte) (int, error) {
	if err := f.hook(Write, f.path); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.hook(Write, f.path); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}
