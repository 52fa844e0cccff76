package replica

import (
	"time"

	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/routing"
)

// The three nodes of an organization tick together, in two phases:
//
//  1. Each reads its peers, sends their ranges to its siblings and verifies them.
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
	// minStallLateness exceeds the slack of the timers.
	minStallLateness = 2 * time.Millisecond
	// maxSyncWait exceeds an fsync on a healthy disk and a stall.
	maxSyncWait = 100 * time.Millisecond
)

// tickHost does the work that a ticker schedules.
type tickHost interface {
	maintainRoutes(now time.Time)
	commitAndServe(now time.Time) (isBusy bool)
	needsMaintenance() bool
	isStopped() bool
}

// tickState is what a tick's frames say about it.
type tickState struct {
	number uint64
	// isContinuous means that the next tick follows whether or not a frame arrives.
	isContinuous bool
	// lateness is how long after it was due the tick started.
	lateness time.Duration
}

// ticker decides when the phases of a tick run.
type ticker struct {
	host     tickHost
	loop     eventloop.Loop
	links    *linkSet
	table    *routing.Table
	receiver *receiver
	sender   *sender
	ingester *ingester
	syncer   *syncer
	pacing   *pacing
	// trigger starts a tick, and siblingTrigger reads the siblings' frames between ticks.
	trigger, siblingTrigger *eventloop.Trigger
	// ownRangeTrigger runs one tick for all the publications that have waited for the loop.
	ownRangeTrigger *eventloop.Trigger

	tickState
	// syncedNumber is the last tick in which an fsync was due.
	syncedNumber uint64
	// idleSince is when the last tick, or a wait for an fsync, ended.
	startedAt, idleSince time.Time
	// cancelSyncWait is nil unless a step waits for an fsync.
	cancelSyncWait func()
	// isWaiting is set between the phases, and cancelSiblingTimeout valid.
	isWaiting            bool
	cancelSiblingTimeout func()
	// streak counts the recent ticks with ranges; the last was at rangesAt.
	streak   int
	rangesAt time.Time
	movedAt  time.Time // when a publication last moved the tick
	// wasTailing makes a node that stops tailing tick continuously at once. Its stalls could prevent a streak.
	wasTailing bool
	// workDuration is the time spent in the current tick, without the wait.
	workDuration time.Duration
	// isExtraPosted means that an extra step, outside the organization's ticks, will read on.
	isExtraPosted   bool
	isPollScheduled bool
}

func (t *ticker) recordActivity(hasRanges bool, interval time.Duration, now time.Time) {
	if isTailing := t.pacing.isTailing.Load(); isTailing || t.wasTailing {
		t.isContinuous, t.wasTailing, t.rangesAt = !isTailing, isTailing, now
		return
	}
	// A stall is no sign of an idle mesh, and only continuous ticks measure the next ones.
	t.rangesAt = t.rangesAt.Add(t.lateness)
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
	switch {
	case t.host.isStopped() || !t.ingester.hasStagedOwnRange():
	case t.pacing.isTailing.Load():
		t.runExtraStep() // Only the ticks of its timer show a tailing node its stalls.
	case now.Sub(t.movedAt).Abs() >= t.pacing.getInterval()/2:
		t.movedAt = now
		t.trigger.RunNow()
	}
}

func (t *ticker) handleSiblingFrames() {
	if now := t.loop.Now(); !t.host.isStopped() && !t.awaitSync(now) {
		t.receiver.receiveFromLinks(true, t.isContinuous, now)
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
		t.table.OwnDelay.RecordTick(elapsed, t.pacing.tickInterval)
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
	if t.lateness >= minStallLateness || !t.isContinuous {
		t.links.drainSiblingSockets()
	}
	t.receiver.receiveFromLinks(false, t.isContinuous, now)
	t.number = max(t.number+1, t.findSiblingTickNumber())
	t.recordActivity(t.ingester.takeActivity(), t.pacing.getInterval(), now)
	t.table.HedgeLateNeighbors(t.lateness > t.pacing.getInterval() || t.receiver.hasUnread, now)
	isSentUnverified := t.isContinuous && t.links.doSiblingsTakeUnverified()
	if isSentUnverified {
		t.sender.sendToLinks(true, &t.tickState, now)
	}
	t.ingester.hasUrgentForward = false
	t.ingester.admitStaged(now)
	t.host.maintainRoutes(now)
	if isSentUnverified {
		// There is seldom anything urgent: a subscription, or a range from outside the tree. A range of one sibling
		// waits for the next tick, since it is the other's second copy.
		t.links.flushSiblings(t.ingester.hasUrgentForward)
	} else if t.isContinuous {
		t.sender.sendToLinks(true, &t.tickState, now)
	}
	if !t.isContinuous || t.receiver.hasUnread || !t.isSiblingAwaited() {
		t.finishTick(now)
		return
	}
	t.isWaiting, t.workDuration = true, t.loop.Now().Sub(now)
	number := t.number
	t.cancelSiblingTimeout = t.loop.PostAfter(siblingTimeout, func() {
		if t.isWaiting && t.number == number && !t.host.isStopped() {
			now := t.loop.Now()
			t.links.drainSiblingSockets()
			t.receiver.receiveFromLinks(true, t.isContinuous, now)
			t.finishTick(now)
		}
	})
}

// finishTick runs the second phase. startedAt is when the loop began the work that is not yet in workDuration.
func (t *ticker) finishTick(startedAt time.Time) {
	if t.isWaiting {
		t.isWaiting = false
		t.cancelSiblingTimeout()
	}
	if t.isContinuous {
		// The peers need not wait for the store. What the commit adds for them goes with the next tick.
		t.ingester.admitStaged(startedAt)
		t.sender.sendToLinks(false, &t.tickState, startedAt)
	}
	isBusy := t.host.commitAndServe(startedAt)
	if t.host.isStopped() {
		return
	}
	if !t.isContinuous {
		isBusy = t.sender.sendToLinks(true, &t.tickState, startedAt) || isBusy
		isBusy = t.sender.sendToLinks(false, &t.tickState, startedAt) || isBusy
	}
	if !t.isContinuous || t.pacing.isSyncDue(t.syncedNumber, t.number) {
		t.syncedNumber = t.number
		t.syncer.start()
	}
	now := t.loop.Now()
	t.pacing.recordTick(t.lateness, t.workDuration+now.Sub(startedAt), t.ingester.takeAdmittedCount(), now)
	if t.pacing.isShortOfTime() {
		t.host.maintainRoutes(now) // The next tick would be longer still, unless the node is tailing by then.
	}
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
	t.receiver.receiveFromLinks(false, t.isContinuous, now)
	isBusy := t.host.commitAndServe(now)
	if t.host.isStopped() {
		return
	}
	t.sender.sendToLinks(true, nil, now)
	t.sender.sendToLinks(false, nil, now)
	t.syncer.start()
	t.scheduleNextStep(isBusy)
}

func (t *ticker) scheduleNextStep(isBusy bool) {
	if t.receiver.hasUnread && !t.isExtraPosted {
		t.isExtraPosted = true
		t.loop.Post(t.runExtraStep)
	}
	switch {
	case t.isContinuous || t.receiver.hasUnread:
		t.trigger.Fire()
	case (isBusy || t.host.needsMaintenance() || t.table.HasDeadlines()) && !t.isPollScheduled:
		t.isPollScheduled = true
		t.loop.PostAfter(pollInterval, func() {
			t.isPollScheduled = false
			t.trigger.Fire()
		})
	}
	t.receiver.hasUnread = false
}
