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
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// archiveHookFS calls onCreate, unless it is nil, before it creates a file in the archive.
type archiveHookFS struct {
	vfs.FS
	onCreate func() error
}

func (f *archiveHookFS) Create(name string) (vfs.File, error) {
	if f.onCreate != nil && strings.HasPrefix(name, "archive/") {
		if err := f.onCreate(); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(name)
}

// openHalfFilledStore returns a store with an empty archive, and the first half of the model's groups.
func openHalfFilledStore(t *testing.T, m *model, fileSystem vfs.FS) (*Store, Options) {
	options := newOptions(fileSystem, corruptionSegmentBytes)
	options.ArchiveDirectory = "archive"
	store := must(Open(options))
	requireNoError(t, errors.Join(m.appendGroups(store, 0, len(m.groups)/2), flushAndSync(store)))
	return store, options
}

func archiveAll(store *Store) {
	for hasMore := true; hasMore; {
		hasMore = must(store.Archive())
	}
}

func TestStoreWorksWhileAWriteToTheArchiveHangsAndThenFails(t *testing.T) {
	m, fileSystem := newModel(20, 120), &archiveHookFS{FS: simdisk.New(0).FS()}
	store, _ := openHalfFilledStore(t, m, fileSystem)
	fileSystem.onCreate = func() error {
		requireNoError(t, errors.Join(m.appendGroups(store, len(m.groups)/2, len(m.groups)), flushAndSync(store)))
		flipBit(t, fileSystem, "00000001.log", 8*(fileHeaderBytes+100))
		requireNoError(t, store.Scrub(math.MaxInt64))
		m.repairDamage(t, store)
		return syscall.ENOSPC
	}
	if _, err := store.Archive(); err == nil || !errors.Is(store.ArchiveErr(), syscall.ENOSPC) || store.Err() != nil {
		t.Fatalf("ArchiveErr is %v and Err %v, expected only a full archive", store.ArchiveErr(), store.Err())
	}
	m.requireAllBlocks(t, store.Durable())
	fileSystem.onCreate = nil
	archiveAll(store)
	requireNoError(t, store.ArchiveErr())
	m.requireAllBlocks(t, store.Durable())
}

func TestNewStoreRefusesAnArchiveWhoseParentIsMissing(t *testing.T) {
	options := newOptions(simdisk.New(0).FS(), 0)
	options.ArchiveDirectory = "unmounted/node"
	if _, err := Open(options); !errors.Is(err, ErrArchiveUnavailable) {
		t.Errorf("Open gave %v, expected ErrArchiveUnavailable", err)
	}
}

func TestUnmountedArchiveFailsOnlyReadsOfItsRecords(t *testing.T) {
	for _, isFormat2 := range []bool{false, true} {
		// Without local indexes, a fork's branch cannot be found.
		m, fileSystem := newModelWithForks(20, 120, !isFormat2), simdisk.New(0).FS()
		store, options := openHalfFilledStore(t, m, fileSystem)
		archiveAll(store)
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
			if isFormat2 && (name == archiveMarkerName || filepath.Ext(name) == ".index") {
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
		_, moveErr := store.Archive()
		_, statErr := fileSystem.Stat("archive")
		if !errors.Is(readErr, ErrArchiveUnavailable) || moveErr == nil || statErr == nil || len(store.Damage()) > 0 {
			t.Fatalf("a read gave %v, Archive %v and Stat %v, with damage %v", readErr, moveErr, statErr, store.Damage())
		}
		if !isFormat2 {
			frontier := m.getFrontier(half)
			m.requireScan(t, must(store.Durable().Scan(frontier)), frontier, half, len(m.groups))
		}

		moveArchive("volume", "archive")
		archiveAll(store)
		m.requireAllBlocks(t, store.Durable())
		if store.ArchiveErr() != nil || !store.files.isLocal(fileID{1, indexFile}) {
			t.Errorf("ArchiveErr is %v, expected nil and a local copy of the first index", store.ArchiveErr())
		}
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
	store, _ := openHalfFilledStore(t, m, fileSystem)
	archiveAll(store)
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
	archiveAll(store)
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
	archiveAll(store)
	m.requireAllBlocks(t, store.Durable())
}

func TestStoreWipedBesideItsArchiveTakesNoBlockFromIt(t *testing.T) {
	discarded, m, fileSystem := newModel(21, 240), newModel(20, 120), simdisk.New(0).FS()
	store, options := openHalfFilledStore(t, discarded, fileSystem)
	archiveAll(store)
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
		archiveAll(store)
		requireNoError(t, store.Close())
	}
}

func TestMoverRebuildsTheManifestsOfArchivedSegments(t *testing.T) {
	m, fileSystem := newModel(20, 120), simdisk.New(0).FS()
	store, options := openHalfFilledStore(t, m, fileSystem)
	archiveAll(store)
	requireNoError(t, store.Close())
	for number := uint32(1); number <= store.archivedThrough; number++ {
		requireNoError(t, fileSystem.Remove(store.files.getPath(fileID{number, manifestFile})))
	}
	store = must(Open(options))
	archiveAll(store)
	m.requireView(t, store.Durable(), len(m.groups)/2)
	requireNoError(t, store.Close())
	requireIntactFiles(t, options)
}

func TestHoldKeepsOnlyTheNewestSegmentsLocal(t *testing.T) {
	m := newModel(20, 240)
	store, _ := openHalfFilledStore(t, m, simdisk.New(0).FS())
	store.Durable().NewArchiveHold()
	archiveAll(store)
	if count := store.active.number - 1 - store.archivedThrough; count != maxHeldSegmentCount ||
		store.archivedThrough == 0 {
		t.Errorf(
			"%d sealed segments are local and %d archived, expected %d and some",
			count,
			store.archivedThrough,
			maxHeldSegmentCount,
		)
	}
	if !must(store.ArchiveDespiteHolds()) {
		t.Error("the hold has kept a segment on a disk that is nearly full")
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
		archiveAll(store)
		return store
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
func TestArchiveThatFailsReadsIsReportedWhileNothingIsDue(t *testing.T) {
	isFailing := false
	fileSystem := hookfs.Wrap(simdisk.New(0).FS(), func(_ hookfs.Operation, path string) error {
		if isFailing && strings.HasPrefix(path, "archive/") {
			return syscall.EIO
		}
		return nil
	})
	store, _ := openHalfFilledStore(t, newModel(20, 400), fileSystem)
	archiveAll(store)
	for _, isFailing = range []bool{true, false} {
		if _, err := store.Archive(); errors.Is(store.ArchiveErr(), ErrArchiveUnavailable) != isFailing {
			t.Errorf("while the failure is %t, Archive returns %v and ArchiveErr %v", isFailing, err, store.ArchiveErr())
		}
	}
}

func TestCheckAcceptsAnArchiveDirectoryThatAStartWouldCreate(t *testing.T) {
	empty, filled := newOptions(simdisk.New(0).FS(), 0), newOptions(takeModelSnapshot(t, newModel(21, 100)).restore(t), 0)
	empty.ArchiveDirectory, filled.ArchiveDirectory = "mounted/node", "mounted/node"
	requireNoError(t, empty.FS.MkdirAll(empty.Directory, 0o700))
	if _, err := Check(t.Context(), empty, network.Roster, nil); !errors.Is(err, ErrArchiveUnavailable) {
		t.Errorf("without the parent directory, Check gave %v, expected ErrArchiveUnavailable", err)
	}
	for _, options := range []Options{empty, filled} {
		requireNoError(t, options.FS.MkdirAll("mounted", 0o700))
		requireIntactFiles(t, options)
		if names := must(options.FS.List("mounted")); len(names) > 0 {
			t.Errorf("Check has created %v", names)
		}
	}
	requireNoError(t, filled.FS.Remove(filepath.Join(filled.Directory, "00000002.log")))
	if report := must(Check(t.Context(), filled, network.Roster, nil)); len(report.Problems) == 0 {
		t.Error("Check reports no missing log")
	}
}

func TestCheckAcceptsASnapshotWhoseArchivedSegmentWasMergedSince(t *testing.T) {
	options := newOptions(simdisk.New(0).FS(), 64<<10)
	options.ArchiveDirectory = "archive"
	store, chain := must(Open(options)), network.Members[0].NewChain()
	for store.active.number == 1 {
		appendRanges(t, store, chain.Extend(1))
	}
	for range 3 * recentSegmentCount {
		requireNoError(t, errors.Join(store.AppendAndSeal([]*block.HashedRange{chain.Extend(1)}, time.Now()), store.Sync()))
	}
	archiveAll(store)
	copied := options
	copied.Directory = "snapshot"
	requireNoError(t, options.FS.MkdirAll(copied.Directory, 0o700))
	copyFile := func(source, target string) {
		requireNoError(t, durable.ReplaceFile(options.FS, target, must(durable.ReadFile(options.FS, source))))
	}
	for _, name := range must(options.FS.List(options.Directory)) {
		copyFile(filepath.Join(options.Directory, name), filepath.Join(copied.Directory, name))
	}
	const archivedPath = "archive/00000001.log"
	unmerged := must(durable.ReadFile(options.FS, archivedPath))
	compactAll(t, store)
	archiveAll(store)
	merged := must(durable.ReadFile(options.FS, archivedPath))
	if len(merged) >= len(unmerged) {
		t.Fatalf("the archived log has %d bytes, expected fewer than %d after a merge", len(merged), len(unmerged))
	}
	requireIntactFiles(t, copied)

	expectProblem := func(description string, options Options) {
		if report := must(Check(t.Context(), options, network.Roster, nil)); len(report.Problems) == 0 {
			t.Errorf("Check passes %s", description)
		}
	}
	requireNoError(t, store.Close())
	requireNoError(t, durable.ReplaceFile(options.FS, archivedPath, unmerged))
	expectProblem("an archived log that has reverted to before its merge", options)
	requireNoError(t, durable.ReplaceFile(options.FS, archivedPath, merged))
	copyFile("snapshot/00000001.index", filepath.Join(options.Directory, "00000001.index"))
	expectProblem("an index that is older than its manifest", options)

	const indexPath = "snapshot/00000001.index"
	index := must(durable.ReadFile(options.FS, indexPath))
	for _, isCorrupt := range []bool{true, false} {
		index[len(index)/2] ^= 1
		requireNoError(t, durable.ReplaceFile(options.FS, indexPath, index))
		if isCorrupt {
			expectProblem("a snapshot whose index is corrupt", copied)
		}
	}
	merged[len(merged)/2] ^= 1
	requireNoError(t, durable.ReplaceFile(options.FS, archivedPath, merged))
	expectProblem("a snapshot whose merged log is corrupt", copied)
}
