package refindex

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// countingFS counts the bytes that its created files read and write.
type countingFS struct {
	vfs.FS
	readBytes, writtenBytes atomic.Int64
	// onRead, unless it is nil, precedes each read.
	onRead func()
}

type countingFile struct {
	vfs.File
	owner *countingFS
}

func (f *countingFS) Create(name string) (vfs.File, error) {
	file, err := f.FS.Create(name)
	return countingFile{file, f}, err
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.owner.onRead != nil {
		f.owner.onRead()
	}
	f.owner.readBytes.Add(int64(len(data)))
	return f.File.ReadAt(data, offset)
}

func (f countingFile) Write(data []byte) (int, error) {
	f.owner.writtenBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

// syntheticIndex is an index of an empty log, into which a test puts the tags of 300 creators.
type syntheticIndex struct {
	*Index
	disk *countingFS
}

func openSyntheticIndex(t testing.TB, fileSystem vfs.FS, path string) syntheticIndex {
	store := testnetwork.Must(blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph"}))
	disk := &countingFS{FS: fileSystem}
	index := Open(Options{
		FS: disk, Directory: path, View: store.Durable(), AppendKeys: AppendReferenceAndTagKeys,
		IsOverloaded: func() bool { return false }, Logger: slog.New(slog.DiscardHandler),
	})
	index.stop()
	index.worker.Wait()
	t.Cleanup(func() { index.Close(); store.Close() })
	return syntheticIndex{index, disk}
}

// getSyntheticEntry returns the key and the source of the entry with ordinal.
func getSyntheticEntry(ordinal uint64) (Key, block.ID) {
	source, tag := block.ID{Sequence: 1 + ordinal/300}, block.Tag{}
	binary.BigEndian.PutUint64(source.Creator[:], mixWords(1+ordinal%300, 0x9e3779b97f4a7c15))
	binary.BigEndian.PutUint64(tag[:], mixWords(1+ordinal, 0xd6e8feb86659fd93))
	return GetTagKey(source.Creator, &tag), source
}

// addFile flushes entryCount further entries, and does mergeStepCount steps of merges after each step of that.
func (x syntheticIndex) addFile(entryCount, mergeStepCount int) {
	for range entryCount {
		x.table.active.add(getSyntheticEntry(x.table.active.getEnd()))
	}
	for testnetwork.Must(0, x.freeze()); x.table.frozen != nil; {
		testnetwork.Must(x.write(mergeStepCount))
	}
}

func (x syntheticIndex) expectFound(t testing.TB, ordinal uint64) {
	t.Helper()
	key, source := getSyntheticEntry(ordinal)
	if page, err := x.FindTags(t.Context(), []Key{key}, Position{}); err != nil ||
		!slices.Equal(page.Sources, []block.ID{source}) {
		t.Fatalf("entry %d has the sources %v, %v, expected %v", ordinal, page.Sources, err, source)
	}
}

func TestWorkOfLookupsAndMergesIsLogarithmic(t *testing.T) {
	const fileEntries, lookupCount = 1000, 200
	for _, size := range []struct{ flushCount, maxFileCount, maxRewriteCount int }{{127, 15, 3}, {1270, 22, 4}} {
		index, entryCount := openSyntheticIndex(t, simdisk.New(0).FS(), "index"), uint64(size.flushCount*fileEntries)
		for range size.flushCount {
			index.addFile(fileEntries, mergeStepsPerFlushStep)
		}
		testnetwork.Must(0, index.completeWrites())
		fileCount := len(index.table.files)
		// An entry takes about 22 bytes. The rest is the summaries and the checkpoints.
		bytesPerEntry := index.disk.writtenBytes.Swap(0) / int64(entryCount)
		index.disk.readBytes.Store(0)
		for range lookupCount {
			clear(index.table.cache.slots[:])
			index.expectFound(t, rand.Uint64N(entryCount))
		}
		coldPages := float64(index.disk.readBytes.Swap(0)) / pageBytes / lookupCount
		for round := range 2 * 10 * lookupCount {
			if round == 10*lookupCount {
				index.disk.readBytes.Store(0)
			}
			key, _ := getSyntheticEntry(entryCount + uint64(round%(10*lookupCount)))
			if page, err := index.FindTags(t.Context(), []Key{key}, Position{}); err != nil || len(page.Sources) > 0 {
				t.Fatalf("an absent key has the sources %v, %v", page.Sources, err)
			}
		}
		absentPages := float64(index.disk.readBytes.Load()) / pageBytes / (10 * lookupCount)
		t.Logf("%d entries: %d files, %d bytes written each; a cold lookup reads %.1f pages, one of an absent key %.2f",
			entryCount, fileCount, bytesPerEntry, coldPages, absentPages)
		if fileCount > size.maxFileCount || bytesPerEntry > int64(size.maxRewriteCount)*28 ||
			coldPages > float64(2*size.maxFileCount) || absentPages > 0.5 {
			t.Errorf("expected at most %d files, %d writes of each entry, 2 pages for each file, and 0.5 for an absent key",
				size.maxFileCount, size.maxRewriteCount)
		}
	}
}

// listSyntheticKeys returns the keys of the first count entries, and their sorted sources.
func listSyntheticKeys(count int) (keys []Key, sources []block.ID) {
	for ordinal := range uint64(count) {
		key, source := getSyntheticEntry(ordinal)
		keys, sources = append(keys, key), append(sources, source)
	}
	slices.SortFunc(sources, block.ID.Compare)
	return keys, sources
}

// stepContext calls onCheck in each call of Err, which a query makes before each hold of the mutex.
type stepContext struct {
	context.Context
	onCheck func()
}

func (c stepContext) Err() error {
	c.onCheck()
	return c.Context.Err()
}

func TestLookupOfManyKeysHoldsTheMutexForBoundedSteps(t *testing.T) {
	for _, keyCount := range []int{2 * maxStepKeys, 20 * maxStepKeys} {
		index := openSyntheticIndex(t, simdisk.New(0).FS(), "index")
		index.addFile(200_000, 0)
		keys, expected := listSyntheticKeys(keyCount)
		readCount, maxReadCount, end := 0, 0, index.table.active.getEnd()
		index.disk.onRead = func() { readCount++; maxReadCount = max(maxReadCount, readCount) }
		page := testnetwork.Must(index.FindTags(stepContext{t.Context(), func() {
			if readCount > 0 { // This match follows the first step.
				index.table.active.add(keys[keyCount-1], block.ID{Sequence: 1})
			}
			readCount = 0
		}}, keys, Position{}))
		if !slices.Equal(page.Sources, expected) || page.End.ordinal != end {
			t.Errorf("%d keys have %d sources up to entry %d, expected one each up to %d",
				keyCount, len(page.Sources), page.End.ordinal, end)
		}
		if maxReadCount > 2*maxStepKeys {
			t.Errorf("a step for %d keys reads %d pages, expected at most %d", keyCount, maxReadCount, 2*maxStepKeys)
		}
	}
}

func TestLookupStartsAgainIfTheTableIsReplacedBetweenItsSteps(t *testing.T) {
	index := openSyntheticIndex(t, simdisk.New(0).FS(), "index")
	index.addFile(1000, 0)
	keys, _ := listSyntheticKeys(2 * maxStepKeys)
	checkCount := 0
	page := testnetwork.Must(index.FindTags(stepContext{t.Context(), func() {
		if checkCount++; checkCount == 2 {
			index.discardCause = errors.New("replaced by the test")
		}
	}}, keys, Position{}))
	if expected := testnetwork.Must(index.IndexLog(t.Context())); len(page.Sources) > 0 || page.End != expected {
		t.Errorf("page has %d sources and ends at %v, expected the empty table's %v", len(page.Sources), page.End, expected)
	}
}

func TestSmallMergesRunBesideALargeOne(t *testing.T) {
	index := openSyntheticIndex(t, simdisk.New(0).FS(), "index")
	for range mergeFactor {
		index.addFile(8*writeStepEntries, 0)
	}
	testnetwork.Must(index.write(0))
	large, flushCount := index.writer.merges[0], 0
	for ; slices.Contains(index.writer.merges, large); flushCount++ {
		index.addFile(10, 0)
		testnetwork.Must(index.write(0))
		if count := len(index.table.files) - mergeFactor; count > 2*mergeFactor {
			t.Fatalf("%d small files wait for the large merge, expected at most %d", count, 2*mergeFactor)
		}
		index.expectFound(t, rand.Uint64N(index.table.active.getEnd()))
	}
	if flushCount < 64 {
		t.Errorf("the large merge has ended after %d flushes, expected at least 64", flushCount)
	}
}

func TestLargeMergeFollowsTheRateOfFlushes(t *testing.T) {
	index := openSyntheticIndex(t, simdisk.New(0).FS(), "index")
	index.writer.minPacedEntries = 32 * writeStepEntries
	for range mergeFactor {
		index.addFile(6*writeStepEntries, 0)
	}
	writeWhileDue := func(flushAge time.Duration) {
		for index.writer.flushedAt = time.Now().Add(-flushAge); testnetwork.Must(index.write(0)); {
		}
	}
	writeWhileDue(-time.Hour)
	large, flushCount := index.writer.merges[0], 0
	for ; slices.Contains(index.writer.merges, large) && flushCount < 100; flushCount++ {
		index.addFile(writeStepEntries, 0)
		writeWhileDue(-time.Hour)
	}
	if expected := 48/pacedMergeFactor + 1; flushCount != expected {
		t.Errorf("the large merge has ended after %d flushes, expected %d", flushCount, expected)
	}
	for index.writer.minPacedEntries = 0; len(index.writer.merges) == 0; writeWhileDue(-time.Hour) {
		index.addFile(10, 0)
	}
	if writeWhileDue(2 * busyFlushInterval); len(index.writer.merges) > 0 {
		t.Error("a merge is open without a recent flush, expected it to end")
	}
}

func TestBacklogOfFilesIsMergedWithFewRewrites(t *testing.T) {
	for _, fileCount := range []int{160, 1600} {
		index := openSyntheticIndex(t, simdisk.New(0).FS(), "index")
		for range fileCount {
			index.addFile(400, 0)
		}
		rewrittenCount, counted := uint64(0), map[*merge]bool{}
		for hasWritten := true; hasWritten; hasWritten = testnetwork.Must(index.write(0)) {
			for _, open := range index.writer.merges {
				if !counted[open] {
					rewrittenCount, counted[open] = rewrittenCount+open.created.countEntries(), true
				}
			}
		}
		if entryCount := index.table.getSavedCount(); rewrittenCount > 3*entryCount || len(index.table.files) > 24 {
			t.Errorf("%d files become %d by rewriting %d of %d entries, expected at most 24 files and 3 rewrites each",
				fileCount, len(index.table.files), rewrittenCount, entryCount)
		}
		index.expectFound(t, 12345)
	}
}

// BenchmarkSyntheticIndex reports the time of all flushes and merges per entry, and then that of lookups.
func BenchmarkSyntheticIndex(b *testing.B) {
	for _, flushCount := range []int{150, 1500} {
		b.Run(fmt.Sprintf("entries=%d", flushCount*defaultMaxMemtableEntries), func(b *testing.B) {
			var index syntheticIndex
			path := b.TempDir()
			b.Run("build", func(b *testing.B) {
				for b.Loop() {
					testnetwork.Must(0, vfs.Default.RemoveAll(path))
					index = openSyntheticIndex(b, vfs.Default, path)
					for range flushCount {
						index.addFile(defaultMaxMemtableEntries, mergeStepsPerFlushStep)
					}
					testnetwork.Must(0, index.completeWrites())
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*flushCount*defaultMaxMemtableEntries), "ns/entry")
				b.ReportMetric(float64(len(index.table.files)), "files")
			})
			index = openSyntheticIndex(b, vfs.Default, path)
			b.Run("lookup", func(b *testing.B) {
				for b.Loop() {
					index.expectFound(b, rand.Uint64N(index.table.getSavedCount()))
				}
			})
			// These are the keys of the erasure of 1 and 13 records that any of 300 members may have answered.
			for _, keyCount := range []int{600, 7800} {
				b.Run(fmt.Sprintf("absent=%d", keyCount), func(b *testing.B) {
					for keys, ordinal := make([]Key, keyCount), index.table.getSavedCount(); b.Loop(); {
						for i := range keys {
							ordinal++
							keys[i], _ = getSyntheticEntry(ordinal)
						}
						testnetwork.Must(index.FindTags(b.Context(), keys, Position{}))
					}
				})
			}
		})
	}
}
