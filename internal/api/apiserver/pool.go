package apiserver

import (
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"
)

// evictionInterval is how often a waiting call looks for calls to evict.
const evictionInterval = 250 * time.Millisecond

// pool is the part of a budget that serves either small or large calls. It is safe for concurrent use.
type pool struct {
	free *semaphore.Weighted

	mutex     sync.Mutex
	grantedAt map[*reservation]time.Time
	evictedAt time.Time
}

func newPool(size int64) *pool {
	return &pool{free: semaphore.NewWeighted(size), grantedAt: map[*reservation]time.Time{}}
}

// hasWaitingCalls relies on a semaphore granting nothing, not even 0 bytes, ahead of its queue.
func (p *pool) hasWaitingCalls() bool { return !p.free.TryAcquire(0) }

// addReservation records a reservation whose size was acquired from p.free.
func (p *pool) addReservation(added *reservation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.grantedAt[added] = time.Now()
}

func (p *pool) removeReservation(held *reservation) {
	p.mutex.Lock()
	delete(p.grantedAt, held)
	p.mutex.Unlock()
	p.free.Release(held.size)
}

// evictStalledCalls ends the calls, other than that of claimant, that have held part of the pool
// for maxStall without progress.
func (p *pool) evictStalledCalls(claimant *account) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, limits := time.Now(), &claimant.budget.budgetLimits
	if now.Sub(p.evictedAt) < evictionInterval/2 {
		return
	}
	p.evictedAt = now
	start := now.Add(-limits.maxStall)
	for held, grantedAt := range p.grantedAt {
		if held.account != claimant && grantedAt.Before(start) && !held.account.progress.isMadeAfter(start) {
			held.account.evict(connect.Errorf(connect.CodeUnavailable,
				"node has reached its limit of %s, and the call made no progress for %v", limits.description, limits.maxStall))
		}
	}
}
