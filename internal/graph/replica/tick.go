package replica

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// The three nodes of an organization tick together, in two phases:
//
//  1. Each reads its peers, verifies their ranges and sends them to its siblings.
//  2. Once its siblings' frames are in, it verifies those, writes to its peers, commits and starts the fsync.
//
// A range thus crosses an organization in one tick, and each link carries one packet per tick. Whichever node starts
// first pulls the others along with a higher Tick.Number. See journal/organization-tick.md.
const (
	// siblingTimeout is the longest wait between the phases. A sibling that is further away is not waited for.
	siblingTimeout = 5 * time.Millisecond
	// A node ticks continuously after continuousTickCount ticks in a row have brought ranges, and
	// until as many have not. Otherwise it sleeps until a frame arrives.
	continuousTickCount = 4
	// maxSyncWait exceeds an fsync on a healthy disk and a stall.
	maxSyncWait = 100 * time.Millisecond
)

// tickHost does the work that a ticker schedules.
type tickHost interface {
	receiveFromLinks(isSiblingsOnly bool, now time.Time)
	sendToLinks(isSiblings, isTick bool, now time.Time) (isBusy bool)
	maintainRoutes(now time.Time)
	commitAndServe(now time.Time) (isBusy bool)
	needsMaintenance() bool
	isStopped() bool
}

// ticker decides when the phases of a tick run.
type ticker struct {
	host     tickHost
	loop     eventloop.Loop
	links    *linkSet
	table    *routing.Table
	ingester *ingester
	syncer   *syncer
	pacing   *pacing
	// trigger starts a tick, and siblingTrigger reads the siblings' frames between ticks.
	trigger, siblingTrigger *eventloop.Trigger
	// ownRangeTrigger runs one tick for all the publications that have waited for the loop.
	ownRangeTrigger *eventloop.Trigger

	number uint64
	// idleSince is when the last tick, or a wait for an fsync, ended.
	startedAt, idleSince time.Time
	// cancelSyncWait is nil unless a step waits for an fsync.
	cancelSyncWait func()
	// lateness is how long after it was due the current tick started.
	lateness time.Duration
	// isWaiting is set between the phases.
	isWaiting    bool
	isContinuous bool
	// streak counts the recent ticks with ranges; the last was at rangesAt.
	streak   int
	rangesAt time.Time
	movedAt  time.Time // when a publication last moved the tick
	// workDuration is the time spent in the current tick, without the wait.
	workDuration time.Duration
	hasUnread    bool // a link's budget ran out before its queue
	// isExtraPosted means that an extra step, outside the organization's ticks, will read on.
	isExtraPosted   bool
	isPollScheduled bool
}

func (t *ticker) recordActivity(hasRanges bool, interval time.Duration, now time.Time) {
	idle := now.Sub(t.rangesAt)
	if !hasRanges {
		t.isContinuous = t.isContinuous && idle.Abs() < continuousTickCount*interval
		return
	}
	if idle > 2*interval {
		t.streak = 0
	}
	t.streak, t.rangesAt = t.streak+1, now
	t.isContinuous = t.isContinuous || t.streak >= continuousTickCount
}

// tickForOwnRange moves the tick to a publication, since every path of a block starts there.
func (t *ticker) tickForOwnRange() {
	now := t.loop.Now()
	if !t.host.isStopped() && t.ingester.hasStagedOwnRange() && now.Sub(t.movedAt).Abs() >= t.pacing.getInterval()/2 {
		t.movedAt = now
		t.trigger.RunNow()
	}
}

func (t *ticker) handleSiblingFrames() {
	if now := t.loop.Now(); !t.host.isStopped() && !t.awaitSync(now) {
		t.host.receiveFromLinks(true, now)
		switch {
		case t.findSiblingTickNumber() > t.number:
			t.trigger.RunNow()
			return
		case t.isWaiting && !t.isSiblingAwaited():
			t.finishTick(now)
		case !t.isContinuous:
			t.tickForOwnRange()
		}
	}
	t.trigger.Fire()
}

