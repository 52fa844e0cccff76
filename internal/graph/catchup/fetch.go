package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// The window starts at the size of the gap, within these bounds, and grows with each pack that holds new blocks. A
	// busy source needs up to a second to answer credit, so a window that starts small lags behind the live traffic.
	// See journal/busy-sources.md.
	minInitialWindowBytes = 1 << 20
	maxInitialWindowBytes = 8 << 20
	// Siblings can start on a backlog at once, and a source sends all that it has credit for, also after a
	// cancellation. So the window beyond minInitialWindowBytes is withheld until all but one have yielded.
	yieldPeriod = 100 * time.Millisecond
	// expectedBlockBytes is the size in a pack of a block with a few references.
	expectedBlockBytes = 64
	minWindowBytes     = 64 << 10
	// While packs queue up on the link, the window shrinks to what arrives in twice windowPeriod plus a round trip.
	// More would delay the cluster's traffic and outlast a cancellation.
	windowPeriod = 200 * time.Millisecond
	// packsPerWindow keeps the source building, the link sending and the node verifying at once.
	packsPerWindow = 3
	// A pack is passed on only once it is complete, so on congested links its size is a sibling's lag.
	congestedPacksPerWindow = 8
	// slowNodePackBytes is a second of the peak load.
	slowNodePackBytes = 5 << 19
	// A starved node pauses for a part of the time that a fetch has taken, up to maxStarvedPause. Fetches back to back
	// would shrink until their signatures fill its CPU time, and its siblings' too, where the packs would queue up.
	fetchTimePerPause, maxStarvedPause = 2, 250 * time.Millisecond
	// A node with one job is bound by its CPU. With more, the window must cover
	// their rate over the round trip and the steps of both loops.
	windowBytesPerJob = 20 << 20
	maxWindowBytes    = 2 * windowBytesPerJob

	// MaxUnsyncedBytes is how far the store's writes may run ahead of fsync
	// before the node stops taking blocks.
	MaxUnsyncedBytes = 128 << 20

	// minBusyDuration is how long a pack must have waited for the node to count as busy.
	// A source could otherwise keep the others waiting with a trickle of small packs.
	minBusyDuration = 20 * time.Millisecond

	// fetchTimeout ends a fetch that has been idle for this long.
	fetchTimeout = 8 * time.Second
)

// fetch is the state of one request at the requester.
type fetch struct {
	id               uint64
	isOutsideBacklog bool
	isTailing        bool
	isHedge          bool       // it started because another fetch delivered too little
	digest           block.Hash // the source's BarredDigest at the request
	progressAt       time.Time
	queuedAt         time.Time // when a pack last waited for verification or commit
	window, credit   int64
	// withheldCredit is the part of window that the source gets at releaseAt.
	withheldCredit int64
	releaseAt      time.Time
	packs          []*receivedPack
	startedCount   int // how many of packs have been given to unverified
	unverified     verificationQueue
	resolution     *resolution // nil unless a pack is being taken apart
	hasRefused     bool        // a pack held ranges that nobody pays for
	// fragments start the next pack, and fragmentCredit is their credit that the source has not got back.
	fragments       [][]byte
	fragmentCredit  int64
	isRepeating     bool      // the last pack had no new block
	trial           *trial    // nil unless the fetch is on trial
	interval        *interval // nil outside the pipeline
	storedPackCount int
	isCommitPosted  bool
	isUseful        bool
	hasEnded        bool
	// missedAt is when a commit last lacked an archived block, and archiveLimits are those of the request.
	missedAt      time.Time
	archiveLimits []wire.Limit
}

