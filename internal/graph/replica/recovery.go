package replica

import (
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// ownChainGracePeriod is how long one peer's report of a later own block holds
// back the whole report, so that the block can be fetched. It applies once per
// peer, which keeps a dishonest one from blocking appends.
const ownChainGracePeriod = 5 * time.Second

// recovery tracks what a starting node must hold before it serves reads. It
// cannot tell whether its disk was rolled back, so it goes by its siblings.
type recovery struct {
	// targets has each sibling's first advertised sequences; nil until it is heard from.
	targets    [network.NodeCount][]uint64
	waitingFor string
	// firstDisagreements has when each peer first reported a later own block.
	firstDisagreements map[block.MemberID]time.Time
}

// IsRecovered reports whether the node durably holds what both siblings held
// when it first reached them. Until then it must not serve block reads.
func (r *Replica) IsRecovered() bool { return r.isRecovered.Load() }

// OverrideRecovery ends the wait for siblings. Clients may then miss, for a
// while, blocks that this node had exposed before it lost them.
func (r *Replica) OverrideRecovery() { r.post(func() { r.isRecovered.Store(true) }) }

// SetPeerCount sets the number of peer organizations that the node links to.
func (r *Replica) SetPeerCount(count int) { r.peerCount.Store(int64(count)) }

// OwnChainReport returns how many peer organizations report no own block
// beyond the committed own head, and how many peer organizations there are.
func (r *Replica) OwnChainReport() (agreeingCount, peerCount int) {
	return r.status.Load().agreeingPeerCount, int(r.peerCount.Load())
}

func (r *Replica) handleState(sender *connection, state *wire.State) {
	// A disk that was wiped or rolled back can lack admissions too. A sibling
	// advertises those members' blocks only after this node has announced them.
	if !sender.hasSetTarget && sender.neighbor.IsSibling() && !r.IsRecovered() &&
		state.MemberCount == uint64(r.table.CreatorCount()) && !sender.neighbor.HasUnknownMembers() {
		sender.hasSetTarget = true
		target := make([]uint64, r.table.CreatorCount())
		for creator := range target {
			target[creator] = sender.neighbor.Advertised(creator)
		}
		r.recovery.targets[sender.link.Peer().NodeIndex] = target
	}
	sender.hasReceivedState, sender.source.State = true, *state
}

func (r *Replica) updateRecovery() {
	if r.recovery.waitingFor = ""; r.IsRecovered() {
		return
	}
	if r.recovery.waitingFor = r.describeRecoveryWait(); r.recovery.waitingFor == "" {
		r.isRecovered.Store(true)
		r.options.Logger.Info("the graph is recovered")
	}
}

func (r *Replica) describeRecoveryWait() string {
	durable := r.options.Store.Durable()
	for nodeIndex, target := range r.recovery.targets {
		if nodeIndex == r.options.Self.NodeIndex {
			continue
		}
		if target == nil {
			return fmt.Sprintf("a link to node %d and its roster updates", nodeIndex)
		}
		var missingCount uint64
		for creator, sequence := range target {
			sequence = min(sequence, r.table.Limit(creator))
			missingCount += sequence - min(sequence, durable.Head(r.table.CreatorID(creator)).Sequence)
		}
		if missingCount > 0 {
			return fmt.Sprintf("%d blocks that node %d holds", missingCount, nodeIndex)
		}
	}
	if count := len(r.options.Store.Damage()); count > 0 {
		return fmt.Sprintf("the restoration of %d corrupted ranges", count)
	}
	return ""
}

func (r *Replica) countAgreeingPeers(now time.Time) (count int) {
	self, isMember := r.table.FindCreator(r.options.Self.Member)
	if !isMember {
		return 0
	}
	isHeldBack := false
	for _, open := range r.connections {
		switch peer := open.link.Peer().Member; {
		case open.neighbor.IsSibling() || open.source.State.MemberCount <= uint64(self):
		case open.neighbor.Advertised(self) > r.table.Committed(self):
			if r.recovery.firstDisagreements[peer].IsZero() {
				r.recovery.firstDisagreements[peer] = now
			}
			isHeldBack = isHeldBack || now.Sub(r.recovery.firstDisagreements[peer]) < ownChainGracePeriod
		case open.source.State.IsRecovered:
			count++
		}
	}
	if isHeldBack {
		return 0
	}
	return count
}
