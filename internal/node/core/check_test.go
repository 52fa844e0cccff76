package core

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestLogThatLacksOwnBlocksIsAProblemUnlessTheyWereStoredTogether(t *testing.T) {
	consortium := testnetwork.New(1, 1)
	for interval, isProblem := range map[time.Duration]bool{time.Second: false, time.Minute: true, -time.Hour: true} {
		options := CheckOptions{FS: simdisk.New(0).FS(), Directory: "/", Member: consortium.Members[0].ID}
		store := testnetwork.Must(
			blockstore.Open(blockstore.Options{FS: options.FS, Directory: "graph", NetworkID: consortium.ID}),
		)
		chain := consortium.Members[0].NewChain()
		storedAt := time.Unix(1<<30, 0)
		for range 3 {
			storedAt = storedAt.Add(interval)
			if err := errors.Join(store.Append([]*block.HashedRange{chain.Extend(1)}, storedAt), store.Flush()); err != nil {
				t.Fatal(err)
			}
		}
		problem, err := compareWithLaterBlocks(&options, store.Committed(), chain.IDAt(1))
		if err = errors.Join(err, store.Close()); err != nil || (problem != "") != isProblem {
			t.Errorf("an interval of %v gives problem %q and error %v", interval, problem, err)
		}
	}
}
