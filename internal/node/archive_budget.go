package node

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// archiveWaitBudget is how long the event loops may wait for the archive in each archiveBudgetPeriod.
	archiveWaitBudget   = 10 * time.Millisecond
	archiveBudgetPeriod = 200 * time.Millisecond
	// maxUnchargedArchiveWait exempts a lookup that is as fast as one on the local disk.
	maxUnchargedArchiveWait = time.Millisecond
	maxRunningLookupCount   = 8
)

// archiveBudget limits the time that an event loop waits for lookups in the archive. The zero value is ready for use.
type archiveBudget struct {
	runningCount atomic.Int32

	mutex     sync.Mutex
	periodEnd time.Time
	remaining time.Duration
}

// runLookup implements blockstore.Options.RunArchiveLookup.
func (b *archiveBudget) runLookup(lookup func()) (isDone bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.runningCount.Load() >= maxRunningLookupCount {
		return false
	}
	b.runningCount.Add(1)
	done := make(chan struct{})
	go func() {
		lookup()
		b.runningCount.Add(-1)
		close(done)
	}()
	start := time.Now()
	if !start.Before(b.periodEnd) {
		b.periodEnd, b.remaining = start.Add(archiveBudgetPeriod), archiveWaitBudget
	}
	if b.remaining <= 0 {
		return false
	}
	select {
	case <-done:
		if waited := time.Since(start); waited > maxUnchargedArchiveWait {
			b.remaining -= waited
		}
		return true
	case <-time.After(b.remaining):
		b.remaining = 0
		return false
	}
}
