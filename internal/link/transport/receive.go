package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// maxReceiveQueueBytes is the queue size at which a link stops reading.
	maxReceiveQueueBytes = 4 << 20
	// frameOverheadBytes is charged per queued frame, to bound tiny frames too.
	frameOverheadBytes = 64
	// pollThresholdBytes wakes the reader of a polled link, so that a transfer of packs does not wait for polls.
	pollThresholdBytes = 48 << 10
	// siblingBufferBytes lets a sibling send through a stall of this process. The kernel sizes a buffer for the round
	// trip, which is far shorter, so two busy nodes would transfer only while both run.
	siblingBufferBytes = 2 << 20
)

// receiver is the receiving half of a link. The reader goroutine drains the socket when the kernel reports it as
// readable, and so does the caller of Poll.
type receiver struct {
	// drainMutex guards decoder and the reading of the socket.
	drainMutex sync.Mutex
	decoder    frameDecoder
	// partialBytes is decoder.countPartialBytes as of the last drain.
	partialBytes atomic.Int64

	mutex       sync.Mutex
	queue       frameQueue
	queuedBytes int
	hasSpace    chan struct{}
}

func (r *receiver) isFull() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.queuedBytes >= maxReceiveQueueBytes
}

func (r *receiver) push(frame []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queue.push(frame)
	r.queuedBytes += len(frame) + frameOverheadBytes
}

func (l *link) Receive() []byte {
	r := &l.receiver
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.queue.isEmpty() {
		return nil
	}
	if r.queuedBytes >= maxReceiveQueueBytes {
		notify(r.hasSpace)
	}
	frame := r.queue.pop()
	r.queuedBytes -= len(frame) + frameOverheadBytes
	return frame
}

// PartialBytes returns how much has arrived of the frames that are incomplete, in whole TLS records.
func (l *link) PartialBytes() int { return int(l.receiver.partialBytes.Load()) }

// SetPolled implements network.Poller. Lowering the threshold reports what is already queued.
func (l *link) SetPolled(isPolled bool) {
	if isPolled {
		l.socket.setReceiveThreshold(pollThresholdBytes)
	} else {
		l.socket.setReceiveThreshold(1)
	}
}

// Poll implements network.Poller. It leaves the socket to the reader goroutine if that is draining it.
func (l *link) Poll() {
	if l.receiver.isFull() || !l.receiver.drainMutex.TryLock() {
		return
	}
	_, err := l.drainSocket(nil)
	// Closing the socket waits for the reader goroutine, which may be waiting for the mutex.
	l.receiver.drainMutex.Unlock()
	if err != nil {
		l.Close(err)
	}
}

// drainSocket queues frames until the socket is empty or the queue is full. handler is nil for a poll, which
// reads at most once beyond a full queue: no event would report what it left inside TLS.
func (l *link) drainSocket(handler network.Handler) (isFull bool, err error) {
	reading := &l.socket.reading
	reading.stopsAtShortRead, reading.isDrained = handler == nil, false
	for {
		if l.receiver.isFull() {
			if handler != nil {
				return true, nil
			}
			reading.isDrained = true
		}
		frameLane, frame, err := l.receiver.decoder.readFrame()
		switch {
		case errors.Is(err, errDrained):
			l.receiver.partialBytes.Store(int64(l.receiver.decoder.countPartialBytes()))
			return false, nil
		case err != nil:
			return false, err
		case frameLane == laneKeepalive:
			if err := l.receiveKeepalive(frame); err != nil {
				return false, err
			}
		default:
			l.receiver.push(frame)
			if handler != nil {
				handler.HandleReadable(l)
			}
		}
	}
}

// runReader drains the socket whenever it is readable, and returns the reason that the link must close.
func (l *link) runReader(handler network.Handler) error {
	var isFull bool
	var drainErr error
	drain := func(uintptr) (isDone bool) {
		l.receiver.drainMutex.Lock()
		defer l.receiver.drainMutex.Unlock()
		isFull, drainErr = l.drainSocket(handler)
		return isFull || drainErr != nil
	}
	for {
		if err := l.socket.raw.Read(drain); err != nil {
			return err
		}
		if drainErr != nil {
			return drainErr
		}
		for l.receiver.isFull() {
			select {
			case <-l.receiver.hasSpace:
			case <-l.ctx.Done():
				return context.Cause(l.ctx)
			}
		}
	}
}
