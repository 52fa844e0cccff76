package ownchain

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const keyedRecordCount = 1100

// writeKeyedChain leaves a checkpointed chain of keyedRecordCount records, in two entries, on a new disk.
func writeKeyedChain(t *testing.T, seed uint64) *simdisk.Disk {
	disk := simdisk.New(seed)
	chain := testnetwork.Must(Open(getOptions(disk.FS())))
	appendKeyedRecords(t, chain, 1, 1)
	appendKeyedRecords(t, chain, 2, keyedRecordCount)
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	disk.Kill()
	return disk
}

func applyItems(t *testing.T, chain *Chain, content []byte, items ...Item) (outcomes []Outcome) {
	proposal := Proposal{Contents: [][]byte{content}}
	for _, item := range items {
		proposal.Items = append(proposal.Items, item.Encode())
	}
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(chain.AppliedIndex() + 1), Data: EncodeEntry(&proposal)}
	requireNoError(t, chain.log.Append([]*raftpb.Entry{entry}))
	requireNoError(t, chain.Apply(entry, func(outcome Outcome) { outcomes = append(outcomes, outcome) }))
	return outcomes
}

// checkReadOnly runs Check on a file system that fails every write.
func checkReadOnly(t *testing.T, disk *simdisk.Disk) CheckReport {
	readOnly := hookfs.Wrap(disk.FS(), func(operation hookfs.Operation, path string) error {
		if operation != hookfs.Read {
			t.Fatalf("the check has changed %s", path)
		}
		return nil
	})
	return testnetwork.Must(Check(getOptions(readOnly), nil))
}

func TestDamagedIndexNeverHidesAKeyAndFailsTheCheck(t *testing.T) {
	intact := writeKeyedChain(t, 0)
	if report := checkReadOnly(t, intact); report.RecordCount != keyedRecordCount || len(report.Problems) > 0 {
		t.Fatalf("the check of an intact chain reports %+v", report)
	}
	snapshot := intact.TakeSnapshot()
	for _, name := range []string{keyFileName, blockFileName, summaryFileName, "log.index"} {
		for seed := range uint64(3 * len(simdisk.Damages)) {
			disk := simdisk.New(seed)
			disk.Restore(snapshot)
			damage := simdisk.Damages[seed%uint64(len(simdisk.Damages))]
			if damage == simdisk.StaleSector {
				continue // One checkpoint overwrites nothing. See TestStaleSectorNeverHidesAKey.
			}
			description := disk.DamageFile(damage, func(path string) bool { return path == "own/"+name })
			if len(checkReadOnly(t, disk).Problems) == 0 {
				t.Errorf("%s: the check reports no problem", description)
			}
			chain := testnetwork.Must(Open(getOptions(disk.FS())))
			for sequence := uint64(1); sequence <= chain.Head().Sequence; sequence++ {
				found, err := chain.FindKey(getKey(sequence))
				if found != sequence && !errors.Is(err, slotfile.ErrCorrupt) {
					t.Fatalf("%s: key %d has sequence %d and error %v", description, sequence, found, err)
				}
			}
		}
	}
}

func TestStaleSectorNeverHidesAKey(t *testing.T) {
	intact := writeKeyedChain(t, 0)
	chain := testnetwork.Must(Open(getOptions(intact.FS())))
	appendKeyedRecords(t, chain, keyedRecordCount+1, 2*keyedRecordCount)
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	intact.Kill()
	snapshot := intact.TakeSnapshot()
	for seed := range uint64(8) {
		disk := simdisk.New(seed)
		disk.Restore(snapshot)
		description := disk.DamageFile(simdisk.StaleSector, func(path string) bool { return path == "own/"+keyFileName })
		if len(checkReadOnly(t, disk).Problems) == 0 {
			t.Errorf("%s: the check reports no problem", description)
		}
		chain := testnetwork.Must(Open(getOptions(disk.FS())))
		for sequence := uint64(1); sequence <= chain.Head().Sequence; sequence++ {
			found, err := chain.FindKey(getKey(sequence))
			if found != sequence && !errors.Is(err, slotfile.ErrCorrupt) {
				t.Fatalf("%s: key %d has sequence %d and error %v", description, sequence, found, err)
			}
		}
	}
}

