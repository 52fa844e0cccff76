package refindex

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func openArchivingNode(t *testing.T, shared *testgraph.Archive, windowBytes int64) *testNode {
	options := shared.NewStoreOptions(testgraph.ArchiveSegmentBytes)
	options.WindowBytes = windowBytes
	node := &testNode{store: testnetwork.Must(blockstore.Open(options))}
	node.openIndex(t.TempDir())
	t.Cleanup(func() { node.index.Close(); node.store.Close() })
	return node
}

func (n *testNode) indexAndWrite(t *testing.T) {
	t.Helper()
	if err := errors.Join(n.index.query(t.Context(), func() error { return nil }), n.index.completeWrites()); err != nil {
		t.Fatal(err)
	}
}

func TestArchivedEntriesLeaveTheFilesAndAreStillFound(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			graph := testgraph.Generate(random, 4, int(seed%3), 600)
			shared := graph.NewArchive(random)
			node := openArchivingNode(t, shared, 16*maxFileWindowDivisor*maxEntryFileBytes)
			for groups := range slices.Chunk(graph.DrawLog(random, 6), 2) {
				node.appendGroups(t, groups)
				node.indexAndWrite(t)
				shared.RaiseFloor(node.store, 1)
			}
			node.indexAndWrite(t)
			if first, end := node.index.table.first, node.index.table.getSavedCount(); first < end/3 {
				t.Errorf("the files keep the entries from %d to %d, expected the first third to be deleted", first, end)
			}
			_, expected := listOwnReferences(t, graph, node)
			for _, whileClosed := range []func(string){func(string) {}, func(path string) { os.RemoveAll(path) }} {
				checkAllTargets(t, graph, node)
				node.reopenIndex(t, whileClosed)
				if found, _ := listOwnReferences(t, graph, node); !slices.Equal(found, expected) {
					t.Errorf("the own references are %v, expected %v", found, expected)
				}
			}
			checkAllTargets(t, graph, node)
			if node.index.table.first != 1 {
				t.Error("the lost index was rebuilt from the archive")
			}
		})
	}
}

func listOwnReferences(t *testing.T, graph *testgraph.Graph, node *testNode) (found, expected []block.ID) {
	self, target := graph.Network.Members[0].ID, graph.Network.Members[1].ID
	for _, header := range graph.Headers {
		isTarget := func(id block.ID) bool { return id.Creator == target }
		if header.Creator == self && slices.ContainsFunc(header.ListReferences(), isTarget) {
			expected = append(expected, header.ID())
		}
	}
	found, _, err := node.index.FindReferencesTo(t.Context(), target, self, len(graph.Headers))
	if err != nil {
		t.Fatal(err)
	}
	return found, block.NewFrontier(expected)
}

func TestTrimmedIndexBesideALogWithoutFloorIsRebuilt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	graph := testgraph.Generate(random, 4, 0, 600)
	shared, log := graph.NewArchive(random), graph.DrawLog(random, 6)
	node, other := openArchivingNode(t, shared, 0), openArchivingNode(t, shared, 0)
	node.appendGroups(t, log)
	other.appendGroups(t, log)
	shared.RaiseFloor(node.store, 10)
	node.reopenIndex(t, func(string) {})
	node.indexAndWrite(t)
	node.reopenIndex(t, func(string) { node.store, other.store = other.store, node.store })
	checkAllTargets(t, graph, node)
}

func TestTagsOutsideTheCausalPastAreFoundWithoutRequests(t *testing.T) {
	network := testnetwork.New(1, 4)
	shared := testgraph.NewArchive(network.Roster)
	node := openArchivingNode(t, shared, 0)
	proposer, relay, party, late := network.Members[0].NewChain(), network.Members[1].NewChain(),
		network.Members[2].NewChain(), network.Members[3].NewChain()
	store := func(signed *block.HashedRange) { node.appendGroups(t, [][]*block.HashedRange{{signed}}) }
	// The late proposal is withheld until its verdict is archived.
	store(late.Extend(1))
	store(party.Extend(1))
	lateProposal, tag := late.Extend(1, party.Head()), block.Tag{1}
	earlyVerdict := party.AppendHeader(block.Header{Tags: []block.Tag{tag}})
	store(party.Publish())
	for range 60 {
		store(party.Extend(3))
		store(relay.Extend(3, party.Head()))
		store(proposer.Extend(3, relay.Head()))
		shared.AddSegment(node.store)
	}
	shared.RaiseFloor(node.store, 8)
	store(lateProposal)
	verdict := party.AppendHeader(block.Header{Tags: []block.Tag{tag}})
	store(party.Publish())
	node.reopenIndex(t, func(string) {})
	node.index.options.AppendKeys = AppendReferenceAndTagKeys
	node.indexAndWrite(t)
	find := func(origin block.ID) (sequences []uint64) {
		page := TagPage{End: node.index.FindStart(origin, verdict.Creator, Position{}), HasMore: true}
		for page.HasMore {
			page = testnetwork.Must(node.index.FindTags(t.Context(), []Key{GetTagKey(verdict.Creator, &tag)}, page.End))
			for _, source := range page.Sources {
				sequences = append(sequences, source.Sequence)
			}
		}
		return sequences
	}
	getCount := shared.Objects.CountGets()
	if found := find(proposer.Head()); !slices.Equal(found, []uint64{verdict.Sequence}) ||
		shared.Objects.CountGets() > getCount {
		t.Errorf("a recent proposal has the verdicts %v after %d requests, expected block %d after none",
			found, shared.Objects.CountGets()-getCount, verdict.Sequence)
	}
	for _, origin := range []block.ID{lateProposal.LastID(), {Creator: proposer.Head().Creator, Sequence: 1000}} {
		if found := find(origin); !slices.Equal(found, []uint64{earlyVerdict.Sequence, verdict.Sequence}) {
			t.Errorf("proposal %s has the verdicts %v, expected the archived one too", origin, found)
		}
	}
}

func TestReferencesWithinOneArchivedGroupAreInCausalOrder(t *testing.T) {
	network := testnetwork.New(1, 3)
	shared := testgraph.NewArchive(network.Roster)
	node := openArchivingNode(t, shared, 0)
	other := network.Members[2].NewChain()
	node.appendGroups(t, [][]*block.HashedRange{{other.Extend(1)}})
	target, previous := other.Head(), other.Head()
	chains := []*testnetwork.Chain{network.Members[0].NewChain(), network.Members[1].NewChain()}
	var expected, found []block.ID
	for index := range 6 {
		pointers := []block.Pointer{{ID: target, Kind: block.PointerReference}}
		if index > 0 {
			pointers = append(pointers, block.Pointer{ID: previous, Kind: block.PointerTip})
		}
		previous = new(chains[index%2].AppendHeader(block.Header{Pointers: pointers})).ID()
		expected = append(expected, previous)
	}
	node.appendGroups(t, [][]*block.HashedRange{{chains[0].Publish(), chains[1].Publish()}})
	for range 30 {
		node.appendGroups(t, [][]*block.HashedRange{{other.Extend(20)}})
		shared.AddSegment(node.store)
	}
	shared.RaiseFloor(node.store, 3)
	node.reopenIndex(t, func(string) {})
	for page := (Page{HasMore: true}); page.HasMore; {
		page = testnetwork.Must(node.index.Find(t.Context(), GetReferenceKey(target), page.NextOrdinal, 4))
		for _, match := range page.Matches {
			found = append(found, match.Source)
		}
	}
	if !slices.Equal(found, expected) {
		t.Errorf("the references are %v, expected %v", found, expected)
	}
}
