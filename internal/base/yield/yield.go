// Package yield lets a long computation on a process's only P give way to packets and completed fsyncs. The runtime
// polls for those only when no goroutine is runnable, or every 10 ms, and runtime.Gosched leaves its caller runnable.
// So each of an append's three or more wake-ups would wait for a whole tick. So would the other threads of the core
// that an append needs: the kernel's fsync worker, and a client, proxy or tunnel. See journal/yielding-the-core.md.
package yield

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// minInterval keeps the yields, of 1 to 2 µs each if nothing waits, below 2% of the computation.
const minInterval = 150 * time.Microsecond

// The goroutines of one round of a yield can wake a thread, and that thread further goroutines. So a yield has up to
// maxRoundCount rounds, unless it has taken maxRepeatedWait.
const (
	maxRoundCount   = 4
	maxRepeatedWait = time.Millisecond
)

// maxInterval is two of the runtime's time slices.
const maxInterval = 20 * time.Millisecond

// Waits of up to freeWaitBurst at once, and of 1/freeWaitDivisor of the time, do not postpone the next yield. That covers
// the several steps of an append within one tick.
const (
	freeWaitBurst   = 2 * time.Millisecond
	freeWaitDivisor = 4
)

// After a yield of the core that takes minTimeSlice, the core counts as contended for contentionDuration.
const (
	minTimeSlice       = 2 * time.Millisecond
	contentionDuration = 200 * time.Millisecond
)

var (
	isEnabled atomic.Bool
	startedAt = time.Now()
	// dueAt is the time since startedAt before which no goroutine yields.
	dueAt atomic.Int64
	// refilledAt is the time since startedAt from which all of freeWaitBurst is available again.
	refilledAt atomic.Int64
	// contendedUntil is a time since startedAt too.
	contendedUntil    atomic.Int64
	getWaiter         = sync.OnceValue(newWaiter)
	getReadinessCheck = sync.OnceValue(newReadinessCheck)
)

// SetEnabled states whether the process has one P. Until then ToPoller does nothing.
func SetEnabled(hasOneP bool) { isEnabled.Store(hasOneP) }

// ToPoller runs the threads that wait for the core and the goroutines that wait for a ready descriptor, unless that has
// just happened. The caller must hold no lock that they need.
func ToPoller() {
	if !isEnabled.Load() {
		return
	}
	start := time.Since(startedAt)
	if start < time.Duration(dueAt.Load()) {
		return
	}
	wait, isReady := getWaiter(), getReadinessCheck()
	end := start
	for round, hasWaited := 0, true; hasWaited && round < maxRoundCount && end-start < maxRepeatedWait; round++ {
		yieldUnlessContended(yieldCore, end)
		if hasWaited = isReady(); hasWaited {
			wait()
		}
		runtime.Gosched() // This runs due timers, and the poller may have put this goroutine before the others.
		end = time.Since(startedAt)
	}
	dueAt.Store(int64(end + computeInterval(start, end)))
}

// yieldUnlessContended keeps the core while a thread that never sleeps shares it. Each yield would give that thread
// a time slice, and the kernel would not make up for it.
func yieldUnlessContended(yieldCore func(), now time.Duration) {
	if now < time.Duration(contendedUntil.Load()) {
		return
	}
	yieldCore()
	if end := time.Since(startedAt); end-now >= minTimeSlice {
		contendedUntil.Store(int64(end + contentionDuration))
	}
}

// computeInterval returns the time from a yield that has lasted from start to end until the next. Goroutines and threads
// that never yield take whole time slices, so beyond the free waits the caller gets as long as they have had.
func computeInterval(start, end time.Duration) time.Duration {
	const maxDebt = freeWaitBurst * freeWaitDivisor
	debt := max(time.Duration(refilledAt.Load()), start) + freeWaitDivisor*(end-start) - end
	refilledAt.Store(int64(end + min(debt, maxDebt)))
	if debt <= maxDebt {
		return minInterval
	}
	return min(max(end-start, minInterval), maxInterval)
}

// BeforeBlockingCall is ToPoller for a goroutine that makes many short blocking calls, each of which keeps the P. It
// needs little CPU time, so it yields every time.
func BeforeBlockingCall() {
	if isEnabled.Load() {
		getWaiter()()
		runtime.Gosched()
	}
}
