package decisions

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
)

// searchLifetime is how long an interrupted search waits for the retry of its request.
const searchLifetime = time.Minute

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
	savedAt      time.Time
}

// resume passes those of sequences to search that no interrupted call has cleared. search removes
// the ones that it clears.
func (s *interruptedSearches) resume(ctx context.Context, sequences []uint64, search func(*selection) error) error {
	request, remaining := sha256.Sum256(encodeIntegers(nil, sequences...)), selection{listed: sequences}
	remaining.removeBefore(s.take(request))
	initialCount := len(remaining.listed)
	err := search(&remaining)
	if err == nil && initialCount < len(sequences) {
		s.save(request, block.MaxSequence) // The request's other check may need further retries.
	}
	if err != nil && !remaining.isEmpty() && (ctx.Err() != nil || isTransient(err)) {
		s.save(request, remaining.listed[0])
		if len(remaining.listed) < initialCount {
			return fmt.Errorf("%w: %w", ErrCheckAdvanced, err)
		}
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

// take removes the progress of request, and returns its next sequence or 0.
func (s *interruptedSearches) take(request block.Hash) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.byRequest, func(_ block.Hash, saved interruptedSearch) bool {
		return time.Since(saved.savedAt) > searchLifetime
	})
	defer delete(s.byRequest, request)
	return s.byRequest[request].nextSequence
}
