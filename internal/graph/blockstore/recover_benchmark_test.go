package blockstore_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// BenchmarkOpenWithAFullSegment replays 30 MiB of ranges like those of the peak.
func BenchmarkOpenWithAFullSegment(b *testing.B) {
	network := testnetwork.New(1, 300)
	options := blockstore.Options{FS: vfs.Default, Directory: b.TempDir(), NetworkID: network.ID}
	store := testnetwork.Must(blockstore.Open(options))
	var groups [][]*block.HashedRange
	for _, member := range network.Members {
		for chain := member.NewChain(); chain.Head().Sequence < 2300; {
			groups = append(groups, []*block.HashedRange{chain.Extend(15)})
		}
	}
	testnetwork.Must(0, testgraph.Store(store, groups, time.Unix(1, 0)))
	testnetwork.Must(0, store.Close())
	for b.Loop() {
		testnetwork.Must(0, testnetwork.Must(blockstore.Open(options)).Close())
	}
}
