package sequencer

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// Only a holder of a record's terms salt can answer it. So the erasure of a record whose salt has never left the nodes
// needs no search for answers, and the log marks a record before that salt leaves.
//
// A missing mark proves nothing for a record from before the marks, or from before a restore, which can have lost it. So a
// record is tracked only in the cluster in which it was appended, to which its metadata salt is bound. See
// journal/disclosure-marks.md.

const (
	trackingDomain = "lace disclosure tracking"
	// The binding precedes that of bindKeyOwner, and both leave a salt 160 random bits.
	trackingEnd    = len(block.Salt{}) - keyOwnerBytes
	trackingOffset = trackingEnd - 4
)

// bindCluster returns salt with four bytes replaced by a digest of its start and the nonce of a cluster ID.
func bindCluster(salt block.Salt, nonce uint64) block.Salt {
	var input [len(trackingDomain) + trackingOffset + 8]byte
	data := append(append(input[:0], trackingDomain...), salt[:trackingOffset]...)
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(data, nonce))
	copy(salt[trackingOffset:trackingEnd], digest[:])
	return salt
}

// getTrackingNonce returns the nonce for the records that are appended now, or nil while a sibling may run a release
// without marks. It runs on any goroutine. An outdated result only leaves those records untracked.
func (s *Sequencer) getTrackingNonce() *uint64 {
	if s.finalized.Get() < protocol.V5 {
		return nil
	}
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	return new(s.status.ClusterID.Nonce)
}

// setUndisclosed completes a record that was just read.
func (s *Sequencer) setUndisclosed(content *Content) {
	salt := content.Record.Metadata.Salt
	content.IsUndisclosed = content.State == ContentAvailable && len(content.Tags) == 0 && !content.HasDisclosureMark &&
		bindCluster(salt, s.node.ClusterID().Nonce) == salt
}

// MarkDisclosed must succeed before the terms salt of a record with Content.IsUndisclosed leaves the node. It appends no
// block.
func (s *Sequencer) MarkDisclosed(sequences []uint64, done func(error)) {
	var items [][]byte
	for part := range slices.Chunk(sequences, ownchain.MaxDisclosedSequences) {
		items = append(items, (&ownchain.Item{Kind: ownchain.ItemDisclosure, DisclosedSequences: part}).Encode())
	}
	s.startOperation(len(sequences)*8, done, func(request *operation) error {
		if s.space.isSuspended() {
			request.fail(newUnavailableError("disk space to record the first disclosure of a record; ask a sibling"))
		} else {
			s.proposer.proposeItems(request, items, done)
		}
		return nil
	})
}
