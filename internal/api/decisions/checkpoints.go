package decisions

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	checkpointInterval = time.Minute
	// checkpointLevels keeps a checkpoint that is up to 2^19 intervals, or a year, old.
	checkpointLevels  = 20
	checkpointVersion = 1
)

// checkpoint lists the own sequences of the decisions that were open at a position. It holds no part
// of a record, so an erasure need not reach it.
type checkpoint struct {
	position *Position
	open     []uint64
	serial   uint64
}

// checkpointStore writes checkpoint n to the file named after n's trailing zero bits. Their ages then
// grow exponentially, so a cursor of any age finds one that is at most a few times as old. A file is
//
//	version | serial | position | count | differences of the open sequences | CRC-32C
type checkpointStore struct {
	fs        vfs.FS
	directory string

	// These fields belong to saveIfDue.
	serial  uint64
	savedAt time.Time
}

func (s *checkpointStore) getPath(level int) string {
	return filepath.Join(s.directory, "open-"+strconv.Itoa(level))
}

// find returns the newest intact checkpoint whose position is accepted, or else the one that precedes all blocks.
func (s *checkpointStore) find(accept func(*Position) bool) checkpoint {
	newest := checkpoint{position: newEmptyPosition()}
	for level := range checkpointLevels {
		data, err := durable.ReadFile(s.fs, s.getPath(level))
		if err != nil {
			continue
		}
		if saved, isIntact := decodeCheckpoint(data); isIntact && saved.serial > newest.serial && accept(saved.position) {
			newest = saved
		}
	}
	return newest
}

func (s *checkpointStore) saveIfDue(position *Position, open iter.Seq[uint64]) error {
	if time.Since(s.savedAt) < checkpointInterval {
		return nil
	}
	if s.serial == 0 {
		s.serial = s.find(func(*Position) bool { return true }).serial
	}
	s.serial++
	s.savedAt = time.Now()
	if err := s.fs.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	level := min(bits.TrailingZeros64(s.serial), checkpointLevels-1)
	return durable.ReplaceFile(s.fs, s.getPath(level), checkpoint{position, slices.Sorted(open), s.serial}.encode())
}

func (c checkpoint) encode() []byte {
	data := c.position.appendEncoding(binary.AppendUvarint([]byte{checkpointVersion}, c.serial))
	data = binary.AppendUvarint(data, uint64(len(c.open)))
	var previous uint64
	for _, sequence := range c.open {
		data = binary.AppendUvarint(data, sequence-previous)
		previous = sequence
	}
	return binary.BigEndian.AppendUint32(data, checksum.Compute(data))
}

func decodeCheckpoint(data []byte) (decoded checkpoint, isIntact bool) {
	size := len(data) - checksum.Size
	if size < 1 || data[0] != checkpointVersion || checksum.Compute(data[:size]) != binary.BigEndian.Uint32(data[size:]) {
		return decoded, false
	}
	reader := binenc.NewReader(data[1:size])
	decoded.serial = reader.ReadUvarint("serial", 1, math.MaxUint64)
	decoded.position = readPosition(&reader)
	var sequence uint64
	for range reader.ReadCount("open count", math.MaxInt32, 1) {
		sequence += reader.ReadUvarint("difference", 1, block.MaxSequence)
		decoded.open = append(decoded.open, sequence)
	}
	return decoded, reader.Finish() == nil
}
