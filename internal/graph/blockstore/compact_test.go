package blockstore

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func compactAll(t testing.TB, store *Store) {
	t.Helper()
	for hasMore := true; hasMore; {
		hasMore = must(store.Compact(network.Roster.Settings(), time.Unix(4_000_000_000, 0)))
	}
}

// listStoredTimes returns the time of each block that a scan finds.
func listStoredTimes(t testing.TB, view View) map[block.ID]int64 {
	t.Helper()
	found := map[block.ID]int64{}
	for scanner := must(view.Scan(nil)); ; {
		group, err := scanner.Next()
		if errors.Is(err, io.EOF) {
			return found
		}
		requireNoError(t, err)
		for i, stored := range group.Ranges {
			times := group.Times[i].List(stored.Count)
			for j, hash := range must(block.HashRange(stored)).Hashes {
				id := block.ID{Creator: stored.Creator, Sequence: stored.First + uint64(j), Hash: hash}
				found[id] = times[min(j, len(times)-1)].UnixNano()
			}
		}
	}
}

// appendTraffic appends segmentCount segments of ranges of 300 creators. Each range has two tips, and one block in ten
// of a longer range a reference, all to the heads of other creators.
func appendTraffic(t testing.TB, store *Store, blocksPerRange int, segmentCount uint32) {
	random, view, now := rand.New(rand.NewPCG(1, 2)), store.Committed(), time.Unix(1_800_000_000, 0)
	getHead := func(creator int) block.ID { return view.Head(block.MemberID{byte(creator >> 8), byte(creator)}) }
	for store.active.number <= segmentCount {
		creator := random.IntN(300)
		var pointers []block.Pointer
		for range 2 + (blocksPerRange-1+random.IntN(10))/10 {
			if target := getHead((creator + 1 + random.IntN(299)) % 300); target.Sequence > 0 {
				pointers = append(pointers, block.Pointer{ID: target, Kind: block.PointerReference})
			}
		}
		slices.SortFunc(pointers, func(a, b block.Pointer) int { return a.ID.Compare(b.ID) })
		now = now.Add(time.Duration(random.IntN(13_000_000)))
		added := extendUnsigned(getHead(creator), blocksPerRange, 0, slices.Compact(pointers)...)
		requireNoError(t, store.Append([]*block.HashedRange{added}, now))
	}
	requireNoError(t, flushAndSync(store))
}

// sealSmallSegments moves the earlier segments out of the part of the log that is not compacted.
func sealSmallSegments(t testing.TB, store *Store) {
	for range 3 * recentSegmentCount {
		added := extendUnsigned(store.Committed().Head(block.MemberID{0xff}), 1, 0)
		requireNoError(t, errors.Join(store.AppendAndSeal([]*block.HashedRange{added}, time.Now()), store.Sync()))
	}
}

func TestCompactedSegmentIsSmallAndKeepsBlocksAndTimes(t *testing.T) {
	t.Parallel()
	for blocksPerRange, maxBlockBytes := range map[int]float64{1: 135, 7: 62} {
		t.Run(fmt.Sprint(blocksPerRange, " blocks per range"), func(t *testing.T) {
			t.Parallel()
			fileSystem := simdisk.New(0).FS()
			store := openStore(t, fileSystem, 4<<20)
			appendTraffic(t, store, blocksPerRange, 2)
			sealSmallSegments(t, store)
			expected, blockCount := listStoredTimes(t, store.Durable()), 0
			for _, span := range must(store.files.readSpans(2)) {
				blockCount += int(span.count)
			}
			measure := func() float64 {
				files := takeSnapshot(fileSystem)
				// The checkpoint and the manifest take the same space in a segment of the default size.
				fixedBytes := len(files["manifest-00000002"]) + must(store.files.readDirectory(2)).checkpointBytes
				size := len(files["00000002.log"]) + len(files["00000002.index"])
				return float64(size+len(files["manifest-00000002"])-fixedBytes*7/8) / float64(blockCount)
			}
			before := measure()
			compactAll(t, store)
			t.Logf("%.1f bytes per block, then %.1f", before, measure())
			if measure() > maxBlockBytes {
				t.Errorf("expected at most %v bytes per block", maxBlockBytes)
			}
			requireNoError(t, store.Close())
			if !maps.Equal(listStoredTimes(t, openStore(t, fileSystem, 0).Durable()), expected) {
				t.Error("the blocks or their stored times have changed")
			}
		})
	}
}

func TestSegmentWhoseFirstRecordJoinsNoOtherIsMergedOnlyOnce(t *testing.T) {
	fileSystem := simdisk.New(0).FS()
	store := openStore(t, fileSystem, 256<<10)
	appendRanges(t, store, extendUnsigned(store.Committed().Head(block.MemberID{9, 9}), 1, 0))
	appendTraffic(t, store, 1, 1)
	sealSmallSegments(t, store)
	for _, isFirstOpening := range []bool{true, false} {
		compactAll(t, store)
		if count := store.Durable().CountRewrites(); count > 0 != isFirstOpening {
			t.Fatalf("%d segments are rewritten, expected some only at the first opening", count)
		}
		requireNoError(t, store.Close())
		store = openStore(t, fileSystem, 256<<10)
	}
}

