package quota

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// An organization can hold more branches of a barred member than its allowance brings to others. It offers those heads
// to its peers, where the barred member's own account pays. That account refills, so no such branch is deferred for
// good, and no honest block waits for one.

// branchesPerBase sets the price of a barred member's branch, which stays in memory for good.
const branchesPerBase = 1024

func (m *memberState) getBranchCost() float64 { return m.account.capacity / branchesPerBase }

// SetFrontierHeadCount reports the size of the store's frontier, which lists each head that no block points to.
func (l *Ledger) SetFrontierHeadCount(count int) {
	l.isFrontierFull = count >= wire.MaxFrontierHeadCount
}

// IsFrontierFull reports that the node takes no offers, because a sibling's FrontierAnswer could not list more heads.
func (l *Ledger) IsFrontierFull() bool { return l.isFrontierFull }

func (p *Plan) isPaidAsOffer(creator *memberState, sponsorship Sponsorship) bool {
	return sponsorship.IsOffered && creator != nil && creator.isBarred()
}

// addOfferedRange changes nothing if it returns false.
func (p *Plan) addOfferedRange(creator *memberState, signed *block.HashedRange, sponsorship Sponsorship) bool {
	entry := p.getEntry(creator.id)
	isMain := extends(signed, entry.head)
	isExempt := sponsorship.IsExempt && (isMain || !sponsorship.HasUnneededEnd)
	reservedBytes := creator.getBranchCost() + creator.computeKeyCost(len(signed.Credentials))
	if !isExempt && !creator.hasBalance(entry.accountBytes+reservedBytes) {
		return false
	}
	entry.accountBytes += creator.computeCost(signed)
	if isMain {
		entry.head = signed.LastID()
	} else if p.addFork(&entry, signed) {
		entry.accountBytes += creator.getBranchCost()
	}
	entry.replaceRelayedEnd(signed, nil)
	p.entries[creator.id] = entry
	return true
}

// chargeNewBranches debits a barred member's account, down to zero, for the branches that the store has gained.
// It covers those from siblings, so that a peer cannot spend the account at each of them in turn.
func (l *Ledger) chargeNewBranches(creator *memberState) {
	if !creator.isBarred() {
		return
	}
	count := l.options.View.CountForkBranches(creator.id)
	cost := float64(max(count-creator.chargedBranchCount, 0)) * creator.getBranchCost()
	creator.account.usedBytes += min(cost, max(creator.account.getBalance(), 0))
	creator.chargedBranchCount = count
}
