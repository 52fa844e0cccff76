package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestRestoredOrganizationWaitsForTheOnlyPeerWithItsLastBlock(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 4})
	o, holder := s.Organizations[0], s.Organizations[3]
	erased := o.appendAndWait(1)[0]
	o.Read(erased)
	s.WaitForSync()
	var backup Backup
	o.Nodes[0].BackUpOwnChain(func(taken Backup) { backup = taken })
	s.Clock.RunFor(time.Second)
	s.Organizations[1].PowerOff()
	s.Organizations[2].PowerOff()
	o.Erase(erased)
	s.WaitForClients()
	o.appendAndWait(1)
	s.WaitForSync()

	holder.PowerOff()
	o.RestoreAll(backup)
	for _, organization := range s.Organizations[:3] {
		organization.Start()
	}
	// The checker fails the run if this append takes a signed sequence, or if the read returns the erased content.
	record := o.AppendMany(1)[0]
	o.Read(erased)
	s.Clock.RunFor(time.Minute)
	if record.IsAcknowledged() {
		t.Fatalf("block %v was appended while a peer had not reported", record.ID)
	}
	holder.Start()
	s.WaitUntilReady()
	s.CheckFinalState()
}

func TestAllNodesRestartWhileOneNodeOfThePeerIsDown(t *testing.T) {
	for nodeIndex := range 3 {
		s := startScenario(t, Config{OrganizationCount: 2})
		o := s.Organizations[0]
		o.appendAndWait(1)
		s.WaitForSync()
		s.Organizations[1].Nodes[nodeIndex].PowerOff()
		o.PowerOff()
		o.Start()
		o.appendAndWait(1)
	}
}

func TestRestoredNodesDenyNoBlockUntilTheirChainIsBack(t *testing.T) {
	for _, isBootstrap := range []bool{false, true} {
		s := startScenario(t, Config{OrganizationCount: 2})
		o := s.Organizations[0]
		o.appendAndWait(1)
		s.WaitForSync()
		backup := o.SnapshotDisks()
		if backup.isMarked = true; isBootstrap {
			backup = newBackup(simdisk.New(0))
		}
		last := o.appendAndWait(1)[0].ID
		s.WaitForSync()
		heal := s.Isolate(o.Nodes...)
		s.Clock.Repeat(time.Millisecond, func() {
			for _, node := range o.listRunning() {
				if node.Core().Replica.CheckCurrent() == nil && node.Core().Store.Durable().Head(o.ID).Sequence < last.Sequence {
					s.failf("%v counts as current without its own block %v", node, last)
				}
			}
		})
		o.RestoreAll(backup)
		o.Start()
		s.Clock.RunFor(10 * time.Second)
		heal()
		s.WaitForSync()
	}
}

func TestDiskFromBeforeARestoreShowsNoDiscardedBlock(t *testing.T) {
	t.Parallel()
	for variant := range 8 {
		isBootstrap, isIdle, isJointRestart := variant&1 != 0, variant&2 != 0, variant&4 != 0
		s := startScenario(t, Config{OrganizationCount: 2})
		o := s.Organizations[0]
		o.appendAndWait(1)
		s.WaitForSync()
		backup := o.SnapshotDisks()
		if backup.isMarked = true; isBootstrap {
			backup = newBackup(simdisk.New(0))
		}
		heal := s.Isolate(s.Organizations[1].Nodes...)
		o.appendAndWait(3)
		s.Clock.RunFor(5 * time.Second)
		stale := o.Nodes[variant%3]
		snapshot := stale.Disk.TakeSnapshot()
		o.PowerOff()
		s.Clock.RunFor(5 * time.Second)
		heal()
		o.RestoreAll(backup)
		o.Start()
		s.WaitUntilReady()
		if !isIdle {
			o.appendAndWait(5)
		}
		s.WaitForSync()

		if isJointRestart {
			o.PowerOff()
		}
		stale.RollBack(snapshot)
		stale.isFromBeforeRestore, o.keepsDiscardedDisks = true, true
		// A second start must not take the disk for a current one.
		for range 2 {
			stale.Kill()
			o.Start()
			s.Clock.RunFor(10 * time.Second)
		}
		o.appendAndWait(1)
		stale.Wipe()
		stale.Start()
		s.CheckFinalState()
	}
}

