package relay

import (
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// fullQueueBytes is the queue length from which a real node holds ranges back too.
const fullQueueBytes = 512 << 10

// subscription is what a real node has asked for and holds of one creator.
type subscription struct {
	isActive bool
	// cursor is the last sequence that was sent, and advertised the last that the node has reported.
	cursor, advertised uint64
}

func (l *peerLink) isFull() bool {
	queued, _ := l.QueuedBytes()
	return queued+len(l.unsent) >= fullQueueBytes
}

// deliver stores a publication and sends it to the real nodes that are waiting for it.
func (p *peers) deliver(published publication) {
	p.loop.Post(func() {
		p.record(published, p.loop.Now())
		for index, signed := range published.ranges {
			p.recordFailure(p.store.Append(published.ranges[index:index+1], p.loop.Now()))
			for _, link := range p.links {
				if current := &link.subscriptions[published.creator]; current.isActive && current.cursor >= signed.First-1 &&
					current.cursor < signed.Last() &&
					!link.isFull() {
					link.send(&wire.Range{Range: signed.Range})
					current.cursor = signed.Last()
				}
			}
		}
		p.deliveredBlockCount.Add(published.head.Sequence - p.stored[published.creator])
		p.stored[published.creator] = published.head.Sequence
		p.loop.PostAfter(advertiseLag, func() {
			if published.head.Sequence > p.advertised[published.creator].Sequence {
				p.advertised[published.creator] = published.head
				p.creators[published.creator].addTarget(published.head)
			}
		})
	})
}

// serve continues the fetches and the subscriptions that are behind, once per flush interval.
func (p *peers) serve() {
	p.server.Serve()
	for _, link := range p.links {
		p.replay(link)
	}
	p.loop.PostAfter(p.flushInterval, p.serve)
}

// replay follows routing.Neighbor.Replay: a node that is far behind gets nothing, and must fetch packs.
func (p *peers) replay(link *peerLink) {
	var liveGap uint64
	for index, current := range link.subscriptions {
		gap := p.stored[index] - min(max(current.cursor, current.advertised), p.stored[index])
		if current.isActive && gap <= routing.MaxLiveGapPerCreator {
			liveGap += gap
		}
	}
	for hasSent := liveGap <= 2*routing.ComputeLiveGap(p.getTotalRate(p.loop.Now())); hasSent; {
		hasSent = false
		for index := range link.subscriptions {
			current := &link.subscriptions[index]
			current.cursor = max(current.cursor, current.advertised)
			if !current.isActive || current.cursor >= p.stored[index] ||
				p.stored[index]-current.cursor > 2*routing.MaxLiveGapPerCreator ||
				link.isFull() {
				continue
			}
			stored, err := p.store.Committed().ReadRangeAt(p.creators[index].organization.ID, current.cursor+1)
			p.recordFailure(err)
			if err != nil {
				return
			}
			link.send(&wire.Range{Range: stored.Range})
			current.cursor, hasSent = stored.Last(), true
		}
	}
}

// syncStore lets the store seal its segments.
func (p *peers) syncStore() {
	p.recordFailure(p.store.Flush())
	p.loop.Offload(func() { p.recordFailure(p.store.Sync()) }, func() { p.loop.PostAfter(advertiseInterval, p.syncStore) })
}

func (p *peers) recordFailure(err error) {
	if err != nil {
		p.failure.CompareAndSwap(nil, &err)
	}
}
