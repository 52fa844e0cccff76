package ownchain

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// losses locates the adopted blocks whose records are lost. They have no time, so no summary finds them.
type losses struct {
	// bounds ascends, and has the first and the last block of each run of them. Only a record ends a run, so each
	// restore adds at most one. The slice is never modified in place.
	bounds []uint64
	// lastRecord is the last block with a record.
	lastRecord uint64
}

func (l *losses) add(sequence uint64) {
	if count := len(l.bounds); count > 0 && l.bounds[count-1] > l.lastRecord {
		l.bounds = append(slices.Clip(l.bounds[:count-1]), sequence)
	} else {
		l.bounds = append(slices.Clip(l.bounds), sequence, sequence)
	}
}

func (l *losses) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, l.lastRecord), uint64(len(l.bounds)))
	for _, sequence := range l.bounds {
		dst = binary.AppendUvarint(dst, sequence)
	}
	return dst
}

func readLosses(reader *binenc.Reader) (decoded losses) {
	decoded.lastRecord = reader.ReadUvarint("last record", 0, block.MaxSequence)
	for range reader.ReadCount("loss bound count", math.MaxInt32, 1) {
		decoded.bounds = append(decoded.bounds, reader.ReadUvarint("loss bound", 1, block.MaxSequence))
	}
	return decoded
}

// ListLostAround returns a block that a restore has lost before first, and one after last, where there is any. Each is
// the nearest, unless the interval ends inside a run of such blocks.
func (c *Chain) ListLostAround(first, last uint64) (ids []block.ID, _ error) {
	bounds := c.losses.bounds
	start, _ := slices.BinarySearch(bounds, first)
	end, _ := slices.BinarySearch(bounds, last+1)
	for _, sequence := range slices.Concat(bounds[max(start-1, 0):start], bounds[end:min(end+1, len(bounds))]) {
		id, err := c.GetID(sequence)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}
