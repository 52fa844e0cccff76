package feed

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sort"

	"github.com/salvora/blocklace/block"
)

// entry is one reference. Integers are big-endian, so byte order is order by target, then ordinal.
//
//	target creator | target sequence | ordinal | source creator | source sequence | source hash | CRC-32C
//	       8                8             8            8                 8               32          4
//
// Ordinals number the references of the log in causal order.
type entry [entrySize]byte

const (
	targetKeySize = 16
	checksumSize  = 4
	entrySize     = 76
)

// targetKey is the creator and sequence of a referenced block.
type targetKey [targetKeySize]byte

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errIndexCorrupt = errors.New("reference index is corrupt")
)

func getTargetKey(target block.ID) (key targetKey) {
	binary.BigEndian.AppendUint64(append(key[:0], target.Creator[:]...), target.Sequence)
	return key
}

func (e *entry) set(target targetKey, ordinal uint64, source block.ID) {
	data := binary.BigEndian.AppendUint64(append(e[:0], target[:]...), ordinal)
	data = binary.BigEndian.AppendUint64(append(data, source.Creator[:]...), source.Sequence)
	appendChecksum(append(data, source.Hash[:]...))
}

func (e *entry) getOrdinal() uint64 { return binary.BigEndian.Uint64(e[16:]) }

func (e *entry) getSource() block.ID {
	return block.ID{Creator: block.MemberID(e[24:]), Sequence: binary.BigEndian.Uint64(e[32:]), Hash: block.Hash(e[40:])}
}

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable))
}

func hasValidChecksum(data []byte) bool {
	size := len(data) - checksumSize
	return size >= 0 && crc32.Checksum(data[:size], castagnoliTable) == binary.BigEndian.Uint32(data[size:])
}

// sortedFile is an immutable file of the entries with ordinals from first up to end, in byte order.
type sortedFile struct {
	file       *os.File
	first, end uint64
}

func getSortedFileName(first, end uint64) string { return fmt.Sprintf("%d-%d.references", first, end) }

func openSortedFile(directory string, first, end uint64) (*sortedFile, error) {
	file, err := os.Open(filepath.Join(directory, getSortedFileName(first, end)))
	return &sortedFile{file, first, end}, err
}

// syncStepEntries (about 1 MB) bounds the unsynced part of a file, whose fsync delays those of the logs.
const syncStepEntries = 12 << 10

// createSortedFile writes and syncs a file of entries, which are sorted.
func createSortedFile(directory string, first, end uint64, entries iter.Seq2[*entry, error]) (*sortedFile, error) {
	file, err := os.OpenFile(filepath.Join(directory, getSortedFileName(first, end)), os.O_CREATE|os.O_TRUNC|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	created, writer := &sortedFile{file, first, end}, bufio.NewWriterSize(file, 256<<10)
	count := 0
	for next, readError := range entries {
		if err = readError; err == nil {
			_, err = writer.Write(next[:])
		}
		if count++; err == nil && count%syncStepEntries == 0 {
			err = file.Sync()
		}
		if err != nil {
			break
		}
	}
	if err = errors.Join(err, writer.Flush(), file.Sync()); err != nil {
		return nil, errors.Join(err, created.remove())
	}
	return created, nil
}

func (f *sortedFile) getEntryCount() int { return int(f.end - f.first) }

func (f *sortedFile) remove() error { return errors.Join(f.file.Close(), os.Remove(f.file.Name())) }

// entryReader reads consecutive entries of a sortedFile.
type entryReader struct {
	source    io.Reader
	remaining int
	current   entry
	err       error
}

func (f *sortedFile) newReader(index, bufferBytes int) *entryReader {
	remaining := f.getEntryCount() - index
	section := io.NewSectionReader(f.file, int64(index)*entrySize, int64(remaining)*entrySize)
	return &entryReader{source: bufio.NewReaderSize(section, bufferBytes), remaining: remaining}
}

// advance reads the next entry into current. It returns false at the end, or after setting err.
func (r *entryReader) advance() bool {
	if r.remaining == 0 {
		return false
	}
	r.remaining--
	if _, err := io.ReadFull(r.source, r.current[:]); err != nil {
		r.err = fmt.Errorf("%w: %w", errIndexCorrupt, err)
	} else if !hasValidChecksum(r.current[:]) {
		r.err = fmt.Errorf("%w: an entry has a wrong checksum", errIndexCorrupt)
	}
	return r.err == nil
}

// visitPrefix visits the entries that start with prefix, until visit returns false.
func (f *sortedFile) visitPrefix(prefix []byte, visit func(*entry) bool) error {
	var searchError error
	start := sort.Search(f.getEntryCount(), func(index int) bool {
		probe := f.newReader(index, entrySize)
		if !probe.advance() {
			searchError = probe.err
		}
		return bytes.Compare(probe.current[:len(prefix)], prefix) >= 0
	})
	reader := f.newReader(start, 4<<10)
	for searchError == nil && reader.advance() {
		if !bytes.HasPrefix(reader.current[:], prefix) || !visit(&reader.current) {
			break
		}
	}
	return errors.Join(searchError, reader.err)
}

// mergeEntries yields the entries of a few files in byte order. An entry is valid until the next.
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
				if bytes.Compare(reader.current[:], readers[least].current[:]) < 0 {
					least = i
				}
			}
			reader := readers[least]
			if !yield(&reader.current, nil) {
				return
			}
			if !reader.advance() && reader.err == nil {
				readers = append(readers[:least], readers[least+1:]...)
			}
		}
	}
}
