package blockstore

import (
	"errors"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestGroupsAreDurableBeforeTheirSegmentsAreSealed(t *testing.T) {
	const segmentBytes = 1 // each group fills a segment
	m := newModel(7, 3*maxDueMetadataCount)
	for syncedCount := 1; syncedCount <= len(m.groups); syncedCount++ {
		disk := simdisk.New(uint64(syncedCount))
		store := openStore(t, disk.FS(), segmentBytes)
		for index := range syncedCount {
			requireNoError(t, m.appendGroups(store, index, index+1))
			must(store.SyncLog())
		}
		m.requireView(t, store.Durable(), syncedCount)
		unsealedCount := 0
		for _, recent := range store.recent {
			if recent != store.active && !recent.isSealed {
				unsealedCount++
			}
		}
		if expected := syncedCount % (maxDueMetadataCount + 1); unsealedCount != expected {
			t.Errorf("%d of %d full segments are unsealed, expected %d", unsealedCount, syncedCount, expected)
		}
		disk.PowerLoss()
		requireRecovery(t, m, disk.FS(), segmentBytes, syncedCount)
	}
}

// A log sync runs to its end before each change that SyncMetadata makes, and the fault precedes one of those changes.
func TestDurableGroupsSurviveAFaultWhileSealingBesideTheLog(t *testing.T) {
	const segmentBytes, initialCount = 1, 3
	m := newModel(8, initialCount+maxDueMetadataCount)
	for name, injectFault := range map[string]func(*simdisk.Disk){
		"power loss": (*simdisk.Disk).PowerLoss, "kill": (*simdisk.Disk).Kill,
		"failed fsync": func(disk *simdisk.Disk) { disk.SetNextSyncFailing(true) },
	} {
		for faultIndex, hasFault := 0, true; hasFault; faultIndex++ {
			disk := simdisk.New(uint64(faultIndex))
			fileSystem := &observedFS{FS: disk.FS()}
			store := openStore(t, fileSystem, segmentBytes)
			requireNoError(t, m.appendGroups(store, 0, initialCount))
			must(store.SyncLog())
			syncedCount, changeCount, isSyncingLog := initialCount, 0, false
			fileSystem.beforeChange = func() {
				if isSyncingLog || changeCount > faultIndex {
					return
				}
				isSyncingLog = true
				if syncedCount < len(m.groups) {
					requireNoError(t, m.appendGroups(store, syncedCount, syncedCount+1))
					must(store.SyncLog())
					syncedCount++
				}
				changeCount++
				if changeCount > faultIndex {
					injectFault(disk)
				}
				isSyncingLog = false
			}
			err := store.SyncMetadata()
			fileSystem.beforeChange, hasFault = nil, changeCount > faultIndex
			if errors.Is(err, syscall.EIO) && !errors.Is(store.Flush(), syscall.EIO) {
				t.Fatalf("%s at change %d: the store accepts writes after %v", name, faultIndex, err)
			}
			disk.SetNextSyncFailing(false)
			disk.Kill()
			m.requireView(t, openStore(t, disk.FS(), segmentBytes).Durable(), syncedCount)
			disk.PowerLoss()
			requireRecovery(t, m, disk.FS(), segmentBytes, syncedCount)
		}
	}
}
