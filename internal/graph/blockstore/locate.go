package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/lru"
)

// directoryCacheBytes holds the directories of 2,700 segments of 300 creators.
const directoryCacheBytes = 16 << 20

// directoryCache keeps the directories that searches across segments read.
type directoryCache struct {
	mu    sync.Mutex
	cache *lru.Cache[uint32, *directory]
}

func newDirectoryCache() *directoryCache {
	return &directoryCache{cache: lru.New[uint32, *directory](directoryCacheBytes, nil)}
}

// get returns nil for a segment that is not cached.
func (c *directoryCache) get(segmentNumber uint32) *directory {
	c.mu.Lock()
	defer c.mu.Unlock()
	loaded, _ := c.cache.Get(segmentNumber)
	return loaded
}

func (c *directoryCache) put(loaded *directory) {
	const overheadBytes = 200
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cache.Put(loaded.segment, loaded, len(loaded.rows)+overheadBytes)
}

// findCachedDirectory returns nil unless the segment's current directory is cached.
func (s *segmentStorage) findCachedDirectory(segmentNumber uint32) *directory {
	if loaded := s.directories.get(
		segmentNumber,
	); loaded != nil &&
		s.rewrites.check(segmentNumber, loaded.loadedAt) == nil {
		return loaded
	}
	return nil
}

func (s *segmentStorage) loadDirectory(segmentNumber uint32) (*directory, error) {
	if cached := s.findCachedDirectory(segmentNumber); cached != nil {
		return cached, nil
	}
	loadedAt := s.rewrites.count.Load()
	loaded, err := s.files.readDirectory(segmentNumber)
	if err == nil {
		err = s.files.checkSameLog(loaded, logFile)
		if errors.Is(err, ErrArchiveUnavailable) {
			loaded.loadedAt = loadedAt
			return loaded, nil // a search passes segments whose records it does not read
		}
	}
	if err != nil {
		return nil, err
	}
	loaded.loadedAt = loadedAt
	s.directories.put(loaded)
	return loaded, nil
}

// readMatchingDirectory is readDirectory for an index that agrees with its log and its manifest.
func (f *fileSet) readMatchingDirectory(segmentNumber uint32) (*directory, error) {
	loaded, err := f.readDirectory(segmentNumber)
	if err == nil {
		err = f.checkSameLog(loaded, logFile)
	}
	if err == nil {
		err = f.checkSameLog(loaded, manifestFile)
	}
	return loaded, err
}

// tryIndex calls use with a sealed segment's directory.
func (s *segmentStorage) tryIndex(segmentNumber uint32, use func(*directory) error) error {
	loaded, err := s.loadDirectory(segmentNumber)
	if err != nil {
		return err
	}
	err = use(loaded)
	return cmp.Or(s.rewrites.check(segmentNumber, loaded.loadedAt), err)
}

func needsRebuild(err error) bool {
	return errors.Is(err, errIndexCorrupt) || errors.Is(err, errRewritten)
}

// useIndex is tryIndex, except that it rebuilds an index that turns out to be corrupt, and calls use again.
func (s *Store) useIndex(segmentNumber uint32, use func(*directory) error) error {
	attempt := func() error { return s.tryIndex(segmentNumber, use) }
	if err := attempt(); !needsRebuild(err) {
		return err
	}
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	// Another reader or a repair may have replaced the index meanwhile.
	err := attempt()
	if !needsRebuild(err) {
		return err
	}
	if err := s.rebuildMetadata(segmentNumber, err); err != nil {
		return err
	}
	return attempt()
}

// searchSegments returns the first sealed segment from low up to but excluding
// high whose heads satisfy a monotonic predicate, or high. It gallops back
// from high, so the cost depends on the result's age, not on the history's size.
func (v locator) searchSegments(low, high uint32, isAtOrAfter func(*directory) bool) (uint32, error) {
	for step := uint32(1); low < high; {
		probe := low + (high-low)/2
		if step != 0 {
			probe = high - min(step, high-low)
		}
		heads, err := v.loadHeads(probe)
		if err != nil {
			return 0, err
		}
		if isAtOrAfter(heads) {
			high, step = probe, step*2
		} else {
			low, step = probe+1, 0
		}
	}
	return high, nil
}

// location is where a block's record is stored.
type location struct {
	segment uint32
	extent
	// loadedAt is rewriteLog.count before the location was looked up.
	loadedAt uint64
	// creator and sequence name a block that the record must hold.
	creator  block.MemberID
	sequence uint64
	// archived is the record of a block below the floor, or nil.
	archived *record
}

// findRecentEntry returns the in-memory entry of a committed main-branch block.
// The caller holds mu.
func (s *logState) findRecentEntry(owner *chain, sequence uint64) (uint32, *entry) {
	for _, candidate := range slices.Backward(s.recent) {
		if owner.slot >= len(candidate.rows) {
			continue
		}
		if r := &candidate.rows[owner.slot]; len(r.entries) > 0 && r.first <= sequence {
			return candidate.number, &r.entries[r.search(sequence)]
		}
	}
	return 0, nil
}

