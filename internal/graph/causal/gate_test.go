package causal

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

var testNetwork = testnetwork.New(1, 20)

type fixture struct {
	*Gate
	t      rapid.TB
	store  *blockstore.Store
	chains []*testnetwork.Chain
}

func newFixture(t rapid.TB, maxGroupBytes int) *fixture {
	store := testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: testNetwork.ID}),
	)
	f := &fixture{Gate: NewGate(store.Committed(), maxGroupBytes), t: t, store: store}
	for _, member := range testNetwork.Members[:4] {
		f.chains = append(f.chains, member.NewChain())
	}
	return f
}

// offer adds a range if it extends its chain, drains the gate and returns the
// sizes of the committed groups. It fails if a group is not closed.
func (f *fixture) offer(signed *block.HashedRange) (groupSizes []int) {
	if relation, _, _ := f.Classify(signed); relation == Extends {
		f.Add(&Entry{Range: signed})
	}
	err := f.Drain(func(group []*Entry) error {
		var ranges []*block.HashedRange
		for _, entry := range group {
			ranges = append(ranges, entry.Range)
		}
		err := f.store.Append(ranges, time.Time{})
		for _, committed := range ranges {
			for _, pointer := range committed.Pointers() {
				if isHeld, _ := f.store.Committed().Contains(pointer.ID); !isHeld {
					f.t.Fatalf("%s was committed without %s", committed.LastID(), pointer.ID)
				}
			}
		}
		groupSizes = append(groupSizes, len(group))
		return err
	})
	if err != nil {
		f.t.Fatal(err)
	}
	return groupSizes
}

// drawGraph extends the chains at random, and returns a generator of them.
func (f *fixture) drawGraph(t *rapid.T) *rapid.Generator[*testnetwork.Chain] {
	drawChain := rapid.SampledFrom(f.chains)
	for range 60 {
		chain, other := drawChain.Draw(t, "creator"), drawChain.Draw(t, "target")
		if other == chain || other.Head().Sequence == 0 {
			chain.Append()
		} else {
			chain.Append(other.Head())
		}
	}
	return drawChain
}

func TestPredictedHeadsAreThoseThatCommit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, 1<<20)
		drawChain, tails := f.drawGraph(t), map[*testnetwork.Chain]uint64{}
		for range 4 {
			var arriving []*block.HashedRange
			for range 4 {
				if chain := drawChain.Draw(t, "sender"); tails[chain] < chain.Head().Sequence {
					first := tails[chain] + 1
					tails[chain] = rapid.Uint64Range(first, chain.Head().Sequence).Draw(t, "last")
					arriving = append(arriving, chain.SignRange(first, tails[chain]))
				}
			}
			predicted := f.PredictHeads(arriving)
			for _, signed := range arriving {
				f.offer(signed)
			}
			for _, signed := range arriving {
				head := f.store.Committed().Head(signed.Creator)
				if predicted != nil && head.Sequence != predicted[signed.Creator] {
					t.Fatalf("head is %s, but sequence %d was predicted", head, predicted[signed.Creator])
				}
			}
		}
	})
}

func TestAnyBoundariesInAnyInterleavingCommitEveryBlockAfterItsPredecessors(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, 1<<20)
		drawChain := f.drawGraph(t)
		for range 60 {
			chain := drawChain.Draw(t, "sender")
			if tail, head := f.Tail(chain.Head().Creator).Sequence, chain.Head().Sequence; tail < head {
				f.offer(
					chain.SignRange(rapid.Uint64Range(1, tail+1).Draw(t, "first"), rapid.Uint64Range(tail+1, head).Draw(t, "last")),
				)
			}
		}
		for _, chain := range f.chains {
			if head := chain.Head().Sequence; head > 0 {
				f.offer(chain.SignRange(1, head))
			}
		}
		for _, chain := range f.chains {
			if head := f.store.Committed().Head(chain.Head().Creator); head != chain.Head() {
				t.Fatalf("head is %s, expected %s", head, chain.Head())
			}
		}
		if f.PendingBytes() != 0 {
			t.Fatalf("%d bytes are still pending", f.PendingBytes())
		}
	})
}

func TestRangesThatDependOnEachOtherCommitTogetherWithinTheGroupLimit(t *testing.T) {
	for maxGroupBytes, expectedGroupCount := range map[int]int{1 << 20: 1, 400: 0} {
		f := newFixture(t, maxGroupBytes)
		first, second := f.chains[0], f.chains[1]
		first.Append(second.Append(first.Append()))
		if sizes := f.offer(first.Publish()); len(sizes) != 0 {
			t.Fatalf("committed groups of %v ranges before their dependency", sizes)
		}
		if sizes := f.offer(second.Publish()); len(sizes) != expectedGroupCount || len(sizes) == 1 && sizes[0] != 2 {
			t.Errorf("limit %d: committed groups of %v ranges, expected %d of 2", maxGroupBytes, sizes, expectedGroupCount)
		}
	}
}

