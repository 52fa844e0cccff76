package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/dialer"
)

const (
	// silenceSteps divides a silence timeout, so that a pause of the client itself counts as one step only.
	silenceSteps = 5
	// maxTimeoutDoublings and timeoutResetPeriod bound how far and for how long a slow network extends the timeout.
	maxTimeoutDoublings = 4
	timeoutResetPeriod  = time.Minute
	// recoveryFactor base timeouts without a long silence show that the timeouts came from an outage of the nodes,
	// such as a power failure, and not from the network.
	recoveryFactor = 10
)

// liveness decides when a node's connection has failed. A paused process keeps its sockets open, and a
// call may wait for minutes, so HTTP/2 pings make a live node send data. Any data counts, because on a
// slow link the answer to a ping queues behind it.
type liveness struct {
	baseTimeout time.Duration
	// siblings includes this node.
	siblings []*liveness
	dialer   *dialer.Dialer
	// readRoundTrip gives the distance of proximity.
	readRoundTrip func(net.Conn) time.Duration
	proximity

	// roundTrip is that of the latest TLS handshake, and receivedAt the Unix time of the latest data, in nanoseconds.
	roundTrip, receivedAt atomic.Int64

	mutex        sync.Mutex
	timeoutCount int
	timedOutAt   time.Time
}

func newLivenesses(nodeCount int, baseTimeout time.Duration) []*liveness {
	all, shared := make([]*liveness, nodeCount), &dialer.Dialer{ConnectTimeout: baseTimeout}
	for index := range all {
		all[index] = &liveness{baseTimeout: baseTimeout, siblings: all, dialer: shared, readRoundTrip: readMinRoundTrip}
	}
	return all
}

// getTimeout returns how long the node may be silent. If every node has timed out, the network is the
// likelier cause, and the timeout doubles. While one has not, failover stays fast.
func (l *liveness) getTimeout() time.Duration {
	return l.baseTimeout<<l.countCommonTimeouts() + 2*l.getRoundTrip()
}

// countCommonTimeouts returns how often every node has recently timed out, up to maxTimeoutDoublings.
func (l *liveness) countCommonTimeouts() int {
	count := maxTimeoutDoublings
	for _, sibling := range l.siblings {
		count = min(count, sibling.countTimeouts(0))
	}
	return count
}

func (l *liveness) getRoundTrip() time.Duration { return time.Duration(l.roundTrip.Load()) }

// countTimeouts adds to the number of recent timeouts, and returns it.
func (l *liveness) countTimeouts(addedCount int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timeoutCount > 0 && time.Since(l.timedOutAt) > timeoutResetPeriod {
		l.timeoutCount = 0
	}
	if addedCount > 0 {
		l.timeoutCount += addedCount
		l.timedOutAt = time.Now()
	}
	return l.timeoutCount
}

func (l *liveness) resetTimeouts() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timeoutCount = 0
}

func (l *liveness) hasReceivedSince(start time.Time) bool {
	return l.receivedAt.Load() > start.UnixNano()
}

// newDialFunction returns an http.Transport.DialTLSContext that takes the first route on which TLS works. With
// isMonitored, the connection's reads fail after getTimeout without data.
func (l *liveness) newDialFunction(
	tlsConfig *tls.Config, isMonitored bool,
) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		config := cmp.Or(tlsConfig, new(tls.Config)).Clone()
		host, _, _ := net.SplitHostPort(address)
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, host), []string{"h2"}
		handshake := func(ctx context.Context, connection net.Conn, _ dialer.Route) (net.Conn, error) {
			if isMonitored {
				connection = &monitoredConnection{Conn: connection, node: l}
			}
			secured := tls.Client(connection, config)
			return secured, secured.HandshakeContext(ctx)
		}
		// An MTU black hole on every path can pass a TLS handshake, which has no jumbo frames.
		if l.countCommonTimeouts() > 1 {
			connection, err := dialer.EstablishReduced(ctx, l.dialer, address, handshake)
			if !errors.Is(err, errors.ErrUnsupported) {
				return connection, err
			}
		}
		return dialer.Establish(ctx, l.dialer, address, handshake)
	}
}

type monitoredConnection struct {
	net.Conn
	node        *liveness
	hasReceived bool
	// promptSince is the end of the last silence that exceeded the base timeout.
	promptSince time.Time
	measuredAt  time.Time
}

func (c *monitoredConnection) Read(buffer []byte) (int, error) {
	start, timeout := time.Now(), c.node.getTimeout()
	for range silenceSteps {
		if err := c.SetReadDeadline(time.Now().Add(timeout / silenceSteps)); err != nil {
			return 0, err
		}
		count, err := c.Conn.Read(buffer)
		if count > 0 {
			c.recordData(start)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
	c.node.countTimeouts(1)
	_ = c.Close() // ends a blocked write
	return 0, fmt.Errorf("%s sent nothing for %v", c.RemoteAddr(), timeout.Round(time.Millisecond))
}

func (c *monitoredConnection) recordData(readStart time.Time) {
	now := time.Now()
	c.node.receivedAt.Store(now.UnixNano())
	c.measureDistance(now)
	if !c.hasReceived || now.Sub(readStart) > c.node.baseTimeout {
		c.promptSince = now
	} else if now.Sub(c.promptSince) >= recoveryFactor*c.node.baseTimeout {
		c.promptSince = now
		c.node.resetTimeouts()
	}
	if !c.hasReceived {
		// The first read follows the ClientHello. Unlike the TCP handshake, that crosses any proxy.
		c.hasReceived = true
		c.node.roundTrip.Store(int64(now.Sub(readStart)))
	}
}
