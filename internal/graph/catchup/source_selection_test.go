package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

type silentLink struct{ network.Link }

func (silentLink) Version() protocol.Version { return protocol.Current }

func (silentLink) Peer() network.Peer       { return network.Peer{Member: block.MemberID{2}} }
func (silentLink) IsStandby() bool          { return false }
func (silentLink) RoundTrip() time.Duration { return 0 }

type discardingOutbox struct{ wire.Outbox }

func (discardingOutbox) Send(wire.Message) {}

// newFetcherWithLeads returns a fetcher with one creator, and a peer for each lead.
func newFetcherWithLeads(leads ...uint64) *Fetcher {
	table, creators := routing.NewTable(network.Peer{Member: block.MemberID{1}}, false), []block.MemberID{{2}}
	table.AddCreators(creators)
	fetcher := NewFetcher(FetcherOptions{Table: table, Quotas: &quota.Ledger{}})
	for _, lead := range leads {
		source := fetcher.AddSource(silentLink{}, table.AddNeighbor(silentLink{}, discardingOutbox{}))
		testnetwork.Must(0, source.neighbor.Handle(&wire.Members{IDs: creators}, time.Time{}))
		advertise(source, lead)
	}
	return fetcher
}

func advertise(source *Source, increase uint64) {
	progress := &wire.Progress{Entries: []wire.ProgressEntry{{Increase: increase}}}
	testnetwork.Must(0, source.neighbor.Handle(progress, time.Time{}))
}

func TestShortLeadsAreSkippedUntilTheLongOnesHaveFailed(t *testing.T) {
	sources := newFetcherWithLeads(10, 800, 900, 1000, 1e12).sources
	if kept := removeShortLeads(slices.Clone(sources)); !slices.Equal(kept, sources[1:]) {
		t.Errorf("%d sources remain, expected all but the first", len(kept))
	}
	for _, source := range sources[1:] {
		source.failureCount++
	}
	if kept := removeShortLeads(slices.Clone(sources)); !slices.Equal(kept, sources) {
		t.Errorf("%d sources remain after the failures, expected all", len(kept))
	}
}

func TestBacklogThatArrivesMoreSlowlyThanTheMeshGrowsStarvesOtherSources(t *testing.T) {
	const meshRate = 45_000
	for blocksPerSecond, expected := range map[uint64]bool{meshRate / 2: true, 2 * meshRate: false} {
		fetcher, now := newFetcherWithLeads(1e6), time.Unix(1e9, 0)
		table, source := fetcher.options.Table, fetcher.sources[0]
		for range 4 {
			advertise(source, meshRate)
			now = now.Add(time.Second)
			table.SelectParents(now)
		}
		fetcher.isStarved(source, source.neighbor.Lead(), now)
		table.RecordCommit(0, 2*blocksPerSecond)
		if fetcher.isStarved(source, source.neighbor.Lead(), now.Add(2*time.Second)) != expected {
			t.Errorf("isStarved is %t at %d blocks/s, expected %t", !expected, blocksPerSecond, expected)
		}
	}
}

func TestOnlyAPackThatWaitsForTheNodeDelaysAnotherFetch(t *testing.T) {
	fetcher, now := newFetcherWithLeads(1000), time.Unix(1e9, 0)
	source := fetcher.sources[0]
	fetcher.lastStartAt, source.fetch = now.Add(-time.Second), &fetch{progressAt: now, packs: []*receivedPack{{}}}
	if fetcher.advanceFetch(source, now); !fetcher.mayHedge(now) {
		t.Error("a pack that has just arrived delays another fetch")
	}
	now = now.Add(50 * time.Millisecond)
	if fetcher.advanceFetch(source, now); fetcher.mayHedge(now) {
		t.Error("another fetch may start while a pack has waited for 50 ms")
	}
}

type siblingLink struct{ silentLink }

func (siblingLink) Peer() network.Peer { return network.Peer{Member: block.MemberID{1}, NodeIndex: 1} }

type barredHost struct {
	Host
	members []block.MemberID
}

func (h *barredHost) ListBarred() []block.MemberID { return h.members }
func (*barredHost) BarredDigest() block.Hash       { return block.Hash{} }

func TestFetchFromBeforeAConvictionDoesNotCoverThatMembersBranches(t *testing.T) {
	fetcher, host := newFetcherWithLeads(), new(barredHost)
	fetcher.options.Host = host
	source := fetcher.AddSource(siblingLink{}, fetcher.options.Table.AddNeighbor(siblingLink{}, discardingOutbox{}))
	source.State.BarredDigest, source.fetchedDigest = block.Hash{1}, block.Hash{1}
	if fetcher.hasOtherBranches(source) {
		t.Error("a complete fetch is repeated")
	}
	if host.members = []block.MemberID{{2}}; !fetcher.hasOtherBranches(source) {
		t.Error("no fetch follows the conviction")
	}
}
