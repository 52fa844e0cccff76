package replica

import (
	"fmt"
	"math"
	"sync/atomic"
)

// UnknownOwnSequence is the argument of SetRecoveredOwnSequence until the own chain's log is recovered and applied.
const UnknownOwnSequence = math.MaxUint64

// rollbackGuard keeps a recovered node from denying own blocks that an earlier process has published. After a restore
// of all three nodes without the graph, those return from the own chain's log.
type rollbackGuard struct {
	ownSequence atomic.Uint64
	isReleased  atomic.Bool
	waitingFor  string
}

// SetRecoveredOwnSequence reports the last own block that an earlier process can have published.
func (r *Replica) SetRecoveredOwnSequence(sequence uint64) {
	r.rollbackGuard.ownSequence.Store(sequence)
	r.post(func() {})
}

func (r *Replica) updateRollbackGuard() {
	guard := &r.rollbackGuard
	guard.waitingFor = ""
	if guard.isReleased.Load() || !r.IsRecovered() {
		return
	}
	switch sequence := guard.ownSequence.Load(); {
	case sequence == UnknownOwnSequence:
		guard.waitingFor = "the own chain's log, which may hold blocks that this node had exposed"
	case r.options.Store.Durable().Head(r.options.Self.Member).Sequence < sequence:
		guard.waitingFor = fmt.Sprintf("the publication of the own blocks up to sequence %d", sequence)
	default:
		guard.isReleased.Store(true)
	}
}
