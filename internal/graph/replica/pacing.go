package replica

import (
	"sync/atomic"
	"time"
)

// The step interval follows the duration of steps within these bounds: on a
// saturated core, fewer and larger frames delay a block less than its queues
// would. A higher intervalPerStep is unstable, because longer intervals make
// longer steps. See journal/slow-nodes.md.
const (
	intervalPerStep = 1.5
	maxStretch      = 3
	// delayWindow is the time constant of the processing delay.
	delayWindow    = 2 * time.Second
	maxStallWeight = 1.0 / 8
	// unloadedDelay is the part of the processing delay that every link's cost includes.
	unloadedDelay = 4 * time.Millisecond
)

// pacing measures the steps of the loop.
type pacing struct {
	stepDuration time.Duration // smoothed
	endedAt      time.Time
	// processingDelay is the mean time from when a step is due until it ends. The mean
	// is weighted by time, so a stall counts for all the ranges that it delays.
	processingDelay atomic.Int64
}

// GetProcessingDelay returns how long the node has recently taken to handle a
// range, beyond the wait for the next step.
func (r *Replica) GetProcessingDelay() time.Duration {
	return time.Duration(r.pacing.processingDelay.Load())
}

// recordStep adapts the step interval, and the distances that the node advertises, to a step that has just ended.
func (r *Replica) recordStep(startedAt time.Time) {
	const smoothing = 8
	state, now, limit := &r.pacing, r.options.Loop.Now(), maxStretch*r.options.FlushInterval
	duration := now.Sub(startedAt)
	state.stepDuration += (min(duration, limit) - state.stepDuration) / smoothing
	interval := min(max(time.Duration(intervalPerStep*float64(state.stepDuration)), r.options.FlushInterval), limit)
	r.trigger.SetInterval(interval)

	delay, sample := r.GetProcessingDelay(), min(r.trigger.GetLateness()+duration, delayWindow/4)
	weight := min(now.Sub(state.endedAt), delayWindow).Seconds() / delayWindow.Seconds()
	if sample > delay {
		// One pause must not pass for a slow machine, whose repairs are deferred.
		weight = min(weight, maxStallWeight)
	}
	delay += time.Duration(weight * float64(sample-delay))
	state.endedAt = now
	state.processingDelay.Store(int64(delay))
	r.table.SetOwnDelay(max(2*(delay-unloadedDelay), 0))
}
