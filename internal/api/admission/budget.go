package admission

import (
	"cmp"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
)

// SmallCallBytes is how much of a budget's small pool one call may hold.
const SmallCallBytes = 64 << 10

// BudgetLimits configures a Budget.
type BudgetLimits struct {
	// Description names the limit in errors.
	Description string
	// SmallBytes is kept for calls that need little, so that bulk calls cannot starve them.
	SmallBytes, LargeBytes int64
	// MaxWait is how long a call waits for the large pool before it is refused.
	MaxWait time.Duration
	// MaxStall is how long a call may hold part of a pool without progress before a call that
	// needs the pool evicts it. Otherwise a few stalled clients would keep the pool for good.
	MaxStall time.Duration
}

// Budget limits one kind of memory across all calls. It is safe for concurrent use.
type Budget struct {
	Limits       BudgetLimits
	small, large *pool
}

// NewBudget returns an unused budget.
func NewBudget(limits BudgetLimits) *Budget {
	return &Budget{Limits: limits, small: newPool(limits.SmallBytes), large: newPool(limits.LargeBytes)}
}

// HasWaitingCalls reports whether a call waits for the large pool. It relies on a semaphore granting
// nothing, not even 0 bytes, ahead of its queue.
func (b *Budget) HasWaitingCalls() bool { return !b.large.free.TryAcquire(0) }

func (b *Budget) newRefusal() error {
	return connect.Errorf(connect.CodeUnavailable, "node has reached its limit of %s", b.Limits.Description)
}

// Account is what one call holds of a Budget. It is safe for concurrent use.
type Account struct {
	// MaxWait replaces the budget's, unless it is 0.
	MaxWait time.Duration

	budget *Budget
	call   *Call
	// quotaBytes is how much the call may hold without using a pool.
	quotaBytes int64
	// released signals the end of a reservation. It is nil unless the call pipelines its requests.
	released chan struct{}

	mutex sync.Mutex
	// heldBytes includes smallBytes and largeBytes, which come from the pools.
	heldBytes, smallBytes, largeBytes int64
	// generation counts the calls of releaseAll, which void the earlier reservations.
	generation int
	// isClosed releases at once what a callback reserves after the call has ended.
	isClosed bool
}

// Reservation is a part of a pool or, if pool is nil, of a quota. The zero value holds nothing.
type Reservation struct {
	account    *Account
	pool       *pool
	size       int64
	generation int
}

// TryReserve reserves size bytes without waiting. A size above the large pool takes the whole pool.
func (a *Account) TryReserve(size int64) (Reservation, error) {
	granted, isGranted := a.reserveIfFree(size)
	if !isGranted {
		return granted, a.budget.newRefusal()
	}
	return granted, nil
}

func (a *Account) reserveIfFree(size int64) (_ Reservation, isGranted bool) {
	b, total := a.budget, a.getHeldBytes()+size
	if total <= a.quotaBytes {
		return a.addReservation(nil, size), true
	}
	if total <= SmallCallBytes {
		if b.small.free.TryAcquire(size) {
			return a.addReservation(b.small, size), true
		}
		b.small.evictStalledCalls(a)
	}
	size = min(size, b.Limits.LargeBytes)
	if b.large.free.TryAcquire(size) {
		return a.addReservation(b.large, size), true
	}
	b.large.evictStalledCalls(a)
	return Reservation{}, false
}

// reserveAfterOwn is TryReserve, except that a call with pipelined requests is refused only once
// it holds nothing. Until then it waits for its earlier requests, which is backpressure.
func (a *Account) reserveAfterOwn(ctx context.Context, size int64) (Reservation, error) {
	for {
		hasEarlier := a.released != nil && a.getHeldBytes() > 0
		granted, refusal := a.TryReserve(size)
		if refusal == nil || !hasEarlier {
			return granted, refusal
		}
		select {
		case <-a.released:
		case <-ctx.Done():
			return granted, refusal
		}
	}
}

// Reserve reserves size bytes. It waits for other calls, in order of arrival, for up to MaxWait.
func (a *Account) Reserve(ctx context.Context, size int64) (Reservation, error) {
	granted, refusal := a.reserveAfterOwn(ctx, size)
	if refusal == nil {
		return granted, nil
	}
	b := a.budget
	waitContext, cancel := context.WithTimeout(ctx, cmp.Or(a.MaxWait, b.Limits.MaxWait))
	defer cancel()
	go b.large.evictUntilDone(waitContext, a)
	size = min(size, b.Limits.LargeBytes)
	if b.large.free.Acquire(waitContext, size) != nil {
		return granted, refusal
	}
	return a.addReservation(b.large, size), nil
}

// GetMissingBytes returns what the call must still reserve to hold size bytes, or the whole large pool.
func (a *Account) GetMissingBytes(size int64) int64 {
	return max(min(size, a.budget.Limits.LargeBytes)-a.getHeldBytes(), 0)
}

func (a *Account) getHeldBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.heldBytes
}

// addReservation records size bytes that were acquired from source.
func (a *Account) addReservation(source *pool, size int64) Reservation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.changeHeldBytes(source, size)
	if a.isClosed {
		a.changeHeldBytes(source, -size)
		return Reservation{}
	}
	return Reservation{account: a, pool: source, size: size, generation: a.generation}
}

// changeHeldBytes returns a negative change to source. It requires a.mutex.
func (a *Account) changeHeldBytes(source *pool, change int64) {
	a.heldBytes += change
	if source == nil || change == 0 {
		return
	}
	pooledBytes := &a.largeBytes
	if source == a.budget.small {
		pooledBytes = &a.smallBytes
	}
	*pooledBytes += change
	source.recordChange(a, change, *pooledBytes)
}

// Release returns the reservation, unless it was returned before.
func (r *Reservation) Release() { r.shrink(0) }

// shrink returns all but size bytes.
func (r *Reservation) shrink(size int64) {
	a, change := r.account, max(size, 0)-r.size
	if change >= 0 {
		return
	}
	r.size += change
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if r.generation != a.generation {
		return
	}
	a.changeHeldBytes(r.pool, change)
	select {
	case a.released <- struct{}{}:
	default:
	}
}

func (a *Account) releaseAll() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.changeHeldBytes(a.budget.small, -a.smallBytes)
	a.changeHeldBytes(a.budget.large, -a.largeBytes)
	a.heldBytes = 0
	a.generation++
}

func (a *Account) close() {
	a.mutex.Lock()
	a.isClosed = true
	a.mutex.Unlock()
	a.releaseAll()
}
