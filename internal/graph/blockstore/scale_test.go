package blockstore

import (
	"errors"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

// extendUnsigned returns a range of blocks after parent. The store verifies no
// signature, and tests of scale would spend most of their time signing.
func extendUnsigned(parent block.ID, blockCount, variant int, tips ...block.Pointer) *block.HashedRange {
	signed := block.Range{
		Creator:      parent.Creator,
		First:        parent.Sequence + 1,
		Count:        blockCount,
		PreviousHash: parent.Hash,
	}
	header := block.Header{Commitment: block.Hash{byte(variant), byte(variant >> 8), byte(variant >> 16)}, Pointers: tips}
	if parent.Sequence == 0 {
		header.Credential = &block.Credential{
			Member:        parent.Creator,
			Key:           network.Members[0].Credential.Key,
			FirstSequence: 1,
		}
	}
	for range blockCount {
		signed.Bodies, header.Credential, header.Pointers = header.AppendBody(signed.Bodies), nil, nil
	}
	return must(block.HashRange(signed))
}

// appendRounds extends each of the creators from firstCreator to 9 by one range per round.
func appendRounds(t *testing.T, store *Store, firstCreator, roundCount int) {
	t.Helper()
	for range roundCount {
		for creator := firstCreator; creator < 10; creator++ {
			appendRanges(t, store, extendUnsigned(store.Committed().Head(block.MemberID{byte(creator)}), 5, 0))
		}
		requireNoError(t, flushAndSync(store))
	}
}

func countRanges(t *testing.T, scanner *Scanner) (count int) {
	t.Helper()
	for {
		group, err := scanner.Next()
		if errors.Is(err, io.EOF) {
			return count
		}
		requireNoError(t, err)
		count += len(group.Ranges)
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves the contents of each sync.Pool in its victim cache.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestOpenAndCatchUpCostsDoNotGrowWithHistory(t *testing.T) {
	const segmentBytes, backlogRounds = 32 << 10, 100
	type costs struct{ openBytes, heapBytes, scanBytes int64 }
	measure := func(historyRounds int) (result costs) {
		fileSystem := &observedFS{FS: simdisk.New(0).FS()}
		store := openStore(t, fileSystem, segmentBytes)
		appendRounds(t, store, 0, historyRounds)
		requireNoError(
			t,
			store.AppendAndSeal(
				[]*block.HashedRange{extendUnsigned(store.Committed().Head(block.MemberID{}), 1, 0)},
				time.Unix(1, 0),
			),
		)
		held := store.Committed().Frontier()
		appendRounds(t, store, 0, backlogRounds)
		requireNoError(t, store.Close())

		fileSystem.readBytes.Store(0)
		heapBytes := measureHeapBytes()
		store = openStore(t, fileSystem, segmentBytes)
		result.openBytes, result.heapBytes = fileSystem.readBytes.Swap(0), measureHeapBytes()-heapBytes
		if count := countRanges(t, must(store.Durable().Scan(held))); count != 10*backlogRounds {
			t.Fatalf("scan returned %d ranges, expected %d", count, 10*backlogRounds)
		}
		result.scanBytes = fileSystem.readBytes.Load()
		return result
	}
	small, large := measure(100), measure(10_000)
	if large.openBytes > small.openBytes*11/10 || large.scanBytes > small.scanBytes*11/10 ||
		large.heapBytes > small.heapBytes+128<<10 {
		t.Errorf("costs are %+v at 100 times the history of %+v", large, small)
	}
}

func TestScanSkipsHeldHistoryAfterAnOldMissingRange(t *testing.T) {
	fileSystem := &observedFS{FS: simdisk.New(0).FS()}
	store := openStore(t, fileSystem, 16<<10)
	appendRounds(t, store, 0, 20)
	lagging := store.Committed().Head(block.MemberID{0})
	appendRounds(t, store, 0, 2)
	appendRounds(t, store, 1, 3000)
	appendRounds(t, store, 0, 1)
	held := store.Committed().Frontier()
	held[0] = lagging
	fileSystem.readCount.Store(0)
	rangeCount := countRanges(t, must(store.Committed().Scan(held)))
	if readCount := fileSystem.readCount.Load(); rangeCount != 3 || readCount > 50 {
		t.Errorf(
			"%d ranges took %d reads in %d segments, expected 3 in at most 50",
			rangeCount,
			readCount,
			store.active.number,
		)
	}
}

func TestRecentBlocksAreFoundWithoutReading(t *testing.T) {
	fileSystem := &observedFS{FS: simdisk.New(0).FS()}
	store := openStore(t, fileSystem, 256<<10)
	appendRounds(t, store, 0, 100)
	for sequence := uint64(1); sequence <= 500; sequence++ {
		id := block.ID{Creator: block.MemberID{3}, Sequence: sequence}
		id.Hash = must(store.Durable().HashAt(id.Creator, sequence))
		must(store.Durable().CredentialAt(id))
	}
	if readCount := fileSystem.readCount.Load(); readCount != 0 || store.active.number != 2 {
		t.Errorf("%d reads with %d segments, expected none with 2", readCount, store.active.number)
	}
}

func TestForkLookupsDoNotDependOnTheNumberOrLengthOfBranches(t *testing.T) {
	const shortCount, longRangeCount = 50_000, 400
	fileSystem := &observedFS{FS: simdisk.New(0).FS()}
	store := openStore(t, fileSystem, 4<<20)
	main := extendUnsigned(store.Committed().Head(block.MemberID{1}), 10, 0)
	appendRanges(t, store, main)
	parent := block.ID{Creator: main.Creator, Sequence: 5, Hash: main.Hashes[4]}
	var ids []block.ID
	for variant := 1; variant <= shortCount+longRangeCount; variant++ {
		fork := extendUnsigned(parent, 1, variant)
		if variant > shortCount {
			fork = extendUnsigned(ids[len(ids)-1], 256, variant)
		}
		appendRanges(t, store, fork)
		ids = append(ids, fork.LastID())
	}
	requireNoError(t, store.Close())

	view := openStore(t, fileSystem, 4<<20).Durable()
	if count := len(view.Frontier()); count != shortCount+1 {
		t.Fatalf("frontier has %d heads, expected %d", count, shortCount+1)
	}
	for i := 0; i < len(ids); i += 97 {
		absent := ids[i]
		absent.Hash[0]++
		fileSystem.readCount.Store(0)
		if !must(view.Contains(ids[i])) || must(view.Contains(absent)) || fileSystem.readCount.Load() > 120 {
			t.Fatalf("looking up %s and an absent block failed or took %d reads", ids[i], fileSystem.readCount.Load())
		}
	}
	// The long branch continues the last short one.
	if count := countRanges(t, must(view.Scan(block.NewFrontier(ids[10:len(ids)-2])))); count != 10+2+1 {
		t.Errorf("scan returned %d ranges, expected 10 short forks, 2 ranges of the long one and the main branch", count)
	}
}

func TestPeakTrafficTakesAtMost64BytesPerBlock(t *testing.T) {
	t.Parallel()
	const creatorCount, roundCount, blocksPerRange = 300, 150, 15
	fileSystem := simdisk.New(0).FS()
	store := openStore(t, fileSystem, 0)
	// Two tips per range and a reference in one block of ten, to blocks of a long history.
	pointers := make([]block.Pointer, 4)
	for i := range pointers {
		pointers[i].ID = block.ID{Creator: block.MemberID{0, 0, 1}, Sequence: 7_000_000}
	}
	for round := range roundCount {
		for creator := range creatorCount {
			head := store.Committed().Head(block.MemberID{byte(creator), byte(creator >> 8)})
			appendRanges(t, store, extendUnsigned(head, blocksPerRange, 0, pointers[:3+round%2]...))
		}
	}
	requireNoError(t, store.Close())
	files, totalBytes := takeSnapshot(fileSystem), 0
	for _, data := range files {
		totalBytes += len(data)
	}
	bytesPerBlock := float64(totalBytes) / (creatorCount * roundCount * blocksPerRange)
	t.Logf("%.1f bytes per block", bytesPerBlock)
	if bytesPerBlock > 64 || files["00000001.index"] == nil {
		t.Errorf(
			"files %v take %.1f bytes per block, expected a sealed segment and at most 64",
			files.listNames(),
			bytesPerBlock,
		)
	}
}
