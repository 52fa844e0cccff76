package catchup

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// A range that waits for the archive leaves its pack for the gate, with the ranges that depend on it, and the others are
// stored at once. If the gate cannot take it, as with a fork, the fetch waits. See journal/old-pointers.md.

const (
	// archiveRetryDelay separates the attempts of a fetch that waits for the archive.
	archiveRetryDelay = 20 * time.Millisecond
	// A pack waits at most maxFloorWait for the floor to rise, unless it would leave less than spareSegmentCount segments
	// of free space.
	maxFloorWait, spareSegmentCount = fetchTimeout / 2, 8
)

// ArchiveWaits is the gate's part in a pack that needs the archive.
type ArchiveWaits interface {
	// MayDefer is false while so many creators wait that a pack's joined reads are faster.
	MayDefer() bool
	// IsWaiting reports that the pending ranges of creator wait for the archive.
	IsWaiting(creator block.MemberID) bool
	// MayWait reports whether the gate takes signed.
	MayWait(signed *block.HashedRange) bool
	// ListLimits returns the creators of which the gate takes only a part.
	ListLimits() []wire.Limit
	// DeferRanges admits ranges of a pack like live ones, and reports whether any has entered the gate.
	DeferRanges(source *Source, ranges []*block.HashedRange) (isAdmitted bool)
}

// defersReads reports whether the gate reads the archived targets of the next pack. In a backlog nearly every block
// depends on some of them, so they are read together, unless a flood is known to be among them.
func (c *fetch) defersReads(backlog *routing.Backlog, waits ArchiveWaits) bool {
	isLive := !backlog.IsLiveSuspended() || c.isTailing && !backlog.HasBacklog()
	return waits.MayDefer() && (isLive || len(waits.ListLimits()) > 0)
}

// deferWaitingRanges reports whether it has removed any from received.
func (f *Fetcher) deferWaitingRanges(source *Source, received *receivedPack, now time.Time) bool {
	current, waits := source.fetch, f.options.ArchiveWaits
	if !waits.MayDefer() {
		return false
	}
	mayWait := func(signed *block.HashedRange) bool { return received.defersReads && waits.MayWait(signed) }
	removed := received.verified.RemoveWaitingRanges(f.getLoopView(), mayWait, waits.IsWaiting)
	if len(removed) == 0 {
		return false
	}
	received.isDivided, current.digest = true, source.fetchedDigest // The gate drops the barred members' ranges.
	if waits.DeferRanges(source, removed) {
		f.recordProgress(source, now)
	}
	return true
}

// awaitArchive suspends the fetch if err is the archive's, and reports whether it has. fetchTimeout bounds the attempts.
func (c *fetch) awaitArchive(err error, now time.Time) bool {
	if !errors.Is(err, blockstore.ErrArchiveUnavailable) {
		return false
	}
	c.missedAt = now
	return true
}

func (c *fetch) isAwaitingArchive(now time.Time) bool {
	return now.Sub(c.missedAt).Abs() < archiveRetryDelay
}

// hasOutdatedLimit reports that a pack may have failed to close only because the request has left out blocks that no
// longer wait. A new request brings them faster than a walk through ancestors.
func (c *fetch) hasOutdatedLimit(waits ArchiveWaits) bool {
	return slices.ContainsFunc(c.archiveLimits, func(limit wire.Limit) bool {
		return !waits.MayDefer() || !waits.IsWaiting(limit.Creator)
	})
}

// outrunsArchive reports that the log exceeds its window, and that the disk has no room for the rest of a backlog. Packs
// then wait for the floor to rise, since a full disk would stop appends too. A backlog that fits is stored at full speed.
func (o *FetcherOptions) outrunsArchive(source *Source, now time.Time) bool {
	if !o.Store.ExceedsWindow() {
		return false
	}
	// The floor itself can need the next pack, since the archive has the writer's groups in the writer's order.
	if now.Sub(source.fetch.progressAt).Abs() >= maxFloorWait &&
		o.Space.HasSurplus(spareSegmentCount*o.Store.GetSegmentBytes()+int64(o.Host.Roster().Settings().MaxGroupBytes)) {
		return false
	}
	lead := min(source.neighbor.Lead(), math.MaxInt64/expectedBlockBytes)
	return lead >= routing.MaxLiveGapPerCreator && !o.Space.HasSurplus(int64(lead)*expectedBlockBytes)
}