func (f *Fetcher) startFetch(source *Source, now time.Time) {
	f.FetchCount++
	f.lastStartAt, source.checkedAt = now, time.Time{}
	lead := source.neighbor.Lead()
	isHedge := source != f.tailed && f.isCoveredByOtherFetch(source, lead)
	window := f.computeInitialWindow(source, isHedge, now)
	var onTrial *trial
	if isHedge && f.needsTrial(source, now) {
		onTrial, window = f.startTrial(now), trialWindowBytes
	}
	source.fetch = &fetch{
		trial:            onTrial,
		id:               f.FetchCount,
		isOutsideBacklog: !source.neighbor.IsSibling() && f.isBacklog(lead),
		isHedge:          isHedge,
		isTailing:        source == f.tailed,
		digest:           source.State.BarredDigest,
		progressAt:       now,
		window:           window,
		credit:           window,
	}
	current := source.fetch
	if current.isOutsideBacklog {
		current.credit = min(window, minInitialWindowBytes)
		current.withheldCredit, current.releaseAt = window-current.credit, now.Add(yieldPeriod)
	}
	f.options.Logger.Debug("fetching packs", "peer", source.link.Peer(), "lead_blocks", lead)
	request := &wire.FetchRequest{FetchID: current.id, Credit: uint64(current.credit), Forked: f.options.Host.ListBarred()}
	if source.neighbor.IsSibling() {
		request.Held = f.listHeld(request.Forked)
		if !slices.Equal(source.requestedBarred, request.Forked) {
			source.requestedBarred, source.fetchedDigest = slices.Clone(request.Forked), block.Hash{}
		}
	} else {
		request.Held, request.IsMainOnly = f.options.Store.Committed().MainHeads(), true
		request.Limits, current.archiveLimits = f.listLimits(source), f.options.ArchiveWaits.ListLimits()
	}
	wire.SendBulk(source.link, f.listWithTail(current, request)...)
	// Each pack has a signature of every creator, so the small ones that the first credit implies would take a slow
	// node several times as long.
	if f.options.Table.OwnDelay.IsReadingLate() {
		wire.SendBulk(
			source.link,
			&wire.FetchCredit{FetchID: current.id, PackBytes: uint64(min(2*window, slowNodePackBytes))},
		)
	}
}

func (f *Fetcher) computeInitialWindow(source *Source, isHedge bool, now time.Time) int64 {
	if f.options.Table.Congestion.IsCongested(now) {
		return minWindowBytes
	}
	// A source that has delivered nothing gets little memory. Beside another fetch, this node's link may be what is slow.
	if isHedge || source.failureCount > 0 {
		return minInitialWindowBytes
	}
	// A sibling's own lead is small while the backlog is still on its way there.
	var largestLead uint64
	for _, other := range f.sources {
		largestLead = max(largestLead, other.neighbor.Lead())
	}
	return max(int64(min(largestLead, maxInitialWindowBytes/expectedBlockBytes))*expectedBlockBytes, minInitialWindowBytes)
}

// listHeld returns the frontier and, for each forked creator, ancestors at
// doubling distances, so that a sibling on another branch resends little of the
// common prefix. Main branches come first, in case the list must be cut.
func (f *Fetcher) listHeld(forked []block.MemberID) []block.ID {
	view := f.getLoopView()
	var held, branches []block.ID
	for _, id := range view.Frontier() {
		if id == view.Head(id.Creator) {
			held = append(held, id)
		} else {
			branches = append(branches, id)
		}
	}
	for _, creator := range forked {
		head := view.Head(creator).Sequence
		for distance := uint64(1); distance < head; distance *= 2 {
			if hash, err := view.HashAt(creator, head-distance); err == nil {
				held = append(held, block.ID{Creator: creator, Sequence: head - distance, Hash: hash})
			}
		}
	}
	held = append(held, branches...)
	return held[:min(len(held), wire.MaxHeldCount)]
}

// HandlePack queues a pack. An error means that the source has exceeded its credit.
func (f *Fetcher) HandlePack(source *Source, message *wire.Pack, now time.Time) error {
	current := source.fetch
	if current == nil || current.id != message.FetchID {
		return nil
	}
	if current.credit <= 0 {
		return fmt.Errorf("pack of %d bytes sent with a credit of %d", len(message.Data), current.credit)
	}
	current.credit -= computePackCredit(len(message.Data))
	current.packs = append(current.packs, current.completePack(message.Data))
	if current.isTailing {
		f.advanceFetch(source, now) // A tailing node seldom ticks.
	}
	return nil
}

