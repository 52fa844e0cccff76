package routing

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

// trialTimeout is how long, beyond a round trip, a neighbor on trial has to deliver.
const trialTimeout = 200 * time.Millisecond

// backoff is how long a route is avoided after failures: initial, doubled with
// each further failure, up to limit.
type backoff struct{ initial, limit time.Duration }

var (
	// repairBackoff stays far below the 10-second promise, because the failed
	// neighbor may be the only honest path.
	repairBackoff = backoff{250 * time.Millisecond, 2 * time.Second}
	routeBackoff  = backoff{2 * time.Second, 64 * time.Second}
)

// failureMemory is how long a route must go without a failure for its count to restart.
const failureMemory = 3 * time.Minute

func (r *route) recordFailure(now time.Time) {
	if time.Duration(now.UnixNano()-r.failedAt) > failureMemory {
		r.failureCount = 0
	}
	r.failureCount, r.failedAt = min(r.failureCount+1, 16), now.UnixNano()
}

func (r *route) isBackingOff(now time.Time, policy backoff) bool {
	if r.failureCount == 0 {
		return false
	}
	// A negative elapsed time means that the system clock was set back.
	elapsed := time.Duration(now.UnixNano() - r.failedAt)
	return elapsed >= 0 && elapsed < min(policy.initial<<(r.failureCount-1), policy.limit)
}

// trial is a second subscription. The parent is kept until the neighbor on
// trial delivers, so a false advertisement costs no latency.
type trial struct {
	neighbor *Neighbor
	// isRepair means that the neighbor must deliver target before the parent
	// does. Otherwise it is merely nearer, and must deliver it by the deadline.
	isRepair bool
	// target and deadline are zero until there is a block to deliver.
	target   uint64
	deadline time.Time
}

func (t *Table) startTrial(index int, started trial) {
	t.endTrial(index)
	creator := &t.creators[index]
	creator.trial = started
	started.neighbor.outbox.Send(
		&wire.Subscribe{Creator: int(started.neighbor.routes[index].remoteIndex), After: creator.received},
	)
}

func (t *Table) setTrialTarget(index int, target uint64, now time.Time) {
	running := &t.creators[index].trial
	running.target, running.deadline = target, now.Add(running.neighbor.link.RoundTrip()+trialTimeout+t.getAllowance(now))
	if !slices.Contains(t.trialCreators, index) {
		t.trialCreators = append(t.trialCreators, index)
	}
}

func (t *Table) endTrial(index int) {
	creator := &t.creators[index]
	if neighbor := creator.trial.neighbor; neighbor != nil && neighbor != creator.parent {
		neighbor.unsubscribe(index)
	}
	creator.trial = trial{}
}

// promoteTrial makes the neighbor on trial the parent. The own creator has no
// parent, since the leader sends its ranges to both siblings unasked.
func (t *Table) promoteTrial(index int) {
	if creator := &t.creators[index]; creator.id != t.self.Member {
		t.setParent(index, creator.trial.neighbor)
	}
	t.endTrial(index)
}

// RecordDelivery reports that sender delivered a creator's chain up to last.
// isFresh means that no other neighbor had. sender is nil for a published range.
func (t *Table) RecordDelivery(sender *Neighbor, index int, last uint64, isFresh bool, now time.Time) {
	creator := &t.creators[index]
	if isFresh {
		creator.received, creator.lastFreshAt = last, now
	}
	switch running := creator.trial; {
	case running.neighbor == nil:
	case running.target == 0 && sender != running.neighbor:
		if isFresh {
			t.setTrialTarget(index, last, now)
		}
	case last < running.target:
	case sender != running.neighbor:
		if running.isRepair {
			t.endTrial(index)
		}
	default:
		if running.isRepair && creator.parent != nil && creator.parent != sender {
			creator.parent.routes[index].recordFailure(now)
		}
		t.promoteTrial(index)
	}
}

func (t *Table) expireTrials(now time.Time) {
	t.trialCreators = slices.DeleteFunc(t.trialCreators, func(index int) bool {
		running := t.creators[index].trial
		if running.target != 0 && now.After(running.deadline) {
			running.neighbor.routes[index].recordFailure(now)
			t.endTrial(index)
		}
		return t.creators[index].trial.target == 0
	})
}
