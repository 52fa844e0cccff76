package apiserver

import (
	"flag"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var forkCount = flag.Int("fork-count", 20_000, "fork branches in TestCursorsStaySmallBesideManyForks")

func TestCursorsStaySmallBesideManyForks(t *testing.T) {
	const groupSize, maxCursorBytes = 500, 300 << 10
	if testing.Short() {
		t.Skip("its one reader shares no state, and takes two minutes under the race detector")
	}
	f := newFixture(t)
	f.expose(f.chains[1].Extend(1), f.chains[2].Extend(1))
	target := f.chains[2].Head()
	var groups [][]*block.HashedRange
	for index := range *forkCount {
		if index%groupSize == 0 {
			groups = append(groups, nil)
		}
		fork := f.chains[1].Fork(0)
		fork.AppendHeader(
			block.Header{
				Commitment: block.Hash{byte(index), byte(index >> 8), byte(index >> 16), 1},
				Pointers:   []block.Pointer{{ID: target, Kind: block.PointerReference}},
			},
		)
		groups[index/groupSize] = append(groups[index/groupSize], fork.Publish())
	}
	f.check(testgraph.Store(f.store, groups, time.Now()))

	// This client retries while the reference index is behind.
	api := testnetwork.Must(
		client.New(f.profile, client.Options{FailoverTimeout: time.Minute, RetryTimeout: 5 * time.Minute}),
	)
	defer api.Close()
	listAll := func(request *lacev1.ListBlocksRequest) (blockCount int) {
		listed := map[string]bool{}
		for hasMore := true; hasMore; {
			if len(request.GetCursor()) > maxCursorBytes {
				t.Errorf(
					"cursor has %d bytes after %d blocks, expected at most %d",
					len(request.GetCursor()),
					len(listed),
					maxCursorBytes,
				)
			}
			page := testnetwork.Must(api.ListBlocks(t.Context(), request))
			for _, next := range page.GetBlocks() {
				if listed[next.GetId()] {
					t.Fatalf("block %s is repeated", next.GetId())
				}
				listed[next.GetId()] = true
			}
			request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
		}
		return len(listed)
	}
	requests := map[string]*lacev1.ListBlocksRequest{
		"no filter":  {Limit: 7777},
		"creators":   {Limit: 7777, Filter: &lacev1.Filter{Creators: []string{"member-1", "member-3"}}},
		"references": {Limit: 7777, Filter: &lacev1.Filter{References: target.String()}},
	}
	for name, otherCount := range map[string]int{"no filter": 2, "creators": 1, "references": 0} {
		if count := listAll(requests[name]); count != *forkCount+otherCount {
			t.Errorf("%s: listed %d blocks, expected %d", name, count, *forkCount+otherCount)
		}
	}

	stream := testnetwork.Must(f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{FromNow: true}))
	defer stream.Close()
	requests["from now"] = &lacev1.ListBlocksRequest{Cursor: testnetwork.Must(stream.Receive()).GetCursor()}
	f.exposeReference(3, target)
	for name, request := range requests {
		if count := listAll(request); count != 1 {
			t.Errorf("%s: listed %d blocks after the last cursor, expected 1", name, count)
		}
	}
}
