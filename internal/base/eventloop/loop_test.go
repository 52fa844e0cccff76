package eventloop_test

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
)

func TestRunNowRestartsTheInterval(t *testing.T) {
	clock := scheduler.New(1)
	loop := clock.NewLoop()
	start := loop.Now()
	var runTimes []int64
	trigger := eventloop.NewTrigger(
		loop,
		10*time.Millisecond,
		func() { runTimes = append(runTimes, loop.Now().Sub(start).Milliseconds()) },
	)
	trigger.Fire()
	loop.PostAfter(2*time.Millisecond, trigger.Fire)
	loop.PostAfter(3*time.Millisecond, trigger.Fire)
	loop.PostAfter(12*time.Millisecond, trigger.Fire)
	loop.PostAfter(14*time.Millisecond, trigger.RunNow)
	clock.RunFor(time.Second)
	if expected := []int64{0, 10, 14, 24}; !slices.Equal(runTimes, expected) {
		t.Errorf("the callback ran at %v ms, expected %v", runTimes, expected)
	}
}

// countingLoop counts the timers that fire.
type countingLoop struct {
	eventloop.Loop
	firedCount int
}

func (l *countingLoop) PostAfter(delay time.Duration, callback func()) (cancel func()) {
	return l.Loop.PostAfter(delay, func() {
		l.firedCount++
		callback()
	})
}

func TestRunNowCancelsTheTimerOfTheScheduledRun(t *testing.T) {
	clock := scheduler.New(1)
	loop, runCount := &countingLoop{Loop: clock.NewLoop()}, 0
	trigger := eventloop.NewTrigger(loop, 10*time.Millisecond, func() { runCount++ })
	trigger.RunNow()
	trigger.Fire()
	for range 5 {
		clock.RunFor(8 * time.Millisecond)
		trigger.RunNow()
	}
	clock.RunFor(time.Second)
	if loop.firedCount != 1 || runCount != 7 {
		t.Errorf("%d timers have fired for %d runs, expected 1 for 7", loop.firedCount, runCount)
	}
}
