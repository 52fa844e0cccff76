package ownchain

// keyGeneration is one hash table of the series. They grow fourfold and are filled to half, which keeps their probes
// short and their number small. Its slotCount is a power of 2.
type keyGeneration struct{ firstSlot, slotCount, firstOrdinal uint64 }

// firstKeyGeneration is a small table, so that a short chain has a small file.
var firstKeyGeneration = keyGeneration{firstSlot: keyPageSlots, slotCount: 512}

func (g keyGeneration) getNext() keyGeneration {
	return keyGeneration{g.firstSlot + g.slotCount, max(4*g.slotCount, 1<<16), g.firstOrdinal + g.slotCount/2}
}

// getKeySlotEnd returns the slot after the hash tables that keyCount keys use.
func getKeySlotEnd(keyCount uint64) uint64 {
	generation := firstKeyGeneration
	for generation.firstOrdinal < keyCount {
		generation = generation.getNext()
	}
	return generation.firstSlot
}

// getWrittenSlotEnd returns the slot after those that the file has with keyCount keys. The unused slots of the next
// hash table are written while the last keys of the current one arrive, so that no single checkpoint has to write
// gigabytes.
func getWrittenSlotEnd(keyCount uint64) uint64 {
	generation := firstKeyGeneration
	for generation.getNext().firstOrdinal < keyCount {
		generation = generation.getNext()
	}
	next, lastCount := generation.getNext(), generation.slotCount/8
	arrivedCount := lastCount - min(next.firstOrdinal-keyCount, lastCount)
	return next.firstSlot + arrivedCount*(next.slotCount/lastCount)
}