// HandleEnd records that the source has sent its last pack.
func (s *Source) HandleEnd(message *wire.FetchEnd) {
	if s.fetch != nil && s.fetch.id == message.FetchID {
		s.fetch.hasEnded = true
		if message.IsIncomplete {
			s.fetch.digest = s.fetchedDigest // No lead shows what is missing of the barred members.
		}
	}
}

// advanceFetch commits verified packs in order, and verifies the next ones off the loop.
func (f *Fetcher) advanceFetch(source *Source, now time.Time) {
	current := source.fetch
	if current.isWaiting() {
		return
	}
	isOutside := !source.neighbor.IsSibling()
	current.isOutsideBacklog = current.isOutsideBacklog || isOutside && f.options.Table.Backlog.IsLiveSuspended()
	isOverdrawn := f.isOverdrawn(source)
	for index := len(current.packs) - 1; index >= 0 && current.packs[index].seenAt.IsZero(); index-- {
		current.packs[index].seenAt = now
	}
	if len(current.packs) > 0 && now.Sub(current.packs[0].seenAt) >= minBusyDuration &&
		current.resolution == nil && !isOverdrawn && current.missedAt.Before(current.packs[0].seenAt) {
		current.queuedAt = now
	}
	// Each job has one pack waiting. More would only pile up in decoded form. On a slow node, even that one would take
	// half of the core from the commit of its predecessor.
	startLimit := 2 * f.options.JobLimit
	if f.options.Table.OwnDelay.IsReadingLate() {
		startLimit--
	}
	for ; current.startedCount < min(len(current.packs), startLimit); current.startedCount++ {
		f.startVerification(source, current.packs[current.startedCount])
	}
	// One commit per turn of the loop lets steps, and so credit and relayed packs, pass between them.
	if !current.isCommitPosted && current.hasWork(now) && !isOverdrawn &&
		f.options.Store.UnsyncedBytes() < MaxUnsyncedBytes && !f.options.outrunsArchive(source, now) {
		current.isCommitPosted = true
		f.options.Loop.Post(func() {
			current.isCommitPosted = false
			if source.fetch == current {
				f.commitNext(source, f.options.Loop.Now())
			}
		})
	}
	f.returnFragmentCredit(source)
	if current.withheldCredit > 0 && !now.Before(current.releaseAt) && !f.mustYield(current) {
		f.grantCredit(source, current.withheldCredit)
		current.withheldCredit = 0
	}
	switch {
	case current.hasEnded && len(current.packs) == 0 && current.resolution == nil:
		source.fetchedDigest, source.refusedCreators = current.digest, nil
		f.endFetch(source, now)
	case source.getIdleTime(now) > fetchTimeout, !f.advanceTrial(source, now), f.mustYield(current),
		!current.isHedge && !current.isTailing && f.isAcrossChain(source):
		f.endFetch(source, now)
	}
}

// hasWork reports whether commitNext can proceed.
func (c *fetch) hasWork(now time.Time) bool {
	if c.isAwaitingArchive(now) {
		return false
	}
	if c.resolution != nil {
		return !c.resolution.isAwaitingReply
	}
	return len(c.packs) > 0 && c.packs[0].isDone
}

func (f *Fetcher) commitNext(source *Source, now time.Time) {
	current, commit := source.fetch, f.commitFirstPack
	storedCount := current.storedPackCount
	if current.resolution != nil {
		commit = f.advanceResolution
	}
	mayContinue := commit(source, now)
	if current.storedPackCount == storedCount {
		f.budget.ChargeSince(source.link.Peer().Member, now)
	}
	if mayContinue {
		f.advanceFetch(source, now)
	} else {
		f.endFetch(source, now)
	}
}

