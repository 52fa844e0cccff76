package ancestry_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/ancestry"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestReplyIsBoundedByTheArchivesTimeAndNotByItsRanges(t *testing.T) {
	const rangeCount = 400
	network := testnetwork.New(1, 1)
	shared, chain := testgraph.NewArchive(network.Roster), network.Members[0].NewChain()
	options := shared.NewStoreOptions(32 << 10)
	store := testnetwork.Must(blockstore.Open(options))
	for range 2 * rangeCount {
		testnetwork.Must(0, testgraph.Store(store, [][]*block.HashedRange{{chain.Extend(100)}}, time.Unix(1, 0)))
		shared.AddSegment(store)
	}
	shared.RaiseFloor(store, rangeCount)
	testnetwork.Must(0, store.Close())
	options.Archive = shared.Open()
	store = testnetwork.Must(blockstore.Open(options))
	defer store.Close()

	getTime := func() time.Time { return time.UnixMilli(100 * int64(shared.Objects.CountGets())) }
	read := func() int {
		blocks := []block.ID{chain.IDAt(100 * rangeCount)}
		return len(ancestry.ReadChains(store.Committed(), blocks, rangeCount, rangeCount, getTime))
	}
	if first, second := read(), read(); first == 0 || second <= first || second == rangeCount {
		t.Errorf("two replies have %d and %d of %d ranges, expected more but not all", first, second, rangeCount)
	}
}
