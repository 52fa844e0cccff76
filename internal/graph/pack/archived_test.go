package pack_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestRangesThatStartBelowTheFloorShareRequests(t *testing.T) {
	const memberCount = 40
	network := testnetwork.New(1, memberCount)
	shared := testgraph.NewArchive(network.Roster)
	options := shared.NewStoreOptions(32 << 10)
	store := testnetwork.Must(blockstore.Open(options))
	var first []*block.HashedRange
	var data []byte
	var chain *testnetwork.Chain
	for _, member := range network.Members[1:] {
		chain = member.NewChain()
		first = append(first, chain.Extend(10))
		chain.Extend(5)
		data = chain.SignRange(5, 15).AppendEncoding(data)
	}
	testnetwork.Must(0, testgraph.Store(store, [][]*block.HashedRange{first}, time.Unix(1, 0)))
	filler := network.Members[0].NewChain()
	for range 40 {
		testnetwork.Must(0, testgraph.Store(store, [][]*block.HashedRange{{filler.Extend(200)}}, time.Unix(1, 0)))
		shared.AddSegment(store)
	}
	shared.RaiseFloor(store, 100)
	if !store.Committed().IsBelowFloor(chain.Head().Creator, 10) {
		t.Fatal("the floor has not passed the first group")
	}
	testnetwork.Must(0, store.Close())
	options.Archive = shared.Open()
	store = testnetwork.Must(blockstore.Open(options))
	defer store.Close()

	getCount := shared.Objects.CountGets()
	verified := testnetwork.Must(pack.Verify(data, network.Roster, network.Roster.Verifier(), store.Committed()))
	group := testnetwork.Must(verified.Close(store.Committed()))
	if getCount = shared.Objects.CountGets() - getCount; len(group) != memberCount-1 || getCount > 5 {
		t.Errorf(
			"the pack has %d new ranges after %d requests, expected %d after at most 5",
			len(group),
			getCount,
			memberCount-1,
		)
	}
}
