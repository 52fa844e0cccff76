package catchup

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

var members = testnetwork.New(1, 4)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

// recordingLink keeps what a server sends.
type recordingLink struct {
	network.Link
	packs      [][]byte
	fragments  []byte
	hasEnded   bool
	end        *wire.FetchEnd
	advertised map[block.MemberID]uint64
}

func (*recordingLink) Version() protocol.Version { return protocol.Current }

func (l *recordingLink) Peer() network.Peer { return network.Peer{} }

func (l *recordingLink) QueuedBytes() (live, bulk int) { return 0, 0 }

func (l *recordingLink) SendBulk(frame []byte) {
	message, _, _ := wire.Decode(frame, protocol.Current)
	switch message := message.(type) {
	case *wire.Pack:
		l.packs, l.fragments = append(l.packs, append(l.fragments, message.Data...)), nil
	case *wire.PackFragment:
		l.fragments = append(l.fragments, message.Data...)
	case *wire.FetchEnd:
		l.hasEnded, l.end = true, message
	}
}

// testServer is a server with three jobs, which finish in random order.
type testServer struct {
	*Server
	*scheduler.Scheduler
	store *blockstore.Store
}

func openStore(t *testing.T, networkID block.Hash) *blockstore.Store {
	store := must(
		blockstore.Open(
			blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: networkID, SegmentBytes: 100_000},
		),
	)
	t.Cleanup(func() { store.Close() })
	return store
}

func newTestServer(t *testing.T, networkID block.Hash, settings roster.Settings) *testServer {
	s := &testServer{Scheduler: scheduler.New(1), store: openStore(t, networkID)}
	loop := s.NewLoop()
	loop.MaxJobDelay = 5 * time.Millisecond
	s.Server = NewServer(loop, s.store, settings, 3, slog.New(slog.DiscardHandler))
	s.Repeat(10*time.Millisecond, func() { s.Serve() })
	return s
}

func (s *testServer) startFetch(credit uint64, held ...block.ID) *recordingLink {
	return s.sendRequest(&wire.FetchRequest{FetchID: 1, Credit: credit, Held: held})
}

func (s *testServer) sendRequest(request *wire.FetchRequest) *recordingLink {
	link := &recordingLink{advertised: map[block.MemberID]uint64{}}
	for _, id := range request.Held {
		link.advertised[id.Creator] = id.Sequence
	}
	s.HandleRequest(link, request, maps.All(link.advertised))
	return link
}

// receiveBacklogPack appends a group as a fetch does, and returns the bytes that stand for its pack.
func (s *testServer) receiveBacklogPack(t *testing.T, group ...*block.HashedRange) []byte {
	data := fmt.Appendf(nil, "pack that ends in %s", group[len(group)-1].LastID())
	s.RetainPack(s.store.GetNextGroupPosition(), len(group), data)
	if err := s.store.Append(group, scheduler.Epoch); err != nil {
		t.Fatal(err)
	}
	return data
}

// extendLargeGroup returns a group above minRelayedBytes.
func extendLargeGroup(chain *testnetwork.Chain) (group []*block.HashedRange) {
	for range 10 {
		group = append(group, chain.Extend(256))
	}
	return group
}

func TestConcurrentlyBuiltPacksArriveInOrderAndWithinTheCredit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	graph := testgraph.Generate(random, 5, 2, 6000)
	settings := graph.Network.Roster.Settings()
	settings.MaxGroupBytes = 20_000
	s := newTestServer(t, graph.Network.ID, settings)
	if err := testgraph.Store(s.store, graph.DrawLog(random, 20), scheduler.Epoch); err != nil {
		t.Fatal(err)
	}
	const windowBytes = 4 * minPackCredit
	link, receiver, packCount := s.startFetch(windowBytes), openStore(t, graph.Network.ID), 0
	for ; !link.hasEnded && s.Elapsed() < time.Minute; link.packs = nil {
		s.RunFor(100 * time.Millisecond)
		var usedCredit int64
		for _, data := range link.packs {
			if usedCredit >= windowBytes || len(data) > settings.MaxGroupBytes {
				t.Fatalf("a pack of %d bytes follows the use of %d of %d bytes of credit", len(data), usedCredit, windowBytes)
			}
			usedCredit += computePackCredit(len(data))
			verified := must(pack.Verify(data, graph.Network.Roster, graph.Network.Roster.Verifier(), receiver.Committed()))
			err := errors.Join(receiver.Append(must(verified.Close(receiver.Committed())), scheduler.Epoch), receiver.Flush())
			if err != nil {
				t.Fatal(err)
			}
		}
		packCount += len(link.packs)
		s.HandleCredit(link, &wire.FetchCredit{FetchID: 1, Credit: uint64(usedCredit)})
	}
	if !link.hasEnded || packCount < 3*maxPartCount ||
		!slices.Equal(receiver.Committed().Frontier(), s.store.Committed().Frontier()) {
		t.Errorf(
			"hasEnded is %t after %d packs; expected an end, at least %d packs and equal frontiers",
			link.hasEnded,
			packCount,
			3*maxPartCount,
		)
	}
}

