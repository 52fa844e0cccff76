package decisions

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/graph/refindex"
)

const (
	floorInterval = time.Second
	maxFloors     = 3600
)

// floor states that the index had reached end while the own chain ended at ownSequence or before. A
// tag binds the proposal's hash, so no verdict on a later own proposal precedes end. There is no such
// bound for another member's proposal, which a verdict can overtake.
type floor struct {
	ownSequence uint64
	end         refindex.Position
}

// floors lets the search for the verdicts on a recent own proposal skip the older index files. It is
// safe for concurrent use.
type floors struct {
	mutex sync.Mutex
	// list is in ascending order.
	list []floor
}

func (f *floors) add(added floor) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.list = append(f.list[max(0, len(f.list)+1-maxFloors):], added)
}

// find returns the position from which to search for the verdicts on the own block at sequence.
func (f *floors) find(sequence uint64) refindex.Position {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(f.list, sequence, func(candidate floor, sequence uint64) int {
		return cmp.Compare(candidate.ownSequence, sequence)
	})
	if index == 0 {
		return refindex.Position{}
	}
	return f.list[index-1].end
}
