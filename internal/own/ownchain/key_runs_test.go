package ownchain

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/slotfile"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// openWithRuns opens a chain whose keys go to runs from the second checkpoint on, and applies its whole log.
func openWithRuns(t *testing.T, fileSystem vfs.FS) *Chain {
	options := getOptions(fileSystem)
	options.CheckpointBytes = checkpointBytesPerTableKey
	chain := testnetwork.Must(Open(options))
	chain.log.Finalize(protocol.V5)
	for chain.appliedIndex < chain.log.Last().Index {
		entry, _, err := chain.log.ReadEntry(chain.appliedIndex + 1)
		requireNoError(t, errors.Join(err, chain.Apply(entry, func(Outcome) {})))
	}
	return chain
}

func listRunFiles(fileSystem vfs.FS) []string {
	names := testnetwork.Must(fileSystem.List("own"))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, keyRunPrefix) })
}

func checkKeys(t *testing.T, chain *Chain) {
	t.Helper()
	for sequence := uint64(1); sequence <= chain.head.Sequence; sequence++ {
		found := testnetwork.Must(chain.FindKey(getKey(sequence)))
		if absent := testnetwork.Must(chain.FindKey(getKey(sequence << 32))); found != sequence || absent != 0 {
			t.Fatalf("key %d has sequence %d, and an unused key has %d", sequence, found, absent)
		}
	}
}

func TestRunsAreWrittenOnlyAfterTheUpgradeIsFinalized(t *testing.T) {
	options := getOptions(simdisk.New(1).FS())
	options.CheckpointBytes = checkpointBytesPerTableKey
	chain := testnetwork.Must(Open(options))
	for batch, expected := range []int{0, 0, 1} {
		if expected > 0 {
			chain.log.Finalize(protocol.V5)
		}
		appendKeyedRecords(t, chain, uint64(10*batch+1), uint64(10*batch+10))
		requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
		if names := listRunFiles(options.FS); len(names) != expected {
			t.Errorf("checkpoint %d leaves the runs %q, expected %d", batch, names, expected)
		}
	}
	checkKeys(t, chain)
}

func TestKeysInRunsSurviveAPowerLossAtAnyStepOfACheckpoint(t *testing.T) {
	disk, random, remainingCount := simdisk.New(1), rand.New(rand.NewPCG(1, 1)), -1
	fileSystem := hookfs.Wrap(disk.FS(), func(operation hookfs.Operation, _ string) error {
		if remainingCount == 0 {
			return errors.New("the power has failed")
		} else if operation != hookfs.Read {
			remainingCount--
		}
		return nil
	})
	chain := openWithRuns(t, fileSystem)
	for range 120 {
		appendKeyedRecords(t, chain, chain.head.Sequence+1, chain.head.Sequence+1+random.Uint64N(20))
		expectedIndex := chain.checkpointed.appliedIndex
		remainingCount = random.IntN(70)
		err := (&Loader{chain: chain}).writeCheckpoint()
		if remainingCount = -1; err == nil {
			continue
		}
		disk.PowerLoss()
		chain = openWithRuns(t, fileSystem)
		if names := listRunFiles(fileSystem); chain.checkpointed.appliedIndex < expectedIndex ||
			len(names) != len(chain.keys.runs.current) {
			t.Fatalf("the chain opens at entry %d with the files %q, expected entry %d and %d files",
				chain.checkpointed.appliedIndex, names, expectedIndex, len(chain.keys.runs.current))
		}
		checkKeys(t, chain)
	}
	if runScrub(t, chain); len(chain.keys.runs.current) == 0 || len(chain.keys.runs.current) >= mergeFanIn {
		t.Errorf("a slow chain has %d runs, expected 1 to %d", len(chain.keys.runs.current), mergeFanIn-1)
	}
}

func TestDamagedRunNeverHidesAKeyAndFailsTheCheckAndTheScrub(t *testing.T) {
	intact := simdisk.New(0)
	chain := openWithRuns(t, intact.FS())
	for _, bounds := range [][2]uint64{{1, 1}, {2, 500}} {
		appendKeyedRecords(t, chain, bounds[0], bounds[1])
		requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	}
	if intact.Kill(); len(checkReadOnly(t, intact).Problems) > 0 {
		t.Fatal("the check of an intact chain reports problems")
	}
	snapshot, path := intact.TakeSnapshot(), "own/"+listRunFiles(intact.FS())[0]
	for seed := range uint64(5 * len(simdisk.Damages)) {
		disk, damage := simdisk.New(seed), simdisk.Damages[seed%uint64(len(simdisk.Damages))]
		if disk.Restore(snapshot); damage == simdisk.StaleSector {
			continue // A run is never overwritten.
		}
		description := disk.DamageFile(damage, func(candidate string) bool { return candidate == path })
		if len(checkReadOnly(t, disk).Problems) == 0 {
			t.Errorf("%s: the check reports no problem", description)
		}
		chain := openWithRuns(t, disk.FS())
		for sequence := uint64(1); sequence <= chain.head.Sequence; sequence++ {
			if found, err := chain.FindKey(getKey(sequence)); found != sequence && !errors.Is(err, slotfile.ErrCorrupt) {
				t.Fatalf("%s: key %d has sequence %d and error %v", description, sequence, found, err)
			}
		}
		if err := chain.NewScrub().PrepareStep()(); len(chain.keyRuns) > 0 && !errors.Is(err, slotfile.ErrCorrupt) {
			t.Errorf("%s: the scrub has error %v, expected a corrupt index", description, err)
		}
	}
}

func TestCostOfANewKeyIsBoundedAsRunsMerge(t *testing.T) {
	const batchSize, batchCount = minLevelKeys + 1, 40
	disk := simdisk.New(1)
	keys, random := &openWithRuns(t, disk.FS()).keys, rand.NewChaCha8([32]byte{})
	var digest KeyDigest
	samples := map[KeyDigest]uint64{}
	for sequence := uint64(1); sequence <= batchSize*batchCount; sequence++ {
		_, _ = random.Read(digest[:])
		if keys.add(digest, sequence); sequence%97 == 0 {
			samples[digest] = sequence
		}
		if sequence%batchSize != 0 {
			continue
		}
		earlierBytes, flush := disk.GetReadBytes(), keys.beginFlush(sequence, sequence, true)
		requireNoError(t, flush.run())
		keys.endFlush(flush)
		// Two levels merge at once.
		if bytesPerKey := (disk.GetReadBytes() - earlierBytes) / batchSize; len(flush.runs) > 8 || bytesPerKey > 400 {
			t.Fatalf("at %d keys a checkpoint reads %d bytes per key and leaves %d runs", sequence, bytesPerKey, len(flush.runs))
		}
	}
	earlierBytes := disk.GetReadBytes()
	for range batchSize {
		_, _ = random.Read(digest[:])
		if sequence := testnetwork.Must(keys.find(digest, 0, 0)); sequence != 0 {
			t.Fatalf("an unused key has sequence %d", sequence)
		}
	}
	if bytesPerKey := (disk.GetReadBytes() - earlierBytes) / batchSize; bytesPerKey > 50 {
		t.Errorf("an unused key reads %d bytes, expected at most 50", bytesPerKey)
	}
	keys.runs.current[0].buckets = nil // It stands for a large run.
	for digest, expected := range samples {
		if sequence := testnetwork.Must(keys.find(digest, 0, 0)); sequence != expected {
			t.Fatalf("key %d has sequence %d", expected, sequence)
		}
	}
}
