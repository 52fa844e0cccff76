package ownchain

import (
	"cmp"
	"slices"
)

// keyFlush writes the keys of one checkpoint, off the loop.
type keyFlush struct {
	table *keyTable
	stamp uint64
	// firstOrdinal is the number of keys before those of the flush.
	firstOrdinal uint64
	// The unused slots from fillFirst to fillEnd, exclusive, are written first.
	fillFirst, fillEnd uint64
	// tableKeys and runKeys divide the keys of the flush.
	tableKeys, runKeys keyBatch
	// census and runs are complete after run.
	census keyCensus
	runs   []keyRunInfo
	page   keyPage
}

// beginFlush takes the added keys, which belong to the blocks up to lastSequence.
func (t *keyTable) beginFlush(stamp, lastSequence uint64, writesRun bool) *keyFlush {
	t.flushing, t.added = t.added, keyBatch{}
	flush := &keyFlush{table: t, stamp: stamp, firstOrdinal: t.storedCount, fillFirst: t.writtenEnd, tableKeys: t.flushing}
	if writesRun {
		flush.tableKeys, flush.runKeys = keyBatch{}, t.flushing
	}
	t.growFilters(flush.countTableKeys())
	flush.fillEnd = getWrittenSlotEnd(flush.countTableKeys())
	flush.census = keyCensus{lastSequence, make([]byte, getKeySlotEnd(flush.countTableKeys())/keyPageSlots)}
	t.writtenEnd = flush.fillEnd
	return flush
}

// countTableKeys returns the number of keys in the hash tables after the flush.
func (f *keyFlush) countTableKeys() uint64 { return f.firstOrdinal + uint64(len(f.tableKeys.digests)) }

func (t *keyTable) endFlush(flush *keyFlush) {
	t.census, t.storedCount, t.runs.current, t.flushing = flush.census, flush.countTableKeys(), t.runs.next, keyBatch{}
}

func (f *keyFlush) run() (err error) {
	if f.runs, err = f.table.runs.flush(f.runKeys); err != nil {
		return err
	}
	copy(f.census.pageCounts, f.table.census.pageCounts)
	// This drops the keys that an interrupted checkpoint has left there. Replay has added them again.
	unusedSlot := encodeKeySlot(make([]byte, keySlotBytes), KeyDigest{}, unusedSequence)
	if err := f.table.file.Fill(f.fillFirst, f.fillEnd, unusedSlot); err != nil {
		return err
	}
	digests, ordinal := f.tableKeys.digests, f.firstOrdinal
	for generation := firstKeyGeneration; len(digests) > 0; generation = generation.getNext() {
		endOrdinal := max(generation.getNext().firstOrdinal, ordinal)
		count := min(endOrdinal-ordinal, uint64(len(digests)))
		if err := f.insertKeys(generation, digests[:count]); err != nil {
			return err
		}
		digests, ordinal = digests[count:], ordinal+count
	}
	if err := f.writePage(); err != nil {
		return err
	}
	return f.table.file.Sync(f.stamp)
}

// insertKeys sorts digests by slot, so that the keys of a page share one read and one write.
func (f *keyFlush) insertKeys(generation keyGeneration, digests []KeyDigest) error {
	slices.SortFunc(digests, func(first, second KeyDigest) int {
		return cmp.Compare(generation.getRun(first, 0), generation.getRun(second, 0))
	})
	for _, digest := range digests {
		index, _, err := generation.probe(digest, f.getPage)
		if err != nil {
			return err
		}
		f.page.put(index, digest, f.tableKeys.sequences[digest])
	}
	return nil
}

func (f *keyFlush) getPage(firstSlot uint64) (*keyPage, error) {
	if f.page.firstSlot == firstSlot {
		return &f.page, nil
	}
	if err := f.writePage(); err != nil {
		return nil, err
	}
	return &f.page, f.table.census.readPage(f.table.file, firstSlot, &f.page)
}

func (f *keyFlush) writePage() error {
	page := &f.page
	first, end := page.changedFirst, page.changedEnd
	if end == 0 {
		return nil
	}
	if err := f.table.file.Write(first, page.getSlots(first, end-first)); err != nil {
		return err
	}
	page.changedEnd = 0
	f.census.pageCounts[first/keyPageSlots] = page.countKeys(f.census.lastSequence)
	if f.table.getFilter(page.firstSlot) == nil {
		return nil
	}
	for run, filter := range computeFilters(page) {
		f.table.getFilter(page.firstSlot + uint64(run)*probeSlots).Store(filter)
	}
	return nil
}
