package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/cluster"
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

func runKnownMixedSeed(t *testing.T, seed uint64) {
	t.Helper()
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	RunMixedSeed(t, seed, getLog())
}

// Such a restore keeps the empty cluster ID, so nothing tells the earlier disk from a current one.
func TestDiskFromBeforeARestoreAtMixedVersionsStopsNoSibling(t *testing.T) {
	runKnownMixedSeed(t, 9400520)
}

func TestFirstStartEndsBesideANodeThatItsSiblingsTakeForReplaced(t *testing.T) {
	runKnownMixedSeed(t, 9400988)
}