func TestBackupThatOverlapsAMergeHasMatchingFiles(t *testing.T) {
	for _, mergesWhileReading := range []bool{false, true} {
		var merge func()
		runMerge := func() {
			if due := merge; due != nil {
				merge = nil
				due()
			}
		}
		store := openStore(t, hookfs.Wrap(simdisk.New(0).FS(), func(_ hookfs.Operation, path string) error {
			// The backup holds a lock until it reads the whole log.
			if merge != nil && mergesWhileReading && strings.HasSuffix(path, "00000001.log") {
				if !strings.Contains(string(debug.Stack()), "scrubMetadata") {
					runMerge()
				}
			}
			return nil
		}), 256<<10)
		appendTraffic(t, store, 1, 1)
		sealSmallSegments(t, store)
		merge = func() { compactAll(t, store) }
		copied := snapshot{}
		requireNoError(t, store.Backup(t.Context(), func(name string, data []byte) error {
			copied[name] = slices.Clone(data)
			runMerge()
			return nil
		}))
		options := newOptions(copied.restore(t), 0)
		if _, err := newFileSet(&options).readMatchingDirectory(1); err != nil || store.Durable().CountRewrites() == 0 {
			t.Errorf("after %d merges, the backup's first segment gives %v", store.Durable().CountRewrites(), err)
		}
	}
}

func TestMergingWaitsUntilASegmentIsOldEnough(t *testing.T) {
	store := openStore(t, simdisk.New(0).FS(), 1<<20)
	appendTraffic(t, store, 1, 1)
	sealSmallSegments(t, store)
	storedAt := time.Unix(0, must(store.files.readSpans(1))[0].storedAt)
	for _, age := range []time.Duration{-time.Hour, -time.Hour, time.Hour} {
		for hasMore := true; hasMore; {
			hasMore = must(store.Compact(network.Roster.Settings(), storedAt.Add(age)))
		}
		if count := store.Durable().CountRewrites(); (count > 0) != (age > 0) {
			t.Errorf("%d segments are rewritten with mergeBefore %v after the first block", count, age)
		}
	}
}

func TestSegmentFromTheFutureIsMerged(t *testing.T) {
	store := openStore(t, simdisk.New(0).FS(), 1<<20)
	appendTraffic(t, store, 1, 1)
	sealSmallSegments(t, store)
	storedAt := time.Unix(0, must(store.files.readSpans(1))[0].storedAt)
	// The segment is deferred while the clock is ahead, and the clock is then corrected.
	for _, age := range []time.Duration{-time.Hour, -30 * 24 * time.Hour} {
		for hasMore := true; hasMore; {
			hasMore = must(store.Compact(network.Roster.Settings(), storedAt.Add(age)))
		}
	}
	if store.Durable().CountRewrites() == 0 {
		t.Error("no segment is merged 30 days before its stored time")
	}
}

func TestCompactionSurvivesACrashAtEveryOperation(t *testing.T) {
	m := newModelWithForks(32, 24, false)
	fileSystem := &observedFS{FS: takeModelSnapshot(t, m).restore(t)}
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	expected := listStoredTimes(t, store.Durable())
	var states []snapshot
	fileSystem.beforeChange = func() { states = append(states, takeSnapshot(fileSystem.FS)) }
	compactAll(t, store)
	fileSystem.beforeChange = nil
	if store.Durable().CountRewrites() == 0 {
		t.Fatal("no segment was merged")
	}
	for _, state := range append(states, takeSnapshot(fileSystem)) {
		restored := state.restore(t)
		recovered := openStore(t, restored, corruptionSegmentBytes)
		if !maps.Equal(listStoredTimes(t, recovered.Durable()), expected) || len(recovered.Damage()) > 0 {
			t.Fatalf("files %v give other blocks or times, or damage %v", state.listNames(), recovered.Damage())
		}
		requireNoError(t, errors.Join(recovered.Scrub(math.MaxInt64), recovered.Close()))
		if problems := must(Check(t.Context(), newOptions(restored, 0), network.Roster, nil)).Problems; len(problems) > 0 {
			t.Fatalf("files %v leave the problems %v", state.listNames(), problems)
		}
	}
}

// BenchmarkCompaction reports the time per block of compacting a segment, and of a read from it.
func BenchmarkCompaction(b *testing.B) {
	for _, blocksPerRange := range []int{1, 7} {
		b.Run(fmt.Sprint(blocksPerRange), func(b *testing.B) {
			var compactionTime, readTime time.Duration
			var blockCount uint64
			for b.Loop() {
				store := openStore(b, simdisk.New(0).FS(), 0)
				appendTraffic(b, store, blocksPerRange, 1)
				sealSmallSegments(b, store)
				start := time.Now()
				compactAll(b, store)
				compactionTime, blockCount = compactionTime+time.Since(start), blockCount+countBlocks(store)
				start = time.Now()
				for creator := range 100 {
					must(store.Durable().ReadRangeAt(block.MemberID{0, byte(creator)}, 100))
				}
				readTime += time.Since(start) / 100
			}
			b.ReportMetric(float64(compactionTime)/float64(blockCount), "ns/block")
			b.ReportMetric(float64(readTime.Microseconds())/float64(b.N), "µs/read")
		})
	}
}
