package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// Every file starts with this header, whose layout is the same in all versions:
//
//	magic (8) | format version (4) | network ID (32) | CRC-32C (4)
//
// Fixed-width integers are little-endian, except for times.
const (
	formatVersion   = 1
	fileHeaderBytes = 48
	checksumBytes   = 4

	temporarySuffix = ".tmp"
	maxOpenFiles    = 64
)

type fileKind uint8

const (
	logFile fileKind = iota
	journalFile
	indexFile
)

var fileKinds = [...]struct{ extension, magic string }{
	logFile:     {"log", "lace-log"},
	journalFile: {"journal", "lace-jnl"},
	indexFile:   {"index", "lace-idx"},
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum returns the CRC-32C of data, starting from seed. Seeding with
// the data's location also detects intact data in the wrong location.
func computeChecksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, castagnoli, data)
}

// appendChecksum appends the checksum of dst[start:].
func appendChecksum(dst []byte, start int, seed uint32) []byte {
	return binary.LittleEndian.AppendUint32(dst, computeChecksum(seed, dst[start:]))
}

// stripChecksum verifies and removes the checksum at the end of data.
func stripChecksum(data []byte, seed uint32) ([]byte, bool) {
	end := len(data) - checksumBytes
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != computeChecksum(seed, data[:end]) {
		return nil, false
	}
	return data[:end], true
}

// fileID names one file of a segment. Segments are numbered from 1.
type fileID struct {
	segment uint32
	kind    fileKind
}

func (id fileID) String() string {
	return fmt.Sprintf("%08d.%s", id.segment, fileKinds[id.kind].extension)
}

func parseFileName(name string) (fileID, bool) {
	stem, extension, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(stem, 10, 32)
	if err != nil || number == 0 {
		return fileID{}, false
	}
	for kind := range fileKinds {
		if fileKinds[kind].extension == extension {
			return fileID{uint32(number), fileKind(kind)}, true
		}
	}
	return fileID{}, false
}

// accessPattern selects one of a file's two read handles. The kernel's read-ahead,
// which can be megabytes, serves scans and only delays the lookup of one block.
type accessPattern uint8

const (
	sequentialAccess accessPattern = iota
	randomAccess
)

type handleKey struct {
	id      fileID
	pattern accessPattern
}

// fileSet is a store's directory, with a bounded cache of read handles.
type fileSet struct {
	fs        vfs.FS
	directory string
	networkID block.Hash

	mu       sync.Mutex
	handles  *lruCache[handleKey, *readHandle]
	isClosed bool
}

// readHandle is closed when the cache and all readers have released it.
type readHandle struct {
	file           vfs.File
	referenceCount int
}

func (h *readHandle) release() {
	if h.referenceCount--; h.referenceCount == 0 {
		_ = h.file.Close() // a read-only handle has no data to lose
	}
}

func newFileSet(fileSystem vfs.FS, directory string, networkID block.Hash) *fileSet {
	return &fileSet{
		fs: fileSystem, directory: directory, networkID: networkID,
		handles: newLRUCache[handleKey](maxOpenFiles, (*readHandle).release),
	}
}

func (f *fileSet) getPath(id fileID) string { return filepath.Join(f.directory, id.String()) }

func (f *fileSet) appendHeader(dst []byte, kind fileKind) []byte {
	start := len(dst)
	dst = append(dst, fileKinds[kind].magic...)
	dst = binary.LittleEndian.AppendUint32(dst, formatVersion)
	dst = append(dst, f.networkID[:]...)
	return appendChecksum(dst, start, 0)
}

