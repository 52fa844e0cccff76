package ownchain

import (
	"errors"

	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

const (
	// One step of a scrub covers at most this many entries and blocks, and reads about this many bytes for each.
	scrubStepCount  = 8192
	scrubStepBytes  = 4 << 20
	scrubIndexSlots = 32768
	// scrubThrottleShift divides those limits by 16, to about a millisecond of work.
	scrubThrottleShift = 4
	// scrubStepDamages ends a step early, so that the repairs keep up with it.
	scrubStepDamages = 256
	// scrubWindowBytes is the least size of a read, which then serves the following extents.
	scrubWindowBytes = 128 << 10
)

// Scrub is one pass over the checkpointed part of a chain.
type Scrub struct {
	chain *Chain
	// The pass has checked everything up to these.
	index, sequence, keySlot, summarySlot uint64
	keyRuns                               keyRunScrub
	// entrySequence is the last block of the entries up to index.
	entrySequence uint64
	// erasedRegions are those that the step has yet to read back.
	erasedRegions []raftlog.Extent
	// Damages are the corrupt regions that the last step found.
	Damages []Damage
	// IncompleteErasures are the erased contents, and those without a block, that the last step found not to be all zeros.
	IncompleteErasures []raftlog.Extent
	// IsComplete reports that the last step reached the end.
	IsComplete bool
	// IsThrottled makes the next step small.
	IsThrottled bool
	// ReadsDevice makes the pass evict the log from the page cache before it reads it. The cache would hide damage.
	ReadsDevice bool
	evicted     pagecache.Cursor
}

// windowReader reads nearby regions of the log with few system calls.
type windowReader struct {
	log *raftlog.Log
	// An entry has its items before its contents, so each has its own window.
	windows   [2]logWindow
	readBytes int
}

type logWindow struct {
	offset int64
	data   []byte
}

// The indexes of windowReader.windows.
const (
	commandWindow = iota
	contentWindow
)

func (r *windowReader) read(windowIndex int, offset int64, length uint32) ([]byte, error) {
	for _, held := range r.windows {
		if start := offset - held.offset; start >= 0 && start+int64(length) <= int64(len(held.data)) {
			return held.data[start:][:length], nil
		}
	}
	data, err := r.log.ReadStored(offset, max(length, scrubWindowBytes))
	if err != nil {
		return nil, err
	}
	r.windows[windowIndex] = logWindow{offset, data}
	r.readBytes += len(data)
	return data[:length], nil
}

// NewScrub returns a pass that starts at the first block.
func (c *Chain) NewScrub() *Scrub {
	return &Scrub{chain: c, keyRuns: keyRunScrub{pending: c.checkpointed.keyRuns}}
}

// PrepareStep returns a job, for any goroutine, that checks the next part.
func (s *Scrub) PrepareStep() func() error {
	limit := s.chain.checkpointed
	entryCursor := s.chain.newSlotCursor(s.entrySequence+1, limit.head.Sequence)
	contentCursor := s.chain.newSlotCursor(s.sequence+1, limit.head.Sequence)
	return func() error {
		s.Damages, s.IncompleteErasures, s.erasedRegions = nil, nil, nil
		if limit.appliedIndex == 0 {
			s.IsComplete = true
			return nil
		}
		keyEnd, summaryEnd := getWrittenSlotEnd(limit.keyCount), limit.head.Sequence/summaryBlocks+1
		firstKeySlot, firstSummarySlot := s.advanceCursor(&s.keySlot, keyEnd), s.advanceCursor(&s.summarySlot, summaryEnd)
		err := errors.Join(
			limit.getKeyCensus().verify(s.chain.keys.file, firstKeySlot-firstKeySlot%keyPageSlots, s.keySlot),
			s.keyRuns.verify(&s.chain.options, s.scaleLimit(scrubIndexSlots)),
			s.chain.summaries.Verify(firstSummarySlot, s.summarySlot),
			s.checkEntries(limit.appliedIndex, &entryCursor),
			s.checkContents(&contentCursor),
			s.checkErasedRegions(),
		)
		s.IsComplete = s.keySlot == keyEnd && len(s.keyRuns.pending) == 0 && s.summarySlot == summaryEnd &&
			s.index == limit.appliedIndex && s.sequence == limit.head.Sequence
		return err
	}
}

func (s *Scrub) scaleLimit(limit uint64) uint64 {
	if s.IsThrottled {
		return limit >> scrubThrottleShift
	}
	return limit
}

// advanceCursor moves cursor past the slots of one step, and returns the first of them.
func (s *Scrub) advanceCursor(cursor *uint64, end uint64) (first uint64) {
	first = *cursor
	*cursor = min(end, first+s.scaleLimit(scrubIndexSlots))
	return first
}

func (s *Scrub) checkEntries(lastIndex uint64, cursor *slotCursor) error {
	entries, err := s.chain.log.ListStoredEntries(s.index+1, int(min(lastIndex-s.index, s.scaleLimit(scrubStepCount))))
	reader := &windowReader{log: s.chain.log}
	for i := 0; err == nil && i < len(entries) && s.hasBudget(reader); i++ {
		yield.ToPoller()
		err = s.checkEntry(reader, entries[i], cursor)
		s.index, s.entrySequence = s.index+1, cursor.sequence-1
	}
	return err
}

func (s *Scrub) checkEntry(reader *windowReader, entry raftlog.StoredEntry, cursor *slotCursor) error {
	if _, err := s.checkExtent(reader, Damage{Extent: entry.Prefix}); err != nil {
		return err
	}
	regions, err := cursor.listVoidContent(entry)
	for _, region := range regions {
		s.addErasedRegion(reader, region)
	}
	return err
}

func (s *Scrub) addErasedRegion(reader *windowReader, region raftlog.Extent) {
	s.erasedRegions = append(s.erasedRegions, region)
	reader.readBytes += int(region.Length)
}

func (s *Scrub) checkErasedRegions() (err error) {
	s.IncompleteErasures, err = s.chain.log.SelectStaleRegions(s.erasedRegions)
	return err
}

func (s *Scrub) checkContents(cursor *slotCursor) error {
	cursor.lastSequence = min(cursor.lastSequence, s.sequence+s.scaleLimit(scrubStepCount))
	for reader := (&windowReader{log: s.chain.log}); cursor.hasSlot() && s.hasBudget(reader); cursor.advance() {
		yield.ToPoller()
		slot, err := cursor.readSlot()
		if err != nil {
			return err
		}
		s.sequence++
		if err := s.checkContent(reader, &slot); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scrub) hasBudget(reader *windowReader) bool {
	return uint64(reader.readBytes) < s.scaleLimit(scrubStepBytes) && len(s.Damages) < scrubStepDamages
}

func (s *Scrub) checkContent(reader *windowReader, slot *blockSlot) error {
	switch slot.state {
	case ContentErased:
		s.addErasedRegion(reader, raftlog.Extent{Offset: slot.contentOffset, Length: slot.contentBytes})
		return nil
	case ContentAvailable:
		encoding, err := s.checkExtent(reader, Damage{Extent: slot.item})
		if encoding == nil {
			return err
		}
		item, err := DecodeItem(encoding)
		if err == nil {
			_, err = s.checkExtent(reader, Damage{slot.getContentExtent(&item), s.sequence})
		}
		return err
	default:
		return nil
	}
}

// checkExtent returns the bytes of candidate if they are intact, and otherwise records it.
func (s *Scrub) checkExtent(reader *windowReader, candidate Damage) ([]byte, error) {
	windowIndex := commandWindow
	if candidate.Sequence != 0 {
		windowIndex = contentWindow
	}
	if s.ReadsDevice {
		s.chain.log.Evict(s.evicted.Advance(candidate.Extent.End() + scrubWindowBytes))
	}
	data, err := reader.read(windowIndex, candidate.Extent.Offset, candidate.Extent.Length)
	if err == nil && candidate.Extent.Verify(data) != nil {
		s.Damages, data = append(s.Damages, candidate), nil
	}
	return data, err
}
