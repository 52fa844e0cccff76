package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/lru"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// Every file starts with this header, whose layout is the same in all versions:
//
//	magic (8) | format version (4) | network ID (32) | CRC-32C (4)
//
// Fixed-width integers are little-endian, except for times.
const (
	formatVersion = 2
	// oldestFormatVersion is still read. Its files are a subset, except that a sealed segment keeps its journal.
	oldestFormatVersion = 1
	fileHeaderBytes     = 48
	checksumBytes       = 4

	temporarySuffix = ".tmp"
	maxOpenFiles    = 64
)

type fileKind uint8

const (
	logFile fileKind = iota
	journalFile
	indexFile
	manifestFile
	packFile
	// floorFile belongs to no segment.
	floorFile
)

var segmentFileKinds = []fileKind{logFile, journalFile, indexFile, manifestFile, packFile}

// A manifest's name does not start with its segment's number, so that deleting a segment's files by pattern leaves it.
var fileKinds = [...]struct{ prefix, suffix, magic string }{
	logFile:      {"", ".log", "lace-log"},
	journalFile:  {"", ".journal", "lace-jnl"},
	indexFile:    {"", ".index", "lace-idx"},
	manifestFile: {"manifest-", "", "lace-man"},
	packFile:     {"", ".pack", "lace-log"},
	floorFile:    {magic: "lace-flr"},
}

// appendChecksum appends the checksum of dst[start:].
func appendChecksum(dst []byte, start int, seed uint32) []byte {
	return binary.LittleEndian.AppendUint32(dst, checksum.ComputeSeeded(seed, dst[start:]))
}

