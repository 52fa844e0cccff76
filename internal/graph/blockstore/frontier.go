package blockstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"sort"

	"github.com/salvora/blocklace/block"
)

// Frontier returns, sorted, the head of each main branch and the fork heads that no block points to. Every block of
// the view is in their past.
func (v View) Frontier() block.Frontier {
	heads, _ := v.AppendChangedHeads(nil, 0)
	return heads
}

// GetFrontierAndEnd returns the frontier and the position that follows its last group.
func (v View) GetFrontierAndEnd() (block.Frontier, GroupPosition) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	heads, _ := v.appendChangedHeadsLocked(nil, 0)
	return heads, v.store.ends[v.level].toGroupPosition()
}

// AppendChangedHeads appends to dst, in frontier order, the frontier's heads of each creator that changed after
// version since, and returns the current version. With since 0 it appends the whole frontier. It does not allocate if
// dst is large enough.
func (v View) AppendChangedHeads(dst block.Frontier, since Version) (block.Frontier, Version) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	return v.appendChangedHeadsLocked(dst, since)
}

func (v View) appendChangedHeadsLocked(dst block.Frontier, since Version) (block.Frontier, Version) {
	s := v.store
	if since == s.versions[v.level] {
		return dst, since
	}
	if since == 0 {
		dst = slices.Grow(dst, len(s.graph.sorted))
	}
	for _, owner := range s.graph.sorted {
		if owner.versions[v.level] <= since {
			continue
		}
		start := len(dst)
		dst = v.appendHead(dst, &owner.main)
		for _, b := range owner.listed {
			if !b.isSponsored(v.level) {
				dst = v.appendHead(dst, b)
			}
		}
		if len(dst) > start+1 {
			slices.SortFunc(dst[start:], block.ID.Compare)
		}
	}
	return dst, s.versions[v.level]
}

func (v View) appendHead(dst block.Frontier, b *branch) block.Frontier {
	if current := &b.heads[v.level]; current.sequence > 0 {
		return append(dst, block.ID{Creator: b.chain.creator, Sequence: current.sequence, Hash: current.hash})
	}
	return dst
}

// MainHeads returns the head of each creator's main branch, sorted.
func (v View) MainHeads() block.Frontier { return v.listHeads(1) }

// ListAllHeads returns the heads of all branches, sorted. Its cost grows with the forks.
func (v View) ListAllHeads() block.Frontier { return block.NewFrontier(v.listHeads(-1)) }

// ListFirstForkHeads returns the head of the first fork branch of each creator that has one.
func (v View) ListFirstForkHeads() (heads block.Frontier) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	for _, creator := range v.store.graph.forked {
		heads = v.appendHead(heads, v.store.graph.chains[creator].branches[1])
	}
	return block.NewFrontier(heads)
}

// listHeads returns the heads of each creator's first branchCount branches, or of all if that is negative.
func (v View) listHeads(branchCount int) block.Frontier {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	heads := make(block.Frontier, 0, len(v.store.graph.sorted))
	for _, owner := range v.store.graph.sorted {
		for number := 0; number != branchCount && number < len(owner.branches); number++ {
			heads = v.appendHead(heads, owner.branches[number])
		}
	}
	return heads
}

// chainDigest is the sum of a chain's heads, in four lanes.
type chainDigest [4]uint64

func (d *chainDigest) replace(previous, next *head) {
	for lane := range d {
		d[lane] += next.getLane(lane) - previous.getLane(lane)
	}
}

func (h *head) getLane(lane int) uint64 {
	if h.sequence == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(h.hash[8*lane:])
}

// GetDigest returns a value that is equal in two views if they hold the same blocks of creators, whatever their order
// and main branches, and zero if there is none. It also returns the end of the view at that time.
func (v View) GetDigest(creators []block.MemberID) (digest block.Hash, end GroupPosition) {
	v.store.mu.RLock()
	defer v.store.mu.RUnlock()
	for _, creator := range creators {
		if owner := v.store.graph.chains[creator]; owner != nil {
			for lane, sum := range owner.digests[v.level] {
				binary.LittleEndian.PutUint64(digest[8*lane:], binary.LittleEndian.Uint64(digest[8*lane:])+sum)
			}
		}
	}
	return digest, v.store.ends[v.level].toGroupPosition()
}

