package archive_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var network = testnetwork.New(1, 3)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

// startSegment returns a builder with one group per range.
func startSegment(
	reader archive.Reader,
	upload archive.Upload,
	ranges ...*block.HashedRange,
) (*archive.Builder, error) {
	builder, err := reader.NewBuilder(upload)
	for i := 0; i < len(ranges) && err == nil; i++ {
		err = builder.AddGroup(
			[]archive.Entry{{Range: ranges[i].Range, Times: []archive.TimeRun{{BlockCount: ranges[i].Count}}}},
		)
	}
	return builder, err
}

func buildSegment(a *testgraph.Archive, serial uint32, ranges ...*block.HashedRange) *archive.Segment {
	upload := archive.Upload{Serial: serial, ID: a.NewUploadID()}
	return must(must(startSegment(a.Open().NewReader(a.Checkpoint), upload, ranges...)).Finish())
}

func TestCatalogFindsEachSegmentAtEveryHeight(t *testing.T) {
	const segmentCount = 64*64 + 2
	a, chain := testgraph.NewArchive(network.Roster), network.Members[0].NewChain()
	handle, creator := a.Open(), network.Members[0].ID
	chain.AppendMinimal(2 * segmentCount)
	writeSegment := func(serial uint32, finish func(*archive.Builder) (*archive.Segment, error)) {
		upload, signed := archive.Upload{
			Serial: serial,
			ID:     a.NewUploadID(),
		}, chain.SignRange(
			uint64(2*serial-1),
			uint64(2*serial),
		)
		segment := must(finish(must(startSegment(handle.NewReader(a.Checkpoint), upload, signed))))
		if serial%64 <= 1 {
			a.Commit(segment)
		}
		a.Checkpoint = must(segment.Checkpoint, segment.Store())
	}
	checkCatalog := func(expectedCount, maxGetCount int) {
		t.Helper()
		reader := a.Open().NewReader(must(archive.DecodeCheckpoint(a.Checkpoint.Encode())))
		state := must(reader.LoadState(uint32(expectedCount)))
		for sequence := uint64(1); sequence <= uint64(2*expectedCount); sequence++ {
			getCount := a.Objects.CountGets()
			if must(reader.ReadHash(state.FindChain(creator), archive.MainBranch, sequence)) != chain.IDAt(sequence).Hash ||
				a.Objects.CountGets() > getCount+maxGetCount {
				t.Fatalf("block %d is wrong, or takes %d requests", sequence, a.Objects.CountGets()-getCount)
			}
		}
		if serial := must(reader.FindMainSerial(creator, uint64(2*expectedCount+1))); int(serial) != expectedCount+1 {
			t.Fatalf("the block after %d segments is in segment %d", expectedCount, serial)
		}
	}
	for serial := range uint32(segmentCount) {
		writeSegment(serial+1, (*archive.Builder).Finish)
	}
	for _, serial := range []uint32{1, 64, 65, 2000, segmentCount} {
		writeSegment(serial, (*archive.Builder).FinishRepair)
	}
	checkCatalog(segmentCount, 4)
	for _, count := range []int{4097, 4096, 65, 64, 1} {
		writeSegment(uint32(count), (*archive.Builder).Finish)
		checkCatalog(count, 4)
	}
}

func TestVerificationRefusesInvalidBlocks(t *testing.T) {
	a := testgraph.NewArchive(network.Roster)
	first, second := network.Members[0].NewChain(), network.Members[1].NewChain()
	a.Commit(buildSegment(a, 1, first.Extend(3), second.Extend(3)))
	forged := *first.Fork(3).Extend(1)
	forged.Signature[0]++
	later := second.Fork(3).Extend(1)
	unstoredFork := second.Fork(1).Extend(1)
	unstoredParent := first.Fork(1)
	unstoredParent.Extend(2)
	for name, ranges := range map[string][]*block.HashedRange{
		"signature":                 {&forged},
		"pointer before its target": {first.Fork(3).Extend(1, later.LastID()), later},
		"pointer to another fork":   {second.Fork(1).Extend(1), first.Fork(3).Extend(1, unstoredFork.LastID())},
		"parent on another fork":    {unstoredParent.Extend(1)},
		"fork of another fork":      {first.Fork(3).Extend(1), unstoredParent.SignRange(4, 4)},
		"foreign creator":           {network.NewApplicant(3).NewChain().Extend(1)},
	} {
		segment := buildSegment(a, 2, ranges...)
		if err := a.Verify(must(segment.Checkpoint, segment.Store())); !errors.Is(err, archive.ErrInvalid) {
			t.Errorf("%s: the verification returns %v, expected ErrInvalid", name, err)
		}
	}
	segment := buildSegment(a, 2, first.Extend(1))
	must(0, segment.Store())
	wrong := segment.Checkpoint
	wrong.RewriteCount++
	if err, wrongErr := a.Verify(
		segment.Checkpoint,
	), a.Verify(
		wrong,
	); err != nil ||
		!errors.Is(wrongErr, archive.ErrInvalid) {
		t.Errorf("the verification returns %v, and %v for a wrong checkpoint", err, wrongErr)
	}
}

