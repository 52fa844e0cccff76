package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	advertiseInterval        = 100 * time.Millisecond
	standbyAdvertiseInterval = time.Second
	// advertiseLag is how long after its delivery a publication is advertised
	// and pointed to, as if it took a longer path to the other peers.
	advertiseLag = 30 * time.Millisecond
	headCount    = 4

	nearDistance, farDistance = 30, 60
)

// peers is the mesh side of every simulated node, on one loop. Each creator is
// nearest at one peer and is subscribed to by another, so the real organization
// takes in and relays one copy of each block, as the mean member does.
type peers struct {
	loop          eventloop.Loop
	flushInterval time.Duration
	creators      []*creator
	peerCount     int
	links         []*peerLink
	// The peers share one store, in memory, from which they replay ranges and serve packs.
	store        *blockstore.Store
	server       *catchup.Server
	stored       []uint64 // the last sequence of each creator
	advertised   []block.ID
	getTotalRate func(time.Time) float64 // in blocks per second
	// record is told when each publication is handed to the links.
	record func(publication, time.Time)

	deliveredBlockCount, relayedBlockCount, fetchCount atomic.Uint64
	failure                                            atomic.Pointer[error] // of the store
}

// peerLink is a simulated node's link to a real one.
type peerLink struct {
	network.Link
	peerIndex     int
	remoteIndexes []int // by creator; nil before the real node's Members
	sentSequences []uint64
	subscriptions []subscription
	headPosition  int
	unsent        []byte
	flush         *eventloop.Trigger
	isClosed      bool
}

// peerHandler is the network.Handler of one simulated node.
type peerHandler struct {
	*peers
	peerIndex int
}

func (h peerHandler) HandleOpen(link network.Link) {
	h.loop.Post(func() {
		opened := &peerLink{
			Link:          link,
			peerIndex:     h.peerIndex,
			sentSequences: make([]uint64, len(h.creators)),
			subscriptions: make([]subscription, len(h.creators)),
		}
		opened.flush = eventloop.NewTrigger(h.loop, h.flushInterval, func() {
			if len(opened.unsent) > 0 {
				link.Send(opened.unsent)
				opened.unsent = nil
			}
		})
		var members wire.Members
		for _, each := range h.creators {
			members.IDs = append(members.IDs, each.organization.ID)
		}
		opened.send(&members)
		h.links = append(h.links, opened)
		h.receive(opened)
	})
}

func (h peerHandler) HandleReadable(link network.Link) { h.withLink(link, h.receive) }

func (h peerHandler) HandleClose(link network.Link) {
	h.withLink(link, func(closed *peerLink) {
		closed.isClosed = true
		h.server.RemoveLink(link)
		h.links = slices.DeleteFunc(h.links, func(open *peerLink) bool { return open.isClosed })
	})
}

func (p *peers) withLink(link network.Link, callback func(*peerLink)) {
	p.loop.Post(func() {
		if index := slices.IndexFunc(p.links, func(open *peerLink) bool { return open.Link == link }); index >= 0 {
			callback(p.links[index])
		}
	})
}

func (l *peerLink) send(message wire.Message) {
	l.unsent = wire.Append(l.unsent, message)
	if len(l.unsent) > network.MaxFrameBytes/2 {
		l.Send(l.unsent)
		l.unsent = nil
	}
	l.flush.Fire()
}

func (p *peers) receive(link *peerLink) {
	for frame := link.Receive(); frame != nil; frame = link.Receive() {
		for len(frame) > 0 {
			message, rest, err := wire.Decode(frame)
			if err != nil {
				link.Close(err)
				return
			}
			frame = rest
			switch message := message.(type) {
			case *wire.Members:
				p.handleMembers(link, message.IDs)
			case *wire.Subscribe:
				link.subscriptions[message.Creator].isActive, link.subscriptions[message.Creator].cursor = true, message.After
			case *wire.Unsubscribe:
				link.subscriptions[message.Creator].isActive = false
			case *wire.Progress:
				for _, entry := range message.Entries {
					link.subscriptions[entry.Creator].advertised += entry.Increase
				}
			case *wire.FetchRequest:
				p.fetchCount.Add(1)
				p.server.HandleRequest(link.Link, message, func(func(block.MemberID, uint64) bool) {}) // no advertisements
			case *wire.FetchCredit:
				p.server.HandleCredit(link.Link, message)
			case *wire.FetchCancel:
				p.server.HandleCancel(link.Link, message)
			case *wire.Range:
				p.relayedBlockCount.Add(uint64(message.Range.Count))
			}
		}
	}
}

// handleMembers sends the routes and subscriptions, which never change, and starts advertising.
func (p *peers) handleMembers(link *peerLink, members []block.MemberID) {
	var routes wire.Routes
	for index, each := range p.creators {
		remoteIndex := slices.Index(members, each.organization.ID)
		link.remoteIndexes = append(link.remoteIndexes, remoteIndex)
		nearest := index % p.peerCount
		subscriber := (nearest + 1 + index/p.peerCount%(p.peerCount-1)) % p.peerCount
		entry := wire.RouteEntry{Creator: remoteIndex, Distance: farDistance}
		if nearest == link.peerIndex {
			entry.Distance = nearDistance
		}
		routes.Entries = append(routes.Entries, entry)
		if !link.IsStandby() && (subscriber == link.peerIndex || index == realIndex) {
			link.send(&wire.Subscribe{Creator: remoteIndex})
		}
	}
	link.send(&routes)
	link.send(&wire.State{MemberCount: uint64(len(members)), IsRecovered: true})
	p.advertise(link)
}

func (p *peers) advertise(link *peerLink) {
	if link.isClosed {
		return
	}
	var progress wire.Progress
	var heads wire.Heads
	for index, head := range p.advertised {
		if head.Sequence > link.sentSequences[index] {
			progress.Entries = append(
				progress.Entries,
				wire.ProgressEntry{Creator: link.remoteIndexes[index], Increase: head.Sequence - link.sentSequences[index]},
			)
			link.sentSequences[index] = head.Sequence
		}
	}
	if len(progress.Entries) > 0 {
		slices.SortFunc(progress.Entries, func(a, b wire.ProgressEntry) int { return a.Creator - b.Creator })
		for range headCount {
			link.headPosition = (link.headPosition + 1) % len(p.advertised)
			heads.IDs = append(heads.IDs, p.advertised[link.headPosition])
		}
		link.send(&progress)
		link.send(&heads)
	}
	interval := advertiseInterval
	if link.IsStandby() {
		interval = standbyAdvertiseInterval
	}
	p.loop.PostAfter(interval, func() { p.advertise(link) })
}
