package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/internal/base/nonblocking"
)

const (
	// unsentLimitBytes is TCP_NOTSENT_LOWAT. Without it the kernel accepts
	// megabytes of bulk data, and a live frame waits behind all of them.
	unsentLimitBytes = 64 << 10
	// maxBufferedBytes exceeds one batch by far. Only a peer that requests TLS
	// key updates and does not read the replies reaches it.
	maxBufferedBytes = 1 << 20
)

// errDrained is a timeout, the one kind of error after which tls.Conn continues reading.
var errDrained = os.ErrDeadlineExceeded

// socket is the net.Conn below TLS. After the handshake, Write only buffers.
// That turns several TLS records into one system call, and lets a sender try
// the write itself although tls.Conn cannot resume a partial one.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	traffic *Traffic

	// Progress since the last timer tick.
	hasReceived atomic.Bool
	hasSent     atomic.Bool

	// The arguments and results of the two callbacks for raw, which are
	// created once so that a read or write allocates nothing.
	reading struct {
		callback func(uintptr)
		buffer   []byte
		count    int
		err      error
		// With stopsAtShortRead, a read that does not fill its buffer saves the one that would confirm that the
		// socket is empty. It may miss an end of stream, so only a caller that comes back anyway sets it.
		stopsAtShortRead, isDrained bool
	}
	writing struct {
		callback  func(uintptr) bool
		mayBlock  bool
		remaining []byte // the unwritten suffix of buffer
		buffer    []byte
		err       error
	}

	isBuffering bool
	mutex       sync.Mutex // TLS also writes while it reads: alerts and key updates
	buffered    []byte
}

func newSocket(connection net.Conn) (*socket, error) {
	tcp, ok := connection.(*net.TCPConn)
	if !ok {
		return nil, fmt.Errorf("connection is a %T, expected TCP", connection)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	err = raw.Control(func(descriptor uintptr) {
		// A kernel without the option costs only latency during catch-up.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentLimitBytes)
	})
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: connection, raw: raw, traffic: new(Traffic)}
	s.reading.callback, s.writing.callback = s.tryRead, s.tryWrite
	return s, nil
}

// startBuffering ends the handshake, whose bytes it adds to traffic.
func (s *socket) startBuffering(traffic *Traffic) {
	traffic.SentBytes.Add(s.traffic.SentBytes.Load())
	traffic.ReceivedBytes.Add(s.traffic.ReceivedBytes.Load())
	s.traffic, s.isBuffering = traffic, true
}

// Read blocks only during the handshake. Afterwards it fails with errDrained once the socket is empty.
func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isBuffering {
		count, err := s.Conn.Read(buffer)
		s.traffic.ReceivedBytes.Add(uint64(count))
		return count, err
	}
	r := &s.reading
	if len(buffer) == 0 {
		return 0, nil
	}
	if r.isDrained {
		return 0, errDrained
	}
	r.buffer = buffer
	if err := s.raw.Control(r.callback); err != nil {
		return 0, err
	}
	r.isDrained = r.count < len(buffer) && r.stopsAtShortRead
	switch {
	case errors.Is(r.err, syscall.EAGAIN):
		return 0, errDrained
	case r.err != nil:
		return 0, fmt.Errorf("read: %w", r.err)
	case r.count == 0:
		return 0, io.EOF
	}
	s.hasReceived.Store(true)
	s.traffic.ReceivedBytes.Add(uint64(r.count))
	return r.count, nil
}

func (s *socket) tryRead(descriptor uintptr) {
	for {
		s.reading.count, s.reading.err = nonblocking.Read(descriptor, s.reading.buffer)
		if !errors.Is(s.reading.err, syscall.EINTR) {
			return
		}
	}
}

// hasUnreadBytes reports whether the kernel holds received bytes, even fewer than the receive threshold.
func (s *socket) hasUnreadBytes() bool {
	var count int
	_ = s.raw.Control(func(descriptor uintptr) {
		count, _, _ = unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
	})
	return count > 0
}

// getSegmentBytes returns the size of a full TCP segment, or 0 if that is unknown.
func (s *socket) getSegmentBytes() (byteCount int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		byteCount, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	})
	return max(byteCount, 0)
}

// setReceiveThreshold sets how many bytes must be queued before the kernel reports the socket as readable. A
// non-blocking read returns fewer too. A kernel that refuses costs only wake-ups.
func (s *socket) setReceiveThreshold(byteCount int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
	})
}

// growReceiveBuffer relies on Linux making room for the receive threshold. SO_RCVBUF would end the kernel's own tuning,
// and is limited to 208 KiB by default.
func (s *socket) growReceiveBuffer(byteCount int) {
	s.setReceiveThreshold(byteCount)
	s.setReceiveThreshold(1)
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		count, err := s.Conn.Write(data)
		s.traffic.SentBytes.Add(uint64(count))
		return count, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.buffered) > maxBufferedBytes {
		return 0, fmt.Errorf("over %d bytes of TLS records are unsent", maxBufferedBytes)
	}
	s.buffered = append(s.buffered, data...)
	return len(data), nil
}

// flush writes the rest of the previous incomplete flush or, if there is none,
// the buffered records. It reports whether it wrote all of them, which is
// always so with mayBlock. Only one goroutine may call it at a time.
func (s *socket) flush(mayBlock bool) (isComplete bool, err error) {
	w := &s.writing
	if len(w.remaining) == 0 {
		s.mutex.Lock()
		w.buffer, s.buffered = s.buffered, w.buffer[:0]
		s.mutex.Unlock()
		w.remaining = w.buffer
	}
	w.mayBlock = mayBlock
	if err := s.raw.Write(w.callback); err != nil {
		return false, err
	}
	return len(w.remaining) == 0, w.err
}

func (s *socket) tryWrite(descriptor uintptr) (isDone bool) {
	w := &s.writing
	for len(w.remaining) > 0 {
		switch count, err := nonblocking.Write(descriptor, w.remaining); {
		case err == nil:
			w.remaining = w.remaining[count:]
			s.hasSent.Store(true)
			s.traffic.SentBytes.Add(uint64(count))
		case errors.Is(err, syscall.EAGAIN):
			return !w.mayBlock
		case !errors.Is(err, syscall.EINTR):
			w.err = fmt.Errorf("write: %w", err)
			return true
		}
	}
	return true
}
