package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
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

// requireFullRepair checks that a corrupted store loses no group, serves no wrong
// byte, and has its original files after a scrub and a repair.
func requireFullRepair(t *testing.T, m *model, fileSystem vfs.FS, original snapshot) {
	t.Helper()
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	defer store.Close()
	if count := m.countGroups(t, store.Durable()); count != len(m.groups) {
		t.Fatalf("%d of %d groups remain", count, len(m.groups))
	}
	for _, group := range m.groups {
		expected := group[0]
		stored, err := store.Durable().ReadRange(expected.LastID())
		damage := Damage{expected.Creator, expected.First, expected.Last(), expected.LastID().Hash}
		isReported := errors.Is(err, ErrCorrupt) && slices.Contains(store.Damage(), damage)
		if !isReported && (err != nil || !bytes.Equal(stored.AppendEncoding(nil), expected.AppendEncoding(nil))) {
			t.Fatalf("range %s was read wrongly, with error %v and damage %v", expected.LastID(), err, store.Damage())
		}
	}
	requireNoError(t, store.Scrub(math.MaxInt64))
	m.repairDamage(t, store)
	if damage := store.Damage(); len(damage) > 0 || !maps.EqualFunc(takeSnapshot(fileSystem), original, bytes.Equal) {
		t.Fatalf("the files differ from the originals, with damage %v", damage)
	}
}

func TestOneFlippedBitInAnyByteIsRepaired(t *testing.T) {
	m := newModel(11, 18)
	original := takeModelSnapshot(t, m)
	if names := original.listNames(); len(names) < 8 || len(names)%3 != 2 {
		t.Fatalf("files are %v, expected sealed segments and an active one", names)
	}
	for name, data := range original {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for offset := range data {
				fileSystem := original.restore(t)
				flipBit(t, fileSystem, name, 8*offset+offset%8)
				requireFullRepair(t, m, fileSystem, original)
			}
		})
	}
}

func TestEightRandomFlippedBitsAreRepaired(t *testing.T) {
	m, random := newModel(12, 25), rand.New(rand.NewPCG(12, 0))
	original := takeModelSnapshot(t, m)
	names := original.listNames()
	for range 300 {
		fileSystem := original.restore(t)
		// Every descriptor gets at most one flip, and only sometimes its record too.
		for _, index := range random.Perm(len(names))[:8] {
			flipBit(t, fileSystem, names[index], random.IntN(8*len(original[names[index]])))
		}
		requireFullRepair(t, m, fileSystem, original)
	}
}

func TestLostSectorsAndFilesAreRepaired(t *testing.T) {
	m := newModel(13, 25)
	original := takeModelSnapshot(t, m)
	for name, data := range original {
		fileSystem := original.restore(t)
		editFile(t, fileSystem, name, len(data)/4, len(data)/2, fillWithZeros)
		requireFullRepair(t, m, fileSystem, original)

		fileSystem = original.restore(t)
		writeFile(t, fileSystem, name, data[:len(data)/2])
		requireFullRepair(t, m, fileSystem, original)

		fileSystem = original.restore(t)
		requireNoError(t, fileSystem.Remove(filepath.Join(testDirectory, name)))
		requireFullRepair(t, m, fileSystem, original)
	}
}

func TestScanResumesInOrderAfterARepair(t *testing.T) {
	m := newModel(14, 40)
	fileSystem := takeModelSnapshot(t, m).restore(t)
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	flipBit(t, fileSystem, "00000002.log", 8*(fileHeaderBytes+100))
	scanner, count := must(store.Durable().Scan(nil)), 0
	_, err := scanner.Next()
	for ; err == nil; _, err = scanner.Next() {
		count++
	}
	damage := store.Damage()
	if !errors.Is(err, ErrCorrupt) || len(damage) != 1 {
		t.Fatalf("error is %v and damage %v, expected ErrCorrupt and one range", err, damage)
	}
	lost := m.groups[count][0]
	conflicting := m.blocks[lost.LastID()].chain.Fork(lost.Last() - 1)
	conflicting.Append()
	for _, wrong := range [][]*block.HashedRange{nil, {conflicting.SignRange(lost.First, lost.Last())}} {
		if err := store.Repair(damage[0], wrong); !errors.Is(err, ErrRepairMismatch) {
			t.Fatalf("Repair with other blocks gave %v, expected ErrRepairMismatch", err)
		}
	}
	m.repairDamage(t, store)
	m.requireScan(t, scanner, nil, count, len(m.groups))
}

func TestLosingARecordAndItsDescriptorEndsTheLogThere(t *testing.T) {
	m := newModel(15, 40)
	original := takeModelSnapshot(t, m)
	lastSegment := uint32(len(original)+2) / 3
	for number := uint32(1); number <= lastSegment; number++ {
		fileSystem := original.restore(t)
		for _, kind := range []fileKind{logFile, journalFile} {
			editFile(t, fileSystem, fileID{number, kind}.String(), fileHeaderBytes, 100, fillWithZeros)
		}
		store := openStore(t, fileSystem, corruptionSegmentBytes)
		if err := store.Scrub(math.MaxInt64); err != nil && store.Flush() == nil {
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
	damage := store.Damage()[0]
	if err := store.Abandon(damage); err == nil || store.Err() == nil {
		t.Fatalf("Abandon gave %v and the store's error is %v, expected a failed store", err, store.Err())
	}
	requireNoError(t, store.Close())
	expected := m.blocks[block.ID{Creator: damage.Creator, Sequence: damage.Last, Hash: damage.LastHash}].groupIndex
	if count := requireRecovery(t, m, fileSystem, corruptionSegmentBytes, 0); count != expected {
		t.Fatalf("%d groups remain, expected the %d before the abandoned range", count, expected)
	}
}

func TestOtherFormatVersionsAndNetworksAreRefused(t *testing.T) {
	original := takeModelSnapshot(t, newModel(11, 18))
	last := uint32(len(original)+2) / 3
	for _, id := range []fileID{{last, logFile}, {last, journalFile}, {last - 1, indexFile}} {
		fileSystem := original.restore(t)
		editFile(t, fileSystem, id.String(), 0, fileHeaderBytes, func(header []byte) {
			binary.LittleEndian.PutUint32(header[8:], 2)
			appendChecksum(header[:fileHeaderBytes-checksumBytes], 0, 0)
		})
		before := takeSnapshot(fileSystem)
		_, err := Open(newOptions(fileSystem, 0))
		if !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), id.String()+" has format version 2") {
			t.Errorf("error is %v, expected one that names version 2 of %s", err, id)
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
