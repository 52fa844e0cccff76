package refindex

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"path/filepath"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	checksumSize = 4
	// syncStepPages (1 MiB) bounds the unsynced part of a file, whose fsync delays those of the logs.
	syncStepPages = 256
	// cachedSearchDepth lets a lookup in a file of up to 32 MiB read one page, for under 1 MiB of memory.
	cachedSearchDepth = 13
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

func (e *entry) hasSourceHash() bool { return e.source.Hash != block.Hash{} }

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

	// The remaining fields belong to queries, which the table's owner serializes.
	pageCount int
	// fences caches the first entry of the pages that most searches probe.
	fences map[int]fence
	page   [pageBytes]byte
}

type fence struct {
	key     Key
	ordinal uint64
}

func (f *sortedFile) getName() string { return fmt.Sprintf("%d-%d.entries", f.first, f.end) }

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
	opened.file, err = d.fs.Open(d.getPath(opened.getName()))
	return opened, err
}

// createSortedFile writes and syncs a file of entries, which are sorted.
func (d directory) createSortedFile(first, end uint64, entries iter.Seq2[*entry, error]) (_ *sortedFile, err error) {
	created := &sortedFile{directory: d, first: first, end: end}
	created.file, err = d.fs.Create(d.getPath(created.getName()))
	if err != nil {
		return nil, err
	}
	if err := created.writeEntries(entries); err != nil {
		return nil, errors.Join(err, created.remove())
	}
	return created, nil
}

func (f *sortedFile) writeEntries(entries iter.Seq2[*entry, error]) error {
	page, writer, pageCount := pageEncoder{firstOrdinal: f.first}, bufio.NewWriterSize(f.file, 64<<10), 0
	writePage := func(isLast bool) error {
		_, err := writer.Write(page.finish(isLast, f.getChecksumSeed(pageCount)))
		pageCount++
		if err == nil && (isLast || pageCount%syncStepPages == 0) {
			err = errors.Join(writer.Flush(), f.file.Sync())
		}
		return err
	}
	for next, err := range entries {
		for err == nil && !page.add(next) {
			err = writePage(false)
		}
		if err != nil {
			return err
		}
	}
	return writePage(true)
}

func (f *sortedFile) remove() error {
	return errors.Join(f.file.Close(), f.directory.fs.Remove(f.directory.getPath(f.getName())))
}

// entryReader reads consecutive entries of a sortedFile.
type entryReader struct {
	source     io.Reader
	file       *sortedFile
	pageIndex  int // of the next page
	page       [pageBytes]byte
	isLastPage bool
	entries    []entry // of the page
	nextIndex  int
	current    *entry
	err        error
}

func (f *sortedFile) newReader() *entryReader {
	return &entryReader{source: bufio.NewReaderSize(io.NewSectionReader(f.file, 0, math.MaxInt64), 64<<10), file: f}
}

// advance points current to the next entry. It returns false at the end, or after setting err.
func (r *entryReader) advance() bool {
	if r.nextIndex == len(r.entries) {
		if r.isLastPage {
			return false
		}
		if _, err := io.ReadFull(r.source, r.page[:]); err != nil {
			r.err = fmt.Errorf("%w: %w", errIndexCorrupt, err)
			return false
		}
		seed := r.file.getChecksumSeed(r.pageIndex)
		r.nextIndex, r.pageIndex = 0, r.pageIndex+1
		r.entries = r.entries[:0]
		r.isLastPage, r.err = decodePage(r.page[:], r.file.first, seed, func(e *entry) bool {
			r.entries = append(r.entries, *e)
			return true
		})
		if r.err != nil {
			return false
		}
	}
	r.current = &r.entries[r.nextIndex]
	r.nextIndex++
	return true
}

// visit visits the entries from low on whose key is at most high, until visit returns false.
func (f *sortedFile) visit(low *entry, high *Key, visit func(*entry) bool) error {
	pageIndex, _, err := f.findPage(low)
	for isDone := false; err == nil && !isDone; pageIndex++ {
		var isLast bool
		isLast, err = f.visitPage(pageIndex, func(e *entry) bool {
			isDone = e.key.compare(high) > 0 || !e.precedes(low) && !visit(e)
			return !isDone
		})
		isDone = isDone || isLast
	}
	return err
}

// visitKeys visits the entries from firstOrdinal on that have one of keys, which are sorted. A false result of visit
// skips the later entries of that key. It decodes no page twice.
func (f *sortedFile) visitKeys(keys []Key, firstOrdinal uint64, visit func(*entry) bool) error {
	for nextPage := 0; len(keys) > 0; {
		pageIndex, limit, err := f.findPage(&entry{key: keys[0], ordinal: firstOrdinal})
		if err != nil {
			return err
		}
		if pageIndex < nextPage {
			pageIndex, limit = nextPage, maxKey
		}
		isLast, err := f.visitPage(pageIndex, func(e *entry) bool {
			for len(keys) > 0 && keys[0].compare(&e.key) < 0 {
				keys = keys[1:]
			}
			if len(keys) > 0 && keys[0] == e.key && e.ordinal >= firstOrdinal && !visit(e) {
				for len(keys) > 0 && keys[0] == e.key {
					keys = keys[1:]
				}
			}
			return len(keys) > 0 && keys[0].compare(&limit) <= 0
		})
		if isLast || err != nil {
			return err
		}
		nextPage = pageIndex + 1
	}
	return nil
}

// findPage returns the last page that starts before low, or else the first page. No key of that page exceeds limit.
func (f *sortedFile) findPage(low *entry) (pageIndex int, limit Key, _ error) {
	limit = maxKey
	if f.fences == nil {
		info, err := f.file.Stat()
		if err != nil {
			return 0, limit, err
		}
		f.pageCount, f.fences = int(info.Size()/pageBytes), map[int]fence{}
	}
	first, end := 0, f.pageCount
	for depth := 0; end-first > 1; depth++ {
		middle := (first + end) / 2
		start, isCached := f.fences[middle]
		if !isCached {
			_, err := f.visitPage(middle, func(e *entry) bool {
				start = fence{e.key, e.ordinal}
				return false
			})
			if err != nil {
				return 0, limit, err
			}
			if depth < cachedSearchDepth {
				f.fences[middle] = start
			}
		}
		if (&entry{key: start.key, ordinal: start.ordinal}).precedes(low) {
			first = middle
		} else {
			end, limit = middle, start.key
		}
	}
	return first, limit, nil
}

func (f *sortedFile) visitPage(pageIndex int, visit func(*entry) bool) (isLast bool, err error) {
	if count, err := f.file.ReadAt(f.page[:], int64(pageIndex)*pageBytes); count < pageBytes {
		return false, fmt.Errorf("%w: %w", errIndexCorrupt, err)
	}
	return decodePage(f.page[:], f.first, f.getChecksumSeed(pageIndex), visit)
}

// mergeEntries yields the entries of a few files in order. An entry is valid until the next.
func mergeEntries(files []*sortedFile) iter.Seq2[*entry, error] {
	return func(yield func(*entry, error) bool) {
		var readers []*entryReader
		for _, file := range files {
			reader := file.newReader()
			reader.advance() // no file is empty
			readers = append(readers, reader)
		}
		for len(readers) > 0 {
			least := 0
			for i, reader := range readers {
				if reader.err != nil {
					yield(nil, reader.err)
					return
				}
				if reader.current.precedes(readers[least].current) {
					least = i
				}
			}
			reader := readers[least]
			if !yield(reader.current, nil) {
				return
			}
			if !reader.advance() && reader.err == nil {
				readers = append(readers[:least], readers[least+1:]...)
			}
		}
	}
}
