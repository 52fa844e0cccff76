package ownchain

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	// A key slot is a KeyDigest, the sequence of its block and the checksum.
	keySlotBytes = 32
	// probeSlots is the length of a run: the slots that one step of a probe covers.
	probeSlots = 8
	// maxFilteredSlots covers the first 2.8 million keys with at most 6 MiB of filters.
	maxFilteredSlots = 6 << 20
	// unusedSequence marks an unused slot, which is written like any other so that zeros are never one.
	unusedSequence = math.MaxUint64
)

func getKeySequence(slot []byte) uint64 { return binary.LittleEndian.Uint64(slot[len(KeyDigest{}):]) }

func encodeKeySlot(slot []byte, digest KeyDigest, sequence uint64) []byte {
	binary.LittleEndian.PutUint64(slot[copy(slot, digest[:]):], sequence)
	return slot
}

// keyTable maps idempotency keys to sequences. It is a series of linear-probing
// hash tables in one file. Each takes its share of keys and is never rehashed. A checkpoint rewrites a page
// for each key of a large table, so from protocol.V5 on all but the first keys go to runs.
type keyTable struct {
	file *slotfile.File
	runs keyRuns
	// storedCount keys are in the file. The others are in runs, in flushing, then in added.
	storedCount uint64
	census      keyCensus
	flushing    keyBatch
	added       keyBatch
	// writtenEnd is the slot after those that the file has once the running flush ends.
	writtenEnd uint64
	// filters has a Bloom filter for each run of probeSlots slots, or 0 if the run
	// has not been read yet. It saves the reads for most new keys.
	filters []atomic.Uint64
	// lookupPage is the buffer of find.
	lookupPage keyPage
}

type keyBatch struct {
	digests   []KeyDigest
	sequences map[KeyDigest]uint64
}

// getRun returns the first slot of the run that a probe for digest reads at distance.
func (g keyGeneration) getRun(digest KeyDigest, distance uint64) uint64 {
	return g.firstSlot + (binary.LittleEndian.Uint64(digest[:])/probeSlots*probeSlots+distance)&(g.slotCount-1)
}

// getFilterBits includes bit 0, which marks a filter as known.
func getFilterBits(digest KeyDigest) uint64 {
	return 1 | 2<<(digest[8]%63) | 2<<(digest[9]%63) | 2<<(digest[10]%63)
}

// computeFilters returns the filter of each run of page. A probe continues after a full run, so that one also passes
// what the next does, or every key at the end of the page.
func computeFilters(page *keyPage) (filters [keyPageSlots / probeSlots]uint64) {
	filter := uint64(math.MaxUint64)
	for run := len(filters) - 1; run >= 0; run-- {
		var own uint64 = 1
		slots := page.getSlots(page.firstSlot+uint64(run)*probeSlots, probeSlots)
		for ; len(slots) > 0 && getKeySequence(slots) != unusedSequence; slots = slots[keySlotBytes:] {
			own |= getFilterBits(KeyDigest(slots))
		}
		if len(slots) > 0 {
			filter = 0
		}
		filter |= own
		filters[run] = filter
	}
	return filters
}

// growFilters covers the hash tables of keyCount keys. No flush may be running.
func (t *keyTable) growFilters(keyCount uint64) {
	if count := int(min(getKeySlotEnd(keyCount), maxFilteredSlots) / probeSlots); count > len(t.filters) {
		previous := t.filters
		t.filters = make([]atomic.Uint64, count)
		for i := range previous {
			t.filters[i].Store(previous[i].Load())
		}
	}
}

// getFilter returns the filter of the run that includes slot, or nil.
func (t *keyTable) getFilter(slot uint64) *atomic.Uint64 {
	if index := slot / probeSlots; index < uint64(len(t.filters)) {
		return &t.filters[index]
	}
	return nil
}

func (t *keyTable) add(digest KeyDigest, sequence uint64) {
	if t.added.sequences == nil {
		t.added.sequences = map[KeyDigest]uint64{}
	}
	t.added.digests = append(t.added.digests, digest)
	t.added.sequences[digest] = sequence
}

// find returns the block after afterSequence that has a key, or 0. A crash during a flush leaves keys of blocks
// beyond headSequence in the file; they count once replay reaches them.
func (t *keyTable) find(digest KeyDigest, afterSequence, headSequence uint64) (uint64, error) {
	if sequence := max(t.added.sequences[digest], t.flushing.sequences[digest]); sequence > afterSequence {
		return sequence, nil
	}
	if afterSequence >= t.census.lastSequence {
		return 0, nil
	}
	if sequence, err := t.runs.find(&digest, t.lookupPage.slots[:]); sequence > afterSequence || err != nil {
		return sequence, err
	}
	for generation := firstKeyGeneration; generation.firstOrdinal < t.storedCount; generation = generation.getNext() {
		filter, bits := t.getFilter(generation.getRun(digest, 0)), getFilterBits(digest)
		if filter != nil && filter.Load() != 0 && filter.Load()&bits != bits {
			continue
		}
		_, sequence, err := generation.probe(digest, t.readLookupPage)
		if err != nil || sequence > afterSequence && sequence <= headSequence {
			return sequence, err
		}
	}
	return 0, nil
}

func (t *keyTable) readLookupPage(firstSlot uint64) (*keyPage, error) {
	page := &t.lookupPage
	if err := t.census.readPage(t.file, firstSlot, page); err != nil {
		return nil, err
	}
	if t.getFilter(firstSlot) == nil {
		return page, nil
	}
	for run, filter := range computeFilters(page) {
		t.getFilter(firstSlot+uint64(run)*probeSlots).CompareAndSwap(0, filter) // A flush may have stored a newer one.
	}
	return page, nil
}

// probe returns the slot that holds digest, or the unused slot for it and sequence 0. That slot is in the last page
// that getPage has returned.
func (g keyGeneration) probe(
	digest KeyDigest,
	getPage func(firstSlot uint64) (*keyPage, error),
) (index, sequence uint64, err error) {
	for distance := uint64(0); distance < g.slotCount; distance += probeSlots {
		first := g.getRun(digest, distance)
		page, err := getPage(first - first%keyPageSlots)
		if err != nil {
			return 0, 0, err
		}
		for index := first; index < first+probeSlots; index++ {
			slot := page.getSlots(index, 1)
			if getKeySequence(slot) == unusedSequence {
				return index, 0, nil
			}
			if KeyDigest(slot) == digest {
				return index, getKeySequence(slot), nil
			}
		}
	}
	return 0, 0, fmt.Errorf("%w: the key table of %d slots is full", slotfile.ErrCorrupt, g.slotCount)
}
