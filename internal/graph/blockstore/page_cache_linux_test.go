package blockstore

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// isCached reports whether the page at offset of a file is in the page cache.
func isCached(t *testing.T, path string, offset int64) bool {
	t.Helper()
	file := must(os.Open(path))
	defer file.Close()
	mapped := must(unix.Mmap(int(file.Fd()), offset, 1, unix.PROT_READ, unix.MAP_SHARED))
	var residency byte
	_, _, errno := unix.Syscall(
		unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapped[0])),
		1,
		uintptr(unsafe.Pointer(&residency)),
	)
	if errno != 0 {
		t.Fatal(errno)
	}
	requireNoError(t, unix.Munmap(mapped))
	return residency&1 != 0
}

func openOnDisk(t *testing.T, segmentBytes int64) *Store {
	options := Options{FS: vfs.Default, Directory: t.TempDir(), NetworkID: network.ID, SegmentBytes: segmentBytes}
	var fileSystem unix.Statfs_t
	requireNoError(t, unix.Statfs(options.Directory, &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("tmpfs cannot drop a file from the page cache")
	}
	store := must(Open(options))
	t.Cleanup(func() { store.Close() })
	return store
}

func TestOnlyTheOlderSegmentsOfABacklogLeaveThePageCache(t *testing.T) {
	store := openOnDisk(t, 1)
	// Each group fills a segment: one of live traffic, and then a backlog.
	const bulkRangeCount = bulkGroupBlockCount / 256
	parent := store.Committed().Head(block.MemberID{1})
	rangeCounts := append([]int{1}, slices.Repeat([]int{bulkRangeCount}, cachedBulkSegments+2)...)
	for _, rangeCount := range rangeCounts {
		group := make([]*block.HashedRange, rangeCount)
		for i := range group {
			group[i] = extendUnsigned(parent, 256, 0)
			parent = group[i].LastID()
		}
		appendRanges(t, store, group...)
		requireNoError(t, flushAndSync(store))
	}
	var evicted []uint32
	for number := uint32(1); number <= uint32(len(rangeCounts)); number++ {
		if !isCached(t, store.files.getPath(fileID{number, logFile}), 0) {
			evicted = append(evicted, number)
		}
	}
	if expected := []uint32{2, 3}; !slices.Equal(evicted, expected) {
		t.Errorf("segments %v left the page cache, expected %v", evicted, expected)
	}
}

func TestBusyLogLeavesThePageCacheUnlessItIsNeeded(t *testing.T) {
	t.Parallel()
	const stepCount, stepInterval = 50, cacheRetention / 30
	for name, scenario := range map[string]struct {
		interval    time.Duration
		eachStep    func(*Store)
		expectsKept bool
	}{
		"busy":          {stepInterval, func(*Store) {}, false},
		"quiet":         {5 * stepInterval, func(*Store) {}, true},
		"neighbor away": {stepInterval, (*Store).KeepCached, true},
		"old blocks read": {stepInterval, func(store *Store) {
			for range maxOldReadCount + 1 {
				must(store.Durable().ReadRangeAt(block.MemberID{2}, 1))
			}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := openOnDisk(t, 0)
			old := extendUnsigned(store.Committed().Head(block.MemberID{2}), 1, 0)
			requireNoError(t, errors.Join(store.AppendAndSeal([]*block.HashedRange{old}, time.Unix(0, 0)), store.Sync()))
			for step := range stepCount {
				for store.UnsyncedBytes() < evictionBytes {
					added := extendUnsigned(store.Committed().Head(block.MemberID{1}), 256, 0)
					requireNoError(t, store.Append([]*block.HashedRange{added}, time.Unix(0, int64(step)*int64(scenario.interval))))
				}
				requireNoError(t, flushAndSync(store))
				scenario.eachStep(store)
			}
			requireNoError(t, store.Scrub(stepCount*evictionBytes))
			path := store.files.getPath(fileID{2, logFile})
			if isKept := isCached(t, path, 10*evictionBytes); isKept != scenario.expectsKept {
				t.Errorf("an old page is cached: %t, expected %t", isKept, scenario.expectsKept)
			}
			if !isCached(t, path, (stepCount-25)*evictionBytes) {
				t.Error("a recent page is not cached")
			}
		})
	}
}

func TestRequestedScrubReadsEverySegmentFromTheDevice(t *testing.T) {
	store := openOnDisk(t, 3<<20)
	for store.appendedBytes < 8<<20 {
		appendRanges(t, store, extendUnsigned(store.Committed().Head(block.MemberID{1}), 256, 0))
		if store.UnsyncedBytes() > 100<<10 {
			requireNoError(t, flushAndSync(store))
		}
	}
	requireNoError(t, flushAndSync(store))
	scrub := func() { requireNoError(t, store.Scrub(1<<30)) }
	scrub()
	store.RequestDeviceScrub()
	if readBytes := testtool.CountDeviceReadBytes(t, scrub); readBytes < 8<<20 {
		t.Errorf("the scrub has read %d bytes from the device, expected all 8 MiB", readBytes)
	}
}
