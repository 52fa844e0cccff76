package apiport

import (
	"io"
	"net"
	"sync"
	"time"
)

const (
	// fullFrameBytes is a DATA frame of HTTP/2's default size, which exceeds a TLS record by its header.
	fullFrameBytes = 16<<10 + frameHeaderBytes
	// maxHeldBytes is the size from which held records are written.
	maxHeldBytes = 64 << 10
	// maxHoldDelay sends a full frame that no other follows, as at the end of a flow-control window.
	maxHoldDelay = time.Millisecond
)

var freeOutputBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, maxHeldBytes+2*fullFrameBytes)) }}

// outputSocket lets the TLS records of a large response share a system call. Go's server would take two per frame, the
// second for 9 bytes. It lies below the TLS layer. See journal/shared-feed.md.
type outputSocket struct {
	net.Conn

	mutex     sync.Mutex
	isHolding bool
	// held is nil without records.
	held  *[]byte
	timer *time.Timer
	// failure is that of a write of held records, whose writer has returned.
	failure error
}

func (s *outputSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return 0, s.failure
	}
	if s.held == nil && !s.isHolding {
		return s.Conn.Write(record)
	}
	if s.held == nil {
		s.held, _ = freeOutputBuffers.Get().(*[]byte)
	}
	if *s.held = append(*s.held, record...); !s.isHolding || len(*s.held) >= maxHeldBytes {
		s.flushLocked()
	}
	if s.failure != nil {
		return 0, s.failure
	}
	return len(record), nil
}

func (s *outputSocket) flushLocked() {
	if s.held != nil {
		_, s.failure = s.Conn.Write(*s.held)
		*s.held = (*s.held)[:0]
		freeOutputBuffers.Put(s.held)
		s.held = nil
	}
}

func (s *outputSocket) startHolding() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isHolding = true
}

// stopHolding writes the held records, at once or with the next record, which must follow within maxHoldDelay.
func (s *outputSocket) stopHolding(expectsRecord bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.isHolding = false; {
	case !expectsRecord:
		s.flushLocked()
	case s.timer == nil:
		s.timer = time.AfterFunc(maxHoldDelay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.flushLocked()
		})
	default:
		s.timer.Reset(maxHoldDelay)
	}
	return s.failure
}

// frameWriter writes HTTP/2 frames to secured, the TLS layer above socket.
type frameWriter struct {
	secured io.Writer
	socket  *outputSocket
}

func (w frameWriter) Write(frames []byte) (int, error) {
	if len(frames) < fullFrameBytes {
		return w.secured.Write(frames)
	}
	w.socket.startHolding()
	count, err := w.secured.Write(frames)
	if flushErr := w.socket.stopHolding(len(frames) == fullFrameBytes); err == nil {
		err = flushErr
	}
	return count, err
}
