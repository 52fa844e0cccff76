package routing

import (
	"slices"
	"time"
)

// inflowRatio is how much faster than the mesh's rate packs must bring new blocks to prove a backlog.
const inflowRatio = 1.5

// A creator counts for one of inflowSharesPerGap shares of the live gap per loadInterval, so a flood proves no backlog.
const inflowSharesPerGap = 8

// packInflow is a leaky bucket of the new blocks that packs have brought. A peer can advertise any lead, but it can
// fill the bucket only if the node really is behind. See journal/catch-up-modes.md.
type packInflow struct {
	blockCount float64
	updatedAt  time.Time
}

// RecordPackedBlocks reports that a pack from source adds blockCount blocks of a creator. A chain that no
// subscription could deliver does not count, so its packs delay no other creator.
func (b *Backlog) RecordPackedBlocks(source *Neighbor, index, blockCount int, now time.Time) {
	creator, gap := &b.table.creators[index], b.table.Traffic.getLiveGap()
	if source.routes[index].held > creator.committed+MaxLiveGapPerCreator {
		return
	}
	count := min(uint64(blockCount), max(gap/inflowSharesPerGap, creator.inflowCount)-creator.inflowCount)
	creator.inflowCount += count
	b.inflow = packInflow{min(b.getInflow(now)+float64(count), 2*float64(gap)), now}
}

func (b *Backlog) getInflow(now time.Time) float64 {
	drainRate := inflowRatio * float64(b.table.Traffic.getLiveGap()) / liveGapPeriod.Seconds()
	return max(b.inflow.blockCount-drainRate*now.Sub(b.inflow.updatedAt).Abs().Seconds(), 0)
}

// IsReceivingBacklog reports that packs bring new blocks faster than the mesh produces them, and that more are
// advertised. Subscriptions would take the same blocks from neighbors that are catching up too.
func (b *Backlog) IsReceivingBacklog(now time.Time) bool {
	gap := b.table.Traffic.getLiveGap()
	// A short backlog ends sooner than a suspension, which delays every other creator.
	minLead := 2 * gap
	if b.isLiveSuspended {
		minLead = gap / 2
	}
	return b.getInflow(now) > float64(gap/4) &&
		slices.ContainsFunc(b.table.neighbors, func(neighbor *Neighbor) bool { return neighbor.totalLead > minLead })
}
