package quota

import "github.com/salvora/blocklace/block"

// tipBudget estimates what other nodes charge the own allowance for the organization's tips to forks.
// It is kept in memory only: a branch that was stored before a restart is free.
type tipBudget struct {
	// branchBytes has the cost of each branch's ranges, by the hash of its head.
	branchBytes map[block.Hash]float64
	// usedBytes is the part of chargedBytes that has not been refilled.
	chargedBytes, usedBytes float64
}

func (b *tipBudget) recordRange(signed *block.HashedRange, cost float64) {
	cost += b.branchBytes[signed.PreviousHash]
	delete(b.branchBytes, signed.PreviousHash)
	b.branchBytes[signed.LastID().Hash] = cost
}

// GetBranchPrice implements blockstore.ByteBudget. A branch costs at most its creator's base: a node admits more
// only over time, during which the other nodes get it too.
func (l *Ledger) GetBranchPrice(head block.ID) float64 {
	if creator := l.members[head.Creator]; creator != nil {
		return min(l.tips.branchBytes[head.Hash], creator.account.capacity)
	}
	return 0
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