func TestVerificationReadsEveryByteOfAnUpload(t *testing.T) {
	a := testgraph.NewArchive(network.Roster)
	segment := buildSegment(a, 1, network.Members[0].NewChain().Extend(3), network.Members[1].NewChain().Extend(3))
	must(0, segment.Store())
	names := a.Objects.ListAll()
	for _, name := range names {
		for _, fraction := range []float64{0, 0.5, 0.9999} {
			a.Objects.FlipBit(name, fraction)
			if err := a.Verify(segment.Checkpoint); !errors.Is(err, archive.ErrDamaged) {
				t.Errorf("the verification returns %v for a flipped bit in %s", err, name)
			}
			a.Objects.FlipBit(name, fraction)
		}
	}
	if must(
		0,
		errors.Join(a.Verify(segment.Checkpoint), segment.Delete()),
	); len(names) != 8 ||
		len(a.Objects.ListAll()) > 0 {
		t.Errorf("the upload has the objects %v, and %v after its deletion", names, a.Objects.ListAll())
	}
}

func TestEitherCopyOfTheMetadataServesAndRestoresTheOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	graph := testgraph.Generate(random, 4, 1, 200)
	for _, suffix := range []string{"a", "b"} {
		a := graph.NewArchive(random)
		for _, name := range a.Objects.ListAll() {
			if strings.HasSuffix(name, suffix) {
				a.Objects.Lose(name)
			}
		}
		listProblems := func() []string {
			return must(a.Open().NewReader(a.Checkpoint).Check(t.Context(), graph.Network.Roster, 2, nil)).Problems
		}
		if problems := listProblems(); len(problems) != int(a.Checkpoint.SegmentCount) {
			t.Errorf("a check finds %q, expected one problem for each of %d segments", problems, a.Checkpoint.SegmentCount)
		}
		for serial := range a.Checkpoint.SegmentCount {
			must(a.Open().NewReader(a.Checkpoint).ScrubMetadata(serial + 1))
		}
		if problems := listProblems(); len(problems) > 0 {
			t.Errorf("a check finds %q after the scrub", problems)
		}
	}
}

func TestPrefetchReadsAFrontierWithOneRequestPerStripe(t *testing.T) {
	a := testgraph.NewArchive(network.Roster)
	var ranges []*block.HashedRange
	var ids []block.ID
	for _, member := range network.Members {
		ranges, ids = append(ranges, member.NewChain().Extend(3)), append(ids, block.ID{Creator: member.ID, Sequence: 2})
	}
	a.Commit(buildSegment(a, 1, ranges...))
	reader := a.Open().NewReader(a.Checkpoint)
	state, getCount := must(reader.LoadState(1)), a.Objects.CountGets()
	must(0, reader.Prefetch(ids, nil))
	for i, id := range ids {
		if must(reader.ReadHash(state.FindChain(id.Creator), archive.MainBranch, 2)) != ranges[i].Hashes[1] {
			t.Errorf("block 2 of %s is wrong", id.Creator)
		}
	}
	if count := a.Objects.CountGets() - getCount; count != 1 {
		t.Errorf("the reads take %d requests, expected 1", count)
	}
}

func TestOnlyARepetitiveReaderReadsAhead(t *testing.T) {
	a := testgraph.NewArchive(network.Roster)
	const rangeCount, rangeBlocks = 40, 100
	chain := network.Members[0].NewChain()
	var ranges []*block.HashedRange
	for range rangeCount {
		for range rangeBlocks {
			chain.AppendHeader(block.Header{Commitment: block.Hash{1}})
		}
		ranges = append(ranges, chain.Publish())
	}
	a.Commit(buildSegment(a, 1, ranges...))
	countRequests := func(isRepetitive bool, getIndex func(step int) int) int {
		reader := a.Open().NewReader(a.Checkpoint)
		reader.IsRepetitive = isRepetitive
		state, getCount := must(reader.LoadState(1)), a.Objects.CountGets()
		for step := range rangeCount * rangeBlocks {
			index := getIndex(step)
			hash := must(reader.ReadHash(state.Chains[0], archive.MainBranch, uint64(index+1)))
			if hash != ranges[index/rangeBlocks].Hashes[index%rangeBlocks] {
				t.Fatalf("block %d is wrong", index+1)
			}
		}
		return a.Objects.CountGets() - getCount
	}
	forward := func(step int) int { return step }
	backward := func(step int) int { return rangeCount*rangeBlocks - 1 - step }
	if count := countRequests(false, forward); count < 8 {
		t.Errorf("an ordinary reader makes %d requests, expected one for each of at least 8 tiles", count)
	}
	if count := countRequests(true, forward); count != 1 {
		t.Errorf("following a branch takes %d requests, expected 1", count)
	}
	if count := countRequests(true, backward); count != 3 {
		t.Errorf("dense lookups take %d requests, expected 3", count)
	}
}

