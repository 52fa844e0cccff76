package blockstore_test

import (
	"errors"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/test/faultystore"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/seconddirectory"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

// floorFixture is a node whose log differs from those that have written its archive, and a twin with the same log
// that deletes nothing.
type floorFixture struct {
	*testing.T
	random      *rand.Rand
	graph       *testgraph.Graph
	archive     *testgraph.Archive
	disk        *simdisk.Disk
	options     blockstore.Options
	store, twin *blockstore.Store
}

func newFloorFixture(t *testing.T, seed uint64, forkerCount int) *floorFixture {
	f := &floorFixture{T: t, random: rand.New(rand.NewPCG(seed, 0)), disk: simdisk.New(seed)}
	f.graph = testgraph.Generate(f.random, 5, forkerCount, 400)
	f.archive = f.graph.NewArchive(f.random)
	f.options = f.archive.NewStoreOptions(testgraph.ArchiveSegmentBytes)
	f.twin = must(blockstore.Open(f.options))
	f.reopen()
	log := f.graph.DrawLog(f.random, 1+f.random.IntN(10))
	must(0, errors.Join(testgraph.Store(f.store, log, time.Unix(1, 0)), testgraph.Store(f.twin, log, time.Unix(1, 0))))
	return f
}

func (f *floorFixture) reopen() {
	f.disk.PowerLoss()
	f.options.FS, f.options.Archive = f.disk.FS(), f.archive.Open()
	f.store = must(blockstore.Open(f.options))
}

func (f *floorFixture) raiseFloorFully() {
	f.Helper()
	if count := f.archive.RaiseFloor(f.store, math.MaxInt); count < 5 {
		f.Fatalf("%d segments were deleted, expected at least 5", count)
	}
}

// listScanned returns the blocks that a scan returns as not held, by group.
func listScanned(next func() (blockstore.Group, error)) (groups [][]block.ID) {
	for {
		group, err := next()
		if errors.Is(err, io.EOF) {
			return groups
		}
		var ids []block.ID
		for i, signed := range must(group, err).Ranges {
			for _, header := range must(signed.Headers()) {
				if header.Sequence > group.HeldThrough[i] {
					ids = append(ids, header.ID())
				}
			}
		}
		groups = append(groups, ids)
	}
}

func sortScanned(scanner *blockstore.Scanner) []block.ID {
	return slices.SortedFunc(slices.Values(slices.Concat(listScanned(scanner.Next)...)), block.ID.Compare)
}

// checkLog checks that the whole log has each block once, in causal order and at its position.
func (f *floorFixture) checkLog(view blockstore.View) {
	f.Helper()
	scanner, positions := must(view.Scan(nil)), map[block.ID]blockstore.GroupPosition{}
	var groupPositions []blockstore.GroupPosition
	for index, ids := range listScanned(func() (blockstore.Group, error) {
		_, _ = scanner.Peek()
		groupPositions = append(groupPositions, scanner.GetPosition())
		return scanner.Next()
	}) {
		for _, id := range ids {
			if _, isRepeated := positions[id]; isRepeated || index > 0 && groupPositions[index] <= groupPositions[index-1] {
				f.Fatalf("block %s is repeated, or its position has not risen", id)
			}
			positions[id] = groupPositions[index]
		}
	}
	for _, header := range f.graph.Headers {
		at, isScanned := positions[header.ID()]
		if located, err := view.LocateGroup(header.ID()); !isScanned || located != at {
			f.Fatalf("block %s is scanned (%t) at %x, and located at %x with %v", header.ID(), isScanned, at, located, err)
		}
		if slices.ContainsFunc(testgraph.ListPredecessors(&header), func(id block.ID) bool { return positions[id] > at }) {
			f.Fatalf("block %s precedes a predecessor", header.ID())
		}
	}
}

func (f *floorFixture) checkLookups(view blockstore.View) {
	f.Helper()
	twin := f.twin.Durable()
	for _, header := range f.graph.Headers {
		id, other := header.ID(), f.graph.Headers[f.random.IntN(len(f.graph.Headers))].ID()
		stored := must(view.ReadRange(id))
		hash, _ := must(block.HashRange(stored.Range)).HashAt(id.Sequence)
		forged := id
		forged.Hash[0]++
		if hash != id.Hash || stored.First > id.Sequence || !must(view.Contains(id)) || must(view.Contains(forged)) ||
			!stored.Times.List(stored.Count)[0].Equal(time.Unix(1, 0)) ||
			must(view.CredentialAt(id)) != must(twin.CredentialAt(id)) ||
			must(view.IsChainAncestor(other, id)) != must(twin.IsChainAncestor(other, id)) {
			f.Fatalf("a lookup of block %s differs from the twin's", id)
		}
	}
}

// checkSameBranches compares what depends on the local branches.
func (f *floorFixture) checkSameBranches(view blockstore.View) {
	f.Helper()
	twin := f.twin.Durable()
	for _, head := range twin.MainHeads() {
		for sequence := uint64(1); sequence <= head.Sequence; sequence++ {
			hash, _ := must(block.HashRange(must(view.ReadRangeAt(head.Creator, sequence)).Range)).HashAt(sequence)
			if expected := must(twin.HashAt(head.Creator, sequence)); hash != expected ||
				must(view.HashAt(head.Creator, sequence)) != expected {
				f.Fatalf("main block %d of %s differs from the twin's", sequence, head.Creator)
			}
		}
	}
	for range 20 {
		var options blockstore.ScanOptions
		for range f.random.IntN(6) {
			options.Held = append(options.Held, f.graph.Headers[f.random.IntN(len(f.graph.Headers))].ID())
		}
		for range f.random.IntN(3) {
			options.Creators = append(options.Creators, f.graph.Network.Members[f.random.IntN(5)].ID)
		}
		actual, expected := sortScanned(must(view.ScanWith(options))), sortScanned(must(twin.ScanWith(options)))
		if !slices.Equal(actual, expected) {
			f.Fatalf("a scan with %+v returns %d blocks, and the twin's %d", options, len(actual), len(expected))
		}
		// An archived range can continue on a fork.
		actual = slices.DeleteFunc(sortScanned(must(view.ScanMain(options.Held, nil))), func(id block.ID) bool {
			hash, _ := twin.HashAt(id.Creator, id.Sequence)
			return hash != id.Hash
		})
		if expected = sortScanned(must(twin.ScanMain(options.Held, nil))); !slices.Equal(actual, expected) {
			f.Fatalf("a scan of main branches returns %d blocks, and the twin's %d", len(actual), len(expected))
		}
	}
}

// checkCatchUp copies the view through split scans and packs.
func (f *floorFixture) checkCatchUp(view blockstore.View) {
	f.Helper()
	members := f.graph.Network.Roster
	receiver, scanner := must(blockstore.Open(f.archive.NewStoreOptions(0))), must(view.Scan(nil))
	for {
		part, err := scanner.Split(pack.NewBudget(1 + f.random.IntN(6000)).Accept)
		if errors.Is(err, io.EOF) {
			break
		}
		builder := pack.NewBuilder(must(part, err), members.Settings())
		for data, err := builder.AppendNext(nil, 3000); !errors.Is(err, io.EOF); data, err = builder.AppendNext(nil, 3000) {
			verified := must(pack.Verify(must(data, err), members, members.Verifier(), receiver.Committed()))
			must(0, receiver.Append(must(verified.Close(receiver.Committed())), time.Unix(1, 0)))
		}
		received := map[block.MemberID]uint64{}
		for _, head := range receiver.Committed().MainHeads() {
			if !view.HasForks(head.Creator) {
				received[head.Creator] = head.Sequence
			}
		}
		scanner.OmitMainThrough(received)
	}
	if !slices.Equal(receiver.Committed().ListAllHeads(), f.twin.Durable().ListAllHeads()) {
		f.Fatal("a catch-up has not transferred all blocks")
	}
}

func (f *floorFixture) checkFiles() {
	f.Helper()
	report := must(blockstore.Check(f.Context(), f.options, f.graph.Network.Roster, nil))
	archived := must(f.archive.Open().NewReader(f.archive.Checkpoint).Check(f.Context(), f.graph.Network.Roster, 3, nil))
	if len(report.Problems)+len(archived.Problems) > 0 || archived.BlockCount != archived.TotalBlockCount ||
		report.BlockCount+archived.BlockCount < uint64(len(f.graph.Headers)) {
		f.Fatalf("the checks report %+v and %+v", report, archived)
	}
}

func (f *floorFixture) checkReads() {
	f.Helper()
	f.checkLog(f.store.Durable())
	f.checkLookups(f.store.Durable())
	f.checkCatchUp(f.store.Durable())
}

func TestReadsAreUnchangedWhileTheFloorRises(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount(uint64(30)) {
		f := newFloorFixture(t, seed, int(seed%4))
		deletedCount := 0
		for count := 1; count > 0; deletedCount += count {
			if count = f.archive.RaiseFloor(f.store, 1+f.random.IntN(20)); f.random.IntN(2) == 0 {
				f.reopen()
			}
			f.checkReads()
			f.checkSameBranches(f.store.Durable())
		}
		f.checkFiles()
		if deletedCount < 5 || slices.Contains(f.disk.ListFiles(), "graph/00000005.log") {
			t.Fatalf("seed %d: %d segments were deleted, and the files are %v", seed, deletedCount, f.disk.ListFiles())
		}
	}
}

func TestScanThatTheFloorOvertakesFailsOrIsComplete(t *testing.T) {
	t.Parallel()
	failureCount, completeCount := 0, 0
	for seed := range uint64(30) {
		f := newFloorFixture(t, seed, int(seed%3))
		f.archive.RaiseFloor(f.store, f.random.IntN(10))
		scanner, readCount, raiseAt := must(f.store.Durable().Scan(nil)), 0, f.random.IntN(60)
		var failure error
		ids := slices.Concat(listScanned(func() (blockstore.Group, error) {
			if readCount++; readCount == raiseAt {
				f.archive.RaiseFloor(f.store, 1+f.random.IntN(10))
			}
			group, err := scanner.Next()
			if blockstore.IsUnreadable(err) {
				failure, err = err, io.EOF
			}
			return group, err
		})...)
		count := len(ids)
		slices.SortFunc(ids, block.ID.Compare)
		if len(slices.Compact(ids)) != count || failure == nil && count != len(f.graph.Headers) || len(f.store.Damage()) > 0 {
			t.Fatalf("seed %d: the scan has returned %d blocks and %v; damage %v", seed, count, failure, f.store.Damage())
		}
		if failure != nil {
			failureCount++
		} else {
			completeCount++
		}
	}
	if failureCount == 0 || completeCount == 0 {
		t.Errorf("%d scans have failed and %d are complete, expected both", failureCount, completeCount)
	}
}

func TestViewOfAnEventLoopNeverWaitsForTheArchive(t *testing.T) {
	t.Parallel()
	f := newFloorFixture(t, 1, 2)
	f.raiseFloorFully()
	missCount := 0
	for _, header := range f.graph.Headers[:100] {
		f.reopen()
		var loads []func() error
		f.store.OnArchiveMiss(func(miss blockstore.ArchiveMiss) { loads = append(loads, miss.Load) })
		for attemptCount := 1; ; attemptCount++ {
			getCount := f.archive.Objects.CountGets()
			_, err := f.store.Committed().WithArchiveBudget().ReadRange(header.ID())
			if f.archive.Objects.CountGets() > getCount {
				t.Fatalf("the view has read the store for block %s", header.ID())
			}
			if err == nil {
				break
			}
			if !errors.Is(err, blockstore.ErrArchiveUnavailable) || len(loads) != 1 || attemptCount > 3 {
				t.Fatalf("attempt %d returns %v and requests %d loads", attemptCount, err, len(loads))
			}
			must(0, loads[0]())
			loads, missCount = nil, missCount+1
		}
	}
	if missCount < 100 {
		t.Errorf("%d reads have missed the cache, expected at least 100", missCount)
	}
}

func TestEventLoopFindsABlockAmongMoreArchivedForksThanTheCacheHolds(t *testing.T) {
	t.Parallel()
	f := newFloorFixture(t, 1, 2)
	f.raiseFloorFully()
	f.archive.CacheBytes = 1
	f.reopen()
	var loads []func() error
	f.store.OnArchiveMiss(func(miss blockstore.ArchiveMiss) { loads = append(loads, miss.Load) })
	view, forkLoadCount := f.store.Committed().WithArchiveBudget(), 0
	for _, header := range f.graph.Headers {
		absent := header.ID()
		absent.Hash[0]++
		for id, expected := range map[block.ID]bool{header.ID(): true, absent: false} {
			isHeld, err := view.Contains(id)
			// One load searches the forks, and another reads the main branch.
			for attempt := 0; attempt < 2 && len(loads) > 0; attempt++ {
				if must(0, loads[0]()); view.HasForks(id.Creator) {
					forkLoadCount++
				}
				loads = nil
				isHeld, err = view.Contains(id)
			}
			if err != nil || isHeld != expected {
				t.Fatalf("Contains(%s) = %t, %v after its loads, expected %t", id, isHeld, err, expected)
			}
		}
	}
	if forkLoadCount == 0 {
		t.Error("no block of a forked creator has needed the archive")
	}
}

func TestLocalBlocksNeedNoArchive(t *testing.T) {
	t.Parallel()
	f := newFloorFixture(t, 2, 0)
	f.raiseFloorFully()
	f.archive.Objects.SetHook(func(faultystore.Operation, string) error { return io.ErrClosedPipe })
	f.reopen()
	view := f.store.Durable()
	for _, head := range view.MainHeads() {
		if !must(view.IsStoredBefore(head, view.GetEndPosition())) {
			t.Errorf("head %s is not before the end", head)
		}
	}
	if groups := listScanned(must(view.Scan(view.Frontier())).Next); len(groups) > 0 {
		t.Errorf("a scan from the frontier returns %v", groups)
	}
	must(view.ReadRange(f.graph.Headers[len(f.graph.Headers)-1].ID()))
	must(0, f.store.Scrub(1<<20))
	if _, err := view.ReadRange(f.graph.Headers[0].ID()); !errors.Is(err, blockstore.ErrArchiveUnavailable) ||
		len(f.store.Damage()) > 0 {
		t.Errorf("a read below the floor returns %v, and the damage is %v", err, f.store.Damage())
	}
}

func TestPowerLossWhileTheFloorRisesLosesNothing(t *testing.T) {
	t.Parallel()
	f := newFloorFixture(t, 3, 1)
	start := f.disk.TakeSnapshot()
	for operationCount, isInterrupted := 1, true; isInterrupted; operationCount++ {
		f.disk.Restore(start)
		options, remainingCount := f.options, -1
		options.FS = hookfs.Wrap(f.disk.FS(), func(operation hookfs.Operation, _ string) error {
			if operation != hookfs.Read {
				if remainingCount--; remainingCount == 0 {
					f.disk.PowerLoss()
				}
			}
			return nil
		})
		store := must(blockstore.Open(options))
		remainingCount = operationCount
		for range 2 {
			_, _ = store.RaiseFloor(f.archive.Checkpoint, 0)
		}
		isInterrupted = remainingCount <= 0
		f.reopen()
		if len(f.store.Damage()) > 0 || len(sortScanned(must(f.store.Durable().Scan(nil)))) != len(f.graph.Headers) {
			t.Fatalf("blocks are lost after a power loss at operation %d", operationCount)
		}
	}
}

// appendMissing appends the blocks that the store lacks, one at a time.
func (f *floorFixture) appendMissing() (count int) {
	for _, group := range f.graph.DrawLog(f.random, 1) {
		if !must(f.store.Committed().Contains(group[0].LastID())) {
			must(0, testgraph.Store(f.store, [][]*block.HashedRange{group}, time.Unix(1, 0)))
			count++
		}
	}
	return count
}

func TestStoreThatLosesItsLogContinuesFromItsFloor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(9) {
		f := newFloorFixture(t, seed, int(seed%3))
		f.archive.RaiseFloor(f.store, 8)
		_, floorSerial := f.store.GetFloor()
		for _, path := range f.disk.ListFiles() {
			if path != "graph/floor" {
				f.disk.DeleteFile(path)
			}
		}
		f.reopen()
		state := must(f.archive.Open().NewReader(f.archive.Checkpoint).LoadState(floorSerial))
		if heads := f.store.Durable().ListAllHeads(); floorSerial == 0 || !slices.Equal(heads, state.ListHeads()) {
			t.Fatalf("seed %d: the heads are %v, expected those of archive segment %d", seed, heads, floorSerial)
		}
		if count := f.appendMissing(); count+int(state.CountBlocks()) != len(f.graph.Headers) {
			t.Fatalf("seed %d: %d blocks were missing beside %d archived ones", seed, count, state.CountBlocks())
		}
		f.checkReads()
		f.archive.RaiseFloor(f.store, math.MaxInt)
		f.reopen()
		f.checkReads()
		f.checkFiles()
		if groups := listScanned(must(f.store.Durable().Scan(f.store.Durable().Frontier())).Next); len(groups) > 0 {
			t.Fatalf("seed %d: the frontier does not imply %v", seed, groups)
		}
	}
}

