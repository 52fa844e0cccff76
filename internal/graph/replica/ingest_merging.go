package replica

import "github.com/salvora/blocklace/block"

// minMergeableCount is how many staged ranges must follow another of their creator
// before merging is worth its pass over all pointers.
const minMergeableCount = 16

// mergeStaged joins each creator's consecutive ranges, so that only the last signature is verified and
// stored. A node that lacks CPU time thereby spends less per block the further it falls behind.
//
// A joined range waits for the predecessors of all its parts, and ranges that are joined at
// different sequences can wait for each other without end. So only ranges that commit in this
// step are joined, and none that a subscriber still needs. See journal/slow-nodes.md.
func (in *ingester) mergeStaged() {
	if in.successorCount < minMergeableCount {
		return
	}
	arriving := make([]*block.HashedRange, 0, len(in.staged))
	for index := range in.staged {
		if staged := &in.staged[index]; !staged.isCopy {
			arriving = append(arriving, staged.hashed)
		}
	}
	heads, maxCount := in.gate.PredictHeads(arriving), in.getRoster().Settings().MaxBlocksPerSignature
	kept, lastIndexes := in.staged[:0], map[int]int{}
	for _, next := range in.staged {
		if next.isCopy {
			kept = append(kept, next)
			continue
		}
		index, hasPrevious := lastIndexes[next.creator]
		if hasPrevious && next.sender != nil && kept[index].sender == next.sender &&
			next.hashed.Last() <= heads[next.hashed.Creator] &&
			(next.isServed && kept[index].isServed || !in.table.HasSubscribers(next.creator)) {
			if joined := kept[index].hashed.Join(next.hashed, maxCount); joined != nil {
				kept[index].hashed = joined
				continue
			}
		}
		lastIndexes[next.creator], kept = len(kept), append(kept, next)
	}
	clear(in.staged[len(kept):])
	in.staged = kept
}
