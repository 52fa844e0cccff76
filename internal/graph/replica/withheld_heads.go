package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// offerInterval separates the offers that a node takes from all its peers. Each can cause a query to every peer.
const offerInterval = time.Second

// offerLink is one link's exchange of withheld heads. Each side has at most one unanswered offer.
type offerLink struct {
	// received is the peer's unanswered offer, which arrived at receivedAt, or nil.
	received   []block.ID
	receivedAt time.Time
	// peerDigest is the peer's BarredDigest in its last message.
	peerDigest       block.Hash
	isAwaitingAnswer bool
	// nextIndex is where the next offer starts in the list of withheld heads.
	nextIndex int
}

func (r *Replica) handleWithheldHeads(sender *connection, message *wire.WithheldHeads) {
	state := &sender.offers
	state.peerDigest = message.BarredDigest
	if len(message.IDs) == 0 {
		state.isAwaitingAnswer = false
	} else if state.received == nil {
		state.received, state.receivedAt = message.IDs, r.options.Loop.Now()
	}
}

// exchangeWithheldHeads brings to the peers the barred members' blocks that no tip does, and takes theirs.
func (r *Replica) exchangeWithheldHeads(now time.Time) {
	r.quotas.SetFrontierHeadCount(r.tips.countFrontierHeads())
	withheld := r.tips.listWithheldHeads()
	var offerers []*connection
	for _, open := range r.links.open {
		if open.neighbor.IsSibling() || !open.mayReceive() {
			continue
		}
		r.sendOffer(open, withheld)
		if open.offers.received != nil {
			offerers = append(offerers, open)
		}
	}
	if len(offerers) == 0 || now.Sub(r.offerTakenAt).Abs() < offerInterval || r.isIngestPaused() ||
		r.quotas.IsFrontierFull() {
		return
	}
	slices.SortStableFunc(offerers, func(a, b *connection) int { return a.offers.receivedAt.Compare(b.offers.receivedAt) })
	for _, offerer := range offerers {
		if r.takeOffer(offerer, now) {
			return
		}
	}
}

// sendOffer goes through withheld again and again, until the peer holds the same blocks.
func (r *Replica) sendOffer(peer *connection, withheld []block.ID) {
	state := &peer.offers
	if len(withheld) == 0 || state.isAwaitingAnswer || state.peerDigest == r.barred.digest {
		return
	}
	if state.nextIndex >= len(withheld) {
		state.nextIndex = 0
	}
	end := min(state.nextIndex+wire.MaxAncestorRequestCount, len(withheld))
	peer.Send(&wire.WithheldHeads{BarredDigest: r.barred.digest, IDs: withheld[state.nextIndex:end]})
	state.nextIndex, state.isAwaitingAnswer = end, true
}

// takeOffer answers the peer's offer, unless its fetch must wait. It reports whether it has started one.
func (r *Replica) takeOffer(peer *connection, now time.Time) (isStarted bool) {
	state := &peer.offers
	if state.peerDigest != r.barred.digest {
		heads := slices.DeleteFunc(
			slices.Clone(state.received),
			func(head block.ID) bool { return !r.IsBarred(head.Creator) },
		)
		if isStarted = r.fetcher.FetchOffered(peer.source, heads, now); !isStarted {
			return false
		}
		r.offerTakenAt = now
	}
	state.received = nil
	peer.Send(&wire.WithheldHeads{BarredDigest: r.barred.digest})
	return isStarted
}
