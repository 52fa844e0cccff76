package eventloop

import (
	"sync"
	"time"
)

// Runner is the Loop of a real node: one goroutine and the system clock.
type Runner struct {
	mutex   sync.Mutex
	queue   []func()
	stopped bool
	wakeup  chan struct{}
	active  sync.WaitGroup // the loop goroutine and offloaded jobs
}

// Start returns a running Runner.
func Start() *Runner {
	runner := &Runner{wakeup: make(chan struct{}, 1)}
	runner.active.Go(runner.run)
	return runner
}

// Stop discards the callbacks that have not started and waits for the running
// callback and for offloaded jobs. It must not be called on the loop.
func (r *Runner) Stop() {
	r.mutex.Lock()
	r.stopped = true
	r.mutex.Unlock()
	r.wake()
	r.active.Wait()
}

// Now implements Loop.
func (r *Runner) Now() time.Time { return time.Now() }

// Post implements Loop.
func (r *Runner) Post(callback func()) {
	r.mutex.Lock()
	if !r.stopped {
		r.queue = append(r.queue, callback)
	}
	r.mutex.Unlock()
	r.wake()
}

// PostAfter implements Loop.
func (r *Runner) PostAfter(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { r.Post(callback) })
}

// Offload implements Loop.
func (r *Runner) Offload(job, done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stopped {
		return
	}
	r.active.Go(func() {
		job()
		r.Post(done)
	})
}

func (r *Runner) wake() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

func (r *Runner) run() {
	var batch []func()
	for range r.wakeup {
		r.mutex.Lock()
		batch, r.queue = r.queue, batch[:0]
		stopped := r.stopped
		r.mutex.Unlock()
		if stopped {
			return
		}
		for _, callback := range batch {
			callback()
		}
		clear(batch)
	}
}
