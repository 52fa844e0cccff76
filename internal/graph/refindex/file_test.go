package refindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

type sliceSource []entry

func (s *sliceSource) readNext() (next *entry, _ error) {
	if len(*s) > 0 {
		next, *s = &(*s)[0], (*s)[1:]
	}
	return next, nil
}

func createSortedFile(t testing.TB, parent directory, first, end uint64, entries sliceSource) *sortedFile {
	t.Helper()
	writer := testnetwork.Must(parent.createFileWriter(first, end, &entries))
	t.Cleanup(func() { _ = writer.created.close() })
	if isComplete, err := writer.writeEntries(len(entries) + 1); !isComplete {
		t.Fatal(err)
	}
	return writer.created
}

func TestVisitOfManyKeysEqualsAScanAndReadsEachPageOnce(t *testing.T) {
	const keyRange, entryCount, maxMatchCount = 8000, 20_000, 700
	random, disk := rand.New(rand.NewPCG(1, 2)), simdisk.New(0)
	getKey := func(number int) Key { return GetReferenceKey(block.ID{Sequence: uint64(number)}) }
	entries := make([]entry, entryCount)
	for i := range entries {
		// Every second key is absent, and ten span several pages.
		step := []int{2, keyRange / 10}[i%2]
		key := getKey(100 + random.IntN(keyRange)/step*step)
		entries[i] = entry{key: key, ordinal: uint64(i), source: block.ID{Sequence: 1}}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return a.key.compare(&b.key) })
	file, cache := createSortedFile(t, directory{fs: disk.FS(), path: "."}, 0, entryCount, entries), new(pageCache)
	pageCount := testnetwork.Must(file.file.Stat()).Size() / pageBytes
	for round := range 100 {
		var keys []Key
		isSelected, firstOrdinal := map[Key]bool{}, uint64(round%2*random.IntN(entryCount))
		for range 1 << (round % 15) {
			keys = append(keys, getKey(random.IntN(keyRange+200)))
			isSelected[keys[len(keys)-1]] = true
		}
		slices.SortFunc(keys, func(a, b Key) int { return a.compare(&b) })
		var found, expected []entry
		counts := map[Key]int{}
		for _, e := range entries {
			if isSelected[e.key] && e.ordinal >= firstOrdinal && counts[e.key] < maxMatchCount {
				counts[e.key]++
				expected = append(expected, e)
			}
		}
		clear(counts)
		before := disk.GetReadBytes()
		err := file.visitKeys(cache, keys, firstOrdinal, func(e *entry) bool {
			counts[e.key]++
			found = append(found, *e)
			return counts[e.key] < maxMatchCount
		})
		if err != nil || !slices.Equal(found, expected) {
			t.Fatalf("%d keys match %d entries, expected %d: %v", len(keys), len(found), len(expected), err)
		}
		// The first rounds read the summary too.
		if count := (disk.GetReadBytes() - before) / pageBytes; count > pageCount+int64(file.summary.rootIndex) {
			t.Errorf("%d keys take %d reads of %d pages", len(keys), count, pageCount)
		}
	}
}
