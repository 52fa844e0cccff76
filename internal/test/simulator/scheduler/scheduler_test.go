package scheduler

import (
	"slices"
	"testing"
	"time"
)

func recordInterleaving(seed uint64) []int {
	clock := New(seed)
	var order []int
	for index := range 20 {
		clock.NewLoop().Offload(func() { order = append(order, index) }, func() { order = append(order, -index) })
	}
	clock.RunFor(time.Second)
	return order
}

func TestSeedDeterminesInterleaving(t *testing.T) {
	expected := recordInterleaving(1)
	if actual := recordInterleaving(1); len(actual) != 40 || !slices.Equal(actual, expected) {
		t.Errorf("seed 1 gave %v, then %v", expected, actual)
	}
	if slices.Equal(recordInterleaving(2), expected) {
		t.Errorf("seeds 1 and 2 both gave %v", expected)
	}
}

func TestPausedLoopKeepsCallbackOrder(t *testing.T) {
	clock := New(1)
	loop := clock.NewLoop()
	var order []int
	loop.PostAfter(time.Millisecond, func() { order = append(order, 3) })
	loop.Post(func() { order = append(order, 1); loop.SetPaused(true) })
	loop.Post(func() { order = append(order, 2) })
	clock.RunFor(time.Second)
	if !slices.Equal(order, []int{1}) {
		t.Fatalf("paused loop ran %v, expected [1]", order)
	}
	loop.SetPaused(false)
	clock.RunFor(time.Second)
	if !slices.Equal(order, []int{1, 2, 3}) {
		t.Errorf("resumed loop ran %v, expected [1 2 3]", order)
	}
}

func TestHangingJobDoesNotBlockCallbacks(t *testing.T) {
	clock := New(1)
	loop := clock.NewLoop()
	var steps []string
	loop.SetJobsHanging(true)
	loop.Offload(func() { steps = append(steps, "job") }, func() { steps = append(steps, "done") })
	loop.PostAfter(time.Second, func() { steps = append(steps, "timer"); loop.SetJobsHanging(false) })
	clock.RunFor(2 * time.Second)
	if expected := []string{"timer", "job", "done"}; !slices.Equal(steps, expected) {
		t.Errorf("steps are %v, expected %v", steps, expected)
	}
}

func TestKilledLoopRunsNothing(t *testing.T) {
	clock := New(1)
	loop := clock.NewLoop()
	fail := func() { t.Error("a callback ran after Kill") }
	loop.Post(loop.Kill)
	loop.Post(fail)
	loop.PostAfter(time.Millisecond, func() { fail() })
	clock.Schedule(time.Millisecond, func() { loop.Offload(fail, fail) })
	if clock.RunUntil(time.Second, func() bool { return false }) || clock.Elapsed() != time.Second {
		t.Errorf("elapsed time is %v, expected a timeout at 1s", clock.Elapsed())
	}
}
