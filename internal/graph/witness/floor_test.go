package witness

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestTrackerMatchesTransitiveClosureWhileTheFloorRises(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		graph := testgraph.Generate(random, 8, 1, 300)
		shared := graph.NewArchive(random)
		var eligible []block.MemberID
		for _, member := range graph.Network.Members[1:] {
			eligible = append(eligible, member.ID)
		}
		store := testnetwork.Must(blockstore.Open(shared.NewStoreOptions(testgraph.ArchiveSegmentBytes / 2)))
		trackers, deletedCount := map[block.ID]*Tracker{}, 0
		for _, group := range graph.DrawLog(random, 5) {
			testnetwork.Must(0, testgraph.Store(store, [][]*block.HashedRange{group}, time.Unix(1, 0)))
			trackers[group[0].LastID()] = testnetwork.Must(NewTracker(store.Durable(), group[0].LastID(), eligible))
			deletedCount += shared.RaiseFloor(store, random.IntN(2))
			for _, tracker := range trackers {
				if tracker.nextCheckBytes = 0; random.IntN(20) == 0 {
					testnetwork.Must(0, tracker.Advance())
				}
			}
		}
		for target, tracker := range trackers {
			testnetwork.Must(0, tracker.Advance())
			expected := findFirstSequences(graph, target, eligible)
			for _, member := range eligible {
				if sequence, _ := tracker.GetFirstSequence(member); member != target.Creator && sequence != expected[member] {
					t.Fatalf(
						"seed %d: %s witnesses %s from sequence %d, expected %d",
						seed,
						member,
						target,
						sequence,
						expected[member],
					)
				}
			}
		}
		if deletedCount < 5 {
			t.Fatalf("seed %d: %d segments were deleted, expected at least 5", seed, deletedCount)
		}
	}
}
