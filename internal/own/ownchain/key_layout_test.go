package ownchain

import (
	"testing"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestKeyFileOfALongChainTakesAtMost100BytesPerKey(t *testing.T) {
	layout := selectKeyLayout(1)
	for keyCount := uint64(30e6); keyCount < 50e9; keyCount += keyCount / 100 {
		if size := layout.getWrittenSlotEnd(keyCount) * keySlotBytes; size > 100*keyCount {
			t.Fatalf("%d keys take %d bytes each, expected at most 100", keyCount, size/keyCount)
		}
	}
}

func TestNewKeyLayoutKeepsTheWrittenTables(t *testing.T) {
	for keyCount := uint64(1); keyCount < 50e9; keyCount += 1 + keyCount/50 {
		writtenEnd := keyLayout(0).getWrittenSlotEnd(keyCount)
		layout := selectKeyLayout(writtenEnd)
		if layout.getWrittenSlotEnd(keyCount) != writtenEnd ||
			layout.getSlotEnd(keyCount) != keyLayout(0).getSlotEnd(keyCount) {
			t.Fatalf("the layout %d moves the tables of %d keys", layout, keyCount)
		}
	}
}

func TestKeyLayoutChangesOnlyAfterTheUpgradeIsFinalized(t *testing.T) {
	options := getOptions(writeKeyedChain(t, 0).FS())
	chain := testnetwork.Must(Open(options))
	if chain.keyLayout != 0 {
		t.Errorf("the layout is %d before the upgrade is finalized, expected 0", chain.keyLayout)
	}
	chain.log.Finalize(protocol.V5)
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	if stored := testnetwork.Must(readCheckpoint(&options)); stored.keyLayout != selectKeyLayout(1) {
		t.Errorf("the stored layout is %d, expected %d", stored.keyLayout, selectKeyLayout(1))
	}
}

func TestKeysAreFoundInDoubledTablesAfterRestarts(t *testing.T) {
	disk := simdisk.New(1)
	chain := testnetwork.Must(Open(getOptions(disk.FS())))
	// The tables after the first have 1,024, 2,048 and more slots.
	chain.keyLayout = keyLayout(keyLayout(0).getFirst().getNext().firstSlot)
	const batchSize, batchCount = 700, 20
	for batch := range uint64(batchCount) {
		appendKeyedRecords(t, chain, batch*batchSize+1, (batch+1)*batchSize)
		requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
		disk.PowerLoss()
		chain = testnetwork.Must(Open(getOptions(disk.FS())))
	}
	for sequence := uint64(1); sequence <= batchSize*batchCount; sequence++ {
		found, absent := testnetwork.Must(
			chain.FindKey(getKey(sequence)),
		), testnetwork.Must(
			chain.FindKey(getKey(sequence<<32)),
		)
		if found != sequence || absent != 0 {
			t.Fatalf("key %d has sequence %d, and an unused key has %d", sequence, found, absent)
		}
	}
	size := testnetwork.Must(disk.FS().Stat("own/" + keyFileName)).Size()
	if problems := checkReadOnly(t, disk).Problems; size > 100*batchSize*batchCount || len(problems) > 0 {
		t.Errorf("the file has %d bytes and the problems %q, expected at most 100 per key and none", size, problems)
	}
	runScrub(t, chain)
}