func TestDiscardedBlocksStayWithheldBesideASecondFault(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"empty sibling", "second restore", "old graph beside a current log"} {
		s := startScenario(t, Config{OrganizationCount: 2})
		o, stale := s.Organizations[0], s.Organizations[0].Nodes[0]
		o.appendAndWait(1)
		s.WaitForSync()
		backup := o.SnapshotDisks()
		backup.isMarked = true
		heal := s.Isolate(s.Organizations[1].Nodes...)
		o.appendAndWait(3)
		s.Clock.RunFor(5 * time.Second)
		snapshot := stale.Disk.TakeSnapshot()
		o.PowerOff()
		s.Clock.RunFor(5 * time.Second)
		heal()
		o.RestoreAll(backup)
		o.Start()
		o.appendAndWait(5)
		s.WaitForSync()

		current := o.SnapshotDisks()
		stale.RollBack(snapshot)
		stale.isFromBeforeRestore, o.keepsDiscardedDisks = true, true
		switch fault {
		case "empty sibling":
			o.Nodes[1].Wipe()
			o.hasLostTwoDisks = true
		case "second restore":
			for index, node := range o.Nodes[1:] {
				node.RollBack(node.markSnapshot(current.Disks[1+index]))
			}
		default:
			stale.Disk.Restore(stale.replaceOwnChain(snapshot, current.Disks[0]))
		}
		o.Start()
		s.Clock.RunFor(20 * time.Second) // The checker fails the run at a proof against the organization.
		stale.Wipe()
		stale.Start()
		o.appendAndWait(1)
		s.WaitForSync()
	}
}

// takeMarkedBackup appends a block, waits until the peers have it, and returns marked snapshots.
func (o *Organization) takeMarkedBackup() Backup {
	o.appendAndWait(1)
	o.simulation.WaitForSync()
	backup := o.SnapshotDisks()
	backup.isMarked = true
	return backup
}

func TestRestoreWaitsForTheOnlyNodeWithItsLastBlock(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	o, holder := s.Organizations[0], s.Organizations[1].Nodes[0]
	backup := o.takeMarkedBackup()
	heal := s.Isolate(holder.listSiblings()...)
	last := o.appendAndWait(1)[0].ID
	s.Clock.RunFor(5 * time.Second)
	o.PowerOff()
	holder.Kill()
	s.Clock.RunFor(5 * time.Second)
	heal()
	o.RestoreAll(backup)
	o.Start()
	record := o.AppendMany(1)[0]
	s.Clock.RunFor(30 * time.Second)
	holder.Start()
	s.WaitForAcknowledgment(record)
	if record.ID.Sequence != last.Sequence+1 {
		t.Fatalf("the record is block %v, expected it to follow %v", record.ID, last)
	}
	s.WaitForSync()
}

func TestDiskFromBeforeARestoreStopsNoSiblingWhoseClockWentBack(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	o, stale := s.Organizations[0], s.Organizations[0].Nodes[0]
	backup := o.takeMarkedBackup()
	// Each node's incarnation keeps the highest of these clocks.
	s.config.MaxClockOffset = time.Hour
	for range 8 {
		o.PowerOff()
		o.Start()
		s.WaitUntilReady()
	}
	s.config.MaxClockOffset = 0
	snapshot := stale.Disk.TakeSnapshot()
	o.RestoreAll(backup)
	o.Start()
	o.appendAndWait(1)
	s.WaitForSync()

	stale.RollBack(snapshot)
	stale.isFromBeforeRestore = true
	stale.Start()
	s.Clock.RunFor(5 * time.Second) // The run fails if a node stops as superseded.
	o.appendAndWait(1)
	s.CheckFinalState()
}

