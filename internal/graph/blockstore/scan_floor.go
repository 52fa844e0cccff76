package blockstore

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// archiveScan is a scanner's state below the floor.
type archiveScan struct {
	// selected gives the blocks to return of each archived branch that has any. It is nil until it is needed.
	selected map[archive.BranchKey]sequenceInterval
	// entries is what the scan has read of the groups before end. selected only shrinks meanwhile.
	entries []archive.Entry
	end     archive.Position
	// whole is the stripe that readWholeArchivedGroup has last read.
	whole []archive.Entry
}

// sequenceInterval selects the ranges that have a block after held, and start at or before last.
type sequenceInterval struct{ held, last uint64 }

func (i sequenceInterval) selects(first, last uint64) bool { return last > i.held && first <= i.last }

// followFloor adopts a floor that has risen. It returns errRewritten if that has moved groups across a position that
// the scan relies on.
func (s *Scanner) followFloor() error {
	current := s.view.store.files.floor.Load()
	if current == s.floor {
		return nil
	}
	isRegrouped := s.floor != nil && s.floor.generation != current.generation
	for _, at := range []position{s.cursor, s.held.impliedBefore, s.held.skippedBefore} {
		if current.isShared(at.segment) || isRegrouped && at.segment == archivedSegment && at.offset > 0 {
			return errRewritten
		}
	}
	s.floor, s.archived = current, archiveScan{}
	return nil
}

// getHeldMain returns the last sequence of a main branch that a scan omits from segment on.
func (s *Scanner) getHeldMain(creator block.MemberID, segment uint32) uint64 {
	if s.floor.isShared(segment) || segment == s.floor.getFirstSegment() {
		return max(s.held.main[creator], s.floor.getLastSequence(branchKey{creator, mainBranch}))
	}
	return s.held.main[creator]
}

// selectArchivedBranches translates the held set. Its cost follows the forks that are not held.
func (s *Scanner) selectArchivedBranches() {
	held, selected := s.held, map[archive.BranchKey]sequenceInterval{}
	add := func(key branchKey) {
		heldSequence, limit := held.getSequence(key, position{}), held.getLimit(key.creator)
		if limit == 0 || held.getSkippedBefore(key.creator).segment != archivedSegment ||
			heldSequence >= s.floor.getLastSequence(key) {
			return
		}
		for _, next := range cutPieces(s.floor.byLocal[key], heldSequence+1) {
			added := sequenceInterval{max(heldSequence, next.first-1), min(next.last, limit)}
			archived := archive.BranchKey{Creator: key.creator, Number: next.archived}
			if earlier, isSelected := selected[archived]; isSelected {
				selected[archived] = sequenceInterval{min(added.held, earlier.held), max(added.last, earlier.last)}
			} else if added.held < added.last {
				selected[archived] = added
			}
		}
	}
	if held.isMainOnly || held.impliedBefore != (position{}) {
		for _, chain := range s.floor.state.Chains {
			add(branchKey{chain.Creator, mainBranch})
		}
		for key := range held.forks {
			if !held.isMainOnly {
				add(key)
			}
		}
	} else {
		for key := range s.floor.byLocal {
			add(key)
		}
	}
	s.archived.selected = selected
}

// findArchivedSerial returns the first archive segment from low that may hold a selected block. It can exceed the floor.
func (s *Scanner) findArchivedSerial(low uint32) (serial uint32, err error) {
	serial = s.floor.state.Serial + 1
	if len(s.archived.selected) == 0 || low >= serial {
		return serial, nil
	}
	var passed archive.Sequences
	if low > 1 {
		if _, passed, err = s.floor.reader.LocateManifest(low - 1); err != nil {
			return 0, err
		}
	}
	var next []block.ID
	for key, interval := range s.archived.selected {
		if key.Number != archive.MainBranch {
			chain := s.floor.state.FindChain(key.Creator)
			if found, isFound := chain.FindForkSerial(max(low, chain.Branches[key.Number].FirstSerial)); isFound {
				serial = min(serial, found)
			}
		} else if held := max(interval.held, passed.Get(key.Creator)); held < interval.last {
			next = append(next, block.ID{Creator: key.Creator, Sequence: held + 1})
		}
	}
	found, err := s.floor.reader.FindSerial(func(reached archive.Sequences) bool {
		return slices.ContainsFunc(next, func(id block.ID) bool { return reached.Get(id.Creator) >= id.Sequence })
	})
	return min(serial, found), err
}

