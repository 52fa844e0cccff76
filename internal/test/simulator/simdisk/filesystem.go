package simdisk

import (
	"errors"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// fileSystem is one process's view of a Disk. It implements vfs.FS.
type fileSystem struct {
	disk      *Disk
	root      *inode
	faults    *faults
	readBytes int64
	// fdCallCount counts the calls of Fd.
	fdCallCount int
}

func splitPath(name string) []string {
	return strings.FieldsFunc(path.Clean("/"+name), func(character rune) bool { return character == '/' })
}

func newPathError(operation, name string, cause error) error {
	return &fs.PathError{Op: operation, Path: name, Err: cause}
}

func (f *fileSystem) findInode(operation, name string) (*inode, error) {
	found := f.root
	for _, element := range splitPath(name) {
		found = found.entries[element]
		if found == nil {
			return nil, newPathError(operation, name, syscall.ENOENT)
		}
	}
	return found, nil
}

func (f *fileSystem) findParent(operation, name string) (*inode, error) {
	parent, err := f.findInode(operation, path.Dir(path.Clean("/"+name)))
	if err == nil && !parent.isDirectory() {
		return nil, newPathError(operation, name, syscall.ENOTDIR)
	}
	return parent, err
}

// addEntry gives child a name, replacing the inode that has it.
func (f *fileSystem) addEntry(operation, name string, child *inode) error {
	parent, err := f.findParent(operation, name)
	if err != nil {
		return err
	}
	if f.faults.isFull {
		return newPathError(operation, name, syscall.ENOSPC)
	}
	parent.changeEntries(directoryEntries{path.Base(name): child})
	return nil
}

func (f *fileSystem) createFile(name string) (vfs.File, error) {
	created := &inode{}
	if err := f.addEntry("create", name, created); err != nil {
		return nil, err
	}
	return &file{fileSystem: f, inode: created, name: name, isWritable: true}, nil
}

func (f *fileSystem) Create(name string) (vfs.File, error) {
	defer f.disk.lock()()
	return f.createFile(name)
}

func (f *fileSystem) Link(oldName, newName string) error {
	defer f.disk.lock()()
	linked, err := f.findInode("link", oldName)
	if err != nil {
		return err
	}
	if _, err := f.findInode("link", newName); err == nil {
		return newPathError("link", newName, syscall.EEXIST)
	}
	return f.addEntry("link", newName, linked)
}

func (f *fileSystem) Open(name string) (vfs.File, error) {
	defer f.disk.lock()()
	opened, err := f.findInode("open", name)
	if err != nil {
		return nil, err
	}
	return &file{fileSystem: f, inode: opened, name: name}, nil
}

func (f *fileSystem) OpenReadWrite(name string) (vfs.File, error) {
	defer f.disk.lock()()
	opened, err := f.findInode("open", name)
	if err != nil {
		return f.createFile(name)
	}
	return &file{fileSystem: f, inode: opened, name: name, isWritable: true}, nil
}

func (f *fileSystem) Remove(name string) error { return f.removeEntry(name, false) }

func (f *fileSystem) RemoveAll(name string) error {
	if err := f.removeEntry(name, true); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *fileSystem) removeEntry(name string, isRecursive bool) error {
	defer f.disk.lock()()
	removed, err := f.findInode("remove", name)
	if err != nil {
		return err
	}
	if len(removed.entries) > 0 && !isRecursive {
		return newPathError("remove", name, syscall.ENOTEMPTY)
	}
	parent, err := f.findParent("remove", name)
	if err == nil {
		parent.changeEntries(directoryEntries{path.Base(name): nil})
	}
	return err
}

func (f *fileSystem) Rename(oldName, newName string) error {
	defer f.disk.lock()()
	moved, findErr := f.findInode("rename", oldName)
	oldParent, oldErr := f.findParent("rename", oldName)
	newParent, newErr := f.findParent("rename", newName)
	if err := errors.Join(findErr, oldErr, newErr); err != nil {
		return err
	}
	change := directoryEntries{path.Base(oldName): nil}
	if oldParent != newParent {
		oldParent.changeEntries(change)
		change = directoryEntries{}
	}
	change[path.Base(newName)] = moved
	newParent.changeEntries(change)
	return nil
}

func (f *fileSystem) MkdirAll(directory string, _ fs.FileMode) error {
	defer f.disk.lock()()
	prefix := "/"
	for _, element := range splitPath(directory) {
		prefix = path.Join(prefix, element)
		if _, err := f.findInode("mkdir", prefix); err == nil {
			continue
		}
		if err := f.addEntry("mkdir", prefix, newDirectory()); err != nil {
			return err
		}
	}
	return nil
}

func (f *fileSystem) List(directory string) ([]string, error) {
	defer f.disk.lock()()
	listed, err := f.findInode("list", directory)
	if err != nil {
		return nil, err
	}
	return listed.entries.listNames(), nil
}

func (f *fileSystem) Stat(name string) (fs.FileInfo, error) {
	opened, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}
