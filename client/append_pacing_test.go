package client

import (
	"testing"
	"time"
)

// countBatches enqueues a record per gap for 2 s, at a node that has had excessTime but now answers at once, and counts
// the last second's batches.
func countBatches(gap, excessTime time.Duration) (batchCount int) {
	pacer := sendPacer{excessTime: excessTime}
	start := time.Unix(1e9, 0)
	pacer.recordEnqueue(100, start) // A peak that no later count reaches.
	pacer.recordResults(100)
	for elapsed := gap; elapsed < 2*time.Second; elapsed += gap {
		now := start.Add(elapsed)
		pacer.recordEnqueue(1, now)
		pacer.current.peakOutstandingCount = 100
		if pacer.getDelay(false, now) <= 0 {
			pacer.lastSentAt = now
			pacer.recordResults(pacer.outstandingCount)
			batchCount += int(elapsed / time.Second)
		}
	}
	return batchCount
}

func TestBatchesGrowWithTheRate(t *testing.T) {
	if count := countBatches(2*time.Millisecond, maxRateInterval); count != 500 {
		t.Errorf("500 records/s took %d batches/s, expected one each", count)
	}
	if count := countBatches(500*time.Microsecond, maxRateInterval); count != 100 {
		t.Errorf("2,000 records/s took %d batches/s, expected 100", count)
	}
	if count := countBatches(500*time.Microsecond, 0); count != 200 {
		t.Errorf("2,000 records/s took %d batches/s at a prompt node, expected 200", count)
	}
}

func TestCallersThatAreAllWaitingAreNotDelayed(t *testing.T) {
	for _, callerCount := range []int{1, 4, 16} {
		var pacer sendPacer
		now := time.Unix(1e9, 0)
		for round := range 1000 {
			for range callerCount {
				pacer.recordEnqueue(1, now)
			}
			if delay := pacer.getDelay(false, now); delay > 0 {
				t.Fatalf("round %d of %d callers waits for %v", round, callerCount, delay)
			}
			pacer.lastSentAt, now = now, now.Add(time.Millisecond)
			pacer.recordResults(callerCount)
			pacer.recordResponseTime(time.Millisecond)
		}
	}
}

func TestOverlappingBatchWaitsForASlowNodeButNotForADistantOne(t *testing.T) {
	var pacer sendPacer
	for _, phase := range []struct{ responseTime, expectedDelay time.Duration }{
		{30 * time.Millisecond, 0}, {50 * time.Millisecond, 10 * time.Millisecond},
	} {
		for range 200 {
			pacer.recordResponseTime(phase.responseTime)
		}
		if delay := pacer.getDelay(true, pacer.lastSentAt).Round(time.Microsecond); delay != phase.expectedDelay {
			t.Errorf("response time %v gives a delay of %v, expected %v", phase.responseTime, delay, phase.expectedDelay)
		}
	}
}
