package replica

import (
	"time"

	"github.com/salvora/blocklace/block"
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
)

// ticker is the state of the ticks.
type ticker struct {
	number uint64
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
		if err := r.ingester.stageRange(nil, signed); err != nil {
			r.links.reject(nil, err)
		}
		r.tickForOwnRange()
	})
}

// tickForOwnRange moves the tick to a publication, since every path of a block starts there.
func (r *Replica) tickForOwnRange() {
	now := r.options.Loop.Now()
	if r.mayTickEarly() && now.Sub(r.ticker.movedAt).Abs() >= r.pacing.getInterval()/2 {
		r.ticker.movedAt = now
		r.trigger.RunNow()
	}
}

// HandleReadable implements network.Handler.
func (r *Replica) HandleReadable(link network.Link) {
	if link.Peer().Member == r.options.Self.Member {
		r.siblingTrigger.Fire()
	} else {
		r.trigger.Fire()
	}
}

// mayTickEarly is false on a saturated node, where a further tick would only delay the next.
func (r *Replica) mayTickEarly() bool { return !r.hasFailed && !r.pacing.isSaturated() }

func (r *Replica) handleSiblingFrames() {
	if r.mayTickEarly() {
		now := r.options.Loop.Now()
		r.receiveFromLinks(true, now)
		switch {
		case r.findSiblingTickNumber() > r.ticker.number:
			r.trigger.RunNow()
			return
		case r.ticker.isWaiting && !r.isSiblingAwaited():
			r.finishTick(now)
		case !r.ticker.isContinuous && r.ingester.hasStagedOwnRange():
			r.tickForOwnRange()
		}
	}
	r.trigger.Fire()
}

// findSiblingTickNumber returns the highest tick that a nearby sibling has started.
func (r *Replica) findSiblingTickNumber() (number uint64) {
	for _, open := range r.links.open {
		if open.isNearbySibling() {
			number = max(number, open.tickNumber)
		}
	}
	return number
}

// isSiblingAwaited reports whether a sibling that joined the previous tick has not yet joined this one.
func (r *Replica) isSiblingAwaited() bool {
	for _, open := range r.links.open {
		if open.isNearbySibling() && open.neighbor.IsTicking() && open.tickNumber+1 == r.ticker.number {
			return true
		}
	}
	return false
}

// startTick runs the first phase.
func (r *Replica) startTick() {
	if r.ticker.isWaiting {
		r.finishTick(r.options.Loop.Now())
	}
	if r.hasFailed {
		return
	}
	now, state := r.options.Loop.Now(), &r.ticker
	r.receiveFromLinks(false, now)
	state.number = max(state.number+1, r.findSiblingTickNumber())
	state.recordActivity(r.ingester.takeActivity(), r.pacing.getInterval(), now)
	r.table.DetectSilence(r.trigger.GetLateness() > siblingTimeout || state.hasUnread, now)
	r.ingester.admitStaged(now)
	r.maintainRoutes(now)
	if state.isContinuous {
		r.sendToLinks(true, true, now)
	}
	if !state.isContinuous || state.hasUnread || r.pacing.isSaturated() || !r.isSiblingAwaited() {
		r.finishTick(now)
		return
	}
	state.isWaiting, state.workDuration = true, r.options.Loop.Now().Sub(now)
	number := state.number
	r.options.Loop.PostAfter(siblingTimeout, func() {
		if state.isWaiting && state.number == number && !r.hasFailed {
			now := r.options.Loop.Now()
			r.receiveFromLinks(true, now)
			r.finishTick(now)
		}
	})
}

// finishTick runs the second phase. startedAt is when the loop began the work that is not yet in workDuration.
func (r *Replica) finishTick(startedAt time.Time) {
	state := &r.ticker
	state.isWaiting = false
	if state.isContinuous {
		// The peers need not wait for the store. What the commit adds for them goes with the next tick.
		r.ingester.admitStaged(startedAt)
		r.sendToLinks(false, true, startedAt)
	}
	isBusy := r.commitAndServe(startedAt)
	if r.hasFailed {
		return
	}
	if !state.isContinuous {
		isBusy = r.sendToLinks(true, true, startedAt) || isBusy
		isBusy = r.sendToLinks(false, true, startedAt) || isBusy
	}
	r.syncer.start()
	now := r.options.Loop.Now()
	r.pacing.recordTick(r.trigger.GetLateness(), state.workDuration+now.Sub(startedAt), now)
	r.trigger.SetInterval(r.pacing.getInterval())
	state.workDuration = 0
	r.scheduleNextStep(isBusy)
}

// runExtraStep reads on between ticks. It neither waits for the siblings nor makes them tick.
func (r *Replica) runExtraStep() {
	r.ticker.isExtraPosted = false
	if r.hasFailed {
		return
	}
	now := r.options.Loop.Now()
	r.receiveFromLinks(false, now)
	isBusy := r.commitAndServe(now)
	if r.hasFailed {
		return
	}
	r.sendToLinks(true, false, now)
	r.sendToLinks(false, false, now)
	r.syncer.start()
	r.scheduleNextStep(isBusy)
}

func (r *Replica) scheduleNextStep(isBusy bool) {
	state := &r.ticker
	if state.hasUnread && !state.isExtraPosted {
		state.isExtraPosted = true
		r.options.Loop.Post(r.runExtraStep)
	}
	switch {
	case state.isContinuous || state.hasUnread:
		r.trigger.Fire()
	case (isBusy || r.hasChanged || r.table.HasDeadlines()) && !state.isPollScheduled:
		state.isPollScheduled = true
		r.options.Loop.PostAfter(pollInterval, func() {
			state.isPollScheduled = false
			r.trigger.Fire()
		})
	}
	state.hasUnread = false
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
		tick.NextMilliseconds = uint64(min(r.pacing.getInterval().Milliseconds()+1, wire.MaxTickMilliseconds))
	}
	if neighbor.IsSibling() {
		tick.Number = r.ticker.number
	}
	recipient.expectsTick = isDue
	recipient.Send(&tick)
}
