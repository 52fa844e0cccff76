package sequencer

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/own/cluster"
)

const (
	requestTimeout = 5 * time.Second
	// A request gets a further requestTimeout for each bytesPerTimeout, in which they cross a link of 10 Mbit/s three
	// times: to the leader and to both followers. Its retry would only add a copy to that queue.
	bytesPerTimeout = 2_000_000
	// maxQueuedBytes bounds the requests in progress at one node.
	maxQueuedBytes = 48 << 20
	// requestOverheadBytes is charged for the bookkeeping of each request or record.
	requestOverheadBytes = 1 << 10
)

// operation is a request in progress. Whoever wins finish calls its done function.
// Its methods are safe for concurrent use.
type operation struct {
	table      *operationTable
	deadline   time.Time
	size       int64
	isFinished atomic.Bool
	onError    func(error)
	// hasNewReceipt reports a signature since the deadline was set.
	hasNewReceipt atomic.Bool
	// renewalCount is the number of deadlines that have passed, and contentBytes the size of an append's records.
	renewalCount, contentBytes int64
	// abandoned, unless it is nil, is closed once the caller has left.
	abandoned <-chan struct{}
	// passage times an append.
	passage stagetrace.Passage
}

// IsFinished implements cluster.Request.
func (o *operation) IsFinished() bool { return o.isFinished.Load() }

// isAwaited reports whether the operation has neither ended nor lost its caller.
func (o *operation) isAwaited() bool {
	select {
	case <-o.abandoned:
		return false
	default:
		return !o.IsFinished()
	}
}

// finish reports whether the caller is the first to end the operation.
func (o *operation) finish() bool { return o.takeErrorHandler() != nil }

// fail ends the operation with err, unless it has ended.
func (o *operation) fail(err error) {
	if onError := o.takeErrorHandler(); onError != nil {
		onError(err)
	}
}

// refuse fails the operation with ErrOverloaded.
func (o *operation) refuse(reason string) {
	o.table.overloadErrorCount.Add(1)
	o.fail(fmt.Errorf("%w: %s", ErrOverloaded, reason))
}

// succeed ends the operation by calling done without an error, unless it has ended.
func (o *operation) succeed(done func(error)) {
	if o.finish() {
		done(nil)
	}
}

// takeErrorHandler ends the operation. It returns nil to all callers but the first.
func (o *operation) takeErrorHandler() (onError func(error)) {
	if o.isFinished.Swap(true) {
		return nil
	}
	o.passage.Finish()
	o.table.queuedBytes.Add(-o.size)
	onError, o.onError = o.onError, nil
	return onError
}

// operationTable bounds the operations in progress in size and time. It is safe for concurrent use.
type operationTable struct {
	getTime            func() time.Time
	queuedBytes        atomic.Int64
	overloadErrorCount atomic.Uint64

	mutex sync.Mutex
	// pending is in order of deadline.
	pending []*operation
}

// add returns a new operation without checking the limit.
func (t *operationTable) add(size int64, onError func(error)) *operation {
	t.queuedBytes.Add(size)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := &operation{table: t, deadline: t.getTime().Add(requestTimeout), size: size, onError: onError}
	t.pending = append(t.pending, added)
	return added
}

// addInternal returns an operation of the Sequencer itself, whose failure needs no handling.
func (t *operationTable) addInternal() *operation { return t.add(0, func(error) {}) }

// admit returns the operation of a client's request, or fails it and returns nil if the queue is full.
func (t *operationTable) admit(size int, onError func(error)) *operation {
	request := t.add(int64(size)+requestOverheadBytes, onError)
	if queuedBytes := t.queuedBytes.Load(); queuedBytes > maxQueuedBytes {
		request.refuse(fmt.Sprintf("%d bytes are queued, and the limit is %d", queuedBytes, maxQueuedBytes))
		return nil
	}
	return request
}

func (t *operationTable) dropFinished() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.pending) > 0 && t.pending[0].IsFinished() {
		t.pending[0] = nil
		t.pending = t.pending[1:]
	}
}

// expire fails the operations whose deadline precedes the next tick, except the batches that it renews if maySign is set.
func (t *operationTable) expire(maySign bool) {
	nextTick := t.getTime().Add(cluster.TickInterval)
	isDue := func(pending *operation) bool { return !nextTick.Before(pending.deadline) }
	if maySign {
		t.renewBatches(isDue)
	}
	t.failFirst(isDue, errRequestTimeout)
}

// renewBatches gives a new deadline to each due batch that is large, or whose receipts are being signed. The latter is
// committed, and its retry would need the same signatures again.
func (t *operationTable) renewBatches(isDue func(*operation) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := 0; index < len(t.pending) && isDue(t.pending[index]); {
		due := t.pending[index]
		due.renewalCount++
		if (due.hasNewReceipt.Swap(false) || due.renewalCount <= due.contentBytes/bytesPerTimeout) && due.isAwaited() {
			due.deadline = t.getTime().Add(requestTimeout)
			t.pending = append(slices.Delete(t.pending, index, index+1), due)
		} else {
			index++
		}
	}
}

func (t *operationTable) failAll(err error) { t.failFirst(func(*operation) bool { return true }, err) }

// failAdmitted fails the requests of clients. Unlike those of internal operations, their handlers may run off the loop.
func (t *operationTable) failAdmitted(err error) {
	t.mutex.Lock()
	selected := slices.Clone(t.pending)
	t.mutex.Unlock()
	for _, pending := range selected {
		if pending.size > 0 {
			pending.fail(err)
		}
	}
	t.dropFinished()
}

// failFirst fails the oldest operations, for as long as isSelected holds.
func (t *operationTable) failFirst(isSelected func(*operation) bool, err error) {
	t.mutex.Lock()
	count := 0
	for count < len(t.pending) && isSelected(t.pending[count]) {
		count++
	}
	selected := slices.Clone(t.pending[:count])
	t.mutex.Unlock()
	for _, pending := range selected {
		pending.fail(err)
	}
}

var errRequestTimeout = fmt.Errorf("%w: the request did not complete within %s", ErrUnavailable, requestTimeout)

func newUnavailableError(waitingFor string) error {
	return fmt.Errorf("%w: the node is waiting for %s", ErrUnavailable, waitingFor)
}
