package blockstore

import (
	"errors"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/seconddirectory"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// openHalfFilledStore returns a store with an empty archive, and the first half of the model's groups.
func openHalfFilledStore(t *testing.T, m *model, fileSystem vfs.FS) (*Store, Options) {
	options := newOptions(fileSystem, corruptionSegmentBytes)
	options.ArchiveDirectory = "archive"
	store := must(Open(options))
	requireNoError(t, errors.Join(m.appendGroups(store, 0, len(m.groups)/2), flushAndSync(store)))
	return store, options
}

// archiveAll returns store opened again, with its sealed segments in the second directory.
func archiveAll(t *testing.T, store *Store, options Options) *Store {
	requireNoError(t, store.Close())
	seconddirectory.MoveSealedLogs(options.FS, options.Directory, options.ArchiveDirectory)
	return must(Open(options))
}

func TestUnmountedArchiveFailsOnlyReadsOfItsRecords(t *testing.T) {
	for _, isFormat2 := range []bool{false, true} {
		// Without local indexes, a fork's branch cannot be found.
		m, fileSystem := newModelWithForks(20, 120, !isFormat2), simdisk.New(0).FS()
		store, options := openHalfFilledStore(t, m, fileSystem)
		store = archiveAll(t, store, options)
		requireNoError(t, store.Close())
		archived := must(fileSystem.List("archive"))
		moveArchive := func(from, to string) {
			requireNoError(t, fileSystem.MkdirAll(to, 0o750))
			for _, name := range archived {
				requireNoError(t, fileSystem.Rename(filepath.Join(from, name), filepath.Join(to, name)))
			}
			requireNoError(t, fileSystem.RemoveAll(from))
		}
		moveArchive("archive", "volume")
		for name := range takeSnapshot(fileSystem) {
			if isFormat2 && filepath.Ext(name) == ".index" {
				requireNoError(t, fileSystem.Remove(filepath.Join(testDirectory, name)))
			}
		}
		if _, err := Check(t.Context(), options, network.Roster, nil); !errors.Is(err, ErrArchiveUnavailable) {
			t.Errorf("Check gave %v, expected ErrArchiveUnavailable", err)
		}

		store = must(Open(options))
		half := len(m.groups) / 2
		requireNoError(
			t,
			errors.Join(m.appendGroups(store, half, len(m.groups)), flushAndSync(store), store.Scrub(math.MaxInt64)),
		)
		_, readErr := store.Durable().ReadRange(m.groups[0][0].LastID())
		probeErr := store.ProbeSecondDirectory()
		_, statErr := fileSystem.Stat("archive")
		if !errors.Is(readErr, ErrArchiveUnavailable) || probeErr == nil || statErr == nil || len(store.Damage()) > 0 {
			t.Fatalf("a read gave %v, the probe %v and Stat %v, with damage %v", readErr, probeErr, statErr, store.Damage())
		}
		if !isFormat2 {
			frontier := m.getFrontier(half)
			m.requireScan(t, must(store.Durable().Scan(frontier)), frontier, half, len(m.groups))
		}

		moveArchive("volume", "archive")
		requireNoError(t, errors.Join(store.ProbeSecondDirectory(), store.ArchiveErr()))
		m.requireAllBlocks(t, store.Durable())
	}
}

// remountingFS fails the reads of the files that were opened before mountCount last changed.
type remountingFS struct {
	vfs.FS
	mountCount int
}

func (f *remountingFS) Open(name string) (vfs.File, error) {
	mountCount := f.mountCount
	return hookfs.Wrap(f.FS, func(hookfs.Operation, string) error {
		if mountCount != f.mountCount && strings.HasPrefix(name, "archive") {
			return syscall.ENOTCONN
		}
		return nil
	}).Open(name)
}

func TestArchiveIsReadableAtOnceAfterItIsMountedAgain(t *testing.T) {
	m, fileSystem := newModel(20, 120), &remountingFS{FS: simdisk.New(0).FS()}
	store, options := openHalfFilledStore(t, m, fileSystem)
	store = archiveAll(t, store, options)
	for range 2 {
		m.requireView(t, store.Durable(), len(m.groups)/2)
		// This record's handle is certainly cached at the second read.
		for range 2 {
			expected := m.groups[0][0]
			if stored := must(store.Durable().ReadRange(expected.LastID())); !reflect.DeepEqual(stored.Range, expected.Range) {
				t.Fatalf("ReadRange gives %v, expected %v", stored.Range, expected.Range)
			}
			fileSystem.mountCount++
		}
	}
}

func requireIntactFiles(t *testing.T, options Options) {
	t.Helper()
	if report := must(Check(t.Context(), options, network.Roster, nil)); len(report.Problems) > 0 {
		t.Errorf("Check reports %v", report.Problems)
	}
}

func TestStoreRestoredBesideItsLaterArchiveEndsAtTheBackup(t *testing.T) {
	m, fileSystem := newModel(20, 120), simdisk.New(0).FS()
	store, options := openHalfFilledStore(t, m, fileSystem)
	half, backup := len(m.groups)/2, snapshot{}
	requireNoError(t, store.Backup(t.Context(), func(name string, data []byte) error {
		backup[name] = slices.Clone(data)
		return nil
	}))
	requireNoError(t, errors.Join(m.appendGroups(store, half, len(m.groups)), flushAndSync(store)))
	store = archiveAll(t, store, options)
	archivedCount := len(must(fileSystem.List("archive")))
	requireNoError(
		t,
		errors.Join(store.Close(), fileSystem.RemoveAll(testDirectory), fileSystem.MkdirAll(testDirectory, 0o750)),
	)
	for name, data := range backup {
		writeFile(t, fileSystem, name, data)
	}

	requireIntactFiles(t, options)
	store = must(Open(options))
	m.requireView(t, store.Durable(), half)
	if count := len(must(fileSystem.List("archive"))); count != archivedCount || len(store.Damage()) > 0 {
		t.Fatalf("the archive has %d of %d files, and the damage is %v", count, archivedCount, store.Damage())
	}
	requireNoError(t, errors.Join(m.appendGroups(store, half, len(m.groups)), flushAndSync(store)))
	m.requireAllBlocks(t, store.Durable())
}

func TestStoreWipedBesideItsArchiveTakesNoBlockFromIt(t *testing.T) {
	discarded, m, fileSystem := newModel(21, 240), newModel(20, 120), simdisk.New(0).FS()
	store, options := openHalfFilledStore(t, discarded, fileSystem)
	store = archiveAll(t, store, options)
	requireNoError(t, errors.Join(store.Close(), fileSystem.RemoveAll(testDirectory)))
	store = must(Open(options))
	if heads := store.Durable().Frontier(); len(heads) > 0 {
		t.Fatalf("an empty store has the heads %v", heads)
	}
	requireNoError(t, errors.Join(m.appendGroups(store, 0, len(m.groups)/2), store.Close()))
	for range 2 {
		requireIntactFiles(t, options)
		store = must(Open(options))
		m.requireView(t, store.Durable(), len(m.groups)/2)
		requireNoError(t, store.Close())
	}
}

func TestArchivedLogThatAnotherStoreReplacesGivesNoWrongRange(t *testing.T) {
	fileSystem := simdisk.New(0).FS()
	chains := []*testnetwork.Chain{network.Members[0].NewChain(), network.Members[1].NewChain()}
	var ranges []*block.HashedRange
	for index := range 200 {
		ranges = append(ranges, chains[index%2].Extend(1))
	}
	// The two stores have records of equal sizes, in another order.
	openArchivedStore := func(directory string, firstChainIndex int) *Store {
		options := newOptions(fileSystem, corruptionSegmentBytes)
		options.Directory, options.ArchiveDirectory = directory, "archive"
		store := must(Open(options))
		for index := range ranges {
			appendRanges(t, store, ranges[index^firstChainIndex])
		}
		requireNoError(t, flushAndSync(store))
		return archiveAll(t, store, options)
	}
	store, target := openArchivedStore(testDirectory, 0), ranges[2].LastID()
	must(store.Durable().ReadRangeAt(target.Creator, target.Sequence))
	openArchivedStore("other", 1)
	store.files.dropHandle(fileID{1, logFile})
	stored, err := store.Durable().ReadRangeAt(target.Creator, target.Sequence)
	if !errors.Is(err, ErrCorrupt) || !slices.Contains(store.Damage(), 1) {
		t.Errorf("a read of %s gives a range of %s and %v, expected a damaged segment", target, stored.Creator, err)
	}
}

// After a device error, a file system can still answer Stat from its cache.
func TestArchiveThatFailsReadsIsReported(t *testing.T) {
	isFailing := false
	fileSystem := hookfs.Wrap(simdisk.New(0).FS(), func(_ hookfs.Operation, path string) error {
		if isFailing && strings.HasPrefix(path, "archive/") {
			return syscall.EIO
		}
		return nil
	})
	store, options := openHalfFilledStore(t, newModel(20, 400), fileSystem)
	store = archiveAll(t, store, options)
	for _, isFailing = range []bool{true, false} {
		if err := store.ProbeSecondDirectory(); errors.Is(store.ArchiveErr(), ErrArchiveUnavailable) != isFailing {
			t.Errorf("while the failure is %t, the probe returns %v and ArchiveErr %v", isFailing, err, store.ArchiveErr())
		}
	}
}
