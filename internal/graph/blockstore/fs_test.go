package blockstore

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

// observedFS counts I/O, and calls beforeChange before each operation that
// changes the disk.
type observedFS struct {
	vfs.FS
	beforeChange func()

	readBytes, readCount, writeCount, syncCount, openFileCount atomic.Int64
}

type observedFile struct {
	vfs.File
	fs *observedFS
}

func (f *observedFS) noteChange() {
	if f.beforeChange != nil {
		f.beforeChange()
	}
}

func (f *observedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	f.openFileCount.Add(1)
	return &observedFile{file, f}, nil
}

func (f *observedFS) Create(name string) (vfs.File, error) {
	f.noteChange()
	return f.wrapFile(f.FS.Create(name))
}

func (f *observedFS) Open(name string) (vfs.File, error) {
	return f.wrapFile(f.FS.Open(name))
}

func (f *observedFS) OpenReadWrite(name string) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name))
}

func (f *observedFS) OpenDir(name string) (vfs.File, error) { return f.wrapFile(f.FS.Open(name)) }

func (f *observedFS) Rename(from, to string) error {
	f.noteChange()
	return f.FS.Rename(from, to)
}

func (f *observedFS) Remove(name string) error {
	f.noteChange()
	return f.FS.Remove(name)
}

func (f *observedFile) ReadAt(dst []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(dst, offset)
	f.fs.readCount.Add(1)
	f.fs.readBytes.Add(int64(count))
	return count, err
}

func (f *observedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.noteChange()
	f.fs.writeCount.Add(1)
	return f.File.WriteAt(data, offset)
}

func (f *observedFile) Sync() error {
	f.fs.noteChange()
	f.fs.syncCount.Add(1)
	return f.File.Sync()
}

func (f *observedFile) SyncData() error { return f.Sync() }

func (f *observedFile) Close() error {
	f.fs.openFileCount.Add(-1)
	return f.File.Close()
}

// snapshot holds the content of a store's files by name.
type snapshot map[string][]byte

func takeSnapshot(fileSystem vfs.FS) snapshot {
	files := snapshot{}
	for _, name := range must(fileSystem.List(testDirectory)) {
		file := must(fileSystem.Open(filepath.Join(testDirectory, name)))
		files[name] = must(io.ReadAll(file))
		file.Close()
	}
	return files
}

func (s snapshot) listNames() (names []string) {
	for name := range s {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// restore returns a new file system with the snapshot's files.
func (s snapshot) restore(t testing.TB) vfs.FS {
	t.Helper()
	fileSystem := simdisk.New(0).FS()
	requireNoError(t, fileSystem.MkdirAll(testDirectory, 0o750))
	for name, data := range s {
		writeFile(t, fileSystem, name, data)
	}
	return fileSystem
}

func writeFile(t testing.TB, fileSystem vfs.FS, name string, data []byte) {
	t.Helper()
	file := must(fileSystem.Create(filepath.Join(testDirectory, name)))
	must(file.Write(slices.Clone(data)))
	requireNoError(t, file.Close())
}

// editFile changes length bytes of a file in place.
func editFile(t testing.TB, fileSystem vfs.FS, name string, offset, length int, edit func([]byte)) {
	t.Helper()
	file := must(fileSystem.OpenReadWrite(filepath.Join(testDirectory, name)))
	data := make([]byte, length)
	must(file.ReadAt(data, int64(offset)))
	edit(data)
	must(file.WriteAt(data, int64(offset)))
	requireNoError(t, errors.Join(file.Sync(), file.Close()))
}

func flipBit(t testing.TB, fileSystem vfs.FS, name string, bit int) {
	t.Helper()
	editFile(t, fileSystem, name, bit/8, 1, func(data []byte) { data[0] ^= 1 << (bit % 8) })
}

func fillWithZeros(data []byte) { clear(data) }