func TestBacklogPacksAreRelayedAsReceivedWhileTheyArrive(t *testing.T) {
	s, chain := newTestServer(t, members.ID, members.Roster.Settings()), members.Members[0].NewChain()
	first := extendLargeGroup(chain)
	expected := [][]byte{s.receiveBacklogPack(t, first...)}
	behind, partlyHolding := s.startFetch(maxWindowBytes), s.startFetch(maxWindowBytes, first[0].LastID())
	ahead := s.startFetch(maxWindowBytes, block.ID{Creator: chain.Head().Creator, Sequence: 2 * backlogBlockCount})
	for range 3 {
		s.RunFor(followPeriod / 2)
		live := chain.Extend(1)
		if err := s.store.Append([]*block.HashedRange{live}, scheduler.Epoch); err != nil {
			t.Fatal(err)
		}
		expected = append(expected, live.AppendEncoding(nil), s.receiveBacklogPack(t, extendLargeGroup(chain)...))
	}
	s.RunFor(2 * followPeriod)
	if !behind.hasEnded || !slices.EqualFunc(behind.packs, expected, bytes.Equal) {
		t.Errorf(
			"hasEnded is %t after %d packs, expected an end after the %d received groups",
			behind.hasEnded,
			len(behind.packs),
			len(expected),
		)
	}
	if len(partlyHolding.packs) == 0 || !bytes.HasPrefix(partlyHolding.packs[0], first[1].AppendEncoding(nil)) {
		t.Error("a requester that holds the first range of a group did not get a pack that starts with the second")
	}
	if !ahead.hasEnded || len(ahead.packs) > 0 {
		t.Errorf(
			"a requester that was ahead got %d packs and hasEnded is %t, expected only an end",
			len(ahead.packs),
			ahead.hasEnded,
		)
	}
}

func TestRelayCacheIsBoundedBySizeAndAge(t *testing.T) {
	s, data := newTestServer(t, members.ID, members.Roster.Settings()), make([]byte, maxRelayCacheBytes/4)
	for range 10 {
		s.RetainPack(s.store.GetNextGroupPosition(), 1, data)
	}
	fullCount := len(s.relayed.packs)
	s.RunFor(relayRetention + time.Second)
	if fullCount != 4 || s.relayed.byteCount != 0 {
		t.Errorf("the cache held %d packs and later %d bytes, expected 4 and 0", fullCount, s.relayed.byteCount)
	}
}

func TestRelayCacheDropsAPackThatBothSiblingsHave(t *testing.T) {
	s := newTestServer(t, members.ID, members.Roster.Settings())
	s.receiveBacklogPack(t, extendLargeGroup(members.Members[0].NewChain())...)
	for _, expectedCount := range []int{1, 0} {
		s.startFetch(maxWindowBytes)
		if s.RunFor(100 * time.Millisecond); len(s.relayed.packs) != expectedCount {
			t.Fatalf("the cache holds %d packs, expected %d", len(s.relayed.packs), expectedCount)
		}
	}
}

func TestFetchOfAnotherOrganizationEndsAtTheFrontierOfItsRequest(t *testing.T) {
	s, chain := newTestServer(t, members.ID, members.Roster.Settings()), members.Members[0].NewChain()
	expected := [][]byte{s.receiveBacklogPack(t, extendLargeGroup(chain)...)}
	link := s.sendRequest(&wire.FetchRequest{FetchID: 1, Credit: maxWindowBytes, IsMainOnly: true})
	for _, later := range []*testnetwork.Chain{members.Members[1].NewChain(), chain} {
		s.receiveBacklogPack(t, extendLargeGroup(later)...)
		s.RunFor(followPeriod / 4)
	}
	if !link.hasEnded || !slices.EqualFunc(link.packs, expected, bytes.Equal) {
		t.Errorf("hasEnded is %t after %d packs, expected an end after the first", link.hasEnded, len(link.packs))
	}
}

