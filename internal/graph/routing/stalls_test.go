package routing

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

func TestPenaltyFollowsTheShareOfStalls(t *testing.T) {
	const interval = 20 * time.Millisecond
	f := newFixture(t)
	for _, step := range []struct {
		stall               time.Duration
		period, expectedMax int
		expectedMin         int
	}{
		{stall: minStall - 1, period: 1},
		{stall: 60 * time.Millisecond, period: 9, expectedMin: 40, expectedMax: 40},
		{stall: 60 * time.Millisecond, period: 12, expectedMin: 40, expectedMax: 40}, // the hysteresis
		{stall: time.Minute, period: 2000, expectedMax: minStallPenalty},
		{period: 1},
	} {
		for tick := range 2000 {
			if tick%step.period == 0 {
				f.OwnDelay.RecordTick(interval+step.stall, interval)
			} else {
				f.OwnDelay.RecordTick(interval, interval)
			}
		}
		if penalty := f.OwnDelay.getPenalty(); penalty < step.expectedMin || penalty > step.expectedMax {
			t.Errorf("a stall of %v in %d ticks gives the penalty %d, expected %d to %d",
				step.stall, step.period, penalty, step.expectedMin, step.expectedMax)
		}
	}
}

func TestStarvedNodeTakesPacksUntilItsLagAndSustainedDelayAreShort(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 30)
	f.addPeer("standby", 90).isStandby = true
	runWithDelay := func(delay, duration time.Duration) {
		for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(100 * time.Millisecond) {
			f.OwnDelay.Set(delay, false)
			f.SelectParents(f.now)
		}
	}
	const slowDelay = starvedDelay / 4 * time.Millisecond
	f.AddCreators([]block.MemberID{{3}})
	f.receive("parent", &wire.Members{IDs: []block.MemberID{{3}}})
	f.receive("parent", &wire.Progress{Entries: []wire.ProgressEntry{{Creator: 2, Increase: 1e6}}}) // a flood
	f.advertise("parent", MaxLiveGap/3+1)
	runWithDelay(slowDelay, time.Second)
	f.expectSubscriptions("parent")
	runWithDelay(starvedDelay*time.Millisecond, time.Second)
	f.expectSubscriptions()
	f.OwnDelay.SetTransient(true)
	runWithDelay(slowDelay, 2*starvationRetention)
	f.expectSubscriptions()
	f.SetProgress(creatorIndex, 10, 10)
	f.OwnDelay.SetTransient(false)
	runWithDelay(slowDelay, 2*starvationRetention)
	f.expectSubscriptions()
	f.OwnDelay.SetTransient(true)
	runWithDelay(slowDelay, 2*starvationRetention)
	f.expectSubscriptions("parent")
}

func TestSlowNodeToleratesTheLeadThatItsQueuesExplain(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{0: true, 100 * time.Millisecond: false} {
		f := newFixture(t)
		others := []block.MemberID{{3}, {4}, {5}}
		f.AddCreators(others)
		f.addPeer("parent", 30)
		f.receive("parent", &wire.Members{IDs: others})
		f.OwnDelay.Set(delay, false)
		for creator := 2; creator < f.CreatorCount(); creator++ {
			f.receive("parent", &wire.Progress{Entries: []wire.ProgressEntry{{Creator: creator, Increase: MaxLiveGap * 2 / 5}}})
		}
		if f.SelectParents(f.now); f.Backlog.IsLiveSuspended() != expected {
			t.Errorf("with a delay of %v, IsLiveSuspended is %t, expected %t", delay, !expected, expected)
		}
	}
}

func TestRetractedRangeIsForwardedAgain(t *testing.T) {
	f := newFixture(t)
	parent := f.addPeer("parent", 30)
	f.deliver("parent", 10)
	sibling := f.addNeighbor("sibling", network.Peer{Member: selfID, NodeIndex: 1}, wire.Unreachable)
	f.receive("sibling", &wire.Subscribe{Creator: creatorIndex, After: 10})
	signed := &block.Range{First: 11, Count: 10}
	parent.ForwardUnverified(creatorIndex, signed)
	if f.Forward(creatorIndex, signed); len(sibling.sentLasts) != 1 {
		t.Fatalf("the sibling got %d copies of a verified range, expected 1", len(sibling.sentLasts))
	}
	parent.Retract(creatorIndex)
	if f.Forward(creatorIndex, signed); len(sibling.sentLasts) != 2 {
		t.Error("the sibling did not get the range that replaces a forgery")
	}
}

func TestBacklogOfManyCreatorsIsNoFlood(t *testing.T) {
	table := NewTable(network.Peer{Member: selfID}, true)
	for index := range 2 * floodShareDivisor {
		table.AddCreators([]block.MemberID{{byte(index)}})
		table.RecordCommit(index, 2*floodBlockCount)
		if actual, expected := table.Backlog.HasFlood(), index+1 < floodShareDivisor; actual != expected {
			t.Errorf("HasFlood is %t with %d equal creators, expected %t", actual, index+1, expected)
		}
	}
}

func TestSlowNodeTakesOneCopy(t *testing.T) {
	f := newFixture(t)
	f.isEntryRedundant = true
	f.addNeighbor("first", network.Peer{Member: selfID, NodeIndex: 1}, 30)
	f.addNeighbor("second", network.Peer{Member: selfID, NodeIndex: 2}, 60)
	f.expectSubscriptions("first", "second")
	f.OwnDelay.Set(singleCopyDelay*time.Millisecond, false)
	f.OwnDelay.SetTransient(true)
	f.SelectParents(f.now)
	f.expectSubscriptions("first", "second")
	f.OwnDelay.SetTransient(false)
	f.SelectParents(f.now)
	f.expectSubscriptions("first")
}
