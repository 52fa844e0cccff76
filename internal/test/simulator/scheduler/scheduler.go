// Package scheduler runs many event loops on one goroutine in simulated time.
// The seed determines every interleaving. Nothing in this package is safe for
// concurrent use.
package scheduler

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// Epoch is the simulated time at which every Scheduler starts.
var Epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Scheduler is a simulated clock with a queue of events.
type Scheduler struct {
	activity       Activity
	random         *rand.Rand
	elapsed        time.Duration
	events         eventQueue
	scheduledCount uint64
}

// New returns a Scheduler whose random choices derive from seed.
func New(seed uint64) *Scheduler {
	return &Scheduler{random: rand.New(rand.NewPCG(seed, 0x6c616365))}
}

// Now returns the simulated time.
func (s *Scheduler) Now() time.Time { return Epoch.Add(s.elapsed) }

// Elapsed returns the simulated time since Epoch.
func (s *Scheduler) Elapsed() time.Duration { return s.elapsed }

// EventCount returns the number of events scheduled so far.
func (s *Scheduler) EventCount() uint64 { return s.scheduledCount }

// NewRandom returns an independent random source derived from the seed.
func (s *Scheduler) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64()))
}

// DrawDuration returns a uniformly random duration from minimum to maximum.
func (s *Scheduler) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

// Schedule runs callback after delay, outside any loop. Events with equal
// times run in the order in which they were scheduled.
func (s *Scheduler) Schedule(delay time.Duration, callback func()) {
	s.scheduledCount++
	s.events = append(s.events, event{s.elapsed + max(delay, 0), s.scheduledCount, callback})
	heap.Fix(&s.events, len(s.events)-1) // heap.Push would allocate
}

// Repeat runs callback once per interval, for as long as the Scheduler runs.
func (s *Scheduler) Repeat(interval time.Duration, callback func()) {
	var run func()
	run = func() {
		callback()
		s.Schedule(interval, run)
	}
	s.Schedule(interval, run)
}

// RunFor runs events until duration has passed.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds, and reports whether that
// happened within timeout. It evaluates condition after every event.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.elapsed + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.elapsed = deadline
			return false
		}
		next := s.events[0]
		heap.Pop(&s.events)
		s.elapsed = next.time
		next.callback()
	}
	return true
}

type event struct {
	time     time.Duration
	order    uint64
	callback func()
}

// eventQueue implements heap.Interface.
type eventQueue []event

func (q *eventQueue) Len() int      { return len(*q) }
func (q *eventQueue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }

func (q *eventQueue) Less(i, j int) bool {
	first, second := &(*q)[i], &(*q)[j]
	return first.time < second.time || first.time == second.time && first.order < second.order
}

func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }

// Pop discards the last event. It returns nil to avoid an allocation.
func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last] = event{}
	*q = (*q)[:last]
	return nil
}
