package quota

import (
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
)

// A restore loses the balance of the own account, but the peers' accounts of the organization keep theirs. So each peer
// reports its balance when a link opens, and a restored node uses at least what over a third of them report.

// GetReportableBytes returns the use of a peer's account, or 0 if that is within what a crash can change anyway.
func (l *Ledger) GetReportableBytes(peer block.MemberID) uint64 {
	current := l.members[peer]
	if current == nil || current.account.usedBytes <= maxUnsavedShare*current.account.capacity {
		return 0
	}
	return uint64(current.account.usedBytes)
}

// RecordPeerReport takes the result of GetReportableBytes at one of peerCount peers. Only a peer's first report after a
// restore counts, and only up to the limit, so that no peers can keep appends below the rate.
func (l *Ledger) RecordPeerReport(peer block.MemberID, usedBytes uint64, peerCount int) {
	own := l.members[l.options.Self]
	if _, hasReported := l.own.reportedBytes[peer]; hasReported || !l.options.IsRestored || own == nil {
		return
	}
	l.own.reportedBytes[peer] = min(float64(usedBytes), ownLimitShare*own.account.capacity)
	reported := slices.Sorted(maps.Values(l.own.reportedBytes))
	if quorum := ComputePeerQuorum(peerCount); len(reported) >= quorum {
		l.own.minUsedBytes = reported[len(reported)-quorum]
	}
}

// applyPeerReports refills the reports, and repeats their effect, which a sibling's balance can have replaced.
func (l *Ledger) applyPeerReports(own *memberState, seconds float64) {
	refilledBytes := seconds * own.account.bytesPerSecond
	for peer, usedBytes := range l.own.reportedBytes {
		l.own.reportedBytes[peer] = max(usedBytes-refilledBytes, 0)
	}
	l.own.minUsedBytes = max(l.own.minUsedBytes-refilledBytes, 0)
	own.account.usedBytes = max(own.account.usedBytes, l.own.minUsedBytes)
}
