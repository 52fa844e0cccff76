package ownchain

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/internal/own/slotfile"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestRevertedSlotDoesNotHideADisclosureMark(t *testing.T) {
	chain := testnetwork.Must(Open(getOptions(writeKeyedChain(t, 0).FS())))
	staleSlot := testnetwork.Must(chain.blocks.Get(700))
	applyItems(t, chain, nil, Item{Kind: ItemDisclosure, DisclosedSequences: []uint64{700, 1 << 40}})
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	for sequence, expected := range map[uint64]bool{700: true, 701: false} {
		content := testnetwork.Must(chain.ReadContent(sequence, true))
		if content.HasDisclosureMark != expected || content.State != ContentAvailable {
			t.Errorf("block %d has state %d, expected content and a mark: %t", sequence, content.State, expected)
		}
	}
	requireNoError(t, chain.blocks.Write(700, staleSlot))
	chain = testnetwork.Must(Open(chain.options))
	if _, err := chain.ReadContent(700, false); !errors.Is(err, slotfile.ErrCorrupt) {
		t.Errorf("the read has error %v, expected %v", err, slotfile.ErrCorrupt)
	}
}
