package simulator

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestSeedsWithArchives(t *testing.T) {
	var runCount, skipCount, deletingRunCount atomic.Int64
	runSeeds(t, max(*seedCount/2, 1), func(t *testing.T, seed uint64) {
		result := RunArchivedSeed(t, seed, getLog())
		skipCount.Add(int64(result.SkipCount))
		if runCount.Add(1); result.FloorSegmentCount > 0 {
			deletingRunCount.Add(1)
		}
	})
	t.Logf("%d nodes have skipped to their archive", skipCount.Load())
	t.Logf("a node has deleted local segments in %d of %d runs", deletingRunCount.Load(), runCount.Load())
	if runCount.Load() >= 10 && 2*deletingRunCount.Load() < runCount.Load() {
		t.Error("expected that in at least half of the runs")
	}
}

// startArchives returns three organizations under load, whose nodes have all deleted their first segments.
func startArchives(t *testing.T) (s *Simulation, stopLoad func()) {
	s = startScenario(t, Config{
		OrganizationCount: 3, Edges: [][2]int{{0, 1}, {1, 2}, {0, 2}}, HasArchives: true, SegmentBytes: 4 << 10,
	})
	var stops []func()
	for _, o := range s.Organizations {
		stops = append(stops, o.StartLoad(Load{BatchesPerSecond: 4, MaxBatchSize: 1}))
	}
	s.Clock.RunFor(20 * time.Second)
	for _, o := range s.Organizations {
		for _, node := range o.Nodes {
			if count := node.CountFloorSegments(); count < 3 {
				t.Fatalf("%v reads %d segments from the archive, expected at least 3", node, count)
			}
		}
	}
	return s, func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (n *Node) getArchiveProblem() string { return n.Core().Replica.Status().Archive.Problem }

func (n *Node) countLocalLogs() (count int) {
	for _, path := range n.Disk.ListFiles() {
		if strings.Contains(path, "graph/") && strings.HasSuffix(path, ".log") {
			count++
		}
	}
	return count
}

func TestStoreOutageRaisesAnAlertAndDelaysOnlyTheDeletion(t *testing.T) {
	t.Parallel()
	s, stopLoad := startArchives(t)
	o := s.Organizations[0]
	o.SetStoreDown(true)
	for range 7 {
		s.Clock.RunFor(10 * time.Second)
		s.WaitForSync()
	}
	for _, node := range o.Nodes {
		if node.getArchiveProblem() == "" || node.countLocalLogs() < 30 {
			t.Errorf("%v has %d logs and reports %q during the outage", node, node.countLocalLogs(), node.getArchiveProblem())
		}
	}
	o.SetStoreDown(false)
	s.Clock.RunFor(2 * time.Minute)
	for _, node := range o.Nodes {
		if node.getArchiveProblem() != "" || node.countLocalLogs() > 15 {
			t.Errorf("%v has %d logs and reports %q after the outage", node, node.countLocalLogs(), node.getArchiveProblem())
		}
	}
	stopLoad()
	s.CheckFinalState()
}

func TestDamagedArchiveIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	s, stopLoad := startArchives(t)
	stopLoad()
	o := s.Organizations[0]
	findObject := func(prefix, suffix string) string {
		names := o.objects.ListAll()
		return names[slices.IndexFunc(names, func(name string) bool {
			return strings.Contains(name, prefix) && strings.HasSuffix(name, suffix)
		})]
	}
	lostCopy := findObject("/00000001-", ".0a")
	o.objects.Lose(lostCopy)
	o.objects.Lose(findObject("/00000002-", ".tiles"))
	o.objects.FlipBit(findObject("/00000003-", ".tiles"), 0.5)
	// A follower's reads find the damage, and the writer repairs it.
	follower := o.Nodes[(o.FindLeader().peer.NodeIndex+1)%3]
	listProblems := func() []string {
		checkpoint, _ := follower.Core().Store.GetFloor()
		report, err := follower.process.archive.NewReader(checkpoint).Check(t.Context(), o.roster, 1, nil)
		s.check(o, err)
		return report.Problems
	}
	if problems := listProblems(); len(problems) != 3 {
		t.Fatalf("a check finds %q, expected three problems", problems)
	}
	s.Clock.RunFor(30 * time.Second)
	if problems := listProblems(); len(problems) > 0 || !slices.Contains(o.objects.ListAll(), lostCopy) {
		t.Fatalf("a check still finds %q", problems)
	}
	reportCount := 0
	s.ObserveSiblingFrame = s.decodeFrames(func(_, _ *Node, message wire.Message) {
		if _, isReport := message.(*wire.ArchiveDamage); isReport {
			reportCount++
		}
	})
	for _, node := range o.Nodes {
		node.process.archive.ReportDamage(1)
	}
	s.Clock.RunFor(10 * time.Second)
	expectAtMost(t, "messages for one read of a damaged segment at each node", reportCount, 4)
	o.PowerOff()
	o.Start()
	s.CheckFinalState()
}

