package blockstore

import (
	"encoding/binary"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// A chunk is the records of one group, with each pointer to a block of that group replaced by the block's position:
//
//	range count | per range: creator (8), first sequence | literal | (position literal)* | CRC-32C (4)
//	literal  = length, and that many bytes of the records
//	position = range index, offset in the range << 1 | pointer kind
//
// Integers are varints. Decoding derives the hashes, and the records' own checksums confirm them.

// parseRecords returns the ranges of consecutive intact records, which alias data.
func parseRecords(data []byte) (ranges []block.Range, isValid bool) {
	var parsed record
	for ; len(data) > 0; data = data[parsed.length:] {
		if !parsed.readLength(data) || !parsed.parse(data) {
			return nil, false
		}
		ranges = append(ranges, parsed.signed)
	}
	return ranges, true
}

// decodeChunk returns the size bytes of records that a chunk holds, or nil if it is corrupt.
func decodeChunk(chunk []byte, at position, size int) []byte {
	chunk, isIntact := stripChecksum(chunk, at.getChecksumSeed())
	if !isIntact {
		return nil
	}
	fields := binenc.NewReader(chunk)
	starts := make([]block.ID, fields.ReadCount("range count", math.MaxInt32, 1))
	for i := range starts {
		fields.ReadInto("creator", starts[i].Creator[:])
		starts[i].Sequence = readSequence(&fields)
	}
	records := append(make([]byte, 0, size), fields.ReadPrefixed("literal", size)...)
	var placeholder block.Hash
	for len(fields.Rest()) > 0 && fields.Err() == nil && len(starts) > 0 {
		start := &starts[fields.ReadUvarint("range index", 0, uint64(len(starts)-1))]
		offsetAndKind := fields.ReadUvarint("offset and kind", 0, 2*block.MaxRangeBlocks)
		records = binary.AppendUvarint(append(records, start.Creator[:]...), start.Sequence<<1+offsetAndKind)
		records = append(append(records, placeholder[:]...), fields.ReadPrefixed("literal", size)...)
	}
	if fields.Err() != nil || len(records) != size || !deriveHashes(records) {
		return nil
	}
	return records
}

// deriveHashes fills in the hash of each pointer to a block of the same records.
func deriveHashes(records []byte) bool {
	ranges, isValid := parseRecords(records)
	walker, hashes := newRunWalker(ranges), make([][]block.Hash, len(ranges))
	walker.walkAll(func(run Run) {
		for span := range block.FindPointers(run.Bodies) {
			creator, sequence := parseTarget(run.Bodies, span)
			index, isFound := walker.findRange(creator, sequence)
			if offset := sequence - ranges[index].First; isFound && offset < uint64(len(hashes[index])) {
				copy(run.Bodies[span.End-len(block.Hash{}):], hashes[index][offset][:])
			}
		}
		part, known := ranges[run.Index], hashes[run.Index]
		part.First, part.Count, part.Bodies = run.First, run.Count, run.Bodies
		if len(known) > 0 {
			part.PreviousHash = known[len(known)-1]
		} else {
			known = make([]block.Hash, 0, ranges[run.Index].Count)
		}
		// With no known hash and enough capacity, the result extends known in place.
		if _, err := block.RestoreHashedRange(part, known[len(known):]); err != nil {
			isValid = false
		}
		hashes[run.Index] = known[:len(known)+run.Count]
	})
	return isValid
}
