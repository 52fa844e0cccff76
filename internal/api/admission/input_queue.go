package admission

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// maxUnqueuedCalls is how many calls a connection can have in progress before its reads wait for its input.
	maxUnqueuedCalls = 64
	// maxInputWait limits the wait of the first queued read.
	maxInputWait = 10 * time.Millisecond
	// Endless input, such as that of refused calls, must not starve the reads. So their waits have a budget, which covers
	// a burst of the most reads that a node admits, and refills by 1/waitRefillDivisor of the time that passes. Decoding
	// takes about a quarter of a read's time, so a finite backlog still drains.
	maxWaitBudget     = time.Second
	waitRefillDivisor = 3
)

// InputQueue starts the reads of one HTTP/2 connection only once its input is decoded. The server decodes requests in
// order, so an append waits for the reads that are still in the socket, but not for queued ones. A read joins the queue
// before any other work, so that it costs that append little.
type InputQueue struct {
	hasUnreadInput func() bool
	// head is held by the first queued read, which drained wakes.
	head, drained chan struct{}
	callCount     atomic.Int32
	isDecoding    atomic.Bool

	// head guards the used part of maxWaitBudget, as of refilledAt.
	usedBudget time.Duration
	refilledAt time.Time
}

type inputQueueKey struct{}

// NewInputQueue returns the queue for a new connection. hasUnreadInput reports whether its socket holds data.
func NewInputQueue(hasUnreadInput func() bool) *InputQueue {
	return &InputQueue{hasUnreadInput: hasUnreadInput, head: make(chan struct{}, 1), drained: make(chan struct{}, 1)}
}

// WithInputQueue returns the context of the connection that queue belongs to.
func WithInputQueue(ctx context.Context, queue *InputQueue) context.Context {
	return context.WithValue(ctx, inputQueueKey{}, queue)
}

// SetDecoding records whether the server processes input of the connection, or asks for more.
func (q *InputQueue) SetDecoding(isDecoding bool) {
	q.isDecoding.Store(isDecoding)
	if len(q.head) > 0 && len(q.drained) == 0 && q.isDrained() {
		select {
		case q.drained <- struct{}{}:
		default:
		}
	}
}

func (q *InputQueue) isDrained() bool { return !q.isDecoding.Load() && !q.hasUnreadInput() }

// countCall accepts a nil queue, for a call without a connection.
func (q *InputQueue) countCall(change int) {
	if q != nil {
		q.callCount.Add(int32(change))
	}
}

// waitUntilDrained requires q.head.
func (q *InputQueue) waitUntilDrained() {
	if q.isDrained() {
		return
	}
	start := time.Now()
	q.usedBudget, q.refilledAt = max(q.usedBudget-start.Sub(q.refilledAt)/waitRefillDivisor, 0), start
	if q.usedBudget >= maxWaitBudget {
		return
	}
	defer func() { q.usedBudget += time.Since(start) }()
	timeout := time.NewTimer(maxInputWait)
	defer timeout.Stop()
	for isDrained := false; !isDrained; isDrained = q.isDrained() {
		select {
		case <-q.drained:
		case <-timeout.C:
			return
		}
	}
}

// yieldToInput precedes the handler of a call. It returns early if the call ends, which the handler then reports.
func (c *Call) yieldToInput(request *http.Request) {
	input, ctx := c.input, request.Context()
	if c.class != Unary && c.class != Traversal || input == nil || input.callCount.Load() <= maxUnqueuedCalls {
		return
	}
	// Unread data would fill the receive window that appends share, so only a small request can wait, and is read first.
	body, err := io.ReadAll(io.LimitReader(c.body.source, unaryQuotaBytes))
	c.body.source = io.MultiReader(bytes.NewReader(body), c.body.source)
	if err != nil || len(body) == unaryQuotaBytes {
		return
	}
	select {
	case input.head <- struct{}{}:
		input.waitUntilDrained()
		_ = c.controller.reads.wait(ctx, nil) // Otherwise the whole queue would start at the first gap in the input.
		<-input.head
	case <-ctx.Done():
	}
}