func TestLostArchiveIsWrittenAgainWhileTheBlocksAreLocal(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 1, HasArchives: true, SegmentBytes: 4 << 10, WindowBytes: 1 << 30})
	o := s.Organizations[0]
	stopLoad := o.StartLoad(Load{BatchesPerSecond: 10, MaxBatchSize: 1})
	s.Clock.RunFor(20 * time.Second)
	stopLoad()
	s.Clock.RunFor(5 * time.Second)
	segmentCount := o.Nodes[0].Core().Replica.Status().Archive.SegmentCount
	for _, name := range o.objects.ListAll() {
		o.objects.Lose(name)
	}
	o.PowerOff()
	o.Start()
	if s.Clock.RunFor(time.Minute); segmentCount < 2 || o.Nodes[0].getArchiveProblem() == "" {
		t.Fatalf("no problem is reported after the loss of %d segments", segmentCount)
	}
	s.Clock.RunFor(31 * time.Minute)
	encoding, _ := o.Nodes[0].Core().Sequencer.GetArchiveCheckpoint()
	reader := o.openArchive().NewReader(testnetwork.Must(archive.DecodeCheckpoint(encoding)))
	report := testnetwork.Must(reader.Check(t.Context(), o.roster, 1, nil))
	// A segment has at most 128 blocks.
	if o.Nodes[0].getArchiveProblem() != "" || len(report.Problems) > 0 || report.BlockCount == 0 ||
		report.BlockCount+128 < o.Nodes[0].Core().Store.Durable().Head(o.ID).Sequence {
		t.Errorf("the node reports %q, and a check %+v", o.Nodes[0].getArchiveProblem(), report)
	}
}

// The member has no peer, so the local logs are the last copies of its blocks.
func TestObjectsThatAreLostInsideTheWindowLoseNoBlock(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		infix, suffix  string
		repairDuration time.Duration
	}{
		"all tiles":        {"", ".tiles", 2 * time.Minute},
		"a middle segment": {"/00000002-", "", 32 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, Config{OrganizationCount: 1, HasArchives: true, SegmentBytes: 4 << 10, WindowBytes: 96 << 10})
			o := s.Organizations[0]
			stopLoad := o.StartLoad(Load{BatchesPerSecond: 10, MaxBatchSize: 1})
			s.Clock.RunUntil(time.Minute, func() bool { return o.Nodes[0].Core().Replica.Status().Archive.SegmentCount > 2 })
			if count := o.Nodes[0].CountFloorSegments(); count > 0 {
				t.Fatalf("%d segments are below the floor before the loss, expected 0", count)
			}
			for _, object := range o.objects.ListAll() {
				if strings.Contains(object, scenario.infix) && strings.HasSuffix(object, scenario.suffix) {
					o.objects.Lose(object)
				}
			}
			s.Clock.RunFor(time.Minute)
			stopLoad()
			s.Clock.RunFor(scenario.repairDuration)
			for _, node := range o.Nodes {
				if node.CountFloorSegments() < 4 || node.getArchiveProblem() != "" {
					t.Errorf("%v has %d segments below its floor and the problem %q, expected at least 4 and none",
						node, node.CountFloorSegments(), node.getArchiveProblem())
				}
			}
			o.restartWithoutCaches()
			s.CheckFinalState()
		})
	}
}

func TestNothingIsArchivedBeforeTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	s := startScenario(
		t,
		Config{OrganizationCount: 1, HasArchives: true, SegmentBytes: 4 << 10, StartsAtPreviousVersion: true},
	)
	o := s.Organizations[0]
	stopLoad := o.StartLoad(Load{BatchesPerSecond: 10, MaxBatchSize: 1})
	s.Clock.RunFor(10 * time.Second)
	for _, node := range o.Nodes {
		node.SetVersion(protocol.Current)
	}
	if s.Clock.RunFor(10 * time.Second); len(o.objects.ListAll()) > 0 {
		t.Fatalf("the store has %v before the finalization", o.objects.ListAll())
	}
	s.check(o, o.Nodes[0].finalize())
	if s.Clock.RunFor(10 * time.Second); o.Nodes[0].CountFloorSegments() == 0 {
		t.Error("the earlier log has not drained into the archive")
	}
	stopLoad()
	s.CheckFinalState()
}

