package replica

import (
	"log/slog"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/routing"
)

// A node that is short of CPU time tails the log of a faster sibling: it takes every block from there in packs, which
// it verifies like any other. It has no subscriptions or subscribers meanwhile, leaves the organization's ticks, and its
// links fall quiet. See journal/tailing.md.
const (
	// A node starts at a sustained delay of tailingDelay, and always stops below a processing delay of minRecoveredDelay.
	tailingDelay, minRecoveredDelay = 25 * time.Millisecond, 6 * time.Millisecond
	// secondTailingDelay applies if a sibling is tailing. Each stall of the third node then delays the organization.
	secondTailingDelay = 35 * time.Millisecond
	// resumedDelay is the least sustained delay of a node that stops. It relapses quickly, and is no sibling's source yet.
	resumedDelay = 20 * time.Millisecond
	// maxSourceLateness is by how much a source's frames may be overdue at the third node.
	maxSourceLateness = 25 * time.Millisecond
	// tailingTickInterval concerns only maintenance and the peers' messages. A pack is handled when it arrives.
	tailingTickInterval = 100 * time.Millisecond
	// The time between two packs is the sustained delay, and at least minRoundInterval.
	minRoundInterval = 15 * time.Millisecond
	// A source is at first slownessFactor times faster than the node. If three slow nodes took turns, all would be later.
	slownessFactor = 2
	// The node's delay does not show whether it could afford ranges again, so it tries. If it relapses within
	// relapsePeriod, it waits twice as long before the next attempt.
	minTailingDuration, maxTailingDuration = 2 * time.Second, 64 * time.Second
	relapsePeriod                          = 10 * time.Second
	// floodRetention spans the start of the next measurement of the creators' rates.
	floodRetention = 2 * time.Second
	// A source that sends nothing for sourceTimeout beyond its rounds is avoided for sourceBackoff.
	sourceTimeout, sourceBackoff = 300 * time.Millisecond, 3 * time.Second
	// lateTickAllowance extends sourceTimeout in a late tick, when packs may wait in the socket. All ticks can be late.
	lateTickAllowance = time.Second
)

// tailer decides whether the node tails a sibling, and which.
type tailer struct {
	logger  *slog.Logger
	links   *linkSet
	pacing  *pacing
	table   *routing.Table
	fetcher *catchup.Fetcher

	// source is nil unless the node is tailing.
	source               *connection
	startedAt, stoppedAt time.Time
	floodSeenAt          time.Time
	minDuration          time.Duration
}

// update runs with each maintenance. mayStart needs blocks that arrive continuously. isPaused means that none is stored.
func (t *tailer) update(mayStart, isPaused bool, tick *tickState, now time.Time) {
	delay, interval, source := t.pacing.sustainedDelay, t.getRoundInterval(), t.source
	timeout := sourceTimeout + 2*interval
	if tick.followsStall() {
		timeout += tick.lateness + lateTickAllowance
	}
	if source != nil && t.fetcher.GetTailIdleTime(now) > timeout+source.link.RoundTrip() {
		source.tailingFailedAt = now
	}
	switch {
	case source == nil && (!t.pacing.isShortOfTime() || !mayStart):
	case t.table.Backlog.HasFlood(): // In the order of a log, all other creators would wait behind it.
		source, t.floodSeenAt = nil, now
	case now.Sub(t.floodSeenAt).Abs() < floodRetention:
	case isPaused || !t.fetcher.MayTail(): // A paused node still takes the own ranges.
		source = nil
	case source == nil:
		if delay >= secondTailingDelay || !slices.ContainsFunc(t.links.open, (*connection).isTailingSibling) {
			source = t.selectSource(delay/slownessFactor, now)
		}
	case t.isStoringBacklog(now):
	case t.pacing.getDelay() < computeRecoveredDelay(source) && now.Sub(t.startedAt).Abs() >= t.minDuration:
		source = nil
	case !source.mayBeTailed(source.getDelayLimit(), now):
		source = t.selectSource(tailingDelay, now)
	}
	if source != t.source {
		t.setSource(source, now)
	}
	if source != nil {
		t.fetcher.Tail(source.source, interval)
	}
}

// isStoringBacklog reports that a change of the source would discard a window of packs.
func (t *tailer) isStoringBacklog(now time.Time) bool {
	return t.table.Backlog.HasBacklog() && t.fetcher.GetTailIdleTime(now) < sourceTimeout
}

func (t *tailer) getRoundInterval() time.Duration {
	return max(t.pacing.sustainedDelay, minRoundInterval)
}

// leaveLateSource follows a sibling's report that the third node is late. While a source stalls, that sibling would
// otherwise be the only holder of new blocks, and no node of the organization could expose them.
func (t *tailer) leaveLateSource(reporter *connection, now time.Time) {
	if t.source != nil && t.source != reporter && reporter.pace.received.HasLateSibling &&
		reporter.mayBeTailed(maxSustainedSample, now) && !t.isStoringBacklog(now) {
		t.source = reporter
		t.fetcher.Tail(reporter.source, t.getRoundInterval())
		t.fetcher.Advance(now)
	}
}

