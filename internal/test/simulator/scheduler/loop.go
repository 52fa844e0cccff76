package scheduler

import (
	"time"

	"github.com/salvora/blocklace/internal/base/eventloop"
)

// A loop wakes after a random delay, which varies the order of loops and
// makes time pass even when callbacks post callbacks without end.
const (
	minWakeupDelay = 5 * time.Microsecond
	maxWakeupDelay = 100 * time.Microsecond
)

// Loop is an eventloop.Loop in simulated time. Callbacks take no time without SetCPUMeter.
type Loop struct {
	// MinJobDelay is added to each of the delays that MaxJobDelay bounds. It makes a disk uniformly slow.
	MinJobDelay time.Duration
	// MaxJobDelay bounds the random delay before an offloaded job runs, and
	// again between the job and its completion callback.
	MaxJobDelay time.Duration
	// ClockOffset is added to the time that Now returns.
	ClockOffset time.Duration
	// AfterJob, if set, runs right after each offloaded job.
	AfterJob func()

	scheduler      *Scheduler
	cpu            processor
	queue          []func()
	spareQueue     []func()
	blockedJobs    []func()
	drain          func() // runs the queue; bound once
	isScheduled    bool
	isPaused       bool
	isKilled       bool
	areJobsHanging bool
}

var _ eventloop.Loop = (*Loop)(nil)

// NewLoop returns a running Loop with a MaxJobDelay of 1 ms.
func (s *Scheduler) NewLoop() *Loop {
	loop := &Loop{MaxJobDelay: time.Millisecond, scheduler: s, cpu: processor{scheduler: s}}
	loop.drain = func() { s.runAs(RunsCallback, loop.runQueue) }
	return loop
}

// Now implements eventloop.Loop.
func (l *Loop) Now() time.Time { return l.scheduler.Now().Add(l.ClockOffset + l.GetClockLead()) }

// Post implements eventloop.Loop.
func (l *Loop) Post(callback func()) {
	if l.cpu.running == &l.cpu.jobsBusyUntil {
		l.PostAfter(0, callback)
	} else if !l.isKilled {
		l.queue = append(l.queue, callback)
		l.scheduleWakeup()
	}
}

// PostAfter implements eventloop.Loop.
func (l *Loop) PostAfter(delay time.Duration, callback func()) (cancel func()) {
	isCanceled := false
	l.scheduler.Schedule(l.GetClockLead()+delay, func() {
		if !isCanceled {
			l.Post(callback)
		}
	})
	return func() { isCanceled = true }
}

// Offload implements eventloop.Loop. The job runs atomically.
func (l *Loop) Offload(job, done func()) {
	l.scheduler.Schedule(l.GetClockLead()+l.drawJobDelay(), func() {
		switch {
		case l.isKilled:
		case l.isPaused || l.areJobsHanging:
			l.blockedJobs = append(l.blockedJobs, func() { l.Offload(job, done) })
		default:
			var duration time.Duration
			l.scheduler.runAs(RunsJob, func() { duration = l.cpu.runJob(job) })
			if l.AfterJob != nil {
				l.AfterJob()
			}
			if delay := duration + l.drawJobDelay(); done != nil {
				l.PostAfter(delay, done)
			}
		}
	})
}

// SetPaused suspends or resumes callbacks and jobs, like SIGSTOP and SIGCONT.
func (l *Loop) SetPaused(isPaused bool) {
	l.isPaused = isPaused
	l.scheduleWakeup()
	l.retryJobs()
}

// SetJobsHanging suspends or resumes offloaded jobs only, like a hanging fsync.
func (l *Loop) SetJobsHanging(areHanging bool) {
	l.areJobsHanging = areHanging
	l.retryJobs()
}

// Kill discards every callback and job that has not started, for good.
func (l *Loop) Kill() {
	l.isKilled = true
	l.queue, l.blockedJobs = nil, nil
}

func (l *Loop) drawJobDelay() time.Duration {
	return l.MinJobDelay + l.scheduler.DrawDuration(0, l.MaxJobDelay)
}

func (l *Loop) retryJobs() {
	jobs := l.blockedJobs
	l.blockedJobs = nil
	for _, retry := range jobs {
		retry()
	}
}

func (l *Loop) scheduleWakeup() {
	if !l.isScheduled && !l.isPaused && len(l.queue) > 0 {
		l.isScheduled = true
		l.scheduler.Schedule(l.scheduler.DrawDuration(minWakeupDelay, maxWakeupDelay), l.drain)
	}
}

func (l *Loop) runQueue() {
	if busyTime := l.cpu.loopBusyUntil - l.scheduler.elapsed; busyTime > 0 {
		l.scheduler.Schedule(busyTime, l.drain)
		return
	}
	l.isScheduled = false
	batch := l.queue
	l.queue = l.spareQueue
	l.spareQueue = nil
	for index, callback := range batch {
		if l.isKilled {
			return
		}
		if l.isPaused {
			l.queue = append(batch[index:], l.queue...)
			return
		}
		l.cpu.runCallback(callback)
	}
	clear(batch)
	l.spareQueue = batch[:0]
}

// Activity says on whose behalf code runs.
type Activity int

// The values of Activity. The zero value stands for the simulator's own code.
const (
	RunsCallback Activity = iota + 1
	RunsJob
)

// GetActivity returns what the caller is a part of.
func (s *Scheduler) GetActivity() Activity { return s.activity }

func (s *Scheduler) runAs(activity Activity, work func()) {
	previous := s.activity
	s.activity = activity
	work()
	s.activity = previous
}
