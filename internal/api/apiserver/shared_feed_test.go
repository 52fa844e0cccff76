package apiserver

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (f *fixture) countFeedFollowers() int {
	shared := &f.server.backend.feed
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	return len(shared.followers)
}

// followFeed reads blockCount blocks, and checks that each cursor names exactly the blocks so far. It resumes from its
// cursor after every restartPeriod responses.
func (f *fixture) followFeed(acceptsSuffix bool, restartPeriod, blockCount int) {
	heads, cursor := map[block.MemberID]block.ID{}, ""
	for blockCount > 0 {
		request := &lacev1.WatchBlocksRequest{Cursor: cursor, AcceptCursorSuffix: acceptsSuffix}
		stream := testnetwork.Must(f.api.WatchBlocks(f.Context(), request))
		for index := 0; index < restartPeriod && blockCount > 0; index++ {
			response := testnetwork.Must(stream.Receive())
			for _, received := range response.GetBlocks() {
				id := testnetwork.Must(block.ParseID(received.GetId()))
				if id.Sequence != heads[id.Creator].Sequence+1 {
					f.Errorf("block %s follows %s", id, heads[id.Creator])
				}
				heads[id.Creator], blockCount = id, blockCount-1
			}
			if cursor += response.GetCursorSuffix(); response.GetCursor() != "" {
				cursor = response.GetCursor()
			}
			named := testnetwork.Must(feed.DecodeCursor(cursor)).Heads
			if len(named) != len(heads) ||
				slices.ContainsFunc(named, func(id block.ID) bool { return heads[id.Creator] != id }) {
				f.Errorf("the cursor names %v, expected %v", named, heads)
				return
			}
		}
		_ = stream.Close()
	}
}

func TestFullFeedsGetEachBlockOnceWhileTheyJoinAndLeaveTheSharedFeed(t *testing.T) {
	const memberCount, groupCount, watchCount = 20, 150, 8
	f := startFixture(t, memberCount)
	f.finalized.Raise(protocol.V5)
	var groups [][]*block.HashedRange
	blockCount := 0
	for index := range groupCount {
		// Some groups exceed a shared page.
		size, group := 1+index%7+index%50/49*400, []*block.HashedRange(nil)
		for offset := range 4 {
			group, blockCount = append(group, f.chains[(index+offset)%memberCount].Extend(size)), blockCount+size
		}
		groups = append(groups, group)
	}
	var watches sync.WaitGroup
	for index := range watchCount {
		watches.Go(func() { f.followFeed(index%2 == 0, []int{groupCount * 10, 9}[index/(watchCount/2)], blockCount) })
	}
	f.waitUntil("all watches follow the shared feed", func() bool { return f.countFeedFollowers() == watchCount })
	for _, group := range groups {
		f.check(testgraph.Store(f.store, [][]*block.HashedRange{group}, time.Now()))
		time.Sleep(time.Millisecond)
	}
	watches.Wait()
	f.waitUntil("the feed has no followers", func() bool { return f.countFeedFollowers() == 0 })
	if shared := &f.server.backend.feed; shared.firstSerial == 0 || shared.byteCount > 0 {
		t.Errorf(
			"the feed has dropped %d pages and keeps %d bytes, expected some and none",
			shared.firstSerial,
			shared.byteCount,
		)
	}
}

func TestFollowerTakesNoPageThatIsDroppedOrPrecedesAConviction(t *testing.T) {
	f := newFixture(t)
	service := &blockService{f.server.backend}
	join := func() *feedFollower {
		_, cursor, err := feed.GetEndCursor(service.view)
		f.check(err)
		reader := feed.NewReader(service.view, nil, cursor, feed.Filter{})
		joined, _, err := service.fillPageAndJoin(t.Context(), reader, service.newPage(1, 0, false))
		f.check(err)
		return joined
	}
	fill := func(follower *feedFollower) (*page, error) {
		filled := service.newPage(lacev1.MaxPageSize, 1<<20, false)
		_, err := follower.fillPage(t.Context(), filled)
		return filled, err
	}
	fast, slow, stalled := join(), join(), join()
	f.expose(f.chains[1].Extend(2))
	if filled, err := fill(fast); err != nil || filled.blockCount != 2 || len(service.feed.pages) != 1 {
		t.Fatalf("%d blocks in %d pages and error %v, expected 2 in 1", filled.blockCount, len(service.feed.pages), err)
	}
	fork := f.chains[1].Fork(0)
	fork.Extend(1)
	f.replica.proof.Store(&block.EquivocationProof{First: f.chains[1].Attest(1, 1), Second: fork.Attest(1, 1)})
	if _, err := fill(slow); err == nil {
		t.Error("a follower has taken blocks without the mark of their creator's conviction")
	}
	slow.leave()
	for service.feed.firstSerial == 0 {
		f.expose(f.chains[2].Extend(500))
		testnetwork.Must(fill(fast))
	}
	f.replica.proof.Store(nil)
	if _, err := fill(stalled); err == nil || service.feed.byteCount > maxSharedBytes {
		t.Errorf("the feed keeps %d bytes, and the stalled follower gets error %v", service.feed.byteCount, err)
	}
}

