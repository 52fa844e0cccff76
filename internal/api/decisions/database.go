package decisions

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/base/pagetree"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const databaseName = "states.db"

var errCorrupt = pagetree.ErrCorrupt

// database is the file of the stored states. Any goroutine may read it, and its other methods belong to the tracker's.
type database struct {
	fs        vfs.FS
	directory string
	// isCorrupt tells the tracker to rebuild the file.
	isCorrupt atomic.Bool

	// mutex excludes readers while the file is replaced.
	mutex sync.RWMutex
	tree  *pagetree.File
	// file is that of tree.
	file *statecopy.LiveFile
	// generation counts the files that were opened. Revisions of different generations are unrelated.
	generation uint64
	// changeCount counts the transactions and the files.
	changeCount uint64
}

func (d *database) recordCorruption(err error) error {
	if errors.Is(err, errCorrupt) {
		d.isCorrupt.Store(true)
	}
	return err
}

// discard makes the tracker rebuild an intact file, and returns an error with the reason.
func (d *database) discard(reason string) error {
	d.isCorrupt.Store(true)
	return fmt.Errorf("%s is rebuilt, because it %s", databaseName, reason)
}

// open opens the file unless it is open, or an empty one in place of a corrupt one.
func (d *database) open() error {
	if d.tree != nil && !d.isCorrupt.Load() {
		return nil
	}
	_ = d.close() // every transaction is already synced
	path := filepath.Join(d.directory, databaseName)
	// A directory without the file can hold the checkpoints of format 2.
	if _, err := d.fs.Stat(path); d.isCorrupt.Load() || errors.Is(err, fs.ErrNotExist) {
		if err := d.remove(); err != nil {
			return err
		}
	}
	live := &liveFS{FS: d.fs}
	tree, err := pagetree.Open(live, path)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.tree, d.file = tree, live.opened
	d.generation++
	d.changeCount++
	return d.recordCorruption(err)
}

// remove closes the file, and leaves an empty directory.
func (d *database) remove() error {
	_ = d.close() // every transaction is already synced
	// No later erasure would reach the salts of a removed file. One that cannot be written must still go.
	for _, name := range []string{databaseName, copyName} {
		_ = pagetree.Overwrite(d.fs, filepath.Join(d.directory, name))
	}
	if err := errors.Join(d.fs.RemoveAll(d.directory), d.fs.MkdirAll(d.directory, 0o700)); err != nil {
		return err
	}
	d.isCorrupt.Store(false)
	return nil
}

func (d *database) close() (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.tree != nil {
		err, d.tree = d.tree.Close(), nil
	}
	return err
}

// read runs a transaction in the file of generation, that of a finished step. A later file is still being rebuilt.
func (d *database) read(generation uint64, access func(tables) error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.tree == nil || generation != d.generation {
		return errNotCaughtUp
	}
	err := d.view(access)
	if errors.Is(err, errCorrupt) {
		return errNotCaughtUp
	}
	return err
}

// view is read for the tracker.
func (d *database) view(access func(tables) error) error {
	return d.recordCorruption(d.tree.View(func(tx *pagetree.Transaction) error { return access(openTables(tx)) }))
}

func (d *database) write(access func(tables) error) error {
	d.changeCount++
	return d.recordCorruption(d.tree.Update(func(tx *pagetree.Transaction) error { return access(openTables(tx)) }))
}

// CheckDatabase verifies the stored states in the directory of a stopped node, and writes nothing. A file that is
// missing, or from an earlier release, passes.
func CheckDatabase(fileSystem vfs.FS, directory string) error {
	path := filepath.Join(directory, databaseName)
	err := pagetree.Check(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) || err != nil && isBoltFile(fileSystem, path) {
		return nil
	}
	return err
}

// isBoltFile recognizes the file of data format 3 by the magic number of bbolt's first page.
func isBoltFile(fileSystem vfs.FS, path string) bool {
	const magicOffset, boltMagic = 16, 0xED0CDAED
	file, err := fileSystem.Open(path)
	if err != nil {
		return false
	}
	defer file.Close() //nolint:errcheck // The file is only read.
	var magic [4]byte
	_, err = file.ReadAt(magic[:], magicOffset)
	return err == nil && binary.LittleEndian.Uint32(magic[:]) == boltMagic
}
