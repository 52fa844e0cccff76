package blockstore

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestMatchRecentBlocksMatchesOnlyHashesInMemory(t *testing.T) {
	store := openStore(t, simdisk.New(0).FS(), 0)
	view := store.Committed()
	held := extendUnsigned(view.Head(block.MemberID{1}), MaxMatchCount, 0)
	appendRanges(t, store, held)
	for _, isEvicted := range []bool{false, true} {
		if isEvicted {
			store.graph.chains[held.Creator].hashes = hashWindow{}
		}
		for wrongIndex := range MaxMatchCount {
			var expected [MaxMatchCount]bool
			ids := slices.Collect(held.KeptIDs())
			for index, id := range ids {
				expected[index] = index != wrongIndex && (!isEvicted || id == held.LastID())
			}
			ids[wrongIndex].Hash[len(block.Hash{})-1]++
			if isMatched := view.MatchRecentBlocks(ids); isMatched != expected {
				t.Errorf("with wrongIndex=%d and isEvicted=%t, MatchRecentBlocks = %v", wrongIndex, isEvicted, isMatched)
			}
			if isMatched := store.Durable().MatchRecentBlocks(ids); slices.Contains(isMatched[:], true) {
				t.Errorf("the durable view holds unsynced blocks: %v", isMatched)
			}
		}
	}
}

func TestRemoveRecentBlocksKeepsThoseThatDiffer(t *testing.T) {
	const blockCount = 2*MaxMatchCount + 3
	store := openStore(t, simdisk.New(0).FS(), 0)
	held := extendUnsigned(store.Committed().Head(block.MemberID{1}), blockCount, 0)
	appendRanges(t, store, held)
	unknown := []block.ID{{Creator: block.MemberID{2}, Sequence: 1}, {Creator: held.Creator, Sequence: blockCount + 1}}
	ids, expected := slices.Clone(unknown), slices.Clone(unknown)
	for i, hash := range held.Hashes {
		id := block.ID{Creator: held.Creator, Sequence: uint64(i + 1), Hash: hash}
		if i%5 == 0 {
			id.Hash[0]++
			expected = append(expected, id)
		}
		ids = append(ids, id)
	}
	if kept := store.Committed().RemoveRecentBlocks(ids); !slices.Equal(kept, expected) {
		t.Errorf("RemoveRecentBlocks = %v, expected %v", kept, expected)
	}
}
