package catchup

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/ancestry"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/graph/timebudget"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

const (
	// backlogBlockCount is the lead from which siblings coordinate, so that the
	// blocks enter the organization once.
	backlogBlockCount = 2 * routing.MaxLiveGap
	// longBacklogBlockCount is the lead from which the transfer takes far longer than a pack's way through a sibling.
	longBacklogBlockCount = 1_500_000
	// A source waits for another fetch only while what it has advertised arrives: a
	// quarter of it in each period, or faster than both minBlocksPerSecond and the mesh's rate. Otherwise it is
	// fetched from as well, so a source that trickles, or is saturated, cannot hold up another.
	minBlocksPerSecond   = 10_000
	smallLeadCheckPeriod = 700 * time.Millisecond
	backlogCheckPeriod   = 1500 * time.Millisecond
	// backlogStagger, times the node index, precedes the fetch of a backlog. Siblings tick together, and would
	// otherwise start in the same tick, before either has heard of the other's fetch.
	backlogStagger = 40 * time.Millisecond
	// hedgeInterval separates the starts of concurrent fetches.
	hedgeInterval = 300 * time.Millisecond
	// busyHedgeInterval applies while packs wait for this node's own CPU. It is
	// finite, so that a source cannot exclude the others by flooding.
	busyHedgeInterval = 5 * time.Second

	// importerDelay precedes the first fetch from a member that has spent its branches. Its packs probably start with
	// blocks that are refused, so a returning node tries the other neighbors first.
	importerDelay = time.Second

	initialRetryDelay = 200 * time.Millisecond
	maxRetryDelay     = 3200 * time.Millisecond

	// The refunds are several times what the resolution of an honest range takes.
	refundPerStoredByte, refundPerStoredRange = 250 * time.Nanosecond, 200 * time.Microsecond
)

// fetchTimeLimits applies to the loop's work on a member's packs and ancestors, other than storing a closed pack.
// Its burst is long, because an honest walk through ancestors stores nothing until it has reached their start.
var fetchTimeLimits = timebudget.Limits{Name: "fetches", Burst: 4 * time.Second, Divisor: 5}

// Host is what a Fetcher needs from the replica.
type Host interface {
	Roster() *roster.Roster
	// ListBarred returns the convicted and revoked members.
	ListBarred() []block.MemberID
	// BarredDigest summarizes the heads of the barred members.
	BarredDigest() block.Hash
	// IsPublishing reports that the node leads its organization's own chain.
	IsPublishing() bool
	// HasFasterSibling reports that the node is slow, and a sibling is not.
	HasFasterSibling() bool
	// RecordPack reports a verified pack, whether or not it is new.
	RecordPack(ranges []*block.HashedRange)
	// DetectForks convicts the creators of ranges that are not stored and contradict the store.
	DetectForks(ranges []*block.HashedRange)
	// CommitPack appends a closed group. Unless it is nil,
	// relayable is a pack of a backlog that encodes exactly the group.
	CommitPack(source network.Peer, group []*block.HashedRange, relayable []byte) error
}

// FetcherOptions configures a Fetcher.
type FetcherOptions struct {
	Loop         eventloop.Loop
	Store        *blockstore.Store
	Verifier     block.Verifier
	Host         Host
	Table        *routing.Table
	Quotas       *quota.Ledger
	ArchiveWaits ArchiveWaits
	// FindExemptBlocks calls done later, on the loop, with whether a quorum of peers holds each candidate.
	FindExemptBlocks func(candidates []ancestry.Candidate, done func(areExempt []bool))
	Self             network.Peer
	// Space may be nil.
	Space *diskspace.Budget
	// JobLimit is the number of packs of one fetch that are verified at once.
	JobLimit int
	Logger   *slog.Logger
	// Stages may be nil.
	Stages *stagetrace.Recorder
}

// Source is a neighbor that packs can be fetched from.
type Source struct {
	// State is the neighbor's last State message.
	State wire.State

	link     network.Link
	neighbor *routing.Neighbor
	fetch    *fetch
	// fetchedDigest is the State.BarredDigest that the last complete fetch covered.
	fetchedDigest block.Hash
	// requestedBarred is FetchRequest.Forked of the last request. A source skips the others' blocks by their sequence.
	requestedBarred []block.MemberID
	// refusedCreators had ranges in the source's packs that nobody paid for. They are left
	// out until a fetch completes, or they would precede the other blocks in every fetch.
	refusedCreators []block.MemberID
	failureCount    int
	retryAt         time.Time
	// fragmentCount counts the fragments that are progress, and fragmentAt is the time of the last.
	fragmentCount uint64
	fragmentAt    time.Time
	// intervalDuration is how long its last fetch was the first of the pipeline, or the maximum if that ended before its boundary.
	intervalDuration time.Duration
	// staleCredit is what the source may still send for fetches that have ended.
	staleCredit int64
	// While the source waits for another fetch, target is a frontier that it has advertised. missingCount
	// blocks of that were missing at checkedAt, which is zero unless it is waiting.
	target       routing.Frontier
	missingCount uint64
	checkedAt    time.Time
}

