package apiserver

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestCreatorWithoutASecondHolderDelaysNoOtherInAFrontierWatch(t *testing.T) {
	f := newFixture(t)
	honest, flooder := f.chains[1], f.chains[2]
	f.expose(honest.Extend(1), flooder.Extend(1))
	stream := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{Packed: true}))
	defer stream.Close()
	expectHeads := func(expected ...block.ID) {
		t.Helper()
		var heads block.Frontier
		for len(heads) == 0 {
			response, err := stream.Receive()
			f.check(err)
			heads, _, err = block.DecodeFrontier(response.GetPackedHeads())
			f.check(err)
		}
		if !slices.Equal(heads, block.NewFrontier(expected)) {
			t.Fatalf("heads = %v, expected %v", heads, expected)
		}
	}
	shareHeads := func(heads ...block.ID) { f.replica.sharedHeads.Store(new(block.NewFrontier(heads))) }
	expectHeads(honest.Head(), flooder.Head())

	shareHeads(honest.Head(), flooder.Head())
	ranges := []*block.HashedRange{honest.Extend(1), flooder.Extend(9)}
	f.replica.unconfirmed.Store(new(flooder.IDAt(6)))
	f.check(testgraph.Store(f.store, [][]*block.HashedRange{ranges}, time.Now()))
	shareHeads(honest.Head(), flooder.IDAt(5))
	expectHeads(honest.Head(), flooder.IDAt(5))

	// The waiting response must not move this head back.
	f.expose(honest.Extend(1))
	shareHeads(honest.Head(), flooder.IDAt(5))
	expectHeads(honest.Head())

	f.replica.unconfirmed.Store(nil)
	expectHeads(flooder.Head())
}

func TestFrontierWatchSendsNoSharedHeadWithoutASecondHolder(t *testing.T) {
	f := newFixture(t)
	chain := f.chains[1]
	f.expose(chain.Extend(1))
	confirmed := chain.Head()
	stream := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{}))
	testnetwork.Must(stream.Receive())
	next := chain.Extend(1)
	f.replica.unconfirmed.Store(new(chain.Head()))
	f.replica.sharedHeads.Store(&block.Frontier{confirmed})
	f.expose(next)
	f.replica.sharedHeads.Store(&block.Frontier{chain.Head()})
	hasHeads := func(response *lacev1.WatchFrontierResponse) bool { return len(response.GetHeads()) > 0 }
	if err := receiveAll(stream, hasHeads); err == nil {
		t.Error("the watch has sent a head that a sibling has advertised, but not confirmed")
	}
}

func TestWatchAtAStaleNodeWaitsForASecondHolderNoLongerThanItMayBeSilent(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[1].Extend(1))
	stream := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{}))
	testnetwork.Must(stream.Receive())
	next := f.chains[1].Extend(1)
	f.replica.unconfirmed.Store(new(next.LastID()))
	f.replica.sharedHeads.Store(&block.Frontier{})
	f.replica.isStale.Store(true)
	f.expose(next)
	err := receiveAll(stream, func(response *lacev1.WatchFrontierResponse) bool { return len(response.GetHeads()) > 0 })
	f.expectCode("frontier watch", err, connect.CodeUnavailable)
	if wait := time.Duration(f.replica.grantedHolderWait.Load()); wait > maxStaleSilence {
		t.Errorf("the watch has waited for up to %v, expected at most %v", wait, maxStaleSilence)
	}
}
