package ownchain

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestLostBlocksAreFoundAroundAnIntervalAcrossACheckpoint(t *testing.T) {
	options := getOptions(simdisk.New(1).FS())
	loader := testnetwork.Must(NewLoader(options.FS, options.Directory, options.NetworkID, options.Member))
	head := block.ID{Hash: testNetwork.ID}
	// The blocks are records, lost or empty.
	for _, kind := range "RLELRRLR" {
		record := newRecord(head.Sequence + 1)
		header := block.Header{Creator: testMember.ID, Sequence: head.Sequence + 1, PreviousHash: head.Hash}
		if header.Empty = kind == 'E'; !header.Empty {
			header.Commitment = record.Commitment(testMember.ID)
		}
		if header.Sequence == 1 {
			header.Credential = &testMember.Credential
		}
		if kind != 'R' {
			record = nil
		}
		requireNoError(t, loader.Add(&header, record, false))
		head = header.ID()
	}
	requireNoError(t, loader.Close())
	chain := testnetwork.Must(Open(options))
	defer chain.Close()
	for bounds, expected := range map[[2]uint64][]uint64{
		{1, 1}: {2}, {5, 6}: {4, 7}, {1, 5}: {7}, {8, 8}: {7}, {1, 8}: nil, {3, 3}: {2, 4},
	} {
		var sequences []uint64
		for _, id := range testnetwork.Must(chain.ListLostAround(bounds[0], bounds[1])) {
			sequences = append(sequences, id.Sequence)
		}
		if !slices.Equal(sequences, expected) {
			t.Errorf("the lost blocks around %v are %v, expected %v", bounds, sequences, expected)
		}
	}
}
