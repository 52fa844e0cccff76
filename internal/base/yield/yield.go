// Package yield lets a long computation on a process's only P give way to packets and completed fsyncs. The runtime
// polls for those only when no goroutine is runnable, or every 10 ms, and runtime.Gosched leaves its caller runnable.
// So each of an append's three or more wake-ups would wait for a whole tick. See journal/append-path.md.
package yield

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// minInterval keeps the yields, of 1 to 5 µs each, below 2% of the computation.
const minInterval = 300 * time.Microsecond

// maxInterval is two of the runtime's time slices.
const maxInterval = 20 * time.Millisecond

var (
	isEnabled atomic.Bool
	startedAt = time.Now()
	// dueAt is the time since startedAt before which no goroutine yields.
	dueAt     atomic.Int64
	getWaiter = sync.OnceValue(newWaiter)
)

// SetEnabled states whether the process has one P. Until then ToPoller does nothing.
func SetEnabled(hasOneP bool) { isEnabled.Store(hasOneP) }

// ToPoller runs the goroutines that wait for a ready descriptor, unless that has just happened. The caller must hold
// no lock that they need.
func ToPoller() {
	if !isEnabled.Load() {
		return
	}
	start := time.Since(startedAt)
	if start < time.Duration(dueAt.Load()) {
		return
	}
	getWaiter()()
	runtime.Gosched() // The poller may have put this goroutine before the others.
	// Goroutines that never yield take whole time slices, so the caller gets as long as they have had.
	end := time.Since(startedAt)
	dueAt.Store(int64(end + min(max(end-start, minInterval), maxInterval)))
}

// BeforeBlockingCall is ToPoller for a goroutine that makes many short blocking calls, each of which keeps the P. It
// needs little CPU time, so it yields every time.
func BeforeBlockingCall() {
	if isEnabled.Load() {
		getWaiter()()
		runtime.Gosched()
	}
}
