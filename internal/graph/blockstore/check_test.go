package blockstore

import (
	"errors"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestCheckAcceptsAValidStoreAndFindsCorruption(t *testing.T) {
	m := newModel(21, 100)
	fileSystem := takeModelSnapshot(t, m).restore(t)
	options := newOptions(fileSystem, 0)
	var reported CheckProgress
	result, err := Check(t.Context(), options, network.Roster, func(progress CheckProgress) { reported = progress })
	if err != nil || result.CheckProgress != reported || len(result.Problems) > 0 ||
		result.BlockCount != uint64(len(m.blocks)) ||
		result.TotalBlockCount != result.BlockCount {
		t.Fatalf("result is %+v, %v after progress %+v; expected %d blocks", result, err, reported, len(m.blocks))
	}
	flipBit(t, fileSystem, "00000001.log", 1000)
	flipBit(t, fileSystem, "00000003.log", 1000)
	result = must(Check(t.Context(), options, network.Roster, nil))
	if len(result.Problems) != 2 || 2*result.BlockCount < result.TotalBlockCount {
		t.Fatalf("result is %+v, expected two problems and the blocks of the other segments", result)
	}
}

func TestCheckFindsInvalidBlocksWithIntactChecksums(t *testing.T) {
	target := network.Members[1].NewChain().Extend(2)
	pointing := network.Members[0].NewChain().Extend(2, target.LastID())
	forged := *target
	forged.Signature[3] ^= 1
	for expected, ranges := range map[string][]*block.HashedRange{
		"invalid signature":                {&forged},
		"block not found":                  {pointing},
		"is stored before its predecessor": {pointing, target},
		"unknown member":                   {network.NewApplicant(9).NewChain().Extend(1)},
	} {
		fileSystem := simdisk.New(0).FS()
		store := openStore(t, fileSystem, 0)
		for _, hashed := range ranges {
			appendRanges(t, store, hashed)
		}
		requireNoError(t, store.Close())
		report := must(Check(t.Context(), newOptions(fileSystem, 0), network.Roster, nil))
		if len(report.Problems) != 1 || !strings.Contains(report.Problems[0], expected) {
			t.Errorf("problems are %v, expected one containing %q", report.Problems, expected)
		}
	}
}

func TestBackupHoldsTheDurableGroupsAtItsStart(t *testing.T) {
	m := newModel(22, 80)
	for durableCount := range 30 {
		store, backup, count := openStore(t, simdisk.New(0).FS(), 2500), snapshot{}, durableCount+2
		requireNoError(t, m.appendGroups(store, 0, durableCount))
		requireNoError(t, flushAndSync(store))
		requireNoError(t, m.appendGroups(store, durableCount, count))
		requireNoError(t, store.Backup(t.Context(), func(name string, data []byte) error {
			backup[name], count = data, count+1
			return errors.Join(m.appendGroups(store, count-1, count), flushAndSync(store))
		}))
		m.requireView(t, openStore(t, backup.restore(t), 2500).Durable(), durableCount)
	}
}

func TestBackupRefusesCorruptRecords(t *testing.T) {
	fileSystem := takeModelSnapshot(t, newModel(23, 30)).restore(t)
	store := openStore(t, fileSystem, 0)
	flipBit(t, fileSystem, "00000002.log", 1000)
	err := store.Backup(t.Context(), func(string, []byte) error { return nil })
	if !errors.Is(err, ErrCorrupt) || len(store.Damage()) != 1 {
		t.Errorf("error is %v and damage %v, expected ErrCorrupt and one range", err, store.Damage())
	}
}
