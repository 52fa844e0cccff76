package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/seconddirectory"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

const corruptionSegmentBytes = 2500

func takeModelSnapshot(t testing.TB, m *model) snapshot {
	t.Helper()
	fileSystem := simdisk.New(0).FS()
	m.writeStore(t, fileSystem, corruptionSegmentBytes)
	// Open removes the zeros after the active log's records.
	requireNoError(t, openStore(t, fileSystem, corruptionSegmentBytes).Close())
	return takeSnapshot(fileSystem)
}

// requireFullRepair checks that a damaged store loses no group, serves no wrong block, and is intact after a scrub and
// a repair. It returns the problems that Check found before.
func requireFullRepair(t *testing.T, m *model, fileSystem vfs.FS, original snapshot) []string {
	t.Helper()
	damaged := takeSnapshot(fileSystem)
	report := must(Check(t.Context(), newOptions(fileSystem, corruptionSegmentBytes), network.Roster, nil))
	if !maps.EqualFunc(takeSnapshot(fileSystem), damaged, bytes.Equal) {
		t.Fatal("Check changed the files")
	}
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	m.requireNoWrongRead(t, store)
	// A segment's manifest and index are rebuilt only once the segments before it are intact.
	for range 2 {
		requireNoError(t, store.Scrub(math.MaxInt64))
		m.repairDamage(t, store)
	}
	m.requireAllBlocks(t, store.Durable())
	requireNoError(t, store.Close())
	after := must(Check(t.Context(), newOptions(fileSystem, corruptionSegmentBytes), network.Roster, nil))
	if len(after.Problems) > 0 || after.BlockCount != uint64(len(m.blocks)) {
		t.Fatalf("the repaired store has %d of %d blocks and problems %v", after.BlockCount, len(m.blocks), after.Problems)
	}
	requireOriginalFiles(t, original, damaged, takeSnapshot(fileSystem))
	return report.Problems
}

// requireOriginalFiles compares the bytes of each file whose segment's log was intact. A log that is fetched again
// can have other range boundaries, so requireAllBlocks compares its blocks.
func requireOriginalFiles(t *testing.T, original, damaged, repaired snapshot) {
	t.Helper()
	for name, expected := range original {
		id, _ := parseFileName(name)
		logName := fileID{id.segment, logFile}.String()
		switch actual, exists := repaired[name]; {
		case id.kind == journalFile: // removed when its segment is sealed
		case !exists:
			t.Fatalf("%s was not restored", name)
		case bytes.Equal(damaged[logName], original[logName]) && !bytes.Equal(actual, expected):
			t.Fatalf("%s differs from the original, although %s was intact", name, logName)
		}
	}
}

func (m *model) requireNoWrongRead(t *testing.T, store *Store) {
	t.Helper()
	if count := m.countGroups(t, store.Durable()); count != len(m.groups) {
		t.Fatalf("%d of %d groups remain", count, len(m.groups))
	}
	for _, group := range m.groups {
		expected := group[0]
		stored, err := store.Durable().ReadRange(expected.LastID())
		isReported := errors.Is(err, ErrCorrupt) && len(store.Damage()) > 0
		if !isReported && (err != nil || !bytes.Equal(stored.AppendEncoding(nil), expected.AppendEncoding(nil))) {
			t.Fatalf("range %s was read wrongly, with error %v and damage %v", expected.LastID(), err, store.Damage())
		}
	}
}

func requireReportAndRepair(t *testing.T, m *model, fileSystem vfs.FS, original snapshot) {
	t.Helper()
	if len(requireFullRepair(t, m, fileSystem, original)) == 0 {
		t.Fatal("Check reported no problem")
	}
}