func TestStaleSlotOfAnErasedRecordIsCorrupt(t *testing.T) {
	chain := testnetwork.Must(Open(getOptions(writeKeyedChain(t, 0).FS())))
	staleSlot := testnetwork.Must(chain.blocks.Get(7))
	applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{7}, TagSequence: 9})
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	requireNoError(t, chain.blocks.Write(7, staleSlot))
	if err := chain.MarkMissing(7); !errors.Is(err, slotfile.ErrCorrupt) {
		t.Fatalf("the zeroed content of a record whose slot has reverted yields error %v", err)
	}
}

func TestStaleSlotDoesNotRevealErasedContentInTheCache(t *testing.T) {
	chain := testnetwork.Must(Open(getOptions(simdisk.New(0).FS())))
	appendKeyedRecords(t, chain, 1, 1)
	appendKeyedRecords(t, chain, 2, 9)
	staleSlot := testnetwork.Must(chain.blocks.Get(7))
	applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{7}, TagSequence: 9})
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	requireNoError(t, chain.blocks.Write(7, staleSlot))
	if content, err := chain.ReadContent(7, true); len(content.Record.Payload.Content) > 0 {
		t.Fatalf("the erased payload is readable, with error %v", err)
	}
}

func TestCheckedItemMeansTheSameWithAnyKeyTable(t *testing.T) {
	chain := testnetwork.Must(Open(getOptions(writeKeyedChain(t, 0).FS())))
	item, content := NewRecordItem(testMember.ID, newRecord(7))
	item.Key = getKey(7)
	for _, test := range []struct{ checkedSequence, duplicateOf uint64 }{
		{0, 7},
		{6, 7},
		{keyedRecordCount, 0}, // The proposer's table has lost the key.
		{keyedRecordCount, keyedRecordCount + 1},
	} {
		item.KeyCheckedSequence = test.checkedSequence
		if outcome := applyItems(t, chain, content, item)[0]; outcome.DuplicateOf != test.duplicateOf {
			t.Fatalf("the item of %+v is a duplicate of %d", test, outcome.DuplicateOf)
		}
	}
}

func TestZeroedContentIsMissingUntilAnEntryErasesIt(t *testing.T) {
	disk := writeKeyedChain(t, 0)
	chain := testnetwork.Must(Open(getOptions(disk.FS())))
	item, content := NewRecordItem(testMember.ID, newRecord(1))
	sequence := applyItems(t, chain, make([]byte, len(content)), item)[0].ID.Sequence
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	disk.PowerLoss()
	report := checkReadOnly(t, disk)
	if report.ErasedCount != 0 || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], "block 1101") {
		t.Fatalf("the check reports %+v, expected no erasure and a problem with block 1101", report)
	}
	chain = testnetwork.Must(Open(getOptions(disk.FS())))
	if missing := slices.Collect(chain.ListMissing()); !slices.Equal(missing, []uint64{sequence}) {
		t.Fatalf("the missing records after a restart are %v, expected %d", missing, sequence)
	}
	outcome := applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{sequence}})[0]
	if outcome.ErasedCount != 1 || chain.MissingCount() != 0 || chain.Head().Sequence != sequence {
		t.Fatalf("after the erasure %+v, %d records are missing", outcome, chain.MissingCount())
	}
}

