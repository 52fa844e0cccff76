package replica

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// FetchTargets fetches by hash the blocks that published own ranges point to and that the node lacks. Their only holder
// in the organization may have lost its disk, and ordinary sync carries no fork and no block beyond its creator's quota.
func (r *Replica) FetchTargets(own []block.Range) {
	r.post(func() {
		if !r.ingester.isPaused() && !r.IsCatchingUp() {
			r.targets.fetchTargets(own)
		}
	})
}

func (f *targetFetcher) fetchTargets(own []block.Range) {
	var ranges []*block.HashedRange
	var targets []block.ID
	for _, signed := range own {
		hashed, err := block.HashRange(signed)
		if err != nil {
			return // Publish has reported it.
		}
		ranges = append(ranges, hashed)
		for _, pointer := range hashed.Pointers() {
			if pointer.ID.Creator != signed.Creator {
				targets = append(targets, pointer.ID)
			}
		}
	}
	missing := f.selectMissing(targets, wire.MaxHolderQueryCount)
	if len(missing) == 0 {
		return
	}
	// A peer is fetched from if it holds a block that no earlier answer has offered. The offer of a block's own
	// creator excludes no other peer, since its ranges get no sponsor.
	isOffered := make([]bool, len(missing))
	f.quorum.AskPeersNow(missing, func(peer block.MemberID, areDurable []bool) {
		union, hasNewBlock := slices.Clone(isOffered), false
		for i, isDurable := range areDurable {
			hasNewBlock = hasNewBlock || isDurable && !isOffered[i]
			union[i] = union[i] || isDurable && missing[i].Creator != peer
		}
		_, peers := f.links.partition()
		index := slices.IndexFunc(peers, func(open *connection) bool {
			return !open.isClosed && open.link.Peer().Member == peer
		})
		if index < 0 || !hasNewBlock {
			return
		}
		if f.fetcher.FetchPast(peers[index].source, ranges, f.loop.Now()) {
			isOffered = union
		}
	})
}

// selectMissing returns the first limit of ids that the store lacks.
func (f *targetFetcher) selectMissing(ids []block.ID, limit int) (missing []block.ID) {
	for _, id := range ids {
		if len(missing) == limit {
			break
		}
		if isHeld, err := f.view.Contains(id); err == nil && !isHeld && !slices.Contains(missing, id) {
			missing = append(missing, id)
		}
	}
	return missing
}
