package replica

import (
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/graph/causal"
)

// recordOverheadBytes exceeds what a range takes in the log, the journal and the index beside its own encoding.
const recordOverheadBytes = 256

// SetIngestPaused makes a recovered node store no more blocks of other members, or ends that. Its links stay open:
// the own chain still needs the peers' reports, and proofs and roster updates still spread.
func (r *Replica) SetIngestPaused(isPaused bool) { r.ingester.isPauseRequested.Store(isPaused) }

// isPaused lets a node recover as far as Options.Space allows, since it gives no negative answer before.
func (in *ingester) isPaused() bool {
	return in.isPauseRequested.Load() && in.isRecovered() || in.isOutOfSpace()
}

// isLowOnSpace reports that storing is paused, or will be after the recovery.
func (in *ingester) isLowOnSpace() bool { return in.isPauseRequested.Load() || in.isOutOfSpace() }

// isExemptFromSpace is true for own blocks, which publish the erasures, while the own chain's log bounds them.
func (in *ingester) isExemptFromSpace(creator block.MemberID) bool {
	return creator == in.self.Member && !in.space.IsOwnChainSuspended()
}

// isOutOfSpace reports that the last group which spendSpace has refused would be refused again.
func (in *ingester) isOutOfSpace() bool {
	if in.refusedBytes > 0 && in.space.HasRoom(diskspace.Graph, in.refusedBytes) {
		in.refusedBytes = 0
	}
	return in.refusedBytes > 0
}

// spendSpace charges a group and the reference index's entries for it, or returns causal.ErrDeferred.
func (in *ingester) spendSpace(group []*block.HashedRange) error {
	var byteCount int64
	for _, signed := range group {
		if !in.isExemptFromSpace(signed.Creator) {
			byteCount += 2*int64(signed.EncodedSize()) + recordOverheadBytes
		}
	}
	if byteCount == 0 || in.space.TrySpend(diskspace.Graph, byteCount) {
		return nil
	}
	in.refusedBytes = byteCount
	return fmt.Errorf("%w: a group needs %d bytes: %w", causal.ErrDeferred, byteCount, diskspace.ErrExhausted)
}
