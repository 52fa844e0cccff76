package quota

import "github.com/salvora/blocklace/block"

// tipBudget estimates what other nodes charge the own allowance for the organization's tips to forks.
// It is kept in memory only: a branch that was stored before a restart is free.
type tipBudget struct {
	// branchBytes has the cost of each branch's ranges, by the hash of its head, except for memberState.latestBranch.
	branchBytes map[block.Hash]float64
	// usedBytes is the part of chargedBytes that has not been refilled.
	chargedBytes, usedBytes float64
}

// branchCost is the cost of the ranges of the branch that ends in head.
type branchCost struct {
	head  block.Hash
	bytes float64
}

// recordRange uses branchBytes only when creator changes branches. Its keys are random, so each use misses the caches.
func (b *tipBudget) recordRange(creator *memberState, signed *block.HashedRange, cost float64) {
	latest := &creator.latestBranch
	if latest.head != signed.PreviousHash {
		if latest.bytes > 0 {
			b.branchBytes[latest.head] = latest.bytes
		}
		latest.bytes = b.branchBytes[signed.PreviousHash]
		delete(b.branchBytes, signed.PreviousHash)
	}
	latest.head, latest.bytes = signed.LastID().Hash, latest.bytes+cost
}

// GetBranchPrice implements blockstore.ByteBudget. A branch costs at most its creator's base: a node admits more
// only over time, during which the other nodes get it too.
func (l *Ledger) GetBranchPrice(head block.ID) float64 {
	switch creator := l.members[head.Creator]; {
	case creator == nil:
		return 0
	case creator.latestBranch.head == head.Hash:
		return min(creator.latestBranch.bytes, creator.account.capacity)
	default:
		return min(l.tips.branchBytes[head.Hash], creator.account.capacity)
	}
}

// ChargePast implements blockstore.ByteBudget for the own chain.
func (l *Ledger) ChargePast(totalBytes float64) (availableBytes, maxBytes float64) {
	l.tips.usedBytes += max(totalBytes-l.tips.chargedBytes, 0)
	l.tips.chargedBytes = totalBytes
	if own := l.members[l.options.Self]; own != nil {
		maxBytes = ownBranchShare * own.allowance.capacity
	}
	return maxBytes - l.tips.usedBytes, maxBytes
}
