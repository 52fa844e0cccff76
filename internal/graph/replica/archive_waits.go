package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// A block that waits for the archive delays only what depends on it. It stays in the gate for as long as the reads
// take, and the node takes its creator's later blocks only as fast as the gate has room, so that they count as no
// backlog. See journal/old-pointers.md.
const (
	// minLimitedWait exceeds the requests for one pointer.
	minLimitedWait = 500 * time.Millisecond
	// Once one in sharedWaitDivisor creators has waited for sharedWaitDuration, the archive delays everybody. For
	// sharedWaitPeriod the node then fetches all blocks in packs, whose reads are joined.
	sharedWaitDivisor  = 3
	sharedWaitDuration = 2 * time.Second
	sharedWaitPeriod   = 10 * time.Second
)

// archiveWaits implements catchup.ArchiveWaits.
type archiveWaits struct {
	ingester *ingester
	// onAdmit follows the ranges of a pack into the gate.
	onAdmit func()

	limits   []wire.Limit
	sharedAt time.Time
}

// update runs with each maintenance, before pending ranges expire.
func (w *archiveWaits) update(now time.Time) {
	gate, table := w.ingester.gate, w.ingester.table
	previous, longWaitCount := w.limits, 0
	w.limits = nil
	for _, wait := range gate.ListArchiveWaits() {
		duration := now.Sub(wait.Since).Abs()
		if duration >= sharedWaitDuration {
			longWaitCount++
		}
		if wait.Creator == w.ingester.self.Member {
			wait.Limit = routing.Unlimited
		}
		if duration >= minLimitedWait || wait.HasBacklog {
			w.limits = append(w.limits, wire.Limit{Creator: wait.Creator, Sequence: wait.Limit})
		}
	}
	if longWaitCount > max(table.Traffic.CountActiveCreators()/sharedWaitDivisor, 1) {
		w.sharedAt = now
	}
	if !w.MayDefer() {
		w.limits = nil
	}
	limits := map[block.MemberID]uint64{}
	for _, limit := range w.limits {
		limits[limit.Creator] = limit.Sequence
		gate.RenewEntries(limit.Creator, now)
	}
	for _, limit := range slices.Concat(previous, w.limits) {
		creator, _ := table.FindCreator(limit.Creator)
		table.SetArchiveLimit(creator, limits[limit.Creator], now)
	}
}

func (w *archiveWaits) ListLimits() []wire.Limit { return w.limits }

func (w *archiveWaits) MayDefer() bool {
	return w.ingester.loop.Now().Sub(w.sharedAt).Abs() >= sharedWaitPeriod
}

func (w *archiveWaits) IsWaiting(creator block.MemberID) bool {
	return w.ingester.gate.IsWaitingForArchive(creator)
}

func (w *archiveWaits) MayWait(signed *block.HashedRange) bool {
	return !w.ingester.needsSponsor(block.ID{Creator: signed.Creator, Sequence: signed.First})
}

func (w *archiveWaits) DeferRanges(source *catchup.Source, ranges []*block.HashedRange) (isAdmitted bool) {
	in, now := w.ingester, w.ingester.loop.Now()
	if in.hasFailed {
		return false
	}
	sender := in.links.open[slices.IndexFunc(in.links.open, func(open *connection) bool { return open.source == source })]
	in.admitStaged(now)
	admittedCount := in.admittedCount
	for _, signed := range ranges {
		if err := in.stageRange(sender, &signed.Range, now); err != nil {
			in.links.reject(sender, err)
		}
	}
	in.admitStaged(now)
	in.drainGate(now)
	w.onAdmit()
	return in.admittedCount > admittedCount
}
