package refindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	checksumSize = 4
	// readAheadPages is how much of a file a sequential reader holds.
	readAheadPages = 16
)

var errIndexCorrupt = errors.New("index is corrupt")

// entry is one key of one block. Entries are sorted by key, then by ordinal.
type entry struct {
	key Key
	// ordinal numbers the entries of the log in causal order.
	ordinal uint64
	// source has a zero hash if it is on its creator's main branch, where the store can supply it.
	source block.ID
}

// hasSourceHash compares words, because a comparison of arrays calls the runtime.
func (e *entry) hasSourceHash() bool {
	hash, order := e.source.Hash[:], binary.LittleEndian
	return order.Uint64(hash)|order.Uint64(hash[8:])|order.Uint64(hash[16:])|order.Uint64(hash[24:]) != 0
}

func (e *entry) precedes(other *entry) bool {
	order := e.key.compare(&other.key)
	return order < 0 || order == 0 && e.ordinal < other.ordinal
}

func appendChecksum(data []byte, seed uint32) []byte {
	return binary.BigEndian.AppendUint32(data, checksum.ComputeSeeded(seed, data))
}

func hasValidChecksum(data []byte, seed uint32) bool {
	size := len(data) - checksumSize
	return size >= 0 && checksum.ComputeSeeded(seed, data[:size]) == binary.BigEndian.Uint32(data[size:])
}

// directory is where an index keeps its files.
type directory struct {
	fs   vfs.FS
	path string
	// generation is random, and changes whenever the index is rebuilt.
	generation uint64
}

func (d directory) getPath(name string) string { return filepath.Join(d.path, name) }

// sortedFile is an immutable file of the sorted entries with ordinals from first up to end. It is never empty.
type sortedFile struct {
	directory  directory
	file       vfs.File
	first, end uint64
	// summary is nil until it is built again, if it was missing or corrupt. It belongs to the table's mutex.
	summary *summary
}

func (f *sortedFile) getName() string        { return fmt.Sprintf("%d-%d.entries", f.first, f.end) }
func (f *sortedFile) getSummaryName() string { return fmt.Sprintf("%d-%d.summary", f.first, f.end) }
func (f *sortedFile) countEntries() uint64   { return f.end - f.first }

// getChecksumSeed makes a page invalid in any other position, file or index.
func (f *sortedFile) getChecksumSeed(pageIndex int) uint32 {
	var location [32]byte
	for i, value := range [...]uint64{f.directory.generation, f.first, f.end, uint64(pageIndex)} {
		binary.BigEndian.PutUint64(location[8*i:], value)
	}
	return checksum.Compute(location[:])
}

func (d directory) openSortedFile(first, end uint64) (_ *sortedFile, err error) {
	opened := &sortedFile{directory: d, first: first, end: end}
	if opened.file, err = d.fs.Open(d.getPath(opened.getName())); err != nil {
		return nil, err
	}
	opened.summary = openSummary(opened)
	return opened, nil
}

func (f *sortedFile) close() error { return errors.Join(f.file.Close(), f.closeSummary()) }

func (f *sortedFile) closeSummary() (err error) {
	if f.summary != nil {
		err = f.summary.file.Close()
	}
	f.summary = nil
	return err
}

func (f *sortedFile) remove() error {
	err := f.close()
	for _, name := range []string{f.getName(), f.getSummaryName()} {
		if removalErr := f.directory.fs.Remove(f.directory.getPath(name)); !errors.Is(removalErr, fs.ErrNotExist) {
			err = errors.Join(err, removalErr)
		}
	}
	return err
}

// entryReader reads the consecutive entries of a sortedFile.
type entryReader struct {
	pageDecoder
	file          *sortedFile
	nextPageIndex int
	// unread is the part of buffer that holds the pages from nextPageIndex on.
	buffer, unread []byte
}

func (f *sortedFile) newReader() *entryReader {
	return f.newReaderAt(0, make([]byte, readAheadPages*pageBytes))
}

// newReaderAt reads as many pages at once as buffer holds.
func (f *sortedFile) newReaderAt(pageIndex int, buffer []byte) *entryReader {
	return &entryReader{pageDecoder: pageDecoder{firstOrdinal: f.first}, file: f, nextPageIndex: pageIndex, buffer: buffer}
}

// readNext implements entrySource.
func (r *entryReader) readNext() (*entry, error) {
	if r.remainingCount == 0 {
		if r.isLastPage {
			return nil, nil //nolint:nilnil // The file has ended.
		}
		if err := r.startNextPage(); err != nil {
			return nil, err
		}
	}
	return &r.current, r.decodeNext()
}

func (r *entryReader) startNextPage() error {
	if len(r.unread) < pageBytes {
		count, err := r.file.file.ReadAt(r.buffer, int64(r.nextPageIndex)*pageBytes)
		if count < pageBytes {
			return fmt.Errorf("%w: %w", errIndexCorrupt, errors.Join(io.ErrUnexpectedEOF, err))
		}
		r.unread = r.buffer[:count]
	}
	page, seed := r.unread[:pageBytes], r.file.getChecksumSeed(r.nextPageIndex)
	r.unread, r.nextPageIndex = r.unread[pageBytes:], r.nextPageIndex+1
	return r.start(page, seed)
}

// visit visits the entries from low on whose key is at most high, until visit returns false.
func (f *sortedFile) visit(cache *pageCache, low *entry, high *Key, visit func(*entry) bool) error {
	leaf, _, err := f.summary.findLeaf(cache, low)
	if err != nil {
		return err
	}
	for reader := f.newReaderAt(leaf.getChild(leaf.findChild(low)), cache.entryPage[:]); ; {
		next, err := reader.readNext()
		if next == nil || err != nil || next.key.compare(high) > 0 || !next.precedes(low) && !visit(next) {
			return err
		}
	}
}

// visitKeys visits the entries from firstOrdinal on that have one of keys, which are sorted. A false result of visit
// skips the later entries of that key. It reads only the pages whose filter admits a key, and none twice.
func (f *sortedFile) visitKeys(cache *pageCache, keys []Key, firstOrdinal uint64, visit func(*entry) bool) (err error) {
	var (
		leaf   *summaryNode
		limit  Key
		reader *entryReader
		// next is the entry at which reader has stopped.
		next *entry
	)
	for i := range keys {
		low := entry{key: keys[i], ordinal: firstOrdinal}
		if i > 0 && keys[i] == keys[i-1] {
			continue
		}
		if leaf == nil || low.key.compare(&limit) >= 0 {
			if leaf, limit, err = f.summary.findLeaf(cache, &low); err != nil {
				return err
			}
		}
		// The entries of limit can all be in the next leaf.
		if low.key != limit && !leaf.mayContain(f.summary.hashKey(&low.key)) {
			continue
		}
		if pageIndex := leaf.getChild(leaf.findChild(&low)); reader == nil || pageIndex >= reader.nextPageIndex {
			reader = f.newReaderAt(pageIndex, cache.entryPage[:])
			next, err = reader.readNext()
		}
		for next != nil && err == nil && (next.precedes(&low) || next.key == low.key && visit(next)) {
			next, err = reader.readNext()
		}
		if next == nil || err != nil {
			return err
		}
	}
	return nil
}
