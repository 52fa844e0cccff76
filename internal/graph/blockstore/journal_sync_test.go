package blockstore

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestStoresWithTheSameRangesSyncTheirJournalsAtDifferentTimes(t *testing.T) {
	const storeCount, rangesPerGroup = 12, 100
	isFirstSync := map[int]bool{}
	for storeIndex := range storeCount {
		store := openStore(t, simdisk.New(0).FS(), 0)
		head, now := store.Committed().Head(network.Members[0].ID), time.Unix(1, int64(storeIndex))
		groupCount := 0
		for isMetadataDue := false; !isMetadataDue; groupCount++ {
			if size := store.active.journalSize; size >= journalSyncBytes {
				t.Fatalf("%d bytes of the journal are unsynced, expected less than %d", size, journalSyncBytes)
			}
			group := make([]*block.HashedRange, rangesPerGroup)
			for index := range group {
				group[index] = extendUnsigned(head, 1, 0)
				head = group[index].LastID()
			}
			requireNoError(t, store.Append(group, now))
			requireNoError(t, store.Flush())
			isMetadataDue = must(store.SyncLog())
		}
		isFirstSync[groupCount] = true
	}
	if len(isFirstSync) < storeCount/2 {
		t.Errorf("%d stores sync their journals after the group counts %v, expected most to differ", storeCount, isFirstSync)
	}
}
