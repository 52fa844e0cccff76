package blockstore

import (
	"sync"

	"github.com/salvora/blocklace/block"
)

// maxLoadedForkCount exceeds the loads that can be pending.
const maxLoadedForkCount = 8 << 10

// loadedForks keeps the results of the searches among a floor's forks that were loaded for an event loop. One search reads
// every segment with such a sequence, which the archive's cache need not hold at once. It is safe for concurrent use.
type loadedForks struct {
	mutex    sync.Mutex
	branches map[block.ID]uint32
}

func (l *loadedForks) find(id block.ID) (branch uint32, isLoaded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	branch, isLoaded = l.branches[id]
	return branch, isLoaded
}

func (l *loadedForks) put(id block.ID, branch uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.branches == nil || len(l.branches) >= maxLoadedForkCount {
		l.branches = map[block.ID]uint32{}
	}
	l.branches[id] = branch
}
