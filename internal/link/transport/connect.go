package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	dialTimeout = 2 * time.Second
	minBackoff  = 25 * time.Millisecond
	maxBackoff  = time.Second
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
		if l, err := t.dial(ctx, key, address); err == nil {
			t.serveLink(l)
			// A link that closes at once does not reset the backoff.
			if time.Since(l.openedAt) > maxBackoff {
				backoff = minBackoff
			}
		} else if ctx.Err() == nil && backoff == maxBackoff {
			failureLog.Do(func() {
				t.options.Logger.Warn("cannot connect", "channel", key.channel, "peer", key.peer.String(),
					"address", address, "error", err)
			})
		}
		if !sleep(ctx, backoff/2+rand.N(backoff/2)) {
			return
		}
	}
}

func (t *Transport) dial(ctx context.Context, key endpoint, address string) (*link, error) {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return t.establishLink(ctx, connection, &key)
}

func (t *Transport) acceptConnections() {
	failureLog := rate.Sometimes{First: 10, Interval: failureLogInterval}
	for {
		connection, err := t.options.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			failureLog.Do(func() { t.options.Logger.Error("cannot accept connections", "error", err) })
			sleep(t.ctx, minBackoff)
			continue
		}
		t.handshakes.add(connection)
		t.goroutines.Go(func() {
			l, err := t.establishLink(t.ctx, connection, nil)
			t.handshakes.remove(connection)
			if err == nil {
				t.serveLink(l)
			} else if t.ctx.Err() == nil {
				failureLog.Do(func() {
					t.options.Logger.Warn("refused connection", "address", connection.RemoteAddr().String(), "error", err)
				})
			}
		})
	}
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