func TestDamagedFloorFileIsRestoredFromItsOtherHalf(t *testing.T) {
	t.Parallel()
	f := newFloorFixture(t, 4, 1)
	f.raiseFloorFully()
	size := len(must(durable.ReadFile(f.disk.FS(), "graph/floor")))
	for _, offset := range []int{10, size - 100} {
		f.disk.ZeroRange("graph/floor", offset, 80)
		f.reopen()
		f.checkLookups(f.store.Durable())
	}
}

func TestBackupHoldsTheFloor(t *testing.T) {
	t.Parallel()
	f := newFloorFixture(t, 5, 1)
	f.archive.RaiseFloor(f.store, 5)
	options := f.archive.NewStoreOptions(testgraph.ArchiveSegmentBytes)
	must(0, options.FS.MkdirAll("graph", 0o700))
	must(0, f.store.Backup(t.Context(), func(name string, data []byte) error {
		f.archive.RaiseFloor(f.store, math.MaxInt)
		return durable.ReplaceFile(options.FS, "graph/"+name, data)
	}))
	f.checkLog(must(blockstore.Open(options)).Durable())
	f.raiseFloorFully()
}

// repairSegment fills the gaps from a neighbor with its own log.
func (f *floorFixture) repairSegment(serial uint32, neighbor blockstore.View, usesIntactRecords bool) *archive.Segment {
	repair := must(f.store.StartArchiveRepair(f.archive.Checkpoint, serial, f.graph.Network.Roster, usesIntactRecords))
	for gaps := repair.ListGaps(5); len(gaps) > 0; gaps = repair.ListGaps(5) {
		for _, gap := range gaps {
			must(0, repair.Fill(gap, must(neighbor.ReadChain(gap, 3, 1<<20))))
		}
	}
	return must(repair.BuildSegment(f.archive.Checkpoint, f.archive.NewUploadID()))
}

func TestDamagedArchiveIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount(uint64(20)) {
		f := newFloorFixture(t, seed, int(seed%3))
		f.reopen()
		f.raiseFloorFully()
		names := slices.DeleteFunc(
			f.archive.Objects.ListAll(),
			func(name string) bool { return !strings.HasSuffix(name, "tiles") },
		)
		_, floorSerial := f.store.GetFloor()
		serial := 1 + f.random.Uint32N(floorSerial)
		if seed%2 == 0 {
			f.archive.Objects.FlipBit(names[serial-1], f.random.Float64())
		} else {
			f.archive.Objects.Lose(names[serial-1])
		}
		f.reopen()
		scanner := must(f.store.Durable().Scan(nil))
		var err error
		for err == nil {
			_, err = scanner.Next()
		}
		if damage := f.options.Archive.TakeDamage(); !errors.Is(err, archive.ErrDamaged) || !slices.Contains(damage, serial) {
			t.Fatalf("seed %d: a scan ends with %v and reports %v, expected segment %d", seed, err, damage, serial)
		}
		f.archive.Commit(f.repairSegment(serial, f.twin.Durable(), seed%4 < 3))
		rewriteCount := f.store.Durable().CountRewrites()
		if count := f.archive.RaiseFloor(f.store, 2); count != 1 || f.store.Durable().CountRewrites() == rewriteCount {
			t.Fatalf("seed %d: the floor has changed %d times after the repair, expected once", seed, count)
		}
		f.checkReads()
		f.checkSameBranches(f.store.Durable())
		f.checkFiles()
	}
}

