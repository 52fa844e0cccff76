package apiserver

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"
)

const (
	// smallCallBytes is how much of a budget's small pool one call may hold.
	smallCallBytes = 64 << 10
	// evictionInterval is how often a waiting call looks for calls to evict.
	evictionInterval = 250 * time.Millisecond
)

// budgetLimits configures a budget.
type budgetLimits struct {
	// description names the limit in errors.
	description string
	// smallBytes is kept for calls that need little, so that bulk calls cannot starve them.
	smallBytes, largeBytes int64
	// maxWait is how long a call waits for the large pool before it is refused.
	maxWait time.Duration
	// maxStall is how long a call may hold part of the large pool without progress before a call
	// that needs the pool evicts it. Otherwise a few stalled clients would keep the pool for good.
	maxStall time.Duration
}

// budget limits one kind of memory across all calls. It is safe for concurrent use.
type budget struct {
	budgetLimits
	small, large *semaphore.Weighted

	mutex sync.Mutex
	// grantedAt has the reservations in the large pool.
	grantedAt map[*reservation]time.Time
	evictedAt time.Time
}

func newBudget(limits budgetLimits) *budget {
	return &budget{
		budgetLimits: limits, grantedAt: map[*reservation]time.Time{},
		small: semaphore.NewWeighted(limits.smallBytes), large: semaphore.NewWeighted(limits.largeBytes),
	}
}

// account is what one call holds of a budget. It is safe for concurrent use.
type account struct {
	budget *budget
	// evict ends the call with an error. It does not block.
	evict    func(error)
	progress *progress

	mutex        sync.Mutex
	reservations map[*reservation]struct{}
	heldBytes    int64
	// isClosed releases at once what a callback reserves after the call has ended.
	isClosed bool
}

// reservation is a part of a pool. Its methods accept nil.
type reservation struct {
	account *account
	pool    *semaphore.Weighted
	size    int64
}

// tryReserve reserves size bytes without waiting. A size above the large pool takes the whole pool.
func (a *account) tryReserve(size int64) (*reservation, error) {
	b := a.budget
	if a.getHeldBytes()+size <= smallCallBytes && b.small.TryAcquire(size) {
		return a.addReservation(b.small, size), nil
	}
	if size = min(size, b.largeBytes); b.large.TryAcquire(size) {
		return a.addReservation(b.large, size), nil
	}
	b.evictStalledCalls()
	return nil, connect.Errorf(connect.CodeUnavailable, "node has reached its limit of %s", b.description)
}

// reserve is tryReserve that waits, in order of arrival, for up to maxWait.
func (a *account) reserve(ctx context.Context, size int64) (*reservation, error) {
	granted, refusal := a.tryReserve(size)
	if refusal == nil {
		return granted, nil
	}
	b := a.budget
	waitContext, cancel := context.WithTimeout(ctx, b.maxWait)
	defer cancel()
	go func() {
		for sleep(waitContext, evictionInterval) == nil {
			b.evictStalledCalls()
		}
	}()
	if size = min(size, b.largeBytes); b.large.Acquire(waitContext, size) != nil {
		return nil, refusal
	}
	return a.addReservation(b.large, size), nil
}

func (a *account) getHeldBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.heldBytes
}

func (a *account) addReservation(pool *semaphore.Weighted, size int64) *reservation {
	added := &reservation{account: a, pool: pool, size: size}
	if b := a.budget; pool == b.large {
		b.mutex.Lock()
		b.grantedAt[added] = time.Now()
		b.mutex.Unlock()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.reservations == nil {
		a.reservations = map[*reservation]struct{}{}
	}
	a.reservations[added] = struct{}{}
	if a.heldBytes += size; a.isClosed {
		a.removeReservation(added)
	}
	return added
}

// release returns the reservation, unless it was returned before.
func (r *reservation) release() {
	if r != nil {
		r.account.mutex.Lock()
		defer r.account.mutex.Unlock()
		r.account.removeReservation(r)
	}
}

func (a *account) close() {
	a.mutex.Lock()
	a.isClosed = true
	a.mutex.Unlock()
	a.releaseAll()
}

func (a *account) releaseAll() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for held := range a.reservations {
		a.removeReservation(held)
	}
}

// removeReservation requires a.mutex.
func (a *account) removeReservation(held *reservation) {
	if _, isHeld := a.reservations[held]; !isHeld {
		return
	}
	delete(a.reservations, held)
	a.heldBytes -= held.size
	if b := a.budget; held.pool == b.large {
		b.mutex.Lock()
		delete(b.grantedAt, held)
		b.mutex.Unlock()
	}
	held.pool.Release(held.size)
}

func (b *budget) evictStalledCalls() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if now.Sub(b.evictedAt) < evictionInterval/2 {
		return
	}
	b.evictedAt = now
	for held, grantedAt := range b.grantedAt {
		if start := now.Add(-b.maxStall); grantedAt.Before(start) && !held.account.progress.isMadeAfter(start) {
			held.account.evict(connect.Errorf(connect.CodeUnavailable, "node has reached its limit of %s, and the call made no progress for %v", b.description, b.maxStall))
		}
	}
}
