package feed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// readPage resumes a cursor with a lowered limit on its heads.
func (n *testNode) readPage(t *testing.T, text string, filter Filter, maxHeads, limit int) (page, error) {
	reader := n.newReader(testnetwork.Must(DecodeCursor(text)), filter)
	reader.progress.maxHeads = maxHeads
	blocks, hasMore, err := reader.Read(t.Context(), limit)
	return page{blocks, hasMore, reader.Cursor()}, err
}

type page struct {
	blocks  []Block
	hasMore bool
	cursor  Cursor
}

// With the limit lowered, most cursors omit fork branches. A node may refuse one, but never repeats or omits a block.
func TestCursorBesideManyForksResumesExactlyOnce(t *testing.T) {
	const memberCount, forkerCount, maxGroupBlocks = 4, 2, 8
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, maxHeads := rand.New(rand.NewPCG(seed, 2)), 5+int(seed%4)*4
			graph := testgraph.Generate(random, memberCount, forkerCount, 500)
			siblings := []*testNode{openNode(t, graph.Network.ID), openNode(t, graph.Network.ID)}
			for _, sibling := range siblings {
				sibling.appendGroups(t, graph.DrawLog(random, maxGroupBlocks))
			}
			for range 8 {
				filter := drawFilter(random, graph)
				var delivered []Block
				last := page{hasMore: true}
				for last.hasMore {
					index, limit, text := random.IntN(2), 1+random.IntN(9), last.cursor.Encode()
					next, err := siblings[index].readPage(t, text, filter, maxHeads, limit)
					if errors.Is(err, ErrForeignCursor) {
						next, err = siblings[1-index].readPage(t, text, filter, maxHeads, limit)
					}
					if err != nil {
						t.Fatal(err)
					}
					delivered, last = append(delivered, next.blocks...), next
				}
				checkDelivery(t, delivered, selectBlocks(graph, filter))
				for _, sibling := range siblings {
					next, err := sibling.readPage(t, last.cursor.Encode(), filter, maxHeads, 1)
					if err != nil || len(next.blocks) > 0 || len(next.cursor.Heads) > maxHeads+maxGroupBlocks {
						t.Fatalf("the last cursor gives %d blocks, %d heads and error %v", len(next.blocks), len(next.cursor.Heads), err)
					}
				}
			}
		})
	}
}

func TestCursorOmitsImportedForksAndResumesOnEverySibling(t *testing.T) {
	const forkCount, forksPerImport, maxHeads = 200, 10, 2*10 + 4
	network := testnetwork.New(1, 2)
	offender, importer := network.Members[0].NewChain(), network.Members[1].NewChain()
	var logs [2][][]*block.HashedRange
	var expected []block.ID
	for first := 0; first < forkCount; first += forksPerImport {
		var forks [][]*block.HashedRange
		var pointers []block.Pointer
		for index := first; index < first+forksPerImport; index++ {
			fork := offender.Fork(0)
			fork.AppendHeader(block.Header{Commitment: block.Hash{byte(index), 1}})
			forks, expected = append(forks, []*block.HashedRange{fork.Publish()}), append(expected, fork.Head())
			pointers = append(pointers, block.Pointer{ID: fork.Head(), Kind: block.PointerReference})
		}
		slices.SortFunc(pointers, func(a, b block.Pointer) int { return a.ID.Compare(b.ID) })
		importer.AppendHeader(block.Header{Commitment: block.Hash{1}, Pointers: pointers})
		imported := []*block.HashedRange{importer.Publish()}
		expected = append(expected, importer.Head())
		for i := range logs {
			logs[i] = append(append(logs[i], forks...), imported)
			slices.Reverse(forks)
		}
	}
	siblings := []*testNode{openNode(t, network.ID), openNode(t, network.ID)}
	for i, sibling := range siblings {
		sibling.appendGroups(t, logs[i])
		if frontier := sibling.store.Durable().Frontier(); len(frontier) != 2 {
			t.Errorf("the frontier has %d heads, expected one per member", len(frontier))
		}
	}
	var delivered []Block
	for last, index := (page{hasMore: true}), 0; last.hasMore; index++ {
		last = testnetwork.Must(siblings[index%2].readPage(t, last.cursor.Encode(), Filter{}, maxHeads, 7))
		delivered = append(delivered, last.blocks...)
		if len(last.cursor.Heads) > maxHeads {
			t.Fatalf("the cursor has %d heads, expected at most %d", len(last.cursor.Heads), maxHeads)
		}
	}
	checkDelivery(t, delivered, expected)
}

func FuzzDecodeCursor(f *testing.F) {
	f.Add(Cursor{}.Encode())
	f.Add(Cursor{
		Heads: block.Frontier{{Sequence: 7}, {Sequence: 300}}, IsReduced: true, Hint: IndexHint{1, 2},
		Forks: ForkSummary{Creators: []block.MemberID{{1}}, Position: 9},
	}.Encode())
	f.Add("not a cursor")
	f.Fuzz(func(t *testing.T, text string) {
		cursor, err := DecodeCursor(text)
		if err != nil {
			if !errors.Is(err, ErrMalformedCursor) {
				t.Fatalf("error %v does not wrap ErrMalformedCursor", err)
			}
			return
		}
		again, err := DecodeCursor(cursor.Encode())
		if err != nil || again.Encode() != cursor.Encode() || !slices.Equal(again.Heads, cursor.Heads) {
			t.Fatalf("round trip = %v, %v, expected %v", again, err, cursor)
		}
	})
}
