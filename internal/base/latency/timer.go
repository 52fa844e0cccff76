package latency

import (
	"slices"
	"sync"
	"time"
)

// Timer is a Histogram of a few concurrent operations, which also knows the unfinished ones.
type Timer struct {
	Histogram
	mutex sync.Mutex
	// running is in ascending order.
	running []Instant
}

// Start returns the argument of Stop.
func (t *Timer) Start() Instant {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.running = append(t.running, Now())
	return t.running[len(t.running)-1]
}

// Stop observes the operation that started at start.
func (t *Timer) Stop(start Instant) {
	t.ObserveSince(start)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.running, start)
	t.running = slices.Delete(t.running, index, index+1)
}

// GetWait returns the age of the oldest unfinished operation, or 0.
func (t *Timer) GetWait() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.running) == 0 {
		return 0
	}
	return Now().Sub(t.running[0])
}
