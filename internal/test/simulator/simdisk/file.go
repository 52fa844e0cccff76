package simdisk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// file is an open file or directory. It implements vfs.File.
type file struct {
	fileSystem *fileSystem
	inode      *inode
	name       string
	offset     int64
	isWritable bool
	isClosed   bool
}

func (f *file) Close() error {
	defer f.fileSystem.disk.lock()()
	if f.isClosed {
		return newPathError("close", f.name, fs.ErrClosed)
	}
	f.isClosed = true
	return nil
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.fileSystem.disk.lock()()
	if f.isClosed {
		return 0, newPathError("read", f.name, fs.ErrClosed)
	}
	if offset < 0 {
		return 0, newPathError("read", f.name, syscall.EINVAL)
	}
	count := copy(buffer, f.inode.data[min(offset, int64(len(f.inode.data))):])
	f.fileSystem.readBytes += int64(count)
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	defer f.fileSystem.disk.lock()()
	var err error
	switch {
	case f.isClosed:
		return 0, newPathError("write", f.name, fs.ErrClosed)
	case !f.isWritable:
		return 0, newPathError("write", f.name, syscall.EBADF)
	case f.fileSystem.faults.isFull && len(data) > 0 && int(offset)+len(data) > len(f.inode.data):
		data = data[:f.fileSystem.disk.random.IntN(len(data))]
		err = newPathError("write", f.name, syscall.ENOSPC)
	}
	f.inode.writeAt(data, int(offset))
	return len(data), err
}

func (f *file) Sync() error {
	unlock := f.fileSystem.disk.lock()
	hook := f.fileSystem.faults.beforeSync
	unlock()
	if hook != nil {
		hook()
	}
	defer f.fileSystem.disk.lock()()
	if f.isClosed {
		return newPathError("sync", f.name, fs.ErrClosed)
	}
	if faults := f.fileSystem.faults; faults.failsNextSync && len(f.inode.dirtySectors) > 0 {
		faults.failsNextSync = false
		f.inode.dirtySectors = nil
		return newPathError("sync", f.name, syscall.EIO)
	}
	f.inode.sync()
	return nil
}

func (f *file) Stat() (fs.FileInfo, error) {
	defer f.fileSystem.disk.lock()()
	return fileInfo{path.Base(f.name), int64(len(f.inode.data)), f.inode.isDirectory(), f.inode}, nil
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Fd() uintptr {
	defer f.fileSystem.disk.lock()()
	f.fileSystem.fdCallCount++
	return vfs.InvalidFd
}

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
	inode       *inode
}

func (i fileInfo) Name() string     { return i.name }
func (i fileInfo) Size() int64      { return i.size }
func (i fileInfo) IsDir() bool      { return i.isDirectory }
func (fileInfo) ModTime() time.Time { return time.Time{} }
func (i fileInfo) Sys() any         { return i.inode }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
