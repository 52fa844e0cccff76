package replica

import (
	"bytes"
	"fmt"
	"time"

	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// splitFrameBytes leaves room in network.MaxFrameBytes for the largest message.
	splitFrameBytes = 256 << 10
	// fullQueueBytes is the queue length from which ranges are held back, to be
	// replayed from the store when the neighbor has read the queue. It exceeds what one core verifies in a tick, so a
	// burst ends no subscription on a link that keeps up. See journal/allowances.md.
	fullQueueBytes = 2 << 20
	// So is a link that has not taken a whole frame for maxBlockedFlushCount flushes. On a slow link, the bytes
	// alone would be seconds of ranges in front of every control message.
	maxBlockedFlushCount = 4
	// maxQueueBytes closes a link whose neighbor does not even read control messages.
	maxQueueBytes = 4 << 20
)

// connection is the state of one link. It implements wire.Outbox.
type connection struct {
	link     network.Link
	neighbor *routing.Neighbor
	source   *catchup.Source
	exchange *membership.Exchange
	quorum   *quorum.Link

	unread            []byte // the rest of a received frame
	frameBytes        int    // of that whole frame
	unsent            []byte // the next frame
	hasUnsentControl  bool   // unsent has a message other than a Range
	blockedFlushCount int
	isClosed          bool
	isPolled          bool

	pace        paceLink
	tickNumber  uint64 // of the neighbor's last Tick
	expectsTick bool   // the last Tick sent has announced another
	// tailingFailedAt is when a tailing fetch from the neighbor was last found idle.
	tailingFailedAt time.Time
	// isToldOfLateSibling is the wire.Pace.HasLateSibling that is due to the neighbor.
	isToldOfLateSibling bool

	// pendingSequence ends the ranges of the neighbor's organization that the gate held when the link opened. It is 0
	// once they have left the gate.
	pendingSequence uint64

	hasReceivedState bool
	// isReportValid is set once the documents that preceded the neighbor's recovered State are in effect.
	isReportValid     bool
	sentBalances      sentBalances
	sentState         *wire.State
	nextAdvertisement time.Time
	isAdvertising     bool // the last advertisement was not empty, so more may be due
}

// Send implements wire.Outbox.
func (c *connection) Send(message wire.Message) {
	_, isRange := message.(*wire.Range)
	c.hasUnsentControl = c.hasUnsentControl || !isRange
	c.unsent = wire.Append(c.unsent, c.link.Version(), message)
	if len(c.unsent) >= splitFrameBytes {
		c.flush()
	}
}

// IsFull implements wire.Outbox.
func (c *connection) IsFull() bool {
	queued, _ := c.link.QueuedBytes()
	return queued+len(c.unsent) >= fullQueueBytes || c.blockedFlushCount >= maxBlockedFlushCount && queued > 0
}

func (c *connection) flush() {
	if len(c.unsent) == 0 {
		return
	}
	queued, _ := c.link.QueuedBytes()
	c.blockedFlushCount++
	if queued == 0 {
		c.blockedFlushCount = 0
	}
	if queued > maxQueueBytes {
		c.close(fmt.Errorf("the peer has left %d bytes unread", queued))
	}
	if !c.isClosed {
		c.link.Send(c.unsent)
	}
	c.unsent, c.hasUnsentControl = c.unsent[:0], false
}

func (c *connection) close(reason error) {
	c.isClosed, c.unread = true, nil
	c.link.Close(reason)
}

// poll reads the socket of a link that does not announce its frames, and then switches that mode.
func (c *connection) poll(isPolled bool) {
	poller, isPoller := c.link.(network.Poller)
	if !isPoller {
		return
	}
	if c.isPolled {
		poller.Poll()
	}
	if isPolled != c.isPolled {
		c.isPolled = isPolled
		poller.SetPolled(isPolled)
	}
}

func (c *connection) isNearbySibling() bool {
	return c.neighbor.IsSibling() && c.link.RoundTrip() < siblingTimeout
}

// readMessage returns the next received message and its size, or nil. It decodes a Range into buffer, and returns that.
func (c *connection) readMessage(buffer *wire.Range) (message wire.Message, size int, err error) {
	if len(c.unread) == 0 && !c.isClosed {
		c.unread = c.link.Receive()
		c.frameBytes = len(c.unread)
	}
	size = len(c.unread)
	if size == 0 {
		c.unread = nil
		return nil, 0, nil
	}
	if rest, isRange := wire.CutRange(c.unread, &buffer.Range); isRange {
		c.unread = rest
		return buffer, size - len(rest), nil
	}
	message, c.unread, err = wire.Decode(c.unread, c.link.Version())
	// A pack waits in memory, and its credit covers only its own bytes.
	if 2*size < c.frameBytes {
		switch received := message.(type) {
		case *wire.Pack:
			received.Data = bytes.Clone(received.Data)
		case *wire.PackFragment:
			received.Data = bytes.Clone(received.Data)
		}
	}
	return message, size - len(c.unread), err
}

// getNeighbor returns nil for the nil connection of a published range.
func (c *connection) getNeighbor() *routing.Neighbor {
	if c == nil {
		return nil
	}
	return c.neighbor
}