// stripChecksum verifies and removes the checksum at the end of data.
func stripChecksum(data []byte, seed uint32) ([]byte, bool) {
	end := len(data) - checksumBytes
	if end < 0 || binary.LittleEndian.Uint32(data[end:]) != checksum.ComputeSeeded(seed, data[:end]) {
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
	if id.kind == floorFile {
		return floorName
	}
	return fmt.Sprintf("%s%08d%s", fileKinds[id.kind].prefix, id.segment, fileKinds[id.kind].suffix)
}

func parseFileName(name string) (fileID, bool) {
	for _, kind := range segmentFileKinds {
		format := fileKinds[kind]
		digits := strings.TrimSuffix(strings.TrimPrefix(name, format.prefix), format.suffix)
		number, err := strconv.ParseUint(digits, 10, 32)
		id := fileID{uint32(number), kind}
		if err == nil && number > 0 && id.String() == name {
			return id, true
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

// fileSet is a store's directories, with a bounded cache of read handles.
type fileSet struct {
	fs vfs.FS
	// A file in directory hides one of the same name in archiveDirectory, which may be empty.
	directory, archiveDirectory string
	networkID                   block.Hash
	// lastArchived is the last segment whose log has left directory. Earlier ones can be back, after a rewrite.
	lastArchived atomic.Uint32
	chunks       chunkCache
	// floor is nil while all segments are local. It changes under Store.rebuildMu and Store.mu.
	floor atomic.Pointer[floor]

	mu      sync.Mutex
	handles *lru.Cache[handleKey, *readHandle]
	// dropCount counts the calls of dropHandle.
	dropCount uint64
	isClosed  bool
}

// readHandle is closed when the cache and all readers have released it.
type readHandle struct {
	file           vfs.File
	directory      string
	referenceCount int
}

func (h *readHandle) release() {
	h.referenceCount--
	if h.referenceCount == 0 {
		_ = h.file.Close() // a read-only handle has no data to lose
	}
}

func newFileSet(options *Options) *fileSet {
	return &fileSet{
		fs: options.FS, directory: options.Directory, archiveDirectory: options.ArchiveDirectory,
		networkID: options.NetworkID, handles: lru.New[handleKey](maxOpenFiles, (*readHandle).release),
		chunks: chunkCache{cache: lru.New[chunkKey, []byte](chunkCacheBytes, nil)},
	}
}

func (f *fileSet) getPath(id fileID) string { return filepath.Join(f.directory, id.String()) }

// open returns a file for reading, and its directory.
func (f *fileSet) open(id fileID) (file vfs.File, directory string, err error) {
	file, err = f.openIn(f.directory, id)
	if !errors.Is(err, fs.ErrNotExist) || len(f.listDirectories(id)) == 1 {
		return file, f.directory, err
	}
	file, err = f.openIn(f.archiveDirectory, id)
	return file, f.archiveDirectory, err
}

func (f *fileSet) openIn(directory string, id fileID) (vfs.File, error) {
	path := filepath.Join(directory, id.String())
	file, err := f.fs.Open(path)
	if !errors.Is(err, fs.ErrNotExist) || id.kind != logFile {
		return file, err
	}
	file, err = f.fs.Open(filepath.Join(directory, fileID{id.segment, packFile}.String()))
	if errors.Is(err, fs.ErrNotExist) {
		return f.fs.Open(path) // Unpack may have just replaced the pack
	} else if err != nil {
		return nil, err
	}
	return f.openPackedLog(file, id.segment)
}

func (f *fileSet) appendHeader(dst []byte, kind fileKind) []byte {
	start := len(dst)
	dst = append(dst, fileKinds[kind].magic...)
	dst = binary.LittleEndian.AppendUint32(dst, formatVersion)
	dst = append(dst, f.networkID[:]...)
	return appendChecksum(dst, start, 0)
}

func getFormatVersion(header []byte) uint32 { return binary.LittleEndian.Uint32(header[8:]) }

// checkHeader returns ErrCorrupt if data does not start with an intact header,
// and ErrIncompatible if an intact header has another version or network.
func (f *fileSet) checkHeader(id fileID, data []byte) error {
	header, ok := stripChecksum(data[:min(len(data), fileHeaderBytes)], 0)
	if !ok || len(data) < fileHeaderBytes || string(header[:8]) != fileKinds[id.kind].magic {
		return fmt.Errorf("header of %s: %w", id, ErrCorrupt)
	}
	if version := getFormatVersion(header); version < oldestFormatVersion || version > formatVersion {
		return fmt.Errorf("%w: %s has format version %d, and this build reads versions %d to %d",
			ErrIncompatible, id, version, oldestFormatVersion, formatVersion)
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
	if handle, isCached := f.handles.Get(key); isCached {
		handle.referenceCount++
		return handle, nil
	}
	dropCount := f.dropCount
	f.mu.Unlock() // a slow archive must not delay the readers of other files
	file, directory, err := f.open(key.id)
	if err = f.classifyError(directory, err); err == nil && key.pattern == randomAccess {
		vfs.DisableReadahead(file)
	}
	f.mu.Lock()
	if err != nil {
		return nil, err
	}
	handle := &readHandle{file: file, directory: directory, referenceCount: 1}
	if _, isCached := f.handles.Get(key); !isCached && !f.isClosed && dropCount == f.dropCount {
		handle.referenceCount++
		f.handles.Put(key, handle, 1)
	}
	return handle, nil
}

func (f *fileSet) releaseHandle(handle *readHandle) {
	f.mu.Lock()
	defer f.mu.Unlock()
	handle.release()
}

// readAt fills dst. Bytes past the end of the file, or of a missing file, read
// as zeros and so fail their checksum like any other loss.
func (f *fileSet) readAt(id fileID, dst []byte, offset int64, pattern accessPattern) error {
	isStale, err := f.readThroughHandle(id, dst, offset, pattern)
	if isStale {
		_, err = f.readThroughHandle(id, dst, offset, pattern)
	}
	return err
}

// readThroughHandle drops a handle that fails, and reports that: it stays dead if its volume is mounted again.
func (f *fileSet) readThroughHandle(
	id fileID,
	dst []byte,
	offset int64,
	pattern accessPattern,
) (isStale bool, _ error) {
	handle, err := f.acquireHandle(handleKey{id, pattern})
	if errors.Is(err, fs.ErrNotExist) {
		clear(dst)
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("open %s: %w", id, err)
	}
	count, err := handle.file.ReadAt(dst, offset)
	f.releaseHandle(handle)
	if err != nil && !errors.Is(err, io.EOF) {
		f.dropHandle(id)
		err = f.classifyError(handle.directory, err)
		return true, fmt.Errorf("read %d bytes of %s at offset %d: %w", len(dst), id, offset, err)
	}
	clear(dst[count:])
	return false, nil
}

// readAll returns a file's content, which is empty if the file is missing. It bypasses the cached handles, which
// would hide that the file was deleted or replaced.
func (f *fileSet) readAll(id fileID) ([]byte, error) {
	file, directory, err := f.open(id)
	data, err := readAndClose(file, err)
	err = f.classifyError(directory, err)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", id, err)
	}
	return data, nil
}

func readAndClose(file vfs.File, openErr error) (data []byte, err error) {
	if openErr != nil {
		return nil, openErr
	}
	info, err := file.Stat()
	if err == nil {
		data = make([]byte, info.Size())
		_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), data)
	}
	return data, errors.Join(err, file.Close())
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
		err = writeAndClose(file, data)
	}
	if err == nil {
		err = f.fs.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		_ = f.fs.Remove(path + temporarySuffix) // it may hold the last free bytes; otherwise the next Open removes it
		return fmt.Errorf("write %s: %w", id, err)
	}
	f.dropHandle(id)
	return nil
}

// rewrite is replace for data that is a prefix of the file, apart from damage. On a disk without space for a copy it
// writes data in place, and zeros over the rest.
func (f *fileSet) rewrite(id fileID, data []byte) error {
	err := f.replace(id, data)
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	info, statErr := f.fs.Stat(f.getPath(id))
	if statErr != nil {
		return err
	}
	file, err := f.openForWriting(id)
	if err == nil {
		err = writeAndClose(file, slices.Concat(data, make([]byte, max(int(info.Size())-len(data), 0))))
	}
	if err != nil {
		return fmt.Errorf("write %s in place: %w", id, err)
	}
	return nil
}

func writeAndClose(file vfs.File, data []byte) error {
	_, err := file.WriteAt(data, 0)
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (f *fileSet) remove(id fileID) error {
	defer f.dropHandle(id)
	for _, directory := range slices.Backward(f.listDirectories(id)) {
		err := f.fs.Remove(filepath.Join(directory, id.String()))
		if err == nil && directory == f.archiveDirectory {
			err = durable.SyncDirectory(f.fs, directory)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("remove %s: %w", id, err)
		}
	}
	return nil
}

func (f *fileSet) createDirectory(directory string) error {
	if err := f.fs.MkdirAll(directory, 0o750); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	return durable.SyncDirectory(f.fs, filepath.Dir(directory))
}

func (f *fileSet) syncDirectory() error { return durable.SyncDirectory(f.fs, f.directory) }

func (f *fileSet) dropHandle(id fileID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dropCount++
	f.handles.Remove(handleKey{id, sequentialAccess})
	f.handles.Remove(handleKey{id, randomAccess})
}

func (f *fileSet) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isClosed = true
	f.handles.RemoveAll()
}
