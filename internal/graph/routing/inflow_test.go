package routing

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

func TestOnePeerSuspendsSubscriptionsOnlyByDeliveringABacklog(t *testing.T) {
	const longChain, shortChain = 2, 3
	for name, test := range map[string]struct {
		creator, blocksPerSecond int
		longLead                 uint64
		shortChainCount          int
		expected                 bool
	}{
		"a backlog":       {shortChain, 200_000, 1e6, 5, true},
		"the mesh's rate": {shortChain, 45_000, 1e6, 5, false},
		"a short backlog": {shortChain, 200_000, 1, 3, false},
		"one long chain":  {longChain, 200_000, 1e6, 5, false},
		// A flood's packs count as a short chain's while they are ahead of their source's advertisement.
		"a flood": {shortChain, 200_000, 1e6, 1, false},
	} {
		f := newFixture(t)
		others := []block.MemberID{{3}}
		entries := []wire.ProgressEntry{{Creator: longChain, Increase: test.longLead}}
		for i := range test.shortChainCount {
			others = append(others, block.MemberID{byte(4 + i)})
			entries = append(entries, wire.ProgressEntry{Creator: shortChain + i, Increase: MaxLiveGapPerCreator})
		}
		f.AddCreators(others)
		f.addPeer("parent", 30)
		source := f.addPeer("source", 60)
		f.receive("source", &wire.Members{IDs: others})
		f.receive("source", &wire.Progress{Entries: entries})
		for range 10 {
			f.RecordPackedBlocks(source.Neighbor, test.creator, test.blocksPerSecond/10, f.now)
			f.SelectParents(f.now)
			f.now = f.now.Add(100 * time.Millisecond)
		}
		if f.IsLiveSuspended() != test.expected {
			t.Errorf("IsLiveSuspended is %t after packs with %s, expected %t", !test.expected, name, test.expected)
		}
		f.now = f.now.Add(time.Second)
		f.SelectParents(f.now)
		f.expectSubscriptions("parent")
	}
}

func TestRepairsWaitOnlyWhilePacksOutpaceTheMesh(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 30)
	other := f.addPeer("other", 60)
	f.advertise("other", 10)
	f.RecordPackedBlocks(other.Neighbor, creatorIndex, MaxLiveGap, f.now)
	f.advance(liveGapPeriod / 2)
	f.expectSubscriptions("parent")
	f.advance(liveGapPeriod / 2)
	if f.RepairCount == 0 {
		t.Error("RepairCount is 0 after the packs have ended")
	}
}
