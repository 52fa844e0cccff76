// Package slotfile stores arrays of fixed-size, checksummed slots. The indexes
// of the own chain are built from it.
//
// A slot is a value followed by its CRC-32C, which is seeded with the file's
// seed and the slot's index. Only a slot that was written can be read: zeros,
// the end of the file and another file's slots are all corruption. Slot sizes
// divide the 512-byte sector, so a power loss leaves each slot either old or new.
package slotfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/base/yield"
)

// ErrCorrupt reports a slot that fails its checksum or is missing.
var ErrCorrupt = errors.New("index is corrupt")

// IsZero reports whether every byte of data is zero.
func IsZero(data []byte) bool {
	return len(data) == 0 || data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1])
}

// Layout describes the slots of one file.
type Layout struct {
	SlotBytes int
	// Seed distinguishes the file from others with the same slot size.
	Seed uint32
}

// OpenFunc is the method of a vfs.FS that opens a File: Open, OpenReadWrite or Create.
type OpenFunc func(path string) (vfs.File, error)

// File is an array of slots on disk. Slot 0 holds the stamp of the last Sync.
// Reads may run concurrently with one writer.
type File struct {
	Layout
	path string
	file vfs.File
	// writeMutex lets a reader that saw a half-written slot wait for the write.
	writeMutex sync.Mutex
}

// Open opens the file at path. If that creates it, the caller syncs its directory.
func Open(open OpenFunc, path string, layout Layout) (*File, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return &File{Layout: layout, path: path, file: file}, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// CheckPath fails if the file was deleted or replaced. It is safe for concurrent use.
func (f *File) CheckPath(fs vfs.FS) error { return vfs.CheckPath(fs, f.path, f.file) }

// Read fills slots with consecutive slots from index first and verifies them.
func (f *File) Read(first uint64, slots []byte) error {
	err := f.readOnce(first, slots)
	if errors.Is(err, ErrCorrupt) {
		f.writeMutex.Lock()
		defer f.writeMutex.Unlock()
		return f.readOnce(first, slots)
	}
	return err
}

func (f *File) readOnce(first uint64, slots []byte) error {
	count, err := f.file.ReadAt(slots, int64(first)*int64(f.SlotBytes))
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read slot %d of %s: %w", first, f.path, err)
	}
	if count < len(slots) {
		return fmt.Errorf("%w: %s ends before slot %d", ErrCorrupt, f.path, first+uint64(count/f.SlotBytes))
	}
	for index := first; len(slots) > 0; index++ {
		if !f.isIntact(index, slots[:f.SlotBytes]) {
			return fmt.Errorf("%w: slot %d of %s fails its checksum", ErrCorrupt, index, f.path)
		}
		slots = slots[f.SlotBytes:]
	}
	return nil
}

// Write sets the checksums in slots and writes them from index first.
func (f *File) Write(first uint64, slots []byte) error {
	f.setChecksums(first, slots)
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if _, err := f.file.WriteAt(slots, int64(first)*int64(f.SlotBytes)); err != nil {
		return fmt.Errorf("write slot %d of %s: %w", first, f.path, err)
	}
	return nil
}

// Fill writes a copy of slot to each index from first to end, exclusive.
func (f *File) Fill(first, end uint64, slot []byte) error {
	for first < end {
		count := min(end-first, uint64(chunkBytes/f.SlotBytes))
		if err := f.Write(first, bytes.Repeat(slot, int(count))); err != nil {
			return err
		}
		first += count
	}
	return nil
}

// EncodeFile returns the contents of a new file after Write(first, slots) and Sync(stamp).
func (l Layout) EncodeFile(stamp, first uint64, slots []byte) []byte {
	contents := make([]byte, int(first)*l.SlotBytes+len(slots))
	binary.LittleEndian.PutUint64(contents, stamp)
	l.setChecksums(0, contents[:l.SlotBytes])
	l.setChecksums(first, slots)
	copy(contents[int(first)*l.SlotBytes:], slots)
	return contents
}

func (l Layout) setChecksums(first uint64, slots []byte) {
	for index := first; len(slots) > 0; index++ {
		binary.LittleEndian.PutUint32(slots[l.SlotBytes-checksum.Size:], l.computeChecksum(index, slots))
		slots = slots[l.SlotBytes:]
	}
}

func (l Layout) computeChecksum(index uint64, slot []byte) uint32 {
	return checksum.ComputeSeeded(l.Seed^uint32(index), slot[:l.SlotBytes-checksum.Size])
}

// isIntact refuses zeros explicitly, because for one seed in 2^32 their checksum is zero too.
func (l Layout) isIntact(index uint64, slot []byte) bool {
	stored := binary.LittleEndian.Uint32(slot[l.SlotBytes-checksum.Size:])
	return stored == l.computeChecksum(index, slot) && !IsZero(slot)
}

// Sync records stamp and makes all writes durable.
func (f *File) Sync(stamp uint64) error {
	slot := make([]byte, f.SlotBytes)
	binary.LittleEndian.PutUint64(slot, stamp)
	if err := f.Write(0, slot); err != nil {
		return err
	}
	if err := f.file.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", f.path, err)
	}
	return nil
}

// CheckStamp fails with ErrCorrupt unless the stamp of the last Sync is within
// the bounds. That detects a restore that mixed files of different ages.
func (f *File) CheckStamp(minimum, maximum uint64) error {
	slot := make([]byte, f.SlotBytes)
	if err := f.Read(0, slot); err != nil {
		return err
	}
	if stamp := binary.LittleEndian.Uint64(slot); stamp < minimum || stamp > maximum {
		return fmt.Errorf("%w: %s has stamp %d, expected %d to %d", ErrCorrupt, f.path, stamp, minimum, maximum)
	}
	return nil
}

// Verify checks the slots from first to end, exclusive.
func (f *File) Verify(first, end uint64) error {
	chunkSlots := min(end-min(first, end), uint64(chunkBytes/f.SlotBytes))
	slots := make([]byte, int(chunkSlots)*f.SlotBytes)
	for ; first < end; first += chunkSlots {
		yield.ToPoller()
		if err := f.Read(first, slots[:int(min(end-first, chunkSlots))*f.SlotBytes]); err != nil {
			return err
		}
	}
	return nil
}
