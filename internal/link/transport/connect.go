package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/dialer"
)

const (
	// connectTimeout applies to each address of a host, and excludes name resolution.
	connectTimeout = 2 * time.Second
	minBackoff     = 25 * time.Millisecond
	maxBackoff     = time.Second
	// maxRestartBackoff applies while a sibling's port is closed. Its restart waits for the next attempt.
	maxRestartBackoff = 100 * time.Millisecond
	// maxInboundHandshakes bounds the memory that unauthenticated connections hold.
	maxInboundHandshakes = 128
	// failureLogInterval limits the log lines about one dialed endpoint, and
	// about all refused connections together.
	failureLogInterval = 30 * time.Second
)

// keepDialing keeps the endpoint linked until ctx ends.
func (t *Transport) keepDialing(ctx context.Context, key endpoint, address string) {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		isSibling, delayLimit := key.peer.Member == t.options.Self.Member, maxBackoff
		if t.isReplaced.Load() && !isSibling {
			backoff = maxBackoff
		} else if l, err := t.dial(ctx, key, address); err == nil {
			t.serveDialedLink(ctx, l, address)
			// A link that closes at once does not reset the backoff.
			if time.Since(l.openedAt) > maxBackoff {
				backoff = minBackoff
			}
		} else {
			if isSibling && errors.Is(err, syscall.ECONNREFUSED) {
				delayLimit = maxRestartBackoff
			}
			if ctx.Err() == nil && backoff == maxBackoff {
				failureLog.Do(func() {
					t.options.Logger.Warn("cannot connect", "channel", key.channel, "peer", key.peer.String(),
						"address", address, "error", err)
				})
			}
		}
		if delay := min(backoff, delayLimit); !ctxtime.Sleep(ctx, delay/2+rand.N(delay/2)) {
			return
		}
	}
}

func (t *Transport) dial(ctx context.Context, key endpoint, address string) (*link, error) {
	return t.connect(ctx, &handshake{dialed: &key}, address)
}

func (t *Transport) selectDialer(key endpoint) *dialer.Dialer {
	if key.peer.Member == t.options.Self.Member {
		return &t.siblingDialer
	}
	return &t.peerDialer
}

// connect begins a copy of h on each route that the dialer tries, and finishes the first that works as h.
func (t *Transport) connect(ctx context.Context, h *handshake, address string) (*link, error) {
	h.transport = t
	template := *h
	begin := func(ctx context.Context, connection net.Conn, route dialer.Route) (*handshake, error) {
		attempt := template
		attempt.route = route
		if attempt.isBetter != nil && !attempt.isBetter(route, 0) {
			return nil, errNoImprovement
		}
		err := attempt.begin(ctx, connection)
		if err == nil && attempt.isBetter != nil && !attempt.isBetter(route, attempt.roundTrip) {
			return nil, errNoImprovement
		}
		return &attempt, err
	}
	chosen, err := dialer.Establish(ctx, t.selectDialer(*h.dialed), address, begin)
	if err != nil {
		return nil, err
	}
	*h = *chosen
	return h.finish(ctx)
}

// accept returns the link of an accepted connection.
func (t *Transport) accept(connection net.Conn, listener net.Listener) (*link, error) {
	h := &handshake{transport: t, isAtSiblingListener: listener != t.options.Listener}
	if err := h.begin(t.ctx, connection); err != nil {
		return nil, err
	}
	l, err := h.finish(t.ctx)
	if err == nil && h.refusal != nil {
		return nil, t.runRefusedLink(l, h.refusal)
	}
	return l, err
}

func (t *Transport) acceptConnections(listener net.Listener) {
	failureLog := rate.Sometimes{First: 10, Interval: failureLogInterval}
	// A replaced machine stops dialing within seconds, so other refusals must not hide its attempts.
	replacementLog := rate.Sometimes{Interval: minDocumentInterval}
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			failureLog.Do(func() { t.options.Logger.Error("cannot accept connections", "error", err) })
			ctxtime.Sleep(t.ctx, minBackoff)
			continue
		}
		t.handshakes.add(connection)
		t.goroutines.Go(func() {
			if !awaitFirstByte(t.ctx, connection) {
				t.handshakes.remove(connection)
				_ = connection.Close()
				return
			}
			l, err := t.accept(connection, listener)
			t.handshakes.remove(connection)
			if err == nil {
				t.serveLink(l)
			} else if t.ctx.Err() == nil && !errors.Is(err, errAbandoned) {
				selectedLog := &failureLog
				if errors.As(err, new(replacedCertificateError)) {
					selectedLog = &replacementLog
				}
				selectedLog.Do(func() {
					t.options.Logger.Warn("refused connection", "address", connection.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
}

// awaitFirstByte reports whether the remote host sends anything, without consuming it. A connection that ends in
// silence is a load balancer's health check and not a failed handshake. It also reports false for a handshake that its
// dialer has given up, as most are that wait after a pause of the process.
func awaitFirstByte(ctx context.Context, connection net.Conn) (hasData bool) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return true
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	disarmTimeout := context.AfterFunc(ctx, func() { _ = connection.Close() })
	defer disarmTimeout()
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		const tlsHandshakeRecord = 22
		first := make([]byte, 1)
		count, _, err := syscall.Recvfrom(int(descriptor), first, syscall.MSG_PEEK)
		hasData = count > 0 && (first[0] != tlsHandshakeRecord || !isClosedByRemote(int(descriptor)))
		return !errors.Is(err, syscall.EAGAIN)
	})
	return hasData
}

// handshakeSet holds the inbound connections that are not yet authenticated.
// When full, it closes the oldest connection of the host that has the most, so
// that one host's idle connections cannot lock out peers.
type handshakeSet struct {
	mutex       sync.Mutex
	connections []net.Conn // oldest first
}

func (s *handshakeSet) add(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections = append(s.connections, connection)
	if len(s.connections) <= maxInboundHandshakes {
		return
	}
	countByHost := make(map[netip.Addr]int)
	highestCount := 0
	for _, pending := range s.connections {
		host := getRemoteHost(pending)
		countByHost[host]++
		highestCount = max(highestCount, countByHost[host])
	}
	index := slices.IndexFunc(s.connections, func(pending net.Conn) bool {
		return countByHost[getRemoteHost(pending)] == highestCount
	})
	_ = s.connections[index].Close()
	s.connections = slices.Delete(s.connections, index, index+1)
}

func (s *handshakeSet) remove(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections = slices.DeleteFunc(s.connections, func(pending net.Conn) bool { return pending == connection })
}

func getRemoteHost(connection net.Conn) netip.Addr {
	address, _ := connection.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr()
}