// checkHeader returns ErrCorrupt if data does not start with an intact header,
// and ErrIncompatible if an intact header has another version or network.
func (f *fileSet) checkHeader(id fileID, data []byte) error {
	header, ok := stripChecksum(data[:min(len(data), fileHeaderBytes)], 0)
	if !ok || len(data) < fileHeaderBytes || string(header[:8]) != fileKinds[id.kind].magic {
		return fmt.Errorf("header of %s: %w", id, ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(header[8:]); version != formatVersion {
		return fmt.Errorf("%w: %s has format version %d, and this build reads version %d",
			ErrIncompatible, id, version, formatVersion)
	}
	if networkID := block.Hash(header[12:]); networkID != f.networkID {
		return fmt.Errorf("%w: %s belongs to network %s, not %s", ErrIncompatible, id, networkID, f.networkID)
	}
	return nil
}

func (f *fileSet) acquireHandle(key handleKey) (*readHandle, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isClosed {
		return nil, ErrClosed
	}
	handle, ok := f.handles.get(key)
	if !ok {
		file, err := f.fs.Open(f.getPath(key.id))
		if err != nil {
			return nil, err
		}
		if key.pattern == randomAccess {
			vfs.DisableReadahead(file)
		}
		handle = &readHandle{file: file, referenceCount: 1}
		f.handles.put(key, handle, 1)
	}
	handle.referenceCount++
	return handle, nil
}

// readAt fills dst. Bytes past the end of the file, or of a missing file, read
// as zeros and so fail their checksum like any other loss.
func (f *fileSet) readAt(id fileID, dst []byte, offset int64, pattern accessPattern) error {
	handle, err := f.acquireHandle(handleKey{id, pattern})
	if errors.Is(err, fs.ErrNotExist) {
		clear(dst)
		return nil
	} else if err != nil {
		return fmt.Errorf("open %s: %w", id, err)
	}
	count, err := handle.file.ReadAt(dst, offset)
	f.mu.Lock()
	handle.release()
	f.mu.Unlock()
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read %d bytes of %s at offset %d: %w", len(dst), id, offset, err)
	}
	clear(dst[count:])
	return nil
}

// readAll returns a file's content, which is empty if the file is missing.
func (f *fileSet) readAll(id fileID) ([]byte, error) {
	info, err := f.fs.Stat(f.getPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("stat %s: %w", id, err)
	}
	data := make([]byte, info.Size())
	return data, f.readAt(id, data, 0, sequentialAccess)
}

func (f *fileSet) create(id fileID) (vfs.File, error) { return f.createFile(f.getPath(id)) }

// createFile returns an empty file in a new inode. It reopens the file because
// vfs supports WriteAt only after OpenReadWrite.
func (f *fileSet) createFile(path string) (vfs.File, error) {
	file, err := f.fs.Create(path)
	if err == nil {
		err = file.Close()
	}
	if err != nil {
		return nil, err
	}
	return f.fs.OpenReadWrite(path)
}

func (f *fileSet) openForWriting(id fileID) (vfs.File, error) {
	return f.fs.OpenReadWrite(f.getPath(id))
}

// replace gives a file new content atomically, in a new inode, so hard links to
// the old content are unaffected. The rename is durable after syncDirectory.
func (f *fileSet) replace(id fileID, data []byte) error {
	path := f.getPath(id)
	file, err := f.createFile(path + temporarySuffix)
	if err == nil {
		err = writeAndClose(file, data, 0)
	}
	if err == nil {
		err = f.fs.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", id, err)
	}
	f.dropHandle(id)
	return nil
}

// overwrite durably writes data into an existing or missing file.
func (f *fileSet) overwrite(id fileID, data []byte, offset int64) error {
	file, err := f.openForWriting(id)
	if err == nil {
		err = writeAndClose(file, data, offset)
	}
	if err != nil {
		return fmt.Errorf("write %s at offset %d: %w", id, offset, err)
	}
	f.dropHandle(id)
	return f.syncDirectory()
}

func writeAndClose(file vfs.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (f *fileSet) remove(id fileID) error {
	f.dropHandle(id)
	if err := f.fs.Remove(f.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", id, err)
	}
	return nil
}

// createDirectory durably creates the store's directory.
func (f *fileSet) createDirectory() error {
	if err := f.fs.MkdirAll(f.directory, 0o750); err != nil {
		return fmt.Errorf("create directory %s: %w", f.directory, err)
	}
	return durable.SyncDirectory(f.fs, filepath.Dir(f.directory))
}

func (f *fileSet) syncDirectory() error { return durable.SyncDirectory(f.fs, f.directory) }

func (f *fileSet) dropHandle(id fileID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.handles.remove(handleKey{id, sequentialAccess})
	f.handles.remove(handleKey{id, randomAccess})
}

func (f *fileSet) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isClosed = true
	f.handles.removeAll()
}
