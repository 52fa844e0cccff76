package apiport

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
)

// connection is the port's state of one accepted connection.
type connection struct {
	port *Port
	// socket is below the TLS layer, whose Close could block on a write.
	socket *outputSocket
	// raw is that of inputSocket.
	raw   syscall.RawConn
	input *admission.InputQueue
	// certificate is set by the handshake, and is nil unless the client has sent one.
	certificate *auth.ClientCertificate
	// authorizedCount is the number of calls in progress whose token the node has accepted.
	authorizedCount atomic.Int64
	hasAuthorized   atomic.Bool
	// hasPanicked is set once the handler of such a call has panicked.
	hasPanicked atomic.Bool
	// usedAt is the port's age when it accepted the connection, or when an authorized call on it last ended.
	usedAt atomic.Int64
	// unservedStreams has an element for each stream that has passed the streamGate and not reached the handler.
	unservedStreams chan struct{}
	// isRefused means that the connection is beyond the limit, so closing it frees no slot.
	isRefused bool

	// The port's mutex guards these. anonymousCount is the connection's part of the port's, until isClosed.
	anonymousCount int
	isClosed       bool
}

type connectionKey struct{}

// getConnection returns nil for a request that has not arrived through a Port.
func getConnection(ctx context.Context) *connection {
	current, _ := ctx.Value(connectionKey{}).(*connection)
	return current
}

// GetClientCertificate returns the unverified certificate of a request's connection, or nil. A browser also presents it
// for the requests of other sites, which get none.
func GetClientCertificate(request *http.Request) *auth.ClientCertificate {
	current := getConnection(request.Context())
	if current == nil || current.certificate == nil {
		return nil
	}
	if site := request.Header.Get("Sec-Fetch-Site"); site == "cross-site" || site == "same-site" {
		return nil
	}
	return current.certificate
}

// ServeAuthorized passes a call whose token the node has accepted to handler. Only such calls keep a full port from
// closing their connection.
func ServeAuthorized(w http.ResponseWriter, request *http.Request, handler http.HandlerFunc) {
	hasReturned := false
	if current := getConnection(request.Context()); current != nil {
		current.authorizedCount.Add(1)
		current.hasAuthorized.Store(true)
		current.recordServedStream()
		defer func() {
			if !hasReturned {
				current.hasPanicked.Store(true)
			}
			current.usedAt.Store(int64(time.Since(current.port.startedAt)))
			current.authorizedCount.Add(-1)
		}()
	}
	handler(w, request)
	hasReturned = true
}

// mayRepeatResetCalls reports whether the streams that the server resets with INTERNAL_ERROR have stored nothing. It
// does so at a write deadline, which admission sets for no call that may write, and after a panic.
func (c *connection) mayRepeatResetCalls() bool {
	return c.hasAuthorized.Load() && !c.hasPanicked.Load()
}

// openConnection records an accepted socket.
func (p *Port) openConnection(accepted net.Conn, isRefused bool) *connection {
	input := newInputSocket(accepted)
	socket := &outputSocket{Conn: input}
	opened := &connection{
		port: p, socket: socket, raw: input.raw, input: input.queue, isRefused: isRefused,
		unservedStreams: make(chan struct{}, maxUnservedStreams),
	}
	opened.usedAt.Store(int64(time.Since(p.startedAt)))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[socket] = opened
	return opened
}

// getSocket returns the socket below a connection that a tier serves.
func getSocket(served net.Conn) *outputSocket {
	if gate, isGate := served.(*streamGate); isGate {
		served = gate.Conn
	}
	secured, _ := served.(*tls.Conn)
	socket, _ := secured.NetConn().(*outputSocket)
	return socket
}

// closeConnection requires p.mutex. The connection's slot is free once its server has noticed.
func (p *Port) closeConnection(socket net.Conn) {
	closed := p.connections[socket]
	if closed == nil {
		return
	}
	_ = closed.socket.Close()
	p.anonymousCount -= closed.anonymousCount
	closed.isClosed = true
	delete(p.connections, socket)
}

// closeUnusedConnections makes room in a full port. It closes the connections without an authorized call for
// MinIdleTime. If there is none, and over a quarter of the port has never had such a call, it closes the oldest of
// those, so that reconnecting keeps no client with a token out. It reports whether it has closed any.
func (p *Port) closeUnusedConnections() (hasClosed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var oldest net.Conn
	unauthorizedCount, age := 0, time.Since(p.startedAt)
	for socket, open := range p.connections {
		switch {
		case open.isRefused || open.authorizedCount.Load() > 0:
		case age-time.Duration(open.usedAt.Load()) >= p.limits.MinIdleTime:
			p.closeConnection(socket)
			hasClosed = true
		case !open.hasAuthorized.Load():
			unauthorizedCount++
			if oldest == nil || open.usedAt.Load() < p.connections[oldest].usedAt.Load() {
				oldest = socket
			}
		}
	}
	if hasClosed || unauthorizedCount <= p.limits.CountConnections()/4 {
		return hasClosed
	}
	p.closeConnection(oldest)
	return true
}
