package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/testtool"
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

func TestScrubReadsFasterThanTheLogGrows(t *testing.T) {
	testtool.SkipIfShort(t)
	m := newMesh(t, 2, 1)
	n := m.getNode(0, 0)
	startBytes := n.disk.GetReadBytes()
	// 0.66 MB/s, of which the fixed part of the scrub reads 0.42.
	for range 5 * scrubInterval / (100 * time.Millisecond) {
		for range 8 {
			m.publish(1, 250)
		}
		m.RunFor(100 * time.Millisecond)
	}
	if readBytes, grownBytes := n.disk.GetReadBytes()-startBytes, n.store.CountAppendedBytes(); readBytes < 3*grownBytes/2 {
		t.Errorf("the node has read %d bytes while its log has grown by %d", readBytes, grownBytes)
	}
}