// findSiblingTickNumber returns the highest tick that a nearby sibling has started.
func (t *ticker) findSiblingTickNumber() (number uint64) {
	for _, open := range t.links.open {
		if open.isNearbySibling() {
			number = max(number, open.tickNumber)
		}
	}
	return number
}

// isSiblingAwaited reports whether a sibling that joined the previous tick has not yet joined this one.
func (t *ticker) isSiblingAwaited() bool {
	for _, open := range t.links.open {
		if open.isNearbySibling() && open.neighbor.IsTicking() && open.tickNumber+1 == t.number {
			return true
		}
	}
	return false
}

// awaitSync reports that an overloaded node puts its next step off until the running fsync has ended. The blocks of
// that fsync would otherwise be exposed only after the step, which is long.
func (t *ticker) awaitSync(now time.Time) bool {
	remaining := maxSyncWait - now.Sub(t.syncer.startedAt).Abs()
	if !t.syncer.isSyncing || t.isWaiting || remaining <= 0 || t.pacing.getDelay() < overloadedDelay {
		return false
	}
	if t.cancelSyncWait == nil {
		t.cancelSyncWait = t.loop.PostAfter(remaining, t.endSyncWait)
	}
	return true
}

func (t *ticker) endSyncWait() {
	if t.cancelSyncWait != nil {
		t.cancelSyncWait()
		t.cancelSyncWait, t.idleSince = nil, t.loop.Now()
		t.loop.Post(t.trigger.RunNow)
	}
}

// measureLateness does not leave that to the trigger under load: after a stall, a sibling's frame may start the tick
// before the timer does.
func (t *ticker) measureLateness(now time.Time) {
	t.lateness = t.trigger.GetLateness()
	if t.isContinuous {
		elapsed, interval := max(now.Sub(t.startedAt), 0), t.pacing.getInterval()
		t.lateness = max(min(elapsed-interval, now.Sub(t.idleSince)), 0)
		t.table.RecordTick(elapsed, t.pacing.tickInterval)
	}
	t.startedAt = now
}

// startTick runs the first phase.
func (t *ticker) startTick() {
	if t.isWaiting {
		t.finishTick(t.loop.Now())
	}
	now := t.loop.Now()
	if t.host.isStopped() || t.awaitSync(now) {
		return
	}
	t.measureLateness(now)
	t.links.drainSiblingSockets()
	t.host.receiveFromLinks(false, now)
	t.number = max(t.number+1, t.findSiblingTickNumber())
	t.recordActivity(t.ingester.takeActivity(), t.pacing.getInterval(), now)
	t.table.HedgeLateNeighbors(t.lateness > t.pacing.getInterval() || t.hasUnread, now)
	t.ingester.admitStaged(now)
	t.host.maintainRoutes(now)
	if t.isContinuous {
		t.host.sendToLinks(true, true, now)
	}
	if !t.isContinuous || t.hasUnread || !t.isSiblingAwaited() {
		t.finishTick(now)
		return
	}
	t.isWaiting, t.workDuration = true, t.loop.Now().Sub(now)
	number := t.number
	t.loop.PostAfter(siblingTimeout, func() {
		if t.isWaiting && t.number == number && !t.host.isStopped() {
			now := t.loop.Now()
			t.links.drainSiblingSockets()
			t.host.receiveFromLinks(true, now)
			t.finishTick(now)
		}
	})
}

// finishTick runs the second phase. startedAt is when the loop began the work that is not yet in workDuration.
func (t *ticker) finishTick(startedAt time.Time) {
	t.isWaiting = false
	if t.isContinuous {
		// The peers need not wait for the store. What the commit adds for them goes with the next tick.
		t.ingester.admitStaged(startedAt)
		t.host.sendToLinks(false, true, startedAt)
	}
	isBusy := t.host.commitAndServe(startedAt)
	if t.host.isStopped() {
		return
	}
	if !t.isContinuous {
		isBusy = t.host.sendToLinks(true, true, startedAt) || isBusy
		isBusy = t.host.sendToLinks(false, true, startedAt) || isBusy
	}
	if !t.isContinuous || !t.pacing.mayDefer(t.syncer.startedAt, t.syncer.getInterval(), startedAt) {
		t.syncer.start()
	}
	now := t.loop.Now()
	t.pacing.recordTick(t.lateness, t.workDuration+now.Sub(startedAt), t.ingester.takeAdmittedCount(), now)
	t.trigger.SetInterval(t.pacing.getInterval())
	t.workDuration, t.idleSince = 0, now
	t.scheduleNextStep(isBusy)
}