// locateMain finds the record of a block on a main branch. If only the index of the block's own segment is unusable,
// it returns that segment with the error.
func (v locator) locateMain(creator block.MemberID, sequence uint64) (location, error) {
	s := v.store
	s.mu.RLock()
	if sequence == 0 || sequence > s.graph.getMainHead(creator, v.level).sequence {
		s.mu.RUnlock()
		return location{}, ErrNotFound
	}
	if number, found := s.findRecentEntry(s.graph.chains[creator], sequence); found != nil {
		defer s.mu.RUnlock()
		return location{number, found.extent, s.rewrites.count.Load(), creator, sequence, nil}, nil
	}
	firstRecent, f := s.recent[0].number, s.files.floor.Load()
	s.mu.RUnlock()
	if key := (branchKey{creator, mainBranch}); sequence <= f.getLastSequence(key) {
		return v.locateBelowFloor(f, key, sequence)
	}

	// Loading an archived segment's directory reads the end of its log, which a local block must not wait for.
	first, archived := f.getFirstSegment(), s.loadLastArchivedDirectory()
	if archived != nil && archived.segment < firstRecent && sequence > archived.findRow(creator).headSequence {
		first = max(first, archived.segment+1)
	}
	number, err := v.searchSegments(
		first,
		firstRecent,
		func(d *directory) bool { return d.findRow(creator).headSequence >= sequence },
	)
	if err != nil {
		return location{}, err
	}
	if number == firstRecent {
		return location{}, fmt.Errorf("no index lists block %d of %s: %w", sequence, creator, ErrCorrupt)
	}
	var found entry
	var loadedAt uint64
	err = v.useIndex(number, func(d *directory) (err error) {
		r := d.findRow(creator)
		loadedAt = d.loadedAt
		found, _, err = d.getEntryTable().search(s.files, r.start, r.end, func(e entry) bool { return e.last >= sequence })
		return err
	})
	return location{number, found.extent, loadedAt, creator, sequence, nil}, err
}

// locateFork finds a block on a fork branch. It returns mainBranch if no fork branch of the view has the block.
func (v locator) locateFork(id block.ID) (uint32, location, error) {
	number, found, err := v.searchForks(id)
	key, f := branchKey{id.Creator, number}, v.store.files.floor.Load()
	if err == nil && number != mainBranch && id.Sequence <= f.getLastSequence(key) {
		found, err = v.locateBelowFloor(f, key, id.Sequence)
	}
	return number, found, err
}

// searchForks is locateFork, except that the location of a block below the floor is invalid.
func (v locator) searchForks(id block.ID) (uint32, location, error) {
	number, found, err := v.locateLocalFork(id)
	if err == nil && number == mainBranch {
		number, err = v.findForkBranchBelowFloor(v.store.files.floor.Load(), id)
	}
	return number, found, err
}

// locateLocalFork searches only the local segments that hold fork blocks of the creator around that sequence.
func (v locator) locateLocalFork(id block.ID) (uint32, location, error) {
	s := v.store
	s.mu.RLock()
	owner := s.graph.chains[id.Creator]
	if owner == nil || len(owner.forkSpans) == 0 {
		s.mu.RUnlock()
		return mainBranch, location{}, nil
	}
	for _, candidate := range s.recent {
		if index, ok := candidate.forkIndexes[id.Hash]; ok && candidate.forks[index].id == id {
			defer s.mu.RUnlock()
			found := &candidate.forks[index]
			if owner.branches[found.branch].heads[v.level].sequence < id.Sequence {
				return mainBranch, location{}, nil
			}
			at := location{candidate.number, found.extent, s.rewrites.count.Load(), id.Creator, id.Sequence, nil}
			return found.branch, at, nil
		}
	}
	var sealed []uint32
	for _, span := range owner.forkSpans {
		if span.segment >= s.files.getFirstSegment() && span.segment < s.recent[0].number &&
			span.first <= id.Sequence && id.Sequence <= span.last {
			sealed = append(sealed, span.segment)
		}
	}
	s.mu.RUnlock()

	for _, number := range slices.Backward(sealed) {
		var found forkEntry
		var loadedAt uint64
		err := v.useIndex(number, func(d *directory) (err error) {
			loadedAt = d.loadedAt
			found, _, err = d.getForkTable().search(
				s.files,
				0,
				d.forkEntryCount,
				func(e forkEntry) bool { return e.id.Compare(id) >= 0 },
			)
			return err
		})
		if errors.Is(err, ErrArchiveUnavailable) && v.checkMainBlock(id) == nil {
			break // The index awaits the archive, but a block is on one branch only.
		}
		if err != nil || found.id == id {
			return found.branch, location{number, found.extent, loadedAt, id.Creator, id.Sequence, nil}, err
		}
	}
	return mainBranch, location{}, nil
}

