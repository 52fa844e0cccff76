package blockstore

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

// loopStore is a store in which every lookup of Options.RunArchiveLookup is late.
type loopStore struct {
	*Store
	t        *testing.T
	isOnLoop bool
	jobs     []func()
}

// openLoopStore fails the test if the loop uses the archive, syncs a file or writes an index.
func openLoopStore(t *testing.T, options Options) *loopStore {
	s := &loopStore{t: t}
	options.RunArchiveLookup = func(lookup func()) bool {
		s.jobs = append(s.jobs, lookup)
		return false
	}
	options.FS = hookfs.Wrap(options.FS, func(operation hookfs.Operation, path string) error {
		isIndexWrite := operation == hookfs.Write && strings.Contains(path, ".index")
		if s.isOnLoop && (strings.HasPrefix(path, "archive") || operation == hookfs.Sync || isIndexWrite) {
			t.Errorf("the loop has run operation %d on %s", operation, path)
		}
		return nil
	})
	s.Store = must(Open(options))
	return s
}

// repeatOnLoop calls lookup, and the jobs that it starts, until it is no longer late.
func (s *loopStore) repeatOnLoop(lookup func() error) {
	s.t.Helper()
	for range 100 {
		s.isOnLoop = true
		err := lookup()
		s.isOnLoop = false
		if !errors.Is(err, ErrArchiveUnavailable) {
			requireNoError(s.t, err)
			return
		}
		for _, job := range s.jobs {
			job()
		}
		s.jobs = nil
	}
	s.t.Fatal("the lookup is still late after 100 attempts")
}

func TestLoopLeavesTheRebuildOfAnIndexToAJob(t *testing.T) {
	damages := map[string]func(t *testing.T, fileSystem vfs.FS, store *Store, id fileID){
		"header": func(t *testing.T, fileSystem vfs.FS, _ *Store, id fileID) { flipBit(t, fileSystem, id.String(), 0) },
		"entries": func(t *testing.T, fileSystem vfs.FS, store *Store, id fileID) {
			d := must(store.files.readDirectory(id.segment))
			byteCount := d.entryCount*entryBytes + d.forkEntryCount*forkEntryBytes
			editFile(t, fileSystem, id.String(), d.getEntryTable().offset, byteCount, fillWithZeros)
		},
		"deleted": func(t *testing.T, fileSystem vfs.FS, store *Store, id fileID) {
			requireNoError(t, fileSystem.Remove(filepath.Join(testDirectory, id.String())))
			store.files.dropHandle(id)
		},
	}
	for name, damage := range damages {
		for _, hasArchive := range []bool{true, false} {
			t.Run(name+map[bool]string{true: " archived", false: " local"}[hasArchive], func(t *testing.T) {
				m, fileSystem := newModel(20, 120), simdisk.New(0).FS()
				written, options := openHalfFilledStore(t, m, fileSystem)
				if hasArchive {
					written = archiveAll(t, written, options)
				}
				requireNoError(t, written.Close())
				s := openLoopStore(t, options)
				for number := uint32(1); number < s.active.number; number++ {
					damage(t, fileSystem, s.Store, fileID{number, indexFile})
				}
				for index := len(m.groups) / 2; index < len(m.groups); index++ {
					s.repeatOnLoop(func() error { return s.Append(m.groups[index], getGroupTime(index)) })
				}
				view := s.Committed().WithArchiveBudget()
				for id, expected := range m.blocks {
					s.repeatOnLoop(func() error {
						stored, err := view.ReadRange(id)
						if err == nil && stored.Signature != expected.hashed.Signature {
							t.Fatalf("ReadRange(%s) gave another range", id)
						}
						return err
					})
				}
			})
		}
	}
}

func TestLoopDoesNotWaitForASegmentThatIsBeingRewritten(t *testing.T) {
	m, fileSystem := newModel(20, 120), simdisk.New(0).FS()
	written, options := openHalfFilledStore(t, m, fileSystem)
	requireNoError(t, written.Close())
	var s *loopStore
	var lookupErrors []error
	first := m.groups[0][0].LastID()
	readFirst := func() error {
		_, err := s.Committed().WithArchiveBudget().ReadRange(first)
		return err
	}
	options.FS = hookfs.Wrap(fileSystem, func(operation hookfs.Operation, _ string) error {
		if s != nil && operation == hookfs.Sync && len(lookupErrors) == 0 {
			lookupErrors = append(lookupErrors, readFirst()) // It would never get rebuildMu.
		}
		return nil
	})
	s = openLoopStore(t, options)
	flipBit(t, fileSystem, "00000001.index", 0)
	must(s.scrubMetadata(1, true))
	if len(lookupErrors) != 1 || !errors.Is(lookupErrors[0], ErrArchiveUnavailable) {
		t.Fatalf("the lookups during the rewrite gave %v, expected one that is late", lookupErrors)
	}
	s.repeatOnLoop(readFirst)
}

