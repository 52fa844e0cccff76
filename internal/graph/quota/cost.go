package quota

import (
	"encoding/binary"

	"github.com/salvora/blocklace/block"
)

// What a range costs beyond its encoding. Each value is at least what the node writes for a main branch.
const (
	// rangeOverheadBytes covers the record's header and its journal and index entries.
	rangeOverheadBytes = 160
	// indexEntryBytes covers the entry of a reference or a tag in the reference index, and its copy during a merge.
	indexEntryBytes = 48
	// minBlockBytes is the encoding of a block with a record. An empty block takes one byte, but on a fork branch
	// each block also takes about 71 bytes of log and index.
	minBlockBytes = 33
	// maxKeyBytes is the price of a signing key. A key stays in memory for good, so the price limits their number.
	maxKeyBytes = 1 << 20
	// minKeyCount is how many keys the smallest base pays for.
	minKeyCount = 64
)

// computeCost returns the price of one of the member's ranges. It is the same on every branch and for every payer,
// because one node's main branch is another node's fork.
func (m *memberState) computeCost(signed *block.HashedRange) float64 {
	cost := max(signed.EncodedSize(), signed.Count*minBlockBytes) + rangeOverheadBytes
	cost += signed.ReferenceAndTagCount * indexEntryBytes
	return float64(cost) + m.computeKeyCost(len(signed.Credentials))
}

// computeOverheadCost returns the part of computeCost that the sender of a range can raise by choosing its ends:
// all but the blocks, and their keys, which may follow the last block that a sponsor needs.
func (m *memberState) computeOverheadCost(signed *block.HashedRange) float64 {
	return float64(signed.EncodedSize()-len(signed.Bodies)+rangeOverheadBytes) + m.computeKeyCost(len(signed.Credentials))
}

func (m *memberState) computeKeyCost(credentialCount int) float64 {
	return float64(credentialCount) * min(maxKeyBytes, m.account.capacity/minKeyCount)
}

// EstimateBlockCost returns at least the price of a block without a credential, apart from its range's overhead.
func EstimateBlockCost(referenceCount, tagCount int) int64 {
	const referenceBytes = len(block.MemberID{}) + binary.MaxVarintLen64 + len(block.Hash{})
	const tagBytes = len(block.Tag{})
	return int64(minBlockBytes + min(referenceCount, 1) + referenceCount*(referenceBytes+indexEntryBytes) +
		min(tagCount, 1) + tagCount*(tagBytes+indexEntryBytes))
}
