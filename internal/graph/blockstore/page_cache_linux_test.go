package blockstore

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// isCached reports whether the first page of a file is in the page cache.
func isCached(t *testing.T, path string) bool {
	t.Helper()
	file := must(os.Open(path))
	defer file.Close()
	mapped := must(unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED))
	var residency byte
	if _, _, errno := unix.Syscall(
		unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapped[0])),
		1,
		uintptr(unsafe.Pointer(&residency)),
	); errno != 0 {
		t.Fatal(errno)
	}
	requireNoError(t, unix.Munmap(mapped))
	return residency&1 != 0
}

func TestOnlyTheOlderSegmentsOfABacklogLeaveThePageCache(t *testing.T) {
	options := Options{FS: vfs.Default, Directory: t.TempDir(), NetworkID: network.ID, SegmentBytes: 1}
	var fileSystem unix.Statfs_t
	if requireNoError(t, unix.Statfs(options.Directory, &fileSystem)); fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("tmpfs cannot drop a file from the page cache")
	}
	store := must(Open(options))
	defer store.Close()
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
		if !isCached(t, store.files.getPath(fileID{number, logFile})) {
			evicted = append(evicted, number)
		}
	}
	if expected := []uint32{2, 3}; !slices.Equal(evicted, expected) {
		t.Errorf("segments %v left the page cache, expected %v", evicted, expected)
	}
}
