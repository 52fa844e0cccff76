package quota

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// A block that references a flood is visible at no node before that node has stored the flood, and neither is anything
// that follows it. Its creator also sponsors what that node has deferred. So a flooding member's latest blocks cannot
// be referenced. See journal/storage-quotas.md.
const (
	// A member floods if it gets ahead of its rate by floodShare of its base within one to two floodPeriods. With the
	// default quota, that exceeds a day's backlog of the busiest member.
	floodShare  = 1.0 / 8
	floodPeriod = 5 * time.Second
	// It also floods for floodMemory after an exhaustion. One that keeps sending is exhausted in each resumePeriod.
	floodMemory = 3 * resumePeriod
)

type floodSample struct {
	sequence  uint64
	usedBytes float64
}

// floodState decides which of a member's blocks may be referenced.
type floodState struct {
	// settled was sampled one to two floodPeriods ago, and latest at sampledAt.
	settled, latest floodSample
	sampledAt       time.Time
	exhaustedAt     time.Time
	isFlooding      bool
}

// GetReferenceLimit returns the highest sequence of a member that a new block may point to.
// It is safe for concurrent use.
func (l *Ledger) GetReferenceLimit(member block.MemberID) uint64 {
	if limit, isLimited := l.referenceLimits.Load(member); isLimited {
		return limit.(uint64)
	}
	return Unlimited
}

// sampleFlood starts the next floodPeriod, if that is due.
func (l *Ledger) sampleFlood(current *account, now time.Time) {
	state := &current.flood
	if now.Sub(state.sampledAt).Abs() < floodPeriod {
		return
	}
	sample := floodSample{l.options.View.Head(current.id).Sequence, current.getUsedBytes()}
	if state.isFlooding {
		sample.sequence = max(l.options.Holdings.GetSequenceAtMostPeers(current.id), state.latest.sequence)
	}
	state.settled, state.latest, state.sampledAt = state.latest, sample, now
}

func (l *Ledger) updateReferenceLimit(current *account) {
	state, now := &current.flood, l.refilledAt
	if current.isExhausted {
		state.exhaustedAt = now
	}
	burstBytes := current.getUsedBytes() - min(state.settled.usedBytes, state.latest.usedBytes)
	isFlooding := burstBytes > floodShare*float64(current.base) || now.Sub(state.exhaustedAt).Abs() < floodMemory
	switch {
	case isFlooding && current.id != l.options.Self:
		l.referenceLimits.Store(current.id, state.settled.sequence)
	case state.isFlooding:
		l.referenceLimits.Delete(current.id)
	}
	state.isFlooding = isFlooding
}
