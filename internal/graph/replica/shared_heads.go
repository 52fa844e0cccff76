package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
)

// sharedHeadsLifetime lets any number of watches share one call on the loop.
const sharedHeadsLifetime = 20 * time.Millisecond

type sharedHeadsCache struct {
	// mutex is held by the caller that updates heads, and guards listedAt.
	mutex    sync.Mutex
	listedAt time.Time
	heads    atomic.Pointer[block.Frontier]
}

// ListSharedHeads returns, for each creator without forks, the last durable block that a sibling has advertised too.
// Each node's blocks are causally closed, and so are these. The caller must still wait for their second holder: an
// advertisement precedes the fsync, and may name another branch. The result can be outdated or empty.
func (r *Replica) ListSharedHeads(ctx context.Context) block.Frontier {
	if r.sharedHeads.mutex.TryLock() {
		r.updateSharedHeads(ctx)
		r.sharedHeads.mutex.Unlock()
	}
	if heads := r.sharedHeads.heads.Load(); heads != nil {
		return slices.Clone(*heads)
	}
	return nil
}

func (r *Replica) updateSharedHeads(ctx context.Context) {
	if r.options.Loop.Now().Sub(r.sharedHeads.listedAt).Abs() < sharedHeadsLifetime {
		return
	}
	result := make(chan map[block.MemberID]uint64, 1)
	r.options.Loop.Post(func() { result <- r.collectSiblingSequences() })
	select {
	case sequences := <-result:
		r.sharedHeads.heads.Store(new(r.limitMainHeads(sequences)))
		r.sharedHeads.listedAt = r.options.Loop.Now()
	case <-ctx.Done():
	}
}

// collectSiblingSequences returns the highest sequence of each creator that a possible second holder has advertised.
func (r *Replica) collectSiblingSequences() map[block.MemberID]uint64 {
	sequences := map[block.MemberID]uint64{}
	siblings, _ := r.links.partition()
	for _, sibling := range siblings {
		if r.secondHolders.isCounted(sibling.link) {
			for creator, sequence := range sibling.neighbor.AdvertisedSequences() {
				sequences[creator] = max(sequences[creator], sequence)
			}
		}
	}
	return sequences
}

// limitMainHeads runs off the loop, since the hash of an old block is read from the disk.
func (r *Replica) limitMainHeads(sequences map[block.MemberID]uint64) (heads block.Frontier) {
	durable := r.options.Store.Durable()
	mainHeads := durable.MainHeads()
	forked := durable.ListForked()
	for _, head := range mainHeads {
		limit := sequences[head.Creator]
		if limit == 0 || slices.Contains(forked, head.Creator) {
			continue
		}
		if limit < head.Sequence {
			hash, err := durable.HashAt(head.Creator, limit)
			if err != nil {
				return nil
			}
			head.Sequence, head.Hash = limit, hash
		}
		heads = append(heads, head)
	}
	return heads
}
