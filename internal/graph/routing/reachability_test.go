package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

func TestRouteThatGrowsWithoutABlockIsWithdrawnForTheHoldDown(t *testing.T) {
	const none = wire.Unreachable
	for name, test := range map[string]struct {
		distances []int // one per second
		// blockSeconds are the indexes in distances at which a block arrives, and expected those of a withdrawal.
		blockSeconds, expected []int
	}{
		"count":            {distances: []int{10, 10, 150, 290, none, none, none, 10}, expected: []int{3, 4, 5}},
		"first offer":      {distances: []int{none, none, 1050, 10}},
		"long detour":      {distances: []int{10, 1050, 1050, 1050, 1050, 1050}, expected: []int{1, 2, 3}},
		"load":             {distances: []int{10, 70, 130, 70, 130}},
		"rise with blocks": {distances: []int{10, 290, 600, 1050}, blockSeconds: []int{1, 2, 3}},
		"delivering again": {distances: []int{10, 1050, 1050, 1050}, blockSeconds: []int{2}, expected: []int{1}},
	} {
		var state reachability
		var sequence uint64
		var actual []int
		for second, distance := range test.distances {
			if slices.Contains(test.blockSeconds, second) {
				sequence++
			}
			state.updateHoldDown(sequence, distance, time.Unix(1000+int64(second), 0))
			if state.isWithdrawn() {
				actual = append(actual, second)
			}
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: withdrawn in seconds %v, expected %v", name, actual, test.expected)
		}
	}
}