// commitFirstPack reports whether the fetch should continue.
func (f *Fetcher) commitFirstPack(source *Source, now time.Time) bool {
	current := source.fetch
	received := current.packs[0]
	if received.err != nil {
		return f.checkPackError(source, received.err)
	}
	group, err := f.closePack(source, received)
	if err != nil && !errors.Is(err, pack.ErrInvalid) && f.deferWaitingRanges(source, received, now) {
		group, err = f.closePack(source, received)
	}
	if current.awaitArchive(err, now) {
		return true
	}
	current.packs[0], current.packs = nil, current.packs[1:]
	current.startedCount--
	f.options.Host.RecordPack(received.verified.Ranges())
	if !source.neighbor.IsSibling() && errors.Is(err, pack.ErrNotClosed) &&
		!current.hasOutdatedLimit(f.options.ArchiveWaits) {
		f.startResolution(source, received)
		return true
	}
	if err == nil && len(group) > 0 {
		var relayable []byte
		// A slow node spares its memory: the third node takes the pack from the same sibling.
		isPassedOn := !source.neighbor.IsSibling() || !f.options.Table.OwnDelay.IsReadingLate() || f.needsChain()
		if isPassedOn && !received.isDivided && slices.Equal(group, received.verified.Ranges()) && f.hasBacklog() {
			relayable = received.data
		}
		for _, signed := range group {
			if creator, isKnown := f.options.Table.FindCreator(signed.Creator); isKnown {
				f.options.Table.Backlog.RecordPackedBlocks(source.neighbor, creator, signed.Count, now)
			}
		}
		if current.isTailing {
			f.recordStages(source, group, received.seenAt)
		}
		err = f.options.Host.CommitPack(source.link.Peer(), group, relayable)
	}
	if !f.checkPackError(source, err) {
		return false
	}

	credit := received.credit
	if current.isRepeating = len(group) == 0; !current.isRepeating {
		credit += max(f.computeWindow(source, computePackCredit(len(received.data)), now)-current.window, -credit)
		current.window += credit - received.credit
		current.storedPackCount++
		f.recordProgress(source, now)
	} else if !current.isTailing && f.isOtherSourceDelivering(source) {
		return false // a concurrent fetch is ahead of this one
	}
	if !current.hasEnded {
		wire.Send(source.link, f.listWithTail(current, f.addCredit(source, credit))...)
	}
	return true
}

func (f *Fetcher) closePack(source *Source, received *receivedPack) ([]*block.HashedRange, error) {
	// A node stores whatever a sibling holds, because clients move between them with their cursors.
	return received.verified.CloseIfAdmitted(f.getLoopView(), func(group []*block.HashedRange) bool {
		return source.neighbor.IsSibling() || f.fitsOneBatch(group) && f.options.Quotas.NewPlan().Add(group, nil)
	})
}

func (f *Fetcher) recordProgress(source *Source, now time.Time) {
	if source.fetch.isUseful, source.fetch.progressAt = true, now; source == f.tailed {
		f.tailedAt = now
	}
}

// fitsOneBatch reports whether a pack may be stored as one group. A resolution divides the others.
func (f *Fetcher) fitsOneBatch(group []*block.HashedRange) bool {
	blockCount := 0
	for _, signed := range group {
		blockCount += signed.Count
	}
	return blockCount <= pack.ComputeMaxBlockCount(f.options.Host.Roster().Settings().MaxGroupBytes)
}

// checkPackError closes the link if err is the source's fault, and reports whether err is nil.
func (f *Fetcher) checkPackError(source *Source, err error) bool {
	if errors.Is(err, pack.ErrInvalid) {
		source.link.Close(err)
	} else if err != nil {
		f.options.Logger.Info("a pack does not close", "peer", source.link.Peer(), "error", err)
	}
	return err == nil
}

func (f *Fetcher) grantCredit(source *Source, credit int64) {
	if !source.fetch.hasEnded {
		wire.Send(source.link, f.addCredit(source, credit))
	}
}

