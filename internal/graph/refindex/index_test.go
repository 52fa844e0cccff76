package refindex

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/seconddirectory"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// testNode is a store with its reference index.
type testNode struct {
	store *blockstore.Store
	index *Index
}

func openNode(t *testing.T, networkID block.Hash) *testNode {
	options := blockstore.Options{
		FS:           simdisk.New(0).FS(),
		Directory:    "graph",
		NetworkID:    networkID,
		SegmentBytes: 16 << 10,
	}
	store := testnetwork.Must(blockstore.Open(options))
	t.Cleanup(func() { store.Close() })
	node := &testNode{store: store}
	node.openIndex(t.TempDir())
	t.Cleanup(func() { node.index.Close() })
	return node
}

// openIndex opens an index that saves often, and whose merges only the test starts.
func (n *testNode) openIndex(directory string) {
	n.index = Open(Options{
		FS: vfs.Default, Directory: directory, View: n.store.Durable(), AppendKeys: AppendReferenceKeys,
		IsOverloaded: func() bool { return false }, Logger: slog.New(slog.DiscardHandler),
	})
	n.index.stop()
	n.index.worker.Wait()
	n.index.maxMemtableEntries = 3
}

// completeWrites does the work of the stopped writer.
func (x *Index) completeWrites() (err error) {
	for hasWritten := true; hasWritten && err == nil; {
		hasWritten, err = x.write(0)
	}
	return err
}

func (n *testNode) appendGroups(t *testing.T, groups [][]*block.HashedRange) {
	t.Helper()
	if err := testgraph.Store(n.store, groups, time.Unix(1, 0)); err != nil {
		t.Fatal(err)
	}
}

// buildIndexedNode stores a graph step by step, so that its index is saved and merged many times.
func buildIndexedNode(t *testing.T) (*testgraph.Graph, *testNode) {
	random := rand.New(rand.NewPCG(1, 2))
	graph := testgraph.Generate(random, 4, 1, 600)
	node := openNode(t, graph.Network.ID)
	for groups := range slices.Chunk(graph.DrawLog(random, 10), 2) {
		node.appendGroups(t, groups)
		err := errors.Join(node.index.query(t.Context(), func() error { return nil }), node.index.completeWrites())
		if err != nil {
			t.Fatal(err)
		}
	}
	return graph, node
}

// checkAllTargets repeats a query that reports a rebuild, as a client would.
func checkAllTargets(t *testing.T, graph *testgraph.Graph, node *testNode) {
	t.Helper()
	for _, header := range graph.Headers {
		var found, expected []block.ID
		for page := (Page{HasMore: true}); page.HasMore; {
			next, err := node.index.Find(t.Context(), GetReferenceKey(header.ID()), page.NextOrdinal, 3)
			if errors.Is(err, ErrBehind) {
				found, page.NextOrdinal = nil, 0
				continue
			}
			if err != nil || len(next.Matches) > 3 {
				t.Fatalf("Find with limit 3 = %d matches, %v", len(next.Matches), err)
			}
			page = next
			for _, match := range page.Matches {
				found = append(found, testnetwork.Must(node.index.CompleteSource(match.Source)))
			}
		}
		for _, source := range graph.Headers {
			if slices.ContainsFunc(source.Pointers, func(p block.Pointer) bool {
				return p.Kind == block.PointerReference && GetReferenceKey(p.ID) == GetReferenceKey(header.ID())
			}) {
				expected = append(expected, source.ID())
			}
		}
		if !slices.Equal(block.NewFrontier(found), block.NewFrontier(expected)) {
			t.Fatalf("references to %s are %v, expected %v", header.ID(), found, expected)
		}
	}
}

func (n *testNode) reopenIndex(t *testing.T, whileClosed func(directory string)) {
	t.Helper()
	if err := n.index.Close(); err != nil {
		t.Fatal(err)
	}
	whileClosed(n.index.options.Directory)
	n.openIndex(n.index.options.Directory)
}

func TestIndexMergesFilesAndSurvivesReopening(t *testing.T) {
	graph, node := buildIndexedNode(t)
	if files := node.index.table.files; len(files) < 2 || len(files) > 12 {
		t.Errorf("index has %d files, expected 2 to 12", len(files))
	}
	checkAllTargets(t, graph, node)
	entryCount := node.index.table.active.getEnd()
	node.reopenIndex(t, func(string) {})
	if err := node.index.load(); err != nil || node.index.table.getSavedCount() != entryCount {
		t.Fatalf("load = %v, expected %d saved entries", err, entryCount)
	}
	checkAllTargets(t, graph, node)
}

