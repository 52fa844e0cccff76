package feed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testgraph"
)

// With the limit lowered, most cursors omit fork branches.
func TestCursorWithAPositionRepeatsOnlyForksAndOnlyOnAnotherNode(t *testing.T) {
	const memberCount, forkerCount, maxHeads, maxGroupBlocks = 4, 2, 5, 8
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			graph := testgraph.Generate(random, memberCount, forkerCount, 500)
			siblings, codecs := []*testNode{
				openNode(t, graph.Network.ID),
				openNode(t, graph.Network.ID),
			}, []CursorCodec{
				NewCursorCodec(),
				NewCursorCodec(),
			}
			for _, sibling := range siblings {
				sibling.appendGroups(t, graph.DrawLog(random, maxGroupBlocks))
			}
			for round := range 12 {
				filter, changesNode := drawFilter(random, graph), round%2 == 1
				var delivered []Block
				isDelivered := map[block.ID]bool{}
				for text, hasMore, index, pageCount := "", true, 0, 0; hasMore; pageCount++ {
					if changesNode && pageCount < 60 {
						index = random.IntN(len(siblings))
					}
					view := siblings[index].store.Durable()
					cursor, err := codecs[index].Decode(text)
					if err != nil || len(cursor.Heads) > maxHeads+maxGroupBlocks {
						t.Fatalf("cursor has %d heads, error %v", len(cursor.Heads), err)
					}
					reader := newBoundedReader(view, siblings[index].index, cursor, filter, maxHeads)
					var blocks []Block
					if blocks, hasMore, err = reader.Read(t.Context(), 1+random.IntN(9)); err != nil {
						t.Fatal(err)
					}
					for _, next := range blocks {
						if mayRepeat := changesNode && view.HasForks(next.ID.Creator); !mayRepeat || !isDelivered[next.ID] {
							delivered, isDelivered[next.ID] = append(delivered, next), true
						}
					}
					text = codecs[index].Encode(reader.Cursor())
				}
				checkDelivery(t, delivered, selectBlocks(graph, filter))
			}
		})
	}
}

func FuzzDecodeCursor(f *testing.F) {
	var codec CursorCodec
	f.Add(codec.Encode(Cursor{}))
	f.Add(codec.Encode(Cursor{Heads: block.Frontier{{Sequence: 7}, {Sequence: 300}}, Position: 9}))
	f.Add("not a cursor")
	f.Fuzz(func(t *testing.T, text string) {
		cursor, err := codec.Decode(text)
		if err != nil {
			if !errors.Is(err, ErrMalformedCursor) {
				t.Fatalf("error %v does not wrap ErrMalformedCursor", err)
			}
			return
		}
		if again, err := codec.Decode(
			codec.Encode(cursor),
		); err != nil || !slices.Equal(again.Heads, cursor.Heads) ||
			again.Position != cursor.Position {
			t.Fatalf("round trip = %v, %v, expected %v", again, err, cursor)
		}
	})
}
