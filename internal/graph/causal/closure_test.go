package causal

import (
	"runtime"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// makeBacklog returns roundCount ranges of each of 16 creators. Each points to the one before, the first to root.
func makeBacklog(root block.ID, roundCount int) (backlog []*block.HashedRange) {
	var chains []*testnetwork.Chain
	for _, member := range testNetwork.Members[4:] {
		chains = append(chains, member.NewChain())
	}
	for range roundCount {
		for _, chain := range chains {
			backlog = append(backlog, chain.Extend(1, root))
			root = chain.Head()
		}
	}
	return backlog
}

func countAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// A search allocates for each entry that it visits, so the allocated bytes count its work.
func TestWorkIsLinearInABacklogThatLacksItsRoot(t *testing.T) {
	countBytesPerRange := func(roundCount int) uint64 {
		f := newFixture(t, 64<<10)
		root := f.chains[0].Extend(1)
		backlog := makeBacklog(root.LastID(), roundCount)
		for _, signed := range backlog {
			f.Add(&Entry{Range: signed})
		}
		// Live ranges point to the end of the backlog, and each arrival causes a drain.
		var live []*block.HashedRange
		for range roundCount {
			live = append(live, f.chains[1].Extend(1, backlog[len(backlog)-1].LastID()))
		}
		byteCount := countAllocatedBytes(func() {
			for _, signed := range live {
				f.offer(signed)
			}
		})
		if sizes := f.offer(root); f.PendingBytes() != 0 || slices.Max(sizes) != 1 {
			t.Errorf("%d bytes stay pending and the largest group has %d ranges, expected 0 and 1",
				f.PendingBytes(), slices.Max(sizes))
		}
		return byteCount / uint64(len(live))
	}
	if small, large := countBytesPerRange(8), countBytesPerRange(80); large > 2*small {
		t.Errorf("an arrival allocates %d bytes, and %d behind a backlog ten times as long", small, large)
	}
}

func TestEvictionDissolvesTheGroupOfTheEvictedCreator(t *testing.T) {
	f := newFixture(t, 1<<20)
	first, second, root := f.chains[0], f.chains[1], f.chains[2].Extend(1)
	first.Append(second.Append(first.Append()))
	first.Append(root.LastID())
	evicted := first.Publish()
	f.offer(evicted)
	f.offer(second.Publish())
	f.makeRoom(MaxPendingBytes-f.PendingBytes()+1, 0)
	if sizes := f.offer(root); !slices.Equal(sizes, []int{1}) {
		t.Errorf("committed groups of %v ranges without the evicted one, expected only the root", sizes)
	}
	if sizes := f.offer(evicted); !slices.Equal(sizes, []int{2}) {
		t.Errorf("committed groups of %v ranges, expected one of 2", sizes)
	}
}

func TestDrainCommitsABoundedShareOfABacklog(t *testing.T) {
	f := newFixture(t, 1<<20)
	for _, member := range testNetwork.Members[4:10] {
		for chain := member.NewChain(); f.Add(&Entry{Range: chain.Extend(256)}); {
		}
	}
	duplicate, drainCount := f.chains[0].Extend(1), 0
	for isIncomplete := true; isIncomplete; isIncomplete = f.IsDrainIncomplete() {
		before := f.PendingBytes()
		f.offer(duplicate)
		if drainCount++; before-f.PendingBytes() > maxDrainBytes*11/10 {
			t.Errorf("a drain committed %d bytes, expected about %d", before-f.PendingBytes(), maxDrainBytes)
		}
	}
	if f.PendingBytes() != 0 || drainCount != 3 {
		t.Errorf("%d bytes are pending after %d drains, expected 0 after 3", f.PendingBytes(), drainCount)
	}
}
