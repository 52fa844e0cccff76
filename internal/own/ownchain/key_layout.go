package ownchain

import "math"

// keyLayout gives the sizes of the key table's hash tables. The first ones grow fourfold and are filled to half, which
// keeps their probes short and their number small. From the slot with its value on they double and are filled to three
// quarters, so that a long chain takes 43 to 85 bytes per key instead of 64 to 256. 0, as in an earlier release, is never.
type keyLayout uint64

// selectKeyLayout returns the layout that doubles the tables beyond those with filters, and beyond writtenEnd.
func selectKeyLayout(writtenEnd uint64) keyLayout {
	generation := keyLayout(0).getFirst()
	for generation.firstSlot < writtenEnd || generation.firstSlot+generation.slotCount <= maxFilteredSlots {
		generation = generation.getNext()
	}
	return keyLayout(generation.firstSlot)
}

// keyGeneration is one hash table of the series. Its slotCount is a power of 2.
type keyGeneration struct {
	firstSlot, slotCount, firstOrdinal uint64
	firstDoubledSlot                   uint64
}

// getFirst returns a small table, so that a short chain has a small file.
func (l keyLayout) getFirst() keyGeneration {
	first := keyGeneration{firstSlot: keyPageSlots, slotCount: 512, firstDoubledSlot: uint64(l)}
	if l == 0 {
		first.firstDoubledSlot = math.MaxUint64
	}
	return first
}

func (g keyGeneration) getNext() keyGeneration {
	next := keyGeneration{
		g.firstSlot + g.slotCount,
		max(4*g.slotCount, 1<<16),
		g.firstOrdinal + g.slotCount/2,
		g.firstDoubledSlot,
	}
	if g.firstSlot >= g.firstDoubledSlot {
		next.firstOrdinal += g.slotCount / 4
	}
	if next.firstSlot >= g.firstDoubledSlot {
		next.slotCount = 2 * g.slotCount
	}
	return next
}

// getSlotEnd returns the slot after the hash tables that keyCount keys use.
func (l keyLayout) getSlotEnd(keyCount uint64) uint64 {
	generation := l.getFirst()
	for generation.firstOrdinal < keyCount {
		generation = generation.getNext()
	}
	return generation.firstSlot
}

// getWrittenSlotEnd returns the slot after those that the file has with keyCount keys. The unused slots of the next
// hash table are written while the last keys of the current one arrive, so that no single checkpoint has to write
// gigabytes.
func (l keyLayout) getWrittenSlotEnd(keyCount uint64) uint64 {
	generation := l.getFirst()
	for generation.getNext().firstOrdinal < keyCount {
		generation = generation.getNext()
	}
	next, lastCount := generation.getNext(), generation.slotCount/8
	arrivedCount := lastCount - min(next.firstOrdinal-keyCount, lastCount)
	return next.firstSlot + arrivedCount*(next.slotCount/lastCount)
}
