package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An operation may take baseTimeout, plus the time of its bytes at minBytesPerSecond.
	baseTimeout       = 5 * time.Second
	minBytesPerSecond = 512 << 10
	// trialPause follows a timeout, so that a caller's series of operations does not wait for each.
	trialPause = time.Second
	// maxOperationCount bounds the connections, and the threads that a hung mount occupies.
	maxOperationCount = 128
)

var errHung = errors.New("the store has stopped answering")

// timedStore abandons late operations. After a timeout it runs one operation at a time and fails the others at once,
// until one has ended in time, so that a hung store delays few callers.
type timedStore struct {
	store Store
	slots chan struct{}
	// nextTrial is nil unless the store hangs.
	nextTrial atomic.Pointer[time.Time]
	trial     sync.Mutex
	// putNames has the objects of running Put calls, including abandoned ones.
	putNames sync.Map
}

// WithTimeouts returns a Store whose operations end with their context or after a timeout, even if those of store
// cannot be interrupted. The caller of Put must never modify data.
func WithTimeouts(store Store) Store {
	return &timedStore{store: store, slots: make(chan struct{}, maxOperationCount)}
}

func runTimed[T any](
	ctx context.Context,
	s *timedStore,
	byteCount int,
	operation func(context.Context) (T, error),
) (zero T, _ error) {
	if next := s.nextTrial.Load(); next != nil {
		if time.Now().Before(*next) || !s.trial.TryLock() {
			return zero, errHung
		}
		defer s.trial.Unlock()
	}
	timeout := baseTimeout + time.Duration(byteCount)*time.Second/minBytesPerSecond
	timed, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var result T
	var err error
	done := make(chan struct{})
	select {
	case s.slots <- struct{}{}:
		go func() {
			result, err = operation(timed)
			<-s.slots
			close(done)
		}()
	case <-timed.Done():
	}
	select {
	case <-done:
		if err == nil || timed.Err() == nil {
			s.nextTrial.Store(nil)
			return result, err
		}
	case <-timed.Done():
	}
	if ctx.Err() != nil {
		return zero, ctx.Err()
	}
	s.nextTrial.Store(new(time.Now().Add(trialPause)))
	return zero, fmt.Errorf("%w: an operation has taken over %v", errHung, timeout.Round(time.Second))
}

func (s *timedStore) Put(ctx context.Context, name string, data []byte) error {
	_, err := runTimed(ctx, s, len(data), func(ctx context.Context) (struct{}, error) {
		if _, isRunning := s.putNames.LoadOrStore(name, nil); isRunning {
			return struct{}{}, wrapError("put", name, errHung)
		}
		defer s.putNames.Delete(name)
		return struct{}{}, s.store.Put(ctx, name, data)
	})
	return err
}

func (s *timedStore) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	return runTimed(ctx, s, length, func(ctx context.Context) ([]byte, error) {
		return s.store.Get(ctx, name, offset, length)
	})
}

func (s *timedStore) List(ctx context.Context, directory string) ([]string, error) {
	return runTimed(ctx, s, 0, func(ctx context.Context) ([]string, error) { return s.store.List(ctx, directory) })
}

func (s *timedStore) Delete(ctx context.Context, name string) error {
	_, err := runTimed(ctx, s, 0, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, s.store.Delete(ctx, name)
	})
	return err
}
