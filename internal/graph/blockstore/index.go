package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// An index file is a function of its segment and the previous checkpoint:
//
//	file header
//	summary       creator count (4) | entry count (4) | fork entry count (4) |
//	              checkpoint length (4) | log length (4) | CRC (4)
//	directory     per creator, sorted: creator (8) | head sequence at the end of
//	              the segment (8) | index after its last entry (4); then the last
//	              record's checksum (4), except in format 1, and CRC (4)
//	entries       by creator and sequence: last sequence (8) | extent (12) | CRC (4)
//	fork entries  by block ID: creator (8) | sequence (8) | hash (32) |
//	              branch (4) | extent (12) | CRC (4)
//	checkpoint    [graph.appendCheckpoint] | CRC (4)
//
// Each entry has its own checksum, so a binary search verifies only what it reads.
const (
	summaryBytes      = 24
	directoryOffset   = fileHeaderBytes + summaryBytes
	directoryRowBytes = 20
	entryBytes        = 24
	forkEntryBytes    = 68

	// directoryReadBytes covers the directory of 400 creators in one read.
	directoryReadBytes = 8 << 10
)

// errIndexCorrupt reports an index that must be rebuilt. It never leaves the package.
var errIndexCorrupt = errors.New("the index is corrupt, missing or outdated")

func appendUint32s(dst []byte, values ...uint32) []byte {
	for _, value := range values {
		dst = binary.LittleEndian.AppendUint32(dst, value)
	}
	return dst
}

func decodeExtent(data []byte) extent {
	return extent{
		binary.LittleEndian.Uint32(data),
		binary.LittleEndian.Uint32(data[4:]),
		binary.LittleEndian.Uint32(data[8:]),
	}
}

// encodeIndex returns the index file of an ended segment.
func (s *segmentStorage) encodeIndex(ended *segment) []byte {
	heads, checkpoint := ended.ending.heads, ended.ending.checkpoint
	entryCount := 0
	for i := range ended.rows {
		entryCount += len(ended.rows[i].entries)
	}
	dst := make([]byte, 0, directoryOffset+len(heads)*directoryRowBytes+entryCount*entryBytes+
		len(ended.forks)*forkEntryBytes+len(checkpoint)+3*checksumBytes)
	start := 0
	endSection := func() {
		dst = appendChecksum(dst, start, position{ended.number, uint32(start)}.getChecksumSeed())
		start = len(dst)
	}
	dst = s.files.appendHeader(dst, indexFile)
	start = len(dst)
	dst = appendUint32s(
		dst,
		uint32(len(heads)),
		uint32(entryCount),
		uint32(len(ended.forks)),
		uint32(len(checkpoint)),
		ended.size,
	)
	endSection()
	entryEnd := 0
	for _, h := range heads {
		entryEnd += len(ended.getRow(h.slot).entries)
		dst = append(dst, h.creator[:]...)
		dst = appendUint32s(binary.LittleEndian.AppendUint64(dst, h.sequence), uint32(entryEnd))
	}
	dst = appendUint32s(dst, ended.logChecksum)
	endSection()
	for _, h := range heads {
		for _, e := range ended.getRow(h.slot).entries {
			dst = appendUint32s(binary.LittleEndian.AppendUint64(dst, e.last), e.offset, e.length, e.groupOffset)
			endSection()
		}
	}
	forks := slices.Clone(ended.forks)
	slices.SortFunc(forks, func(a, b forkEntry) int { return a.id.Compare(b.id) })
	for _, e := range forks {
		dst = binary.LittleEndian.AppendUint64(append(dst, e.id.Creator[:]...), e.id.Sequence)
		dst = appendUint32s(append(dst, e.id.Hash[:]...), e.branch, e.offset, e.length, e.groupOffset)
		endSection()
	}
	dst = append(dst, checkpoint...)
	endSection()
	return dst
}

// directory is the verified summary and directory of an index file.
type directory struct {
	segment                                     uint32
	entryCount, forkEntryCount, checkpointBytes int
	logBytes                                    uint32
	rows                                        []byte
	isFormat1                                   bool
	// loadedAt is rewriteLog.count before the directory was read.
	loadedAt uint64
}

