package replica

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"
)

// UnknownOwnSequence is the argument of SetRecoveredOwnSequence until the own chain's log is recovered and applied.
const UnknownOwnSequence = math.MaxUint64

// rollbackGuard keeps a recovered node from denying blocks that it had exposed before any sibling stored them. After a
// rollback of its disk, those return from their origin: own blocks from the own chain's log, others from the peers.
type rollbackGuard struct {
	ownSequence     atomic.Uint64
	isReleased      atomic.Bool
	startedAt       time.Time // when the recovery from the siblings ended
	hasAwaitedPeers bool
	waitingFor      string
}

// SetRecoveredOwnSequence reports the last own block that an earlier process can have published.
func (r *Replica) SetRecoveredOwnSequence(sequence uint64) {
	r.rollbackGuard.ownSequence.Store(sequence)
	r.post(func() {})
}

func (r *Replica) updateRollbackGuard(now time.Time) {
	guard := &r.rollbackGuard
	guard.waitingFor = ""
	if guard.isReleased.Load() || !r.IsRecovered() {
		return
	}
	if guard.startedAt.IsZero() {
		guard.startedAt = now
	}
	// The wait for peers is bounded, since they can be down or advertise anything. The blocks in question directly follow
	// the siblings' frontiers, so they are the first of any backlog.
	guard.hasAwaitedPeers = guard.hasAwaitedPeers || !r.expectsPeers() ||
		2*r.freshness.countReachedPeers() >= r.countPeersExcept() || now.Sub(guard.startedAt).Abs() >= MaxStaleness
	switch sequence := guard.ownSequence.Load(); {
	case sequence == UnknownOwnSequence:
		guard.waitingFor = "the own chain's log, which may hold blocks that this node had exposed"
	case r.options.Store.Durable().Head(r.options.Self.Member).Sequence < sequence:
		guard.waitingFor = fmt.Sprintf("the publication of the own blocks up to sequence %d", sequence)
	case !guard.hasAwaitedPeers:
		guard.waitingFor = "the blocks that half of the peers hold"
	default:
		guard.isReleased.Store(true)
	}
}
