package admission

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"
)

// evictionInterval is how often a call that waits for a pool looks for calls to evict.
const evictionInterval = 250 * time.Millisecond

// pool is the part of a budget that serves either small or large calls. It is safe for concurrent use.
type pool struct {
	free *semaphore.Weighted

	mutex sync.Mutex
	// heldSince is when each holder began to hold a part, or last returned one.
	heldSince map[*Account]time.Time
	evictedAt time.Time
}

func newPool(size int64) *pool {
	return &pool{free: semaphore.NewWeighted(size), heldSince: map[*Account]time.Time{}}
}

// recordChange records that holder now has heldBytes. A positive change was acquired from p.free,
// and a negative one is returned to it.
func (p *pool) recordChange(holder *Account, change, heldBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if change < 0 {
		p.free.Release(-change)
	}
	if heldBytes == 0 {
		delete(p.heldSince, holder)
	} else if change < 0 || change == heldBytes {
		p.heldSince[holder] = time.Now()
	}
}

func (p *pool) evictUntilDone(ctx context.Context, requester *Account) {
	ticker := time.NewTicker(evictionInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			p.evictStalledCalls(requester)
		case <-ctx.Done():
			return
		}
	}
}

// evictStalledCalls ends the calls, other than that of requester, that have held part of the pool
// for MaxStall without progress.
func (p *pool) evictStalledCalls(requester *Account) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, limits := time.Now(), &requester.budget.Limits
	if now.Sub(p.evictedAt) < evictionInterval/2 {
		return
	}
	p.evictedAt = now
	start := now.Add(-limits.MaxStall)
	for holder, since := range p.heldSince {
		if holder != requester && since.Before(start) && !holder.call.progress.isMadeAfter(start) {
			holder.call.Interrupt(connect.Errorf(connect.CodeUnavailable,
				"node has reached its limit of %s, and the call made no progress for %v",
				limits.Description, limits.MaxStall))
		}
	}
}
