package simulator

import (
	"fmt"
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

func TestOneFailedReadHealsAWholeSegment(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3, SegmentBytes: 256 << 10})
	node := s.Organizations[0].Nodes[0]
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 10})
	isSealed := func() bool {
		_, err := node.Disk.FS().Stat(path.Join(datadir.Graph, "00000001.index"))
		return err == nil
	}
	if !s.Clock.RunUntil(5*time.Minute, isSealed) {
		t.Fatal("the first segment is not sealed")
	}
	stopLoad()
	s.WaitForSync()
	node.exposure.IsDiskCorrupt = true
	node.Disk.ZeroRange(path.Join(datadir.Graph, "00000001.log"), 4<<10, 200<<10)
	if _, _, isReadable := node.measureStoredBytes(); isReadable {
		t.Fatal("the zeroed log is readable")
	}
	s.Clock.RunFor(time.Second)
	if _, _, isReadable := node.measureStoredBytes(); !isReadable {
		t.Fatal("the log is not readable 1 s after the failed read")
	}
	s.CheckFinalState()
}

// The repair takes one segment at a time, so this test fails. testdata/known-issues runs it.
func TestManyDamagedSegmentsAreRepairedInTimeOnASlowDisk(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	s := startScenario(t, Config{OrganizationCount: 2, SegmentBytes: 2 << 10, MaxJobDelay: 100 * time.Millisecond})
	stopLoad := s.StartLoad(Load{BatchesPerSecond: 30, MaxPayloadBytes: 100})
	s.Clock.RunFor(time.Minute)
	stopLoad()
	s.WaitForSync()
	node := s.Organizations[0].Nodes[0]
	node.Kill()
	node.exposure.IsDiskCorrupt = true
	for number := range 32 {
		node.Disk.DeleteFile(path.Join(datadir.Graph, fmt.Sprintf("%08d.log", number+1)))
	}
	node.Start()
	s.WaitUntilReady()
}
