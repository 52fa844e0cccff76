package matching

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/salvora/blocklace/block"
)

func TestTableMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, expected := newTable(), map[block.ID]bool{}
		for range rapid.IntRange(1, 200).Draw(t, "operation count") {
			number := rapid.Uint64Range(1, 60).Draw(t, "entry")
			entry := &Entry{ID: block.ID{Creator: block.MemberID{byte(number % 3)}, Sequence: number}}
			entry.Label.Reference[0] = byte(number % 2)
			if rapid.Bool().Draw(t, "is added") {
				if isNew := entries.add(entry); isNew == expected[entry.ID] {
					t.Fatalf("add of %s returns %t", entry.ID, isNew)
				}
				expected[entry.ID] = true
			} else {
				entries.remove(entry)
				delete(expected, entry.ID)
			}
		}
		var listed, byTrade []block.ID
		for position := (Position{}); ; {
			page := entries.listAfter(nil, position.getPassed, 4)
			if len(page) == 0 {
				break
			}
			for _, entry := range page {
				listed, position = append(listed, entry.ID), Position{entry.ID.Creator, entry.ID.Sequence}
			}
		}
		for _, entry := range slices.Concat(slices.Collect(maps.Values(entries.byTrade))...) {
			byTrade = append(byTrade, entry.ID)
		}
		slices.SortFunc(byTrade, block.ID.Compare)
		ids := slices.SortedFunc(maps.Keys(expected), block.ID.Compare)
		if !slices.Equal(listed, ids) || !slices.Equal(byTrade, ids) || entries.entryCount != len(ids) {
			t.Fatalf("the pages have %v and the trades %v, expected %v", listed, byTrade, ids)
		}
	})
}

func TestFloodDisplacesOnlyItself(t *testing.T) {
	const honestCount, excessCount = 1000, 5000
	entries, honest, flooder := newTable(), block.MemberID{1}, block.MemberID{2}
	for sequence := range uint64(maxEntryCount + excessCount - honestCount) {
		entries.add(&Entry{ID: block.ID{Creator: flooder, Sequence: sequence + 1}})
		// Half of the honest entries precede the flood, and the others arrive in a full table.
		if remaining := maxEntryCount + excessCount - honestCount - sequence; min(sequence, remaining-1) < honestCount/2 {
			entries.add(&Entry{ID: block.ID{Creator: honest, Sequence: sequence + 1}})
		}
	}
	if len(entries.byProposer[honest]) != honestCount || entries.entryCount != maxEntryCount ||
		!maps.Equal(entries.droppedCounts, map[block.MemberID]uint64{flooder: excessCount}) {
		t.Errorf("the table has %d entries, %d of them honest, and has dropped %v",
			entries.entryCount, len(entries.byProposer[honest]), entries.droppedCounts)
	}
}
