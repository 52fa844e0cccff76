package quota

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// A node that cannot admit a tip's block makes the tip's creator sponsor it, which costs that honest
// member quota and delays its blocks. So tips stay well behind whatever another node may defer.
const (
	// A member that is ahead of its rate by burstShare of its base, and by minBurstBytes, is bursting.
	burstShare, minBurstBytes = 1.0 / 512, 128 << 10
	// spreadPeriod is how long tips then wait for its blocks. A slower node has fetched them by then.
	spreadPeriod = 2 * time.Second
	// Beyond unconfirmedShare, tips name only what most peers hold. Should the blocks before that
	// prove to be a fork, sponsorFactor times as much still fits a sponsor's reserve.
	unconfirmedShare = 1.0 / 8
	// maxTipShare is beyond what an honest member uses, and leaves room for other nodes' balances to differ.
	maxTipShare = 5.0 / 8
	// importTipDelay lets a sponsor's block spread first. Each hop fetches its past by hash.
	importTipDelay = 5 * time.Second
)

// GetTipLimit returns the highest sequence of a member that a new tip may name.
func (l *Ledger) GetTipLimit(member block.MemberID) uint64 {
	current := l.accounts[member]
	switch {
	case current.getUsedShare() > maxTipShare || l.refilledAt.Sub(current.importedAt) < importTipDelay:
		return 0
	case current.isBursting():
		return current.spread.settledSequence
	}
	return Unlimited
}

// spread delays the tips of a bursting member.
type spread struct {
	// settledSequence was sampled one to two spreadPeriods ago, and sampledSequence at sampledAt.
	settledSequence, sampledSequence uint64
	sampledAt                        time.Time
}

func (a *account) isBursting() bool {
	return a.getUsedBytes() > max(burstShare*float64(a.base), minBurstBytes)
}

func (l *Ledger) sampleSpread(current *account, now time.Time) {
	if !current.isBursting() || now.Sub(current.spread.sampledAt) < spreadPeriod {
		return
	}
	sequence := l.options.View.Head(current.id).Sequence
	if current.getUsedShare() > unconfirmedShare {
		sequence = l.options.Holdings.GetSequenceAtMostPeers(current.id)
	}
	current.spread = spread{current.spread.sampledSequence, sequence, now}
}
