package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/link/network"
	owncluster "github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func (n *node) recoverFromSurvivor() (sequencer.Survivor, error) {
	return waitForValue(n.cluster, func(done func(sequencer.Survivor, error)) { n.RecoverFromSurvivor(0, done) })
}

func (c *cluster) checkNewCluster(previous clusterid.ID) {
	c.Helper()
	for _, member := range c.nodes {
		if id := member.Status().ClusterID; id != c.nodes[0].Status().ClusterID || id.Compare(previous) <= 0 {
			c.Fatalf("node %d is in cluster %s, expected one for all three after %s", member.peer.NodeIndex, id, previous)
		}
	}
}

// recoverFrom runs the operator's command at survivor, once all three nodes ask for it.
func (c *cluster) recoverFrom(survivor *node) sequencer.Survivor {
	c.Helper()
	c.clock.RunFor(5 * time.Second)
	for _, member := range c.nodes {
		member.checkWaiting(fmt.Sprintf("node %d may lack acknowledged records", survivor.peer.NodeIndex))
		if member != survivor {
			_, err := member.recoverFromSurvivor()
			c.checkError(err, owncluster.ErrNoSoleSurvivor)
		}
	}
	previous := survivor.Status().ClusterID
	report, err := survivor.recoverFromSurvivor()
	c.checkError(err, nil)
	c.waitUntilReady()
	c.checkNewCluster(previous)
	return report
}

func TestNeedlessOverrideAtTheFirstStartLeavesOneCluster(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) { // In some, nodes 0 and 1 both draw an ID.
		c := newCluster(t, seed)
		c.links.Partition(func(from, to network.Peer) bool { return from.NodeIndex != 2 && to.NodeIndex != 2 })
		c.nodes[2].start()
		c.nodes[2].OverrideSiblings()
		c.clock.RunFor(time.Second)
		c.nodes[0].start()
		c.nodes[1].start()
		c.clock.RunFor(5 * time.Second)
		c.links.Heal()
		c.waitUntilReady()
		c.checkNewCluster(clusterid.ID{})
	}
}

func TestRepeatedRecoverFoundsOneCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	survivor := c.nodes[0]
	survivor.appendRecords(1)
	for _, member := range c.nodes[1:] {
		member.kill()
	}
	for _, member := range c.nodes[1:] {
		member.disk.Wipe()
		member.start()
	}
	c.clock.RunFor(5 * time.Second)
	previous := survivor.Status().ClusterID
	for range 1000 {
		survivor.RecoverFromSurvivor(0, func(sequencer.Survivor, error) {})
		c.clock.RunFor(100 * time.Microsecond)
	}
	c.waitUntilReady()
	c.checkNewCluster(previous)
}

// The cluster fails the test if a sequence is signed twice.
func TestTwoEmptyNodesWaitForTheOperator(t *testing.T) {
	t.Parallel()
	for variant := range uint64(24) {
		isRestarted, isLogOnly, isPublished := variant&1 != 0, variant&2 != 0, variant&4 != 0
		c := startCluster(t, variant)
		leader, follower, survivor := c.getRoles()
		kept := leader.appendRecords(3)
		c.checkAcknowledged()
		c.isolate(survivor)
		c.arePeersReachable = isPublished
		last := leader.appendRecords(2)[1]
		c.clock.RunFor(time.Second)
		for _, lost := range []*node{leader, follower} {
			if lost.kill(); isLogOnly {
				c.checkError(lost.disk.FS().Remove("own/log"), nil)
				c.checkError(lost.disk.FS().RemoveAll("own/checkpoint"), nil)
			} else {
				lost.disk.Wipe()
			}
		}
		if isRestarted {
			survivor.kill()
		}
		c.links.Heal()
		c.arePeersReachable = true
		c.startAll()
		c.clock.RunFor(time.Minute)
		for _, member := range c.nodes {
			member.OverrideSiblings()
			member.OverridePeers()
		}
		expectedSequence := last.Sequence + 1
		if !isPublished { // The operator accepts that these are signed again.
			expectedSequence -= 2
			c.clock.RunFor(5 * time.Second)
			delete(c.signedHashes, last.Sequence-1)
			delete(c.signedHashes, last.Sequence)
		}
		if report := c.recoverFrom(survivor); report.IsComplete || report.Sequence > 3 {
			t.Fatalf("variant %d: the report is %+v, expected a possible loss after sequence 3", variant, report)
		}
		if next := leader.appendRecords(1)[0]; next.Sequence != expectedSequence {
			t.Fatalf("variant %d: the next sequence is %d, expected %d", variant, next.Sequence, expectedSequence)
		}
		follower.checkRecordsAvailable(kept)
	}
}

