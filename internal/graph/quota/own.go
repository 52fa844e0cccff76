package quota

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
)

// An organization keeps within a part of its quota, so that no other node ever defers its blocks.
const (
	// ownLimitShare of the base ends appends. The rest is the reserve for erasures, signing keys and tips.
	ownLimitShare = 1.0 / 2
	// maxRecordShare and maxErasureShare of the base bound the account together with the blocks that the three nodes
	// have accepted and it has not yet paid for.
	maxRecordShare, maxErasureShare = 3.0 / 4, 7.0 / 8
	// ownWarningShare of the base is logged. From there on, signing keys take at most keyRefillShare of the refill, so
	// that rotations alone never end appends.
	ownWarningShare, keyRefillShare = 1.0 / 4, 1.0 / 2
	// maxKeyInterval lets an organization with a tiny rate replace a leaked key even so.
	maxKeyInterval = time.Minute
	// ownRefillShare of the rate leaves room for clocks and range boundaries that differ at other nodes.
	ownRefillShare = 3.0 / 4
	// ownBranchShare of the allowance ends tips to barred heads. The rest is the reserve for branches that are main
	// branches here, and for those that the chain had in its past before their creator was barred.
	ownBranchShare = 7.0 / 8
	// unsharedTimeout is how long no peer may take a new own block before the account stops refilling.
	// A backlog reaches the peers at once, and their accounts hold no more than the base.
	unsharedTimeout = 5 * time.Second
)

// ownState belongs to the organization's own account. Only the leader debits that, and its siblings adopt the result.
type ownState struct {
	// chargedSequence is the last own block that the account has paid for, at this node or at a sibling.
	chargedSequence uint64
	// publishedSequence is the last own block that this node has published.
	publishedSequence uint64
	// refusal is nil while appends are allowed.
	refusal   atomic.Pointer[error]
	room      atomic.Pointer[Room]
	hasWarned bool
	// sharedSequence is the last own block at any peer. sharedAt is when it last rose, or was the head.
	sharedSequence uint64
	sharedAt       time.Time
	// siblingSharedSequence is the last own block that a sibling has seen at a peer.
	siblingSharedSequence uint64
	refilledAt            time.Time
	// keyStoredAt is when this node last stored an own block with a signing key.
	keyStoredAt time.Time
	// reportedBytes has the peers' reports after a restore, and minUsedBytes their result.
	reportedBytes map[block.MemberID]float64
	minUsedBytes  float64
}

// CheckOwnQuota returns why the organization must not append now, or nil.
// It is safe for concurrent use.
func (l *Ledger) CheckOwnQuota() error {
	if refusal := l.own.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

// Room is the price of the blocks that one node may accept before the own account has paid for them.
type Room struct {
	RecordBytes, ErasureBytes int64
	// KeyBytes is the price of a signing key, which a rotation takes from ErasureBytes.
	KeyBytes int64
	// KeyDelay is how long the next rotation must wait after the last one.
	KeyDelay time.Duration
}

// GetOwnRoom returns the node's room. It is safe for concurrent use.
func (l *Ledger) GetOwnRoom() Room {
	if room := l.own.room.Load(); room != nil {
		return *room
	}
	return Room{RecordBytes: math.MaxInt64, ErasureBytes: math.MaxInt64}
}

// GetOwnBranchLimit returns how many fork branches the organization's tips may bring into its chain's past.
// Most of the indirect ones are reserved for the past of members in good standing, whose tips are never withheld.
func (l *Ledger) GetOwnBranchLimit() (limit blockstore.BranchCounts) {
	if own := l.members[l.options.Self]; own != nil {
		limit.Direct = uint64(ownBranchShare * float64(own.maxBranchCounts.Direct))
		limit.Indirect = uint64(ownBranchShare * float64(own.maxRelayedCount))
	}
	return limit
}

// RecordPublication precedes the charge of the own blocks up to sequence, which this node publishes as the leader.
func (l *Ledger) RecordPublication(sequence uint64) { l.own.publishedSequence = sequence }

// chargeOwnRange skips a range that arrives from a neighbor, or that is published again: a leader has charged it.
func (l *Ledger) chargeOwnRange(own *memberState, signed *block.HashedRange) {
	if len(signed.Credentials) > 0 {
		l.own.keyStoredAt = l.own.refilledAt
	}
	if signed.Last() > l.own.chargedSequence && signed.Last() <= l.own.publishedSequence {
		l.own.chargedSequence = signed.Last()
		own.account.usedBytes += own.computeCost(signed)
		l.updateOwnUsage()
	}
}

// getSharedOwnSequence returns the last own block that this node holds and has seen at a peer.
func (l *Ledger) getSharedOwnSequence() uint64 {
	self := l.options.Self
	return min(l.options.Holdings.GetSequenceAtAnyPeer(self), l.options.View.Head(self).Sequence)
}

// refillOwnAccount precedes each comparison with a sibling's balance. An adopted balance would otherwise be refilled
// again for time that the sibling has counted.
func (l *Ledger) refillOwnAccount(own *memberState, now time.Time) {
	own.account.refill(max(now.Sub(l.own.refilledAt).Seconds(), 0) * l.getOwnRefillShare(now))
	l.own.refilledAt = now
}

func (l *Ledger) getOwnRefillShare(now time.Time) float64 {
	shared := max(l.getSharedOwnSequence(), l.own.siblingSharedSequence)
	if shared > l.own.sharedSequence || shared >= l.options.View.Head(l.options.Self).Sequence {
		l.own.sharedSequence, l.own.sharedAt = shared, now
	}
	if now.Sub(l.own.sharedAt) > unsharedTimeout {
		return 0
	}
	return ownRefillShare
}

func (l *Ledger) computeKeyDelay(own *memberState) time.Duration {
	if own.account.usedBytes < ownWarningShare*own.account.capacity {
		return 0
	}
	seconds := own.computeKeyCost(1) / (keyRefillShare * ownRefillShare * own.account.bytesPerSecond)
	interval := time.Duration(min(seconds, maxKeyInterval.Seconds()) * float64(time.Second))
	return max(interval-l.own.refilledAt.Sub(l.own.keyStoredAt).Abs(), 0)
}

func (l *Ledger) updateOwnUsage() {
	own := l.members[l.options.Self]
	if own == nil {
		return
	}
	getRoom := func(maxShare float64) int64 {
		return int64(max(maxShare*own.account.capacity-own.account.usedBytes, 0) / network.NodeCount)
	}
	l.own.room.Store(&Room{
		getRoom(maxRecordShare), getRoom(maxErasureShare), int64(own.computeKeyCost(1)), l.computeKeyDelay(own),
	})
	share, limitBytes := own.account.usedBytes/own.account.capacity, int64(ownLimitShare*own.account.capacity)
	if share >= ownWarningShare && !l.own.hasWarned {
		l.options.Logger.Warn("the organization approaches its storage quota; appends are refused at the limit",
			"used_bytes", int64(own.account.usedBytes), "limit_bytes", limitBytes)
	}
	l.own.hasWarned = share >= ownWarningShare || l.own.hasWarned && share > ownWarningShare/2
	if share < ownLimitShare {
		l.own.refusal.Store(nil)
		return
	}
	l.own.refusal.Store(new(fmt.Errorf(
		"the organization has used its %d bytes, which refill at %.0f bytes per second while a peer takes its blocks; "+
			"the governors can raise the quota", limitBytes, ownRefillShare*own.account.bytesPerSecond)))
}
