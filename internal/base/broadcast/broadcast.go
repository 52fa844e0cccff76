// Package broadcast wakes any number of goroutines that wait in a select statement.
package broadcast

import "sync/atomic"

// Signal is safe for concurrent use. Its zero value is ready, and it allocates only while it has waiters.
type Signal struct{ channel atomic.Pointer[chan struct{}] }

// GetChannel returns a channel that the next Notify closes. Call it before reading the state that Notify announces.
func (s *Signal) GetChannel() <-chan struct{} {
	for {
		if channel := s.channel.Load(); channel != nil {
			return *channel
		}
		s.channel.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Notify wakes the current waiters.
func (s *Signal) Notify() {
	if s.channel.Load() == nil {
		return
	}
	if channel := s.channel.Swap(nil); channel != nil {
		close(*channel)
	}
}
