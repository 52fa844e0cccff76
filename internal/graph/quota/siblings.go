package quota

import (
	"time"

	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// indirectReportDelay is how long a sibling's count of indirect branches must not have risen before a node adopts it.
// A long past is charged in batches, before the sponsor's block, and this node may be fetching the same batches.
const indirectReportDelay = 30 * time.Second

// GetAllowanceVersion returns a positive number that changes whenever a plan debits an allowance.
func (l *Ledger) GetAllowanceVersion() uint64 { return l.allowanceDebitCount + 1 }

// GetChargedOwnSequence returns the last own block that the own account has paid for.
func (l *Ledger) GetChargedOwnSequence() uint64 { return l.own.chargedSequence }

// GetBalances returns what the siblings pass to MergeBalances.
func (l *Ledger) GetBalances() *wire.Balances {
	balances := &wire.Balances{OwnSequence: l.own.chargedSequence, SharedOwnSequence: l.getSharedOwnSequence()}
	for _, current := range l.order {
		if current.id == l.options.Self {
			l.refillOwnAccount(current, l.options.Loop.Now())
			balances.OwnUsedBytes = uint64(current.account.usedBytes)
		}
		usedBytes, counts := uint64(current.allowance.usedBytes), current.branchCounts
		overheadBytes := uint64(current.overhead.usedBytes)
		if usedBytes > 0 || overheadBytes > 0 || counts != (blockstore.BranchCounts{}) {
			balances.Allowances = append(balances.Allowances, wire.Allowance{
				Sponsor: current.id, Sequence: l.options.View.Head(current.id).Sequence,
				UsedBytes: usedBytes, DirectCount: counts.Direct, IndirectCount: counts.Indirect, OverheadBytes: overheadBytes,
			})
		}
	}
	return balances
}

// IsNearOwnLimit reports that the own account's refill decides about appends, so that siblings should compare it.
func (l *Ledger) IsNearOwnLimit() bool { return l.own.hasWarned }

// IsOwnAccountInUse reports that the own account has enough to refill for the siblings to report their peers' progress.
func (l *Ledger) IsOwnAccountInUse() bool {
	own := l.members[l.options.Self]
	return own != nil && own.account.usedBytes > maxUnsavedShare*own.account.capacity
}

// MergeBalances adopts a sibling's own account if that has paid for a later block, or for the same one and has
// refilled further. So all three follow the leader's, also after a downtime or without links to peers.
//
// It also raises the use of each allowance to the sibling's. A node stores whatever a sibling holds without seeing
// who sponsors it, so a sponsor could otherwise spend its allowance at each node in turn. The same holds for the
// overhead of a creator.
func (l *Ledger) MergeBalances(balances *wire.Balances) {
	l.own.siblingSharedSequence = max(l.own.siblingSharedSequence, balances.SharedOwnSequence)
	l.mergeOwnAccount(balances.OwnSequence, float64(balances.OwnUsedBytes))
	for _, entry := range balances.Allowances {
		sponsor := l.members[entry.Sponsor]
		if sponsor == nil {
			continue
		}
		if pending := sponsor.siblingAllowance; pending == nil || entry.Sequence >= pending.Sequence {
			sponsor.siblingAllowance = &entry
		}
		l.adoptSiblingAllowance(sponsor, l.options.View.Head(sponsor.id).Sequence)
	}
}

func (l *Ledger) mergeOwnAccount(sequence uint64, usedBytes float64) {
	own := l.members[l.options.Self]
	if own == nil || sequence < l.own.chargedSequence || sequence == 0 {
		return
	}
	l.refillOwnAccount(own, l.options.Loop.Now())
	if sequence > l.own.chargedSequence || usedBytes < own.account.usedBytes {
		l.own.chargedSequence, own.account.usedBytes = sequence, usedBytes
		l.updateOwnUsage()
	}
}

// adoptSiblingAllowance applies a sibling's report once this node has stored the sponsor's blocks that the report
// covers. Until then a peer may deliver the same blocks, and they would be debited twice.
func (l *Ledger) adoptSiblingAllowance(sponsor *memberState, storedSequence uint64) {
	reported := sponsor.siblingAllowance
	if reported == nil || storedSequence < reported.Sequence {
		return
	}
	sponsor.siblingAllowance = nil
	sponsor.overhead.usedBytes = max(sponsor.overhead.usedBytes, float64(reported.OverheadBytes))
	byteCount := max(float64(reported.UsedBytes)-sponsor.allowance.usedBytes, 0)
	directCount := reported.DirectCount - min(reported.DirectCount, sponsor.branchCounts.Direct)
	if byteCount > 0 || directCount > 0 {
		sponsor.debitAllowance(byteCount, blockstore.BranchCounts{Direct: directCount}, l.options.Loop.Now())
	}
	if reported.IndirectCount > sponsor.siblingIndirectCount {
		sponsor.siblingIndirectCount, sponsor.siblingIndirectAt = reported.IndirectCount, l.options.Loop.Now()
	}
}

func (m *memberState) adoptIndirectCount(now time.Time) {
	if m.siblingIndirectCount > m.branchCounts.Indirect && now.Sub(m.siblingIndirectAt).Abs() >= indirectReportDelay {
		m.debitAllowance(0, blockstore.BranchCounts{Indirect: m.siblingIndirectCount - m.branchCounts.Indirect}, now)
	}
}
