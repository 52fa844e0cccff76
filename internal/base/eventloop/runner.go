package eventloop

import (
	"container/heap"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/timerslack"
)

// maxIdleWorkers bounds the goroutines that wait for the next job. A new goroutine would first have to grow its stack.
const maxIdleWorkers = 8

// Runner is the Loop of a real node: one goroutine and the system clock.
type Runner struct {
	mutex  sync.Mutex
	queue  []func()
	timers timerHeap
	// alarm fires at the earliest of timers. The loop waits for it directly, because time.AfterFunc would start a
	// goroutine, and wake a thread for it, only to wake the loop. Only the loop replaces it.
	alarm     *time.Timer
	isStopped bool
	wakeup    chan struct{}
	exited    chan struct{} // closed when the loop goroutine ends
	// runningStep is the number of the running callback, or 0 between callbacks.
	runningStep atomic.Uint64

	// jobs is unbuffered, so only an idle worker takes from it.
	jobs            chan offloadedJob
	idleWorkerCount atomic.Int32
	active          sync.WaitGroup // the loop goroutine and the workers
}

type offloadedJob struct{ run, done func() }

// Start returns a running Runner.
func Start() *Runner {
	runner := &Runner{wakeup: make(chan struct{}, 1), jobs: make(chan offloadedJob), alarm: time.NewTimer(0)}
	runner.exited = make(chan struct{})
	runner.active.Go(runner.run)
	return runner
}

// Stop discards the callbacks that have not started and waits for the running
// callback and for offloaded jobs. It must not be called on the loop.
func (r *Runner) Stop() {
	r.mutex.Lock()
	if !r.isStopped {
		r.isStopped = true
		close(r.jobs)
	}
	r.mutex.Unlock()
	r.wake()
	r.active.Wait()
}

// Now implements Loop.
func (r *Runner) Now() time.Time { return time.Now() }

// Post implements Loop.
func (r *Runner) Post(callback func()) {
	r.mutex.Lock()
	if !r.isStopped {
		r.queue = append(r.queue, callback)
	}
	r.mutex.Unlock()
	r.wake()
}

// PostAfter implements Loop.
func (r *Runner) PostAfter(delay time.Duration, callback func()) (cancel func()) {
	added := &timer{time.Now().Add(delay), callback}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return func() {}
	}
	heap.Push(&r.timers, added)
	if r.timers[0] == added {
		r.alarm.Reset(delay)
	}
	return func() { r.removeTimer(added) }
}

// removeTimer runs on the loop.
func (r *Runner) removeTimer(removed *timer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.timers, removed)
	if index < 0 {
		return
	}
	heap.Remove(&r.timers, index)
	if index > 0 {
		return
	}
	// The runtime would still wake for an alarm that is stopped or postponed. It drops one when it adds another.
	r.alarm.Stop()
	delay := time.Hour
	if len(r.timers) > 0 {
		delay = time.Until(r.timers[0].dueAt)
	}
	r.alarm = time.NewTimer(delay)
}

// Offload implements Loop.
func (r *Runner) Offload(job, done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return
	}
	select {
	case r.jobs <- offloadedJob{job, done}:
	default:
		r.active.Go(func() { r.runWorker(offloadedJob{job, done}) })
	}
}

func (r *Runner) runWorker(job offloadedJob) {
	for isOpen := true; isOpen; {
		job.run()
		if job.done != nil {
			r.Post(job.done)
		}
		job = offloadedJob{} // An idle worker must not retain the job's buffers.
		isOpen = r.idleWorkerCount.Add(1) <= maxIdleWorkers
		if isOpen {
			job, isOpen = <-r.jobs
		}
		r.idleWorkerCount.Add(-1)
	}
}

func (r *Runner) wake() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

func (r *Runner) run() {
	defer func() { r.alarm.Stop() }()
	defer close(r.exited)
	var batch []func()
	var stepCount uint64
	for {
		select {
		case <-r.wakeup:
		case <-r.alarm.C:
			r.queueDueTimers()
			timerslack.ResetThread()
		}
		r.mutex.Lock()
		batch, r.queue = r.queue, batch[:0]
		isStopped := r.isStopped
		r.mutex.Unlock()
		if isStopped {
			return
		}
		for _, callback := range batch {
			stepCount++
			r.runningStep.Store(stepCount)
			callback()
		}
		r.runningStep.Store(0)
		clear(batch)
	}
}

func (r *Runner) queueDueTimers() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for now := time.Now(); len(r.timers) > 0; heap.Pop(&r.timers) {
		if delay := r.timers[0].dueAt.Sub(now); delay > 0 {
			r.alarm.Reset(delay)
			return
		}
		r.queue = append(r.queue, r.timers[0].callback)
	}
}

type timer struct {
	dueAt    time.Time
	callback func()
}

// timerHeap implements heap.Interface, with the earliest timer first.
type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueAt.Before(h[j].dueAt) }
func (h timerHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *timerHeap) Push(added any)    { *h = append(*h, added.(*timer)) }

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
