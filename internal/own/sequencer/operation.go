package sequencer

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	requestTimeout = 5 * time.Second
	// maxQueuedBytes bounds the requests in progress at one node.
	maxQueuedBytes = 48 << 20
	// requestOverheadBytes is charged for the bookkeeping of each request or record.
	requestOverheadBytes = 1 << 10
)

// operation is a request in progress. Whoever wins finish calls its done function.
type operation struct {
	deadline    time.Time
	size        int64
	queuedBytes *atomic.Int64
	isFinished  atomic.Bool
	onError     func(error)
}

// finish reports whether the caller is the first to end the operation. It is safe for concurrent use.
func (o *operation) finish() bool { return o.claim() != nil }

// fail ends the operation with err, unless it has ended. It is safe for concurrent use.
func (o *operation) fail(err error) {
	if onError := o.claim(); onError != nil {
		onError(err)
	}
}

// succeed ends the operation by calling done without an error, unless it has ended.
func (o *operation) succeed(done func(error)) {
	if o.finish() {
		done(nil)
	}
}

func (o *operation) claim() (onError func(error)) {
	if o.isFinished.Swap(true) {
		return nil
	}
	o.queuedBytes.Add(-o.size)
	onError, o.onError = o.onError, nil
	return onError
}

func (s *Sequencer) newOperation(size int64, onError func(error)) *operation {
	s.queuedBytes.Add(size)
	return &operation{
		deadline:    s.options.Loop.Now().Add(requestTimeout),
		size:        size,
		queuedBytes: &s.queuedBytes,
		onError:     onError,
	}
}

// admitOperation returns the operation of a client's request, or fails it and
// returns nil if the queue is full. It is safe for concurrent use.
func (s *Sequencer) admitOperation(size int, onError func(error)) *operation {
	request := s.newOperation(int64(size)+requestOverheadBytes, onError)
	if queuedBytes := s.queuedBytes.Load(); queuedBytes > maxQueuedBytes {
		s.refuseOperation(request, fmt.Sprintf("%d bytes are queued, and the limit is %d", queuedBytes, maxQueuedBytes))
		return nil
	}
	return request
}

func (s *Sequencer) refuseOperation(request *operation, reason string) {
	s.overloadErrorCount.Add(1)
	request.fail(fmt.Errorf("%w: %s", ErrOverloaded, reason))
}

// postOperation runs start on the loop if the node is ready. It is safe for concurrent use.
func (s *Sequencer) postOperation(request *operation, start func()) {
	isPosted := s.post(event{operation: request, run: func() {
		if err := s.checkReady(); err != nil {
			request.fail(err)
		} else {
			start()
		}
	}})
	if !isPosted {
		request.fail(newUnavailableError(s.Status().WaitingFor))
	}
}

// startOperation admits and posts a request that needs no preparation.
func (s *Sequencer) startOperation(size int, onError func(error), start func(*operation)) {
	if request := s.admitOperation(size, onError); request != nil {
		s.postOperation(request, func() { start(request) })
	}
}

// newInternalOperation returns an operation of the Sequencer itself.
func (s *Sequencer) newInternalOperation(onError func(error)) *operation {
	internal := s.newOperation(0, onError)
	s.operations = append(s.operations, internal)
	return internal
}

func (s *Sequencer) dropFinishedOperations() {
	for len(s.operations) > 0 && s.operations[0].isFinished.Load() {
		s.operations[0] = nil
		s.operations = s.operations[1:]
	}
}

func (s *Sequencer) expireOperations() {
	now := s.options.Loop.Now()
	for _, pending := range s.operations {
		if now.Before(pending.deadline.Add(-tickInterval)) {
			return
		}
		if !pending.isFinished.Load() {
			pending.fail(fmt.Errorf("%w: the request did not complete within %s", ErrUnavailable, requestTimeout))
		}
	}
}

func (s *Sequencer) failOperations(err error) {
	for _, pending := range s.operations {
		pending.fail(err)
	}
}

func newUnavailableError(waitingFor string) error {
	return fmt.Errorf("%w: the node is waiting for %s", ErrUnavailable, waitingFor)
}