// measureWatchBytes returns the mean size of the responses that carry one block each.
func measureWatchBytes(t *testing.T, memberCount int, finalized protocol.Version) int {
	const responseCount = 200
	f := startFixture(t, memberCount)
	f.finalized.Raise(finalized)
	var group []*block.HashedRange
	for _, chain := range f.chains {
		group = append(group, chain.Extend(1))
	}
	f.check(testgraph.Store(f.store, [][]*block.HashedRange{group}, time.Now()))
	request := &lacev1.WatchBlocksRequest{FromNow: true, AcceptCursorSuffix: true}
	stream := testnetwork.Must(f.api.WatchBlocks(t.Context(), request))
	defer stream.Close()
	testnetwork.Must(stream.Receive())
	byteCount := 0
	for index := range responseCount {
		f.expose(f.chains[index%memberCount].Extend(1))
		for hasBlock := false; !hasBlock; {
			response := testnetwork.Must(stream.Receive())
			byteCount, hasBlock = byteCount+proto.Size(response), len(response.GetBlocks()) > 0
		}
	}
	return byteCount / responseCount
}

func TestBytesOfAWatchDoNotFollowTheMembersOnceTheUpgradeIsFinalized(t *testing.T) {
	small, large := measureWatchBytes(t, 10, protocol.V5), measureWatchBytes(t, 100, protocol.V5)
	if large > small*5/4 {
		t.Errorf("a response has %d bytes with 10 members and %d with 100", small, large)
	}
	if previous := measureWatchBytes(t, 100, protocol.V4); previous < 100*len(block.Hash{}) {
		t.Errorf("a response has %d bytes, expected a whole cursor while a sibling may not read a suffix", previous)
	}
}

func TestClientYieldsWholeCursorsOfAWatchWithSuffixes(t *testing.T) {
	f := startFixture(t, 20)
	f.finalized.Raise(protocol.V5)
	for _, chain := range f.chains {
		f.expose(chain.Extend(1))
	}
	api := testnetwork.Must(client.New(f.profile, client.Options{}))
	defer api.Close()
	suffixCount := 0
	for response, err := range api.Watch(t.Context(), &lacev1.WatchBlocksRequest{FromNow: true}) {
		f.check(err)
		cursor := testnetwork.Must(feed.DecodeCursor(response.GetCursor()))
		if !slices.Equal(cursor.Heads, f.store.Durable().Frontier()) || response.GetCursorSuffix() != "" {
			t.Fatalf("the response is {%v}, expected the frontier's cursor", response)
		}
		if response.GetCursor() != cursor.Encode() {
			suffixCount++
		}
		if f.expose(f.chains[suffixCount%20].Extend(1)); suffixCount == 30 {
			return
		}
	}
}

func TestWaitWakesOnlyForItsCreator(t *testing.T) {
	const otherCount = 200
	f := newFixture(t)
	var checkCount atomic.Int64
	awaited, result := f.chains[1].Extend(1), make(chan bool, 1)
	startedAt := time.Now()
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		isMet, _ := f.server.backend.waitUntil(
			ctx,
			startedAt.Add(time.Minute),
			newScope(awaited.Creator),
			func() (bool, error) {
				checkCount.Add(1)
				return f.store.Durable().Contains(awaited.LastID())
			},
		)
		result <- isMet
	})
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
	go f.server.admission.Serve(httptest.NewRecorder(), request, admission.Unary, handler)
	f.waitUntil("the call waits", func() bool { return checkCount.Load() > 0 })
	for range otherCount {
		f.expose(f.chains[2].Extend(1))
		time.Sleep(100 * time.Microsecond)
	}
	f.expose(awaited)
	if !<-result || checkCount.Load() > 3+int64(time.Since(startedAt)/maxStaleSilence) {
		t.Errorf("the condition was checked %d times beside %d blocks of another creator", checkCount.Load(), otherCount)
	}
}

func TestWatchJoinsTheSharedFeedBehindTheEndOfTheLog(t *testing.T) {
	f := newFixture(t)
	service := &blockService{f.server.backend}
	newPage := func() *page { return service.newPage(lacev1.MaxPageSize, 1<<20, false) }
	late := feed.NewReader(service.view, nil, feed.Cursor{}, feed.Filter{})
	f.expose(f.chains[1].Extend(3))
	first, _, err := service.fillPageAndJoin(
		t.Context(),
		feed.NewReader(service.view, nil, feed.Cursor{}, feed.Filter{}),
		newPage(),
	)
	f.check(err)
	f.expose(f.chains[1].Extend(4), f.chains[2].Extend(1))
	testnetwork.Must(first.fillPage(t.Context(), newPage()))

	own, shared := newPage(), newPage()
	joined, hasMore, err := service.fillPageAndJoin(t.Context(), late, own)
	if joined == nil || !hasMore || err != nil || own.blockCount != 3 {
		t.Fatalf("the reader has read %d blocks with error %v and joined as %v, expected 3", own.blockCount, err, joined)
	}
	testnetwork.Must(joined.fillPage(t.Context(), shared))
	if change := joined.TakeCursorChange(); shared.blockCount != 5 ||
		!slices.Equal(change.Heads, service.view.Frontier()) {
		t.Errorf("the follower has %d blocks and cursor %v, expected 5 and the frontier", shared.blockCount, change.Heads)
	}
}
