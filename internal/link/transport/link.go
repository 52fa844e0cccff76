package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/base/dialer"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// link implements network.Link and network.Poller.
type link struct {
	endpoint
	certificate  *x509.Certificate
	options      *Options
	target       Target // as of the handshake
	version      protocol.Version
	processID    uint64
	isStandby    bool
	isUnverified bool
	openedAt     time.Time
	socket       *socket
	route        dialer.Route // of a link that this node has dialed
	tls          *tls.Conn

	// ownCertificate is the one that this node has presented.
	ownCertificate *tls.Certificate

	ctx      context.Context // ends when the link closes; the cause is the reason
	cancel   context.CancelCauseFunc
	finished chan struct{} // closed after HandleClose

	sender     sender
	keepalive  keepalive
	congestion congestionControl // used only by the transport's timer

	receiver receiver
}

func newLink(h *handshake) *link {
	l := &link{
		endpoint:     h.endpoint,
		certificate:  h.tls.ConnectionState().PeerCertificates[0],
		target:       h.target,
		version:      h.version,
		processID:    h.peerProcessID,
		isUnverified: h.isUnverified,
		options:      &h.transport.options,
		// While two rosters differ, a link that either end relies on is primary.
		isStandby: h.target.IsStandby && h.isPeerStandby,
		openedAt:  time.Now(),
		socket:    h.socket,
		route:     h.route,
		tls:       h.tls,

		ownCertificate: h.certificate,
		finished:       make(chan struct{}),
	}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.receiver.hasSpace = make(chan struct{}, 1)
	l.receiver.decoder.reader = h.tls
	l.sender.wakeup = make(chan struct{}, 1)
	l.congestion = newCongestionControl(h.socket)
	l.keepalive.addSample(h.roundTrip)
	if l.peer.Member == l.options.Self.Member {
		l.socket.growReceiveBuffer(siblingBufferBytes)
	}
	return l
}

func (l *link) Peer() network.Peer { return l.peer }

func (l *link) Version() protocol.Version { return l.version }

func (l *link) ProcessID() uint64 { return l.processID }

func (l *link) IsStandby() bool { return l.isStandby }

func (l *link) Close(reason error) {
	l.cancel(reason)
	_ = l.socket.Close()
}

// run delivers the link's events to handler and returns the reason that it closed.
func (l *link) run(handler network.Handler) error {
	var writer sync.WaitGroup
	writer.Go(l.runWriter)
	handler.HandleOpen(l)
	l.Close(l.runReader(handler))
	writer.Wait()
	handler.HandleClose(l)
	return context.Cause(l.ctx)
}

// notify signals a channel of capacity 1 without blocking.
func notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