// locate finds the branch and record of a block on any branch.
func (v locator) locate(id block.ID) (uint32, location, error) {
	number, found, err := v.locateFork(id)
	if err != nil || number != mainBranch {
		return number, found, err
	}
	if err := v.checkMainBlock(id); err != nil {
		return 0, location{}, err
	}
	found, err = v.locateMain(id.Creator, id.Sequence)
	return mainBranch, found, err
}

// findBranch is locate without the record. It reads nothing for a recent block.
func (v locator) findBranch(id block.ID) (uint32, error) {
	v.store.mu.RLock()
	isOnMain, isKnown := v.matchRecentBlock(v.store.graph.chains[id.Creator], &id)
	v.store.mu.RUnlock()
	switch {
	case isOnMain:
		return mainBranch, nil
	case isKnown:
		return mainBranch, ErrNotFound
	}
	number, err := v.findForkBranch(id)
	if err != nil || number != mainBranch {
		return number, err
	}
	return mainBranch, v.checkMainBlock(id)
}

// findForkBranch is locateFork without the record. It reads nothing for a head.
func (v locator) findForkBranch(id block.ID) (number uint32, err error) {
	v.store.mu.RLock()
	if owner := v.store.graph.chains[id.Creator]; owner != nil {
		if b := owner.forkHeads[id.Hash]; b != nil && b.heads[v.level] == (head{id.Sequence, id.Hash}) {
			number = b.number
		}
	}
	v.store.mu.RUnlock()
	if number == mainBranch {
		number, _, err = v.searchForks(id)
	}
	return number, err
}

func (v locator) checkMainBlock(id block.ID) error {
	hash, err := v.HashAt(id.Creator, id.Sequence)
	if err == nil && hash != id.Hash {
		return ErrNotFound
	}
	return err
}

// matchRecentBlock reports whether memory shows a block on the main branch of owner, which may be nil. Otherwise
// isKnown is set if no branch holds it. The caller holds mu.
func (v locator) matchRecentBlock(owner *chain, id *block.ID) (isOnMain, isKnown bool) {
	hash, isHeld := v.findRecentHash(owner, id.Sequence)
	if hash != nil {
		isOnMain = *hash == id.Hash
	} else if isHeld {
		found := owner.hashes.findFingerprint(id.Sequence)
		if found == nil {
			v.store.hashes.recordMiss(&owner.hashes, id.Sequence)
			return false, false
		}
		isOnMain = *found == computeFingerprint(&id.Hash)
	}
	return isOnMain, owner == nil || len(owner.branches) == 1
}

// findRecentHash looks a sequence up on the main branch of owner, which may be nil. The hash of a held block is nil
// if it must be read from disk. The caller holds mu while it uses the result.
func (v locator) findRecentHash(owner *chain, sequence uint64) (hash *block.Hash, isHeld bool) {
	if sequence == 0 {
		return &v.store.networkID, true
	}
	if owner == nil {
		return nil, false
	}
	switch current := &owner.main.heads[v.level]; {
	case sequence > current.sequence:
		return nil, false
	case sequence == current.sequence:
		return &current.hash, true
	case owner.hashes.holds(sequence):
		return &owner.hashes.getRest(sequence)[0], true
	}
	return nil, true
}

// readLog fills dst from a segment's log, including its buffered end.
func (s *Store) readLog(dst []byte, from position, pattern accessPattern) error {
	s.mu.RLock()
	if active := s.recent[len(s.recent)-1]; active.number == from.segment {
		bufferOffset := int(active.size) - len(s.buffer)
		if flushedCount := max(bufferOffset-int(from.offset), 0); flushedCount < len(dst) {
			copy(dst[flushedCount:], s.buffer[int(from.offset)+flushedCount-bufferOffset:])
			dst = dst[:flushedCount]
		}
	}
	s.mu.RUnlock()
	if len(dst) == 0 {
		return nil
	}
	s.evictions.recordRead(from)
	return s.files.readAt(fileID{from.segment, logFile}, dst, int64(from.offset), pattern)
}

// readRecord reads and verifies one record.
func (s *Store) readRecord(at location) (record, error) {
	if at.archived != nil {
		return *at.archived, nil
	}
	var result record
	start, data := position{at.segment, at.offset}, make([]byte, at.length)
	if err := s.readLog(data, start, randomAccess); err != nil {
		return result, err
	}
	if err := s.rewrites.check(at.segment, at.loadedAt); err != nil {
		return result, err
	}
	// The checksum also holds for another store's record at this offset.
	if !result.decode(data, start) || result.signed.Creator != at.creator ||
		at.sequence < result.signed.First || at.sequence > result.signed.Last() {
		return record{}, s.reportCorruptRecord(start)
	}
	// A floor that has just passed the block leaves its record whole.
	if f := s.files.floor.Load(); at.sequence > f.getLastSequence(branchKey{at.creator, result.branch}) {
		f.trimRecord(&result, at.segment)
	}
	return result, nil
}
