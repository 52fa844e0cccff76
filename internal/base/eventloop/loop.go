// Package eventloop is the only source of time and concurrency for protocol
// code. A component that uses nothing but a Loop, network links and a vfs.FS
// runs unchanged in a node and, deterministically, in the simulator.
package eventloop

import (
	"sync/atomic"
	"time"
)

// Loop runs callbacks one at a time. Every method is safe for concurrent use
// and none blocks.
type Loop interface {
	// Now returns the current time.
	Now() time.Time
	// Post runs callback on the loop, after the callbacks posted before it.
	Post(callback func())
	// PostAfter runs callback on the loop once delay has passed. Calling cancel on the loop before then saves the
	// wake-up. A callback that is already due may still run.
	PostAfter(delay time.Duration, callback func()) (cancel func())
	// Offload runs job off the loop, concurrently with the loop and with other
	// jobs, and then runs done, unless it is nil, on the loop. It is meant for fsync
	// and for long computations. The caller bounds the number of jobs in flight.
	Offload(job, done func())
}

// Trigger coalesces requests to run one callback. The callback runs at once
// when it has not run for the interval, and otherwise when the interval ends.
type Trigger struct {
	loop      Loop
	callback  func()
	interval  atomic.Int64
	scheduled atomic.Bool
	lastRun   atomic.Pointer[time.Time]
	notBefore atomic.Pointer[time.Time]
	// dueAt belongs to the caller of Fire that sets scheduled, and then to the loop, as lateness does.
	dueAt    time.Time
	lateness time.Duration
	// wasRestarted is set if RunNow has come before the scheduled run.
	wasRestarted bool
	// delayedRun is the last run that Fire has scheduled with a delay, or nil.
	delayedRun atomic.Pointer[delayedRun]
}

// delayedRun is a run of a Trigger that waits for a timer.
type delayedRun struct {
	cancel func()
	// isOver belongs to the loop. It is set once the run has started or is canceled.
	isOver bool
}

// NewTrigger returns a Trigger that runs callback on loop at most once per interval.
func NewTrigger(loop Loop, interval time.Duration, callback func()) *Trigger {
	trigger := &Trigger{loop: loop, callback: callback}
	trigger.SetInterval(interval)
	return trigger
}

// SetInterval changes the interval for runs that are not yet scheduled.
func (t *Trigger) SetInterval(interval time.Duration) { t.interval.Store(int64(interval)) }

// Fire guarantees that the callback starts after this call. It is safe for
// concurrent use, and costs one atomic load while a run is already scheduled.
func (t *Trigger) Fire() {
	if t.scheduled.Load() || t.scheduled.Swap(true) {
		return
	}
	t.dueAt = t.loop.Now()
	if delay := t.GetEarliestRun().Sub(t.dueAt); delay > 0 {
		t.dueAt = t.dueAt.Add(delay)
		delayed := new(delayedRun)
		delayed.cancel = t.loop.PostAfter(delay, func() {
			if !delayed.isOver {
				delayed.isOver = true
				t.run()
			}
		})
		t.delayedRun.Store(delayed)
		return
	}
	t.loop.Post(t.run)
}

// Postpone keeps the runs that are not yet scheduled from starting before at.
func (t *Trigger) Postpone(at time.Time) { t.notBefore.Store(&at) }

// GetEarliestRun returns the end of the current interval or postponement, or the zero time if there was neither.
func (t *Trigger) GetEarliestRun() (at time.Time) {
	if lastRun := t.lastRun.Load(); lastRun != nil {
		at = lastRun.Add(time.Duration(t.interval.Load()))
	}
	if notBefore := t.notBefore.Load(); notBefore != nil && notBefore.After(at) {
		return *notBefore
	}
	return at
}

// GetLateness returns how long after it was due the last run started. Call it on the loop.
func (t *Trigger) GetLateness() time.Duration { return t.lateness }

// RunNow runs the callback and restarts the interval. Call it on the loop.
func (t *Trigger) RunNow() {
	t.lastRun.Store(new(t.loop.Now()))
	t.lateness, t.wasRestarted = 0, t.scheduled.Load()
	// The timer would wake the loop only to schedule another.
	if delayed := t.delayedRun.Swap(nil); delayed != nil && !delayed.isOver {
		delayed.isOver = true
		delayed.cancel()
		t.reschedule()
	}
	t.callback()
}

// reschedule moves the scheduled run to the end of the interval that RunNow has started.
func (t *Trigger) reschedule() {
	t.wasRestarted = false
	t.scheduled.Store(false)
	t.Fire()
}

func (t *Trigger) run() {
	now := t.loop.Now()
	if t.wasRestarted {
		t.reschedule()
		return
	}
	t.lateness = max(now.Sub(t.dueAt), 0)
	t.lastRun.Store(&now)
	t.scheduled.Store(false)
	t.callback()
}
