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
