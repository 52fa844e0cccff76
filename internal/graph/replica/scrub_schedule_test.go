package replica

import (
	"testing"
	"time"
)

func TestScrubEvictsTheGraphAtTheStartAndThenEveryTenMinutes(t *testing.T) {
	m := newMesh(t, 3, 1)
	n := m.getNode(0, 0)
	m.publish(1, 10)
	m.RunFor(time.Second)
	m.cutPower(n)
	m.start(n)
	expectEviction := func(period string, duration time.Duration, isExpected bool) {
		t.Helper()
		fdCallCount, readBytes := n.disk.GetFdCallCount(), n.disk.GetReadBytes()
		m.RunFor(duration)
		if n.disk.GetReadBytes() == readBytes {
			t.Errorf("the scrub reads nothing %s", period)
		}
		if isEvicted := n.disk.GetFdCallCount() > fdCallCount; isEvicted != isExpected {
			t.Errorf("the graph is evicted %s: %t, expected %t", period, isEvicted, isExpected)
		}
	}
	expectEviction("at the start", 30*time.Second, true)
	expectEviction("in the following passes", 9*time.Minute, false)
	expectEviction("after 10 minutes", time.Minute, true)
}
