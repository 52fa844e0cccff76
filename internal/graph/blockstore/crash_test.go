package blockstore

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// requireRecovery opens a store after a crash, checks that it holds an undamaged
// prefix of at least minCount groups, and that it accepts the remaining ones.
func requireRecovery(t *testing.T, m *model, fileSystem vfs.FS, segmentBytes int64, minCount int) (recoveredCount int) {
	t.Helper()
	store := openStore(t, fileSystem, segmentBytes)
	recoveredCount = m.countGroups(t, store.Durable())
	if recoveredCount < minCount || len(store.Damage()) > 0 {
		t.Fatalf(
			"recovered %d groups with damage %v, expected at least %d and none",
			recoveredCount,
			store.Damage(),
			minCount,
		)
	}
	m.requireScan(t, must(store.Durable().Scan(nil)), nil, 0, recoveredCount)
	requireNoError(t, m.appendGroups(store, recoveredCount, len(m.groups)))
	requireNoError(t, store.Close())
	m.requireView(t, openStore(t, fileSystem, segmentBytes).Durable(), len(m.groups))
	return recoveredCount
}

func TestTornTailIsDiscardedAtEveryOffset(t *testing.T) {
	t.Parallel()
	const syncedCount, logName = 3, "00000001.log"
	m, fileSystem := newModel(4, 6), simdisk.New(0).FS()
	store := openStore(t, fileSystem, 0)
	requireNoError(t, m.appendGroups(store, 0, syncedCount))
	requireNoError(t, flushAndSync(store))
	groupEnds := []int{int(store.active.size)}
	for i := syncedCount; i < len(m.groups); i++ {
		requireNoError(t, m.appendGroups(store, i, i+1))
		groupEnds = append(groupEnds, int(store.active.size))
	}
	requireNoError(t, store.Flush())
	files := takeSnapshot(fileSystem)
	log := files[logName]
	forEachOffset(t, logName, groupEnds[0], len(log), func(t *testing.T, offset int) {
		if log[offset] == 0 {
			return // zero-filling from here equals zero-filling from the next byte
		}
		index, _ := slices.BinarySearch(groupEnds, offset+1)
		hole := slices.Clone(log)
		hole[offset] = 0
		for name, torn := range map[string][]byte{
			"truncated": log[:offset], "zero-filled": append(log[:offset:offset], make([]byte, len(log)-offset)...),
			"hole": hole,
		} {
			files := maps.Clone(files)
			files[logName] = torn
			if count := requireRecovery(t, m, files.restore(t), 0, syncedCount); count != syncedCount+index-1 {
				t.Fatalf("%s at offset %d: recovered %d groups, expected %d", name, offset, count, syncedCount+index-1)
			}
		}
	})
}

// runUntilCrash appends the rest of the model, and crashes before the given change
// of the disk. It returns the number of groups that were exposed as durable.
func runUntilCrash(
	t *testing.T,
	m *model,
	disk *simdisk.Disk,
	crash func(),
	changeIndex, minCount int,
) (exposedCount int, hasCrashed bool) {
	t.Helper()
	var store *Store
	exposedCount = minCount
	fileSystem := &observedFS{FS: disk.FS(), beforeChange: func() {
		changeIndex--
		if changeIndex == -1 {
			if store != nil {
				exposedCount = m.countGroups(t, store.Durable())
			}
			crash()
		}
	}}
	store = openStore(t, fileSystem, 2000)
	count := m.countGroups(t, store.Durable())
	if changeIndex >= 0 && count < minCount {
		t.Fatalf("recovered %d groups, expected at least %d", count, minCount)
	}
	for ; count < len(m.groups) && changeIndex >= 0; count++ {
		requireNoError(t, m.appendGroups(store, count, count+1))
		requireNoError(t, store.Flush())
		if count%4 == 0 {
			requireNoError(t, store.Sync())
		}
	}
	requireNoError(t, store.Close())
	return exposedCount, changeIndex < 0
}

func TestDurableGroupsSurviveACrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	m := newModel(5, 20)
	for seed := range testtool.SelectCaseCount[uint64](6) {
		for changeIndex, hasCrashed := 0, true; hasCrashed; changeIndex++ {
			disk := simdisk.New(seed<<16 + uint64(changeIndex))
			firstCrash := []func(){disk.PowerLoss, disk.Kill}[seed%2]
			var exposedCount int
			exposedCount, hasCrashed = runUntilCrash(t, m, disk, firstCrash, changeIndex, 0)
			// The second crash interrupts the recovery, or closely follows it.
			exposedCount, _ = runUntilCrash(t, m, disk, disk.PowerLoss, (changeIndex+int(seed)*5)%24, exposedCount)
			requireRecovery(t, m, disk.FS(), 2000, exposedCount)
		}
	}
}

func TestFailedWriteOrSyncNeverCountsAsDurable(t *testing.T) {
	m := newModel(6, 30)
	for expected, setFault := range map[error]func(*simdisk.Disk, bool){
		syscall.ENOSPC: (*simdisk.Disk).SetFull, syscall.EIO: (*simdisk.Disk).SetNextSyncFailing,
	} {
		for syncedCount := range 25 {
			disk := simdisk.New(uint64(syncedCount))
			store := openStore(t, disk.FS(), 4000)
			requireNoError(t, m.appendGroups(store, 0, syncedCount))
			requireNoError(t, flushAndSync(store))

			setFault(disk, true)
			err := errors.Join(m.appendGroups(store, syncedCount, syncedCount+3), flushAndSync(store))
			if !errors.Is(err, expected) {
				t.Fatalf("error is %v, expected %v", err, expected)
			}
			setFault(disk, false)
			for _, err := range []error{store.Sync(), store.Flush(), m.appendGroups(store, syncedCount+3, syncedCount+4)} {
				if !errors.Is(err, expected) {
					t.Fatalf("error after the fault is %v, expected %v", err, expected)
				}
			}
			requireNoError(t, store.Close())
			if count := m.countGroups(t, store.Durable()); count != syncedCount {
				t.Fatalf("%d groups count as durable after %v, expected %d", count, expected, syncedCount)
			}

			// The same process reopens, and reads pages that the kernel will never write.
			reopenedCount := m.countGroups(t, openStore(t, disk.FS(), 4000).Durable())
			disk.DropUnsynced()
			requireRecovery(t, m, disk.FS(), 4000, reopenedCount)
		}
	}
}

func TestWriterNeverSyncsAndFlushesWithOneWrite(t *testing.T) {
	m := newModel(7, 40)
	for _, segmentBytes := range []int64{0, 2000} {
		fileSystem := &observedFS{FS: simdisk.New(0).FS()}
		store := openStore(t, fileSystem, segmentBytes)
		fileSystem.syncCount.Store(0)
		requireNoError(t, m.appendGroups(store, 0, len(m.groups)))
		requireNoError(t, store.Flush())
		files := takeSnapshot(fileSystem)
		writeCount, syncCount := fileSystem.writeCount.Load(), fileSystem.syncCount.Load()
		if writeCount != int64(len(files)) || syncCount != 0 {
			t.Errorf(
				"%d writes and %d syncs for %v, expected one write per file",
				writeCount,
				syncCount,
				slices.Collect(maps.Keys(files)),
			)
		}
	}
}
