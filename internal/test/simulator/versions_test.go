package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestSeedsOfMixedVersions(t *testing.T) {
	runSeeds(t, max(*seedCount/2, 1), func(t *testing.T, seed uint64) { RunMixedSeed(t, seed, getLog()) })
}

// finalize returns the result of the operator's command.
func (n *Node) finalize() (result error) {
	result = errors.New("the command has not returned")
	n.Core().Sequencer.FinalizeUpgrade(func(err error) { result = err })
	n.simulation.Clock.RunFor(6 * time.Second)
	return result
}

func requireFinalized(t *testing.T, expected protocol.Version, nodes ...*Node) {
	t.Helper()
	for _, node := range nodes {
		if actual := node.Core().Finalized.Get(); actual != expected {
			t.Fatalf("%v has finalized version %d, expected %d", node, actual, expected)
		}
	}
}

func TestNewOrganizationStartsFinalized(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 1})
	s.Organizations[0].appendAndWait(1)
	requireFinalized(t, protocol.Current, s.Organizations[0].Nodes...)
}

func TestFinalizationNeedsThreeNodesAndOutlastsEachDisk(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2, StartsAtPreviousVersion: true})
	o := s.Organizations[0]
	o.appendAndWait(1)
	requireRefusal := func() {
		t.Helper()
		if err := o.Nodes[0].finalize(); !errors.Is(err, cluster.ErrSiblingNotUpgraded) {
			t.Fatalf("finalization returned %v, expected %v", err, cluster.ErrSiblingNotUpgraded)
		}
		requireFinalized(t, protocol.Previous, o.listRunning()...)
	}
	for _, node := range o.Nodes {
		requireRefusal()
		node.SetVersion(protocol.Current)
		s.WaitUntilReady()
	}
	unfinalized := o.SnapshotDisks().Disks[2]
	o.Nodes[2].Kill()
	s.Clock.RunFor(time.Second)
	requireRefusal()
	o.Nodes[2].Start()
	s.WaitUntilReady()

	// Success means that all three disks have the version.
	o.Nodes[0].Core().Sequencer.FinalizeUpgrade(func(err error) {
		s.check(o, err)
		requireFinalized(t, protocol.Current, o.Nodes...)
	})
	s.Clock.RunFor(6 * time.Second)
	o.PowerOff()
	o.Start()
	requireFinalized(t, protocol.Current, o.Nodes...)
	requireFinalized(t, protocol.Previous, s.Organizations[1].Nodes...)
	s.WaitUntilReady()

	for _, loseDisk := range []func(){o.Nodes[2].Wipe, func() { o.Nodes[2].RollBack(unfinalized) }} {
		o.Nodes[2].Kill()
		loseDisk()
		o.Nodes[2].Start()
		requireFinalized(t, protocol.Previous, o.Nodes[2])
		s.WaitUntilReady()
		o.appendAndWait(1)
		requireFinalized(t, protocol.Current, o.Nodes[2])
	}
	s.CheckFinalState()
}

// The restored nodes are empty, so they begin as a first start does, which a node of the previous version may join.
func TestDiskFromBeforeARestoreAtMixedVersionsStopsNoSibling(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2, StartsAtPreviousVersion: true})
	o := s.Organizations[0]
	for _, node := range o.Nodes[1:] {
		node.SetVersion(protocol.Current)
	}
	for range 3 { // The old disk gets a higher term than the restored ones reach.
		o.appendAndWait(1)
		leader := o.FindLeader()
		leader.Kill()
		o.appendAndWait(1)
		leader.Start()
		s.WaitForSync()
	}
	oldDisk, stale := o.SnapshotDisks().Disks[2], o.Nodes[2]
	backup := newBackup(simdisk.New(0))
	backup.isMarked = true
	o.RestoreAll(backup)
	o.Start()
	o.appendAndWait(20)
	s.WaitForSync()

	o.PowerOff()
	stale.RollBack(oldDisk)
	stale.isFromBeforeRestore = true
	o.Start()
	o.appendAndWait(1)
	s.CheckFinalState()
	if !stale.hasDiscarded {
		t.Errorf("%v has kept its disk from before the restore", stale)
	}
}

// Each process has another clock offset, so about every second one must exceed an incarnation that its siblings know.
func TestFirstStartAtMixedVersionsEndsAfterARestartWithAnEarlierClock(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		s := New(t, Config{
			Seed: seed, OrganizationCount: 1, StartsAtPreviousVersion: true, MaxClockOffset: time.Hour, Log: getLog(),
		})
		nodes := s.Organizations[0].Nodes
		heal := s.Partition(func(from, to *Node) bool { return from != nodes[1] && to != nodes[1] })
		for range 2 {
			s.Clock.RunFor(time.Second)
			nodes[1].Wipe()
			nodes[1].Start()
		}
		heal()
		s.WaitUntilReady()
	})
}

// Only node 0 links to both siblings, so it alone takes the zero ID before the upgrade. Afterwards it draws an ID from
// the nonces of its empty siblings, while they take the zero ID from its earlier hello.
func TestRestoreOfEmptyDisksEndsAfterAnUpgradeDuringTheFirstStart(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		s := New(t, Config{Seed: seed, OrganizationCount: 2, Degree: 2, StartsAtPreviousVersion: true, Log: getLog()})
		s.WaitUntilReady()
		o := s.Organizations[0]
		o.appendAndWait(1)
		s.WaitForSync()

		backup := newBackup(simdisk.New(0))
		backup.isMarked = true
		o.RestoreAll(backup)
		heal := s.Partition(func(from, to *Node) bool {
			return from.organization == o && to.organization == o && from != o.Nodes[0] && to != o.Nodes[0]
		})
		o.Start()
		s.Clock.RunFor(time.Second)
		o.PowerOff()
		heal()
		for _, node := range o.Nodes {
			node.SetVersion(protocol.Current)
		}
		o.Start()
		o.appendAndWait(1)
		s.CheckFinalState()
	})
}

func TestFirstStartWithAnOverrideRefusesAnAbsentSiblingUntilItIsUpgraded(t *testing.T) {
	t.Parallel()
	s := New(t, Config{Seed: *firstSeed, OrganizationCount: 1, StartsAtPreviousVersion: true, Log: getLog()})
	o := s.Organizations[0]
	absent := o.Nodes[2]
	absent.PowerOff()
	o.hasOverriddenSiblings = true
	for _, node := range o.Nodes[:2] {
		node.SetVersion(protocol.Current)
	}
	s.Clock.RunFor(time.Second)
	for _, node := range o.Nodes[:2] {
		node.Core().Sequencer.OverrideSiblings()
	}
	s.Clock.RunFor(time.Second)
	requireFinalized(t, protocol.Current, o.Nodes[:2]...)
	absent.Start()
	o.appendAndWait(1)
	s.CheckFinalState()
	requireFinalized(t, protocol.Current, o.Nodes...)
}
