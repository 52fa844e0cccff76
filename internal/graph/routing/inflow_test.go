package routing

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

func TestOnePeerSuspendsSubscriptionsOnlyByDeliveringABacklog(t *testing.T) {
	const firstCreator, creatorCount = 2, 50
	for name, test := range map[string]struct {
		deliveredCreatorCount, blocksPerSecond int
		leadPerCreator                         uint64
		expected                               bool
	}{
		"a backlog":                        {creatorCount, 200_000, MaxLiveGapPerCreator, true},
		"the mesh's rate":                  {creatorCount, 45_000, MaxLiveGapPerCreator, false},
		"a short backlog":                  {creatorCount, 200_000, 1000, false},
		"long chains":                      {creatorCount, 200_000, 1e6, false},
		"a flood and false advertisements": {1, 900_000, MaxLiveGapPerCreator, false},
	} {
		f := newFixture(t)
		var others []block.MemberID
		var entries []wire.ProgressEntry
		for i := range creatorCount {
			others = append(others, block.MemberID{byte(3 + i)})
			entries = append(entries, wire.ProgressEntry{Creator: firstCreator + i, Increase: test.leadPerCreator})
		}
		f.AddCreators(others)
		f.addPeer("parent", 30)
		source := f.addPeer("source", 60)
		f.receive("source", &wire.Members{IDs: others})
		f.receive("source", &wire.Progress{Entries: entries})
		for range 10 {
			for i := range test.deliveredCreatorCount {
				f.Backlog.RecordPackedBlocks(
					source.Neighbor,
					firstCreator+i,
					test.blocksPerSecond/10/test.deliveredCreatorCount,
					f.now,
				)
			}
			f.SelectParents(f.now)
			f.now = f.now.Add(100 * time.Millisecond)
		}
		if f.Backlog.IsLiveSuspended() != test.expected {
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
	for i := range inflowSharesPerGap {
		f.AddCreators([]block.MemberID{{byte(3 + i)}})
		f.Backlog.RecordPackedBlocks(other.Neighbor, f.CreatorCount()-1, MaxLiveGap/inflowSharesPerGap, f.now)
	}
	f.advance(liveGapPeriod / 2)
	f.expectSubscriptions("parent")
	f.advance(liveGapPeriod / 2)
	if f.RepairCount == 0 {
		t.Error("RepairCount is 0 after the packs have ended")
	}
}

func TestOwnChainIsRepairedAsSoonAsTheLastFetchHasEnded(t *testing.T) {
	f := newFixture(t)
	leader := f.addNeighbor("leader", network.Peer{Member: selfID, NodeIndex: 1}, 0)
	f.receive("leader", &wire.Progress{Entries: []wire.ProgressEntry{{Creator: 0, Increase: 10}}})
	for i := range inflowSharesPerGap {
		f.AddCreators([]block.MemberID{{byte(3 + i)}})
		f.Backlog.RecordPackedBlocks(leader.Neighbor, f.CreatorCount()-1, MaxLiveGap/inflowSharesPerGap, f.now)
	}
	f.Backlog.resumeSubscriptions(f.now)
	if f.advance(gapCheckInterval); f.RepairCount != 1 {
		t.Errorf("RepairCount is %d at the first check, expected 1", f.RepairCount)
	}
}
