package blockstore

import (
	"errors"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// readPackedStore returns a model, and the store in which commit 92605c6 packed its first six segments.
func readPackedStore() (*model, snapshot) {
	files := snapshot{}
	for _, path := range must(filepath.Glob("testdata/packed/*")) {
		files[filepath.Base(path)] = must(os.ReadFile(path))
	}
	return newModelWithForks(31, 60, false), files
}

func isPackName(name string) bool { return filepath.Ext(name) == ".pack" }

func unpackAll(store *Store) (packCount int) {
	for must(store.Unpack()) {
		packCount++
	}
	return packCount
}

func TestUnpackSurvivesACrashAtEveryOperation(t *testing.T) {
	m, files := readPackedStore()
	fileSystem := &observedFS{FS: files.restore(t)}
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	expected := listStoredTimes(t, store.Durable())
	var states []snapshot
	fileSystem.beforeChange = func() { states = append(states, takeSnapshot(fileSystem.FS)) }
	if count := unpackAll(store); count != 6 {
		t.Fatalf("%d packs were converted, expected 6", count)
	}
	fileSystem.beforeChange = nil
	m.requireAllBlocks(t, store.Durable())
	for _, state := range append(states, takeSnapshot(fileSystem)) {
		restored := state.restore(t)
		if problems := must(Check(t.Context(), newOptions(restored, 0), network.Roster, nil)).Problems; len(problems) > 0 {
			t.Fatalf("files %v have the problems %v", state.listNames(), problems)
		}
		recovered := openStore(t, restored, corruptionSegmentBytes)
		unpackAll(recovered)
		requireNoError(t, recovered.Scrub(math.MaxInt64))
		if !maps.Equal(listStoredTimes(t, recovered.Durable()), expected) || len(recovered.Damage()) > 0 {
			t.Fatalf("files %v give other blocks or times, or damage %v", state.listNames(), recovered.Damage())
		}
		if names := takeSnapshot(restored).listNames(); slices.ContainsFunc(names, isPackName) {
			t.Fatalf("files are %v, expected no pack", names)
		}
	}
}

func TestPacksOfTheSecondDirectoryAreReadInPlace(t *testing.T) {
	m, files := readPackedStore()
	options := newOptions(files.restore(t), corruptionSegmentBytes)
	options.ArchiveDirectory = "archive"
	requireNoError(t, options.FS.MkdirAll("archive", 0o750))
	for _, name := range []string{"00000001.index", "00000001.pack", "00000002.index", "00000002.pack"} {
		requireNoError(t, options.FS.Rename(filepath.Join(testDirectory, name), filepath.Join("archive", name)))
	}
	store := must(Open(options))
	unpackAll(store)
	m.requireAllBlocks(t, store.Durable())
	requireNoError(t, store.Close())
	archived := slices.Sorted(slices.Values(must(options.FS.List("archive"))))
	expected := []string{"00000001.index", "00000001.pack", "00000002.index", "00000002.pack"}
	if local := takeSnapshot(options.FS); !slices.Equal(archived, expected) || local["00000001.log"] != nil {
		t.Errorf("the archive holds %v, expected %v; the local files are %v", archived, expected, local.listNames())
	}
}

func TestDamagedPackIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	m, original := readPackedStore()
	const name = "00000002.pack"
	damages := [][]byte{original[name][:len(original[name])/2], original["00000003.pack"], nil}
	for offset := 0; offset < len(original[name]); offset += 13 + offset/4 {
		data := slices.Clone(original[name])
		data[offset] ^= 1
		damages = append(damages, data)
	}
	for _, data := range damages {
		for _, isUnpackedFirst := range []bool{false, true} {
			fileSystem := original.restore(t)
			writeFile(t, fileSystem, name, data)
			if len(must(Check(t.Context(), newOptions(fileSystem, 0), network.Roster, nil)).Problems) == 0 {
				t.Fatal("Check reported no problem")
			}
			store := openStore(t, fileSystem, corruptionSegmentBytes)
			if isUnpackedFirst {
				unpackAll(store)
			}
			requireNoError(t, store.Scrub(math.MaxInt64))
			m.repairDamage(t, store)
			unpackAll(store)
			m.requireAllBlocks(t, store.Durable())
			requireNoError(t, errors.Join(store.Scrub(math.MaxInt64), store.Close()))
		}
	}
}
