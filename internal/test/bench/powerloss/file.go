package powerloss

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// dirtyFile is a file with unsynced writes. It has a descriptor of its own,
// because the writer may close, rename or remove the file.
type dirtyFile struct {
	file   *os.File
	writes []unsyncedWrite
}

type unsyncedWrite struct {
	number          uint64
	offset, oldSize int64
	oldData         []byte
}

func (d *dirtyFile) undoWrites() error {
	for _, write := range slices.Backward(d.writes) {
		if _, err := d.file.WriteAt(write.oldData, write.offset); err != nil {
			return err
		}
	}
	return d.file.Truncate(d.writes[0].oldSize)
}

type file struct {
	vfs.File
	fs    *FS
	inode uint64
	// directory is the path of the file if it is a directory.
	directory string
	position  int64
}

func (f *FS) wrapFile(inner vfs.File, name string) (vfs.File, error) {
	var status syscall.Stat_t
	if err := syscall.Fstat(int(inner.Fd()), &status); err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	wrapped := &file{File: inner, fs: f, inode: status.Ino}
	if status.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		wrapped.directory = filepath.Clean(name)
	}
	return wrapped, nil
}

func (f *file) Read(data []byte) (int, error) {
	byteCount, err := f.ReadAt(data, f.position)
	f.position += int64(byteCount)
	if byteCount > 0 {
		return byteCount, nil
	}
	return 0, err
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(data, offset)
	f.fs.getChangeCount() // the read must not return what CutPower has reverted
	return byteCount, err
}

func (f *file) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.position)
	f.position += int64(byteCount)
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if err := f.recordWrite(offset, int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *file) recordWrite(offset, byteCount int64) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	oldData := make([]byte, max(0, min(byteCount, info.Size()-offset)))
	if _, err := f.File.ReadAt(oldData, offset); err != nil {
		return err
	}
	dirty := f.fs.dirtyByInode[f.inode]
	if dirty == nil {
		descriptor, err := syscall.Dup(int(f.Fd()))
		if err != nil {
			return err
		}
		dirty = &dirtyFile{file: os.NewFile(uintptr(descriptor), info.Name())}
		f.fs.dirtyByInode[f.inode] = dirty
	}
	f.fs.changeCount++
	dirty.writes = append(dirty.writes, unsyncedWrite{f.fs.changeCount, offset, info.Size(), oldData})
	return nil
}

func (f *file) Sync() error { return f.commitAfter(f.File.Sync) }

func (f *file) SyncData() error { return f.commitAfter(f.File.SyncData) }

// commitAfter calls sync and drops the undo records of the changes that preceded it.
func (f *file) commitAfter(sync func() error) error {
	lastNumber := f.fs.getChangeCount()
	if err := sync(); err != nil {
		return err
	}
	f.fs.mutex.Lock()
	if f.fs.areSyncsStalled {
		f.fs.mutex.Unlock()
		select {}
	}
	defer f.fs.mutex.Unlock()
	if f.directory != "" {
		return f.fs.commitNameChanges(f.directory, lastNumber)
	}
	dirty := f.fs.dirtyByInode[f.inode]
	if dirty == nil {
		return nil
	}
	dirty.writes = slices.DeleteFunc(dirty.writes, func(write unsyncedWrite) bool { return write.number <= lastNumber })
	if len(dirty.writes) > 0 {
		return nil
	}
	delete(f.fs.dirtyByInode, f.inode)
	return dirty.file.Close()
}