func TestLoopSparesTheArchiveWithoutTheIndexOfItsLastSegment(t *testing.T) {
	m, fileSystem := newModel(20, 120), simdisk.New(0).FS()
	written, options := openHalfFilledStore(t, m, fileSystem)
	written = archiveAll(t, written, options)
	requireNoError(t, errors.Join(m.appendGroups(written, len(m.groups)/2, len(m.groups)), written.Close()))
	s := openLoopStore(t, options)
	requireNoError(t, fileSystem.Remove(s.files.getPath(fileID{s.files.lastArchived.Load(), indexFile})))
	first := m.groups[0][0].LastID()
	s.repeatOnLoop(func() error { return s.Committed().WithArchiveBudget().checkMainBlock(first) })
}

// openWithLostIndex returns a store with all of m, whose archive is away and whose last archived segment has no index.
// A neighbor supplies the hashes that it misses.
func openWithLostIndex(t *testing.T, m *model) *loopStore {
	fileSystem := simdisk.New(0).FS()
	written, options := openHalfFilledStore(t, m, fileSystem)
	written = archiveAll(t, written, options)
	half := len(m.groups) / 2
	requireNoError(t, errors.Join(m.appendGroups(written, half, len(m.groups)), written.Close()))
	requireNoError(t, fileSystem.Remove(written.files.getPath(fileID{written.files.lastArchived.Load(), indexFile})))
	options.FS = hookfs.Wrap(fileSystem, func(_ hookfs.Operation, path string) error {
		if strings.HasPrefix(path, "archive") {
			return syscall.EIO
		}
		return nil
	})
	s, neighbor := openLoopStore(t, options), openStore(t, simdisk.New(0).FS(), 0)
	requireNoError(t, m.appendGroups(neighbor, 0, len(m.groups)))
	s.OnMissingHash(func(creator block.MemberID, sequence uint64) {
		if s.isOnLoop {
			return // The job reports it again.
		}
		gap := must(s.FindHashGap(creator, sequence))
		_, _, err := s.FillHashGap(gap, must(neighbor.Committed().ReadChain(gap, 1000, 1<<20)))
		requireNoError(t, err)
	})
	return s
}

func TestLostIndexDuringAnOutageOfTheArchiveFailsOnlyReadsOfArchivedRecords(t *testing.T) {
	m := newModelWithForks(20, 400, false)
	s, half := openWithLostIndex(t, m), len(m.groups)/2
	for _, group := range slices.Backward(m.groups) {
		s.repeatOnLoop(func() error { return s.Committed().WithArchiveBudget().checkMainBlock(group[0].LastID()) })
	}
	frontier := m.getFrontier(half)
	m.requireScan(t, must(s.Durable().Scan(frontier)), frontier, half, len(m.groups))
}

// requireFoundWithLostIndex looks up the last block of each range that is on a main branch, or of each other one.
func requireFoundWithLostIndex(t *testing.T, isOnMain bool) {
	m := newModel(20, 400)
	s, intact := openWithLostIndex(t, m), openStore(t, simdisk.New(0).FS(), 0)
	requireNoError(t, m.appendGroups(intact, 0, len(m.groups)))
	for _, hashed := range slices.Concat(m.groups...) {
		expected := must(intact.Committed().findBranch(hashed.LastID()))
		if (expected == mainBranch) != isOnMain {
			continue
		}
		var number uint32
		s.repeatOnLoop(func() (err error) {
			number, err = s.Committed().WithArchiveBudget().findBranch(hashed.LastID())
			return err
		})
		if number != expected {
			t.Fatalf("block %s is on branch %d, expected %d", hashed.LastID(), number, expected)
		}
	}
}

func TestLostIndexDuringAnOutageOfTheArchiveHidesNoMainBlockOfAForkedCreator(t *testing.T) {
	requireFoundWithLostIndex(t, true)
}

func TestLostIndexDuringAnOutageOfTheArchiveHidesNoForkBlock(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	requireFoundWithLostIndex(t, false)
}
