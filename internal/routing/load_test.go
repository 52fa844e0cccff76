package routing

import (
	"testing"
	"time"
)

func TestOwnBacklogDefersRepairsForALimitedTime(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 30)
	other := f.addPeer("other", 60)
	f.advertise("other", 10)
	advanceWithBacklog := func(duration time.Duration) {
		for range duration / (backlogMemory / 2) {
			f.RecordBacklog(f.now)
			f.advance(backlogMemory / 2)
		}
	}
	advanceWithBacklog(maxAllowance - backlogMemory)
	if f.expectSubscriptions("parent"); other.IsStalled(f.now) {
		t.Error("the neighbor counts as stalled while the node has unread messages")
	}
	if advanceWithBacklog(2 * backlogMemory); f.RepairCount == 0 {
		t.Error("no repair has started after the allowance and RepairDelay")
	}
	if advanceWithBacklog(stallDelay); !other.IsStalled(f.now) {
		t.Error("the neighbor does not count as stalled after the allowance and stallDelay")
	}
}

func TestLiveGapFollowsTheMedianAdvertisedRate(t *testing.T) {
	f := newFixture(t)
	sequences := map[string]uint64{}
	for _, name := range []string{"a", "b", "c"} {
		f.addPeer(name, 30)
	}
	for _, second := range []struct {
		increases map[string]uint64
		expected  uint64
	}{
		{map[string]uint64{"a": 1e9, "b": 1e9, "c": 1e9}, MaxLiveGap}, // the history
		{map[string]uint64{"a": 45_000, "b": 45_000, "c": 1e9}, MaxLiveGap},
		{map[string]uint64{"a": 200_000, "b": 200_000, "c": 1}, 140_000},
		{map[string]uint64{"a": 1e9, "b": 1e9, "c": 1e9}, maxScaledLiveGap},
		{nil, MaxLiveGap},
	} {
		for name, increase := range second.increases {
			sequences[name] += increase
			f.advertise(name, sequences[name])
		}
		f.now = f.now.Add(loadInterval)
		if f.SelectParents(f.now); f.getLiveGap() != second.expected {
			t.Errorf("live gap is %d after increases of %v, expected %d", f.getLiveGap(), second.increases, second.expected)
		}
	}
}
