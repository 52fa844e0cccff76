package feed

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// readReferencePages reads up to pageCount pages of one block each.
func (n *testNode) readReferencePages(
	t *testing.T,
	cursor Cursor,
	target block.ID,
	maxHeads, pageCount int,
) (result page, err error) {
	result = page{hasMore: true, cursor: cursor}
	for ; result.hasMore && pageCount > 0 && err == nil; pageCount-- {
		delivered := result.blocks
		result, err = n.readPage(t, result.cursor.Encode(), Filter{References: &target}, maxHeads, 1)
		result.blocks = append(delivered, result.blocks...)
	}
	return result, err
}

// A log that has lost blocks fetches them again in another order, possibly before the index is first used.
func TestReferencesArriveOnceAfterTheLogIsRefetchedInAnotherOrder(t *testing.T) {
	const forkCount = 6
	network := testnetwork.New(1, 2)
	target, chain := network.Members[0].NewChain().Extend(1), network.Members[1].NewChain()
	prefix := [][]*block.HashedRange{{target}, {chain.Extend(1)}}
	var forks [][]*block.HashedRange
	var expected []block.ID
	for index := range forkCount {
		fork := chain.Fork(1)
		reference := block.Pointer{ID: target.LastID(), Kind: block.PointerReference}
		fork.AppendHeader(block.Header{Commitment: block.Hash{byte(index)}, Pointers: []block.Pointer{reference}})
		forks = append(forks, []*block.HashedRange{fork.Publish()})
		expected = append(expected, fork.Head())
	}
	lost := slices.Clone(forks[1:])
	slices.Reverse(lost)
	for _, maxHeads := range []int{2, maxCursorHeads} {
		node, truncated := openNode(t, network.ID), openNode(t, network.ID)
		node.appendGroups(t, slices.Concat(prefix, forks))
		testnetwork.Must(node.readReferencePages(t, Cursor{}, target.LastID(), maxHeads, 1))
		node.reopenIndex(t)
		before := testnetwork.Must(node.readReferencePages(t, Cursor{}, target.LastID(), maxHeads, forkCount-2))

		truncated.appendGroups(t, slices.Concat(prefix, forks[:1]))
		node.store = truncated.store
		node.reopenIndex(t)
		node.appendGroups(t, lost)
		node.reopenIndex(t) // The log now has all heads of the stale index.

		all := testnetwork.Must(node.readReferencePages(t, Cursor{}, target.LastID(), maxHeads, 2*forkCount))
		checkDelivery(t, all.blocks, expected)
		after, err := node.readReferencePages(t, before.cursor, target.LastID(), maxHeads, 2*forkCount)
		if len(before.cursor.Forks.Creators) > 0 && errors.Is(err, ErrForeignCursor) {
			continue
		}
		testnetwork.Must(0, err)
		checkDelivery(t, slices.Concat(before.blocks, after.blocks), expected)
	}
}

// repairFrom replaces every damaged segment with the blocks of neighbor.
func (n *testNode) repairFrom(neighbor *testNode, members *roster.Roster) {
	for len(n.store.Damage()) > 0 {
		repair := testnetwork.Must(n.store.StartRepair(members, true))
		for gaps := repair.ListGaps(1); len(gaps) > 0; gaps = repair.ListGaps(1) {
			ranges := testnetwork.Must(neighbor.store.Durable().ReadChain(gaps[0], math.MaxInt, math.MaxInt))
			testnetwork.Must(0, repair.Fill(gaps[0], ranges))
		}
		testnetwork.Must(0, repair.Finish())
	}
}

// A repair rewrites the segment in which the reader stands, with other ranges in another order.
func TestReaderAndCursorContinueInOrderAfterARepair(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 3))
		graph := testgraph.Generate(random, 4, int(seed%2)*2, 500)
		node, neighbor := openNode(t, graph.Network.ID), openNode(t, graph.Network.ID)
		node.appendGroups(t, graph.DrawLog(random, 8))
		neighbor.appendGroups(t, graph.DrawLog(random, 8))
		filter := drawFilter(random, graph)
		reader := node.newReader(Cursor{}, filter)
		before, _, err := reader.Read(t.Context(), 1+random.IntN(40))
		testnetwork.Must(0, err)
		cursor := reader.Cursor()

		node.disk.TruncateFile("graph/00000001.log", 1000+random.IntN(8000))
		testnetwork.Must(0, node.store.Scrub(math.MaxInt64))
		if len(node.store.Damage()) == 0 {
			t.Fatalf("seed %d: the scrub found no damage", seed)
		}
		if _, _, err := node.newReader(Cursor{}, Filter{}).Read(t.Context(), 1000); !errors.Is(err, blockstore.ErrCorrupt) {
			t.Fatalf("seed %d: a read across the damage gave %v, expected ErrCorrupt", seed, err)
		}
		node.repairFrom(neighbor, graph.Network.Roster)

		for _, resumed := range []*Reader{reader, node.newReader(cursor, filter)} {
			after, hasMore, err := resumed.Read(t.Context(), 1000)
			if hasMore || err != nil {
				t.Fatalf("seed %d: hasMore is %t and the error %v", seed, hasMore, err)
			}
			checkDelivery(t, slices.Concat(before, after), selectBlocks(graph, filter))
		}
	}
}

func TestReferenceCursorSkipsNothingAfterARollbackOfLogAndIndex(t *testing.T) {
	network := testnetwork.New(1, 3)
	target := network.Members[0].NewChain().Extend(1)
	var groups [][]*block.HashedRange
	var expected []block.ID
	for _, member := range network.Members[1:] {
		chain := member.NewChain()
		chain.AppendHeader(block.Header{Pointers: []block.Pointer{{ID: target.LastID(), Kind: block.PointerReference}}})
		groups, expected = append(groups, []*block.HashedRange{chain.Publish()}), append(expected, chain.Head())
	}
	node, rolledBack := openNode(t, network.ID), openNode(t, network.ID)
	for _, each := range []*testNode{node, rolledBack} {
		each.appendGroups(t, [][]*block.HashedRange{{target}})
	}
	testnetwork.Must(node.readReferencePages(t, Cursor{}, target.LastID(), maxCursorHeads, 1))
	node.reopenIndex(t)
	rolledBack.indexDisk = simdisk.New(0)
	rolledBack.indexDisk.Restore(node.indexDisk.TakeSnapshot())
	rolledBack.reopenIndex(t)

	node.appendGroups(t, groups)
	testnetwork.Must(node.readReferencePages(t, Cursor{}, target.LastID(), maxCursorHeads, 1))
	node.reopenIndex(t)
	before := testnetwork.Must(node.readReferencePages(t, Cursor{}, target.LastID(), maxCursorHeads, 1))
	if before.cursor.Hint.Ordinal == 0 {
		t.Fatal("the cursor has no hint")
	}
	slices.Reverse(groups)
	rolledBack.appendGroups(t, groups)
	after := testnetwork.Must(rolledBack.readReferencePages(t, before.cursor, target.LastID(), maxCursorHeads, 3))
	checkDelivery(t, slices.Concat(before.blocks, after.blocks), expected)
}