// After a restore, Raft can have an older checkpoint than the floor, and continue it with other segments.
func TestFloorFollowsAnArchiveThatWasWrittenAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f := newFloorFixture(t, seed, int(seed%3))
		f.archive.RaiseFloor(f.store, 8)
		abandoned := f.archive.Checkpoint
		for f.archive.Checkpoint = (archive.Checkpoint{}); f.archive.AddSegment(f.store); {
			f.archive.RaiseFloor(f.store, 1)
			f.checkLog(f.store.Durable())
		}
		if current, _ := f.store.GetFloor(); current == abandoned {
			t.Fatalf("seed %d: the floor is still in the abandoned archive", seed)
		}
		f.checkSameBranches(f.store.Durable())
		f.checkFiles()
	}
}

func TestSecondDirectoryDrainsIntoTheArchive(t *testing.T) {
	t.Parallel()
	f := newFloorFixture(t, 6, 1)
	f.options.ArchiveDirectory = "second"
	must(0, f.store.Close())
	seconddirectory.MoveSealedLogs(f.options.FS, f.options.Directory, "second")
	// The newest segments were local, and the first release wrote no manifests.
	for _, name := range must(f.options.FS.List("second")) {
		if name > "00000007" {
			must(0, f.options.FS.Rename("second/"+name, f.options.Directory+"/"+name))
		}
	}
	must(0, f.options.FS.Remove(f.options.Directory+"/manifest-00000002"))
	must(
		0,
		errors.Join(durable.SyncDirectory(f.options.FS, "second"), durable.SyncDirectory(f.options.FS, f.options.Directory)),
	)
	f.reopen()
	countMovedFiles := func() int {
		return len(
			slices.DeleteFunc(f.disk.ListFiles(), func(path string) bool { return !strings.Contains(path, "second/") }),
		)
	}
	if count := countMovedFiles(); count < 10 {
		t.Fatalf("%d files were moved, expected at least 10", count)
	}
	// The second directory is outside even an unlimited window.
	for range 8 {
		must(f.store.RaiseFloor(f.archive.Checkpoint, 1<<40))
		f.checkLog(f.store.Durable())
	}
	if count := countMovedFiles(); count > 0 {
		t.Fatalf("%d files remain in the second directory", count)
	}
	f.options.ArchiveDirectory = ""
	f.reopen()
	f.checkReads()
	f.checkFiles()
}

