package feed

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"sort"

	"github.com/salvora/blocklace/block"
)

const (
	checksumSize = 4
	// syncStepPages (1 MiB) bounds the unsynced part of a file, whose fsync delays those of the logs.
	syncStepPages = 256
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errIndexCorrupt = errors.New("reference index is corrupt")
)

// targetKey is the creator, as a big-endian integer, and sequence of a referenced block.
type targetKey struct{ creator, sequence uint64 }

func getTargetKey(target block.ID) targetKey {
	return targetKey{binary.BigEndian.Uint64(target.Creator[:]), target.Sequence}
}

func (k targetKey) compare(other targetKey) int {
	if k.creator != other.creator {
		return cmp.Compare(k.creator, other.creator)
	}
	return cmp.Compare(k.sequence, other.sequence)
}

// entry is one reference. Entries are sorted by target, then by ordinal.
type entry struct {
	target targetKey
	// ordinal numbers the references of the log in causal order.
	ordinal uint64
	// source has a zero hash if it is on its creator's main branch, where the store can supply it.
	source block.ID
}

func (e *entry) hasSourceHash() bool { return e.source.Hash != block.Hash{} }

func (e *entry) precedes(other *entry) bool {
	order := e.target.compare(other.target)
	return order < 0 || order == 0 && e.ordinal < other.ordinal
}

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

func hasValidChecksum(data []byte) bool {
	size := len(data) - checksumSize
	return size >= 0 && crc32.Checksum(data[:size], castagnoliTable) == binary.BigEndian.Uint32(data[size:])
}

// sortedFile is an immutable file of the sorted entries with ordinals from first up to end. It is never empty.
type sortedFile struct {
	file       *os.File
	first, end uint64
}

func getSortedFileName(first, end uint64) string { return fmt.Sprintf("%d-%d.references", first, end) }

func openSortedFile(directory string, first, end uint64) (*sortedFile, error) {
	file, err := os.Open(filepath.Join(directory, getSortedFileName(first, end)))
	return &sortedFile{file, first, end}, err
}

// createSortedFile writes and syncs a file of entries, which are sorted.
func createSortedFile(directory string, first, end uint64, entries iter.Seq2[*entry, error]) (*sortedFile, error) {
	file, err := os.OpenFile(
		filepath.Join(directory, getSortedFileName(first, end)),
		os.O_CREATE|os.O_TRUNC|os.O_RDWR,
		0o600,
	)
	if err != nil {
		return nil, err
	}
	created := &sortedFile{file, first, end}
	if err := created.writeEntries(entries); err != nil {
		return nil, errors.Join(err, created.remove())
	}
	return created, nil
}

func (f *sortedFile) writeEntries(entries iter.Seq2[*entry, error]) error {
	page, writer, pageCount := pageEncoder{firstOrdinal: f.first}, bufio.NewWriterSize(f.file, 64<<10), 0
	writePage := func(isLast bool) error {
		_, err := writer.Write(page.finish(isLast))
		if pageCount++; err == nil && (isLast || pageCount%syncStepPages == 0) {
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

func (f *sortedFile) remove() error { return errors.Join(f.file.Close(), os.Remove(f.file.Name())) }

// entryReader reads consecutive entries of a sortedFile.
type entryReader struct {
	source       io.Reader
	firstOrdinal uint64
	page         [pageBytes]byte
	isLastPage   bool
	entries      []entry // of the page
	nextIndex    int
	current      *entry
	err          error
}

func (f *sortedFile) newReader(pageIndex, bufferBytes int) *entryReader {
	section := io.NewSectionReader(f.file, int64(pageIndex)*pageBytes, math.MaxInt64)
	return &entryReader{source: bufio.NewReaderSize(section, bufferBytes), firstOrdinal: f.first}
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
		r.nextIndex = 0
		if r.entries, r.isLastPage, r.err = decodePage(r.entries[:0], r.page[:], r.firstOrdinal); r.err != nil {
			return false
		}
	}
	r.current = &r.entries[r.nextIndex]
	r.nextIndex++
	return true
}

// visitTargets visits the entries with targets from low to high, until visit returns false.
func (f *sortedFile) visitTargets(low, high targetKey, visit func(*entry) bool) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	// The entries start in the page before the first that starts at or after low.
	start := sort.Search(int(info.Size()/pageBytes), func(pageIndex int) bool {
		probe := f.newReader(pageIndex, pageBytes)
		if !probe.advance() {
			err = probe.err
			return true
		}
		return probe.current.target.compare(low) >= 0
	})
	reader := f.newReader(max(start-1, 0), pageBytes)
	for err == nil && reader.advance() {
		if target := reader.current.target; target.compare(high) > 0 || target.compare(low) >= 0 && !visit(reader.current) {
			break
		}
	}
	return errors.Join(err, reader.err)
}

// mergeEntries yields the entries of a few files in order. An entry is valid until the next.
func mergeEntries(files []*sortedFile) iter.Seq2[*entry, error] {
	return func(yield func(*entry, error) bool) {
		var readers []*entryReader
		for _, file := range files {
			reader := file.newReader(0, 64<<10)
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
