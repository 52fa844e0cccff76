package routing

import (
	"slices"
	"time"
)

// inflowRatio is how much faster than the mesh's rate packs must bring new blocks to prove a backlog.
const inflowRatio = 1.5

// packInflow is a leaky bucket of the new blocks that packs have brought. A peer can advertise any lead, but it can
// fill the bucket only if the node really is behind. See journal/catch-up-modes.md.
type packInflow struct {
	blockCount float64
	updatedAt  time.Time
}

// RecordPackedBlocks reports that a pack from source adds blockCount blocks of a creator. A chain that no
// subscription could deliver does not count, so its packs delay no other creator.
func (t *Table) RecordPackedBlocks(source *Neighbor, index, blockCount int, now time.Time) {
	if source.routes[index].held <= t.creators[index].committed+MaxLiveGapPerCreator {
		t.load.inflow = packInflow{min(t.getInflow(now)+float64(blockCount), 2*float64(t.getLiveGap())), now}
	}
}

func (t *Table) getInflow(now time.Time) float64 {
	drainRate := inflowRatio * float64(t.getLiveGap()) / liveGapPeriod.Seconds()
	return max(t.load.inflow.blockCount-drainRate*now.Sub(t.load.inflow.updatedAt).Abs().Seconds(), 0)
}

// IsReceivingBacklog reports that packs bring new blocks faster than the mesh produces them, and that more are
// advertised. Subscriptions would take the same blocks from neighbors that are catching up too. A chain that no
// subscription could deliver does not count, or one member's flood would suspend every other creator.
func (t *Table) IsReceivingBacklog(now time.Time) bool {
	gap := t.getLiveGap()
	// A short backlog ends sooner than a suspension, which delays every other creator.
	minLead := 2 * gap
	if t.load.isLiveSuspended {
		minLead = gap / 2
	}
	return t.getInflow(now) > float64(gap/4) &&
		slices.ContainsFunc(t.neighbors, func(neighbor *Neighbor) bool { return neighbor.liveLead > minLead })
}
