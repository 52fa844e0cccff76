package blockstore

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
)

func readFormat1Store(t *testing.T) (snapshot, block.Hash) {
	const directory = "../../../testdata/compatibility/format-1/data/graph"
	files := snapshot{}
	for _, entry := range must(os.ReadDir(directory)) {
		files[entry.Name()] = must(os.ReadFile(filepath.Join(directory, entry.Name())))
	}
	if getFormatVersion(files["00000001.index"]) != 1 {
		t.Fatalf("files are %v, expected a sealed segment of format 1", files.listNames())
	}
	return files, block.Hash(files["00000001.log"][12:])
}

func TestScrubReplacesAJournalOfFormat1AndSurvivesACrashAtEveryOperation(t *testing.T) {
	files, networkID := readFormat1Store(t)
	open := func(files snapshot) (*Store, *observedFS) {
		fileSystem := &observedFS{FS: files.restore(t)}
		store := must(Open(Options{FS: fileSystem, Directory: testDirectory, NetworkID: networkID}))
		t.Cleanup(func() { store.Close() })
		return store, fileSystem
	}
	store, fileSystem := open(files)
	expected, states := listStoredTimes(t, store.Durable()), []snapshot{files}
	fileSystem.beforeChange = func() { states = append(states, takeSnapshot(fileSystem.FS)) }
	requireNoError(t, store.Scrub(math.MaxInt64))
	fileSystem.beforeChange = nil
	for _, state := range states {
		recovered, fileSystem := open(state)
		requireNoError(t, recovered.Scrub(math.MaxInt64))
		names := takeSnapshot(fileSystem).listNames()
		if !slices.Contains(names, "manifest-00000001") || slices.Contains(names, "00000001.journal") {
			t.Fatalf("files are %v, expected a manifest in place of the first journal", names)
		}
		if !maps.Equal(listStoredTimes(t, recovered.Durable()), expected) || len(recovered.Damage()) > 0 {
			t.Fatalf("files %v give other blocks or times, or damage %v", state.listNames(), recovered.Damage())
		}
	}

	// Until then the journal names the blocks of a lost log.
	delete(files, "00000001.log")
	damaged, _ := open(files)
	if !slices.Equal(damaged.Durable().ListAllHeads(), store.Durable().ListAllHeads()) ||
		len(must(damaged.StartRepair(network.Roster, true)).ListGaps(1)) == 0 {
		t.Error("a store without its first log has other heads, or asks for no block")
	}
}
