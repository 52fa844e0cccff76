package pack

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// mergeSavingBytes is the least that merging takes from a range's size: its
// fixed fields and three varints, less what an extension adds.
const mergeSavingBytes = len(block.MemberID{}) + len(block.Hash{}) + len(block.Signature{}) + 3 - extensionBytes

// ComputeMaxBlockCount returns how many blocks with records fill a group. Only empty blocks can exceed that, and the
// store's memory for a group of forks follows its blocks. So a node forms no larger group or pack that it can divide.
func ComputeMaxBlockCount(maxGroupBytes int) int { return maxGroupBytes / (1 + len(block.Hash{})) }

// Budget selects, from the index alone, the groups that are likely to fill one
// pack. Builders of consecutive selections can then run concurrently.
type Budget struct {
	remainingBytes int
	hasAccepted    bool
}

// NewBudget returns a budget for merged ranges of about targetBytes. It reserves
// a share for the ranges that do not merge. If they take more, the builder
// returns a further pack.
func NewBudget(targetBytes int) *Budget {
	return &Budget{remainingBytes: targetBytes - targetBytes/24}
}

// Accept reports whether a group fits, and if so deducts it. The first always fits.
func (b *Budget) Accept(group blockstore.GroupSummary) bool {
	mergedBytes := group.RangeBytes - group.RangeCount*mergeSavingBytes
	if b.hasAccepted && mergedBytes > b.remainingBytes {
		return false
	}
	b.remainingBytes, b.hasAccepted = b.remainingBytes-mergedBytes, true
	return true
}
