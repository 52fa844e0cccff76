package catchup

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// A long backlog whose source is slower than the node comes from several peers at once. Each is asked where in its own
// log it can stop soon, and the next one starts from that frontier. So every interval is causally closed, whatever the
// orders and range boundaries of the logs. Only the first fetch is verified and stored, while the others fill their
// windows. See journal/parallel-fetch.md.

const (
	// maxPipelineLength fetches hold up to 60 MiB.
	maxPipelineLength = 3
	// minPipelineWindowBytes takes about 30 Mbit/s. On a slower line, the later fetches would delay the first for long.
	minPipelineWindowBytes = 2 << 20
)

// interval is the state of a fetch in the pipeline.
type interval struct {
	// start is the frontier of its request, unless it began as the first. boundary is where it ends, once that is known.
	start, boundary block.Frontier
	// firstSince is when it became the first, or zero.
	firstSince time.Time
}

func (c *fetch) isWaiting() bool { return c.interval != nil && c.interval.firstSince.IsZero() }

// HandleBoundary takes the answer to a wire.FetchCut.
func (s *Source) HandleBoundary(message *wire.FetchBoundary) {
	if c := s.fetch; c != nil && c.id == message.FetchID && c.interval != nil && c.interval.boundary == nil {
		c.interval.boundary = block.NewFrontier(message.Heads)
	}
}

// mayJoinPipeline reports whether source has a backlog, and can end a fetch early.
func (f *Fetcher) mayJoinPipeline(source *Source) bool {
	return !source.neighbor.IsSibling() && source.link.Version() >= protocol.V5 && f.isBacklog(source.neighbor.Lead())
}

// startsPipeline reports that the node waits for a source that is about two segments ahead.
func (f *Fetcher) startsPipeline(source *Source) bool {
	c := source.fetch
	return c != nil && c.storedPackCount > 1 && len(c.packs) == 0 && c.resolution == nil && c.trial == nil &&
		!c.hasEnded && f.mayJoinPipeline(source) &&
		source.neighbor.Lead() >= uint64(2*f.options.Store.GetSegmentBytes()/expectedBlockBytes) &&
		c.window >= minPipelineWindowBytes
}

// advancePipeline cuts the first fetch, or starts one after the last.
func (f *Fetcher) advancePipeline(now time.Time) {
	if len(f.pipeline) == maxPipelineLength || f.options.Table.Congestion.IsCongested(now) {
		return
	}
	if len(f.pipeline) > 0 {
		if last := f.pipeline[len(f.pipeline)-1].fetch.interval; len(last.boundary) > 0 {
			if next := f.selectNextSource(now); next != nil {
				f.startInterval(next, last, now)
			}
		}
	} else if index := slices.IndexFunc(f.sources, f.startsPipeline); index >= 0 && f.selectNextSource(now) != nil {
		first := f.sources[index]
		f.pipeline, first.fetch.interval = []*Source{first}, &interval{firstSince: now}
		wire.SendBulk(first.link, &wire.FetchCut{FetchID: first.fetch.id})
	}
}

// selectNextSource returns nil beside a hedge. It prefers the sources that have delayed the pipeline least.
func (f *Fetcher) selectNextSource(now time.Time) *Source {
	var candidates []*Source
	outsideCount := 0
	for _, source := range f.sources {
		if source.fetch != nil && !source.neighbor.IsSibling() {
			outsideCount++
		} else if f.mayJoinPipeline(source) && source.failureCount == 0 && !now.Before(source.retryAt) &&
			source.intervalDuration < math.MaxInt64 && !f.isOverdrawn(source) {
			candidates = append(candidates, source)
		}
	}
	if len(candidates) == 0 || outsideCount > max(len(f.pipeline), 1) {
		return nil
	}
	return slices.MinFunc(removeShortLeads(candidates), func(a, b *Source) int {
		return cmp.Or(cmp.Compare(a.intervalDuration, b.intervalDuration), cmp.Compare(a.computeRank(), b.computeRank()))
	})
}

// startInterval requests what follows previous.
func (f *Fetcher) startInterval(source *Source, previous *interval, now time.Time) {
	limits, heads := map[block.MemberID]uint64{}, map[block.MemberID]block.ID{}
	request := &wire.FetchRequest{
		Credit: windowBytesPerJob, Forked: f.options.Host.ListBarred(), IsMainOnly: true, Limits: f.listLimits(source),
	}
	for _, limit := range request.Limits {
		limits[limit.Creator] = limit.Sequence
	}
	raise := func(head block.ID) {
		if head.Sequence > heads[head.Creator].Sequence {
			heads[head.Creator] = head
		}
	}
	for _, head := range slices.Concat(f.options.Store.Committed().MainHeads(), previous.start) {
		raise(head)
	}
	for _, head := range previous.boundary {
		_, isMember := f.options.Table.FindCreator(head.Creator)
		if limit, isLimited := limits[head.Creator]; isMember && (!isLimited || head.Sequence <= limit) {
			raise(head)
		}
	}
	for _, head := range heads {
		request.Held = append(request.Held, head)
	}
	f.FetchCount, f.IntervalCount = f.FetchCount+1, f.IntervalCount+1
	request.FetchID, request.Held = f.FetchCount, block.NewFrontier(request.Held)
	source.fetch = &fetch{
		id: request.FetchID, isOutsideBacklog: true, digest: source.State.BarredDigest, progressAt: now,
		window: windowBytesPerJob, credit: windowBytesPerJob, interval: &interval{start: request.Held},
		archiveLimits: f.options.ArchiveWaits.ListLimits(),
	}
	f.pipeline = append(f.pipeline, source)
	f.options.Logger.Debug("fetching a later interval", "peer", source.link.Peer())
	wire.SendBulk(source.link, request)
	wire.SendBulk(source.link, &wire.FetchCut{FetchID: request.FetchID})
}

// leavePipeline precedes the end of source's fetch. The later ones continue only if it has delivered its interval.
func (f *Fetcher) leavePipeline(source *Source, now time.Time) {
	index := slices.Index(f.pipeline, source)
	if index < 0 {
		return
	}
	later := f.pipeline[index+1:]
	if f.pipeline = f.pipeline[:index:index]; index == 0 {
		source.intervalDuration = now.Sub(source.fetch.interval.firstSince).Abs()
	}
	if index == 0 && len(later) > 0 && source.fetch.hasEnded {
		next := later[0].fetch
		// An error of the archive recurs when a pack needs that block.
		if isHeld, err := f.getLoopView().ContainsAll(next.interval.start); isHeld || err != nil {
			f.pipeline, next.interval.firstSince, next.progressAt = later, now, now
			return
		}
		source.intervalDuration = math.MaxInt64
	}
	for _, dropped := range later {
		dropped.cancelFetch()
	}
}
