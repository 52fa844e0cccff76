package quorum

import (
	"fmt"
	"math"
	"sync/atomic"
)

// UnknownOwnSequence is the argument of SetRecoveredOwnSequence until the own chain's log is recovered and applied,
// and after a restore until the chain is confirmed.
const UnknownOwnSequence = math.MaxUint64

// rollbackGuard keeps a recovered node from denying own blocks that an earlier process has published. After a restore
// of all three nodes without the graph, those return from the own chain's log or from the peers.
type rollbackGuard struct {
	ownSequence atomic.Uint64
	isReleased  atomic.Bool
	waitingFor  string
}

// SetRecoveredOwnSequence reports the last own block that an earlier process can have published.
// UnknownOwnSequence renews the wait, since the own chain can detect a restore late.
func (t *Tracker) SetRecoveredOwnSequence(sequence uint64) {
	t.rollbackGuard.ownSequence.Store(sequence)
	t.options.Post(func() {
		if sequence == UnknownOwnSequence {
			t.rollbackGuard.isReleased.Store(false)
		}
	})
}

func (t *Tracker) updateRollbackGuard() {
	guard := &t.rollbackGuard
	guard.waitingFor = ""
	if guard.isReleased.Load() || !t.IsRecovered() {
		return
	}
	switch sequence := guard.ownSequence.Load(); {
	case sequence == UnknownOwnSequence:
		guard.waitingFor = "the end of the own chain, which may have blocks that this node lacks"
	case t.options.Store.Durable().Head(t.options.Self.Member).Sequence < sequence:
		guard.waitingFor = fmt.Sprintf("the publication of the own blocks up to sequence %d", sequence)
	default:
		guard.isReleased.Store(true)
	}
}