func (m *model) requireAllBlocks(t *testing.T, view View) {
	t.Helper()
	for id, expected := range m.blocks {
		stored, err := view.ReadRange(id)
		if err != nil {
			t.Fatalf("ReadRange(%s) gave %v", id, err)
		}
		if hash, _ := must(block.HashRange(stored.Range)).HashAt(id.Sequence); hash != id.Hash {
			t.Fatalf("the bytes of %s have the hash %s", id, hash)
		}
		if hash, err := view.HashAt(id.Creator, id.Sequence); (err == nil && hash == id.Hash) != expected.isMain {
			t.Fatalf("HashAt of %s is %s, %v; isMain is %t", id, hash, err, expected.isMain)
		}
	}
}

// forEachOffset calls check with each offset from start to end, in parallel subtests. With -short it takes every 31st.
func forEachOffset(t *testing.T, name string, start, end int, check func(t *testing.T, offset int)) {
	const shardCount = 31
	for shard := range shardCount {
		if testing.Short() && shard > 0 {
			return
		}
		t.Run(fmt.Sprint(name, " shard ", shard), func(t *testing.T) {
			t.Parallel()
			for offset := start + shard; offset < end; offset += shardCount {
				check(t, offset)
			}
		})
	}
}

func TestOneFlippedBitIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	m := newModel(11, 18)
	original := takeModelSnapshot(t, m)
	if names := original.listNames(); len(names) < 8 || len(names)%3 != 2 {
		t.Fatalf("files are %v, expected sealed segments and an active one", names)
	}
	for name, data := range original {
		forEachOffset(t, name, 0, len(data), func(t *testing.T, offset int) {
			fileSystem := original.restore(t)
			flipBit(t, fileSystem, name, 8*offset+offset%8)
			requireReportAndRepair(t, m, fileSystem, original)
		})
	}
}

func TestEightRandomFlippedBitsAreRepaired(t *testing.T) {
	t.Parallel()
	m, random := newModel(12, 25), rand.New(rand.NewPCG(12, 0))
	original := takeModelSnapshot(t, m)
	names := original.listNames()
	for range testtool.SelectCaseCount(300) {
		fileSystem := original.restore(t)
		for _, index := range random.Perm(len(names))[:8] {
			flipBit(t, fileSystem, names[index], random.IntN(8*len(original[names[index]])))
		}
		requireFullRepair(t, m, fileSystem, original)
	}
}

func TestLostSectorsAndFilesAreRepaired(t *testing.T) {
	t.Parallel()
	m := newModel(13, 25)
	original := takeModelSnapshot(t, m)
	for name, data := range original {
		fileSystem := original.restore(t)
		editFile(t, fileSystem, name, len(data)/4, len(data)/2, fillWithZeros)
		requireReportAndRepair(t, m, fileSystem, original)

		fileSystem = original.restore(t)
		writeFile(t, fileSystem, name, data[:len(data)/2])
		requireFullRepair(t, m, fileSystem, original)

		fileSystem = original.restore(t)
		requireNoError(t, fileSystem.Remove(filepath.Join(testDirectory, name)))
		if len(requireFullRepair(t, m, fileSystem, original)) == 0 && filepath.Ext(name) != ".journal" {
			t.Errorf("Check did not report that %s is missing", name)
		}
	}
}

func TestDeletingTheOldestSegmentsDiscardsNoLaterOne(t *testing.T) {
	m := newModel(17, 60)
	original := takeModelSnapshot(t, m)
	fileSystem := original.restore(t)
	for _, name := range []string{"00000001.log", "00000001.index", "00000002.log", "00000002.index"} {
		requireNoError(t, fileSystem.Remove(filepath.Join(testDirectory, name)))
	}
	requireReportAndRepair(t, m, fileSystem, original)
	if name := "00000003.log"; !bytes.Equal(takeSnapshot(fileSystem)[name], original[name]) {
		t.Errorf("%s was rewritten", name)
	}
}

func TestFileOfAnotherSegmentOrStoreIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	m := newModel(18, 40)
	original, foreign := takeModelSnapshot(t, m), takeModelSnapshot(t, newModel(19, 40))
	for number := uint32(1); number <= 3; number++ {
		for _, kind := range []fileKind{logFile, indexFile, manifestFile} {
			name := fileID{number, kind}.String()
			for _, data := range [][]byte{original[fileID{number + 1, kind}.String()], foreign[name]} {
				fileSystem := original.restore(t)
				writeFile(t, fileSystem, name, data)
				requireReportAndRepair(t, m, fileSystem, original)
			}
		}
	}
}

func TestRepairRefusesOtherBlocksAndInvalidSignatures(t *testing.T) {
	m := newModel(14, 40)
	fileSystem := takeModelSnapshot(t, m).restore(t)
	requireNoError(t, fileSystem.Remove(filepath.Join(testDirectory, "00000002.log")))
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	repair := must(store.StartRepair(network.Roster, true))
	gap := repair.ListGaps(1)[0]
	conflicting := m.blocks[gap.Last].chain.Fork(gap.Last.Sequence - 1)
	conflicting.Append()
	for _, wrong := range [][]block.Range{nil, {conflicting.SignRange(gap.First, gap.Last.Sequence).Range}} {
		if err := repair.Fill(gap, wrong); !errors.Is(err, ErrRepairMismatch) {
			t.Fatalf("Fill with other blocks gave %v, expected ErrRepairMismatch", err)
		}
	}
	for _, gap := range repair.ListGaps(math.MaxInt) {
		forged := m.blocks[gap.Last].chain.SignRange(gap.First, gap.Last.Sequence).Range
		forged.Signature[0] ^= 1
		requireNoError(t, repair.Fill(gap, []block.Range{forged}))
	}
	if err := repair.Finish(); !errors.Is(err, block.ErrInvalidSignature) || len(store.Damage()) != 1 {
		t.Fatalf("Finish gave %v with damage %v, expected ErrInvalidSignature and one segment", err, store.Damage())
	}
}

func TestScanFailsInASegmentThatWasRewrittenUnderIt(t *testing.T) {
	m := newModel(14, 40)
	fileSystem := takeModelSnapshot(t, m).restore(t)
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	scanner := must(store.Durable().Scan(nil))
	part := must(scanner.Split(func(GroupSummary) bool { return true }))
	flipBit(t, fileSystem, "00000001.log", 8*(fileHeaderBytes+100))
	requireNoError(t, store.Scrub(math.MaxInt64))
	m.repairDamage(t, store)
	if _, err := part.Next(); !errors.Is(err, errRewritten) || len(store.Damage()) > 0 {
		t.Fatalf("error is %v and damage %v, expected errRewritten and none", err, store.Damage())
	}
}

func TestArchivedSegmentsAreReadAndRepaired(t *testing.T) {
	t.Parallel()
	m := newModel(20, 60)
	options := newOptions(takeModelSnapshot(t, m).restore(t), corruptionSegmentBytes)
	options.ArchiveDirectory = "archive"
	seconddirectory.MoveSealedLogs(options.FS, options.Directory, options.ArchiveDirectory)
	for _, losesArchive := range []bool{false, true} {
		if losesArchive {
			requireNoError(t, options.FS.RemoveAll(options.ArchiveDirectory))
			requireNoError(t, options.FS.MkdirAll(options.ArchiveDirectory, 0o750))
		}
		store := must(Open(options))
		m.repairDamage(t, store)
		m.requireAllBlocks(t, store.Durable())
		requireNoError(t, store.Close())
		report := must(Check(t.Context(), options, network.Roster, nil))
		if len(report.Problems) > 0 || report.BlockCount != uint64(len(m.blocks)) {
			t.Fatalf("Check found %d of %d blocks and problems %v", report.BlockCount, len(m.blocks), report.Problems)
		}
	}
}

