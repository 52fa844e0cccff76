package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// maxReceiveQueueBytes is the queue size at which a link stops reading.
	maxReceiveQueueBytes = 4 << 20
	// frameOverheadBytes is charged per queued frame, to bound tiny frames too.
	frameOverheadBytes = 64
)

// link implements network.Link.
type link struct {
	endpoint
	certificate *x509.Certificate
	target      Target // as of the handshake
	isStandby   bool
	openedAt    time.Time
	socket      *socket
	tls         *tls.Conn

	ctx      context.Context // ends when the link closes; the cause is the reason
	cancel   context.CancelCauseFunc
	finished chan struct{} // closed after HandleClose

	sender    sender
	keepalive keepalive

	receiveMutex  sync.Mutex
	received      frameQueue
	receivedBytes int
	hasSpace      chan struct{}
}

func newLink(h *handshake, socket *socket) *link {
	l := &link{
		endpoint:    h.endpoint,
		certificate: h.tls.ConnectionState().PeerCertificates[0],
		target:      h.target,
		// While two rosters differ, a link that either end relies on is primary.
		isStandby: h.target.IsStandby && h.isPeerStandby,
		openedAt:  time.Now(),
		socket:    socket,
		tls:       h.tls,
		finished:  make(chan struct{}),
		hasSpace:  make(chan struct{}, 1),
	}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.sender.wakeup = make(chan struct{}, 1)
	l.keepalive.addSample(h.roundTrip)
	return l
}

func (l *link) Peer() network.Peer { return l.peer }

func (l *link) IsStandby() bool { return l.isStandby }

func (l *link) Close(reason error) {
	l.cancel(reason)
	_ = l.socket.Close()
}

func (l *link) Receive() []byte {
	l.receiveMutex.Lock()
	defer l.receiveMutex.Unlock()
	if l.received.isEmpty() {
		return nil
	}
	if l.receivedBytes >= maxReceiveQueueBytes {
		notify(l.hasSpace)
	}
	frame := l.received.pop()
	l.receivedBytes -= len(frame) + frameOverheadBytes
	return frame
}

// run delivers the link's events to handler and returns the reason that it closed.
func (l *link) run(handler network.Handler) error {
	var writer sync.WaitGroup
	writer.Go(l.runWriter)
	handler.HandleOpen(l)
	l.Close(l.readFrames(handler))
	writer.Wait()
	handler.HandleClose(l)
	return context.Cause(l.ctx)
}

func (l *link) readFrames(handler network.Handler) error {
	decoder := frameDecoder{reader: l.tls}
	for {
		frameLane, frame, err := decoder.readFrame()
		if err != nil {
			return err
		}
		if frameLane == laneKeepalive {
			if err := l.keepalive.receive(frame, time.Since(l.openedAt)); err != nil {
				return err
			}
			continue
		}
		l.receiveMutex.Lock()
		l.received.push(frame)
		l.receivedBytes += len(frame) + frameOverheadBytes
		l.receiveMutex.Unlock()
		handler.HandleReadable(l)
		for l.isReceiveQueueFull() {
			select {
			case <-l.hasSpace:
			case <-l.ctx.Done():
				return context.Cause(l.ctx)
			}
		}
	}
}

func (l *link) isReceiveQueueFull() bool {
	l.receiveMutex.Lock()
	defer l.receiveMutex.Unlock()
	return l.receivedBytes >= maxReceiveQueueBytes
}

// notify signals a channel of capacity 1 without blocking.
func notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