// Fetcher decides when to fetch and from whom. It is not safe for concurrent use.
type Fetcher struct {
	options FetcherOptions
	budget  *timebudget.Budget
	sources []*Source
	// pipeline has the sources of consecutive intervals of a backlog.
	pipeline []*Source
	// tailed and tailInterval are the arguments of Tail. tailedAt is when that source was chosen, or last delivered.
	tailedAt      time.Time
	tailed        *Source
	tailInterval  time.Duration
	lastStartAt   time.Time
	pausedUntil   time.Time
	lastTrialAt   time.Time
	trialInterval time.Duration
	// deferredAt is since when the node has left a backlog to its siblings, or zero.
	deferredAt time.Time
	// FetchCount counts the fetches started; it is also the last fetch's ID.
	FetchCount uint64
	// IntervalCount counts those that have started behind another.
	IntervalCount int
}

// NewFetcher returns a fetcher without sources.
func NewFetcher(options FetcherOptions) *Fetcher {
	getTime := func() time.Time { return options.Loop.Now() }
	budget := timebudget.New(fetchTimeLimits, options.Self.Member, getTime, options.Logger)
	return &Fetcher{options: options, budget: budget}
}

func (f *Fetcher) isOverdrawn(source *Source) bool {
	return f.budget.IsOverdrawn(source.link.Peer().Member)
}

// getLoopView returns the committed view for work on the loop.
func (f *Fetcher) getLoopView() blockstore.View {
	return f.options.Store.Committed().WithArchiveBudget()
}

// AddSource adds the neighbor behind a new link.
func (f *Fetcher) AddSource(link network.Link, neighbor *routing.Neighbor) *Source {
	source := &Source{link: link, neighbor: neighbor}
	if !neighbor.IsSibling() && f.options.Quotas.HasSpentBranches(link.Peer().Member) {
		source.retryAt = f.options.Loop.Now().Add(importerDelay)
	}
	f.sources = append(f.sources, source)
	return source
}

// RemoveSource removes the source of a closed link.
func (f *Fetcher) RemoveSource(source *Source) {
	f.leavePipeline(source, f.options.Loop.Now())
	source.dropFetch()
	if source == f.tailed {
		f.tailed = nil
	}
	f.sources = slices.DeleteFunc(f.sources, func(other *Source) bool { return other == source })
}

// IsFetchingBacklog reports whether a backlog is being fetched from another organization. That includes a starved
// node's pause, in which a sibling would otherwise start on the same blocks.
func (f *Fetcher) IsFetchingBacklog() bool {
	isPausing := f.options.Table.Backlog.IsStarved() && f.options.Loop.Now().Sub(f.pausedUntil).Abs() < maxStarvedPause
	return isPausing || slices.ContainsFunc(
		f.sources,
		func(source *Source) bool {
			return source.fetch != nil && source.fetch.isOutsideBacklog && source.fetch.trial == nil
		},
	)
}

// FindActiveSource returns the peer of a running fetch. A tailing one counts only during a backlog.
func (f *Fetcher) FindActiveSource() (peer network.Peer, isActive bool) {
	for _, source := range f.sources {
		if source.fetch != nil && !source.fetch.isWaiting() &&
			(!source.fetch.isTailing || f.options.Table.Backlog.HasBacklog()) {
			return source.link.Peer(), true
		}
	}
	return network.Peer{}, false
}

// FindFetchingSibling returns a sibling whose packs from outside are new to this node too.
func (f *Fetcher) FindFetchingSibling() (peer network.Peer, isFetching bool) {
	index := slices.IndexFunc(f.sources, (*Source).isFetchingForUs)
	if index < 0 {
		return network.Peer{}, false
	}
	return f.sources[index].link.Peer(), true
}

// DescribeFetches returns the running fetches of the node and its siblings.
func (f *Fetcher) DescribeFetches() (fetches routing.Fetches) {
	for _, source := range f.sources {
		fetches.IsFetching = fetches.IsFetching || source.fetch != nil
		if source.isFetchingForUs() {
			fetches.IsSiblingFetching = true
			// The packs of a sibling that is behind repeat what this node has taken live.
			fetches.IsSiblingReceiving = fetches.IsSiblingReceiving ||
				source.State.IsReceivingBacklog && source.neighbor.Lead() >= source.neighbor.Deficit()
		}
	}
	return fetches
}

