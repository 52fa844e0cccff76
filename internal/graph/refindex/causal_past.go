package refindex

import (
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/lru"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const (
	// maxWalkRangeCount ranges with two tips each miss one of 1,000 active members with a chance of 2%.
	maxWalkRangeCount = 2048
	// cachedBoundCount (about 8 MiB) is enough for each of 300 proposers with 200 counterparties.
	cachedBoundCount = 64 << 10
	// A bound that is below the floor serves the next maxBoundLag blocks of its chain, for maxBoundAge. For archived
	// blocks it serves a minute of the peak, since each read of a walk can be a request.
	maxBoundLag, maxBoundAge, maxArchivedBoundLag = 256, 10 * time.Second, 8192
	// maxWalkCount walks wait for the archive at once.
	maxWalkCount = 64
	// roundedSegmentCount segments share a result of FindArchivedStarts.
	roundedSegmentCount = 16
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

// Search is the arguments of a call of FindStart.
type Search struct {
	Origin  block.ID
	Creator block.MemberID
}

// FindArchivedStarts is FindStart for those of searches whose origins are archived. It makes concurrent requests, and
// rounds the results down, so that many keys share a query.
func (x *Index) FindArchivedStarts(searches []Search) map[Search]Position {
	byCreator := map[block.MemberID][]Search{}
	var origins []block.ID
	for _, next := range searches {
		if origin := next.Origin; x.options.View.IsBelowFloor(origin.Creator, origin.Sequence) {
			origins, byCreator[origin.Creator] = append(origins, origin), append(byCreator[origin.Creator], next)
		}
	}
	_ = x.options.View.WithArchivedHashCache().PrefetchHashes(origins) // The query meets an error again.
	var walks errgroup.Group
	var mutex sync.Mutex
	starts := map[Search]Position{}
	walks.SetLimit(maxWalkCount)
	for _, chain := range byCreator {
		walks.Go(func() error {
			for _, next := range chain {
				start := x.FindStart(next.Origin, next.Creator, Position{})
				if at, _ := splitOrdinal(start.ordinal); at > 0 {
					serial := max(at.GetSerial()/roundedSegmentCount*roundedSegmentCount, 1)
					start.ordinal = getArchivedOrdinal(archive.GetPosition(serial, 0), 0)
				}
				mutex.Lock()
				starts[next] = start
				mutex.Unlock()
			}
			return nil
		})
	}
	_ = walks.Wait()
	return starts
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
	isArchived := origin.Sequence <= archived.GetHighestSequence(origin.Creator)
	f.mutex.Lock()
	cached, isCached := f.bounds.Get(chainPair{origin.Creator, creator})
	f.mutex.Unlock()
	if lag := origin.Sequence - cached.sourceSequence; isCached && cached.sourceSequence <= origin.Sequence &&
		(cached.targetSequence >= sufficient ||
			lag <= maxBoundLag && time.Since(cached.foundAt) < maxBoundAge ||
			lag <= maxArchivedBoundLag && isArchived) {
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
// archived ranges only for an archived origin, and then only that chain's.
func (f *pastFinder) walk(
	archived blockstore.ArchivedPart,
	origin block.ID,
	creator block.MemberID,
) map[block.MemberID]uint64 {
	isArchived := func(id block.ID) bool { return id.Sequence <= archived.GetHighestSequence(id.Creator) }
	reached, queue := map[block.MemberID]uint64{creator: 0}, []block.ID{origin}
	sufficient := archived.GetHighestSequence(creator)
	if isArchived(origin) {
		sufficient = 1
	}
	for count := 0; len(queue) > 0 && count < maxWalkRangeCount && reached[creator] < sufficient; queue = queue[1:] {
		next := queue[0]
		if next.Sequence == 0 || isArchived(next) && !isArchived(origin) || f.view.HasForks(next.Creator) {
			continue
		}
		stored, err := f.view.ReadRangeAt(next.Creator, next.Sequence)
		if count++; err != nil {
			break
		}
		for sequence, pointer := range stored.Pointers() {
			if target := pointer.ID; sequence <= next.Sequence && target.Sequence > reached[target.Creator] {
				// A tile has many ranges of one chain, so another chain would take more requests for each pointer.
				if reached[target.Creator] = target.Sequence; !isArchived(origin) {
					queue = append(queue, target)
				}
			}
		}
		queue = append(queue, stored.ParentID())
	}
	return reached
}