func TestMisplacedLogLeavesNoContentBehind(t *testing.T) {
	for _, name := range []string{keyFileName, blockFileName, checkpointFileName, "log.index", "log.state"} {
		disk := writeKeyedChain(t, 0)
		disk.SwapFiles("own/log", "own/"+name)
		testnetwork.Must(Open(getOptions(disk.FS())))
		if paths := disk.FindBytes([]byte("payload 1000.")); len(paths) > 0 {
			t.Errorf("after a swap with %s, content that no erasure can reach is in %v", name, paths)
		}
	}
}

func TestCheckpointOfAnotherLogIsRefused(t *testing.T) {
	disk, other := writeKeyedChain(t, 0), simdisk.New(0)
	chain := testnetwork.Must(Open(getOptions(other.FS())))
	appendKeyedRecords(t, chain, 1, 2)
	appendKeyedRecords(t, chain, 3, keyedRecordCount)
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	for _, name := range []string{"own/log", "own/log.index"} {
		data := testnetwork.Must(durable.ReadFile(other.FS(), name))
		requireNoError(t, durable.ReplaceFile(disk.FS(), name, bytes.Clone(data)))
	}
	if chain := testnetwork.Must(Open(getOptions(disk.FS()))); chain.AppliedIndex() != 0 {
		t.Fatalf("the chain has opened at entry %d, expected a rebuild", chain.AppliedIndex())
	}
}

func TestRevertedSlotAndContentOfAnErasedRecordAreNeverRead(t *testing.T) {
	for name, tagSequence := range map[string]uint64{"with an erasure tag": 9, "of a barred member": 0} {
		t.Run(name, func(t *testing.T) {
			disk := writeKeyedChain(t, 0)
			chain := testnetwork.Must(Open(getOptions(disk.FS())))
			const sequence = 700
			staleSlot := testnetwork.Must(chain.blocks.Get(sequence))
			staleLog := testnetwork.Must(durable.ReadFile(disk.FS(), "own/log"))
			erase := func(sequence uint64) error {
				applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{sequence}, TagSequence: tagSequence})
				return (&Loader{chain: chain}).writeCheckpoint()
			}
			requireNoError(t, erase(sequence))
			slot := decodeBlockSlot(staleSlot)
			chain.log.Restore(slot.contentOffset, staleLog[slot.contentOffset:][:slot.contentBytes])
			requireNoError(t, errors.Join((&Loader{chain: chain}).writeCheckpoint(), chain.blocks.Write(sequence, staleSlot)))
			disk.Kill()

			if len(checkReadOnly(t, disk).Problems) == 0 {
				t.Error("the check reports no problem")
			}
			chain = testnetwork.Must(Open(getOptions(disk.FS())))
			_, readErr := chain.ReadContent(sequence, true)
			_, listErr := chain.ListRecords(RecordFilter{FirstSequence: sequence, IncludesContent: true})
			_, repairErr := chain.ReadForRepair(Damage{Sequence: sequence})
			for operation, err := range map[string]error{
				"read": readErr, "list": listErr, "repair": repairErr,
				"backup": chain.TakeSnapshot().WriteFiles(func(string, int64) (io.Writer, error) { return io.Discard, nil }),
				"scrub":  chain.NewScrub().PrepareStep()(),
			} {
				if !errors.Is(err, slotfile.ErrCorrupt) {
					t.Errorf("%s has error %v, expected %v", operation, err, slotfile.ErrCorrupt)
				}
			}
		})
	}
}

func TestLaterErasureDoesNotHideARevertedSlot(t *testing.T) {
	chain := testnetwork.Must(Open(getOptions(writeKeyedChain(t, 0).FS())))
	staleSlot := testnetwork.Must(chain.blocks.Get(700))
	applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{700}})
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{701}})
	requireNoError(t, chain.blocks.Write(700, staleSlot))
	if err := (&Loader{chain: chain}).writeCheckpoint(); !errors.Is(err, slotfile.ErrCorrupt) {
		t.Fatalf("the checkpoint has error %v, expected %v", err, slotfile.ErrCorrupt)
	}
}

