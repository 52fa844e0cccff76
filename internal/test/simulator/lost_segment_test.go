package simulator

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/node/datadir"
)

func TestDeletedOldestSegmentsAreFetchedAgainAndDiscardNothing(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2, SegmentBytes: 4 << 10})
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 30, MaxPayloadBytes: 100})
	s.Clock.RunFor(8 * time.Second)
	stopLoad()
	s.WaitForSync()
	node := s.Organizations[0].Nodes[0]
	expected := node.Core().Store.Durable().ListAllHeads()
	node.Kill()
	node.exposure.IsDiskCorrupt = true
	for _, name := range []string{"00000001.log", "00000001.index", "00000002.log", "00000002.index"} {
		if err := node.Disk.FS().Remove(path.Join(datadir.Graph, name)); err != nil {
			t.Fatal(err)
		}
	}
	node.Start()
	store := node.Core().Store
	if heads := store.Durable().ListAllHeads(); !slices.Equal(heads, expected) || len(store.Damage()) != 2 {
		t.Fatalf("heads are %v with damage %v, expected %v and two segments", heads, store.Damage(), expected)
	}
	if !s.Clock.RunUntil(2*time.Second, func() bool { return len(store.Damage()) == 0 }) {
		t.Errorf("segments %v are not repaired after 2 s", store.Damage())
	}
	s.CheckFinalState()
}
