package quota

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
)

// An organization keeps within a part of its quota, so that no other node ever defers its blocks.
const (
	// ownLimitShare of the base ends appends. The rest is the reserve for erasures, tips and sponsoring.
	ownLimitShare = 1.0 / 2
	// ownWarningShare of the base is logged.
	ownWarningShare = 1.0 / 4
	// ownRefillShare of the rate leaves room for clocks and range boundaries that differ at other nodes.
	ownRefillShare = 3.0 / 4
	// unsharedTimeout is how long no peer may take a new own block before the account stops refilling.
	// A backlog reaches the peers at once, and their accounts hold no more than the base.
	unsharedTimeout = 5 * time.Second
)

type ownUsage struct {
	// refusal is nil while appends are allowed.
	refusal   atomic.Pointer[error]
	hasWarned bool
	// sharedSequence is the last own block at any peer. sharedAt is when it last rose, or was the head.
	sharedSequence uint64
	sharedAt       time.Time
}

// CheckOwnQuota returns why the organization must not append now, or nil.
// It is safe for concurrent use.
func (l *Ledger) CheckOwnQuota() error {
	if refusal := l.own.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

// isOwnHistory reports an own range that most peers hold already, as after a restore.
func (l *Ledger) isOwnHistory(signed *block.HashedRange) bool {
	return signed.Creator == l.options.Self && signed.Last() <= l.options.Holdings.GetSequenceAtMostPeers(signed.Creator)
}

func (l *Ledger) getOwnRefillShare(now time.Time) float64 {
	self := l.options.Self
	shared := l.options.Holdings.GetSequenceAtAnyPeer(self)
	if shared > l.own.sharedSequence || shared >= l.options.View.Head(self).Sequence {
		l.own.sharedSequence, l.own.sharedAt = shared, now
	}
	if now.Sub(l.own.sharedAt) > unsharedTimeout {
		return 0
	}
	return ownRefillShare
}

func (l *Ledger) updateOwnUsage() {
	own := l.accounts[l.options.Self]
	if own == nil {
		return
	}
	share, limitBytes := own.getUsedShare(), int64(ownLimitShare*float64(own.base))
	if share >= ownWarningShare && !l.own.hasWarned {
		l.options.Logger.Warn("the organization approaches its storage quota; appends are refused at the limit",
			"used_bytes", own.base-int64(own.balance), "limit_bytes", limitBytes)
	}
	l.own.hasWarned = share >= ownWarningShare || l.own.hasWarned && share > ownWarningShare/2
	if share < ownLimitShare {
		l.own.refusal.Store(nil)
		return
	}
	l.own.refusal.Store(new(fmt.Errorf(
		"the organization has used its %d bytes, which refill at %.0f bytes per second while a peer takes its blocks; "+
			"the governors can raise the quota", limitBytes, ownRefillShare*float64(own.rate))))
}
