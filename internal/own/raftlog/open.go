package raftlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	scanBufferBytes = 256 << 10
	// maxScannedLocations bounds the memory of a scan that rebuilds the entry index.
	maxScannedLocations = 1 << 16
)

// Open opens or creates the log in an existing directory, which the caller
// syncs. It trusts the entry index up to checkpointIndex, or fails with
// slotfile.ErrCorrupt, and reads only the entries after it. The log ends before
// the first of those that is torn or corrupt, and the rest is overwritten.
func Open(fs vfs.FS, directory string, identity Identity, checkpointIndex uint64) (_ *Log, err error) {
	log := &Log{identity: identity, fs: fs}
	defer func() {
		if err != nil {
			err = errors.Join(err, log.Close())
		}
	}()
	// A file of which nothing is used is created anew: it could be a misplaced log, whose content no erasure reaches.
	intactCount, err := log.openState(fs.OpenReadWrite, directory)
	if err == nil && intactCount == 0 {
		_, err = log.openState(fs.Create, directory)
	}
	if err != nil {
		return nil, err
	}
	openIndex := fs.OpenReadWrite
	if checkpointIndex == 0 {
		openIndex = fs.Create
	}
	if err := log.openAtCheckpoint(fs.OpenReadWrite, openIndex, directory, checkpointIndex); err != nil {
		return nil, err
	}
	return log, log.recoverTail(checkpointIndex)
}

func (l *Log) openState(open slotfile.OpenFunc, directory string) (intactCount uint64, err error) {
	if l.stateFile != nil {
		_ = l.stateFile.Close() // Nothing was written to it.
	}
	l.stateFile, err = slotfile.Open(open, filepath.Join(directory, stateFileName), stateLayout)
	if err != nil {
		return 0, err
	}
	l.state, intactCount, err = readState(l.stateFile, l.identity)
	l.durableFinalized.Raise(l.state.finalized)
	return intactCount, err
}

func (l *Log) openAtCheckpoint(openLog, openIndex slotfile.OpenFunc, directory string, index uint64) (err error) {
	layout := slotfile.Layout{SlotBytes: locationSlotBytes, Seed: l.identity.GetSeed(indexFileName)}
	l.index, err = slotfile.OpenTable(openIndex, filepath.Join(directory, indexFileName), layout)
	if err != nil {
		return err
	}
	l.path = filepath.Join(directory, logFileName)
	l.file, err = openLog(l.path)
	if err != nil {
		return err
	}
	l.fileInfo, err = l.file.Stat()
	if err != nil {
		return fmt.Errorf("stat the log: %w", err)
	}
	l.fileBytes = l.fileInfo.Size()
	return l.seekCheckpoint(index)
}

func (l *Log) seekCheckpoint(index uint64) error {
	if index == 0 {
		return nil
	}
	if err := l.index.CheckStamp(index, math.MaxUint64); err != nil {
		return err
	}
	l.last.Index = index
	stored, err := l.locate(index)
	if err != nil {
		return err
	}
	_, err = l.Read(stored.prefix)
	if errors.Is(err, ErrChecksum) || stored.getEnd() > l.fileBytes {
		return fmt.Errorf("%w: the log does not hold entry %d of the checkpoint", slotfile.ErrCorrupt, index)
	}
	l.last.Term, l.endOffset = stored.term, stored.getEnd()
	return err
}

// scanTail adds the intact entries after the checkpoint to the entry index, and calls afterEntry after each.
func (l *Log) scanTail(afterEntry func() error) error {
	scanner := newScanner(l.file, l.last.Index, l.endOffset, l.fileBytes, l.state.protectedOffset)
	for scanner.scanFrame() {
		l.last, l.endOffset = Position{scanner.location.term, scanner.index}, scanner.offset
		l.index.Put(l.last.Index, scanner.location.encode())
		if err := afterEntry(); err != nil {
			return err
		}
	}
	return scanner.err
}