func TestOldGraphBesideACurrentLogShowsNoDiscardedBlock(t *testing.T) {
	t.Parallel()
	const discardedCount = 3
	for variant := range 12 {
		// The chain after the restore is shorter than the discarded one, or longer.
		appendCount, isJointRestart := []int{discardedCount - 2, discardedCount + 2}[variant&1], variant&2 != 0
		s := startScenario(t, Config{OrganizationCount: 2})
		o, stale := s.Organizations[0], s.Organizations[0].Nodes[variant/4]
		snapshot := o.restoreWithoutBlocks(stale, discardedCount)
		o.appendAndWait(appendCount)
		s.WaitForSync()

		if isJointRestart {
			o.PowerOff()
		}
		stale.RollBack(stale.replaceOwnChain(snapshot, stale.Disk.TakeSnapshot()))
		stale.isFromBeforeRestore, o.keepsDiscardedDisks = true, true
		for range 2 {
			stale.Kill()
			o.Start()
			s.Clock.RunFor(5 * time.Second)
			o.appendAndWait(1)
		}
		o.keepsDiscardedDisks = false
		s.CheckFinalState()
	}
}

func TestOldGraphThatContinuesAnIdleChainStopsNoRestartedSibling(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	o, stale, restarted := s.Organizations[0], s.Organizations[0].Nodes[0], s.Organizations[0].Nodes[1]
	snapshot := o.restoreWithoutBlocks(stale, 3)
	stale.RollBack(stale.replaceOwnChain(snapshot, stale.Disk.TakeSnapshot()))
	stale.isFromBeforeRestore, o.keepsDiscardedDisks = true, true
	stale.Start()
	s.Clock.RunFor(3 * time.Second)
	restarted.Kill()
	restarted.Start()
	if !s.Clock.RunUntil(SyncTimeout, restarted.IsReady) {
		t.Fatalf("%v is not ready\n%s", restarted, s.describeNodes())
	}
	o.appendAndWait(1)
	o.keepsDiscardedDisks = false
	s.CheckFinalState()
}

// restoreWithoutBlocks makes a restore lose blockCount blocks, and returns the earlier disk of stale, which has them.
func (o *Organization) restoreWithoutBlocks(stale *Node, blockCount int) *simdisk.Snapshot {
	s, backup := o.simulation, o.takeMarkedBackup()
	heal := s.Isolate(o.Nodes...)
	o.appendAndWait(blockCount)
	s.Clock.RunFor(5 * time.Second)
	snapshot := stale.Disk.TakeSnapshot()
	o.PowerOff()
	s.Clock.RunFor(5 * time.Second)
	heal()
	o.RestoreAll(backup)
	o.Start()
	s.WaitUntilReady()
	return snapshot
}

func TestProcessFromBeforeARestoreShowsNoDiscardedBlock(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	o, suspended, peer := s.Organizations[0], s.Organizations[0].Nodes[2], s.Organizations[1].Nodes[2]
	o.takeMarkedBackup()
	heal := s.Isolate(o.Nodes...)
	last := o.appendAndWait(3)[2].ID
	s.Clock.RunFor(5 * time.Second)
	// The process cannot tell its siblings' power loss from a restore on other machines, whose peers must not see last.
	suspended.SetPaused(true)
	for _, sibling := range suspended.listSiblings() {
		sibling.PowerOff()
	}
	heal()
	s.Clock.RunFor(time.Minute)
	suspended.SetPaused(false)
	s.Clock.RunFor(time.Minute)
	if head := peer.Core().Store.Committed().Head(o.ID); head.Sequence > 1 {
		t.Fatalf("%v has block %v from a process without a sibling", peer, head)
	}
	o.Nodes[0].Start()
	s.waitForExposure(last, s.Organizations[1])
}

func TestOldDiskThatContradictsTheChainStopsNoSiblingOfAJointRestart(t *testing.T) {
	t.Parallel()
	for staleIndex := range 3 {
		// Only the old disk has a checkpoint of the disputed sequences.
		s := startScenario(t, Config{OrganizationCount: 2, CheckpointBytes: 1})
		s.config.CheckpointBytes = 0
		o, stale := s.Organizations[0], s.Organizations[0].Nodes[staleIndex]
		snapshot := o.restoreWithoutBlocks(stale, 5)
		o.appendAndWait(1)
		s.WaitForSync()
		o.PowerOff()
		stale.RollBack(snapshot)
		stale.isFromBeforeRestore = true
		o.Start()
		o.appendAndWait(1)
		s.CheckFinalState()
	}
}

