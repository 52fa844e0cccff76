package blockstore

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
)

// maxFetchedHashCount bounds fetchedHashes to about 3 MiB.
const maxFetchedHashCount = 16 << 10

// fetchedHashes keeps hashes of archived main-branch blocks, which the archive has returned or neighbors have proven.
// The zero value is empty. It is safe for concurrent use.
type fetchedHashes struct {
	mu        sync.Mutex
	cache     *lruCache[mainBlockKey, block.Hash]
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
	return f.cache.get(mainBlockKey{creator, sequence})
}

func (f *fetchedHashes) put(creator block.MemberID, sequence uint64, hash block.Hash) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cache == nil {
		f.cache = newLRUCache[mainBlockKey, block.Hash](maxFetchedHashCount, nil)
	}
	f.cache.put(mainBlockKey{creator, sequence}, hash, 1)
}

// add keeps the hashes of a range's parent and of its blocks up to last.
func (f *fetchedHashes) add(hashed *block.HashedRange, last uint64) {
	for sequence := hashed.First - 1; sequence <= last; sequence++ {
		hash, _ := hashed.HashAt(sequence)
		f.put(hashed.Creator, sequence, hash)
	}
}

// OnMissingHash sets the handler of main-branch hashes that the Committed view cannot read from the archive. It runs
// on the reader's goroutine. The Durable view reports none, so that what applications read causes no mesh traffic.
func (s *Store) OnMissingHash(handle func(creator block.MemberID, sequence uint64)) {
	s.fetched.onMissing.Store(&handle)
}

func (v View) reportMissingHash(creator block.MemberID, sequence uint64) {
	if handle := v.store.fetched.onMissing.Load(); handle != nil && v.level == committedLevel {
		(*handle)(creator, sequence)
	}
}

// findSpanEnd returns the first block, from a main-branch block on, whose hash is in the manifest of its segment.
func (s *Store) findSpanEnd(segment uint32, creator block.MemberID, sequence uint64) (block.ID, error) {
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

// FindHashGap returns the blocks whose hashes lead from a local manifest
// back to a main-branch block of a sealed segment. It reads no record.
func (s *Store) FindHashGap(creator block.MemberID, sequence uint64) (Gap, error) {
	found, err := s.Committed().locateMain(creator, sequence)
	if err != nil {
		return Gap{}, err
	}
	last, err := s.findSpanEnd(found.segment, creator, sequence)
	return Gap{First: sequence, Last: last}, err
}

// FillHashGap follows untrusted ranges, as View.ReadChain returns them, back from the end of a gap that FindHashGap
// or this method has returned. It returns what remains. Once isFilled, views know the hash at gap.First.
func (s *Store) FillHashGap(gap Gap, ranges []block.Range) (remaining Gap, isFilled bool, _ error) {
	for _, received := range ranges {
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
	}
	return gap, false, nil
}