// cutStripes returns the stripes from the one with the group at from.
func cutStripes(manifest *archive.Manifest, from archive.Position) []archive.Stripe {
	stripes := manifest.Stripes
	for len(stripes) > 1 && stripes[0].End <= from {
		stripes = stripes[1:]
	}
	return stripes
}

// readStripes reads the next stripes of a segment into archived.entries. The first read is short, for a single page.
func (s *Scanner) readStripes(serial uint32, from archive.Position) error {
	reader := s.view.getArchiveReader(s.floor)
	manifest, err := reader.LoadManifest(serial)
	if err != nil {
		return err
	}
	isSelected := func(tile *archive.Tile) bool {
		return s.archived.selected[tile.BranchKey].selects(tile.First, tile.Last)
	}
	stripes, end := cutStripes(manifest, from), archive.GetPosition(serial+1, 0)
	count := 1
	if s.archived.end > 0 {
		count = len(archive.CutStripes(stripes, isSelected))
	}
	if count < len(stripes) {
		end = stripes[count-1].End
	}
	s.archived.entries, s.selectedEntries = nil, nil
	if s.archived.entries, err = reader.ReadStripes(manifest, stripes[:count], isSelected); err == nil {
		s.archived.end = end
	}
	return err
}

// selectFromArchive is selectRecords for a few stripes below the floor. After the last it moves to the local log.
func (s *Scanner) selectFromArchive() error {
	if s.floor == nil {
		return s.skipToSegment(1)
	}
	if s.archived.selected == nil {
		s.selectArchivedBranches()
	}
	from := archive.Position(s.cursor.offset)
	if from >= s.archived.end {
		serial, err := s.findArchivedSerial(max(from.GetSerial(), 1))
		if err != nil {
			return err
		}
		if serial > s.floor.state.Serial {
			s.archived, s.selectedEntries = archiveScan{}, nil
			return s.skipToSegment(s.floor.firstSegment)
		}
		if err := s.readStripes(serial, from); err != nil {
			return err
		}
	}
	for i := range s.archived.entries {
		entry := &s.archived.entries[i]
		at := position{archivedSegment, uint32(entry.Position)}
		if entry.Position >= from && !at.precedes(s.held.getSkippedBefore(entry.Creator)) &&
			s.archived.selected[entry.GetBranchKey()].selects(entry.First, entry.Last()) {
			length := recordHeaderBytes + entry.EncodedSize() + checksumBytes
			s.selected = append(s.selected, extent{offset: uint32(i), length: uint32(length), groupOffset: at.offset})
		}
	}
	s.queue, s.selectedSegment, s.selectedEntries = s.selected, archivedSegment, s.archived.entries
	s.cursor.offset, s.forked = uint32(s.archived.end), s.view.ListForked()
	return nil
}

// decodeArchivedGroup is decodeGroup below the floor, where an extent's offset is an index in selectedEntries.
func (s *Scanner) decodeArchivedGroup() {
	for i := 0; i < len(s.queue) && s.queue[i].groupOffset == s.queue[0].groupOffset; i++ {
		s.addEntry(&s.peeked, &s.selectedEntries[s.queue[i].offset])
	}
	s.starts = make([]int, len(s.peeked.Ranges))
}

func (s *Scanner) addEntry(group *Group, entry *archive.Entry) {
	held := entry.First - 1
	for _, next := range cutPieces(s.floor.byArchived[entry.GetBranchKey()], entry.First) {
		sequence := s.held.getSequence(branchKey{entry.Creator, next.local}, position{})
		if next.first > entry.Last() || sequence < next.first {
			break
		}
		held = max(held, min(sequence, next.last))
	}
	group.add(new(s.floor.convertEntry(entry)), held)
}

// readWholeArchivedGroup is readWholeGroup below the floor.
func (s *Scanner) readWholeArchivedGroup(at archive.Position) (group Group, _ error) {
	if whole := s.archived.whole; len(whole) == 0 || at < whole[0].Position || at > whole[len(whole)-1].Position {
		manifest, err := s.floor.reader.LoadManifest(at.GetSerial())
		if err == nil {
			whole, err = s.view.getArchiveReader(s.floor).ReadStripes(manifest, cutStripes(manifest, at)[:1], archive.SelectAll)
		}
		if err != nil {
			return Group{}, err
		}
		s.archived.whole = whole
	}
	for i := range s.archived.whole {
		if entry := &s.archived.whole[i]; entry.Position == at {
			s.addEntry(&group, entry)
		}
	}
	return group, nil
}

// IsBelowFloor reports whether the scan's next selection may read the archive.
func (s *Scanner) IsBelowFloor() bool { return s.floor != nil && s.cursor.segment == archivedSegment }
