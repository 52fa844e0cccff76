package sequencer_test

import (
	"testing"
	"time"
)

func TestScrubEvictsTheLogAtTheStartAndThenAtMostEveryTenMinutes(t *testing.T) {
	c := startCluster(t, 1)
	n := c.nodes[1]
	id := n.appendRecords(3)[1]
	c.clock.RunFor(2 * time.Minute) // The scrub covers what a checkpoint does.
	n.kill()
	n.start()
	previousCount := 0
	expectEviction := func(period string, duration time.Duration, isExpected bool) {
		t.Helper()
		c.clock.RunFor(duration)
		count := n.disk.GetFdCallCount()
		if isEvicted := count > previousCount; isEvicted != isExpected {
			t.Errorf("the log is evicted %s: %t, expected %t", period, isEvicted, isExpected)
		}
		previousCount = count
	}
	expectEviction("at the start", 10*time.Second, true)

	// A repair starts further passes.
	payload := c.acknowledged[id]
	n.disk.ZeroRange(logPath, n.findInLog(payload), len(payload))
	c.checkAcknowledged()
	expectEviction("in the passes after a repair", 9*time.Minute, false)
	if count := n.Status().Counters.Repairs; count != 1 {
		t.Fatalf("the node has made %d repairs, expected 1", count)
	}
	expectEviction("after 10 minutes", 2*time.Minute, true)
}