// Advance continues running fetches and starts at most one. It reports whether
// it must be called again soon.
func (f *Fetcher) Advance(now time.Time) (isBusy bool) {
	var ready []*Source
	f.advanceTailing(now)
	for _, source := range f.sources {
		if source.fetch != nil {
			f.advanceFetch(source, now)
			isBusy = true
			continue
		}
		if !f.hasMissingBlocks(source, now) {
			source.checkedAt = time.Time{}
			continue
		}
		isBusy = true
		if !now.Before(source.retryAt) && !now.Before(f.pausedUntil) && !f.isOverdrawn(source) && f.mayFetch(source, now) {
			ready = append(ready, source)
		}
	}
	if len(ready) == 0 {
		f.advancePipeline(now)
		f.deferredAt = time.Time{}
		return isBusy
	}
	best := slices.MinFunc(removeShortLeads(ready), func(a, b *Source) int {
		return cmp.Or(cmp.Compare(a.failureCount, b.failureCount), cmp.Compare(a.computeRank(), b.computeRank()))
	})
	if !f.deferToSiblings(best, now) {
		f.startFetch(best, now)
	}
	return isBusy
}

// hasMissingBlocks reports that source has blocks that no subscription delivers, or is a sibling about to have them.
func (f *Fetcher) hasMissingBlocks(source *Source, now time.Time) bool {
	return f.hasOtherBranches(source) || source.neighbor.IsStalled(now) && source.neighbor.Lead() > 0 ||
		source.isFetchingForUs() && f.options.Table.Backlog.IsStarved()
}

// hasOtherBranches reports that source is a sibling that may hold blocks of barred members which no fetch has covered.
func (f *Fetcher) hasOtherBranches(source *Source) bool {
	digest := source.State.BarredDigest
	return source.neighbor.IsSibling() && digest != f.options.Host.BarredDigest() &&
		(digest != source.fetchedDigest || !slices.Equal(source.requestedBarred, f.options.Host.ListBarred()))
}

// removeShortLeads removes the peers that have far less to offer than others, such as those that are catching up too.
// The standard is the upper quartile, which a few false advertisements do not move.
func removeShortLeads(sources []*Source) []*Source {
	leads := make([]uint64, len(sources))
	for index, source := range sources {
		leads[index] = source.neighbor.Lead()
	}
	slices.Sort(leads)
	minLead := leads[(len(leads)-1)*3/4] / 2
	isShort := func(source *Source) bool { return !source.neighbor.IsSibling() && source.neighbor.Lead() < minLead }
	// Once every long lead has failed, a short one may be the only honest one.
	if slices.ContainsFunc(sources, func(source *Source) bool { return source.failureCount == 0 && !isShort(source) }) {
		return slices.DeleteFunc(sources, isShort)
	}
	return sources
}

// deferToSiblings reports whether the node waits for a sibling to take a backlog into the organization. A slow node
// waits longest, and then the leader, since they have the least CPU time and bandwidth to spare for passing it on.
func (f *Fetcher) deferToSiblings(source *Source, now time.Time) bool {
	if source.neighbor.IsSibling() || f.IsFetchingBacklog() {
		return false
	}
	// A flood arrives as many short backlogs of one chain, and the wait would add up at each hop.
	lead := source.neighbor.Lead()
	if !f.needsChain() {
		lead -= source.neighbor.FindLargestCreatorLead()
	}
	if !f.isBacklog(lead) {
		return false
	}
	if f.deferredAt.IsZero() {
		f.deferredAt = now
	}
	if lead >= backlogBlockCount && f.options.Host.HasFasterSibling() {
		return now.Sub(f.deferredAt).Abs() < 2*hedgeInterval
	}
	if f.options.Host.IsPublishing() {
		return now.Sub(f.deferredAt).Abs() < hedgeInterval
	}
	return now.Sub(f.deferredAt).Abs() < time.Duration(f.options.Self.NodeIndex)*backlogStagger
}

func (f *Fetcher) mayFetch(source *Source, now time.Time) bool {
	lead := source.neighbor.Lead()
	if !f.isCoveredByOtherFetch(source, lead) {
		return true
	}
	return f.isStarved(source, lead, now) && f.mayHedge(now) && (!f.needsTrial(source, now) || f.mayStartTrial(now))
}

// computeRank orders sources that have failed equally often: siblings, then primary links.
func (s *Source) computeRank() int {
	switch {
	case s.neighbor.IsSibling():
		return 0
	case !s.link.IsStandby():
		return 1
	default:
		return 2
	}
}

// mayHedge reports whether a fetch may start beside the running ones. While
// received packs wait for this node, a lead that does not shrink is no source's
// fault, and each further fetch would take CPU from the one that can close it.
// See journal/one-core-machines.md.
func (f *Fetcher) mayHedge(now time.Time) bool {
	busyCount := 0
	for _, source := range f.sources {
		if source.fetch != nil && now.Sub(source.fetch.queuedAt) < hedgeInterval {
			busyCount++
		}
	}
	elapsed := now.Sub(f.lastStartAt)
	return busyCount == 0 && elapsed >= hedgeInterval || busyCount == 1 && elapsed >= busyHedgeInterval
}