func TestBacklogAndMergesWaitForSpace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	graph := testgraph.Generate(random, 4, 1, 600)
	node, space := openNode(t, graph.Network.ID), &diskspace.Budget{}
	index, groups := node.index, graph.DrawLog(random, 10)
	index.options.Space = space
	setAvailable := func(byteCount int64) {
		space.SetMeasurement(diskspace.Measurement{AvailableBytes: byteCount, ReserveBytes: 1 << 20, IsLow: true})
	}
	indexLog := func() error { return index.query(t.Context(), func() error { return nil }) }

	// The entries of blocks that arrive are saved at any level, but not merged.
	setAvailable(1 << 19)
	for part := range slices.Chunk(groups[:len(groups)/2], 2) {
		node.appendGroups(t, part)
		if err := errors.Join(indexLog(), index.completeWrites()); err != nil {
			t.Fatal(err)
		}
	}
	if selectMerge(index.table.files, nil, math.MaxUint64, func(uint64) bool { return true }) == nil ||
		len(index.table.files) < 2*mergeFactor {
		t.Errorf("the index has %d files, expected no merge without space", len(index.table.files))
	}

	node.appendGroups(t, groups[len(groups)/2:])
	if err := errors.Join(indexLog(), index.completeWrites()); err != nil {
		t.Fatal(err)
	}
	index.isAtEnd = false // as after each step within a backlog
	savedCount := index.table.getSavedCount()
	if err := indexLog(); !errors.Is(err, ErrBehind) || index.table.getSavedCount() != savedCount {
		t.Errorf("a backlog without space gave %v, expected ErrBehind and no new file", err)
	}

	setAvailable(1 << 20)
	fileCount := len(index.table.files)
	if err := errors.Join(indexLog(), index.completeWrites()); err != nil || len(index.table.files) >= fileCount {
		t.Errorf("with space, %d files became %d, with the error %v", fileCount, len(index.table.files), err)
	}
	checkAllTargets(t, graph, node)
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	flipBit := func(path string) error {
		data := testnetwork.Must(os.ReadFile(path))
		data[len(data)/2] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	replaceByLastFile := func(path string) error {
		paths := testnetwork.Must(filepath.Glob(filepath.Join(filepath.Dir(path), "*.entries")))
		return os.WriteFile(path, testnetwork.Must(os.ReadFile(paths[len(paths)-1])), 0o600)
	}
	for name, damage := range map[string]struct {
		pattern string
		apply   func(path string) error
	}{
		"flipped entry":      {"0-*.entries", flipBit},
		"truncated file":     {"0-*.entries", func(path string) error { return os.Truncate(path, pageBytes/2) }},
		"empty file":         {"0-*.entries", func(path string) error { return os.Truncate(path, 0) }},
		"swapped file":       {"0-*.entries", replaceByLastFile},
		"missing file":       {"0-*.entries", os.Remove},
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

func TestDamagedSummaryIsRebuiltWithoutTheEntries(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"missing, as after a downgrade": os.Remove,
		"empty":                         func(path string) error { return os.Truncate(path, 0) },
		"zeroed":                        func(path string) error { return os.WriteFile(path, make([]byte, pageBytes), 0o600) },
	} {
		for _, isOpen := range []bool{false, true} {
			graph, node := buildIndexedNode(t)
			damageAll := func(directory string) {
				for _, path := range testnetwork.Must(filepath.Glob(filepath.Join(directory, "*.summary"))) {
					testnetwork.Must(0, damage(path))
				}
			}
			generation := node.index.table.directory.generation
			if isOpen {
				damageAll(node.index.options.Directory)
			} else {
				node.reopenIndex(t, damageAll)
			}
			checkAllTargets(t, graph, node)
			if node.index.table.directory.generation != generation {
				t.Errorf("a summary that is %s has made the index start again", name)
			}
		}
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

func TestIndexOpensWithoutTheArchiveOfItsSources(t *testing.T) {
	network, isArchiveAway := testnetwork.New(1, 2), false
	options := blockstore.Options{
		Directory: "graph", ArchiveDirectory: "archive", NetworkID: network.ID, SegmentBytes: 16 << 10,
		FS: hookfs.Wrap(simdisk.New(0).FS(), func(_ hookfs.Operation, path string) error {
			if isArchiveAway && strings.HasPrefix(path, "archive") {
				return syscall.EIO
			}
			return nil
		}),
	}
	node := &testNode{store: testnetwork.Must(blockstore.Open(options))}
	node.openIndex(t.TempDir())
	quiet, active := network.Members[0].NewChain(), network.Members[1].NewChain()
	expectNewReferenceFound := func(chain *testnetwork.Chain) {
		target := chain.Append()
		chain.AppendHeader(block.Header{Pointers: []block.Pointer{{ID: target, Kind: block.PointerReference}}})
		node.appendGroups(t, [][]*block.HashedRange{{chain.Publish()}})
		if page, err := node.index.Find(t.Context(), GetReferenceKey(target), 0, 10); err != nil || len(page.Matches) != 1 {
			t.Fatalf("Find = %v, %v, expected one match", page.Matches, err)
		}
	}
	expectNewReferenceFound(quiet)
	node.reopenIndex(t, func(string) {}) // saves the source
	for range 12 {
		node.appendGroups(t, [][]*block.HashedRange{{quiet.Extend(100)}})
	}
	expectNewReferenceFound(active)
	node.reopenIndex(t, func(string) {
		node.store.Close()
		seconddirectory.MoveSealedLogs(options.FS, options.Directory, options.ArchiveDirectory)
		isArchiveAway = true
		node.store = testnetwork.Must(blockstore.Open(options))
	})
	expectNewReferenceFound(active)
	node.index.Close()
}

func TestIndexOfALogWithOtherMainBranchesIsRebuilt(t *testing.T) {
	network := testnetwork.New(1, 2)
	target, chain := network.Members[0].NewChain().Extend(1), network.Members[1].NewChain()
	common, fork := chain.Extend(1), chain.Fork(1)
	for i, branch := range []*testnetwork.Chain{chain, fork} {
		branch.AppendHeader(
			block.Header{
				Commitment: block.Hash{byte(i)},
				Pointers:   []block.Pointer{{ID: target.LastID(), Kind: block.PointerReference}},
			},
		)
	}
	first, second := chain.Publish(), fork.Publish()
	node, restored := openNode(t, network.ID), openNode(t, network.ID)
	node.appendGroups(t, [][]*block.HashedRange{{target}, {common}, {first}, {second}})
	restored.appendGroups(t, [][]*block.HashedRange{{target}, {common}, {second}, {first}})
	expected := block.NewFrontier([]block.ID{first.LastID(), second.LastID()})
	for range 2 {
		sources, _, err := node.index.FindReferencesTo(t.Context(), target.Creator, common.Creator, 10)
		if err != nil || len(expected) != 2 || !slices.Equal(sources, expected) {
			t.Errorf("FindReferencesTo = %v, %v, expected %v", sources, err, expected)
		}
		node.reopenIndex(t, func(string) { node.store = restored.store })
	}
}

// With the store's 62 bytes per block, and a reference in every tenth block, a node has 20 bytes for an entry.
func TestSortedFileOfALongHistoryIsCompactAndSearchable(t *testing.T) {
	const entryCount, ordinalStep, maxSequence = 20_000, 10_000, 7_000_000
	random, entries := rand.New(rand.NewPCG(1, 2)), make([]entry, entryCount)
	for i, ordinal := range random.Perm(entryCount) {
		// The targets are 10 blocks apart, and the last one has references on several pages.
		target := min(i, entryCount-1000)
		entries[i] = entry{
			GetReferenceKey(
				block.ID{Creator: block.MemberID{byte(target / 5000)}, Sequence: maxSequence + uint64(target%5000*10)},
			),
			7 + uint64(ordinal*ordinalStep),
			block.ID{
				Creator: block.MemberID{byte(i)}, Sequence: 1 + random.Uint64N(maxSequence),
			},
		}
	}
	entries[100].source.Hash[0] = 1
	file := createSortedFile(t, directory{fs: vfs.Default, path: t.TempDir()}, 7, entryCount*ordinalStep, entries)
	size := testnetwork.Must(file.file.Stat()).Size()
	t.Logf("%.1f bytes per entry", float64(size)/entryCount)
	if size > 20*entryCount {
		t.Errorf("%d entries take %d bytes, expected at most 20 each", entryCount, size)
	}
	findEntries := func(key Key) (found []entry, err error) {
		err = file.visit(
			new(pageCache),
			&entry{key: key},
			&key,
			func(e *entry) bool { found = append(found, *e); return true },
		)
		return found, err
	}
	for i := range 1000 {
		if found, err := findEntries(entries[i].key); err != nil || !slices.Equal(found, entries[i:i+1]) {
			t.Fatalf("found %v, %v, expected %v", found, err, entries[i])
		}
	}
	last := entries[entryCount-1].key
	if found, err := findEntries(last); err != nil || !slices.Equal(found, entries[entryCount-1000:]) {
		t.Errorf("found %d entries, %v, expected the last 1000", len(found), err)
	}
	if err := os.Truncate(file.directory.getPath(file.getName()), size-pageBytes); err != nil {
		t.Fatal(err)
	}
	if _, err := findEntries(last); !errors.Is(err, errIndexCorrupt) {
		t.Errorf("a file without its last page gives the error %v, expected errIndexCorrupt", err)
	}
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
	sources, isTruncated, err = node.index.FindReferencesTo(t.Context(), offender, self, 1)
	if err != nil || !isTruncated || len(sources) != 1 {
		t.Errorf("FindReferencesTo with limit 1 = %v, %t, %v", sources, isTruncated, err)
	}
}

// BenchmarkIndexPeakLog indexes ten seconds of peak traffic: 300 creators, 15 blocks per range, and
// a reference to a recent block in every tenth block.
func BenchmarkIndexPeakLog(b *testing.B) {
	const creatorCount, roundCount, rangeBlocks = 300, 100, 15
	network := testnetwork.New(1, creatorCount)
	store := testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: vfs.Default, Directory: b.TempDir(), NetworkID: network.ID}),
	)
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
					header.Pointers = []block.Pointer{
						{ID: other.IDAt(other.Head().Sequence - rand.Uint64N(rangeBlocks)), Kind: block.PointerReference},
					}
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
		node.index.maxMemtableEntries = defaultMaxMemtableEntries
		if err := errors.Join(node.index.query(b.Context(), func() error { return nil }), node.index.Close()); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*creatorCount*roundCount*rangeBlocks), "ns/block")
}
