package apiport

import (
	"net"
	"syscall"

	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/base/nonblocking"
)

// inputSocket tells the InputQueue of a connection when the server has decoded all of its input. It lies below the TLS
// layer, which reads only when its buffer holds no whole record.
type inputSocket struct {
	net.Conn
	queue *admission.InputQueue
	// raw is nil for a socket without a descriptor.
	raw syscall.RawConn
}

func newInputSocket(accepted net.Conn) *inputSocket {
	socket := &inputSocket{Conn: accepted}
	socket.queue = admission.NewInputQueue(socket.hasUnreadInput)
	if owner, hasDescriptor := accepted.(syscall.Conn); hasDescriptor {
		if raw, err := owner.SyscallConn(); err == nil {
			socket.raw, socket.Conn = raw, nonblocking.Wrap(accepted, raw)
		}
	}
	return socket
}

func (s *inputSocket) Read(buffer []byte) (int, error) {
	s.queue.SetDecoding(false)
	count, err := s.Conn.Read(buffer)
	s.queue.SetDecoding(err == nil)
	return count, err
}

// hasUnreadInput does not block, even beside a Read, because Go's sockets are non-blocking.
func (s *inputSocket) hasUnreadInput() (hasInput bool) {
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) { // fails only for a closed socket
			count, _, _ := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			hasInput = count > 0
		})
	}
	return hasInput
}