func TestRenewalMovesTheEndOfAFetchToThePresentFrontier(t *testing.T) {
	s, chain := newTestServer(t, members.ID, members.Roster.Settings()), members.Members[0].NewChain()
	expected := [][]byte{s.receiveBacklogPack(t, extendLargeGroup(chain)...)}
	link := s.sendRequest(&wire.FetchRequest{FetchID: 1, Credit: 1, IsMainOnly: true})
	expected = append(expected, s.receiveBacklogPack(t, extendLargeGroup(chain)...))
	s.HandleCredit(link, &wire.FetchCredit{FetchID: 1, Credit: maxWindowBytes, IsRenewal: true})
	s.receiveBacklogPack(t, extendLargeGroup(chain)...)
	s.Serve()
	s.RunFor(followPeriod / 4)
	if !link.hasEnded || !slices.EqualFunc(link.packs, expected, bytes.Equal) {
		t.Errorf("hasEnded is %t after %d packs, expected an end after the second", link.hasEnded, len(link.packs))
	}
}

func TestFetchSkipsWhatItsRequesterAdvertisesLaterUnlessTheCreatorHasForked(t *testing.T) {
	const groupCount, advertisedCount = 20, 18
	for _, isForked := range []bool{false, true} {
		s, chain := newTestServer(t, members.ID, members.Roster.Settings()), members.Members[0].NewChain()
		var expected [][]byte
		for range groupCount {
			expected = append(expected, s.receiveBacklogPack(t, extendLargeGroup(chain)...))
		}
		head, request := chain.Head(), &wire.FetchRequest{FetchID: 1, Credit: minPackCredit}
		if isForked {
			request.Forked = []block.MemberID{head.Creator}
		} else {
			expected = slices.Delete(expected, 1, advertisedCount)
		}
		link := s.sendRequest(request)
		s.RunFor(100 * time.Millisecond)
		link.advertised[head.Creator] = head.Sequence / groupCount * advertisedCount
		s.HandleCredit(link, &wire.FetchCredit{FetchID: 1, Credit: maxWindowBytes})
		s.RunFor(2 * followPeriod)
		if !link.hasEnded || !slices.EqualFunc(link.packs, expected, bytes.Equal) {
			t.Errorf("with isForked=%t, hasEnded is %t after %d packs, expected an end after %d",
				isForked, link.hasEnded, len(link.packs), len(expected))
		}
	}
}

func TestReplacedRequestsOfOneLinkRunOneSelectionJob(t *testing.T) {
	s := newTestServer(t, members.ID, members.Roster.Settings())
	s.receiveBacklogPack(t, members.Members[0].NewChain().Extend(1))
	link := &recordingLink{}
	for id := range uint64(3) {
		s.HandleRequest(link, &wire.FetchRequest{FetchID: id, Credit: 1, IsMainOnly: true}, maps.All(link.advertised))
		s.Serve()
	}
	if s.jobCount != 1 {
		t.Errorf("%d jobs run for one link, expected 1", s.jobCount)
	}
	if s.RunFor(time.Second); len(link.packs) != 1 {
		t.Errorf("the last request gets %d packs, expected 1", len(link.packs))
	}
}

func TestFetchThatEndsAtACorruptRecordDoesNotCoverTheBarredMembers(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		s, disk := newTestServer(t, members.ID, members.Roster.Settings()), simdisk.New(0)
		options := blockstore.Options{FS: disk.FS(), Directory: "graph", NetworkID: members.ID, SegmentBytes: 20_000}
		store, chain := must(blockstore.Open(options)), members.Members[0].NewChain()
		for range 4 {
			must(0, errors.Join(store.Append(extendLargeGroup(chain), scheduler.Epoch), store.Flush(), store.Sync()))
		}
		must(0, store.Close())
		store = must(blockstore.Open(options))
		defer store.Close()
		if isCorrupt {
			disk.ZeroRange("graph/00000001.log", 4<<10, 4<<10)
		}
		s.Server = NewServer(s.NewLoop(), store, members.Roster.Settings(), 3, slog.New(slog.DiscardHandler))
		link := s.startFetch(1 << 24)
		if !s.RunUntil(time.Minute, func() bool { return link.hasEnded }) {
			t.Fatal("the response has not ended")
		}

		fetcher, now := newFetcherWithLeads(0), time.Unix(1e9, 0)
		source := fetcher.sources[0]
		source.fetch = &fetch{id: link.end.FetchID, digest: block.Hash{1}, progressAt: now}
		source.HandleEnd(link.end)
		if fetcher.advanceFetch(source, now); source.fetch != nil || (source.fetchedDigest == block.Hash{1}) == isCorrupt {
			t.Errorf("with isCorrupt %t, fetchedDigest is %s", isCorrupt, source.fetchedDigest)
		}
	}
}
