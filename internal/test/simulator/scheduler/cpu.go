package scheduler

import "time"

// processor makes the callbacks and jobs of a Loop take simulated time. Each still runs atomically, but its clock
// advances with the CPU time that it has used, its effects follow that clock, and the next one waits for it. The jobs
// share one core with the loop, so a callback takes twice as long while a job runs, and delays the later jobs.
type processor struct {
	scheduler *Scheduler
	// getUsedTime returns the total CPU time. It is nil for a free CPU.
	getUsedTime func() time.Duration
	usedAtStart time.Duration
	// running points to loopBusyUntil or jobsBusyUntil while a callback or a job runs.
	running                      *time.Duration
	loopBusyUntil, jobsBusyUntil time.Duration
	longestStep                  time.Duration
}

// SetCPUMeter charges each callback and job for the increase of getUsedTime while it runs.
func (l *Loop) SetCPUMeter(getUsedTime func() time.Duration) {
	l.cpu.getUsedTime = getUsedTime
}

// GetLongestStep returns the most CPU time that one callback has used.
func (l *Loop) GetLongestStep() time.Duration { return l.cpu.longestStep }

// GetClockLead returns how far the running callback or job is ahead of the scheduler's clock.
func (l *Loop) GetClockLead() time.Duration { return l.cpu.getClockLead() }

func (p *processor) getClockLead() time.Duration {
	if p.running == nil {
		return 0
	}
	start, duration := max(*p.running, p.scheduler.elapsed), p.getUsedTime()-p.usedAtStart
	if p.running == &p.loopBusyUntil && p.jobsBusyUntil > start {
		duration += min(duration, p.jobsBusyUntil-start)
	}
	return start + duration - p.scheduler.elapsed
}

func (p *processor) runCallback(callback func()) {
	start := max(p.loopBusyUntil, p.scheduler.elapsed)
	usedTime := p.runCharged(&p.loopBusyUntil, callback)
	p.longestStep = max(p.longestStep, usedTime)
	p.jobsBusyUntil += min(usedTime, max(p.jobsBusyUntil-start, 0))
}

// runJob returns the time until the job ends. One that uses no CPU time, such as an fsync, waits for no other.
func (p *processor) runJob(job func()) time.Duration {
	if p.runCharged(&p.jobsBusyUntil, job) == 0 {
		return 0
	}
	return p.jobsBusyUntil - p.scheduler.elapsed
}

func (p *processor) runCharged(busyUntil *time.Duration, run func()) (usedTime time.Duration) {
	if p.getUsedTime == nil {
		run()
		return 0
	}
	p.running, p.usedAtStart = busyUntil, p.getUsedTime()
	run()
	usedTime = p.getUsedTime() - p.usedAtStart
	*busyUntil = p.scheduler.elapsed + p.getClockLead()
	p.running = nil
	return usedTime
}
