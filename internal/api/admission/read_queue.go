package admission

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// maxYieldTime keeps reads from starving on a node whose other work never pauses.
	maxYieldTime  = 50 * time.Millisecond
	yieldInterval = 100 * time.Microsecond
	// overloadPause precedes each queued step of a read while sync is short of CPU time.
	overloadPause = time.Millisecond
	// That many small responses of streams take about 2% of a core, and their burst half a millisecond.
	promptSendsPerSecond, promptSendBurst = 500, 16
)

// readQueue gives reads a lower priority than all other work, which Go's scheduler cannot. Each step of a read starts,
// in order of arrival, only when at most one goroutine waits per processor. However many reads are queued, an event
// loop then waits for a few time slices at most. A started step holds nothing, so one that blocks on a disk or a client
// delays no other. See journal/read-priority.md.
type readQueue struct {
	// head is held by the first queued step, and guards sample.
	head           chan struct{}
	sample         [1]metrics.Sample
	queuedCount    atomic.Int32
	processorCount int
}

func newReadQueue() *readQueue {
	return &readQueue{
		head: make(chan struct{}, 1), processorCount: runtime.GOMAXPROCS(0),
		sample: [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}},
	}
}

func (q *readQueue) wait(ctx context.Context, isOverloaded func() bool) error {
	q.queuedCount.Add(1)
	defer q.queuedCount.Add(-1)
	select {
	case q.head <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if q.queuedCount.Load() > 1 && isOverloaded != nil && isOverloaded() {
		time.Sleep(overloadPause)
	}
	if count := q.countRunnableGoroutines(); count > q.processorCount || count > 0 && q.queuedCount.Load() > 1 {
		runtime.Gosched()
		// Gosched runs only this processor's goroutines, so a loop of it would spin while those of another wait.
		for start := time.Now(); q.countRunnableGoroutines() > q.processorCount && time.Since(start) < maxYieldTime; {
			time.Sleep(yieldInterval)
		}
	}
	<-q.head
	return nil
}

func (q *readQueue) countRunnableGoroutines() int {
	metrics.Read(q.sample[:])
	return int(q.sample[0].Value.Uint64())
}

// yield precedes each step of a call that takes CPU time. Only reads wait.
func (c *Call) yield(ctx context.Context) error {
	if !c.isRead {
		return nil
	}
	if c.class == ReadStream {
		return c.controller.streams.wait(ctx, c.controller.IsOverloaded)
	}
	return c.controller.reads.wait(ctx, c.controller.IsOverloaded)
}

// AwaitIdleTime precedes a costly part of a write. It queues like a step of a read, but not behind those.
func (c *Call) AwaitIdleTime(ctx context.Context) error {
	return c.controller.decisions.wait(ctx, c.controller.IsOverloaded)
}