func TestSecondEmptyNodeWaitsBesideAnIncompleteCopy(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, survivor := c.getRoles()
	leader.appendRecords(3)
	c.checkAcknowledged()
	c.isolate(survivor)
	c.arePeersReachable = false
	leader.appendRecords(2)
	follower.kill()
	follower.disk.Wipe()
	c.links.Partition(func(from, to network.Peer) bool { return from != follower.peer && to != follower.peer })
	follower.startUnfinishedRecovery()
	leader.kill()
	leader.disk.Wipe()
	follower.loop.SetJobsHanging(false)
	c.links.Heal()
	c.arePeersReachable = true
	leader.start()
	c.clock.RunFor(time.Minute)
	c.recoverFrom(survivor)
}

func TestPairedSurvivorReportsThatNothingIsLost(t *testing.T) {
	c := startCluster(t, 1)
	survivor, partner, third := c.nodes[0], c.nodes[1], c.nodes[2]
	c.pairWithout(third)
	partner.appendRecords(3)
	partner.kill()
	partner.disk.Wipe()
	third.disk.Wipe()
	c.startAll()
	if report := c.recoverFrom(survivor); !report.IsComplete {
		t.Errorf("the report is %+v, expected a complete survivor", report)
	}
	c.checkAcknowledged()
}

func TestRecoveryIsRefusedWhileASiblingMayHaveItsData(t *testing.T) {
	c := startCluster(t, 1)
	for _, prepare := range []func(){
		func() {},
		c.nodes[1].kill,
		func() {
			c.nodes[2].kill()
			c.nodes[2].disk.Wipe()
			c.nodes[2].start()
		},
	} {
		prepare()
		c.clock.RunFor(5 * time.Second)
		_, err := c.nodes[0].recoverFromSurvivor()
		c.checkError(err, owncluster.ErrNoSoleSurvivor)
	}
}

func TestLostDisksCannotReturnAfterARecovery(t *testing.T) {
	c := startCluster(t, 1)
	survivor, lost := c.nodes[2], c.nodes[:2]
	survivor.appendRecords(3)
	c.checkAcknowledged()
	var snapshots []*simdisk.Snapshot
	for _, member := range lost {
		member.kill()
		snapshots = append(snapshots, member.disk.TakeSnapshot())
		member.disk.Wipe()
	}
	c.startAll()
	c.recoverFrom(survivor)
	survivor.appendRecords(3)
	c.checkAcknowledged()
	c.killAll()
	for i, member := range lost {
		member.disk.Restore(snapshots[i])
	}
	c.startAll()
	c.clock.RunFor(time.Minute)
	for _, member := range c.nodes {
		member.checkWaiting("belongs to cluster")
	}
	for _, member := range lost {
		member.kill()
		member.disk.Wipe()
	}
	c.startAll()
	c.recoverFrom(survivor)
	c.checkAcknowledged()
}

func TestOneIntactCopyOfTheClusterIDSuffices(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(1)
	for _, name := range []string{"own/cluster", "own/cluster.copy", "own/cluster"} {
		c.nodes[0].kill()
		c.checkError(durable.ReplaceFile(c.nodes[0].disk.FS(), name, []byte("damaged")), nil)
		c.startAll()
		c.waitUntilReady()
		if c.nodes[0].getMarks().HasDiscardedData() {
			t.Fatalf("the node has discarded its data after damage to %s", name)
		}
	}
}

func TestRestoreOfOneNodeKeepsTheCluster(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(3)
	id := c.nodes[0].Status().ClusterID
	c.nodes[0].kill()
	c.checkError(c.nodes[0].getMarks().BeginRestore(1), nil)
	for range 2 {
		c.startAll()
		c.checkAcknowledged()
		if current := c.nodes[0].Status().ClusterID; current != id {
			t.Fatalf("the cluster is %s, expected %s", current, id)
		}
		c.killAll()
	}
}

