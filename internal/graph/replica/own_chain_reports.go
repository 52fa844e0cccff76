package replica

import (
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/routing"
)

// ownChainGracePeriod is how long one peer's report of a later own block holds
// back the whole report, so that the block can be fetched. It applies once per
// peer, which keeps a dishonest one from blocking appends.
const ownChainGracePeriod = 5 * time.Second

// ownChainReports compares the organization's own chain with what its peers hold of it.
type ownChainReports struct {
	self      block.MemberID
	table     *routing.Table
	peerCount atomic.Int64
	// firstDisagreements has when each peer first reported a later own block.
	firstDisagreements map[block.MemberID]time.Time
}

// SetPeerCount sets the number of peer organizations that the node links to.
func (r *Replica) SetPeerCount(count int) { r.ownChain.peerCount.Store(int64(count)) }

// OwnChainReport returns how many peer organizations report no own block
// beyond the committed own head, and how many peer organizations there are.
func (r *Replica) OwnChainReport() (agreeingCount, peerCount int) {
	return r.status.Load().agreeingPeerCount, int(r.ownChain.peerCount.Load())
}

func (o *ownChainReports) countAgreeingPeers(connections []*connection, now time.Time) (count int) {
	self, isMember := o.table.FindCreator(o.self)
	if !isMember {
		return 0
	}
	isHeldBack := false
	for _, open := range connections {
		switch peer := open.link.Peer().Member; {
		case open.neighbor.IsSibling() || open.source.State.MemberCount <= uint64(self):
		case open.neighbor.Advertised(self) > o.table.Committed(self):
			if o.firstDisagreements[peer].IsZero() {
				o.firstDisagreements[peer] = now
			}
			isHeldBack = isHeldBack || now.Sub(o.firstDisagreements[peer]) < ownChainGracePeriod
		case open.source.State.IsRecovered:
			count++
		}
	}
	if isHeldBack {
		return 0
	}
	return count
}
