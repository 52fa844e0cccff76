package eventloop_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/salvora/blocklace/internal/base/eventloop"
)

func TestRunnerRunsEachTimerWhenItIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner, start := eventloop.Start(), time.Now()
		var runTimes []time.Duration
		record := func() { runTimes = append(runTimes, time.Since(start)) }
		for _, delay := range []time.Duration{30, 10, 1000, 20, 10, -5} {
			runner.PostAfter(delay, record)
		}
		runner.PostAfter(20, func() { runner.PostAfter(5, record) })
		time.Sleep(100 * time.Nanosecond)
		runner.Stop()
		if expected := []time.Duration{0, 10, 10, 20, 25, 30}; !slices.Equal(runTimes, expected) {
			t.Errorf("the timers ran at %v, expected %v", runTimes, expected)
		}
	})
}

func TestRunnerNeverQueuesAJobBehindABlockedOne(t *testing.T) {
	synctest.Test(t, func(*testing.T) { // It fails on a deadlock, and on a worker that outlives Stop.
		const jobCount = 50
		runner := eventloop.Start()
		defer runner.Stop()
		for range 3 {
			var started, finished sync.WaitGroup
			started.Add(jobCount)
			finished.Add(jobCount)
			for range jobCount {
				runner.Offload(func() {
					started.Done()
					started.Wait()
				}, finished.Done)
			}
			finished.Wait()
			runner.Offload(func() {}, nil)
		}
	})
}

func TestCanceledTimerDoesNotRunAndLaterOnesDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runner := eventloop.Start()
		defer runner.Stop()
		start := time.Now()
		var runTimes []time.Duration
		record := func() { runTimes = append(runTimes, time.Since(start)) }
		runner.Post(func() {
			runner.PostAfter(time.Second, record)()
			cancelFirst, cancelThird := runner.PostAfter(time.Second, record), runner.PostAfter(3*time.Second, record)
			runner.PostAfter(2*time.Second, record)
			runner.PostAfter(4*time.Second, record)
			cancelThird()
			cancelFirst()
			cancelFirst()
		})
		time.Sleep(time.Minute)
		synctest.Wait()
		if expected := []time.Duration{2 * time.Second, 4 * time.Second}; !slices.Equal(runTimes, expected) {
			t.Errorf("the callbacks ran after %v, expected %v", runTimes, expected)
		}
	})
}