// reportLateSibling tells a tailing sibling when the third node's frames become overdue, and when they resume.
func (s *sender) reportLateSibling(recipient *connection, tick *tickState, now time.Time) {
	if !recipient.neighbor.IsSibling() || tick.followsStall() {
		return
	}
	isLate := recipient.isTailing() && slices.ContainsFunc(s.links.open, func(third *connection) bool {
		return third != recipient && third.neighbor.IsSibling() && !third.isTailing() &&
			third.neighbor.MeasureLateness(now) >= maxSourceLateness
	})
	if isLate != recipient.isToldOfLateSibling {
		recipient.isToldOfLateSibling = isLate
		s.pacing.sendPace(recipient)
	}
}

// followsStall reports that the tick may precede frames which have reached the machine meanwhile.
func (s *tickState) followsStall() bool { return s.lateness >= maxSourceLateness/2 }

// getDelayLimit returns the delay up to which a source is kept.
func (c *connection) getDelayLimit() time.Duration {
	if c.pace.received.HasLateSibling {
		return maxSustainedSample
	}
	return tailingDelay * 3 / 2
}

func (c *connection) isTailingSibling() bool { return c.neighbor.IsSibling() && c.isTailing() }

// computeRecoveredDelay allows for a large network, whose maintenance takes long on a healthy machine too.
func computeRecoveredDelay(source *connection) time.Duration {
	return min(max(source.getReportedDelay()*2, minRecoveredDelay), tailingDelay/2)
}

// hasFasterSibling needs less than isShortOfTime, since a partition leaves a node little to do.
func (t *tailer) hasFasterSibling() bool {
	delay := t.pacing.sustainedDelay
	return delay >= unloadedDelay && slices.ContainsFunc(t.links.open, func(open *connection) bool {
		return open.neighbor.IsSibling() && open.link.Version() >= protocol.V5 && !open.isTailing() &&
			open.getReportedDelay() <= delay/slownessFactor
	})
}

// selectSource returns the sibling that would deliver first, or nil if none has a delay within maxDelay.
func (t *tailer) selectSource(maxDelay time.Duration, now time.Time) (best *connection) {
	estimateTime := func(open *connection) time.Duration { return open.getReportedDelay() + open.link.RoundTrip()/2 }
	for _, open := range t.links.open {
		if open.mayBeTailed(maxDelay, now) && (best == nil || estimateTime(open) < estimateTime(best)) {
			best = open
		}
	}
	return best
}

func (t *tailer) setSource(source *connection, now time.Time) {
	switch {
	case source == nil:
		t.logger.Info("the node takes ranges again", "processing_delay", t.pacing.getDelay())
		t.stoppedAt, t.pacing.sustainedDelay = now, max(t.pacing.sustainedDelay, resumedDelay)
		t.fetcher.Tail(nil, 0)
	case t.source == nil:
		t.logger.Info("the node is short of CPU time, and takes packs from a sibling",
			"processing_delay", t.pacing.getDelay(), "sibling", source.link.Peer().NodeIndex)
		if now.Sub(t.stoppedAt).Abs() >= relapsePeriod {
			t.minDuration = 0
		}
		t.startedAt, t.minDuration = now, min(max(2*t.minDuration, minTailingDuration), maxTailingDuration)
	}
	t.source = source
	t.pacing.isTailing.Store(source != nil)
	t.table.Backlog.SetTailing(source != nil)
	for _, open := range t.links.open {
		open.nextAdvertisement = time.Time{} // The routes change.
	}
}

// mayBeTailed reports that the neighbor is a sibling that is fast enough, and takes blocks from other organizations.
func (c *connection) mayBeTailed(maxDelay time.Duration, now time.Time) bool {
	return c.neighbor.IsSibling() && !c.isClosed && c.link.Version() >= protocol.V5 && !c.isTailing() &&
		c.getReportedDelay() <= maxDelay && now.Sub(c.tailingFailedAt).Abs() >= sourceBackoff &&
		(c.source.State.IsFetchingBacklog || c.neighbor.HasRoute())
}

// isTailing reports that the neighbor tails one of its siblings.
func (c *connection) isTailing() bool { return c.pace.received.IsTailing }

func (c *connection) getReportedDelay() time.Duration {
	return time.Duration(c.pace.received.DelayMilliseconds) * time.Millisecond
}

// startRounds serves the siblings that tail this node.
func (r *Replica) startRounds() {
	for _, open := range r.links.open {
		startRound(r.server, r.quorum, open)
	}
}

// startRound also sends the round's heads, which let the sibling expose it at once.
func startRound(server *catchup.Server, tracker *quorum.Tracker, recipient *connection) {
	if recipient.neighbor.IsSibling() && server.StartRound(recipient.link) {
		tracker.PushHeads(recipient.quorum)
	}
}
