package feed

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/blockstore"
	"github.com/salvora/blocklace/internal/testgraph"
	"github.com/salvora/blocklace/internal/testnetwork"
)

// buildIndexedNode stores a graph step by step, so that its index is saved and merged many times.
func buildIndexedNode(t *testing.T) (*testgraph.Graph, *testNode) {
	random := rand.New(rand.NewPCG(1, 2))
	graph := testgraph.Generate(random, 4, 1, 600)
	node := openNode(t, graph.Network.ID)
	for groups := range slices.Chunk(graph.DrawLog(random, 10), 2) {
		node.appendGroups(t, groups)
		if err := errors.Join(node.index.query(t.Context(), func() error { return nil }), node.index.mergeFiles(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	return graph, node
}

// checkAllTargets repeats a query that reports a rebuild, as a client would.
func checkAllTargets(t *testing.T, graph *testgraph.Graph, node *testNode) {
	t.Helper()
	for _, header := range graph.Headers {
		filter := Filter{References: new(header.ID())}
		blocks, _, err := node.newReader(nil, filter).Read(t.Context(), 1000)
		if errors.Is(err, ErrIndexBehind) {
			blocks, _, err = node.newReader(nil, filter).Read(t.Context(), 1000)
		}
		if err != nil {
			t.Fatal(err)
		}
		checkDelivery(t, blocks, selectBlocks(graph, filter))
	}
}

func (n *testNode) reopenIndex(t *testing.T, whileClosed func(directory string)) {
	t.Helper()
	if err := n.index.Close(); err != nil {
		t.Fatal(err)
	}
	whileClosed(n.index.directory)
	n.openIndex(n.index.directory)
}

func TestIndexMergesFilesAndSurvivesReopening(t *testing.T) {
	graph, node := buildIndexedNode(t)
	if files := node.index.table.files; len(files) < 2 || len(files) > 12 {
		t.Errorf("index has %d files, expected 2 to 12", len(files))
	}
	checkAllTargets(t, graph, node)
	entryCount := node.index.table.nextOrdinal
	node.reopenIndex(t, func(string) {})
	if err := node.index.load(); err != nil || node.index.table.getSavedCount() != entryCount {
		t.Fatalf("load = %v, expected %d saved entries", err, entryCount)
	}
	checkAllTargets(t, graph, node)
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	flipBit := func(path string) error {
		data := testnetwork.Must(os.ReadFile(path))
		data[len(data)/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	for name, damage := range map[string]struct {
		pattern string
		apply   func(path string) error
	}{
		"flipped entry":      {"0-*", flipBit},
		"truncated file":     {"0-*", func(path string) error { return os.Truncate(path, entrySize+1) }},
		"missing file":       {"0-*", os.Remove},
		"flipped checkpoint": {checkpointName, flipBit},
		"missing checkpoint": {checkpointName, os.Remove},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			graph, node := buildIndexedNode(t)
			node.reopenIndex(t, func(directory string) {
				if err := damage.apply(testnetwork.Must(filepath.Glob(filepath.Join(directory, damage.pattern)))[0]); err != nil {
					t.Fatal(err)
				}
			})
			checkAllTargets(t, graph, node)
		})
	}
}

func TestIndexAheadOfRestoredLogIsRebuilt(t *testing.T) {
	graph, node := buildIndexedNode(t)
	graph.Headers = graph.Headers[:200]
	restored := openNode(t, graph.Network.ID)
	restored.appendGroups(t, graph.DrawLog(rand.New(rand.NewPCG(3, 4)), 10))
	node.reopenIndex(t, func(string) { node.store = restored.store })
	checkAllTargets(t, graph, node)
}

func TestFindReferencesToCreator(t *testing.T) {
	graph, node := buildIndexedNode(t)
	offender, self := graph.Network.Members[0].ID, graph.Network.Members[1].ID
	var expected []block.ID
	for _, header := range graph.Headers {
		if header.Creator == self && slices.ContainsFunc(header.Pointers, func(p block.Pointer) bool {
			return p.Kind == block.PointerReference && p.ID.Creator == offender
		}) {
			expected = append(expected, header.ID())
		}
	}
	sources, isTruncated, err := node.index.FindReferencesTo(t.Context(), offender, self, len(expected))
	if err != nil || isTruncated || len(expected) < 2 || !slices.Equal(sources, expected) {
		t.Errorf("FindReferencesTo = %v, %t, %v, expected %v", sources, isTruncated, err, expected)
	}
	if sources, isTruncated, err = node.index.FindReferencesTo(t.Context(), offender, self, 1); err != nil || !isTruncated || len(sources) != 1 {
		t.Errorf("FindReferencesTo with limit 1 = %v, %t, %v", sources, isTruncated, err)
	}
}

// BenchmarkIndexPeakLog indexes ten seconds of peak traffic: 300 creators, 15 blocks per range, and
// a reference to a recent block in every tenth block.
func BenchmarkIndexPeakLog(b *testing.B) {
	const creatorCount, roundCount, rangeBlocks = 300, 100, 15
	network := testnetwork.New(1, creatorCount)
	store := testnetwork.Must(blockstore.Open(blockstore.Options{FS: vfs.Default, Directory: b.TempDir(), NetworkID: network.ID}))
	defer store.Close()
	var chains []*testnetwork.Chain
	for _, member := range network.Members {
		chains = append(chains, member.NewChain())
	}
	var groups [][]*block.HashedRange
	for round := range roundCount {
		for i, chain := range chains {
			for offset := range rangeBlocks {
				header := block.Header{Commitment: block.Hash{1}}
				if other := chains[(i+1+rand.IntN(creatorCount-1))%creatorCount]; round > 0 && (round*rangeBlocks+offset)%10 == 0 {
					header.Pointers = []block.Pointer{{ID: other.IDAt(other.Head().Sequence - rand.Uint64N(rangeBlocks)), Kind: block.PointerReference}}
				}
				chain.AppendHeader(header)
			}
			groups = append(groups, []*block.HashedRange{chain.Publish()})
		}
	}
	if err := testgraph.Store(store, groups, time.Now()); err != nil {
		b.Fatal(err)
	}
	for node := (&testNode{store: store}); b.Loop(); {
		node.openIndex(b.TempDir())
		node.index.maxPendingEntries = defaultMaxPendingEntries
		if err := errors.Join(node.index.query(b.Context(), func() error { return nil }), node.index.Close()); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*creatorCount*roundCount*rangeBlocks), "ns/block")
}
