package ownchain

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var (
	testNetwork = testnetwork.New(1, 1)
	testMember  = testNetwork.Members[0]
	testEpoch   = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func getOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "own", NetworkID: testNetwork.ID, Member: testMember.ID}
}

// newRecord returns the record of a sequence: one per second, of kind "rare" at each 20,000th.
func newRecord(sequence uint64) *block.Record {
	metadata := block.Metadata{Kind: "common", RecordedAt: testEpoch.Add(time.Duration(sequence) * time.Second)}
	if sequence%20_000 == 0 {
		metadata.Kind = "rare"
	}
	return testnetwork.Must(
		block.NewRecord(rand.NewChaCha8([32]byte{byte(sequence)}), metadata, nil, fmt.Appendf(nil, "payload %d.", sequence)),
	)
}

// loadChain loads count records, of which block 2 is erased.
func loadChain(t testing.TB, options Options, count uint64) block.ID {
	loader := testnetwork.Must(NewLoader(options.FS, options.Directory, options.NetworkID, options.Member))
	head := block.ID{Hash: testNetwork.ID}
	for sequence := uint64(1); sequence <= count; sequence++ {
		record := newRecord(sequence)
		header := block.Header{
			Creator:      testMember.ID,
			Sequence:     sequence,
			PreviousHash: head.Hash,
			Commitment:   record.Commitment(testMember.ID),
		}
		if sequence == 1 {
			header.Credential = &testMember.Credential
		}
		requireNoError(t, loader.Add(&header, record, sequence == 2))
		head = header.ID()
	}
	requireNoError(t, loader.Close())
	return head
}

func TestLoadedChainOpensAndListsWithoutScanning(t *testing.T) {
	disk := simdisk.New(1)
	head := loadChain(t, getOptions(disk.FS()), 60_500)
	disk.DropUnsynced()
	chain := testnetwork.Must(Open(getOptions(disk.FS())))
	if chain.Head() != head || disk.GetReadBytes() > 1<<20 {
		t.Fatalf("head is %s after reading %d bytes, expected %s and at most 1 MiB", chain.Head(), disk.GetReadBytes(), head)
	}
	for _, test := range []struct {
		filter   RecordFilter
		expected []uint64
	}{
		{RecordFilter{Kind: "rare", Limit: 2}, []uint64{20_000, 40_000, 60_000}},
		{RecordFilter{Kind: "rare", LastSequence: 39_999}, []uint64{20_000}},
		{RecordFilter{Kind: "absent"}, nil},
		{RecordFilter{IdempotencyKey: "unused"}, nil},
		{
			RecordFilter{RecordedFrom: testEpoch.Add(1024 * time.Second), RecordedBefore: testEpoch.Add(1026 * time.Second)},
			[]uint64{1024, 1025},
		},
		{RecordFilter{RecordedFrom: testEpoch.Add(60_499*time.Second + time.Millisecond)}, []uint64{60_500}},
	} {
		var sequences []uint64
		readBytes := disk.GetReadBytes()
		for filter, hasMore := test.filter, true; hasMore; {
			page := testnetwork.Must(chain.ListRecords(filter))
			for _, content := range page.Records {
				sequences = append(sequences, content.ID.Sequence)
			}
			filter.FirstSequence, hasMore = page.NextSequence, page.HasMore
		}
		readBytes = disk.GetReadBytes() - readBytes
		if !slices.Equal(sequences, test.expected) || readBytes > 300<<10 {
			t.Errorf(
				"filter %+v selects %v and reads %d bytes, expected %v and at most 300 KiB",
				test.filter,
				sequences,
				readBytes,
				test.expected,
			)
		}
	}
	erased, kept := testnetwork.Must(chain.ReadContent(2, true)), testnetwork.Must(chain.ReadContent(3, true))
	if erased.State != ContentErased || len(disk.FindBytes([]byte("payload 2."))) > 0 ||
		string(kept.Record.Payload.Content) != "payload 3." {
		t.Fatalf("blocks 2 and 3 are %+v and %+v, expected erased and available", erased, kept)
	}
	report := testnetwork.Must(Check(getOptions(disk.FS()), nil))
	if report.RecordCount != 60_499 || report.ErasedCount != 1 || len(report.Problems) > 0 {
		t.Fatalf("check reports %+v", report)
	}
}

func TestLoaderRefusesBrokenChain(t *testing.T) {
	loader := testnetwork.Must(NewLoader(simdisk.New(0).FS(), "own", testNetwork.ID, testMember.ID))
	requireNoError(
		t,
		loader.Add(
			&block.Header{Creator: testMember.ID, Sequence: 2, Empty: true, Credential: &testMember.Credential},
			nil,
			false,
		),
	)
	if loader.Close() == nil {
		t.Fatal("a chain that starts at block 2 was loaded")
	}
}

func getKey(sequence uint64) KeyDigest { return HashKey(fmt.Sprint(sequence)) }

