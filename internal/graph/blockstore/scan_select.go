package blockstore

import (
	"cmp"
	"io"
	"slices"
	"sort"

	"github.com/salvora/blocklace/block"
)

// selectRecords fills the queue, possibly with nothing, from the segment at the
// cursor and advances the cursor. It returns io.EOF at the end of the view.
func (s *Scanner) selectRecords() error {
	if err := s.followFloor(); err != nil {
		return err
	}
	number := s.cursor.segment
	if number == archivedSegment {
		s.selected = s.selected[:0]
		return s.selectFromArchive()
	}
	if s.cursor.offset > fileHeaderBytes {
		if err := s.view.store.rewrites.check(number, s.selectedAt); err != nil {
			return err
		}
	}
	s.selected, s.selectedAt = s.selected[:0], s.view.store.rewrites.count.Load()
	isRecent, err := s.selectFromMemory()
	if err == nil && !isRecent {
		err = s.selectFromIndex()
	}
	if err := cmp.Or(err, s.held.checkPositions(&s.view.store.rewrites)); err != nil {
		return err
	}
	s.sortSelected()
	// A fork range has one entry per block.
	s.queue, s.selectedSegment = slices.Compact(s.selected), number
	return nil
}

// sortSelected sorts by offset. A segment of one-block ranges has 130,000 entries,
// for which a radix sort is several times faster than a comparison sort.
func (s *Scanner) sortSelected() {
	const digitBits, minRadixLength = 11, 1 << 10
	if len(s.selected) < minRadixLength {
		slices.SortFunc(s.selected, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
		return
	}
	s.sortBuffer = slices.Grow(s.sortBuffer[:0], len(s.selected))[:len(s.selected)]
	for shift := 0; shift < 32; shift += digitBits {
		var starts [1 << digitBits]int32
		for i := range s.selected {
			starts[s.selected[i].offset>>shift%(1<<digitBits)]++
		}
		total := int32(0)
		for digit, count := range starts {
			starts[digit], total = total, total+count
		}
		for _, selected := range s.selected {
			start := &starts[selected.offset>>shift%(1<<digitBits)]
			s.sortBuffer[*start] = selected
			*start++
		}
		s.selected, s.sortBuffer = s.sortBuffer, s.selected
	}
}

// selectFromMemory reports false if the cursor's segment is not in memory.
func (s *Scanner) selectFromMemory() (bool, error) {
	store := s.view.store
	store.mu.RLock()
	defer store.mu.RUnlock()
	s.forked = store.graph.forked
	if s.cursor.segment < store.recent[0].number {
		return false, nil
	}
	end := store.ends[s.view.level]
	if s.cursor.segment > end.segment || s.cursor == end {
		return true, io.EOF
	}
	source := store.recent[s.cursor.segment-store.recent[0].number]
	from, limit := s.cursor.offset, source.size
	if s.cursor.segment == end.segment {
		limit, s.cursor = end.offset, end
	} else {
		s.cursor = position{segment: s.cursor.segment + 1}
	}
	for _, owner := range store.graph.sorted {
		entries := source.getRow(owner.slot).entries
		if len(entries) == 0 || entries[len(entries)-1].offset < from {
			continue
		}
		bounds := s.getRowBounds(owner.creator, position{source.number, from})
		start := sort.Search(len(entries), func(i int) bool { return bounds.isAfterStart(&entries[i]) })
		for i := start; i < len(entries) && entries[i].offset < limit && entries[i].last <= bounds.limit; i++ {
			s.selected = append(s.selected, entries[i].extent)
		}
	}
	start := sort.Search(len(source.forks), func(i int) bool { return source.forks[i].offset >= from })
	for i := start; !s.held.isMainOnly && i < len(source.forks) && source.forks[i].offset < limit; i++ {
		s.selectFork(source.number, &source.forks[i])
	}
	return true, nil
}

// rowBounds selects one creator's main ranges in a segment.
type rowBounds struct {
	held, limit uint64
	fromOffset  uint32
}

func (s *Scanner) getRowBounds(creator block.MemberID, from position) rowBounds {
	bounds := rowBounds{s.getHeldMain(creator, from.segment), s.held.getLimit(creator), from.offset}
	switch skippedBefore := s.held.getSkippedBefore(creator); {
	case skippedBefore.segment > from.segment:
		bounds.limit = 0
	case from.precedes(skippedBefore):
		bounds.fromOffset = skippedBefore.offset
	}
	return bounds
}

func (b *rowBounds) isAfterStart(e *entry) bool { return e.last > b.held && e.offset >= b.fromOffset }

func (s *Scanner) selectFork(segmentNumber uint32, candidate *forkEntry) {
	creator, record := candidate.id.Creator, position{segmentNumber, candidate.offset}
	key := branchKey{creator, candidate.branch}
	if candidate.id.Sequence > max(s.held.getSequence(key, record), s.floor.getLastSequence(key)) &&
		s.held.getLimit(creator) > 0 && !record.precedes(s.held.getSkippedBefore(creator)) {
		s.selected = append(s.selected, candidate.extent)
	}
}

func (s *Scanner) selectFromIndex() error {
	store, from := s.view.store, s.cursor.offset
	err := store.useIndex(s.cursor.segment, func(d *directory) error {
		s.selected = s.selected[:0]
		if from <= fileHeaderBytes {
			s.selectedAt = d.loadedAt
		}
		for i := range d.getRowCount() {
			if err := s.selectFromRow(d, d.getRow(i)); err != nil {
				return err
			}
		}
		if d.segment < s.held.firstForkSegment {
			return nil
		}
		return d.getForkTable().visit(store.files, 0, d.forkEntryCount, sequentialAccess, func(e forkEntry) bool {
			if e.offset >= from {
				s.selectFork(d.segment, &e)
			}
			return true
		})
	})
	if err != nil {
		return err
	}
	if len(s.selected) == 0 {
		return s.skipToSegment(s.cursor.segment + 1)
	}
	s.cursor = position{segment: s.cursor.segment + 1}
	return nil
}

func (s *Scanner) selectFromRow(d *directory, r directoryRow) error {
	bounds := s.getRowBounds(r.creator, s.cursor)
	if min(r.headSequence, bounds.limit) <= bounds.held {
		return nil
	}
	// Each entry covers at least one block, which bounds how many can be selected.
	start := r.end - int(min(r.headSequence-bounds.held, uint64(r.end-r.start)))
	return d.getEntryTable().visit(s.view.store.files, start, r.end, sequentialAccess, func(e entry) bool {
		if bounds.isAfterStart(&e) && e.last <= bounds.limit {
			s.selected = append(s.selected, e.extent)
		}
		return e.last < bounds.limit
	})
}

// skipToSegment moves the cursor to the first segment from low that may hold a
// selected record, without reading the segments before it.
func (s *Scanner) skipToSegment(low uint32) error {
	store := s.view.store
	store.mu.RLock()
	high := max(store.recent[0].number, low)
	for _, owner := range store.graph.sorted {
		spans := owner.forkSpans
		i := sort.Search(len(spans), func(i int) bool { return spans[i].segment >= max(low, s.held.firstForkSegment) })
		if i < len(spans) {
			high = min(high, spans[i].segment)
		}
	}
	store.mu.RUnlock()

	// passed gives the heads before low, up to which nothing remains to select.
	passed := &directory{}
	if low > s.floor.getFirstSegment() {
		var err error
		if passed, err = (locator{store: store}).loadHeads(low - 1); err != nil {
			return err
		}
	}
	number, err := s.view.searchSegments(low, high, func(d *directory) bool {
		for i := range d.getRowCount() {
			r := d.getRow(i)
			last := min(r.headSequence, s.held.getLimit(r.creator))
			if last > s.getHeldMain(r.creator, low) && last > passed.findRow(r.creator).headSequence {
				return true
			}
		}
		return false
	})
	if err != nil {
		return err
	}
	s.cursor = position{segment: number}
	return nil
}
