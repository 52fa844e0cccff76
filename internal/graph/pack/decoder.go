package pack

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// decoder rebuilds and hashes the merged ranges of a pack. It samples the hashes of each range as that grows.
type decoder struct {
	ranges []*block.HashedRange
	// targets lists the targets of the pointers that were not derived.
	targets []block.ID

	// derivedOffsets has the derived pointers of the current extension.
	derivedOffsets []int
}

var decoderPool = sync.Pool{New: func() any { return &decoder{} }}

// release gives the decoder's buffers to a later pack. The ranges stay valid.
func (d *decoder) release() {
	d.ranges, d.targets = nil, d.targets[:0]
	decoderPool.Put(d)
}

func (d *decoder) decodePack(data []byte, maxGroupBytes int) error {
	packBytes := len(data)
	for len(data) > 0 && !bytes.HasPrefix(data, separator[:]) {
		signed, rest, err := block.DecodeRange(data)
		var hashed *block.HashedRange
		if err == nil {
			hashed, err = block.HashRange(signed)
		}
		if err != nil {
			return fmt.Errorf("range %d: %w", len(d.ranges), err)
		}
		d.ranges, data = append(d.ranges, hashed.SampleHashes()), rest
		d.listTargets(signed.Bodies, nil)
	}
	if len(data) == 0 {
		return nil
	}
	if len(d.ranges) == 0 {
		return fmt.Errorf("%w: no range precedes the separator", block.ErrMalformed)
	}
	reader := binenc.NewReader(data[len(separator):])
	d.reserveRanges(&reader, maxGroupBytes-(packBytes-len(data)))
	for len(reader.Rest()) > 0 && reader.Err() == nil {
		if err := d.decodeExtension(&reader); err != nil {
			return err
		}
	}
	groupBytes := 0
	for _, hashed := range d.ranges {
		groupBytes += hashed.EncodedSize()
	}
	if groupBytes > maxGroupBytes {
		reader.Failf("the ranges take %d bytes, max_group_bytes is %d", groupBytes, maxGroupBytes)
	}
	return reader.Finish()
}

func (d *decoder) readRangeIndex(reader *binenc.Reader) uint64 {
	return reader.ReadUvarint("range index", 0, uint64(len(d.ranges)-1))
}

// reserveRanges gives each extended range buffers of its final size. The capacity
// of Bodies then bounds its extensions, and so the memory that a pack can claim.
func (d *decoder) reserveRanges(reader *binenc.Reader, remainingBytes int) {
	for _, hashed := range d.ranges {
		hashed.Bodies = slices.Clip(hashed.Bodies)
	}
	// Each added block takes at least one byte of the pack.
	remainingCount := len(reader.Rest())
	for range reader.ReadCount("size count", len(d.ranges), 3) {
		hashed := d.ranges[d.readRangeIndex(reader)]
		addedCount := int(reader.ReadUvarint("added block count", 1, uint64(min(block.MaxRangeBlocks, remainingCount))))
		maxAddedBytes := uint64(min(block.MaxRangeBytes, remainingBytes))
		addedBytes := int(reader.ReadUvarint("added body bytes", uint64(addedCount), maxAddedBytes))
		if cap(hashed.Bodies) > len(hashed.Bodies) {
			reader.Failf("range %s has two sizes", hashed.LastID())
		}
		if reader.Err() != nil {
			return
		}
		remainingBytes, remainingCount = remainingBytes-addedBytes, remainingCount-addedCount
		hashed.Bodies = append(make([]byte, 0, len(hashed.Bodies)+addedBytes), hashed.Bodies...)
		if !hashed.IsSampled() {
			hashed.Hashes = slices.Grow(hashed.Hashes, min(addedCount, addedBytes/len(block.Hash{})))
		}
	}
}

func (d *decoder) decodeExtension(reader *binenc.Reader) error {
	index := d.readRangeIndex(reader)
	extended := d.ranges[index]
	// The extension is built where Extend will append it.
	bodies, derivedOffsets := extended.Bodies[len(extended.Bodies):], d.derivedOffsets[:0]
	remainingBytes := cap(bodies)
	for derivedCount := reader.ReadUvarint("derived pointer count", 0, block.MaxRangeBytes); ; derivedCount-- {
		bodies = append(bodies, reader.ReadPrefixed("literal", block.MaxRangeBytes)...)
		if len(bodies) > remainingBytes {
			reader.Failf("extension of range %s exceeds its size", extended.LastID())
		}
		if derivedCount == 0 || reader.Err() != nil {
			break
		}
		indexAndKind := reader.ReadUvarint("target range and kind", 0, uint64(2*len(d.ranges)-1))
		target := d.ranges[indexAndKind>>1]
		sequence := target.Last() - reader.ReadUvarint("target distance", 0, uint64(target.Count-1))
		pointer := block.Pointer{ID: getBlockID(target, sequence), Kind: block.PointerKind(indexAndKind & 1)}
		derivedOffsets, bodies = append(derivedOffsets, len(bodies)), pointer.AppendEncoding(bodies)
	}
	d.derivedOffsets = derivedOffsets
	if reader.Err() != nil {
		return reader.Err()
	}
	if err := extended.Extend(bodies); err != nil {
		return err
	}
	d.ranges[index] = extended.SampleHashes()
	d.listTargets(bodies, derivedOffsets)
	return nil
}

// listTargets records the target of each pointer that does not start at a derived
// offset. A sender may put derived bytes anywhere, so only the parse of the bodies
// tells which pointers they are.
func (d *decoder) listTargets(bodies []byte, derivedOffsets []int) {
	for span := range block.FindPointers(bodies) {
		for len(derivedOffsets) > 0 && derivedOffsets[0] < span.Start {
			derivedOffsets = derivedOffsets[1:]
		}
		if len(derivedOffsets) == 0 || derivedOffsets[0] != span.Start {
			d.targets = append(d.targets, span.Parse(bodies).ID)
		}
	}
}
