package blockstore

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/lru"
)

const (
	// maxFetchedHashCount bounds fetchedHashes.cache to about 3 MiB.
	maxFetchedHashCount = 16 << 10
	// A walk leaves an anchor after each anchorSpacingBytes of ranges. maxAnchorCount of them cover 16 segments.
	anchorSpacingBytes = 32 << 10
	maxAnchorCount     = 16 << 10
)

// fetchedHashes keeps hashes of archived main-branch blocks, which the archive has returned or neighbors have proven.
// The zero value is empty. It is safe for concurrent use.
type fetchedHashes struct {
	mu    sync.Mutex
	cache *lru.Cache[mainBlockKey, block.Hash]
	// anchors are proven main-branch blocks, in order, from which later walks start.
	anchors   []block.ID
	onMissing atomic.Pointer[func(creator block.MemberID, sequence uint64)]
}

type mainBlockKey struct {
	creator  block.MemberID
	sequence uint64
}

func (f *fetchedHashes) find(creator block.MemberID, sequence uint64) (hash block.Hash, isFound bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cache == nil {
		return hash, false
	}
	return f.cache.Get(mainBlockKey{creator, sequence})
}

func (f *fetchedHashes) put(creator block.MemberID, sequence uint64, hash block.Hash) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cache == nil {
		f.cache = lru.New[mainBlockKey, block.Hash](maxFetchedHashCount, nil)
	}
	f.cache.Put(mainBlockKey{creator, sequence}, hash, 1)
}

// add keeps the hashes of a range's parent and of its blocks up to last.
func (f *fetchedHashes) add(hashed *block.HashedRange, last uint64) {
	for sequence := hashed.First - 1; sequence <= last; sequence++ {
		hash, _ := hashed.HashAt(sequence)
		f.put(hashed.Creator, sequence, hash)
	}
}

func (f *fetchedHashes) addAnchor(id block.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.anchors) >= maxAnchorCount {
		f.anchors = nil
	}
	if index, isKnown := slices.BinarySearchFunc(f.anchors, id, block.ID.Compare); !isKnown {
		f.anchors = slices.Insert(f.anchors, index, id)
	}
}

// findAnchor returns the first anchor from sequence up to last, or else last.
func (f *fetchedHashes) findAnchor(sequence uint64, last block.ID) block.ID {
	f.mu.Lock()
	defer f.mu.Unlock()
	index, _ := slices.BinarySearchFunc(f.anchors, block.ID{Creator: last.Creator, Sequence: sequence}, block.ID.Compare)
	if index < len(f.anchors) && f.anchors[index].Compare(last) < 0 {
		return f.anchors[index]
	}
	return last
}

// OnMissingHash sets the handler of main-branch hashes that the Committed view cannot read from the archive. It runs
// on the reader's goroutine. The Durable view reports none, so that what applications read causes no mesh traffic.
func (s *Store) OnMissingHash(handle func(creator block.MemberID, sequence uint64)) {
	s.fetched.onMissing.Store(&handle)
}

func (v locator) reportMissingHash(creator block.MemberID, sequence uint64) {
	if handle := v.store.fetched.onMissing.Load(); handle != nil && v.level == committedLevel {
		(*handle)(creator, sequence)
	}
}

// findSpanEnd returns the first block, from a main-branch block on, whose hash is in the manifest of its segment.
func (s *segmentStorage) findSpanEnd(segment uint32, creator block.MemberID, sequence uint64) (block.ID, error) {
	spans, err := s.files.readSpans(segment)
	for i := range spans {
		if span := &spans[i]; span.creator == creator && span.branch == mainBranch && span.last >= sequence {
			return block.ID{Creator: creator, Sequence: span.last, Hash: span.lastHash}, nil
		}
	}
	if err == nil {
		err = fmt.Errorf("the manifest of segment %d lacks block %d of %s: %w", segment, sequence, creator, ErrCorrupt)
	}
	return block.ID{}, err
}

// FindHashGap returns the blocks whose hashes lead from a local manifest or pinned head, or from a block that an earlier gap has
// proven, back to a main-branch block of a sealed segment. It reads no record.
func (s *Store) FindHashGap(creator block.MemberID, sequence uint64) (Gap, error) {
	if f := s.files.floor.Load(); sequence > 0 && sequence <= f.getLastSequence(branchKey{creator, mainBranch}) {
		return s.findHashGapBelowFloor(f, block.ID{Creator: creator, Sequence: sequence})
	}
	found, err := s.Committed().locateMain(creator, sequence)
	if found.segment == archivedSegment {
		return Gap{}, cmp.Or(err, ErrNotFound)
	}
	last, err := s.findSpanEnd(found.segment, creator, sequence)
	return Gap{First: sequence, Last: s.fetched.findAnchor(sequence, last)}, err
}

// FillHashGap follows untrusted ranges, as View.ReadChain returns them, back from the end of a gap that FindHashGap
// or this method has returned. It returns what remains. Once isFilled, views know the hash at gap.First.
func (s *Store) FillHashGap(gap Gap, ranges []block.Range) (remaining Gap, isFilled bool, _ error) {
	unanchoredBytes := 0
	for index, received := range ranges {
		hashed, err := block.HashRange(received)
		if err != nil {
			return gap, false, fmt.Errorf("%w: %w", ErrRepairMismatch, err)
		}
		hash, _ := hashed.HashAt(gap.Last.Sequence)
		if hash != gap.Last.Hash || hashed.Creator != gap.Last.Creator || hashed.First > gap.Last.Sequence {
			return gap, false, fmt.Errorf("%w: no range holds block %s", ErrRepairMismatch, gap.Last)
		}
		if hashed.First-1 <= gap.First {
			s.fetched.add(hashed, gap.Last.Sequence)
			return gap, true, nil
		}
		gap.Last = hashed.ParentID()
		if unanchoredBytes += received.EncodedSize(); unanchoredBytes >= anchorSpacingBytes || index == len(ranges)-1 {
			s.fetched.addAnchor(gap.Last)
			unanchoredBytes = 0
		}
	}
	return gap, false, nil
}
