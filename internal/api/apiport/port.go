// Package apiport bounds the memory of the API's connections. An HTTP/2 client decides how much
// of its connection's receive window and frame buffer is used, before any handler runs, so the
// port limits both the connections and their buffers.
package apiport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"

	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
)

const (
	// pingInterval ends the streams of clients that vanished, and writeTimeout those of clients
	// that stopped reading their socket, which a stream's own deadline cannot interrupt.
	pingInterval, writeTimeout = 30 * time.Second, 10 * time.Second
	// maxStreamsPerConnection leaves the refusals to admission, so that waits cannot fill a connection.
	maxStreamsPerConnection = admission.MaxCalls
	// maxFrameBytes is HTTP/2's minimum. The server acknowledges data only by whole frames, and a client
	// on a slow link would take the silence during a large one for a failure.
	maxFrameBytes    = 16 << 10
	handshakeTimeout = 10 * time.Second
	// refusalTimeout is the lifetime of a connection beyond the limit.
	refusalTimeout = 2 * time.Second
	// closeTimeout is how long a new connection waits for the slot of one that the port has closed for it.
	closeTimeout = 100 * time.Millisecond
	// acceptRetryDelay follows a failed accept, such as one without a free file descriptor.
	acceptRetryDelay = 100 * time.Millisecond
)

// Limits are the numbers of connections in each tier. A new connection joins the first that has room.
type Limits struct {
	// LargeWindow connections have a receive window of 1 MiB, and SmallWindow ones of 64 KiB.
	LargeWindow, SmallWindow int
	// Refused connections get "unavailable" and are closed. Any more wait in the listen queue.
	Refused int
	// MinIdleTime is how long a connection must have had no authorized call before a full port closes it.
	MinIdleTime time.Duration
	// AckTimeout, unless it is 0, is how long a client with a call in progress may acknowledge no data.
	AckTimeout time.Duration
}

// CountConnections returns how many connections are served.
func (l Limits) CountConnections() int { return l.LargeWindow + l.SmallWindow }

// DefaultLimits take at most about 200 MiB.
var DefaultLimits = Limits{
	LargeWindow: 16, SmallWindow: 1008, Refused: 128, MinIdleTime: 5 * time.Second, AckTimeout: 40 * time.Second,
}

// Port divides connections among HTTP servers with different buffer sizes.
type Port struct {
	limits                            Limits
	tlsConfig                         *tls.Config
	largeWindow, smallWindow, refused *tier
	handshakeLog                      rate.Sometimes

	startedAt time.Time

	mutex sync.Mutex
	// connections has the open connections by their sockets.
	connections    map[net.Conn]*connection
	anonymousCount int
}

// New returns a port that serves handler, which must pass each request to ServeAuthorized or ServeAnonymous.
// It completes the configuration of servers from newServer, which the caller closes.
func New(limits Limits, tlsConfig *tls.Config, handler http.Handler, newServer func(http.Handler) *http.Server) *Port {
	p := &Port{limits: limits, tlsConfig: tlsConfig, startedAt: time.Now(), connections: map[net.Conn]*connection{}}
	p.handshakeLog.Interval = handshakeLogInterval
	p.largeWindow = p.newTier(newServer(handler), limits.LargeWindow, 1<<20)
	p.smallWindow = p.newTier(newServer(handler), limits.SmallWindow, 64<<10)
	p.refused = p.newTier(newServer(http.HandlerFunc(p.refuseCall)), limits.Refused, 64<<10)
	return p
}

func (p *Port) newTier(server *http.Server, connectionCount, windowBytes int) *tier {
	created := &tier{
		server:      server,
		windowBytes: windowBytes,
		slots:       make(chan struct{}, connectionCount),
		accepted:    make(chan net.Conn),
		closed:      make(chan struct{}),
	}
	server.ErrorLog = log.New(errorFilter{cmp.Or(server.ErrorLog, log.Default()), &p.handshakeLog}, "", 0)
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: maxStreamsPerConnection, SendPingTimeout: pingInterval, WriteByteTimeout: writeTimeout,
		MaxReceiveBufferPerConnection: windowBytes, MaxReceiveBufferPerStream: windowBytes, MaxReadFrameSize: maxFrameBytes,
	}
	server.DisableGeneralOptionsHandler = true // It would answer "OPTIONS *" without any limit.
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true) // behind a streamGate
	server.ConnContext = func(ctx context.Context, served net.Conn) context.Context {
		socket := getSocket(served)
		ctx = admission.WithConnectionCloser(ctx, func() { _ = socket.Close() })
		p.mutex.Lock()
		defer p.mutex.Unlock()
		// The port may have closed it since its handshake.
		current := cmp.Or(p.connections[socket], &connection{port: p, socket: socket, isClosed: true})
		return context.WithValue(admission.WithInputQueue(ctx, current.input), connectionKey{}, current)
	}
	server.ConnState = func(served net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.closeConnection(getSocket(served))
			<-created.slots
		}
	}
	return created
}

func (p *Port) refuseCall(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Connection", "close") // HTTP/2 sends GOAWAY instead
	ServeAnonymous(w, request, func(w http.ResponseWriter, request *http.Request) {
		admission.WriteRefusal(w, request, connect.Errorf(connect.CodeUnavailable,
			"node has reached its limit of %d connections", p.limits.CountConnections()))
	})
}

// Serve accepts connections until listener is closed.
func (p *Port) Serve(listener net.Listener) error {
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, each := range []*tier{p.largeWindow, p.smallWindow, p.refused} {
		each.address = listener.Addr()
		defer func() { _ = each.Close() }()
		serving.Go(func() { _ = each.server.Serve(each) }) // fails only once the tier or its server is closed
	}
	if p.limits.AckTimeout > 0 {
		serving.Go(func() { p.closeVanishedConnections(ctx) })
	}
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return err
		} else if err != nil {
			p.largeWindow.server.ErrorLog.Printf("API port: %v", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		selected := p.selectTier(connection)
		opened := p.openConnection(connection, selected == p.refused)
		serving.Go(func() { selected.serve(p.completeHandshake(ctx, opened, selected.windowBytes)) })
	}
}

// completeHandshake returns the connection that a tier serves. Its server reports a failed handshake.
func (p *Port) completeHandshake(ctx context.Context, opened *connection, windowBytes int) net.Conn {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	secured := tls.Server(opened.socket, p.tlsConfig)
	if secured.HandshakeContext(ctx) != nil {
		return secured
	}
	state := secured.ConnectionState()
	if opened.certificate = auth.NewClientCertificate(state.PeerCertificates); state.NegotiatedProtocol != "h2" {
		return secured
	}
	output := newUpdateCoalescer(frameWriter{secured, opened.socket}, windowBytes)
	return &streamGate{Conn: secured, connection: opened, remainingBytes: prefaceBytes, output: output}
}

// selectTier takes a slot for connection.
func (p *Port) selectTier(connection net.Conn) *tier {
	for _, each := range []*tier{p.largeWindow, p.smallWindow} {
		select {
		case each.slots <- struct{}{}:
			return each
		default:
		}
	}
	if p.closeUnusedConnections() {
		select {
		case p.largeWindow.slots <- struct{}{}:
			return p.largeWindow
		case p.smallWindow.slots <- struct{}{}:
			return p.smallWindow
		case <-time.After(closeTimeout):
		}
	}
	select { // waits for at most refusalTimeout
	case p.smallWindow.slots <- struct{}{}:
		return p.smallWindow
	case p.refused.slots <- struct{}{}:
		time.AfterFunc(refusalTimeout, func() { _ = connection.Close() })
		return p.refused
	}
}
