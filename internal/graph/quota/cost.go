package quota

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// What a range costs beyond its encoding. Each value is at least what the node writes.
const (
	// rangeOverheadBytes covers the record's header and its journal and index entries.
	rangeOverheadBytes = 160
	// indexEntryBytes covers the entry of a reference or a tag in the reference index, and its copy during a merge.
	indexEntryBytes = 48
	// forkBlockBytes covers the index entry and the journaled hash of a block off the main branch.
	forkBlockBytes = 128
	// maxResidentBytes is the price of a fork branch or a signing key. Each stays in
	// memory for good, so the price limits their number, not their size on disk.
	maxResidentBytes = 1 << 20
	// minResidentCount is how many of them the smallest quota pays for.
	minResidentCount = 64

	// sponsorFactor multiplies what a sponsor pays. A node stores whatever its siblings
	// hold, so a sponsor can spend its quota at each of them.
	sponsorFactor = network.NodeCount
)

func (a *account) getResidentCost() int64 { return min(maxResidentBytes, a.base/minResidentCount) }

// computeDiskCost returns the bytes that a range takes on the main branch.
func computeDiskCost(signed *block.HashedRange) int64 {
	cost := signed.EncodedSize() + rangeOverheadBytes
	for _, pointer := range signed.Pointers() {
		if pointer.Kind == block.PointerReference {
			cost += indexEntryBytes
		}
	}
	for range signed.Tags() {
		cost += indexEntryBytes
	}
	return int64(cost)
}

func (a *account) computeKeyCost(signed *block.HashedRange) int64 {
	return int64(len(signed.Credentials)) * a.getResidentCost()
}
