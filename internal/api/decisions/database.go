package decisions

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
)

const (
	databaseName = "states.db"
	// growthBytes is what the file grows by. A scrub reads that much beyond the last page.
	growthBytes = 4 << 20
)

var errCorrupt = errors.New("stored decision states are corrupt")

// database is the file of the stored states. It is safe for concurrent use.
type database struct {
	directory string
	// isCorrupt tells the tracker to rebuild the file.
	isCorrupt atomic.Bool
	// generation counts the calls of open. Revisions of different generations are unrelated.
	generation atomic.Uint64

	// mutex excludes transactions while the file is replaced or scrubbed.
	mutex sync.RWMutex
	bolt  *bbolt.DB
}

// detectCorruption calls access. bbolt has no page checksums, and panics or faults on a corrupt page.
func (d *database) detectCorruption(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errCorrupt, cause)
		}
		if errors.Is(err, errCorrupt) {
			d.isCorrupt.Store(true)
		}
	}()
	return access()
}

// open opens the file, or an empty one in place of a corrupt one.
func (d *database) open() error {
	_ = d.close() // every transaction is already synced
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.generation.Add(1)
	path := filepath.Join(d.directory, databaseName)
	// A directory without the file can hold the checkpoints of format 2.
	if _, err := os.Stat(path); d.isCorrupt.Swap(false) || errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(os.RemoveAll(d.directory), os.MkdirAll(d.directory, 0o700)); err != nil {
			return err
		}
	}
	return d.detectCorruption(func() (err error) {
		options := &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType}
		if d.bolt, err = bbolt.Open(path, 0o600, options); err != nil {
			return fmt.Errorf("%w: %w", errCorrupt, err)
		}
		d.bolt.AllocSize = growthBytes
		return d.bolt.Update(createTables)
	})
}

func (d *database) close() (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bolt != nil {
		err, d.bolt = d.bolt.Close(), nil
	}
	return err
}

func (d *database) read(access func(tables) error) error {
	err := d.runTransaction((*bbolt.DB).View, access)
	if errors.Is(err, errCorrupt) {
		return errNotCaughtUp
	}
	return err
}

func (d *database) write(access func(tables) error) error {
	return d.runTransaction((*bbolt.DB).Update, access)
}

func (d *database) runTransaction(run func(*bbolt.DB, func(*bbolt.Tx) error) error, access func(tables) error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.bolt == nil {
		return errNotCaughtUp
	}
	return d.detectCorruption(func() error {
		return run(d.bolt, func(tx *bbolt.Tx) error { return access(openTables(tx)) })
	})
}

// scrub overwrites the unused pages. bbolt writes only whole, newly encoded pages, so no other page holds a deleted row.
func (d *database) scrub() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := os.OpenFile(d.bolt.Path(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	err = d.detectCorruption(func() error {
		return d.bolt.View(func(tx *bbolt.Tx) error { return zeroUnusedPages(tx, file) })
	})
	return errors.Join(err, file.Sync(), file.Close())
}

func zeroUnusedPages(tx *bbolt.Tx, file *os.File) error {
	pageBytes := int64(tx.DB().Info().PageSize)
	unused, err := readFreePages(tx, file, pageBytes)
	if err != nil {
		return fmt.Errorf("%w: freelist: %w", errCorrupt, err)
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// A transaction that a crash has interrupted can have written beyond the last page.
	for id := tx.Size() / pageBytes; id < info.Size()/pageBytes; id++ {
		unused = append(unused, id)
	}
	page, zeros := make([]byte, pageBytes), make([]byte, pageBytes)
	for i := 0; i < len(unused) && err == nil; i++ {
		if _, err = file.ReadAt(page, unused[i]*pageBytes); err == nil && !bytes.Equal(page, zeros) {
			_, err = file.WriteAt(zeros, unused[i]*pageBytes)
		}
	}
	return err
}

// readFreePages decodes the freelist of bbolt's file format 2, because its API finds free pages only by
// visiting all pages. The API confirms each one.
func readFreePages(tx *bbolt.Tx, file *os.File, pageBytes int64) ([]int64, error) {
	const (
		countOffset    = 10
		headerBytes    = 16
		freelistOffset = headerBytes + 32
	)
	readAt := func(offset int64, value any) error {
		return binary.Read(io.NewSectionReader(file, offset, tx.Size()), binary.NativeEndian, value)
	}
	checkType := func(id int64, expected string) error {
		if page, err := tx.Page(int(id)); err != nil || page == nil || page.Type != expected {
			return errors.Join(err, fmt.Errorf("page %d is not of type %s", id, expected))
		}
		return nil
	}
	var listID int64
	var shortCount uint16
	err := readAt(int64(tx.ID()%2)*pageBytes+freelistOffset, &listID)
	err = errors.Join(err, checkType(listID, "freelist"), readAt(listID*pageBytes+countOffset, &shortCount))
	offset, count := listID*pageBytes+headerBytes, uint64(shortCount)
	if shortCount == math.MaxUint16 {
		err = errors.Join(err, readAt(offset, &count))
		offset += int64(binary.Size(count))
	}
	ids := make([]int64, min(count, uint64(tx.Size()/pageBytes)))
	err = errors.Join(err, readAt(offset, ids))
	for i := 0; i < len(ids) && err == nil; i++ {
		err = checkType(ids[i], "free")
	}
	return ids, err
}
