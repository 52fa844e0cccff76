package yield

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestReaderOfAReadyDescriptorRunsBeforeTheYieldReturns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	SetEnabled(true)
	defer SetEnabled(false)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		for buffer := make([]byte, 64); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	// A preemption can reorder the two goroutines. Without the yield, the reader runs about once in 10 ms.
	const roundCount = 200
	promptCount := 0
	for range roundCount {
		earlierCount := readCount.Load()
		if _, err := writer.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		dueAt.Store(0)
		if ToPoller(); readCount.Load() > earlierCount {
			promptCount++
		}
	}
	if promptCount < roundCount/2 {
		t.Errorf("the reader has run during %d of %d yields, expected nearly all", promptCount, roundCount)
	}
}

// Without the poller's descriptor each yield would still work, but take four times as long.
func TestRuntimePollerIsFound(t *testing.T) {
	getWaiter()
	if _, isFound := findOnlyEpoll(); !isFound {
		t.Error("the process has no epoll descriptor, or several")
	}
}

func TestCallerThatHasWaitedForATimeSliceDoesNotYieldAtOnceAgain(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	SetEnabled(true)
	defer SetEnabled(false)
	const workTime = 5 * time.Millisecond
	var endedAt atomic.Int64
	go func() {
		for start := time.Now(); time.Since(start) < workTime; {
			endedAt.Store(int64(time.Since(startedAt)))
		}
	}()
	dueAt.Store(0)
	start := time.Since(startedAt)
	ToPoller()
	// A preemption can have started the other goroutine earlier, or have resumed this one before its end.
	waitTime := min(time.Duration(endedAt.Load())-start, workTime)
	if interval := time.Duration(dueAt.Load()) - start - waitTime; interval < waitTime {
		t.Errorf("after a wait of %v the next yield is due in %v, expected as long", waitTime, interval)
	}
}

func TestOnlyOccasionalWaitsAreFree(t *testing.T) {
	defer refilledAt.Store(0)
	refilledAt.Store(0)
	const wait, yieldCount = 700 * time.Microsecond, 1000
	if interval := computeInterval(0, wait); interval != minInterval {
		t.Errorf("a first wait of %v postpones the next yield by %v, expected %v", wait, interval, minInterval)
	}
	now := wait
	for range yieldCount {
		now += wait + computeInterval(now, now+wait)
	}
	if share := 1 - float64(yieldCount*wait)/float64(now); share < 0.49 {
		t.Errorf("with a wait of %v at each yield the caller runs for %.2f of the time, expected half", wait, share)
	}
}

func TestCoreIsKeptAfterAYieldThatTookATimeSlice(t *testing.T) {
	defer contendedUntil.Store(0)
	contendedUntil.Store(0)
	yieldCount := 0
	yieldSlowly := func() {
		yieldCount++
		time.Sleep(minTimeSlice)
	}
	start := time.Since(startedAt)
	yieldUnlessContended(yieldSlowly, start)
	if yieldUnlessContended(yieldSlowly, start+contentionDuration); yieldCount != 1 {
		t.Errorf("%d yields within contentionDuration, expected 1", yieldCount)
	}
	if yieldUnlessContended(yieldSlowly, time.Since(startedAt)+contentionDuration); yieldCount != 2 {
		t.Errorf("%d yields after contentionDuration, expected 2", yieldCount)
	}
}

func BenchmarkToPoller(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	SetEnabled(true)
	defer SetEnabled(false)
	for b.Loop() {
		dueAt.Store(0)
		ToPoller()
	}
}
