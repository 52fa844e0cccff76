package decisions

import (
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// cachedRangeCount covers the ranges that the calls of the last second have needed from a few busy members.
const cachedRangeCount = 32

// sourceLoader reads the blocks of proposals and verdicts. Loading one hashes its whole range, which a busy counterparty
// fills with the blocks of hundreds of calls, so it keeps the last ranges. It is safe for concurrent use.
type sourceLoader struct {
	view blockstore.View

	mutex     sync.Mutex
	ranges    [cachedRangeCount]cachedRange
	nextIndex int
}

// cachedRange has a loader that has loaded signed, and therefore no longer changes for the blocks of that range.
type cachedRange struct {
	signed *block.HashedRange
	loader feed.Loader
}

// findCached returns the ID of source, with a loader of it, or else a new loader.
func (l *sourceLoader) findCached(source block.ID) (_ block.ID, _ feed.Loader, isFound bool) {
	// A sequence identifies no block of a forked chain.
	acceptsAnyHash := source.Hash == block.Hash{} && !l.view.HasForks(source.Creator)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, cached := range l.ranges {
		if r := cached.signed; r != nil && r.Creator == source.Creator && r.First <= source.Sequence &&
			source.Sequence <= r.Last() && (acceptsAnyHash || r.Hashes[source.Sequence-r.First] == source.Hash) {
			source.Hash = r.Hashes[source.Sequence-r.First]
			return source, cached.loader, true
		}
	}
	return source, feed.Loader{View: l.view}, false
}

// load returns the block source, which may lack its hash if it is on a main branch.
func (l *sourceLoader) load(source block.ID) (stored feed.Block, err error) {
	source, loader, isCached := l.findCached(source)
	if source.Hash == (block.Hash{}) {
		if source.Hash, err = l.view.HashAt(source.Creator, source.Sequence); err != nil {
			return stored, err
		}
	}
	if stored, err = loader.Load(source); err == nil && !isCached {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.ranges[l.nextIndex], l.nextIndex = cachedRange{stored.Range, loader}, (l.nextIndex+1)%cachedRangeCount
	}
	return stored, err
}

// LoadProposal returns the stored block id, which the caller must not modify.
func (s *Service) LoadProposal(id block.ID) (feed.Block, error) { return s.finder.loader.load(id) }
