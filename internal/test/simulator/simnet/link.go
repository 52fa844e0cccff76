package simnet

import (
	"bytes"
	"fmt"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	liveLane = iota
	bulkLane
	laneCount
)

// link is one end of a connection.
type link struct {
	network       *Network
	host          *host
	handler       network.Handler // nil once the process has stopped
	generation    uint64
	processID     uint64
	version       protocol.Version // the highest of this end
	remote        *link
	isStandby     bool
	isClosed      bool
	lastHeardAt   time.Duration
	incoming      [laneCount]lane
	receiveQueue  []packet
	deliverFrames func() // deliverArrived, bound once
}

// lane holds the frames on their way to one end.
type lane struct {
	queued      [][]byte // waiting at the sender for the window
	queuedBytes int
	inTransit   []packet
	windowBytes int // in transit or in the receive queue
	busyUntil   time.Duration
	lastArrival time.Duration
}

type packet struct {
	frame     []byte // nil announces that the sender has closed the link
	laneIndex int
	arrivesAt time.Duration
}

func (l *link) Peer() network.Peer { return l.remote.host.peer }
func (l *link) Generation() uint64 { return l.remote.generation }
func (l *link) ProcessID() uint64  { return l.remote.processID }
func (l *link) IsStandby() bool    { return l.isStandby }

func (l *link) Version() protocol.Version { return min(l.version, l.remote.version) }

func (l *link) RoundTrip() time.Duration {
	return l.network.options.Delay(l.host.peer, l.Peer()) + l.network.options.Delay(l.Peer(), l.host.peer)
}

func (l *link) Send(frame []byte)     { l.queueFrame(liveLane, bytes.Clone(frame), network.MaxFrameBytes) }
func (l *link) SendBulk(frame []byte) { l.queueFrame(bulkLane, frame, network.MaxBulkFrameBytes) }

func (l *link) QueuedBytes() (live, bulk int) {
	return l.remote.incoming[liveLane].queuedBytes, l.remote.incoming[bulkLane].queuedBytes
}

// PartialBytes returns how much has arrived of the next frame of each lane.
func (l *link) PartialBytes() (byteCount int) {
	if l.remote.isClosed || l.network.isBlocked(l.Peer(), l.host.peer) {
		return 0
	}
	for laneIndex := range l.incoming {
		if inTransit := l.incoming[laneIndex].inTransit; len(inTransit) > 0 && l.network.options.BytesPerSecond > 0 {
			remaining := max(inTransit[0].arrivesAt-l.network.scheduler.Elapsed(), 0)
			byteCount += max(len(inTransit[0].frame)-int(remaining.Seconds()*float64(l.network.options.BytesPerSecond)), 0)
		}
	}
	return byteCount
}

func (l *link) Receive() []byte {
	if len(l.receiveQueue) == 0 {
		return nil
	}
	next := removeFirst(&l.receiveQueue)
	l.host.consumed.FrameCount++
	l.host.consumed.ByteCount += int64(len(next.frame))
	l.incoming[next.laneIndex].windowBytes -= len(next.frame)
	l.transmitQueued(next.laneIndex)
	return bytes.Clone(next.frame)
}

func (l *link) Close(reason error) {
	if l.isClosed {
		return
	}
	if onClose := l.network.options.OnClose; onClose != nil {
		onClose(l.host.peer, l.Peer(), reason)
	}
	l.receiveQueue = nil
	l.shutDown()
}

func (l *link) isOpen() bool { return l != nil && !l.isClosed }

func (l *link) queueFrame(laneIndex int, frame []byte, maxBytes int) {
	if len(frame) == 0 || len(frame) > maxBytes {
		panic(fmt.Sprintf("frame from %v to %v has %d bytes, expected 1 to %d", l.host.peer, l.Peer(), len(frame), maxBytes))
	}
	if l.isClosed {
		return
	}
	if tap := l.network.options.Tap; tap != nil {
		tap(l.host.peer, l.Peer(), frame)
	}
	outgoing := &l.remote.incoming[laneIndex]
	outgoing.queued = append(outgoing.queued, frame)
	outgoing.queuedBytes += len(frame)
	l.remote.transmitQueued(laneIndex)
}

