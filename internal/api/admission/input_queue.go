package admission

import (
	"context"
	"runtime"
	"sync/atomic"
)

const (
	// maxUnqueuedCalls is how many calls a connection can have in progress before its reads yield to its input.
	maxUnqueuedCalls = 64
	// maxInputYields limits the yields before one step, so that endless input cannot starve the reads.
	maxInputYields = 128
)

// InputQueue gives the reads of one HTTP/2 connection a lower priority than the decoding of its input. The server
// decodes requests in order, so an append waits for the reads that are still in the socket, but not for queued ones.
type InputQueue struct {
	// head is held by the first queued step.
	head       chan struct{}
	callCount  atomic.Int32
	isDecoding atomic.Bool
}

type inputQueueKey struct{}

// NewInputQueue returns the queue for a new connection.
func NewInputQueue() *InputQueue { return &InputQueue{head: make(chan struct{}, 1)} }

// WithInputQueue returns the context of the connection that queue belongs to.
func WithInputQueue(ctx context.Context, queue *InputQueue) context.Context {
	return context.WithValue(ctx, inputQueueKey{}, queue)
}

// SetDecoding records whether the server processes input of the connection, or waits for more.
func (q *InputQueue) SetDecoding(isDecoding bool) { q.isDecoding.Store(isDecoding) }

// countCall and isOverLimit accept a nil queue, for a call without a connection.
func (q *InputQueue) countCall(change int) {
	if q != nil {
		q.callCount.Add(int32(change))
	}
}

func (q *InputQueue) isOverLimit() bool { return q != nil && q.callCount.Load() > maxUnqueuedCalls }

// acquireHead returns in order of arrival, once the input is decoded. Unless it fails, releaseHead must follow.
func (q *InputQueue) acquireHead(ctx context.Context) error {
	select {
	case q.head <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	for count := 0; count < maxInputYields && q.isDecoding.Load(); count++ {
		runtime.Gosched()
	}
	return nil
}

func (q *InputQueue) releaseHead() { <-q.head }
