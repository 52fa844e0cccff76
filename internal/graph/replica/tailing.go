package replica

import (
	"log/slog"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/graph/routing"
)

// A node that is short of CPU time tails the log of a faster sibling: it takes every block from there in packs, which
// it verifies like any other. It has no subscriptions or subscribers meanwhile, leaves the organization's ticks, and its
// links fall quiet. See journal/tailing.md.
const (
	// A node starts at a processing delay of tailingDelay, and always stops below minRecoveredDelay.
	tailingDelay, minRecoveredDelay = 25 * time.Millisecond, 6 * time.Millisecond
	// tailingTickInterval concerns only maintenance and the peers' messages. A pack is handled when it arrives.
	tailingTickInterval = 100 * time.Millisecond
	// The time between two packs is the processing delay, within these bounds.
	minRoundInterval, maxRoundInterval = 15 * time.Millisecond, 400 * time.Millisecond
	// A source is at first slownessFactor times faster than the node. Tailing alone shortens a delay by less, so three slow
	// nodes do not take turns, which is worse than if all take ranges.
	slownessFactor = 3
	// The node's delay does not show whether it could afford ranges again, so it tries. If it relapses within
	// relapsePeriod, it waits twice as long before the next attempt.
	minTailingDuration, maxTailingDuration = 2 * time.Second, 64 * time.Second
	relapsePeriod                          = 10 * time.Second
	// floodRetention spans the start of the next measurement of the creators' rates.
	floodRetention = 2 * time.Second
	// A source that sends nothing for sourceTimeout beyond its rounds is avoided for sourceBackoff.
	sourceTimeout, sourceBackoff = 300 * time.Millisecond, 3 * time.Second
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
func (t *tailer) update(mayStart, isPaused bool, now time.Time) {
	delay := t.pacing.getDelay()
	interval := min(max(delay, minRoundInterval), maxRoundInterval)
	source := t.source
	if source != nil && t.fetcher.GetTailIdleTime(now) > sourceTimeout+2*interval+source.link.RoundTrip() {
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
		source = t.selectSource(max(delay, t.pacing.recentDelay)/slownessFactor, now)
	case delay < computeRecoveredDelay(source) && now.Sub(t.startedAt).Abs() >= t.minDuration:
		source = nil
	case !source.mayBeTailed(max(delay*2/3, tailingDelay*3/2), now):
		source = t.selectSource(tailingDelay, now)
	}
	if source != t.source {
		t.setSource(source, now)
	}
	if source == nil {
		t.fetcher.Tail(nil, 0)
	} else {
		t.fetcher.Tail(source.source, interval)
	}
}

// computeRecoveredDelay allows for a large network, whose maintenance takes long on a healthy machine too.
func computeRecoveredDelay(source *connection) time.Duration {
	return min(max(source.getReportedDelay()*2, minRecoveredDelay), tailingDelay/2)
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
		t.stoppedAt = now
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

// startRounds serves the siblings that tail this node. Each round's heads let the sibling expose it at once.
func (r *Replica) startRounds() {
	for _, open := range r.links.open {
		if open.neighbor.IsSibling() && r.server.StartRound(open.link) {
			r.quorum.PushHeads(open.quorum)
		}
	}
}
