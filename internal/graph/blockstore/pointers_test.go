package blockstore

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestCountHeldPointersStopsAtTheFirstThatIsNotHeld(t *testing.T) {
	const pointerCount = 2*pointerBatchLength + 3
	store := openStore(t, simdisk.New(0).FS(), 0)
	view := store.Committed()
	held := extendUnsigned(view.Head(block.MemberID{1}), pointerCount, 0)
	appendRanges(t, store, held)
	for _, isEvicted := range []bool{false, true} {
		if isEvicted {
			store.graph.chains[held.Creator].hashes = hashWindow{}
		}
		for wrongIndex := range pointerCount + 1 {
			pointers := make([]block.Pointer, pointerCount)
			for i := range pointers {
				id := block.ID{Creator: held.Creator, Sequence: uint64(i + 1), Hash: held.Hashes[i]}
				if i == wrongIndex {
					id.Hash[len(id.Hash)-1]++
				}
				pointers[i] = block.Pointer{ID: id, Kind: block.PointerReference}
			}
			source := extendUnsigned(view.Head(block.MemberID{2}), 1, 0, pointers...)
			for _, knownCount := range []int{0, wrongIndex / 2, wrongIndex} {
				count, areAllHeld := view.CountHeldPointers(&source.Range, knownCount)
				if count != wrongIndex || areAllHeld != (wrongIndex == pointerCount) {
					t.Errorf("with %d known and isEvicted=%t, CountHeldPointers = %d, %t, expected %d",
						knownCount, isEvicted, count, areAllHeld, wrongIndex)
				}
			}
			if count, _ := store.Durable().CountHeldPointers(&source.Range, 0); count != 0 {
				t.Errorf("the durable view holds %d unsynced targets", count)
			}
		}
	}
}

func TestRemoveRecentBlocksKeepsThoseThatDiffer(t *testing.T) {
	const blockCount = 2*pointerBatchLength + 3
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