// GetAnchor returns the checksum of the record before a position, or ErrNotFound beyond the view. It covers that
// record's time and offset, so another log, or this one after it has lost those records, has another anchor there.
// The anchor of a position whose meaning depends on the floor changes with it.
func (v View) GetAnchor(at GroupPosition) (uint32, error) {
	f, located := v.store.files.floor.Load(), at.toPosition()
	switch {
	case at == 0:
		return 0, nil
	case located.segment == archivedSegment:
		return v.getArchivedAnchor(f, located)
	case located.segment < f.getFirstSegment():
		return 0, ErrNotFound
	case f != nil && located.segment == f.firstSegment && located.offset <= fileHeaderBytes:
		return getManifestAnchor(f.manifest), nil
	}
	anchor, err := v.readLocalAnchor(at)
	if f.isShared(located.segment) {
		anchor ^= getManifestAnchor(f.manifest)
	}
	return anchor, err
}

func (v View) readLocalAnchor(at GroupPosition) (uint32, error) {
	s, before := v.store, at.toPosition()
	s.mu.RLock()
	end := s.ends[v.level]
	s.mu.RUnlock()
	if before.offset <= fileHeaderBytes {
		before = position{max(before.segment, 1) - 1, 0}
	}
	if before.segment == 0 {
		return 0, nil
	}
	if end.precedes(before) {
		return 0, ErrNotFound
	}
	length, _, err := s.getDurableLength(before.segment, end)
	if err != nil || before.offset > length {
		return 0, cmp.Or(err, ErrNotFound)
	}
	var anchor [checksumBytes]byte
	before.offset = cmp.Or(before.offset, length) - checksumBytes
	err = s.readLog(anchor[:], before, randomAccess)
	return getLastChecksum(anchor[:]), err
}

// GetFrontierAt returns heads whose past is the groups before a position of the view, or nil if that takes more than
// maxCount heads, or the position is below the floor or near it.
func (v View) GetFrontierAt(at GroupPosition, maxCount int) (block.Frontier, error) {
	loadedAt := v.store.rewrites.count.Load()
	if f := v.store.files.floor.Load(); f != nil && at.toPosition().segment <= max(f.lastSharedSegment, f.firstSegment) {
		return nil, nil
	}
	heads, err := v.listMainHeadsBefore(at.toPosition())
	if err != nil {
		return nil, err
	}
	scanner, err := v.Scan(heads)
	if err != nil {
		return nil, err
	}
	keys := slices.SortedFunc(maps.Keys(scanner.held.forks), func(a, b branchKey) int {
		return cmp.Or(a.creator.Compare(b.creator), cmp.Compare(a.number, b.number))
	})
	// Branches are numbered in log order, so those after the first one that starts too late do too.
	isFinished := map[block.MemberID]bool{}
	for _, key := range keys {
		if isFinished[key.creator] {
			continue
		}
		last, isFound, err := v.findLastBlockBefore(key, at.toPosition())
		if err != nil {
			return nil, err
		}
		isFinished[key.creator] = !isFound
		if isFound && last.Sequence > scanner.held.forks[key] {
			heads = append(heads, last)
		}
		if len(heads) > maxCount {
			return nil, nil
		}
	}
	return block.NewFrontier(heads), v.store.rewrites.check(at.toPosition().segment, loadedAt)
}

func (v View) findLastBlockBefore(key branchKey, end position) (last block.ID, isFound bool, err error) {
	v.store.mu.RLock()
	b := v.store.graph.chains[key.creator].branches[key.number]
	first, heads := b.first, v.appendHead(nil, b)
	v.store.mu.RUnlock()
	if len(heads) == 0 {
		return last, false, nil
	}
	for last = heads[0]; last.Sequence >= first; {
		_, found, err := v.locateFork(last)
		if err != nil || (position{found.segment, found.offset}).precedes(end) {
			return last, true, err
		}
		stored, err := v.store.readRecord(found)
		if err != nil {
			return last, false, err
		}
		last = stored.signed.ParentID()
	}
	return last, false, nil
}

func (v View) listMainHeadsBefore(end position) (heads block.Frontier, err error) {
	sequences := map[block.MemberID]uint64{}
	if end.segment > 1 {
		err = v.store.addMainSequences(sequences, position{end.segment - 1, maxSegmentBytes << 1}, true)
	}
	if err == nil && end.offset > fileHeaderBytes {
		err = v.store.addMainSequences(sequences, end, false)
	}
	for _, head := range v.MainHeads() {
		head.Sequence = sequences[head.Creator]
		if head.Sequence > 0 && err == nil {
			head.Hash, err = v.HashAt(head.Creator, head.Sequence)
			heads = append(heads, head)
		}
	}
	return heads, err
}

