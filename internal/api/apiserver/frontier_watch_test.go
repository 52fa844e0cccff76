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
	expectHeads(honest.Head(), flooder.Head())

	f.replica.isConfirmationExpected.Store(true)
	ranges := []*block.HashedRange{honest.Extend(1), flooder.Extend(9)}
	f.replica.unconfirmed.Store(new(flooder.IDAt(6)))
	f.check(testgraph.Store(f.store, [][]*block.HashedRange{ranges}, time.Now()))
	expectHeads(honest.Head(), flooder.IDAt(5))

	f.expose(honest.Extend(1))
	expectHeads(honest.Head())

	f.replica.unconfirmed.Store(nil)
	expectHeads(flooder.Head())
}

func TestFrontierWatchSendsAllHeadsOfAForkedCreatorOnceTheyHaveASecondHolder(t *testing.T) {
	f := newFixture(t)
	honest, offender := f.chains[1], f.chains[2]
	f.expose(offender.Extend(1))
	stream := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{}))
	defer stream.Close()
	expectHeads := func(expected ...block.ID) {
		t.Helper()
		var heads []string
		for len(heads) == 0 {
			heads = testnetwork.Must(stream.Receive()).GetHeads()
		}
		if !slices.Equal(heads, formatAll(block.NewFrontier(expected))) {
			t.Fatalf("heads = %v, expected %v", heads, expected)
		}
	}
	expectHeads(offender.Head())
	fork := offender.Fork(0)
	forkRange := fork.Extend(2)
	f.replica.isConfirmationExpected.Store(true)
	f.replica.unconfirmed.Store(new(fork.Head()))
	f.expose(forkRange, honest.Extend(1))
	expectHeads(honest.Head())
	f.replica.unconfirmed.Store(nil)
	expectHeads(offender.Head(), fork.Head())
}

func TestWatchAtAStaleNodeWaitsForASecondHolderNoLongerThanItMayBeSilent(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[1].Extend(1))
	stream := testnetwork.Must(f.api.WatchFrontier(t.Context(), &lacev1.WatchFrontierRequest{}))
	testnetwork.Must(stream.Receive())
	next := f.chains[1].Extend(1)
	f.replica.unconfirmed.Store(new(next.LastID()))
	f.replica.isConfirmationExpected.Store(true)
	f.replica.isStale.Store(true)
	f.expose(next)
	err := receiveAll(stream, func(response *lacev1.WatchFrontierResponse) bool { return len(response.GetHeads()) > 0 })
	f.expectCode("frontier watch", err, connect.CodeUnavailable)
	if wait := time.Duration(f.replica.grantedHolderWait.Load()); wait > maxStaleSilence {
		t.Errorf("the watch has waited for up to %v, expected at most %v", wait, maxStaleSilence)
	}
}
