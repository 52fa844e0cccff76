package vfs

import (
	"errors"
	"io/fs"
	"os"
	"unsafe"
)

// Default is the operating system's file system.
var Default FS = hostFS{}

// fileMode keeps new files private whatever the umask is, because they may hold content.
const fileMode = 0o600

type hostFS struct{}

type hostFile struct {
	*os.File
	// descriptor is Fd, which must not run beside Close.
	descriptor uintptr
}

func openHostFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(name, flags, fileMode)
	if err != nil {
		return nil, err
	}
	return hostFile{file, file.Fd()}, nil
}

func (f hostFile) Sync() error {
	if isSubmitted, err := f.trySyncAsynchronously(false); isSubmitted {
		return os.NewSyscallError("fsync "+f.Name(), err)
	}
	return f.File.Sync()
}

func (hostFS) Create(name string) (File, error) {
	if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return openHostFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (hostFS) Open(name string) (File, error) { return openHostFile(name, os.O_RDONLY) }

func (hostFS) OpenReadWrite(name string) (File, error) {
	return openHostFile(name, os.O_RDWR|os.O_CREATE)
}

func (hostFS) Link(oldName, newName string) error                { return os.Link(oldName, newName) }
func (hostFS) Rename(oldName, newName string) error              { return os.Rename(oldName, newName) }
func (hostFS) Remove(name string) error                          { return os.Remove(name) }
func (hostFS) RemoveAll(name string) error                       { return os.RemoveAll(name) }
func (hostFS) MkdirAll(directory string, mode fs.FileMode) error { return os.MkdirAll(directory, mode) }
func (hostFS) Stat(name string) (fs.FileInfo, error)             { return os.Stat(name) }

func (hostFS) List(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	return names, errors.Join(err, file.Close())
}

// NewAlignedBuffer returns size bytes for a read after BypassPageCache.
func NewAlignedBuffer(size int) []byte {
	const alignmentBytes = 4 << 10
	buffer := make([]byte, size+alignmentBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%alignmentBytes:][:size]
}
