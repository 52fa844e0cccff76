// Package slotfile stores arrays of fixed-size, checksummed slots. The indexes
// of the own chain are built from it.
//
// A slot is a value followed by the CRC-32C of that value and the slot's index.
// A slot of zeros is unused. Slot sizes divide the 512-byte sector, so a power
// loss leaves each slot either old or new.
package slotfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// ChecksumBytes is the part of a slot that its value cannot use.
const ChecksumBytes = 4

// ErrCorrupt reports a slot that fails its checksum or is missing.
var ErrCorrupt = errors.New("index is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// IsZero reports whether every byte of data is zero.
func IsZero(data []byte) bool {
	return len(data) == 0 || data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1])
}

// File is an array of slots on disk. Slot 0 holds the stamp of the last Sync.
// Reads may run concurrently with one writer.
type File struct {
	path      string
	file      vfs.File
	slotBytes int
	// writeMutex lets a reader that saw a half-written slot wait for the write.
	writeMutex sync.Mutex
}

// Open opens or creates the file at path. The caller syncs its directory.
func Open(fs vfs.FS, path string, slotBytes int) (*File, error) {
	file, err := fs.OpenReadWrite(path)
	if err != nil {
		return nil, err
	}
	return &File{path: path, file: file, slotBytes: slotBytes}, nil
}

// OpenReadOnly opens an existing file for Read.
func OpenReadOnly(fs vfs.FS, path string, slotBytes int) (*File, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	return &File{path: path, file: file, slotBytes: slotBytes}, nil
}

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// Read fills slots with consecutive slots from index first and verifies them.
// Slots beyond the end of the file are unused.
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
	count, err := f.file.ReadAt(slots, int64(first)*int64(f.slotBytes))
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read slot %d of %s: %w", first, f.path, err)
	}
	clear(slots[count:])
	for index := first; len(slots) > 0; index, slots = index+1, slots[f.slotBytes:] {
		slot := slots[:f.slotBytes]
		if !IsZero(slot) && binary.LittleEndian.Uint32(slot[len(slot)-ChecksumBytes:]) != computeSlotChecksum(index, slot) {
			return fmt.Errorf("%w: slot %d of %s fails its checksum", ErrCorrupt, index, f.path)
		}
	}
	return nil
}

// ReadUsed is Read for slots that must all be in use.
func (f *File) ReadUsed(first uint64, slots []byte) error {
	if err := f.Read(first, slots); err != nil {
		return err
	}
	for index := first; len(slots) > 0; index, slots = index+1, slots[f.slotBytes:] {
		if IsZero(slots[:f.slotBytes]) {
			return fmt.Errorf("%w: slot %d of %s is missing", ErrCorrupt, index, f.path)
		}
	}
	return nil
}

// Write sets the checksums in slots and writes them from index first.
func (f *File) Write(first uint64, slots []byte) error {
	setChecksums(first, slots, f.slotBytes)
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if _, err := f.file.WriteAt(slots, int64(first)*int64(f.slotBytes)); err != nil {
		return fmt.Errorf("write slot %d of %s: %w", first, f.path, err)
	}
	return nil
}

// EncodeFile returns the contents of a new file after Write(first, slots) and Sync(stamp).
func EncodeFile(slotBytes int, stamp, first uint64, slots []byte) []byte {
	contents := make([]byte, int(first)*slotBytes)
	binary.LittleEndian.PutUint64(contents, stamp)
	setChecksums(0, contents[:slotBytes], slotBytes)
	setChecksums(first, slots, slotBytes)
	return append(contents, slots...)
}

func setChecksums(first uint64, slots []byte, slotBytes int) {
	for index := first; len(slots) > 0; index, slots = index+1, slots[slotBytes:] {
		binary.LittleEndian.PutUint32(slots[slotBytes-ChecksumBytes:], computeSlotChecksum(index, slots[:slotBytes]))
	}
}

func computeSlotChecksum(index uint64, slot []byte) uint32 {
	return crc32.Update(uint32(index), castagnoli, slot[:len(slot)-ChecksumBytes])
}

// Sync records stamp and makes all writes durable.
func (f *File) Sync(stamp uint64) error {
	slot := make([]byte, f.slotBytes)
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
	slot := make([]byte, f.slotBytes)
	if err := f.Read(0, slot); err != nil {
		return err
	}
	if stamp := binary.LittleEndian.Uint64(slot); stamp < minimum || stamp > maximum {
		return fmt.Errorf("%w: %s has stamp %d, expected %d to %d", ErrCorrupt, f.path, stamp, minimum, maximum)
	}
	return nil
}

// Verify checks every slot of the file.
func (f *File) Verify() error {
	info, err := f.file.Stat()
	if err != nil {
		return fmt.Errorf("stat %s: %w", f.path, err)
	}
	slots := make([]byte, min(chunkBytes, int(info.Size())/f.slotBytes*f.slotBytes+f.slotBytes))
	for offset := int64(0); offset < info.Size() && err == nil; offset += int64(len(slots)) {
		err = f.Read(uint64(offset)/uint64(f.slotBytes), slots)
	}
	return err
}