// directoryRow describes one creator's entries, which have indexes from start up
// to but excluding end.
type directoryRow struct {
	creator      block.MemberID
	headSequence uint64
	start, end   int
}

func (d *directory) getRowCount() int { return len(d.rows) / directoryRowBytes }

func (d *directory) getRow(index int) directoryRow {
	data := d.rows[index*directoryRowBytes:]
	result := directoryRow{
		creator:      block.MemberID(data),
		headSequence: binary.LittleEndian.Uint64(data[8:]),
		end:          int(binary.LittleEndian.Uint32(data[16:])),
	}
	if index > 0 {
		result.start = int(binary.LittleEndian.Uint32(d.rows[index*directoryRowBytes-4:]))
	}
	return result
}

// findRow returns a zero row for a creator that had no block yet.
func (d *directory) findRow(creator block.MemberID) directoryRow {
	low, high := 0, d.getRowCount()
	for low < high {
		middle := (low + high) / 2
		switch order := block.MemberID(d.rows[middle*directoryRowBytes:]).Compare(creator); {
		case order == 0:
			return d.getRow(middle)
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return directoryRow{}
}

func (d *directory) getEntryTable() table[entry] {
	return table[entry]{d.segment, directoryOffset + len(d.rows) + checksumBytes, entryBytes, func(data []byte) entry {
		return entry{binary.LittleEndian.Uint64(data), decodeExtent(data[8:])}
	}}
}

func (d *directory) getForkTable() table[forkEntry] {
	return table[forkEntry]{
		d.segment,
		d.getEntryTable().offset + d.entryCount*entryBytes,
		forkEntryBytes,
		func(data []byte) forkEntry {
			id := block.ID{
				Creator:  block.MemberID(data),
				Sequence: binary.LittleEndian.Uint64(data[8:]),
				Hash:     block.Hash(data[16:]),
			}
			return forkEntry{id, binary.LittleEndian.Uint32(data[48:]), decodeExtent(data[52:])}
		},
	}
}

func stripSection(data []byte, segmentNumber uint32, offset int) ([]byte, error) {
	content, ok := stripChecksum(data, position{segmentNumber, uint32(offset)}.getChecksumSeed())
	if !ok {
		return nil, fmt.Errorf("%s at offset %d: %w", fileID{segmentNumber, indexFile}, offset, errIndexCorrupt)
	}
	return content, nil
}

func (f *fileSet) readDirectory(segmentNumber uint32) (*directory, error) {
	id, data := fileID{segmentNumber, indexFile}, make([]byte, directoryReadBytes)
	if err := f.readAt(id, data, 0, randomAccess); err != nil {
		return nil, err
	}
	if err := f.checkHeader(id, data); errors.Is(err, ErrCorrupt) {
		return nil, fmt.Errorf("header of %s: %w", id, errIndexCorrupt)
	} else if err != nil {
		return nil, err
	}
	summary, err := stripSection(data[fileHeaderBytes:directoryOffset], segmentNumber, fileHeaderBytes)
	if err != nil {
		return nil, err
	}
	getField := func(index int) int { return int(binary.LittleEndian.Uint32(summary[4*index:])) }
	rowBytes, isFormat1 := getField(0)*directoryRowBytes+checksumBytes, getFormatVersion(data) == 1
	if !isFormat1 {
		rowBytes += checksumBytes
	}
	rows := make([]byte, rowBytes)
	if copy(rows, data[directoryOffset:]) < len(rows) {
		if err := f.readAt(id, rows, directoryOffset, randomAccess); err != nil {
			return nil, err
		}
	}
	if rows, err = stripSection(rows, segmentNumber, directoryOffset); err != nil {
		return nil, err
	}
	return &directory{
		segment: segmentNumber, entryCount: getField(1), forkEntryCount: getField(2), checkpointBytes: getField(3),
		logBytes: uint32(getField(4)), rows: rows, isFormat1: isFormat1,
	}, nil
}

// checkSameLog returns errIndexCorrupt unless the log or the manifest of d's segment ends in the checksum that d
// expects of the log. It detects files that are intact but truncated, outdated or from another node.
func (f *fileSet) checkSameLog(d *directory, kind fileKind) error {
	id, offset := fileID{d.segment, kind}, int64(d.logBytes-checksumBytes)
	if kind == manifestFile {
		offset = fileHeaderBytes
	}
	var stored [checksumBytes]byte
	if err := f.readAt(id, stored[:], offset, randomAccess); err != nil {
		return err
	}
	actual := getLastChecksum(stored[:])
	// A missing manifest contradicts nothing, and format 1 tells only the log's length.
	if actual == 0 && kind == manifestFile || d.isFormat1 && actual != 0 {
		return nil
	}
	if d.isFormat1 || actual != getLastChecksum(d.rows) {
		return fmt.Errorf("%s does not match %s: %w", id, fileID{d.segment, indexFile}, errIndexCorrupt)
	}
	return nil
}

func getLastChecksum(data []byte) uint32 {
	return binary.LittleEndian.Uint32(data[len(data)-checksumBytes:])
}

// readCheckpoint returns the graph at the end of a sealed segment, or nil if the index has no checkpoint.
func (f *fileSet) readCheckpoint(segmentNumber uint32) (*graph, error) {
	d, err := f.readDirectory(segmentNumber)
	if err == nil {
		err = f.checkSameLog(d, manifestFile)
	}
	if err != nil || d.checkpointBytes == 0 {
		return nil, err
	}
	data, err := f.readCheckpointBytes(d)
	if err != nil {
		return nil, err
	}
	g, err := decodeCheckpoint(data, f.networkID, segmentNumber)
	if err != nil {
		return nil, fmt.Errorf("checkpoint of %s: %w: %w", fileID{segmentNumber, indexFile}, errIndexCorrupt, err)
	}
	return g, nil
}

func (f *fileSet) readCheckpointBytes(d *directory) ([]byte, error) {
	offset := d.getForkTable().offset + d.forkEntryCount*forkEntryBytes
	data := make([]byte, d.checkpointBytes+checksumBytes)
	if err := f.readAt(fileID{d.segment, indexFile}, data, int64(offset), sequentialAccess); err != nil {
		return nil, err
	}
	return stripSection(data, d.segment, offset)
}

// table is a sorted array of fixed-size elements in an index file.
type table[E any] struct {
	segment              uint32
	offset, elementBytes int
	decode               func([]byte) E
}

// visit calls yield for the elements from start up to but excluding end, until it
// returns false.
func (t table[E]) visit(f *fileSet, start, end int, pattern accessPattern, yield func(E) bool) error {
	if start >= end {
		return nil
	}
	offset, data := t.offset+start*t.elementBytes, make([]byte, (end-start)*t.elementBytes)
	if err := f.readAt(fileID{t.segment, indexFile}, data, int64(offset), pattern); err != nil {
		return err
	}
	for ; len(data) > 0; data, offset = data[t.elementBytes:], offset+t.elementBytes {
		content, err := stripSection(data[:t.elementBytes], t.segment, offset)
		if err != nil {
			return err
		}
		if !yield(t.decode(content)) {
			break
		}
	}
	return nil
}

// search returns the first element from start to end that satisfies a monotonic
// predicate, and its index, which is end if there is none.
func (t table[E]) search(f *fileSet, start, end int, isAtOrAfter func(E) bool) (found E, index int, err error) {
	const windowBytes = 4 << 10
	// Probe single elements until the candidates fit one read.
	for high := end; start < high && err == nil; {
		low, limit := start, high
		if (high-start)*t.elementBytes > windowBytes {
			low = (start + high) / 2
			limit = low + 1
		}
		err = t.visit(f, low, limit, randomAccess, func(element E) bool {
			if isAtOrAfter(element) {
				found, high = element, low
				return false
			}
			low++
			start = low
			return true
		})
	}
	return found, start, err
}
