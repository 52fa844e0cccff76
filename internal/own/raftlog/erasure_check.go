package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/salvora/blocklace/internal/base/sparse"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	// A device can return a write from its cache and lose it afterwards. So the latest erased regions, up to
	// this count and size, are read back repeatedly.
	maxRecheckedRegions = 1024
	maxRecheckedBytes   = 16 << 20
)

// erasedRegions lists the regions whose zeros the next ErasureCheck reads back, oldest first.
type erasedRegions struct {
	regions []Extent
	// checkedCount of them have been read back at least once.
	checkedCount int
	// isFull is set if the last check has kept as many regions as it may.
	isFull bool
}

func appendErasedRegions(regions []Extent, overwrites []overwrite) []Extent {
	for _, region := range overwrites {
		if region.data == nil {
			regions = append(regions, Extent{Offset: region.offset, Length: uint32(region.length)})
		}
	}
	return regions
}

// ListErasedRegions returns the regions that later erasure checks cover, including those that are not overwritten yet.
func (l *Log) ListErasedRegions() []Extent {
	regions := slices.Clone(l.erased.regions)
	if l.activeWrite != nil {
		regions = appendErasedRegions(regions, l.activeWrite.overwrites)
	}
	return appendErasedRegions(appendErasedRegions(regions, l.overwrites), l.large)
}

// AddErasedRegions continues the checks of an earlier process, given its ListErasedRegions.
func (l *Log) AddErasedRegions(regions []Extent) {
	l.erased.regions = append(l.erased.regions, regions...)
}

// IsErasureCheckUrgent reports that many erased regions await their first check.
func (l *Log) IsErasureCheckUrgent() bool {
	return len(l.erased.regions)-l.erased.checkedCount > maxRecheckedRegions
}

// HasUncheckedErasures reports that the erasure checks may omit older regions, which then only a scrub reads back.
func (l *Log) HasUncheckedErasures() bool { return l.erased.isFull }

// ErasureCheck reads erased regions back from the device, because a disk can acknowledge a write and lose it.
type ErasureCheck struct {
	log     *Log
	regions []Extent
	// tail follows the last entry. It has held the entries that a leader replaced or a crash tore.
	tail Extent

	staleRegions []Extent
	// staleTailEnd is the offset after the last nonzero byte of tail, or 0.
	staleTailEnd int64
}

// BeginErasureCheck returns nil if nothing is erased. Otherwise run the result on any goroutine, and then call its
// End. Only one check is active at a time.
func (l *Log) BeginErasureCheck() *ErasureCheck {
	if len(l.erased.regions) == 0 {
		return nil
	}
	tailBytes := min(max(l.fileBytes-l.endOffset, 0), maxRecheckedBytes)
	return &ErasureCheck{
		log:     l,
		regions: slices.Clone(l.erased.regions),
		tail:    Extent{Offset: l.endOffset, Length: uint32(tailBytes)},
	}
}

// Run reads the regions.
func (c *ErasureCheck) Run() error {
	return c.log.scanDevice(func(scanner *zeroScanner) (err error) {
		if c.staleRegions, err = scanner.selectNonzero(c.regions); err == nil {
			c.staleTailEnd, err = scanner.findNonzeroEnd(c.tail.Offset, c.tail.End())
		}
		return err
	})
}

// SelectStaleRegions returns those of the erased regions that are not all zeros on the device. The page cache would
// hide a sector that has reverted. It is safe for concurrent use.
func (l *Log) SelectStaleRegions(regions []Extent) (stale []Extent, _ error) {
	if len(regions) == 0 {
		return nil, nil
	}
	err := l.scanDevice(func(scanner *zeroScanner) (err error) {
		stale, err = scanner.selectNonzero(regions)
		return err
	})
	return stale, err
}

func (l *Log) scanDevice(scan func(*zeroScanner) error) error {
	file, err := l.fs.Open(l.path)
	if err != nil {
		// A lack of descriptors must not stop the node. This scan then reads through the page cache.
		return scan(newZeroScanner(l.file))
	}
	vfs.BypassPageCache(file)
	return errors.Join(scan(newZeroScanner(file)), file.Close())
}

// End erases the regions again that Run has found not to be zeros, and returns their number.
func (c *ErasureCheck) End() (staleCount int) {
	log := c.log
	first, byteCount := len(c.regions), int64(0)
	for first > 0 && len(c.regions)-first < maxRecheckedRegions && byteCount < maxRecheckedBytes {
		first--
		byteCount += int64(log.erased.regions[first].Length)
	}
	isFull := len(c.regions)-first >= maxRecheckedRegions || byteCount >= maxRecheckedBytes
	log.erased = erasedRegions{slices.Clone(log.erased.regions[first:]), len(c.regions) - first, isFull}
	for _, region := range c.staleRegions {
		log.Erase(region.Offset, region.Length)
	}
	if c.staleTailEnd > log.endOffset {
		log.truncatedEnd, log.isStateChanged = max(log.truncatedEnd, c.staleTailEnd), true
	}
	return len(c.staleRegions)
}

// zeroScanner reads a file in aligned blocks, as vfs.BypassPageCache requires. Adjacent regions share a read.
type zeroScanner struct {
	file   vfs.File
	buffer []byte
	// The buffer has the bytes from start to end, with zeros for those beyond the end of the file.
	start, end int64
}

func newZeroScanner(file vfs.File) *zeroScanner {
	return &zeroScanner{file: file, buffer: vfs.NewAlignedBuffer(scanBufferBytes)}
}

func (s *zeroScanner) selectNonzero(regions []Extent) (nonzero []Extent, _ error) {
	compareOffsets := func(first, second Extent) int { return cmp.Compare(first.Offset, second.Offset) }
	for _, region := range slices.Compact(slices.SortedFunc(slices.Values(regions), compareOffsets)) {
		nonzeroEnd, err := s.findNonzeroEnd(region.Offset, region.End())
		if err != nil {
			return nil, err
		}
		if nonzeroEnd != 0 {
			nonzero = append(nonzero, region)
		}
	}
	return nonzero, nil
}

// findNonzeroEnd returns the offset after the last nonzero byte from offset to end, or 0 if there is none.
func (s *zeroScanner) findNonzeroEnd(offset, end int64) (nonzeroEnd int64, _ error) {
	for ; offset < end; offset = s.end {
		if offset < s.start || offset >= s.end {
			s.start = offset / sparse.BlockBytes * sparse.BlockBytes
			s.end = min((end+sparse.BlockBytes-1)/sparse.BlockBytes*sparse.BlockBytes, s.start+scanBufferBytes)
			blocks := s.buffer[:s.end-s.start]
			yield.ToPoller()
			count, err := s.file.ReadAt(blocks, s.start)
			// A partial block is the end of the file too. ReadAt continues after it, which some file systems refuse.
			if err != nil && !errors.Is(err, io.EOF) && count%sparse.BlockBytes == 0 {
				return 0, fmt.Errorf("read %d bytes at offset %d of the log: %w", len(blocks), s.start, err)
			}
			clear(blocks[count:])
		}
		if data := s.buffer[offset-s.start : min(end, s.end)-s.start]; !slotfile.IsZero(data) {
			nonzeroEnd = offset + int64(len(bytes.TrimRight(data, "\x00")))
		}
	}
	return nonzeroEnd, nil
}
