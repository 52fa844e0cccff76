// Package nonblocking reads and writes sockets without announcing the system calls to the Go scheduler. A socket never
// blocks, and announcing a call wakes the runtime's monitor thread whenever the process was idle; journal/transport.md
// has the cost. The race detector needs the ordinary calls to see the order of a write and its read.
package nonblocking

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Wrap returns a connection like socket, whose Read and Write use those of this package.
func Wrap(socket net.Conn, raw syscall.RawConn) net.Conn {
	c := &conn{Conn: socket, raw: raw}
	c.reading.attempt, c.writing.attempt = c.tryRead, c.tryWrite
	return c
}

type conn struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer holds the arguments and results of attempt, which is created once so that a call allocates nothing.
type transfer struct {
	mutex   sync.Mutex
	attempt func(descriptor uintptr) (isDone bool)
	data    []byte
	count   int
	err     error
}

func (c *conn) Read(buffer []byte) (int, error) { return c.reading.run(c.raw.Read, "read", buffer) }

func (c *conn) Write(data []byte) (int, error) { return c.writing.run(c.raw.Write, "write", data) }

func (t *transfer) run(await func(func(uintptr) bool) error, name string, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.count, t.err = data, 0, nil
	err := await(t.attempt)
	if t.data = nil; err != nil {
		return t.count, err
	}
	if t.err != nil && t.err != io.EOF { //nolint:errorlint // tryRead sets it.
		return t.count, &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, t.err)}
	}
	return t.count, t.err
}

func (c *conn) tryRead(descriptor uintptr) (isDone bool) {
	for t := &c.reading; ; {
		switch count, err := Read(descriptor, t.data); {
		case err == nil:
			if t.count = count; count == 0 {
				t.err = io.EOF
			}
			return true
		case errors.Is(err, syscall.EAGAIN):
			return false
		case !errors.Is(err, syscall.EINTR):
			t.err = err
			return true
		}
	}
}

func (c *conn) tryWrite(descriptor uintptr) (isDone bool) {
	for t := &c.writing; t.count < len(t.data); {
		switch count, err := Write(descriptor, t.data[t.count:]); {
		case err == nil:
			t.count += count
		case errors.Is(err, syscall.EAGAIN):
			return false
		case !errors.Is(err, syscall.EINTR):
			t.err = err
			return true
		}
	}
	return true
}