func TestPointerToAnotherBranchDoesNotClose(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.offer(f.chains[0].Extend(2))
	if sizes := f.offer(f.chains[1].Extend(1, f.chains[0].Fork(1).Append())); len(sizes) != 0 {
		t.Errorf("committed groups of %v ranges", sizes)
	}
}

func TestClassifyCoversCommittedAndPendingBlocks(t *testing.T) {
	f := newFixture(t, 1<<20)
	chain := f.chains[0]
	f.offer(chain.Extend(5))
	f.offer(chain.Extend(5, f.chains[1].Append())) // stays pending
	chain.Extend(5)
	laterBranch := chain.Fork(7)
	laterBranch.Extend(3)
	for name, test := range map[string]struct {
		signed   *block.HashedRange
		expected Relation
	}{
		"committed":         {chain.SignRange(2, 4), Duplicate},
		"pending":           {chain.SignRange(4, 9), Duplicate},
		"overlapping":       {chain.SignRange(9, 12), Extends},
		"after a gap":       {chain.SignRange(12, 13), Gap},
		"forks committed":   {chain.Fork(2).Extend(1), Conflict},
		"forks pending":     {chain.Fork(7).Extend(1), Conflict},
		"has other parents": {laterBranch.Extend(1), Conflict},
	} {
		if relation, _, err := f.Classify(test.signed); relation != test.expected || err != nil {
			t.Errorf("%s: relation %d, error %v; expected %d", name, relation, err, test.expected)
		}
	}
}

func TestFullPendingSetEvictsTheLargestCreator(t *testing.T) {
	f := newFixture(t, 1<<20)
	missing := block.ID{Creator: block.MemberID{1}, Sequence: 1}
	members := testnetwork.New(2, MaxPendingBytes/MaxPendingBytesPerCreator+2).Members
	for index, member := range members[1:] {
		chain := member.NewChain()
		for f.Add(&Entry{Range: chain.Extend(256, missing)}) {
		}
		if index == 0 && f.PendingBytes() > MaxPendingBytesPerCreator {
			t.Errorf("one creator holds %d bytes", f.PendingBytes())
		}
	}
	if !f.Add(&Entry{Range: members[0].NewChain().Extend(256)}) {
		t.Error("the range of a creator without pending ranges was refused")
	}
	if evicted := f.TakeEvicted(); f.PendingBytes() > MaxPendingBytes || len(evicted) == 0 {
		t.Errorf("the set holds %d bytes after the eviction of %v", f.PendingBytes(), evicted)
	}
}

func TestDeferredGroupDelaysNoOtherCreator(t *testing.T) {
	f := newFixture(t, 1<<20)
	for _, chain := range f.chains {
		chain.AppendHeader(block.Header{})
		f.Add(&Entry{Range: chain.SignRange(1, 1)})
	}
	for round, expectedCount := range []int{len(f.chains) - 1, 1} {
		committedCount := 0
		err := f.Drain(func(group []*Entry) error {
			if round == 0 && group[0].Range.Creator == f.chains[1].Head().Creator {
				return ErrDeferred
			}
			committedCount++
			return nil
		})
		if err != nil || committedCount != expectedCount || f.HasEntryBefore(time.Now()) != (round == 0) {
			t.Errorf("drain %d committed %d groups (%v), expected %d", round, committedCount, err, expectedCount)
		}
	}
}

// Each range repeats 255 pending blocks, and adds one.
func TestOverlappingRangesKeepNoMoreMemoryThanTheGateCounts(t *testing.T) {
	const rangeCount, maxFactor = 1000, 2
	f := newFixture(t, 1<<20)
	chain := f.chains[0]
	f.offer(chain.Extend(256, f.chains[1].Extend(1).LastID()))
	chain.AppendMinimal(rangeCount)
	startBytes := testtool.GetLiveHeapBytes()
	for index := range uint64(rangeCount) {
		f.offer(chain.SignRange(2+index, 257+index))
	}
	keptBytes := testtool.GetLiveHeapBytes() - startBytes
	if f.Tail(chain.Head().Creator) != chain.Head() || keptBytes > maxFactor*f.PendingBytes() {
		t.Errorf("the gate keeps %d bytes and counts %d, expected all ranges in at most %d times the count",
			keptBytes, f.PendingBytes(), maxFactor)
	}
}