// storeTraffic returns a store with one full segment of 300 creators' ranges. Each range has two tips.
func storeTraffic(
	a *testgraph.Archive,
	consortium *testnetwork.Network,
	rangeBlocks int,
	referenceShare float64,
	tagCount int,
) *blockstore.Store {
	store, random := must(blockstore.Open(a.NewStoreOptions(0))), rand.New(rand.NewPCG(1, 1))
	var chains []*testnetwork.Chain
	for _, member := range consortium.Members {
		chains = append(chains, member.NewChain())
	}
	drawPointer := func(self *testnetwork.Chain, kind block.PointerKind) (pointers []block.Pointer) {
		if other := chains[random.IntN(len(chains))]; other != self && other.Head().Sequence > 0 {
			pointers = append(pointers, block.Pointer{ID: other.Head(), Kind: kind})
		}
		return pointers
	}
	for byteCount, now := 0, time.Unix(1_800_000_000, 0); byteCount < blockstore.DefaultSegmentBytes*11/10; {
		for _, chain := range chains {
			for index := range rangeBlocks {
				header := block.Header{Commitment: block.Hash{1}}
				for range tagCount {
					header.Tags = append(header.Tags, getTag(random.Uint64()))
				}
				if index == 0 {
					header.Pointers = slices.Concat(drawPointer(chain, block.PointerTip), drawPointer(chain, block.PointerTip))
					header.Pointers = slices.CompactFunc(header.Pointers, func(a, b block.Pointer) bool { return a.ID == b.ID })
					slices.SortFunc(header.Pointers, func(a, b block.Pointer) int { return a.ID.Compare(b.ID) })
				} else if random.Float64() < referenceShare {
					header.Pointers = drawPointer(chain, block.PointerReference)
				}
				chain.AppendHeader(header)
			}
			signed := chain.Publish()
			byteCount, now = byteCount+len(signed.Bodies), now.Add(time.Duration(rangeBlocks)*time.Second/45_000)
			must(0, store.Append([]*block.HashedRange{signed}, now))
		}
	}
	must(0, errors.Join(store.Flush(), store.Sync()))
	return store
}

// BenchmarkSegment measures one segment at the leader, at the second node and for a reader, without the store's time.
func BenchmarkSegment(b *testing.B) {
	consortium := testnetwork.New(1, 300)
	for _, traffic := range []struct {
		name           string
		rangeBlocks    int
		referenceShare float64
		tagCount       int
	}{{"peak", 12, 0.1, 0}, {"tagged peak", 12, 0.1, 1}, {"short ranges", 3, 0.1, 0}, {"published alone", 1, 0, 0}} {
		b.Run(traffic.name, func(b *testing.B) {
			a := testgraph.NewArchive(consortium.Roster)
			store := storeTraffic(a, consortium, traffic.rangeBlocks, traffic.referenceShare, traffic.tagCount)
			var segment *archive.Segment
			write := func() {
				writer := must(store.NewArchiveWriter(a.Checkpoint, archive.Upload{Serial: 1}, consortium.Roster.Settings()))
				for segment = nil; segment == nil; {
					segment = must(writer.Advance())
				}
			}
			write()
			must(0, segment.Store())
			state := must(a.Open().NewReader(segment.Checkpoint).LoadState(1))
			measure := func(name string, work func()) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						work()
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(state.CountBlocks()), "ns/block")
					b.ReportMetric(float64(a.Objects.CountBytes())/float64(state.CountBlocks()), "bytes/block")
				})
			}
			measure("write", write)
			measure("verify", func() { must(0, a.Verify(segment.Checkpoint)) })
			measure("read back", func() { must(0, a.Open().NewReader(segment.Checkpoint).ReadBack(1)) })
			b.Run("uncached lookup", func(b *testing.B) {
				for b.Loop() {
					must(a.Open().NewReader(segment.Checkpoint).ReadHash(state.Chains[7], archive.MainBranch, 100))
				}
			})
		})
	}
}
