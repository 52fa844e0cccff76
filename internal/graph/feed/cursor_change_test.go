package feed

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestSuffixesAndSumsOfChangesGiveTheReadersCursor(t *testing.T) {
	suffixCount := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 2))
		graph := testgraph.Generate(random, 6, int(seed%3), 200)
		node := openNode(t, graph.Network.ID)
		reader := node.newReader(Cursor{}, drawFilter(random, graph))
		if seed%2 == 0 {
			reader = node.newReader(Cursor{}, Filter{})
		}
		if seed%5 == 0 {
			reader.progress.maxHeads = 6
		}
		var text string
		var sum CursorChange
		for groups := range slices.Chunk(graph.DrawLog(random, 10), 2) {
			node.appendGroups(t, groups)
			if _, _, err := reader.Read(t.Context(), 1+random.IntN(20)); err != nil {
				t.Fatal(err)
			}
			change := reader.TakeCursorChange()
			if sum = JoinChanges(sum, change); change.IsComplete {
				text = change.Encode()
			} else {
				text, suffixCount = text+change.EncodeSuffix(), suffixCount+1
			}
			expected := reader.Cursor().Encode()
			if decoded := testnetwork.Must(DecodeCursor(text)); decoded.Encode() != expected || sum.Encode() != expected {
				t.Fatalf("seed %d: the text gives %+v and the sum %+v, expected %+v", seed, decoded, sum, reader.Cursor())
			}
		}
	}
	if suffixCount < 100 {
		t.Errorf("only %d changes were suffixes", suffixCount)
	}
}

func TestCursorWithAMalformedSuffixIsRefused(t *testing.T) {
	whole := Cursor{}.Encode()
	for _, text := range []string{whole + "~", "~" + whole, whole + "~~" + whole, whole + "~" + whole[:1]} {
		if _, err := DecodeCursor(text); !errors.Is(err, ErrMalformedCursor) {
			t.Errorf("DecodeCursor(%q) returns %v, expected ErrMalformedCursor", text, err)
		}
	}
}
