package ownchain

import (
	"encoding/binary"
	"fmt"

	"github.com/salvora/blocklace/internal/slotfile"
)

const (
	// A key slot is a KeyDigest, the sequence of its block and the checksum.
	keySlotBytes = 32
	// probeSlots is the number of slots that one read of a probe covers.
	probeSlots = 8
)

// keyTable maps idempotency keys to sequences. It is a series of linear-probing
// hash tables in one sparse file. Each takes keys until it is half full and is
// never rehashed, and the next is eight times as large, so a lookup among 100
// million keys reads six small regions.
type keyTable struct {
	file *slotfile.File
	// storedCount keys are in the file. The others are in flushing, then in added.
	storedCount uint64
	flushing    keyBatch
	added       keyBatch
}

type keyBatch struct {
	digests   []KeyDigest
	sequences map[KeyDigest]uint64
}

// keyGeneration is one hash table of the series.
type keyGeneration struct{ firstSlot, slotCount, firstOrdinal uint64 }

// firstKeyGeneration is small so that a short chain has a small file.
var firstKeyGeneration = keyGeneration{firstSlot: probeSlots, slotCount: 512}

func (g keyGeneration) getNext() keyGeneration {
	return keyGeneration{g.firstSlot + g.slotCount, max(8*g.slotCount, 1<<16), g.firstOrdinal + g.slotCount/2}
}

func (t *keyTable) getCount() uint64 {
	return t.storedCount + uint64(len(t.flushing.digests)+len(t.added.digests))
}

func (t *keyTable) add(digest KeyDigest, sequence uint64) {
	if t.added.sequences == nil {
		t.added.sequences = map[KeyDigest]uint64{}
	}
	t.added.digests = append(t.added.digests, digest)
	t.added.sequences[digest] = sequence
}

// find returns the sequence of a key, or 0. A crash during a flush leaves keys
// of blocks beyond headSequence in the file; they count once replay reaches them.
func (t *keyTable) find(digest KeyDigest, headSequence uint64) (uint64, error) {
	if sequence := max(t.added.sequences[digest], t.flushing.sequences[digest]); sequence != 0 {
		return sequence, nil
	}
	for generation := firstKeyGeneration; generation.firstOrdinal < t.storedCount; generation = generation.getNext() {
		if _, sequence, err := t.probe(generation, digest); err != nil || sequence != 0 && sequence <= headSequence {
			return sequence, err
		}
	}
	return 0, nil
}

// probe returns the slot that holds digest, or the unused slot for it and sequence 0.
func (t *keyTable) probe(generation keyGeneration, digest KeyDigest) (index, sequence uint64, err error) {
	slots := make([]byte, probeSlots*keySlotBytes)
	home := binary.LittleEndian.Uint64(digest[:]) / probeSlots * probeSlots
	for distance := uint64(0); distance < generation.slotCount; distance += probeSlots {
		first := generation.firstSlot + (home+distance)%generation.slotCount
		if err := t.file.Read(first, slots); err != nil {
			return 0, 0, err
		}
		for i := range uint64(probeSlots) {
			slot := slots[i*keySlotBytes:]
			if sequence := binary.LittleEndian.Uint64(slot[len(digest):]); sequence == 0 || KeyDigest(slot) == digest {
				return first + i, sequence, nil
			}
		}
	}
	return 0, 0, fmt.Errorf("%w: the key table of %d slots is full", slotfile.ErrCorrupt, generation.slotCount)
}

func (t *keyTable) beginFlush(stamp uint64) func() error {
	batch, ordinal := t.added, t.storedCount
	t.flushing, t.added = batch, keyBatch{}
	return func() error {
		generation, slot := firstKeyGeneration, make([]byte, keySlotBytes)
		for _, digest := range batch.digests {
			for generation.getNext().firstOrdinal <= ordinal {
				generation = generation.getNext()
			}
			index, _, err := t.probe(generation, digest)
			if err != nil {
				return err
			}
			binary.LittleEndian.PutUint64(slot[copy(slot, digest[:]):], batch.sequences[digest])
			if err := t.file.Write(index, slot); err != nil {
				return err
			}
			ordinal++
		}
		return t.file.Sync(stamp)
	}
}

func (t *keyTable) endFlush() {
	t.storedCount += uint64(len(t.flushing.digests))
	t.flushing = keyBatch{}
}
