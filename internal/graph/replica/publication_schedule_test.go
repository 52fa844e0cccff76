package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/routing"
	"github.com/salvora/blocklace/internal/link/network"
)

func TestPublishIntervalFollowsTheActiveMembersAndTheirRates(t *testing.T) {
	for _, test := range []struct {
		creatorCount, blocksPerSecond int
		isPartitioned                 bool
		intervalMS, holdMS            int64
	}{
		{0, 0, false, 60, 0}, {30, 1000, false, 60, 0}, {225, 1000, false, 60, 0}, {226, 1000, false, 80, 0},
		{300, 150, false, 80, 0}, {300, 5, false, 60, 0}, {1000, 1000, false, 280, 0},
		{1000, 6, false, 140, 120}, {1000, 2, false, 140, 0}, {1000, 8, true, 280, 0},
	} {
		table, now := routing.NewTable(network.Peer{}, true), time.Unix(1e9, 0)
		for index := range test.creatorCount {
			table.AddCreators([]block.MemberID{{1, byte(index), byte(index >> 8)}})
		}
		table.SelectParents(now)
		for index := range test.creatorCount {
			table.RecordCommit(index, uint64(test.blocksPerSecond))
		}
		table.SelectParents(now.Add(time.Second))
		if test.isPartitioned {
			table.SelectParents(now.Add(2 * time.Second))
		}
		var state pacing
		state.initialize(&Options{FlushInterval: DefaultFlushInterval}, now)
		state.update(nil, table, now)
		interval, hold := time.Duration(state.publishInterval.Load()), time.Duration(state.publishHold.Load())
		if interval.Milliseconds() != test.intervalMS || hold.Milliseconds() != test.holdMS {
			t.Errorf("%+v: the interval is %v and the hold %v", test, interval, hold)
		}
	}
}
