package simulation

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

// linkHandler is the network.Handler of one simulated node. It gives the hub an adapter in place of each link.
type linkHandler struct {
	simulation   *Simulation
	organization int
	adapters     sync.Map // from network.Link to *linkAdapter
}

func (h *linkHandler) HandleOpen(link network.Link) {
	s := h.simulation
	paths := s.paths.listPaths(h.organization, s.trial.Organizations[link.Peer().Member])
	adapter := &linkAdapter{
		Link: link, simulation: s, paths: paths, subscriptions: make([]subscription, len(paths)),
		hasOutput: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	h.adapters.Store(link, adapter)
	adapter.tickInterval.Store(int64(s.options.FlushInterval))
	go adapter.runSender()
	s.hub.HandleOpen(adapter)
	adapter.readFrames()
}

func (h *linkHandler) HandleReadable(link network.Link) {
	if adapter, isOpen := h.adapters.Load(link); isOpen {
		adapter.(*linkAdapter).readFrames()
	}
}

func (h *linkHandler) HandleClose(link network.Link) {
	value, _ := h.adapters.LoadAndDelete(link)
	adapter := value.(*linkAdapter)
	close(adapter.closed)
	h.simulation.hub.HandleClose(adapter)
}

// linkAdapter is the hub's end of a link between a simulated and a real node. It holds each message back until the
// simulated member could have sent it, and takes the ranges that the member would take from the real node.
// It works on its own goroutines, because the hub's loop serves all links.
type linkAdapter struct {
	network.Link
	simulation *Simulation
	paths      []path // by organization
	hasOutput  chan struct{}
	closed     chan struct{}
	// tickInterval is that of the real node. The simulated members are taken to tick as fast.
	tickInterval atomic.Int64

	// queueMutex guards what the hub's loop accesses.
	queueMutex sync.Mutex
	// submitted holds the hub's frames that runSender has not split into messages.
	submitted []timedBytes
	// queuedBytes counts submitted and held.
	queuedBytes int
	received    [][]byte

	// stateMutex guards the fields below. It is taken before queueMutex.
	stateMutex sync.Mutex
	held       []timedBytes // messages, with the time at which each is due
	// organizations maps the member indexes of messages. All nodes of a run list the same members in the same order.
	organizations []int
	subscriptions []subscription // by organization
	// rangeAt is when the hub last sent a range, and isTicking says that the last frame has announced another.
	rangeAt   time.Time
	isTicking bool
}

type timedBytes struct {
	data []byte
	at   time.Time
}

// Send implements network.Link.
func (l *linkAdapter) Send(frame []byte) {
	l.queueMutex.Lock()
	l.submitted = append(l.submitted, timedBytes{slices.Clone(frame), time.Now()})
	l.queuedBytes += len(frame)
	l.queueMutex.Unlock()
	l.wakeSender()
}

func (l *linkAdapter) getTickInterval() time.Duration { return time.Duration(l.tickInterval.Load()) }

func (l *linkAdapter) wakeSender() {
	select {
	case l.hasOutput <- struct{}{}:
	default:
	}
}

// QueuedBytes implements network.Link.
func (l *linkAdapter) QueuedBytes() (live, bulk int) {
	live, bulk = l.Link.QueuedBytes()
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	// Held messages are on their simulated path, which is no sign of a blocked link until they exceed any path.
	const pathBytes = 4 << 20
	return live + max(l.queuedBytes-pathBytes, 0), bulk
}

// Receive implements network.Link.
func (l *linkAdapter) Receive() []byte {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	if len(l.received) == 0 {
		return nil
	}
	frame := l.received[0]
	l.received[0] = nil
	l.received = l.received[1:]
	return frame
}

// runSender sends at most one frame per tick, as a node does, until the link closes.
func (l *linkAdapter) runSender() {
	for {
		select {
		case <-l.closed:
			return
		case <-l.hasOutput:
		}
		if l.sendDueMessages() {
			l.wakeSender()
		}
		time.Sleep(l.getTickInterval())
	}
}

func (l *linkAdapter) sendDueMessages() (isHolding bool) {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	l.queueMutex.Lock()
	submitted := l.submitted
	l.submitted = nil
	l.queueMutex.Unlock()
	for _, frame := range submitted {
		l.holdMessages(frame)
	}

	// The hold times already include the mean wait for the next frame.
	cutoff := time.Now().Add(l.getTickInterval() / 2)
	var frame []byte
	heldBytes := 0
	l.held = slices.DeleteFunc(l.held, func(message timedBytes) bool {
		if message.at.After(cutoff) {
			heldBytes += len(message.data)
			return false
		}
		if len(frame) > 0 && len(frame)+len(message.data) > network.MaxFrameBytes/2 {
			l.Link.Send(frame)
			frame = nil
		}
		frame = append(frame, message.data...)
		return true
	})
	if frame = l.appendTick(frame, time.Now()); frame != nil {
		l.Link.Send(frame)
	}

	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	l.queuedBytes = heldBytes
	for _, frame := range l.submitted {
		l.queuedBytes += len(frame.data)
	}
	return len(l.held) > 0 || l.isTicking
}

// readFrames passes on the part of the received frames that is meant for the hub.
func (l *linkAdapter) readFrames() {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	for frame := l.Link.Receive(); frame != nil; frame = l.Link.Receive() {
		kept := l.filterMessages(frame)
		if len(kept) == 0 {
			continue
		}
		l.queueMutex.Lock()
		l.received = append(l.received, kept)
		l.queueMutex.Unlock()
		l.simulation.hub.HandleReadable(l)
	}
}
