package pack_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
	"github.com/salvora/blocklace/roster"
)

// drawForkedRanges returns ranges of a few branches of mostly minimal blocks. They often overlap.
func drawForkedRanges(t *rapid.T) (ranges []*block.HashedRange) {
	chains := []*testnetwork.Chain{network.Members[0].NewChain()}
	chains[0].AppendMinimal(60)
	for range 3 {
		parent := rapid.SampledFrom(chains).Draw(t, "parent")
		fork := parent.Fork(rapid.Uint64Range(1, parent.Head().Sequence).Draw(t, "fork sequence"))
		fork.Append()
		fork.AppendMinimal(rapid.IntRange(0, 60).Draw(t, "run length"))
		chains = append(chains, fork)
	}
	for range rapid.IntRange(2, 5).Draw(t, "range count") {
		chain := rapid.SampledFrom(chains).Draw(t, "branch")
		first := rapid.Uint64Range(1, chain.Head().Sequence).Draw(t, "first")
		ranges = append(ranges, chain.SignRange(first, rapid.Uint64Range(first, chain.Head().Sequence).Draw(t, "last")))
	}
	return ranges
}

func TestHashIndexAndPacksTreatSampledRangesAsSetsOfBlocks(t *testing.T) {
	receiver := newNode(t)
	rapid.Check(t, func(t *rapid.T) {
		ranges := drawForkedRanges(t)
		index, holders := pack.NewHashIndex[int](), map[block.ID]int{}
		var accepted []*block.HashedRange
		for number, whole := range ranges {
			isOverlapping := slices.ContainsFunc(
				slices.Collect(whole.KeptIDs()),
				func(id block.ID) bool { return holders[id] > 0 },
			)
			_, err := receiver.verifyPack(encodeRanges(append(slices.Clone(accepted), whole)...))
			if actual := index.Overlaps(whole.SampleHashes()); actual != isOverlapping || (err != nil) != isOverlapping {
				t.Fatalf("range %d overlaps: %t, and its pack has error %v; expected %t", number, actual, err, isOverlapping)
			}
			if isOverlapping {
				continue
			}
			index.Add(whole.SampleHashes(), number+1)
			accepted = append(accepted, whole)
			for id := range whole.KeptIDs() {
				holders[id] = number + 1
			}
		}
		for _, whole := range ranges {
			for _, id := range append(slices.Collect(whole.KeptIDs()), whole.ParentID()) {
				shifted := id
				shifted.Sequence++
				for _, queried := range []block.ID{id, shifted} {
					if holder, _ := index.Find(queried); holder != holders[queried] {
						t.Fatalf("block %s is in range %d, expected %d", queried, holder, holders[queried])
					}
				}
			}
		}
	})
}

// The merged ranges are sampled while they grow, and the pointers into them are derived.
func TestPackOfMinimalBlocksIsStoredWithThePointersIntoIt(t *testing.T) {
	chain, other := network.Members[0].NewChain(), network.Members[1].NewChain()
	sender := newNode(t, chain.Extend(1), other.Extend(1))
	for count := 1; count < 50; count++ {
		last := chain.AppendMinimal(count)
		sender.appendGroup(chain.Publish())
		sender.appendGroup(other.Extend(1, chain.IDAt(last.Sequence-uint64(count/2))))
	}
	receiver := newNode(t, chain.SignRange(1, 70))
	if err := receiver.receiveAhead(sender.buildPacks(nil, network.Roster.Settings(), 1<<20)...); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(receiver.Durable().ListAllHeads(), sender.Durable().ListAllHeads()) {
		t.Error("the frontiers differ after the catch-up")
	}
	receiver.requireValid()

	chain.AppendMinimal(100)
	wrong := chain.IDAt(chain.Head().Sequence - 50)
	wrong.Hash[0] ^= 1
	if err := receiver.receivePack(
		encodeRanges(chain.Publish(), other.Extend(1, wrong)),
	); !errors.Is(
		err,
		pack.ErrNotClosed,
	) {
		t.Errorf("a pointer to another hash gives error %v, expected ErrNotClosed", err)
	}
}

func TestWaitingPackOfMinimalBlocksTakesLittleMemory(t *testing.T) {
	const rangeCount, maxFactor = 200, 8
	// A fork is indexed by hash, and a merged range arrives as a short start with extensions.
	for _, name := range []string{"one chain", "forks", "merged ranges"} {
		chain, sender, receiver := network.Members[0].NewChain(), newNode(t), newNode(t)
		sender.appendGroup(chain.Extend(1))
		var data []byte
		for range rangeCount {
			branch := chain
			if name == "forks" {
				branch = chain.Fork(1)
			}
			start := branch.Extend(1)
			branch.AppendMinimal(254)
			sender.appendGroup(start, branch.Publish())
			data = branch.SignRange(start.First, branch.Head().Sequence).AppendEncoding(data)
		}
		if name == "merged ranges" {
			data = sender.buildPacks(nil, network.Roster.Settings(), 1<<20)[0]
		}
		startBytes := testtool.GetLiveHeapBytes()
		verified := must(receiver.verifyPack(data))
		if keptBytes := testtool.GetLiveHeapBytes() - startBytes; keptBytes > maxFactor*len(data) {
			t.Errorf("%s: %d bytes keep %d of memory, expected at most %d times as much", name, len(data), keptBytes, maxFactor)
		}
		runtime.KeepAlive([]any{verified, chain})
	}
}

func TestPackHoldsNoMoreBlocksThanAGroupOfRecords(t *testing.T) {
	const rangeCount, maxGroupBytes, maxBlockCount = 20, 33_000, 1000
	chain, sender, receiver := network.Members[0].NewChain(), newNode(t), newNode(t)
	for range rangeCount {
		chain.AppendMinimal(250)
		sender.appendGroup(chain.Publish())
	}
	packs := sender.buildPacks(nil, roster.Settings{MaxBlocksPerSignature: 256, MaxGroupBytes: maxGroupBytes}, 1<<20)
	for _, data := range packs {
		verified := must(receiver.verifyPack(data))
		if err := receiver.commitPack(verified); err != nil || verified.BlockCount() != maxBlockCount {
			t.Errorf("a pack has %d blocks and error %v, expected %d and none", verified.BlockCount(), err, maxBlockCount)
		}
	}
	if head := receiver.Durable().Head(chain.Head().Creator); head != chain.Head() {
		t.Errorf("the head is %s, expected %s", head, chain.Head())
	}
}
