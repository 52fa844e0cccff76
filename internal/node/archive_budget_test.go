package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestArchiveBudgetBoundsTheWaitAndTheRunningLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget archiveBudget
		var finishedCount atomic.Int32
		countAwaited := func(latency time.Duration) (count int) {
			time.Sleep(time.Second)
			finishedCount.Store(0)
			for range 100 {
				if budget.runLookup(func() { time.Sleep(latency); finishedCount.Add(1) }) {
					count++
				}
			}
			return count
		}
		start := time.Now().Add(time.Second)
		if count := countAwaited(400 * time.Millisecond); count != 0 || time.Since(start) != archiveWaitBudget {
			t.Errorf("%d slow lookups were awaited in %v, expected 0 in %v", count, time.Since(start), archiveWaitBudget)
		}
		time.Sleep(time.Second)
		if count := finishedCount.Load(); count != maxRunningLookupCount {
			t.Errorf("%d lookups finished in the background, expected %d", count, maxRunningLookupCount)
		}
		if count := countAwaited(4 * time.Millisecond); count != 2 {
			t.Errorf("%d lookups of 4 ms were awaited, expected 2", count)
		}
		if count := countAwaited(maxUnchargedArchiveWait); count != 100 {
			t.Errorf("%d fast lookups were awaited, expected 100", count)
		}
	})
}
