package cluster

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/eventloop"
)

const (
	// TickInterval is the heartbeat interval and the unit of the election timeouts.
	TickInterval = 150 * time.Millisecond
	// stepBudget is the time after which a step of the loop leaves the rest of the requests' work to the next, so
	// that heartbeats and acknowledgements pass between them.
	stepBudget = 10 * time.Millisecond
)

// Hooks are the callbacks of an Executor. All run on the loop.
type Hooks struct {
	// OnWake runs after Wake, and after the callbacks of Post.
	OnWake func() error
	// OnTick runs once per TickInterval.
	OnTick func() error
	// AfterCallback follows every callback, to do the work that it has made possible.
	AfterCallback func() error
	// OnFailure receives the first error of any callback, and must call Stop.
	OnFailure func(error)
}

// Executor runs the callbacks of a Node and of its Application on one event
// loop. An error from a callback is a storage error, after which none runs.
type Executor struct {
	loop      eventloop.Loop
	hooks     Hooks
	wakeup    *eventloop.Trigger
	tickCount uint64
	// stepStart is when the current entry point of the loop began.
	stepStart time.Time

	inboxMutex sync.Mutex
	inbox      []func() error
	isStopped  atomic.Bool
}

// NewExecutor returns an Executor whose ticks begin with StartTicks.
func NewExecutor(loop eventloop.Loop, hooks Hooks) *Executor {
	e := &Executor{loop: loop, hooks: hooks}
	e.wakeup = e.NewTrigger(0, e.drainInbox)
	return e
}

// StartTicks schedules the next tick, and each tick the one after it.
func (e *Executor) StartTicks() {
	e.Schedule(TickInterval, func() error {
		e.StartTicks()
		e.tickCount++
		return e.hooks.OnTick()
	})
}

// TickCount returns the number of ticks so far. Timeouts that count ticks do not expire while the process is paused.
func (e *Executor) TickCount() uint64 { return e.tickCount }

// Now returns the loop's time. It is safe for concurrent use.
func (e *Executor) Now() time.Time { return e.loop.Now() }

// Wake makes Hooks.OnWake run. It is safe for concurrent use.
func (e *Executor) Wake() { e.wakeup.Fire() }

// Post runs callback on the loop, and reports false if the Executor has stopped. Callbacks that are
// posted together share one Hooks.AfterCallback. It is safe for concurrent use.
func (e *Executor) Post(callback func() error) bool {
	if e.isStopped.Load() {
		return false
	}
	e.inboxMutex.Lock()
	e.inbox = append(e.inbox, callback)
	e.inboxMutex.Unlock()
	e.Wake()
	return true
}

// isStepOver reports whether the current step has used its budget. If so, another step follows at once.
func (e *Executor) isStepOver() bool {
	isOver := e.Now().Sub(e.stepStart).Abs() >= stepBudget
	if isOver {
		e.Wake()
	}
	return isOver
}

// ForEach calls visit with each index below count, and then done. It starts at once, and continues behind the other
// posted callbacks whenever the step is over. It is for work whose size a request decides.
func (e *Executor) ForEach(count int, visit func(index int) error, done func() error) error {
	return e.visitFrom(0, count, visit, done)
}

func (e *Executor) visitFrom(first, count int, visit func(index int) error, done func() error) error {
	for index := first; index < count; index++ {
		if index > first && e.isStepOver() {
			e.Post(func() error { return e.visitFrom(index, count, visit, done) })
			return nil
		}
		if err := visit(index); err != nil {
			return err
		}
	}
	return done()
}

// Schedule runs callback on the loop after delay. cancel is that of eventloop.Loop.PostAfter.
func (e *Executor) Schedule(delay time.Duration, callback func() error) (cancel func()) {
	return e.loop.PostAfter(delay, e.bind(callback))
}

// NewTrigger returns a trigger that runs callback at most once per interval.
func (e *Executor) NewTrigger(interval time.Duration, callback func() error) *eventloop.Trigger {
	return eventloop.NewTrigger(e.loop, interval, e.bind(callback))
}

// Offload runs job off the loop and then, if it has succeeded, done on the loop.
func (e *Executor) Offload(job, done func() error) {
	var err error
	e.loop.Offload(func() {
		if !e.isStopped.Load() {
			err = job()
		}
	}, e.bind(func() error {
		if err != nil {
			return err
		}
		return done()
	}))
}

// Stop drops all later callbacks, and reports whether this is its first call.
func (e *Executor) Stop() bool { return !e.isStopped.Swap(true) }

func (e *Executor) drainInbox() error {
	e.inboxMutex.Lock()
	callbacks := e.inbox
	e.inbox = nil
	e.inboxMutex.Unlock()
	for index, callback := range callbacks {
		if index > 0 && e.isStepOver() {
			e.inboxMutex.Lock()
			e.inbox = append(callbacks[index:], e.inbox...)
			e.inboxMutex.Unlock()
			break
		}
		callbacks[index] = nil
		if err := callback(); err != nil {
			return err
		}
	}
	return e.hooks.OnWake()
}

// bind turns callback into an entry point of the loop.
func (e *Executor) bind(callback func() error) func() {
	return func() {
		if e.isStopped.Load() {
			return
		}
		if err := e.run(callback); err != nil {
			e.hooks.OnFailure(err)
		}
	}
}

func (e *Executor) run(callback func() error) (err error) {
	defer recoverStorageFailure(&err)
	e.stepStart = e.Now()
	if err := callback(); err != nil {
		return err
	}
	return e.hooks.AfterCallback()
}