// appendKeyedRecords logs and applies one entry with the records from first to last.
func appendKeyedRecords(t *testing.T, chain *Chain, first, last uint64) {
	var proposal Proposal
	for sequence := first; sequence <= last; sequence++ {
		item, content := NewRecordItem(testMember.ID, newRecord(sequence))
		item.Key = getKey(sequence)
		if sequence == 1 {
			item.Header.Credential = &testMember.Credential
		}
		proposal.Items, proposal.Contents = append(proposal.Items, item.Encode()), append(proposal.Contents, content)
	}
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(chain.AppliedIndex() + 1), Data: EncodeEntry(&proposal)}
	requireNoError(t, chain.log.Append([]*raftpb.Entry{entry}))
	requireNoError(t, chain.Apply(entry, func(Outcome) {}))
	requireNoError(t, (&Loader{chain: chain}).writeLog())
}

func TestKeysSurviveInterruptedCheckpoints(t *testing.T) {
	disk := simdisk.New(1)
	chain := testnetwork.Must(Open(getOptions(disk.FS())))
	const batchSize, batchCount = 4500, 8 // The keys reach the third hash table.
	for batch := range uint64(batchCount) {
		appendKeyedRecords(t, chain, batch*batchSize+1, (batch+1)*batchSize)
		expectedHead, checkpoint := chain.Head(), chain.BeginCheckpoint()
		for _, flush := range append(checkpoint.flushes, checkpoint.keyFlush.run)[:batch%5] {
			requireNoError(t, flush())
		}
		disk.PowerLoss()
		chain = testnetwork.Must(Open(getOptions(disk.FS())))
		entry, _, err := chain.log.ReadEntry(batch + 1)
		requireNoError(t, err)
		requireNoError(t, chain.Apply(entry, func(Outcome) {}))
		if chain.Head() != expectedHead {
			t.Fatalf("replay of batch %d yields head %s, expected %s", batch, chain.Head(), expectedHead)
		}
		requireNoError(t, (&Loader{chain: chain}).writeCheckpoint())
	}
	for sequence := uint64(1); sequence <= batchSize*batchCount; sequence++ {
		found := testnetwork.Must(chain.FindKey(getKey(sequence)))
		absent := testnetwork.Must(chain.FindKey(getKey(sequence << 32)))
		if found != sequence || absent != 0 {
			t.Fatalf("key %d has sequence %d, and an unused key has %d", sequence, found, absent)
		}
	}
}

func TestMissingIndexIsRebuilt(t *testing.T) {
	for _, name := range []string{blockFileName, summaryFileName, keyFileName, checkpointFileName, "log.index"} {
		options := getOptions(simdisk.New(1).FS())
		loadChain(t, options, 10)
		requireNoError(t, options.removeFile(name))
		if chain := testnetwork.Must(Open(options)); chain.AppliedIndex() != 0 || chain.log.Last().Index != 1 {
			t.Fatalf(
				"without %s the chain has applied %d of %d entries, expected 0 of 1",
				name,
				chain.AppliedIndex(),
				chain.log.Last().Index,
			)
		}
	}
}

func FuzzDecodeEntry(f *testing.F) {
	item, content := NewRecordItem(testMember.ID, newRecord(1))
	item.Key, item.Header.Credential, item.Header.Tags = getKey(1), &testMember.Credential, []block.Tag{{1}}
	item.Header.Pointers, item.ErasedSequences = []block.Pointer{{ID: block.ID{Sequence: 5}}}, []uint64{3}
	f.Add(EncodeEntry(&Proposal{Items: [][]byte{item.Encode()}, Contents: [][]byte{content}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if proposal, err := DecodeProposal(data); err == nil && !bytes.Equal(EncodeEntry(proposal), data) {
			t.Fatalf("proposal %+v encodes differently", proposal)
		}
		command, content, _ := raftlog.SplitData(data)
		_ = visitItems(command, content, func(stored *storedItem) error {
			again, err := DecodeItem(stored.Encode())
			if err != nil || !bytes.Equal(again.Encode(), stored.Encode()) {
				t.Fatalf("item %+v does not survive encoding: %v", stored.Item, err)
			}
			return nil
		})
	})
}

func BenchmarkLoader(b *testing.B) {
	options := getOptions(vfs.Default)
	options.Directory = b.TempDir()
	loadChain(b, options, uint64(b.N))
}

func runScrub(t testing.TB, chain *Chain) (stepCount int) {
	for scrub := chain.NewScrub(); !scrub.IsComplete; stepCount++ {
		requireNoError(t, scrub.PrepareStep()())
		if len(scrub.Damages)+len(scrub.IncompleteErasures) > 0 {
			t.Fatalf("an intact chain has damages %v and incomplete erasures %v", scrub.Damages, scrub.IncompleteErasures)
		}
	}
	return stepCount
}

func TestScrubCoversThousandsOfRecordsPerStep(t *testing.T) {
	options := getOptions(simdisk.New(1).FS())
	loadChain(t, options, 40_000)
	if stepCount := runScrub(t, testnetwork.Must(Open(options))); stepCount > 5 {
		t.Fatalf("40,000 records took %d steps, expected at most 5", stepCount)
	}
}

func BenchmarkScrub(b *testing.B) {
	const recordCount = 200_000
	options := getOptions(vfs.Default)
	options.Directory = b.TempDir()
	loadChain(b, options, recordCount)
	chain := testnetwork.Must(Open(options))
	defer chain.Close()
	for b.Loop() {
		runScrub(b, chain)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}