func TestPinnedHeadsThinOutAndProveOldHashesWithoutTheArchive(t *testing.T) {
	t.Parallel()
	f := newFloorFixture(t, 7, 0)
	f.graph = testgraph.Generate(f.random, 5, 0, 900)
	f.archive = f.graph.NewArchive(f.random)
	f.disk.Wipe()
	f.reopen()
	log := f.graph.DrawLog(f.random, 3)
	neighbor := must(blockstore.Open(f.archive.NewStoreOptions(0)))
	must(0, errors.Join(testgraph.Store(f.store, log, time.Unix(1, 0)), testgraph.Store(neighbor, log, time.Unix(1, 0))))
	for f.archive.RaiseFloor(f.store, 1) > 0 {
		for must(f.store.PinHeads(0)) {
			continue
		}
	}
	pinned := slices.DeleteFunc(f.disk.ListFiles(), func(path string) bool { return !strings.Contains(path, "heads/") })
	if _, count := f.store.GetFloor(); count <= 32 || len(pinned) > 16 || len(pinned) < 8 {
		t.Fatalf("%d segments have %d pinned heads, expected over 32 and 8 to 16", count, len(pinned))
	}
	f.disk.ZeroRange(pinned[0], 5, 5)
	f.archive.Objects.SetHook(func(faultystore.Operation, string) error { return io.ErrClosedPipe })
	f.reopen()
	for _, header := range f.graph.Headers[:500] {
		gap := must(f.store.FindHashGap(header.Creator, header.Sequence))
		if gap.Last.Sequence > header.Sequence+80 {
			t.Fatalf("the walk to block %d starts at %d", header.Sequence, gap.Last.Sequence)
		}
		for isFilled := false; !isFilled; {
			var err error
			gap, isFilled, err = f.store.FillHashGap(gap, must(neighbor.Durable().ReadChain(gap, 4, 1<<20)))
			must(0, err)
		}
		if !must(f.store.Committed().Contains(header.ID())) {
			t.Fatalf("block %s is not held", header.ID())
		}
	}
}

func TestCheckReportsADamagedFloorFileAndChangesNothing(t *testing.T) {
	t.Parallel()
	for _, damagedHalfCount := range []int{1, 2} {
		f := newFloorFixture(t, 4, 1)
		f.raiseFloorFully()
		for must(f.store.PinHeads(0)) {
		}
		must(0, f.store.Close())
		size := len(must(durable.ReadFile(f.disk.FS(), "graph/floor")))
		f.disk.ZeroRange("graph/floor", 0, size/2*damagedHalfCount)
		readFiles := func() map[string]string {
			contents := map[string]string{}
			for _, path := range f.disk.ListFiles() {
				contents[path] = string(must(durable.ReadFile(f.disk.FS(), path)))
			}
			return contents
		}
		before := readFiles()
		report, err := blockstore.Check(t.Context(), f.options, f.graph.Network.Roster, nil)
		if err != nil || !slices.Contains(report.Problems, "floor is corrupt") {
			t.Errorf("with %d damaged halves, the problems are %q and the error is %v", damagedHalfCount, report.Problems, err)
		}
		if after := readFiles(); !maps.Equal(before, after) {
			t.Errorf("with %d damaged halves, %d files changed to %d", damagedHalfCount, len(before), len(after))
		}
	}
}