// transmitQueued starts the transmission to l of the frames that fit the window.
func (l *link) transmitQueued(laneIndex int) {
	incoming := &l.incoming[laneIndex]
	for len(incoming.queued) > 0 && incoming.windowBytes < l.network.options.WindowBytes && !l.remote.isClosed {
		frame := removeFirst(&incoming.queued)
		incoming.queuedBytes -= len(frame)
		incoming.windowBytes += len(frame)
		l.transmitFrame(laneIndex, frame)
	}
}

func (l *link) transmitFrame(laneIndex int, frame []byte) {
	clock, options, incoming := l.network.scheduler, &l.network.options, &l.incoming[laneIndex]
	now := clock.Elapsed()
	var duration time.Duration
	if options.BytesPerSecond > 0 {
		duration = time.Duration(len(frame)) * time.Second / time.Duration(options.BytesPerSecond)
	}
	sentAt := now
	if options.GetClockLead != nil {
		sentAt += options.GetClockLead(l.Peer())
	}
	incoming.busyUntil = max(incoming.busyUntil, sentAt) + duration
	if laneIndex == liveLane {
		l.incoming[bulkLane].busyUntil += duration
	}
	if line := l.network.lines[l.host.peer.Member]; line != nil && l.Peer().Member != l.host.peer.Member {
		incoming.busyUntil = max(incoming.busyUntil, line.transmit(len(frame), sentAt))
	}
	arrivesAt := incoming.busyUntil + options.Delay(l.Peer(), l.host.peer) + clock.DrawDuration(0, options.MaxJitter)
	if options.DrawLossDelay != nil {
		arrivesAt += options.DrawLossDelay(l.Peer(), l.host.peer, len(frame))
	}
	incoming.lastArrival = max(incoming.lastArrival, arrivesAt)
	incoming.inTransit = append(incoming.inTransit, packet{frame, laneIndex, incoming.lastArrival})
	clock.Schedule(incoming.lastArrival-now, l.deliverFrames)
}

// deliverArrived moves the frames whose time has come to the receive queue.
func (l *link) deliverArrived() {
	if l.host.isPaused || l.network.isBlocked(l.Peer(), l.host.peer) {
		return
	}
	for laneIndex := range l.incoming {
		inTransit := &l.incoming[laneIndex].inTransit
		for !l.isClosed && len(*inTransit) > 0 && (*inTransit)[0].arrivesAt <= l.network.scheduler.Elapsed() {
			next := removeFirst(inTransit)
			if next.frame == nil {
				l.closeEnd()
				return
			}
			l.receiveQueue = append(l.receiveQueue, next)
			l.host.received.FrameCount++
			l.host.received.ByteCount += int64(len(next.frame))
			l.handler.HandleReadable(l)
		}
	}
}

func (l *link) checkSilence() {
	if l.host.isPaused {
		return
	}
	l.deliverArrived()
	now := l.network.scheduler.Elapsed()
	if !l.remote.isClosed && !l.remote.host.isPaused && !l.network.isBlocked(l.Peer(), l.host.peer) {
		l.lastHeardAt = now
	} else if now-l.lastHeardAt >= SilenceTimeout {
		l.shutDown()
	}
}

// shutDown closes this end and tells the other end.
func (l *link) shutDown() {
	l.closeEnd()
	l.remote.transmitFrame(liveLane, nil)
}

func (l *link) closeEnd() {
	if !l.isClosed {
		l.isClosed = true
		l.notifyHandler(network.Handler.HandleClose)
	}
}

// notifyHandler calls the handler from an event of its own, so that a handler
// that calls Close is not re-entered.
func (l *link) notifyHandler(method func(network.Handler, network.Link)) {
	l.network.scheduler.Schedule(0, func() {
		if l.handler != nil {
			method(l.handler, l)
		}
	})
}

func removeFirst[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0] = zero
	if len(*queue) == 1 {
		*queue = (*queue)[:0] // keeps the capacity
	} else {
		*queue = (*queue)[1:]
	}
	return first
}
