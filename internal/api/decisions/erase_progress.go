package decisions

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

// searchLifetime is how long an interrupted search waits for a retry that advances it. A retry follows at once, and
// can spend its timeout on selecting the records.
const searchLifetime = 2 * lacev1.WriteTimeout

// ErrCheckTimeout is the cause that ends the context of a check whose caller is told to repeat it. Any other end keeps
// no progress, since the next call with the same IDs is then a new request.
var ErrCheckTimeout = errors.New("check of the erasure has timed out")

// ErrCheckAdvanced is wrapped by the error of an interrupted check that has cleared further records for its retry.
var ErrCheckAdvanced = errors.New("check of the erasure is incomplete")

// interruptedSearches has the progress of the checks of erasures that have timed out. An answer that arrives
// after a first attempt is concurrent with the request. It is safe for concurrent use.
type interruptedSearches struct {
	mutex     sync.Mutex
	byRequest map[block.Hash]interruptedSearch
}

type interruptedSearch struct {
	nextSequence uint64
	advancedAt   time.Time
}

// hash covers Abandons, which clears records that another request would not.
func (r ErasureRequest) hash() block.Hash {
	return sha256.Sum256(strconv.AppendBool(encodeIntegers(nil, listSequences(r.IDs)...), r.Abandons))
}

// EndCheck follows each end of CheckErasable for request but ErrCheckTimeout. A later request starts again, since
// a record that it has cleared can be answered afterwards.
func (s *Service) EndCheck(request ErasureRequest) {
	s.searches.mutex.Lock()
	defer s.searches.mutex.Unlock()
	delete(s.searches.byRequest, request.hash())
}

// resume passes those of sequences to search that no earlier attempt of request has cleared. search
// removes the ones that it clears.
func (s *interruptedSearches) resume(
	ctx context.Context,
	request ErasureRequest,
	sequences []uint64,
	search func(*selection) error,
) error {
	hash, remaining := request.hash(), selection{listed: sequences}
	remaining.removeBefore(s.getNextSequence(hash))
	initialCount := len(remaining.listed)
	err := search(&remaining)
	isInterrupted := err != nil && errors.Is(context.Cause(ctx), ErrCheckTimeout)
	if isInterrupted && !remaining.isEmpty() && len(remaining.listed) < initialCount {
		s.save(hash, remaining.listed[0])
		return fmt.Errorf("%w: %w", ErrCheckAdvanced, err)
	}
	return err
}

func (s *interruptedSearches) save(request block.Hash, nextSequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byRequest == nil {
		s.byRequest = map[block.Hash]interruptedSearch{}
	}
	s.byRequest[request] = interruptedSearch{nextSequence, time.Now()}
}

// getNextSequence returns 0 for a request without progress.
func (s *interruptedSearches) getNextSequence(request block.Hash) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.byRequest, func(_ block.Hash, saved interruptedSearch) bool {
		return time.Since(saved.advancedAt) > searchLifetime
	})
	return s.byRequest[request].nextSequence
}