// runExtraStep reads on between ticks. It neither waits for the siblings nor makes them tick.
func (t *ticker) runExtraStep() {
	t.isExtraPosted = false
	now := t.loop.Now()
	if t.host.isStopped() || t.awaitSync(now) {
		return
	}
	t.host.receiveFromLinks(false, now)
	isBusy := t.host.commitAndServe(now)
	if t.host.isStopped() {
		return
	}
	t.host.sendToLinks(true, false, now)
	t.host.sendToLinks(false, false, now)
	t.syncer.start()
	t.scheduleNextStep(isBusy)
}

func (t *ticker) scheduleNextStep(isBusy bool) {
	if t.hasUnread && !t.isExtraPosted {
		t.isExtraPosted = true
		t.loop.Post(t.runExtraStep)
	}
	switch {
	case t.isContinuous || t.hasUnread:
		t.trigger.Fire()
	case (isBusy || t.host.needsMaintenance() || t.table.HasDeadlines()) && !t.isPollScheduled:
		t.isPollScheduled = true
		t.loop.PostAfter(pollInterval, func() {
			t.isPollScheduled = false
			t.trigger.Fire()
		})
	}
	t.hasUnread = false
}

func (r *Replica) needsMaintenance() bool { return r.hasChanged }
func (r *Replica) isStopped() bool        { return r.hasFailed }

// Publish submits a signed range of the organization's own chain. It leaves for the siblings at once, whatever this
// node lacks. Here it is verified and gated like any other and may be dropped, so the caller publishes it again if
// the store's own head does not advance.
func (r *Replica) Publish(signed block.Range) {
	r.post(func() {
		for _, open := range r.links.open {
			if open.neighbor.IsSibling() && !open.IsFull() {
				open.Send(&wire.Range{Range: signed})
			}
		}
		r.quotas.RecordPublication(signed.Last())
		if err := r.ingester.stageRange(nil, &signed, r.options.Loop.Now()); err != nil {
			r.links.reject(nil, err)
		}
		r.ticker.ownRangeTrigger.Fire()
	})
}

// HandleReadable implements network.Handler.
func (r *Replica) HandleReadable(link network.Link) {
	if link.Peer().Member == r.options.Self.Member {
		r.ticker.siblingTrigger.Fire()
	} else {
		r.trigger.Fire()
	}
}

// skipsTick reports that a neighbor ticks more slowly, and takes this tick's messages with a later one's.
func (r *Replica) skipsTick(recipient *connection, now time.Time) bool {
	if r.ticker.isContinuous && !recipient.isNearbySibling() &&
		r.pacing.mayDefer(recipient.pace.tickedAt, r.pacing.getLinkInterval(recipient), now) {
		return true
	}
	recipient.pace.tickedAt = now
	return false
}

// sendTick ends a tick's frame. It tells the neighbor when to expect the next, so that it notices a stall.
func (r *Replica) sendTick(recipient *connection) {
	neighbor := recipient.neighbor
	isDue := r.ticker.isContinuous && (neighbor.IsSibling() || neighbor.IsSubscriber())
	if !isDue && !recipient.expectsTick {
		return
	}
	var tick wire.Tick
	if isDue {
		interval := max(r.pacing.getInterval(), r.pacing.getLinkInterval(recipient))
		tick.NextMilliseconds = uint64(min(interval.Milliseconds()+1, wire.MaxTickMilliseconds))
	}
	if neighbor.IsSibling() {
		tick.Number = r.ticker.number
	} else if isDue {
		recipient.Send(&wire.Clock{Milliseconds: r.server.GetClock()})
	}
	recipient.expectsTick = isDue
	recipient.Send(&tick)
}
