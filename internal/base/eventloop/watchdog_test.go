package eventloop

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func blockForAMinute() { time.Sleep(time.Minute) }

func TestWatchdogReportsEachLongStepOnceWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		var watchdog Watchdog
		runner := Start()
		var blockedCount atomic.Int64
		watchdog.Watch(runner, "replica", slog.New(slog.NewTextHandler(&log, nil)), func() { blockedCount.Add(1) })
		expectCountAfter := func(duration time.Duration, expected uint64) {
			t.Helper()
			time.Sleep(duration)
			if count := watchdog.CountLongSteps(); count != expected {
				t.Errorf("counted %d long steps, expected %d", count, expected)
			}
		}
		for range 10 {
			runner.Post(func() { time.Sleep(longStepDuration * 9 / 10) })
		}
		runner.Offload(blockForAMinute, nil)
		expectCountAfter(20*time.Second, 0)
		runner.Post(blockForAMinute)
		expectCountAfter(2*longStepDuration, 1)
		earlyCount := blockedCount.Load()
		expectCountAfter(2*time.Minute, 1)
		if count := blockedCount.Load(); earlyCount != 0 || count < 56*samplesPerLongStep {
			t.Errorf("%d calls of onBlocked within 2 s and %d in all, expected none and one per later sample", earlyCount, count)
		}
		runner.Stop()
		if text := log.String(); strings.Count(text, "blockForAMinute") != 1 || !strings.Contains(text, "loop=replica") {
			t.Errorf("the log is %s, expected the loop's name and only its stack", text)
		}
	})
}
