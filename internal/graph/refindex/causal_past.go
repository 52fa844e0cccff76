package refindex

import (
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/lru"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const (
	// maxWalkRangeCount ranges with two tips each miss one of 1,000 active members with a chance of 2%.
	maxWalkRangeCount = 2048
	// cachedBoundCount (about 8 MiB) is enough for each of 300 proposers with 200 counterparties.
	cachedBoundCount = 64 << 10
	// A bound that is below the floor serves the next maxBoundLag blocks of its chain, for maxBoundAge.
	maxBoundLag, maxBoundAge = 256, 10 * time.Second
)

// FindStart returns a position that precedes each block of creator outside the causal past of origin, such as one with a
// tag that binds origin's hash. It returns known, an earlier result or the End of a page, unless that needs the
// archive. For an origin of the last minutes and an active creator, neither it nor the query makes a request.
func (x *Index) FindStart(origin block.ID, creator block.MemberID, known Position) Position {
	b := x.getBoundary()
	if known.generation != b.local.generation {
		known = Position{}
	}
	if !b.needsArchive(known.ordinal) || known.ordinal&archivedOrdinalBit != 0 {
		return known
	}
	from, isFound, err := b.FindStart(creator, x.past.findBound(b.ArchivedPart, origin, creator)+1)
	switch {
	case err != nil: // The query meets it again.
		return known
	case isFound:
		return Position{b.local.generation, getArchivedOrdinal(from, 0)}
	}
	return b.local
}

// pastFinder follows pointers back from a block. It ignores creators with forks. It is safe for concurrent use.
type pastFinder struct {
	view   blockstore.View
	mutex  sync.Mutex
	bounds *lru.Cache[chainPair, pastBound]
}

type chainPair struct{ source, target block.MemberID }

// pastBound states that the target's blocks up to targetSequence precede the source's from sourceSequence on.
type pastBound struct {
	sourceSequence, targetSequence uint64
	foundAt                        time.Time
}

// findBound returns a sequence, or 0, up to which creator's blocks are in the causal past of origin or are origin.
func (f *pastFinder) findBound(archived blockstore.ArchivedPart, origin block.ID, creator block.MemberID) uint64 {
	sufficient := archived.GetHighestSequence(creator)
	if sufficient == 0 {
		return 0
	}
	if isHeld, _ := f.view.Contains(origin); !isHeld || f.view.HasForks(origin.Creator) || f.view.HasForks(creator) {
		return 0
	}
	if creator == origin.Creator {
		return origin.Sequence
	}
	if origin.Sequence <= archived.GetHighestSequence(origin.Creator) { // A walk would take more requests than the search.
		return 0
	}
	f.mutex.Lock()
	cached, isCached := f.bounds.Get(chainPair{origin.Creator, creator})
	f.mutex.Unlock()
	if isCached && cached.sourceSequence <= origin.Sequence && (cached.targetSequence >= sufficient ||
		origin.Sequence-cached.sourceSequence <= maxBoundLag && time.Since(cached.foundAt) < maxBoundAge) {
		return cached.targetSequence
	}
	reached := f.walk(archived, origin, creator)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for target, sequence := range reached {
		// A bound at an earlier block serves more origins.
		pair := chainPair{origin.Creator, target}
		if earlier, isKnown := f.bounds.Get(pair); !isKnown || earlier.sourceSequence > origin.Sequence ||
			earlier.targetSequence < archived.GetHighestSequence(target) {
			f.bounds.Put(pair, pastBound{origin.Sequence, sequence, time.Now()}, 1)
		}
	}
	return reached[creator]
}

// walk returns the highest sequences that a breadth-first search from origin meets until it has one of creator. It reads
// no archived range.
func (f *pastFinder) walk(
	archived blockstore.ArchivedPart,
	origin block.ID,
	creator block.MemberID,
) map[block.MemberID]uint64 {
	isArchived := func(id block.ID) bool { return id.Sequence <= archived.GetHighestSequence(id.Creator) }
	reached, queue := map[block.MemberID]uint64{creator: 0}, []block.ID{origin}
	sufficient := archived.GetHighestSequence(creator)
	for count := 0; len(queue) > 0 && count < maxWalkRangeCount && reached[creator] < sufficient; queue = queue[1:] {
		next := queue[0]
		if next.Sequence == 0 || isArchived(next) || f.view.HasForks(next.Creator) {
			continue
		}
		stored, err := f.view.ReadRangeAt(next.Creator, next.Sequence)
		if count++; err != nil {
			break
		}
		for sequence, pointer := range stored.Pointers() {
			if target := pointer.ID; sequence <= next.Sequence && target.Sequence > reached[target.Creator] {
				reached[target.Creator], queue = target.Sequence, append(queue, target)
			}
		}
		queue = append(queue, stored.ParentID())
	}
	return reached
}