func TestLosingARecordAndItsDescriptorEndsTheLogThere(t *testing.T) {
	m := newModel(15, 40)
	original := takeModelSnapshot(t, m)
	lastSegment := uint32(len(original)+2) / 3
	for number := uint32(1); number <= lastSegment; number++ {
		fileSystem := original.restore(t)
		for _, kind := range []fileKind{logFile, journalFile, manifestFile} {
			if name := (fileID{number, kind}).String(); original[name] != nil {
				editFile(t, fileSystem, name, fileHeaderBytes, 100, fillWithZeros)
			}
		}
		store := openStore(t, fileSystem, corruptionSegmentBytes)
		requireNoError(t, store.Scrub(math.MaxInt64))
		if _, err := store.StartRepair(network.Roster, true); err != nil && store.Flush() == nil {
			t.Fatalf("the store accepts writes after %v", err)
		}
		requireNoError(t, store.Close())
		if count := requireRecovery(t, m, fileSystem, corruptionSegmentBytes, int(number)-1); count == len(m.groups) {
			t.Fatalf("segment %d: all groups remain", number)
		}
	}
}

func TestAbandonedRangeEndsTheLogThere(t *testing.T) {
	m := newModel(16, 40)
	fileSystem := takeModelSnapshot(t, m).restore(t)
	flipBit(t, fileSystem, "00000002.log", 8*(fileHeaderBytes+100))
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	requireNoError(t, store.Scrub(math.MaxInt64))
	repair := must(store.StartRepair(network.Roster, true))
	lost := repair.ListGaps(1)[0].Last
	if err := repair.Abandon(); err == nil || store.Err() == nil {
		t.Fatalf("Abandon gave %v and the store's error is %v, expected a failed store", err, store.Err())
	}
	requireNoError(t, store.Close())
	expected := m.blocks[lost].groupIndex
	if count := requireRecovery(t, m, fileSystem, corruptionSegmentBytes, 0); count != expected {
		t.Fatalf("%d groups remain, expected the %d before the abandoned range", count, expected)
	}
}

func TestOtherFormatVersionsAndNetworksAreRefused(t *testing.T) {
	original := takeModelSnapshot(t, newModel(11, 18))
	last := uint32(len(original)+2) / 3
	for _, id := range []fileID{{last, logFile}, {last, journalFile}, {last - 1, manifestFile}, {last - 2, indexFile}} {
		fileSystem := original.restore(t)
		editFile(t, fileSystem, id.String(), 0, fileHeaderBytes, func(header []byte) {
			binary.LittleEndian.PutUint32(header[8:], 3)
			appendChecksum(header[:fileHeaderBytes-checksumBytes], 0, 0)
		})
		before := takeSnapshot(fileSystem)
		_, err := Open(newOptions(fileSystem, 0))
		if !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), id.String()+" has format version 3") {
			t.Errorf("error is %v, expected one that names version 3 of %s", err, id)
		}
		if !maps.EqualFunc(takeSnapshot(fileSystem), before, bytes.Equal) {
			t.Errorf("Open changed files after refusing %s", id)
		}
	}
	options := newOptions(original.restore(t), 0)
	options.NetworkID = testnetwork.New(2, 1).ID
	if _, err := Open(options); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), network.ID.String()) {
		t.Errorf("error is %v, expected one that names network %s", err, network.ID)
	}
}

// FuzzOverwrittenFile overwrites part of one file with arbitrary bytes.
func FuzzOverwrittenFile(f *testing.F) {
	m := newModel(11, 18)
	original := takeModelSnapshot(f, m)
	names := original.listNames()
	for i, name := range names {
		f.Add(uint8(i), uint16(fileHeaderBytes), original[name][fileHeaderBytes+7:])
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, corruption []byte) {
		name, fileSystem := names[int(fileIndex)%len(names)], original.restore(t)
		data := slices.Clone(original[name])
		copy(data[int(offset)%len(data):], corruption)
		writeFile(t, fileSystem, name, data)
		requireFullRepair(t, m, fileSystem, original)
	})
}
