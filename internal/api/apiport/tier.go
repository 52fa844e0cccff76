package apiport

import (
	"net"
	"net/http"
	"sync"
)

// tier is an HTTP server, and the net.Listener through which the port hands it connections.
type tier struct {
	windowBytes int
	server      *http.Server
	// slots has one element per open connection.
	slots chan struct{}

	address   net.Addr
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

// serve passes on a connection that holds a slot.
func (t *tier) serve(connection net.Conn) {
	select {
	case t.accepted <- connection:
	case <-t.closed:
		_ = connection.Close()
		<-t.slots
	}
}

func (t *tier) Accept() (net.Conn, error) {
	select {
	case connection := <-t.accepted:
		return connection, nil
	case <-t.closed:
		return nil, net.ErrClosed
	}
}

func (t *tier) Close() error {
	t.closeOnce.Do(func() { close(t.closed) })
	return nil
}

func (t *tier) Addr() net.Addr { return t.address }