// addCredit returns the message that tells the source.
func (f *Fetcher) addCredit(source *Source, credit int64) *wire.FetchCredit {
	current := source.fetch
	current.credit += credit
	packCount := int64(packsPerWindow)
	if f.options.Table.Congestion.IsCongested(f.options.Loop.Now()) {
		packCount = congestedPacksPerWindow
	}
	packBytes := current.window / packCount
	if f.options.Table.OwnDelay.IsReadingLate() {
		packBytes = max(current.window/2, min(2*current.window, slowNodePackBytes))
	}
	return &wire.FetchCredit{
		FetchID: current.id, Credit: uint64(credit), PackBytes: uint64(packBytes),
		IsRenewal: source.neighbor.Lead() >= backlogBlockCount,
	}
}

// computeWindow returns the window after a useful pack of packBytes.
func (f *Fetcher) computeWindow(source *Source, packBytes int64, now time.Time) int64 {
	current := source.fetch
	limit := min(int64(f.options.JobLimit)*windowBytesPerJob, maxWindowBytes)
	if f.options.Table.OwnDelay.IsReadingLate() {
		limit = maxInitialWindowBytes // Further packs would only wait, in memory that is slow to touch.
	}
	// A low rate without a queue is a busy source's, and smaller packs would lower it further.
	if source.neighbor.GetBulkDelay() <= routing.MaxQueueDelay/2 {
		return min(current.window+packBytes, limit)
	}
	period := windowPeriod + source.link.RoundTrip()
	elapsed := max(now.Sub(current.progressAt), 0)
	remaining := float64(current.window) * period.Seconds() / (period + elapsed).Seconds()
	gain := float64(2*packBytes) * period.Seconds() / (period + elapsed).Seconds()
	return min(max(int64(remaining+gain), minWindowBytes), limit)
}

func (f *Fetcher) isOtherSourceDelivering(source *Source) bool {
	return slices.ContainsFunc(f.sources, func(other *Source) bool { return other != source && other.isDelivering() })
}

func (s *Source) isDelivering() bool { return s.fetch != nil && s.fetch.isUseful }

// mustYield settles which of two siblings fetches a backlog from outside: the one that is a backlog ahead, or else
// the lower node index. A node that waited for a sibling behind it would stand still until that had passed it.
func (f *Fetcher) mustYield(current *fetch) bool {
	return current.isOutsideBacklog && slices.ContainsFunc(f.sources, func(sibling *Source) bool {
		if !sibling.isFetchingForUs() {
			return false
		}
		return !current.isHedge && sibling.link.Peer().NodeIndex < f.options.Self.NodeIndex ||
			sibling.neighbor.Lead() >= backlogBlockCount
	})
}

// isFetchingForUs reports that the source is a sibling whose next packs from outside are new to this node too.
func (s *Source) isFetchingForUs() bool {
	return s.neighbor.IsSibling() && s.State.IsFetchingBacklog && s.neighbor.Deficit() < backlogBlockCount
}

func (f *Fetcher) endFetch(source *Source, now time.Time) {
	current := source.fetch
	f.leavePipeline(source, now)
	source.cancelFetch()
	if current.isOutsideBacklog && current.isUseful && current.hasEnded && f.options.Table.Backlog.IsStarved() {
		f.pausedUntil = now.Add(min(now.Sub(f.lastStartAt).Abs()/fetchTimePerPause, maxStarvedPause))
	}
	if current.isUseful && (current.hasEnded || current.hasRefused) {
		source.failureCount = 0
		return
	}
	source.retryAt = now.Add(min(initialRetryDelay<<min(source.failureCount, 8), maxRetryDelay))
	source.failureCount++
}

func (s *Source) cancelFetch() {
	if current := s.fetch; !current.hasEnded {
		s.staleCredit = min(s.staleCredit+max(current.credit, 0), maxInitialWindowBytes)
		wire.Send(s.link, &wire.FetchCancel{FetchID: current.id})
	}
	s.dropFetch()
}

func (s *Source) dropFetch() {
	if s.fetch != nil {
		s.fetch.unverified.discardPacks()
		s.fetch = nil
	}
}
