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
		skip := must(store.StartSkip(target, 1))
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
