package ownchain

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// erasedAheadFileName lists the records of EraseAhead, so that Check can tell their zeros from corruption:
//
//	sequenceSet | CRC-32C (4)
const erasedAheadFileName = "erased-ahead"

// Erasure is a record that a committed entry has erased. TagSequence is its Content.ErasureSequence.
type Erasure struct{ Sequence, TagSequence uint64 }

// ListErasures returns the records up to lastSequence that the applied entries after afterIndex have erased, as far as
// one page reaches, and the last entry that it has read. It can fail with a *DamageError.
func (c *Chain) ListErasures(afterIndex, lastSequence uint64) (erasures []Erasure, lastIndex uint64, _ error) {
	candidates, lastIndex, err := c.listErasedSequences(afterIndex, c.appliedIndex, lastSequence)
	if err != nil {
		return nil, 0, err
	}
	for _, sequence := range candidates {
		slot, err := c.getContentSlot(sequence)
		if err != nil {
			return nil, 0, err
		}
		if slot.state != ContentErased {
			continue // The item was invalid.
		}
		tagSequence, err := c.findErasureSequence(sequence)
		if err != nil {
			return nil, 0, err
		}
		erasures = append(erasures, Erasure{sequence, tagSequence})
	}
	return erasures, lastIndex, nil
}

// listErasedSequences returns the sequences up to lastSequence that the entries after afterIndex and up to endIndex
// name as erased, as far as one page reaches, and the last entry that it has read.
func (c *slotReader) listErasedSequences(
	afterIndex, endIndex, lastSequence uint64,
) (candidates []uint64, lastIndex uint64, _ error) {
	lastIndex, endIndex = afterIndex, min(endIndex, afterIndex+maxPageSlots)
	for byteCount := 0; lastIndex < endIndex && byteCount < maxPageBytes && len(candidates) < maxPageSlots; lastIndex++ {
		entry, extent, err := c.log.ReadEntry(lastIndex + 1)
		if errors.Is(err, raftlog.ErrChecksum) {
			return nil, 0, &DamageError{Damage{Extent: extent}}
		} else if err != nil {
			return nil, 0, err
		}
		byteCount += len(entry.GetData())
		command, content, _ := raftlog.SplitData(entry.GetData())
		// The rest of a malformed entry is void.
		_ = visitItems(command, content, func(item *storedItem) error {
			for _, sequence := range item.ErasedSequences {
				if sequence <= lastSequence {
					candidates = append(candidates, sequence)
				}
			}
			return nil
		})
	}
	return candidates, lastIndex, nil
}

// MayEraseLater reports whether an unapplied entry erases the record at sequence, or may do so because more than a page
// of entries is unapplied. It can fail with a *DamageError.
func (c *Chain) MayEraseLater(sequence uint64) (bool, error) {
	endIndex := c.log.Last().Index
	candidates, lastIndex, err := c.listErasedSequences(c.appliedIndex, endIndex, sequence)
	return lastIndex < endIndex || slices.Contains(candidates, sequence), err
}

// EraseAhead carries out an erasure whose entry this node has not applied. The indexes must remain a function of the
// applied entries, so they do not record it, and the caller repeats it after a restart.
func (c *Chain) EraseAhead(erasure Erasure) error {
	if erasure.Sequence == 0 || erasure.Sequence > c.head.Sequence {
		return nil
	}
	slot, err := c.getContentSlot(erasure.Sequence)
	if err != nil || slot.state == ContentErased {
		return err
	}
	c.erasedAhead[erasure.Sequence] = erasure.TagSequence
	c.hasUnlistedErasure = true
	c.ClearMissing(erasure.Sequence)
	if slot.contentBytes > 0 {
		c.log.Erase(slot.contentOffset, slot.contentBytes)
	}
	return nil
}

// findErasureSequence returns Content.ErasureSequence of an erased record.
func (c *Chain) findErasureSequence(sequence uint64) (uint64, error) {
	if tagSequence, isAhead := c.erasedAhead[sequence]; isAhead {
		return tagSequence, nil
	}
	return c.FindKey(getErasureKey(sequence))
}

// PrepareErasureList returns a job, for any goroutine, that adds the records of EraseAhead to their file, or nil if
// there is no new one. Only one such job may run at a time.
func (c *Chain) PrepareErasureList() func() error {
	if !c.hasUnlistedErasure {
		return nil
	}
	c.hasUnlistedErasure = false
	sequences := slices.Collect(maps.Keys(c.erasedAhead))
	return func() error {
		listed, err := readErasureList(&c.options)
		if err != nil {
			return err
		}
		for _, sequence := range sequences {
			listed.add(sequence)
		}
		data := listed.appendEncoding(nil)
		data = binary.BigEndian.AppendUint32(data, checksum.ComputeSeeded(c.options.getSeed(erasedAheadFileName), data))
		return durable.ReplaceFile(c.options.FS, c.options.getPath(erasedAheadFileName), data)
	}
}

// readErasureList returns an empty set for a missing or corrupt file.
func readErasureList(options *Options) (sequenceSet, error) {
	data, err := durable.ReadFile(options.FS, options.getPath(erasedAheadFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return sequenceSet{}, err
	}
	end, seed := len(data)-checksum.Size, options.getSeed(erasedAheadFileName)
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != checksum.ComputeSeeded(seed, data[:end]) {
		return sequenceSet{}, nil
	}
	reader := binenc.NewReader(data[:end])
	return readSequenceSet(&reader), nil
}