func TestScrubAndCheckFindTheContentOfAnItemWithoutABlock(t *testing.T) {
	disk := writeKeyedChain(t, 0)
	chain := testnetwork.Must(Open(getOptions(disk.FS())))
	var items []Item
	var contents [][]byte
	for _, sequence := range []uint64{7, 2000, 8, 2001, 9} { // 7, 8 and 9 are retries.
		item, content := NewRecordItem(testMember.ID, newRecord(sequence))
		item.Key = getKey(sequence)
		items, contents = append(items, item), append(contents, content)
	}
	applyItems(t, chain, slices.Concat(contents...), items...)
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	runScrub := func() (regions []raftlog.Extent) {
		for scrub := chain.NewScrub(); !scrub.IsComplete; {
			requireNoError(t, scrub.PrepareStep()())
			regions = append(regions, scrub.IncompleteErasures...)
		}
		return regions
	}
	if regions, report := runScrub(), checkReadOnly(t, disk); len(regions)+len(report.Problems) > 0 {
		t.Fatalf("an intact chain has incomplete erasures %v and problems %q", regions, report.Problems)
	}
	expected := chain.log.ListErasedRegions()
	for index, region := range expected {
		chain.log.Restore(region.Offset, contents[2*index])
	}
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	if regions := runScrub(); len(expected) != 3 || !slices.Equal(regions, expected) {
		t.Errorf("the scrub finds %v, expected the three regions %v", regions, expected)
	}
	if report := checkReadOnly(t, disk); len(report.Problems) != 3 {
		t.Errorf("the check reports %q, expected three problems", report.Problems)
	}
}

func TestEntryIndexHoldsNoSlotThatALeaderCanReplace(t *testing.T) {
	disk := writeKeyedChain(t, 0)
	chain := testnetwork.Must(Open(getOptions(disk.FS())))
	applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{7}})
	index := chain.AppliedIndex() + 1
	requireNoError(t, chain.log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: &index}}))
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	staleIndex := testnetwork.Must(durable.ReadFile(disk.FS(), "own/log.index"))
	applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{8}}) // It replaces the entry.
	applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{9}})
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	const slotBytes = 32
	staleSlot := make([]byte, slotBytes)
	copy(staleSlot, staleIndex[min(int(index)*slotBytes, len(staleIndex)):])
	file := testnetwork.Must(disk.FS().OpenReadWrite("own/log.index"))
	testnetwork.Must(file.WriteAt(staleSlot, int64(index)*slotBytes))
	if err := chain.NewScrub().PrepareStep()(); !errors.Is(err, slotfile.ErrCorrupt) {
		t.Fatalf("the scrub of a reverted slot has error %v, expected %v", err, slotfile.ErrCorrupt)
	}
}

// deviceFS gives each read-only handle the files of device, as if the writer's handle were served from the page cache.
type deviceFS struct {
	vfs.FS
	device vfs.FS
}

func (f *deviceFS) Open(name string) (vfs.File, error) { return f.device.Open(name) }

func TestScrubFindsARevertedSectorBelowThePageCache(t *testing.T) {
	disk, device := writeKeyedChain(t, 0), simdisk.New(0)
	device.Restore(disk.TakeSnapshot())
	fileSystem := &deviceFS{FS: disk.FS(), device: disk.FS()}
	chain := testnetwork.Must(Open(getOptions(fileSystem)))
	applyItems(t, chain, nil, Item{Kind: ItemErasure, ErasedSequences: []uint64{700}})
	requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	fileSystem.device = device.FS()
	var regions []raftlog.Extent
	for scrub := chain.NewScrub(); !scrub.IsComplete; {
		requireNoError(t, scrub.PrepareStep()())
		regions = append(regions, scrub.IncompleteErasures...)
	}
	if expected := chain.log.ListErasedRegions(); len(regions) != 1 || !slices.Contains(expected, regions[0]) {
		t.Errorf("the scrub finds %v, expected one of %v", regions, expected)
	}
}