// flushScannedLocations bounds the memory of scanTail.
func (l *Log) flushScannedLocations(checkpointIndex uint64) error {
	if l.index.ChangedCount() < maxScannedLocations {
		return nil
	}
	defer l.index.EndFlush()
	// A leader may replace the last few entries, whose slots must then have no earlier value on disk.
	return l.index.BeginFlush(checkpointIndex, l.last.Index-maxScannedLocations/2)()
}

func (l *Log) recoverTail(checkpointIndex uint64) error {
	rewriteOffset := max(l.endOffset, l.state.protectedOffset)
	err := l.scanTail(func() error { return l.flushScannedLocations(checkpointIndex) })
	if err != nil {
		return err
	}
	// After a failed fsync, Linux keeps the pages readable and never writes
	// them. Writing the tail again is the only way to know that it is durable.
	for offset := rewriteOffset; offset < l.endOffset; offset += maxGrowthBytes {
		data, err := l.ReadStored(offset, uint32(min(l.endOffset-offset, maxGrowthBytes)))
		if err != nil {
			return err
		}
		if _, err := l.file.WriteAt(data, offset); err != nil {
			return fmt.Errorf("rewrite offset %d of the log: %w", offset, err)
		}
	}
	if err := writeAndSync(l.file, overwrite{offset: l.endOffset, length: l.fileBytes - l.endOffset}); err != nil {
		return err
	}
	l.durable, l.durableOffset = l.last, l.endOffset
	l.state.protectedOffset, l.isStateChanged = min(l.state.protectedOffset, l.endOffset), true
	return nil
}

// scanner reads consecutive frames without the entry index.
type scanner struct {
	reader          *bufio.Reader
	fileBytes       int64
	protectedOffset int64
	// index, frame and location describe the last intact frame, which ends at offset.
	index    uint64
	frame    []byte
	location location
	offset   int64
	err      error
}

func newScanner(file vfs.File, index uint64, offset, fileBytes, protectedOffset int64) *scanner {
	section := io.NewSectionReader(file, offset, fileBytes-offset)
	return &scanner{
		reader:    bufio.NewReaderSize(section, int(min(fileBytes-offset+headerBytes, scanBufferBytes))),
		fileBytes: fileBytes, protectedOffset: protectedOffset, index: index, offset: offset,
	}
}

// scanFrame reads the next frame and reports whether it is intact.
func (s *scanner) scanFrame() bool {
	if s.fileBytes-s.offset < headerBytes+trailerBytes {
		return false
	}
	header, err := s.reader.Peek(headerBytes)
	if err != nil {
		s.err = fmt.Errorf("read offset %d of the log: %w", s.offset, err)
		return false
	}
	dataBytes := int64(binary.LittleEndian.Uint32(header[20:]))
	frameBytes := headerBytes + dataBytes + trailerBytes
	if binary.LittleEndian.Uint64(header[4:]) != s.index+1 || dataBytes > MaxDataBytes ||
		s.offset+frameBytes > s.fileBytes {
		return false
	}
	s.frame = slices.Grow(s.frame[:0], int(frameBytes))[:frameBytes]
	if _, err := io.ReadFull(s.reader, s.frame); err != nil {
		s.err = fmt.Errorf("read offset %d of the log: %w", s.offset, err)
		return false
	}
	_, content, err := SplitData(getFrameData(s.frame))
	prefixBytes := len(s.frame) - trailerBytes - len(content)
	if err != nil || binary.LittleEndian.Uint32(s.frame) != checksum.Compute(s.frame[4:prefixBytes]) {
		return false
	}
	if s.offset >= s.protectedOffset && !hasIntactContent(s.frame, prefixBytes) {
		return false
	}
	s.index, s.location, s.offset = s.index+1, locateFrame(s.frame, prefixBytes, s.offset), s.offset+frameBytes
	return true
}
