package ownchain

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// The summaries are those of 20 million records, one second apart, with a clock that sometimes goes back.
func TestTimeFilterFindsEverySummaryInLogarithmicallyFewSteps(t *testing.T) {
	const summaryCount, maxStepCount = 20_000, 150
	chain := testnetwork.Must(Open(getOptions(simdisk.New(0).FS())))
	random, times := rand.New(rand.NewPCG(1, 2)), make([]time.Time, summaryCount+1)
	for index := 1; index <= summaryCount; index++ {
		times[index] = testEpoch.Add(time.Duration(index) * summaryBlocks * time.Second)
		if index%7000 == 0 {
			times[index] = times[index/2]
		}
		chain.head.Sequence += summaryBlocks
		chain.summary.add(times[index], 0)
		chain.completeSummary()
	}
	for _, expected := range []int{1, 3500, 7000, 14_000, summaryCount, 1 + random.IntN(summaryCount)} {
		filter := RecordFilter{RecordedFrom: times[expected], RecordedBefore: times[expected].Add(time.Millisecond)}
		stepCount := 0
		for index := uint64(1); index <= summaryCount; stepCount++ {
			skippedCount := testnetwork.Must(chain.countSkippedSummaries(index, &filter))
			for end := index + max(skippedCount, 1); index < end; index++ {
				if times[index].Equal(times[expected]) != (skippedCount == 0) {
					t.Fatalf("summary %d is among %d skipped in a search for that of %d", index, skippedCount, expected)
				}
			}
		}
		if stepCount > maxStepCount {
			t.Errorf("the search for summary %d took %d steps, expected at most %d", expected, stepCount, maxStepCount)
		}
	}
}

func TestTaggedBlocksAreListedWithoutVisitingTheOthers(t *testing.T) {
	const blockCount = 10*summaryBlocks + 5
	// The summaries of the empty blocks have no times. The last block belongs to no complete summary.
	expected := []uint64{2, summaryBlocks, 7*summaryBlocks + 1, blockCount}
	chain := testnetwork.Must(Open(getOptions(simdisk.New(0).FS())))
	appendKeyedRecords(t, chain, 1, 1)
	for sequence := uint64(2); sequence <= blockCount; sequence++ {
		item := Item{Kind: ItemEmpty, Header: block.Header{Empty: true}}
		if slices.Contains(expected, sequence) {
			item.Header.Tags = []block.Tag{{1}}
		}
		applyItems(t, chain, nil, item)
	}
	requireNoError(t, (&Loader{chain: chain}).writeLog())
	var listed []uint64
	pageCount := 0
	for page := (RecordPage{HasMore: true}); page.HasMore; pageCount++ {
		page = testnetwork.Must(chain.ListRecords(RecordFilter{FirstSequence: page.NextSequence, IsTagged: true}))
		for _, content := range page.Records {
			listed = append(listed, content.ID.Sequence)
		}
	}
	if !slices.Equal(listed, expected) || pageCount > 2 {
		t.Errorf("%d pages list %v, expected at most 2 pages and %v", pageCount, listed, expected)
	}
}

func TestScatteredSequencesFitOnePage(t *testing.T) {
	chain := testnetwork.Must(Open(getOptions(simdisk.New(0).FS())))
	appendKeyedRecords(t, chain, 1, 1)
	for range 2 * maxPageSlots {
		applyItems(t, chain, nil, Item{Kind: ItemEmpty, Header: block.Header{Empty: true}})
	}
	requireNoError(t, (&Loader{chain: chain}).writeLog())
	expected := []uint64{2, 50, 2*maxPageSlots - 1}
	page := testnetwork.Must(chain.ListRecords(RecordFilter{Sequences: append(expected, 3*maxPageSlots)}))
	var listed []uint64
	for _, content := range page.Records {
		listed = append(listed, content.ID.Sequence)
	}
	if !slices.Equal(listed, expected) || page.HasMore {
		t.Errorf("the page lists %v and HasMore is %t, expected %v and false", listed, page.HasMore, expected)
	}
}