// startBootstrap returns a sole organization whose three logs have the first leader's entry, and no history yet.
func startBootstrap(t *testing.T) (*Simulation, *Organization) {
	t.Helper()
	s := New(t, Config{Seed: *firstSeed, Log: getLog(), OrganizationCount: 1})
	o := s.Organizations[0]
	s.Clock.RunUntil(SyncTimeout, func() bool { return o.FindLeader() != nil })
	s.Clock.RunFor(20 * time.Millisecond)
	return s, o
}

func TestBootstrapContinuesIfOnlyItsLeaderHasTheHistory(t *testing.T) {
	t.Parallel()
	s, o := startBootstrap(t)
	early, leader := o.SnapshotDisks(), o.FindLeader()
	s.WaitUntilReady()
	o.PowerOff()
	for _, sibling := range leader.listSiblings() {
		sibling.RollBack(early.Disks[sibling.peer.NodeIndex])
	}
	o.Start()
	o.appendAndWait(1)
	s.CheckFinalState()
}

func TestOnlyDiskWithDataSurvivesAWipeAfterAnOverriddenBootstrap(t *testing.T) {
	t.Parallel()
	s, o := startBootstrap(t)
	leader := o.FindLeader()
	lagging, wiped := leader.listSiblings()[0], leader.listSiblings()[1]
	lagging.Kill()
	leader.Core().Sequencer.OverrideSiblings()
	o.appendAndWait(1)
	s.Clock.RunFor(time.Second)
	o.PowerOff()
	wiped.Wipe()
	o.Start()
	s.CheckFinalState()
}

// resumeLaggingProcess resumes a node that was suspended, with a short log, while its siblings were restored.
func resumeLaggingProcess(t *testing.T, appendCount int) (*Simulation, *Node, []*Node) {
	t.Helper()
	s := startScenario(t, Config{OrganizationCount: 2})
	o, lagging := s.Organizations[0], s.Organizations[0].Nodes[2]
	backup := o.takeMarkedBackup()
	heal := s.Isolate(o.Nodes...)
	for _, sibling := range lagging.listSiblings() {
		s.cluster.Disconnect(lagging.peer, sibling.peer)
	}
	o.appendAndWait(3)
	s.Clock.RunFor(5 * time.Second)
	lagging.SetPaused(true)
	restored := lagging.listSiblings()
	for _, node := range restored {
		node.PowerOff()
	}
	s.Clock.RunFor(5 * time.Second)
	// Only the other two are restored.
	o.Nodes = restored
	o.RestoreAll(backup)
	o.Nodes = []*Node{restored[0], restored[1], lagging}
	o.mayDiverge = false // The snapshots are of an idle log, so only the lagging node raises an alarm.
	heal()
	for _, node := range restored {
		node.Start()
	}
	s.Clock.RunFor(2 * time.Second)
	for _, node := range restored {
		node.Core().Sequencer.OverrideSiblings()
		node.Core().Replica.OverrideRecovery()
	}
	o.appendAndWait(appendCount)

	for _, node := range restored {
		s.cluster.Connect(lagging.peer, node.peer, false)
	}
	lagging.hasLostData = true
	lagging.SetPaused(false)
	return s, lagging, restored
}

func TestLaggingProcessFromBeforeARestoreShowsNoDiscardedBlock(t *testing.T) {
	t.Parallel()
	// The chain after the restore is shorter than the discarded one, or longer.
	for index := range 16 {
		appendCount, restartDelay := []int{1, 5}[index%2], time.Duration(index/2)*300*time.Millisecond
		s, lagging, restored := resumeLaggingProcess(t, appendCount)
		// A sibling that starts has applied nothing, and contradicts nothing.
		for _, delay := range []time.Duration{restartDelay, 5 * time.Second} {
			s.Clock.RunFor(delay)
			restored[0].Kill()
			restored[0].Start()
		}
		s.Clock.RunFor(20 * time.Second)
		if !lagging.hasDiscarded {
			t.Fatalf("%v has not discarded its data\n%s", lagging, s.describeNodes())
		}
		s.WaitForSync()
	}
}

func TestNodeRestartsBesideAResumedProcessFromBeforeARestore(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		appendCount, restartCount := []int{1, 5}[variant%2], 1+variant/2
		s, lagging, restored := resumeLaggingProcess(t, appendCount)
		for _, node := range restored[:restartCount] {
			node.Kill()
			node.Start()
		}
		s.waitForReads(lagging.organization.Nodes...)
		lagging.organization.appendAndWait(1)
	}
}

