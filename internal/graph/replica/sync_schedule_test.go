package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

func TestSiblingsSyncInTheSameTicksAsOftenAsTheBusiestDiskAllows(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		minJobDelay, maxJobDelay time.Duration
		expectedTickCount        uint64
	}{
		"idle":      {0, 200 * time.Microsecond, 1},
		"distant":   {500 * time.Microsecond, 100 * time.Microsecond, 1},
		"contended": {0, 3 * time.Millisecond, maxSpeed},
	} {
		m := newMesh(t, 3, 1)
		siblings := m.nodes[network.NodeCount:][:network.NodeCount]
		for _, n := range siblings {
			n.loop.MaxJobDelay, n.pacing.syncLatency = 200*time.Microsecond, syncLatency{}
		}
		siblings[2].loop.MinJobDelay, siblings[2].loop.MaxJobDelay = test.minJobDelay, test.maxJobDelay
		setCPULoad(0.1, m.nodes...)
		m.RunFor(10 * time.Second)
		m.runDenseLoad(time.Second, 0)

		firstNumber, isSynced := siblings[0].ticker.number, map[uint64]bool{}
		for _, n := range siblings {
			onSync := n.syncer.onSync
			n.syncer.onSync = func() {
				isSynced[n.ticker.syncedNumber] = true
				if number := n.ticker.syncedNumber; number%test.expectedTickCount != 0 {
					t.Fatalf("%s: %s syncs in tick %d, expected a multiple of %d", name, n.peer, number, test.expectedTickCount)
				}
				onSync()
			}
		}
		m.runDenseLoad(time.Second, 0)
		expectedCount := int((siblings[0].ticker.number - firstNumber) / test.expectedTickCount)
		if len(isSynced) < expectedCount*3/4 {
			t.Errorf("%s: %d ticks have started an fsync, expected about %d", name, len(isSynced), expectedCount)
		}
	}
}

func TestStallOfTheDiskLengthensFewSyncIntervals(t *testing.T) {
	const usualDuration = 300 * time.Microsecond
	var latency syncLatency
	for _, duration := range []time.Duration{usualDuration, time.Minute, usualDuration} {
		latency.record(duration)
	}
	if interval := latency.getInterval(); interval > fastestInterval {
		t.Errorf("the interval after one stall is %v, expected at most %v", interval, fastestInterval)
	}
}
