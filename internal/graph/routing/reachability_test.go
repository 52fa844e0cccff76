package routing

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
)

func TestCountToInfinityIsNoRoute(t *testing.T) {
	const none = wire.Unreachable
	for name, test := range map[string]struct {
		distances []int // one per second
		hasBlocks bool
		// expectedSince is an index in distances, or -1 for a reachable creator.
		expectedSince int
	}{
		"count":             {distances: []int{10, 10, 150, 290, 430}, expectedSince: 2},
		"end of a count":    {distances: []int{10, 150, 290, 7800, none, 7700, none}, expectedSince: 1},
		"withdrawn":         {distances: []int{10, none, none, none, none, none, none, none, none}, expectedSince: 1},
		"never offered":     {distances: []int{none, none}, expectedSince: 0},
		"detour":            {distances: []int{10, 1050, 1050, 1050, 1050}, expectedSince: -1},
		"load":              {distances: []int{10, 20, 30, 40, 50}, expectedSince: -1},
		"rise with blocks":  {distances: []int{10, 150, 290, 430}, hasBlocks: true, expectedSince: -1},
		"return":            {distances: []int{10, 150, 290, 430, 10}, expectedSince: -1},
		"settled detour":    {distances: []int{10, 150, 290, 430, 430, 430, 430, 430, 430, 430}, expectedSince: -1},
		"return after none": {distances: []int{none, none, 10}, expectedSince: -1},
	} {
		start := time.Unix(1000, 0)
		var state reachability
		var since, expected time.Time
		var sequence uint64
		for second, distance := range test.distances {
			if test.hasBlocks {
				sequence++
			}
			now := start.Add(time.Duration(second) * time.Second)
			since = state.addSample(sequence, distance, now)
			if second == test.expectedSince {
				expected = now
			}
		}
		if !since.Equal(expected) {
			t.Errorf("%s: unreachable since %v, expected %v", name, since, expected)
		}
	}
}
