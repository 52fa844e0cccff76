package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/wire"
)

func TestAnchorIsAbsentOnlyIfBothSiblingsSaySo(t *testing.T) {
	m := newMesh(t, 3, 1)
	m.runLoad(2*time.Second, 0, 1, 2)
	m.expectConvergence(5 * time.Second)
	view := m.getNode(0, 1).store.Durable()
	_, end := view.GetFrontierAndEnd()
	checksum, err := view.GetAnchor(end)
	if err != nil {
		t.Fatal(err)
	}
	expectAbsent := func(anchor wire.Anchor, expected bool) {
		t.Helper()
		var results []bool
		m.getNode(0, 0).AskSiblings([]wire.Anchor{anchor}, func(isAbsent bool) { results = append(results, isAbsent) })
		if m.RunFor(2 * quorum.AnchorQueryTimeout); len(results) != 1 || results[0] != expected {
			t.Errorf("results for %+v are %v, expected one that is %v", anchor, results, expected)
		}
	}
	other := wire.Anchor{Position: uint64(end), Checksum: uint64(checksum ^ 1)}
	expectAbsent(wire.Anchor{Position: uint64(end), Checksum: uint64(checksum)}, false)
	expectAbsent(other, true)
	m.cutPower(m.getNode(0, 2))
	expectAbsent(other, false)
}
