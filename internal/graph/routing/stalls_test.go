package routing

import (
	"testing"
	"time"
)

func TestPenaltyFollowsTheShareOfStalls(t *testing.T) {
	const interval = 20 * time.Millisecond
	f := newFixture(t)
	for _, step := range []struct {
		stall               time.Duration
		period, expectedMax int
		expectedMin         int
	}{
		{stall: minStall - 1, period: 1},
		{stall: 60 * time.Millisecond, period: 9, expectedMin: 40, expectedMax: 40},
		{stall: 60 * time.Millisecond, period: 12, expectedMin: 40, expectedMax: 40}, // the hysteresis
		{stall: time.Minute, period: 2000, expectedMax: minStallPenalty},
		{period: 1},
	} {
		for tick := range 2000 {
			if tick%step.period == 0 {
				f.RecordTick(interval+step.stall, interval)
			} else {
				f.RecordTick(interval, interval)
			}
		}
		if penalty := f.getPenalty(); penalty < step.expectedMin || penalty > step.expectedMax {
			t.Errorf("a stall of %v in %d ticks gives the penalty %d, expected %d to %d",
				step.stall, step.period, penalty, step.expectedMin, step.expectedMax)
		}
	}
}
