package blockstore

import (
	"testing"

	"github.com/salvora/blocklace/internal/simulator/simdisk"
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