// addMainSequences sets the last sequence of each creator that has a main range before end in end's segment or, with
// isSegmentEnd, in any earlier one.
func (s *Store) addMainSequences(sequences map[block.MemberID]uint64, end position, isSegmentEnd bool) error {
	s.mu.RLock()
	if first := s.recent[0].number; end.segment >= first {
		defer s.mu.RUnlock()
		source := s.recent[end.segment-first]
		for i := 0; isSegmentEnd && i < len(source.ending.heads); i++ {
			sequences[source.ending.heads[i].creator] = source.ending.heads[i].sequence
		}
		for _, owner := range s.graph.sorted {
			entries := source.getRow(owner.slot).entries
			if count := sort.Search(len(entries), func(i int) bool { return entries[i].offset >= end.offset }); count > 0 {
				sequences[owner.creator] = entries[count-1].last
			}
		}
		return nil
	}
	s.mu.RUnlock()
	if isSegmentEnd {
		heads, err := locator{store: s}.loadHeads(end.segment)
		for i := 0; err == nil && i < heads.getRowCount(); i++ {
			sequences[heads.getRow(i).creator] = heads.getRow(i).headSequence
		}
		return err
	}
	return s.useIndex(end.segment, func(d *directory) error {
		for i := range d.getRowCount() {
			r := d.getRow(i)
			err := d.getEntryTable().visit(s.files, r.start, r.end, sequentialAccess, func(e entry) bool {
				if e.offset < end.offset {
					sequences[r.creator] = e.last
				}
				return e.offset < end.offset
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// CompleteFrontier returns options.Held, which another store may have made, with the blocks that it implies without
// this store knowing: it has not listed the pointers that it stored before a creator's first fork, or in format 1.
// It reads the log from the first block that is in doubt to the last head.
func (v View) CompleteFrontier(options ScanOptions) (block.Frontier, error) {
	for options.Creators = v.ListForked(); len(options.Creators) > 0; {
		added, err := v.findUnlistedTargets(options)
		if err != nil || len(added) == 0 {
			return options.Held, err
		}
		options.Held = block.NewFrontier(slices.Concat(options.Held, added))
	}
	return options.Held, nil
}

func (v View) findUnlistedTargets(options ScanOptions) (targets block.Frontier, err error) {
	heads := options.Held
	doubtful, err := v.ScanWith(options)
	if err == nil {
		err = doubtful.fillQueue()
	}
	lastSegment := v.store.getLastUnlistedSegment()
	if errors.Is(err, io.EOF) || err == nil && doubtful.selectedSegment > lastSegment {
		return nil, nil
	}
	var end GroupPosition
	for i := 0; i < len(heads) && err == nil; i++ {
		var at GroupPosition
		at, err = v.LocateGroup(heads[i])
		end = max(end, at)
	}
	if err != nil {
		return nil, err
	}
	scanner := v.newScanner()
	for scanner.SkipTo(doubtful.GetPosition()); ; scanner.Advance() {
		group, err := scanner.Peek()
		if errors.Is(err, io.EOF) || err == nil && (scanner.GetPosition() > end || scanner.selectedSegment > lastSegment) {
			return targets, nil
		}
		for i := 0; i < len(group.Ranges) && err == nil; i++ {
			key := branchKey{group.Ranges[i].Creator, group.Branches[i]}
			heldSequence := doubtful.held.getSequence(key, scanner.GetPosition().toPosition())
			targets, err = doubtful.appendForkedTargets(targets, &group.Ranges[i], heldSequence)
		}
		if err != nil {
			return nil, err
		}
	}
}

// appendForkedTargets appends the blocks of forked creators that the scan selects and that source points to up to a
// sequence.
func (s *Scanner) appendForkedTargets(dst block.Frontier, source *block.Range, last uint64) (block.Frontier, error) {
	for sequence, pointer := range source.Pointers() {
		if sequence > last || !s.HasForks(pointer.ID.Creator) {
			continue
		}
		isOmitted, err := s.OmitsBlock(pointer.ID)
		if err != nil {
			return nil, err
		}
		if !isOmitted {
			dst = append(dst, pointer.ID)
		}
	}
	return dst, nil
}

func (s *logState) getLastUnlistedSegment() uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	last := s.graph.lastFormat1Segment
	for _, creator := range s.graph.forked {
		last = max(last, s.graph.chains[creator].forkSpans[0].segment)
	}
	return last
}

// CountForkReorderings returns how many repairs since Open have changed the order of a log with forks.
func (v View) CountForkReorderings() uint64 { return v.store.forkReorderingCount.Load() }
