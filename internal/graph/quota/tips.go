package quota

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// A node that cannot admit a tip's block makes the tip's creator sponsor it, which costs that honest
// member quota and delays its blocks. So tips stay well behind whatever another node may defer.
const (
	// freeTipShare of a member's base is how far tips may run ahead of most peers. Should
	// those blocks prove to be a fork, sponsorFactor times as much still fits the sponsor's reserve.
	freeTipShare = 1.0 / 8
	// maxTipShare is beyond what an honest member uses, and leaves room for other nodes' balances to differ.
	maxTipShare = 5.0 / 8
	// importTipDelay lets a sponsor's block spread first. Each hop fetches its past by hash.
	importTipDelay = 5 * time.Second
)

// GetTipLimit returns the highest sequence of a member that a new tip may name.
func (l *Ledger) GetTipLimit(member block.MemberID) uint64 {
	current := l.accounts[member]
	switch share := current.getUsedShare(); {
	case share > maxTipShare || l.refilledAt.Sub(current.importedAt) < importTipDelay:
		return 0
	case share > freeTipShare:
		return l.options.Holdings.GetSequenceAtMostPeers(member)
	}
	return Unlimited
}
