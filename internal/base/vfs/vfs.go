// Package vfs is the file system interface of all code that stores data. Production uses Default; tests substitute
// a disk that loses unsynced writes and damages files.
package vfs

import (
	"io"
	"io/fs"
)

// InvalidFd is the descriptor of a file that the operating system does not back.
const InvalidFd = ^uintptr(0)

// FS is a hierarchy of files. A change of a directory is durable only after a Sync of that directory.
type FS interface {
	// Create opens a new, empty file for reading and writing. It unlinks an existing file, so that the other hard
	// links to that file keep their contents.
	Create(name string) (File, error)
	// Open opens a file or a directory for reading.
	Open(name string) (File, error)
	// OpenReadWrite opens a file for reading and writing, and creates it if it does not exist.
	OpenReadWrite(name string) (File, error)
	Link(oldName, newName string) error
	Rename(oldName, newName string) error
	Remove(name string) error
	RemoveAll(name string) error
	MkdirAll(directory string, mode fs.FileMode) error
	// List returns the names of the entries of directory, in any order.
	List(directory string) ([]string, error)
	Stat(name string) (fs.FileInfo, error)
}

// File is an open file or directory.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Stat() (fs.FileInfo, error)
	// Sync makes the contents and all metadata durable.
	Sync() error
	// SyncData makes the contents and the size durable.
	SyncData() error
	// Fd returns the operating system's descriptor, or InvalidFd.
	Fd() uintptr
}