// The old disk returns after each step of the founding in some seed.
func TestBootstrapLeavesTheClusterOfADiskThatReturnsDuringIt(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](40) {
		c := startCluster(t, seed)
		first, returning := c.nodes[seed%3], c.nodes[(seed+1)%3]
		first.appendRecords(3)
		c.checkAcknowledged()
		earlyDisk := returning.disk.TakeSnapshot()
		c.raiseTermByOverrides()
		first.appendRecords(1)
		c.checkAcknowledged()
		lateDisk, oldID := first.disk.TakeSnapshot(), first.Status().ClusterID

		c.startRestored(nil)
		c.clock.RunUntil(time.Duration(seed)*10*time.Millisecond, first.isReady)
		returning.kill()
		returning.disk.Restore(earlyDisk)
		returning.start()
		c.wipeUntilReady(returning)
		ids := returning.appendRecords(10)
		c.checkAcknowledged()
		c.checkNewCluster(oldID)

		c.killAll()
		first.disk.Restore(lateDisk)
		c.startAll()
		c.waitUntilReady()
		returning.checkRecordsAvailable(ids)
	}
}

func TestLeadersOfOneRestoreFoundOneCluster(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(1)
	c.checkAcknowledged()
	for _, member := range c.nodes {
		member.isGraphRecovering = true // Each leader yields after 2 s.
	}
	backupID := c.nodes[0].Status().ClusterID
	c.startRestored(c.nodes[0].takeBackup())
	c.waitUntil("a new cluster", func() bool { return c.nodes[0].Status().ClusterID != backupID })
	drawn := c.nodes[0].Status()
	c.clock.RunFor(20 * time.Second)
	if status := c.nodes[0].Status(); status.ClusterID != drawn.ClusterID || status.Term < drawn.Term+3 {
		t.Fatalf("term %d follows term %d, expected three more elections in the same cluster", status.Term, drawn.Term)
	}
}

// Node 1 would otherwise stay a member of the old cluster, with which an old disk could continue without any command.
func TestNewClusterAcknowledgesNothingBeforeAllThreeHaveJoined(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(1)
	c.checkAcknowledged()
	backup, backupID := c.nodes[0].takeBackup(), c.nodes[0].Status().ClusterID
	c.links.Partition(func(from, to network.Peer) bool { return from.NodeIndex != 1 && to.NodeIndex != 1 })
	c.startRestored(backup)
	c.clock.RunFor(5 * time.Second) // Nodes 0 and 2 each have the answer of node 1.
	c.links.Partition(func(from, to network.Peer) bool { return from.NodeIndex == 1 || to.NodeIndex == 1 })
	c.clock.RunFor(time.Minute)
	if c.nodes[0].Status().ClusterID == backupID || c.nodes[1].Status().ClusterID != backupID {
		t.Fatal("expected node 0 in a new cluster, and node 1 in the old one")
	}
	c.nodes[0].checkWaiting("node 1")
	c.nodes[2].checkWaiting("node 1")
	c.links.Heal()
	c.waitUntilReady()
	c.checkNewCluster(backupID)
}

func TestDiskWithoutDataFromAnEarlierBootstrapStopsNoSibling(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](12) {
		c := startCluster(t, seed)
		stale, restarted, running := c.nodes[0], c.nodes[1], c.nodes[2]
		snapshot := stale.disk.TakeSnapshot()
		c.startRestored(nil)
		c.waitUntilReady()
		c.configure = func(options *sequencer.Options) { options.Bootstrap = false }
		stale.kill()
		restarted.kill()
		stale.disk.Restore(snapshot)
		c.startAll()
		c.clock.RunFor(5 * time.Second)
		restarted.appendRecords(1)
		running.appendRecords(1)
		c.checkAcknowledged()
	}
}

func TestDiskWithoutDataFromBeforeARestoreStopsNoSibling(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](12) {
		c := startCluster(t, seed)
		stale, restarted, running := c.nodes[seed%3], c.nodes[(seed+1)%3], c.nodes[(seed+2)%3]
		snapshot := stale.disk.TakeSnapshot()
		c.startRestored(running.takeBackup())
		c.waitUntilReady()
		stale.kill()
		if isJointRestart := seed%2 == 0; isJointRestart {
			restarted.kill()
		}
		stale.disk.Restore(snapshot)
		c.startAll()
		c.waitUntilReady()
		restarted.appendRecords(1)
		running.appendRecords(1)
		c.checkAcknowledged()
	}
}
