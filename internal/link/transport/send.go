package transport

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/salvora/blocklace/internal/base/yield"
)

// maxDirectBulkBytes leaves the fragments of a pack to the writer goroutine. The caller's event loop would otherwise
// encrypt and write a whole backlog.
const maxDirectBulkBytes = 16 << 10

// sender is the sending half of a link. The goroutine that sets isWriting is
// the only one to touch the socket until it clears it or passes it on through
// wakeup. A small frame on an idle link is written by the caller of Send, as
// one TLS record and one system call with no wake-up. The writer goroutine
// takes over when the socket is full or more is queued.
type sender struct {
	mutex       sync.Mutex
	queues      [laneCount]frameQueue
	queuedBytes [laneCount]int // includes batchBytes
	isWriting   bool
	wakeup      chan struct{}

	batch            []byte         // the chunks being written
	batchBytes       [laneCount]int // their payload bytes
	isBatchEncrypted bool
}

func (l *link) Send(frame []byte) { l.enqueue(laneLive, frame) }

func (l *link) SendBulk(frame []byte) { l.enqueue(laneBulk, frame) }

func (l *link) QueuedBytes() (live, bulk int) {
	l.sender.mutex.Lock()
	defer l.sender.mutex.Unlock()
	return l.sender.queuedBytes[laneLive], l.sender.queuedBytes[laneBulk]
}

func (l *link) enqueue(frameLane lane, frame []byte) {
	if limit := maxFrameBytes[frameLane]; len(frame) == 0 || len(frame) > limit {
		l.Close(fmt.Errorf("frame to send has %d bytes, expected 1 to %d", len(frame), limit))
	}
	if l.ctx.Err() != nil {
		return
	}
	s := &l.sender
	s.mutex.Lock()
	s.queuedBytes[frameLane] += len(frame)
	wasWriting := s.isWriting
	s.isWriting = true
	// The batch is a copy, so a frame that enters it before this call returns needs no other.
	isDirect := !wasWriting && len(frame) <= maxChunkBytes && (frameLane != laneBulk || len(frame) <= maxDirectBulkBytes)
	switch {
	case isDirect:
		s.addToBatch(frameLane, &frame)
	case frameLane == laneBulk:
		s.queues[frameLane].push(frame)
	default:
		s.queues[frameLane].push(bytes.Clone(frame))
	}
	s.mutex.Unlock()
	if wasWriting {
		return
	}
	if isDirect && l.writeBatch(false) && !s.finishBatch() {
		return
	}
	notify(s.wakeup)
}

func (l *link) runWriter() {
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-l.sender.wakeup:
		}
		for l.writeBatch(true) && l.sender.finishBatch() {
			yield.ToPoller()
		}
	}
}

// writeBatch continues the current batch, or starts the next, and reports
// whether all of it reached the socket. An error closes the link.
func (l *link) writeBatch(mayBlock bool) (isComplete bool) {
	var err error
	if s := &l.sender; !s.isBatchEncrypted {
		s.fillBatch()
		s.isBatchEncrypted = true
		_, err = l.tls.Write(s.batch)
	}
	if err == nil {
		isComplete, err = l.socket.flush(mayBlock)
	}
	if err != nil {
		l.Close(err)
		return false
	}
	return isComplete
}

// fillBatch moves about one full chunk's worth of queued frames into the batch, lower lanes first.
func (s *sender) fillBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for frameLane := range laneCount {
		queue := &s.queues[frameLane]
		for !queue.isEmpty() && len(s.batch) < maxChunkBytes {
			frame := queue.front()
			s.addToBatch(frameLane, frame)
			if len(*frame) == 0 {
				queue.pop()
			}
		}
	}
}

// addToBatch moves the first chunk of frame into the batch.
func (s *sender) addToBatch(frameLane lane, frame *[]byte) {
	s.batchBytes[frameLane] += min(len(*frame), maxChunkBytes)
	s.batch, *frame = appendChunk(s.batch, frameLane, *frame)
}

// finishBatch accounts for a written batch. It reports whether more is
// queued, and otherwise clears isWriting.
func (s *sender) finishBatch() (hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for frameLane := range laneCount {
		s.queuedBytes[frameLane] -= s.batchBytes[frameLane]
	}
	s.batch, s.batchBytes, s.isBatchEncrypted = s.batch[:0], [laneCount]int{}, false
	s.isWriting = s.queuedBytes != [laneCount]int{}
	return s.isWriting
}

func (s *sender) hasQueuedFrames() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isWriting
}
