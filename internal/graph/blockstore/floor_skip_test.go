package blockstore_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testgraph"
)

// A request makes the node close its links and open its storage again, possibly minutes after it has become ready.
func TestSkipIsRequestedOnlyIfTheStoreIsStillBehindAfterTheReadBack(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	graph := testgraph.Generate(random, 5, 0, 400)
	archive, log := graph.NewArchive(random), graph.DrawLog(random, 1)
	target := blockstore.SkipTarget{Checkpoint: archive.Checkpoint, Serial: archive.Checkpoint.SegmentCount - 1}
	for fetchedCount, expectedErr := range map[int]error{len(log) / 5: nil, len(log): blockstore.ErrSkipOvertaken} {
		store, heldCount := must(blockstore.Open(archive.NewStoreOptions(testgraph.ArchiveSegmentBytes))), len(log)/10
		must(0, testgraph.Store(store, log[:heldCount], time.Unix(1, 0)))
		skip := must(store.StartSkip(target, 1, false))
		must(0, testgraph.Store(store, log[heldCount:fetchedCount], time.Unix(1, 0)))
		isRequested, err := skip.Advance()
		for !isRequested && err == nil {
			isRequested, err = skip.Advance()
		}
		if !errors.Is(err, expectedErr) || isRequested != (expectedErr == nil) {
			t.Errorf("with %d of %d groups, isRequested is %t and the error %v, expected %v",
				fetchedCount, len(log), isRequested, err, expectedErr)
		}
		must(0, store.Close())
	}
}

func TestSkipOfExpendableBlocksReadsNoTile(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	graph := testgraph.Generate(random, 5, 0, 400)
	archive, log := graph.NewArchive(random), graph.DrawLog(random, 1)
	target := blockstore.SkipTarget{Checkpoint: archive.Checkpoint, Serial: archive.Checkpoint.SegmentCount - 1}
	options := archive.NewStoreOptions(testgraph.ArchiveSegmentBytes)
	store := must(blockstore.Open(options))
	must(0, testgraph.Store(store, log[:len(log)/5], time.Unix(1, 0)))
	getCount := archive.Objects.CountGets()
	isRequested := must(must(store.StartSkip(target, 1, true)).Advance())
	if getCount = archive.Objects.CountGets() - getCount; !isRequested || getCount > 1 {
		t.Errorf("isRequested is %t after %d requests, expected true after the one for the catalog", isRequested, getCount)
	}
	must(0, store.Close())
	store = must(blockstore.Open(options))
	if _, serial := store.GetFloor(); serial != target.Serial {
		t.Errorf("the floor is at segment %d, expected %d", serial, target.Serial)
	}
	must(0, store.Close())
}
