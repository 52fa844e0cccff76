package catchup

import (
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// minRelayedBytes spares the small groups of live traffic a search of the cache.
	minRelayedBytes    = 64 << 10
	maxRelayCacheBytes = 32 << 20
	relayRetention     = 5 * time.Second
)

// relayCache keeps the last packs of a backlog as they were received. Passing one
// on costs no read and no build, and keeps its derived pointers, which a pack
// built from the stored group lacks. It is safe for concurrent use.
type relayCache struct {
	mutex     sync.Mutex
	packs     []relayedPack // oldest first
	byteCount int
}

type relayedPack struct {
	position   blockstore.GroupPosition
	rangeCount int
	data       []byte
	addedAt    time.Time
	// takenCount counts the siblings' responses that have selected it.
	takenCount int
}

func (c *relayCache) add(added relayedPack) {
	c.mutex.Lock()
	c.packs, c.byteCount = append(c.packs, added), c.byteCount+len(added.data)
	c.mutex.Unlock()
	c.evict(added.addedAt, false)
}

// evict with dropsTaken also drops the packs that both siblings have.
func (c *relayCache) evict(now time.Time, dropsTaken bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.packs) > 0 && (c.byteCount > maxRelayCacheBytes || now.Sub(c.packs[0].addedAt) > relayRetention ||
		dropsTaken && c.packs[0].takenCount >= network.NodeCount-1) {
		c.byteCount -= len(c.packs[0].data)
		c.packs[0], c.packs = relayedPack{}, c.packs[1:]
	}
}

// markTaken reports that a sibling gets the pack of the group at position.
func (c *relayCache) markTaken(position blockstore.GroupPosition) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.packs {
		if c.packs[index].position == position {
			c.packs[index].takenCount++
		}
	}
}

// find returns the pack that a group was stored from, or nil. It also returns nil
// if the scan omits some of the group's ranges.
func (c *relayCache) find(group blockstore.GroupSummary) []byte {
	if group.RangeBytes < minRelayedBytes {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range c.packs {
		if cached := &c.packs[i]; cached.position == group.Position && cached.rangeCount == group.RangeCount &&
			len(cached.data) <= group.RangeBytes {
			return cached.data
		}
	}
	return nil
}
