package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/node/core"
)

func TestRestartReadsDoNotGrowWithHistory(t *testing.T) {
	t.Parallel()
	const segmentBytes, smallCount = 16 << 10, 1000
	measureReadBytes := func(blockCount int) int64 {
		s := startScenario(
			t,
			Config{OrganizationCount: 3, Edges: [][2]int{{0, 2}}, Absent: []int{0, 1, 2}, SegmentBytes: segmentBytes},
		)
		organization := s.Organizations[0]
		ranges, head := s.Organizations[1].signChain(blockCount)
		for _, holder := range []*Organization{organization, s.Organizations[2]} {
			holder.loadRanges(ranges)
			holder.Start()
		}
		organization.appendAndWait(1)
		node := organization.Nodes[0]
		node.Kill()
		before := node.Disk.GetReadBytes()
		// Node.Start would let the checker read every block.
		opened, err := core.Open(core.Options{
			ReplicaLoop: s.Clock.NewLoop(), SequencerLoop: s.Clock.NewLoop(), FS: node.Disk.FS(), Directory: dataDirectory,
			Roster: organization.roster, Self: node.peer, Keyring: organization.keyring, Logger: node.newLogger(),
			ReplicaRandom: s.Clock.NewRandom(), SequencerRandom: s.newChaCha8(), SegmentBytes: segmentBytes,
			UpdatePeers: func(*replica.Replica) []block.MemberID { return nil },
		})
		readBytes := node.Disk.GetReadBytes() - before
		if err != nil || opened.Store.Durable().Head(head.Creator) != head {
			t.Fatalf("%v opens with the error %v, or lacks block %v", node, err, head)
		}
		return readBytes
	}
	small, large := measureReadBytes(smallCount), measureReadBytes(100*smallCount)
	expectAtMost(t, "bytes read at 100 times the history", large, small+2*segmentBytes)
}

func TestOnlyNodeWithTheLogOfAHistoryStartsOnceItsSiblingsHaveItsTerm(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 1})
	o := s.Organizations[0]
	absent, holder, rolledBack := o.Nodes[0], o.Nodes[1], o.Nodes[2]
	snapshot := rolledBack.Disk.TakeSnapshot()
	o.PowerOff()
	holder.Start()
	rolledBack.Start()
	s.Clock.RunFor(2 * time.Second)
	for _, node := range o.listRunning() {
		node.Core().Sequencer.OverrideSiblings()
		node.Core().Replica.OverrideRecovery()
	}
	o.appendAndWait(1)
	rolledBack.RollBack(snapshot)
	s.Clock.RunFor(3 * time.Second) // The holder steps down, and so sends no entries.
	term := holder.Core().Sequencer.Status().Term
	o.Start()
	hasTerm := func(node *Node) bool { return node.Core().Sequencer.Status().Term >= term }
	if !s.Clock.RunUntil(5*time.Second, func() bool { return hasTerm(absent) && hasTerm(rolledBack) }) {
		t.Fatalf("the siblings have not adopted term %d", term)
	}
	holder.Kill()
	holder.Start()
	s.WaitUntilReady()
	s.CheckFinalState()
}

func TestOnlyCompleteLogStartsBesideAPartialCopyAndAnEmptyNode(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	o := s.Organizations[0]
	copying, empty := o.Nodes[1], o.Nodes[2]
	for range 8 {
		record := o.NewRecord(600 << 10)
		o.Append(record)
		s.WaitForAcknowledgment(record)
	}
	o.RestoreAll(o.takeMarkedBackup()) // The large records now belong to an earlier history.
	o.Start()
	s.WaitUntilReady()
	o.appendAndWait(1)
	s.WaitForSync()

	s.cluster.SetBandwidth(1 << 20)
	copying.Wipe()
	copying.Start()
	if !s.Clock.RunUntil(SyncTimeout, func() bool { return copying.Core().Sequencer.Status().Head.Sequence > 2 }) {
		t.Fatalf("%v copies nothing", copying)
	}
	o.PowerOff()
	s.cluster.SetBandwidth(0)
	empty.Wipe()
	o.hasLostTwoDisks = true
	o.Start()
	s.WaitUntilReady()
	s.CheckFinalState()
}

func TestOnlyLogWithRecordsOutlastsTwoFromBeforeTheFirstHistory(t *testing.T) {
	t.Parallel()
	s := New(t, Config{Seed: *firstSeed, Log: getLog(), OrganizationCount: 1})
	o := s.Organizations[0]
	if !s.Clock.RunUntil(5*time.Second, func() bool { return o.FindLeader() != nil }) {
		t.Fatal("no node leads")
	}
	s.Clock.RunFor(30 * time.Millisecond) // All three store the first entry before the leader's next tick.
	absent := o.FindLeader()
	rolledBack := absent.listSiblings()[0]
	absent.Kill()
	snapshot := rolledBack.Disk.TakeSnapshot()
	for _, node := range o.listRunning() {
		node.Core().Sequencer.OverrideSiblings()
		node.Core().Replica.OverrideRecovery()
	}
	id := o.appendAndWait(1)[0].ID
	s.Clock.RunFor(time.Second)
	o.PowerOff()
	rolledBack.RollBack(snapshot)
	o.Start()
	if !s.Clock.RunUntil(5*time.Second, rolledBack.Core().Replica.IsRecovered) ||
		rolledBack.Core().Store.Durable().Head(o.ID).Sequence < id.Sequence {
		t.Fatalf("%v has not recovered block %v", rolledBack, id)
	}
	s.WaitUntilReady()
	s.CheckFinalState()
}