// isBacklog reports whether the siblings coordinate the fetch of a lead.
func (f *Fetcher) isBacklog(lead uint64) bool {
	return lead >= backlogBlockCount || f.options.Table.Backlog.IsLiveSuspended()
}

// hasBacklog reports whether some neighbor is ahead by a backlog.
func (f *Fetcher) hasBacklog() bool {
	return slices.ContainsFunc(f.sources, func(source *Source) bool { return f.isBacklog(source.neighbor.Lead()) })
}

// isCoveredByOtherFetch reports whether the source's lead can be expected to
// arrive without a fetch from it.
func (f *Fetcher) isCoveredByOtherFetch(source *Source, lead uint64) bool {
	isCovering := func(other *Source) bool {
		switch {
		case other.fetch == nil:
			return false
		case other.fetch.isTailing:
			return !f.hasOtherBranches(source) // No lead shows whether those arrive.
		case other.neighbor.IsSibling():
			// A sibling that is catching up keeps its response open, even if it has next to nothing to send.
			return !f.isBacklog(lead) || other.isFetchingForUs() || other.neighbor.Lead() > lead/2
		default:
			// A walk through ancestors that has stored nothing holds up another source only briefly.
			if other.fetch.resolution != nil && !other.fetch.isUseful &&
				f.options.Loop.Now().Sub(f.lastStartAt) >= hedgeInterval {
				return false
			}
			// A sibling's few blocks come last in a peer's log, and references to them wait for a second node. A peer
			// also decides how long a walk through ancestors takes.
			return !source.neighbor.IsSibling() || lead >= backlogBlockCount && other.fetch.resolution == nil
		}
	}
	if slices.ContainsFunc(f.sources, isCovering) || f.needsTrial(source, f.options.Loop.Now()) {
		return true
	}
	if !f.isBacklog(lead) {
		return false
	}
	return f.isAcrossChain(source) || slices.ContainsFunc(f.sources, func(sibling *Source) bool {
		switch {
		case !sibling.neighbor.IsSibling() || sibling == source:
			return false
		case source.neighbor.IsSibling():
			return sibling.isFetchingForUs() && !source.State.IsFetchingBacklog && !f.needsChain()
		default:
			return sibling.isFetchingForUs() || sibling.neighbor.Lead() > lead/2
		}
	})
}

// isAcrossChain reports that the source is a sibling whose backlog must come through the other sibling.
func (f *Fetcher) isAcrossChain(source *Source) bool {
	previousIndex := (f.options.Self.NodeIndex + network.NodeCount - 1) % network.NodeCount
	return source.neighbor.IsSibling() && slices.ContainsFunc(f.sources, func(other *Source) bool {
		return other != source && other.neighbor.IsSibling() && other.link.Peer().NodeIndex == previousIndex &&
			(source.State.IsFetchingBacklog || other.State.IsFetchingBacklog) &&
			other.neighbor.Deficit() < backlogBlockCount && f.needsChain()
	})
}

// needsChain reports that a backlog passes from the node that fetches it to the next node index and on to the third,
// so that no node sends it twice. Otherwise both siblings take it from the first, which saves a hop.
func (f *Fetcher) needsChain() bool {
	return f.options.Table.Congestion.IsCongested(f.options.Loop.Now()) ||
		slices.ContainsFunc(f.sources, func(source *Source) bool { return source.neighbor.Lead() >= longBacklogBlockCount })
}

// isStarved reports that too little of the source's target has arrived during its last check period. The target
// is fixed until it is reached, so neither new traffic nor the other creators' blocks hide what is withheld.
func (f *Fetcher) isStarved(source *Source, lead uint64, now time.Time) bool {
	period := smallLeadCheckPeriod
	if f.isBacklog(lead) {
		period = backlogCheckPeriod
	}
	if f.options.Table.Backlog.IsStarved() {
		period *= 2 // One pack can take a whole period at each of two such nodes.
	}
	elapsed := now.Sub(source.checkedAt)
	if !source.checkedAt.IsZero() && elapsed < period {
		return false
	}
	missingCount := f.options.Table.CountMissing(source.target, f.options.Table.Committed)
	minRate := max(minBlocksPerSecond, f.options.Table.Traffic.GetMeshRate())
	expectedCount := min(source.missingCount/4, uint64(elapsed.Seconds()*minRate))
	if source.checkedAt.IsZero() || missingCount == 0 {
		source.target, missingCount = source.neighbor.CopyFrontier(), lead
	} else if missingCount+expectedCount >= source.missingCount {
		return true
	}
	source.missingCount, source.checkedAt = missingCount, now
	return false
}
