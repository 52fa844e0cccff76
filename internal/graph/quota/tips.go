package quota

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// A node that cannot admit a tip's block makes the tip's creator sponsor it, which costs that honest
// member quota and delays its blocks. So tips stay well behind whatever another node may defer.
const (
	// maxFreeTipBytes is how far a member may be ahead of its rate before tips wait for its blocks to spread.
	maxFreeTipBytes = 1 << 20
	// spreadPeriod is how long most peers must then have held a block. A slower node has fetched it by then.
	spreadPeriod = 2 * time.Second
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

// spread follows what most peers hold of a member that is ahead of its rate.
type spread struct {
	// settledSequence was sampled one to two spreadPeriods ago, and sampledSequence at sampledAt.
	settledSequence, sampledSequence uint64
	sampledAt                        time.Time
}

func (a *account) isBursting() bool {
	return float64(a.base)-a.balance > float64(min(maxFreeTipBytes, a.base/8))
}

func (l *Ledger) sampleSpread(current *account, now time.Time) {
	if current.isBursting() && now.Sub(current.spread.sampledAt) >= spreadPeriod {
		current.spread = spread{current.spread.sampledSequence, l.options.Holdings.GetSequenceAtMostPeers(current.id), now}
	}
}