// waitForReads requires nodes to be ready and current within SyncTimeout.
func (s *Simulation) waitForReads(nodes ...*Node) {
	s.WaitUntil(SyncTimeout, "the service of reads", func() error {
		for _, node := range nodes {
			if !node.IsReady() || node.Core().Replica.CheckCurrent() != nil {
				return fmt.Errorf("%v is not ready", node)
			}
		}
		return nil
	})
}

// One disk is empty and one is from before a restore, so the third is the only survivor.
func TestOneCommandRecoversBesideAnEmptyAndAnOldDisk(t *testing.T) {
	t.Parallel()
	for variant := range 6 {
		s := startScenario(t, Config{OrganizationCount: 2})
		o, stale := s.Organizations[0], s.Organizations[0].Nodes[0]
		snapshot := o.restoreWithoutBlocks(stale, 3)
		o.appendAndWait([]int{0, 1, 5}[variant%3])
		s.WaitForSync()
		if isJointRestart := variant >= 3; isJointRestart {
			o.PowerOff()
		}
		stale.RollBack(snapshot)
		stale.isFromBeforeRestore, o.keepsDiscardedDisks = true, true
		o.Nodes[1].Wipe()
		o.Start()
		s.Clock.RunFor(20 * time.Second)
		if slices.ContainsFunc(o.Nodes, (*Node).IsReady) {
			t.Fatalf("a node is ready before the command\n%s", s.describeNodes())
		}
		o.hasLostTwoDisks = true
		s.waitForReads(o.Nodes...)
		o.appendAndWait(1)
		s.CheckFinalState()
	}
}

func TestTwoDisksFromBeforeARestoreShowNoDiscardedBlock(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	o := s.Organizations[0]
	snapshot := o.restoreWithoutBlocks(o.Nodes[0], 3)
	o.appendAndWait(5)
	s.WaitForSync()
	o.PowerOff()
	for _, stale := range o.Nodes[:2] {
		stale.RollBack(snapshot)
		stale.isFromBeforeRestore, o.keepsDiscardedDisks = true, true
	}
	o.Start()
	s.Clock.RunFor(time.Minute) // The checker fails the run at a proof against the organization.
	o.keepsDiscardedDisks, o.hasLostTwoDisks = false, true
	o.appendAndWait(1)
	s.CheckFinalState()
}

func TestSurvivorThatLedWhileCutOffKeepsItsCommittedRecords(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		// The published chain is shorter than the survivor's log, or longer.
		s := startScenario(t, Config{OrganizationCount: 2, CheckpointBytes: int64(variant / 2)})
		o := s.Organizations[0]
		kept := o.appendAndWait(5)[4].ID
		s.WaitForSync()
		survivor := o.FindLeader()
		heal := s.Isolate(survivor)
		for range 3 {
			survivor.Core().Sequencer.Append([]sequencer.AppendRequest{{Payload: []byte("replaced")}},
				func([]sequencer.AppendResult) {})
		}
		s.Clock.RunFor(10 * time.Second)
		last := o.appendAndWait([]int{1, 6}[variant%2])
		s.waitForExposure(last[len(last)-1].ID, s.Organizations[1])
		o.PowerOff()
		heal()
		o.RestoreAll(o.snapshotSurvivor(survivor))
		o.Start()
		isAlarmed := func(node *Node) bool { return node.Core().Sequencer.Status().Alarm != "" }
		if !s.Clock.RunUntil(SyncTimeout, func() bool { return slices.ContainsFunc(o.listRunning(), isAlarmed) }) {
			t.Fatalf("no node has found the contradiction\n%s", s.describeNodes())
		}
		s.WaitUntilReady()
		o.appendAndWait(1)
		var state sequencer.ContentState
		survivor.Core().Sequencer.ReadContent(kept, func(content sequencer.Content, _ error) { state = content.State })
		if s.CheckFinalState(); state != sequencer.ContentAvailable {
			t.Fatalf("block %v has state %d, expected its record", kept, state)
		}
	}
}
