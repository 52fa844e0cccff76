package archive_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testgraph"
)

func TestCoverageClaimsOnlyTheCausalPast(t *testing.T) {
	claimCount, pairCount := 0, 0
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		graph := testgraph.Generate(random, 5, int(seed%2), 600)
		a := graph.NewArchive(random)
		reader := a.Open().NewReader(a.Checkpoint)
		pasts := map[block.ID]map[block.ID]bool{}
		for _, header := range graph.Headers {
			past := map[block.ID]bool{header.ID(): true}
			for _, predecessor := range testgraph.ListPredecessors(&header) {
				maps.Copy(past, pasts[predecessor])
			}
			pasts[header.ID()] = past
		}
		final := must(reader.LoadState(a.Checkpoint.SegmentCount))
		for first := uint32(2); first < a.Checkpoint.SegmentCount; first += 3 {
			coverage := must(reader.ComputeCoverage(first, first+1))
			for _, earlier := range must(reader.LoadState(first - 1)).Chains {
				for origin, past := range pasts {
					if origin.Creator == graph.Network.Members[0].ID || len(final.FindChain(earlier.Creator).Branches) > 1 {
						continue
					}
					if pairCount++; coverage.Covers(origin, earlier.Creator) {
						if claimCount++; !past[earlier.Branches[0].Head] {
							t.Fatalf("seed %d: block %s does not follow %s", seed, origin, earlier.Branches[0].Head)
						}
					}
				}
			}
		}
	}
	if claimCount < pairCount/5 {
		t.Errorf("%d of %d pairs are covered, expected a fifth at least", claimCount, pairCount)
	}
}
