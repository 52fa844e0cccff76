package apiserver

import (
	"cmp"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
)

// smallCallBytes is how much of a budget's small pool one call may hold.
const smallCallBytes = 64 << 10

// budgetLimits configures a budget.
type budgetLimits struct {
	// description names the limit in errors.
	description string
	// smallBytes is kept for calls that need little, so that bulk calls cannot starve them.
	smallBytes, largeBytes int64
	// maxWait is how long a call waits for the large pool before it is refused.
	maxWait time.Duration
	// maxStall is how long a call may hold part of a pool without progress before a call that
	// needs the pool evicts it. Otherwise a few stalled clients would keep the pool for good.
	maxStall time.Duration
}

// budget limits one kind of memory across all calls. It is safe for concurrent use.
type budget struct {
	budgetLimits
	small, large *pool
}

func newBudget(limits budgetLimits) *budget {
	return &budget{budgetLimits: limits, small: newPool(limits.smallBytes), large: newPool(limits.largeBytes)}
}

// account is what one call holds of a budget. It is safe for concurrent use.
type account struct {
	budget *budget
	// quotaBytes is how much the call may hold without using a pool.
	quotaBytes int64
	// maxWait replaces the budget's, unless it is 0.
	maxWait time.Duration
	// evict ends the call with an error. It does not block.
	evict    func(error)
	progress *progress
	// released signals the end of a reservation. It is nil unless the call pipelines its requests.
	released chan struct{}

	mutex        sync.Mutex
	reservations map[*reservation]struct{}
	heldBytes    int64
	// isClosed releases at once what a callback reserves after the call has ended.
	isClosed bool
}

// reservation is a part of a pool or, if pool is nil, of a quota. Its methods accept nil.
type reservation struct {
	account *account
	pool    *pool
	size    int64
}

// tryReserve reserves size bytes without waiting. A size above the large pool takes the whole pool.
func (a *account) tryReserve(size int64) (*reservation, error) {
	b, total := a.budget, a.getHeldBytes()+size
	if total <= a.quotaBytes {
		return a.addReservation(nil, size), nil
	}
	if total <= smallCallBytes {
		if b.small.free.TryAcquire(size) {
			return a.addReservation(b.small, size), nil
		}
		b.small.evictStalledCalls(a)
	}
	if size = min(size, b.largeBytes); b.large.free.TryAcquire(size) {
		return a.addReservation(b.large, size), nil
	}
	b.large.evictStalledCalls(a)
	return nil, connect.Errorf(connect.CodeUnavailable, "node has reached its limit of %s", b.description)
}

// reserveAfterOwn is tryReserve, except that a call with pipelined requests is refused only once
// it holds nothing. Until then it waits for its earlier requests, which is backpressure.
func (a *account) reserveAfterOwn(ctx context.Context, size int64) (*reservation, error) {
	for {
		hasEarlier := a.released != nil && a.getHeldBytes() > 0
		granted, refusal := a.tryReserve(size)
		if refusal == nil || !hasEarlier {
			return granted, refusal
		}
		select {
		case <-a.released:
		case <-ctx.Done():
			return nil, refusal
		}
	}
}

// reserve is reserveAfterOwn that also waits for other calls, in order of arrival, for up to maxWait.
func (a *account) reserve(ctx context.Context, size int64) (*reservation, error) {
	granted, refusal := a.reserveAfterOwn(ctx, size)
	if refusal == nil {
		return granted, nil
	}
	b := a.budget
	waitContext, cancel := context.WithTimeout(ctx, cmp.Or(a.maxWait, b.maxWait))
	defer cancel()
	go func() {
		for sleep(waitContext, evictionInterval) == nil {
			b.large.evictStalledCalls(a)
		}
	}()
	if size = min(size, b.largeBytes); b.large.free.Acquire(waitContext, size) != nil {
		return nil, refusal
	}
	return a.addReservation(b.large, size), nil
}

func (a *account) getHeldBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.heldBytes
}

// getMissingBytes returns what the call must still reserve to hold size bytes, or the whole large pool.
func (a *account) getMissingBytes(size int64) int64 {
	return max(min(size, a.budget.largeBytes)-a.getHeldBytes(), 0)
}

func (a *account) addReservation(source *pool, size int64) *reservation {
	added := &reservation{account: a, pool: source, size: size}
	if source != nil {
		source.addReservation(added)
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
	if held.pool != nil {
		held.pool.removeReservation(held)
	}
	select {
	case a.released <- struct{}{}:
	default:
	}
}
