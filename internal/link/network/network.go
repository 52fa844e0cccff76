// Package network defines the links that protocol code sends frames over.
// Package transport implements them with TLS, and the simulator in memory.
package network

import (
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
)

// NodeCount is the number of nodes of each organization.
const NodeCount = 3

// Frame size limits. A link closes when its peer exceeds them.
const (
	// MaxFrameBytes limits a frame passed to Send.
	MaxFrameBytes = 1 << 20
	// MaxBulkFrameBytes limits a frame passed to SendBulk.
	MaxBulkFrameBytes = 17 << 20
)

// Peer identifies the authenticated node at the other end of a link.
type Peer struct {
	Member    block.MemberID
	NodeIndex int
}

func (p Peer) String() string { return fmt.Sprintf("%s/%d", p.Member, p.NodeIndex) }

// Link is one authenticated connection with two lanes. Each lane delivers its
// frames whole, once and in order until the link closes. A link closes by
// itself when its peer is silent for a few seconds; a new Link replaces it
// after reconnection. Every method is safe for concurrent use and none blocks.
type Link interface {
	Peer() Peer
	// Version is the highest protocol version that both ends speak.
	Version() protocol.Version
	// ProcessID tells apart two processes of a sibling that have one certificate. It is equal on the mesh and
	// cluster links to one process, and 0 for another organization.
	ProcessID() uint64
	// IsStandby reports that another node of this organization holds the
	// primary link to the peer's organization. Both ends agree on it.
	IsStandby() bool
	// RoundTrip returns the lowest recent round-trip time.
	RoundTrip() time.Duration
	// Send queues a copy of a non-empty frame. The caller bounds the queue with QueuedBytes.
	Send(frame []byte)
	// SendBulk is Send on a second lane, which is transmitted in small chunks
	// whenever the first lane is empty. It takes ownership of frame.
	SendBulk(frame []byte)
	// QueuedBytes returns the bytes passed to Send, and to SendBulk, that are
	// not yet written to the socket.
	QueuedBytes() (live, bulk int)
	// Receive returns the next received frame of either lane, or nil. The
	// caller owns the frame. The receive queue is bounded: a link that is not
	// drained stops reading its socket.
	Receive() []byte
	// Close closes the link. reason is logged and is never sent to the peer.
	Close(reason error)
}

// Handler receives link events. At most one link per Peer is open at a time:
// HandleClose of the old link precedes HandleOpen of its replacement. The
// methods are called from any goroutine and must not block.
type Handler interface {
	HandleOpen(link Link)
	// HandleReadable reports that a frame was added to the link's receive queue.
	HandleReadable(link Link)
	HandleClose(link Link)
}

// Poller is implemented by links that can leave their socket unread until asked. That spares a node which reads on
// a timer a wake-up for each packet.
type Poller interface {
	// SetPolled starts or ends polling. A polled link calls HandleReadable only when much data has arrived.
	SetPolled(isPolled bool)
	// Poll moves what has arrived into the receive queue.
	Poll()
}
