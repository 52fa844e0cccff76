package eventloop

import (
	"log/slog"
	"strings"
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
		watchdog.Watch(runner, "replica", slog.New(slog.NewTextHandler(&log, nil)))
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
		expectCountAfter(2*time.Minute, 1)
		runner.Stop()
		if text := log.String(); strings.Count(text, "blockForAMinute") != 1 || !strings.Contains(text, "loop=replica") {
			t.Errorf("the log is %s, expected the loop's name and only its stack", text)
		}
	})
}
