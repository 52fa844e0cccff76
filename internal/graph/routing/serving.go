package routing

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// Store is the committed view of the node's store.
type Store interface {
	Head(creator block.MemberID) block.ID
	// ReadSignedRange returns the range of the creator's main branch that holds sequence.
	ReadSignedRange(creator block.MemberID, sequence uint64) (block.Range, error)
}

// RecordCommit reports that a creator's chain is committed up to last.
func (t *Table) RecordCommit(index int, last uint64) {
	creator := &t.creators[index]
	if creator.committed == creator.measuredSequence {
		t.Traffic.recentCreatorCount++
	}
	creator.committed = last
	t.changedCreators.add(index)
}

// Forward sends a verified range that extends its chain to the subscribers that are waiting for it. The
// range need not be committed: every receiver gates it anyway. Forwarding it again has no effect.
func (t *Table) Forward(index int, signed *block.Range) (isSentToSibling bool) {
	_, isSentToSibling = t.forward(index, signed, true)
	return isSentToSibling
}

// forward reports whether every subscriber could take the range.
func (t *Table) forward(index int, signed *block.Range, isVerified bool) (isComplete, isSentToSibling bool) {
	isComplete = true
	for _, neighbor := range t.creators[index].subscribers {
		switch route := &neighbor.routes[index]; {
		case !isVerified && !neighbor.TakesUnverified():
			isComplete = false
		case route.cursor >= signed.Last():
		case route.cursor >= signed.First-1 && neighbor.hasRoom():
			t.forwarded.Range = *signed // The buffer saves an allocation per range.
			neighbor.outbox.Send(&t.forwarded)
			t.forwarded.Range.Bodies = nil
			route.cursor, isSentToSibling = signed.Last(), isSentToSibling || neighbor.isSibling
		default:
			neighbor.isLagging = true
		}
	}
	return isComplete, isSentToSibling
}

// hasRoom reports whether the link takes a further range. A congested node does not wait for its siblings to
// unsubscribe: those messages are queued too, and appends with references wait for these links.
func (n *Neighbor) hasRoom() bool {
	return !n.outbox.IsFull() && (!n.isSibling || !n.table.Congestion.isActive)
}

// HasSubscribers reports whether a neighbor takes a creator from this node.
func (t *Table) HasSubscribers(index int) bool { return len(t.creators[index].subscribers) > 0 }

// MarkLagging reports that ranges were committed without Forward.
func (t *Table) MarkLagging() {
	for _, neighbor := range t.neighbors {
		neighbor.isLagging = true
	}
}

// IsLagging reports whether Replay may have ranges to send.
func (n *Neighbor) IsLagging() bool { return n.isLagging }

// Replay sends up to rangeLimit stored ranges to the neighbor's subscriptions
// that are behind, one creator after another. A neighbor that is far behind
// gets none: it will fetch packs, and its advertisements then move its cursors.
func (n *Neighbor) Replay(store Store, rangeLimit int) (sentCount int) {
	if !n.isLagging {
		return sentCount
	}
	_, liveGap := n.sumGaps(func(route *route, creator *creatorState) (uint64, uint64) {
		return min(creator.committed, creator.limit), max(route.advertised, route.cursor)
	})
	if liveGap > 2*n.table.Traffic.getLiveGap() {
		return sentCount
	}
	hasDistantCursor := false
	for idleCount := 0; idleCount < len(n.routes); idleCount++ {
		if sentCount == rangeLimit || !n.hasRoom() {
			return sentCount
		}
		n.replayPosition = (n.replayPosition + 1) % len(n.routes)
		route, creator := &n.routes[n.replayPosition], &n.table.creators[n.replayPosition]
		if !route.isSubscribed || route.cursor >= min(creator.committed, creator.limit) {
			continue
		}
		route.cursor = max(route.cursor, route.advertised)
		if route.cursor >= creator.committed {
			continue
		}
		if creator.committed-route.cursor > 2*MaxLiveGapPerCreator {
			hasDistantCursor = true
			continue
		}
		signed, err := store.ReadSignedRange(creator.id, route.cursor+1)
		if err != nil {
			// The store has recorded the damage; the neighbor repairs from another node.
			route.cursor = creator.committed
			continue
		}
		n.outbox.Send(&wire.Range{Range: signed})
		route.cursor = signed.Last()
		sentCount++
		idleCount = -1
	}
	n.isLagging = hasDistantCursor
	return sentCount
}

// Advertise sends the neighbor the sequences and distances that have changed,
// and the next few changed head hashes. It reports whether anything had changed.
func (n *Neighbor) Advertise(store Store) (hasChanged bool) {
	progress := wire.Progress{Entries: n.table.progressEntries[:0]}
	var routes wire.Routes
	for _, neighbor := range n.table.neighbors {
		neighbor.unadvertised.addAll(n.table.changedCreators)
	}
	clear(n.table.changedCreators)
	for index := range n.unadvertised.drain() {
		route, creator := &n.routes[index], &n.table.creators[index]
		if route.remoteIndex < 0 {
			continue
		}
		if creator.committed > route.sentSequence {
			progress.Entries = append(
				progress.Entries,
				wire.ProgressEntry{Creator: int(route.remoteIndex), Increase: creator.committed - route.sentSequence},
			)
			if route.sentHeadSequence >= route.sentSequence {
				n.unsentHeadCount++
			}
			route.sentSequence = creator.committed
		}
		if distance := creator.getAdvertisedDistance(n); distance != route.sentDistance {
			routes.Entries = append(routes.Entries, wire.RouteEntry{Creator: int(route.remoteIndex), Distance: uint64(distance)})
			route.sentDistance = distance
		}
	}
	n.table.progressEntries = progress.Entries
	heads := n.selectHeads(store)
	if len(progress.Entries) > 0 {
		n.outbox.Send(&progress)
	}
	if len(routes.Entries) > 0 {
		n.outbox.Send(&routes)
	}
	if len(heads) > 0 {
		n.outbox.Send(&wire.Heads{IDs: heads})
	}
	return len(progress.Entries)+len(routes.Entries)+len(heads) > 0
}

// headsPerAdvertisement trades bytes against the time to find a fork that
// neither a pointer nor a previous hash reveals: with 300 busy creators, each
// link compares a creator's head every 7.5 seconds, in a phase of its own.
const headsPerAdvertisement = 4

func (n *Neighbor) selectHeads(store Store) (heads []block.ID) {
	for n.unsentHeadCount > 0 && len(heads) < headsPerAdvertisement {
		n.headPosition = (n.headPosition + 1) % len(n.routes)
		route, creator := &n.routes[n.headPosition], &n.table.creators[n.headPosition]
		if route.sentSequence > route.sentHeadSequence {
			route.sentHeadSequence = route.sentSequence
			heads = append(heads, store.Head(creator.id))
			n.unsentHeadCount--
		}
	}
	return heads
}