// listOldBlocks returns blocks of o that reader has only in its archive, spread over its segments.
func (o *Organization) listOldBlocks(reader *Node) (ids []block.ID) {
	for _, record := range o.records {
		if reader.Core().Store.Durable().IsBelowFloor(o.ID, record.ID.Sequence) {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

// restartWithoutCaches drops the hashes that the organization's nodes have in memory.
func (o *Organization) restartWithoutCaches() {
	o.PowerOff()
	o.Start()
	o.simulation.WaitUntilReady()
}

func TestReferencesToOldBlocksPassWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	s, stopLoad := startArchives(t)
	stopLoad()
	o, referrer := s.Organizations[0], s.Organizations[1]
	s.Clock.RunFor(5 * time.Second)
	targets := s.Organizations[2].listOldBlocks(o.Nodes[0])
	o.SetStoreDown(true)
	o.restartWithoutCaches()
	repliedRangeCount := 0
	s.observeMessages(func(_, to *Node, message wire.Message) {
		if reply, isReply := message.(*wire.RestoreReply); isReply && to == o.Nodes[0] {
			repliedRangeCount += len(reply.Ranges)
		}
	})
	record := referrer.NewRecord(10, targets[0], targets[len(targets)/2])
	referrer.Append(record)
	s.Clock.RunFor(2 * time.Second)
	for _, node := range o.Nodes {
		if !node.IsExposing(record.ID) || record.ID.Sequence == 0 {
			t.Errorf("%v does not expose the referring block %v", node, record.ID)
		}
	}
	// Each walk starts at the next pinned heads, and not at the floor.
	if repliedRangeCount == 0 || repliedRangeCount > len(targets)/2 {
		t.Errorf("the neighbors have sent %d ranges for 2 of %d old blocks", repliedRangeCount, len(targets))
	}
	o.SetStoreDown(false)
	s.CheckFinalState()
}

func TestOldPointersOfOneRangeAreReadConcurrently(t *testing.T) {
	t.Parallel()
	const requestDuration = 100 * time.Millisecond
	s, stopLoad := startArchives(t)
	s.Clock.RunFor(40 * time.Second)
	stopLoad()
	o, referrer := s.Organizations[0], s.Organizations[1]
	s.Clock.RunFor(5 * time.Second)
	var targets []block.ID
	for _, creator := range []*Organization{o, s.Organizations[2]} {
		old := creator.listOldBlocks(o.Nodes[0])
		for index := range 8 {
			targets = append(targets, old[index*len(old)/8])
		}
	}
	o.restartWithoutCaches()
	for _, node := range o.Nodes {
		node.SetSyncDuration(requestDuration) // That of every job.
	}
	record := referrer.NewRecord(10, targets...)
	referrer.Append(record)
	if !s.Clock.RunUntil(
		10*requestDuration,
		func() bool { return record.ID.Sequence > 0 && o.Nodes[0].IsExposing(record.ID) },
	) {
		t.Errorf("a block with %d old pointers takes over the time of 10 requests", len(targets))
	}
}

// The witness has the targets locally, since its store is down.
func TestBacklogOfOldPointersIsReportedAndDelaysTipsAndReferences(t *testing.T) {
	t.Parallel()
	s, stopLoad := startArchives(t)
	witness := s.Organizations[2]
	witness.SetStoreDown(true)
	stopLoad()
	o, referrer := s.Organizations[0], s.Organizations[1]
	for range 50 {
		for _, creator := range []*Organization{o, witness} {
			var records []*Record
			for range 40 {
				records = append(records, creator.NewRecord(10))
			}
			creator.Append(records...)
		}
		s.Clock.RunFor(300 * time.Millisecond)
	}
	s.Clock.RunFor(5 * time.Second)
	s.Clock.RunFor(20 * time.Second)
	o.restartWithoutCaches()
	for _, node := range o.Nodes {
		node.SetSyncDuration(100 * time.Millisecond)
	}
	var last *Record
	for _, creator := range []*Organization{o, witness} {
		old := creator.listOldBlocks(o.Nodes[0])
		old = old[:len(old)/2]
		for offset := range 16 {
			var targets []block.ID
			for index := range 32 {
				targets = append(targets, old[(16*index+offset)*len(old)/512])
			}
			last = referrer.NewRecord(10, targets...)
			referrer.Append(last)
			s.Clock.RunFor(time.Millisecond)
		}
	}
	if !s.Clock.RunUntil(5*time.Second, func() bool {
		return strings.Contains(o.Nodes[0].getArchiveProblem(), referrer.ID.String())
	}) {
		t.Errorf("the problem is %q, expected one that names %s", o.Nodes[0].getArchiveProblem(), referrer.ID)
	}
	s.Clock.RunUntil(5*time.Second, func() bool { return last.ID.Sequence > 0 && witness.Nodes[0].IsExposing(last.ID) })
	reference, seconds := witness.NewRecord(10, last.ID), 0
	witness.Append(reference)
	for ; seconds < 20 && !witness.isWitnessing(last.ID); seconds++ {
		if seconds == 4 && reference.ID.Sequence > 0 {
			t.Error("a reference follows 1,024 old pointers within 4 s")
		}
		witness.Append(witness.NewRecord(10))
		s.Clock.RunFor(time.Second)
	}
	if s.Clock.RunFor(2 * time.Second); seconds < 5 || seconds > 9 || reference.ID.Sequence == 0 {
		t.Errorf("a tip follows 1,024 old pointers by %d s, expected 5 to 9; the reference is %s", seconds, reference.ID)
	}
	witness.SetStoreDown(false)
	s.CheckFinalState()
	if problem := o.Nodes[0].getArchiveProblem(); problem != "" {
		t.Errorf("the problem %q outlasts the backlog", problem)
	}
}

func TestEmptyOrOutdatedNodeSkipsToTheArchive(t *testing.T) {
	t.Parallel()
	const blockCount = 40_000
	s := startScenario(t, Config{
		OrganizationCount: 3, Edges: [][2]int{{0, 2}}, Absent: []int{1}, HasArchives: true, SegmentBytes: 32 << 10,
		Link: simnet.Options{BytesPerSecond: 200 << 10},
	})
	o, creator := s.Organizations[0], s.Organizations[1]
	absent, replaced := o.Nodes[1], o.Nodes[2]
	ranges, head := creator.signChain(blockCount)
	loadRanges := func(part []block.Range) {
		for _, holder := range []*Organization{o, s.Organizations[2]} {
			holder.loadRanges(part)
			holder.Start()
		}
	}
	loadRanges(ranges[:len(ranges)/10])
	s.Clock.RunFor(20 * time.Second)
	oldDisk := o.SnapshotDisks().Disks[absent.peer.NodeIndex]
	loadRanges(ranges[len(ranges)/10:])
	s.Clock.RunFor(time.Minute)
	for _, node := range []*Node{absent, replaced} {
		if node.Kill(); node == replaced {
			node.Wipe()
		} else {
			node.RollBack(oldDisk)
		}
		startBytes := node.countReceivedBytes()
		node.Start()
		s.WaitUntilReady()
		if count := node.countReceivedBytes() - startBytes; node.skipCount != 1 || !node.IsExposing(head) ||
			count > blockCount*len(block.Hash{})/2 {
			t.Errorf("%v has skipped %d times, and received %d bytes for %d blocks", node, node.skipCount, count, blockCount)
		}
	}
	absent.Kill()
	absent.Start()
	if s.Clock.RunFor(5 * time.Second); absent.skipCount != 1 {
		t.Errorf("%v has dropped its window after a restart", absent)
	}
	o.appendAndWait(1)
	s.CheckFinalState()
}

func TestOutdatedNodeKeepsTheLastCopyOfLostTiles(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{
		OrganizationCount: 3, Edges: [][2]int{{0, 2}}, Absent: []int{1}, HasArchives: true, SegmentBytes: 32 << 10,
		WindowBytes: 256 << 10, Link: simnet.Options{BytesPerSecond: 200 << 10},
	})
	o := s.Organizations[0]
	outdated := o.Nodes[1]
	ranges, head := s.Organizations[1].signChain(40_000)
	o.loadRanges(ranges[:len(ranges)/10])
	o.Start()
	s.Clock.RunFor(20 * time.Second)
	oldDisk := o.SnapshotDisks().Disks[outdated.peer.NodeIndex]
	lastSerial := outdated.Core().Replica.Status().Archive.SegmentCount
	if outdated.CountFloorSegments() >= lastSerial {
		t.Fatalf("%v has no local copy of segment %d", outdated, lastSerial)
	}
	o.loadRanges(ranges[len(ranges)/10:])
	o.Start()
	s.Clock.RunFor(time.Minute)
	outdated.Kill()
	outdated.RollBack(oldDisk)
	for _, peer := range s.Organizations[2].Nodes {
		peer.Kill()
	}
	hasTiles := func(object string) bool {
		return strings.Contains(object, fmt.Sprintf("/%08d-", lastSerial)) && strings.HasSuffix(object, ".tiles")
	}
	o.objects.Lose(o.objects.ListAll()[slices.IndexFunc(o.objects.ListAll(), hasTiles)])
	outdated.Start()
	if s.Clock.RunFor(3 * time.Minute); !outdated.IsExposing(head) || !slices.ContainsFunc(o.objects.ListAll(), hasTiles) {
		t.Fatalf("%v has not caught up, or the tiles of segment %d are lost for good", outdated, lastSerial)
	}
	s.Organizations[2].Start()
	o.restartWithoutCaches()
	s.CheckFinalState()
}

// In this seed each read of an archived fork ended the fetch that needed it.
func TestNodeCatchesUpInTimeBesideManyArchivedForks(t *testing.T) {
	t.Parallel()
	RunArchivedSeed(t, 9301412, getLog())
}
