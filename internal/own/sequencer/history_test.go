package sequencer_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// startRestored restores backup, or bootstraps if it is nil, and starts the nodes.
func (c *cluster) startRestored(backup map[string]*bytes.Buffer) {
	c.restoreAll(backup)
	clear(c.acknowledged)
	for _, member := range c.nodes {
		if backup != nil {
			c.checkError(member.getMarks().BeginRestore(c.random.Uint64()), nil)
		}
	}
	c.startAll()
}

// raiseTerm restarts the leader count times.
func (c *cluster) raiseTerm(count int) {
	for range count {
		leader := c.findLeader()
		leader.kill()
		leader.start()
		c.waitUntilReady()
	}
}

func TestDiskFromBeforeARestoreDestroysNoLaterRecord(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"restore", "second restore", "bootstrap", "snapshots"} {
		for seed := range testtool.SelectCaseCount[uint64](8) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				c := startCluster(t, seed)
				c.nodes[0].appendRecords(5)
				backup := c.nodes[0].takeBackup()
				switch name {
				case "second restore":
					c.checkAcknowledged()
					c.startRestored(backup)
					c.waitUntilReady()
				case "bootstrap":
					backup = nil
				}
				c.raiseTerm(4)
				c.nodes[0].appendRecords(1 + int(seed%2)*300) // 300 records are followed by a checkpoint.
				c.checkAcknowledged()
				stale, intact := c.nodes[seed%3], c.nodes[(seed+1)%3]
				snapshot := stale.disk.TakeSnapshot()
				if name == "snapshots" { // The nodes have no mark, and detect the restore.
					c.restoreAll(backup)
					clear(c.acknowledged)
					c.startAll()
				} else {
					c.startRestored(backup)
				}
				c.waitUntilReady()
				ids := intact.appendRecords(30)

				c.killAll()
				stale.disk.Restore(snapshot)
				c.startAll()
				c.clock.RunFor(5 * time.Second)
				for _, id := range append(ids, intact.appendRecords(1)...) {
					if content, err := intact.readContent(id); err != nil || content.State != sequencer.ContentAvailable {
						t.Fatalf("block %d has state %d and error %v, expected its record", id.Sequence, content.State, err)
					}
				}
				if !stale.getMarks().HasDiscardedData() {
					t.Fatal("the rolled-back node has not moved its data aside")
				}
				c.checkAcknowledged()
			})
		}
	}
}

func TestRestoreSurvivesAPowerLossAtEachStep(t *testing.T) {
	t.Parallel()
	for step := range testtool.SelectCaseCount[uint64](60) {
		c := startCluster(t, step)
		kept := c.nodes[0].appendRecords(5)[0]
		backup, payload := c.nodes[0].takeBackup(), c.acknowledged[kept]
		c.nodes[0].appendRecords(5)
		c.checkAcknowledged()
		backupID := c.nodes[0].Status().ClusterID
		c.startRestored(backup)
		c.acknowledged[kept] = payload
		c.waitUntil("a new cluster", func() bool { return c.nodes[step%3].Status().ClusterID != backupID })
		c.clock.RunFor(time.Duration(step) * 100 * time.Microsecond)
		for _, member := range c.nodes {
			member.powerOff()
		}
		c.startAll()
		c.waitUntilReady()
		c.nodes[0].appendRecords(1)
		c.checkAcknowledged()
	}
}

func TestRestoreNeedsAllThreeNodesUnlessOverridden(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(5)
	c.checkAcknowledged()
	c.startRestored(c.nodes[0].takeBackup())
	leader, absent := c.nodes[0], c.nodes[2]
	absent.kill()
	c.clock.RunFor(20 * time.Second)
	leader.checkWaiting("node 2")
	for _, member := range c.nodes {
		member.OverrideSiblings()
	}
	c.waitUntil("a ready node", leader.isReady)
	leader.appendRecords(1)
	absent.start()
	c.checkAcknowledged()
}

func TestRestartKeepsTheWaitOfADetectedRestore(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(5)
	c.checkAcknowledged()
	for _, member := range c.nodes {
		member.unlinkedPeers = member.ListPeers()[1:]
	}
	c.startRestored(nil)
	for range 2 {
		c.clock.RunFor(20 * time.Second)
		c.findLeader().checkWaiting("because the own chain was restored")
		for _, member := range c.nodes {
			member.powerOff()
		}
		c.startAll()
	}
	for _, member := range c.nodes {
		member.unlinkedPeers = nil
	}
	c.waitUntilReady()
	if slices.ContainsFunc(c.nodes[:], func(member *node) bool { return member.getMarks().IsRestored() }) {
		t.Error("a ready node keeps the mark of the restore")
	}
}

func TestBootstrapWaitsForAPeerThatHasReportedOwnBlocks(t *testing.T) {
	for _, isExcluded := range []bool{false, true} {
		c := startCluster(t, 1)
		c.nodes[0].appendRecords(5)
		c.checkAcknowledged()
		peers := c.nodes[0].ListPeers()
		c.emptyPeer = peers[0]
		holder := peers[1:]
		c.startRestored(nil)
		// The holder's links open late, and close again before its blocks arrive.
		for _, step := range []struct {
			isLinked bool
			duration time.Duration
		}{{false, 3 * time.Second}, {true, 10 * time.Second}, {false, 10 * time.Second}} {
			for _, member := range c.nodes {
				member.isGateClosed, member.unlinkedPeers = true, holder
				if step.isLinked {
					member.unlinkedPeers = nil
					member.OverridePeers()
				}
			}
			c.clock.RunFor(step.duration)
			c.findLeader().checkWaiting("these peers")
		}
		if isExcluded {
			c.nodes[1].ExcludePeers(holder)
			c.waitUntilReady()
			continue
		}
		for _, member := range c.nodes {
			member.isGateClosed, member.unlinkedPeers = false, nil
		}
		c.waitUntilReady()
		if next := c.nodes[0].appendRecords(1)[0]; next.Sequence != 6 {
			t.Fatalf("next sequence is %d, expected 6", next.Sequence)
		}
	}
}

// The cluster fails the test if a sequence is signed twice.
func TestPublishedSequenceIsNotSignedAgainAroundTheAlarm(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := startCluster(t, 1)
		c.nodes[0].appendRecords(1)
		backup := c.nodes[0].takeBackup()
		c.checkAcknowledged()
		earlyCount := len(c.published)
		c.nodes[0].appendRecords(1)
		c.checkAcknowledged()
		// The nodes lose block 2, and its only holder returns after their confirmation.
		published := c.published
		c.published = published[:earlyCount]
		c.restoreAll(backup)
		clear(c.acknowledged)
		c.startAll()
		c.waitUntilReady()
		c.published = published
		leader := c.findLeader()
		leader.fetchPublished()
		if !isRestarted {
			_, follower, _ := c.getRoles()
			c.checkError(follower.tryAppend(c.newRequest()).Err, sequencer.ErrSigningStopped)
			if head := leader.Status().Head; head.Sequence != 1 {
				t.Fatalf("the log has committed block %s, which prevents the adoption of the published one", head)
			}
			continue
		}
		for _, member := range c.nodes {
			c.waitUntil("the alarm", func() bool { return member.Status().Alarm != "" })
		}
		leader.kill()
		leader.isGateClosed = true
		leader.start()
		c.clock.RunFor(3 * time.Second)
		leader.checkWaiting("later own blocks")
		leader.isGateClosed = false
		c.waitUntil("the adoption", leader.isReady)
		if next := leader.appendRecords(1)[0]; next.Sequence != 3 {
			t.Fatalf("next sequence is %d, expected 3", next.Sequence)
		}
	}
}

func TestEveryNodeKnowsTheAdoptedSequenceAcrossRestarts(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(300) // A checkpoint follows their adoption.
	c.checkAcknowledged()
	c.startRestored(nil)
	for range 2 {
		c.waitUntilReady()
		for _, member := range c.nodes {
			if sequence, err := waitForValue(c, member.GetAdoptedSequence); sequence != 300 || err != nil {
				t.Fatalf("node %d returns %d and error %v, expected 300", member.peer.NodeIndex, sequence, err)
			}
		}
		c.clock.RunFor(2 * time.Minute)
		c.killAll()
		c.startAll()
	}
}

func TestRestoredBarredMemberNamesItsWaitAndNeedsOneOverride(t *testing.T) {
	c := startCluster(t, 1)
	id := c.nodes[0].appendRecords(1)[0]
	backup := c.nodes[0].takeBackup()
	c.barredMember = c.member.ID
	for _, member := range c.nodes {
		member.unlinkedPeers = member.ListPeers()
	}
	c.startRestored(backup)
	c.clock.RunFor(20 * time.Second)
	if status := c.nodes[0].Status(); status.IsReadOnly || !strings.Contains(status.WaitingFor, "lace override peers") {
		t.Fatalf("the status is %+v, expected a wait that names the override", status)
	}
	c.nodes[0].OverridePeers()
	// A block of a stolen key is no sign of another restore.
	for _, published := range [][]*block.HashedRange{nil, {c.member.NewChain().Extend(5)}} {
		c.clock.RunFor(20 * time.Second)
		c.killAll()
		c.published = published
		c.startAll()
		c.clock.RunFor(5 * time.Second)
		for _, member := range c.nodes {
			_, err := member.readContent(id)
			c.checkError(err, nil)
		}
	}
}

func TestRestoreWaitsForAPeerThatOnlyAFollowerKnows(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(1)
	c.checkAcknowledged()
	c.configure = func(options *sequencer.Options) { options.UnknownPeerWait = 6 * time.Second }
	c.startRestored(c.nodes[0].takeBackup())
	c.clock.RunFor(5 * time.Second)
	leader, follower, _ := c.getRoles()
	leader.checkWaiting("admitted after the backup")
	later := []block.MemberID{{1}}
	follower.laterPeers, follower.unlinkedPeers = later, later
	c.clock.RunFor(20 * time.Second)
	leader.checkWaiting(later[0].String())
	for _, member := range c.nodes {
		member.laterPeers, member.unlinkedPeers = later, nil
	}
	c.waitUntilReady()
}

func TestTwoNodesContinueIfTheLeaderFailsRightAfterABootstrap(t *testing.T) {
	for seed := range testtool.SelectCaseCount[uint64](20) {
		c := newCluster(t, seed)
		for _, member := range c.nodes { // Their ticks must not coincide.
			member.start()
			c.clock.RunFor(40 * time.Millisecond)
		}
		c.waitUntil("a ready leader", func() bool { return c.findLeader() != nil && c.findLeader().isReady() })
		leader, follower, _ := c.getRoles()
		c.clock.RunFor(2 * time.Millisecond)
		leader.kill()
		c.clock.RunFor(2 * time.Second)
		follower.appendRecords(1)
	}
}

func TestVoucherOnADiskFromBeforeARestoreDoesNotStopItsSiblings(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](16) {
		c := startCluster(t, seed)
		stale, partner, third := c.nodes[0], c.nodes[1], c.nodes[2]
		stale.appendRecords(300)
		c.checkAcknowledged()
		pairWithoutThird := func() {
			third.kill()
			c.waitUntil("the pairing", func() bool { return stale.Status().IsPaired && partner.Status().IsPaired })
		}
		pairWithoutThird()
		snapshot := stale.disk.TakeSnapshot()
		c.startRestored(nil)
		c.waitUntilReady()
		partner.appendRecords(1)
		if isPairedAgain := seed%2 == 0; isPairedAgain {
			pairWithoutThird()
			stale.kill()
		} else {
			c.killAll()
		}
		stale.disk.Restore(snapshot)
		c.startAll()
		c.waitUntil("two ready nodes", func() bool { return partner.isReady() && third.isReady() })
		third.appendRecords(1)
	}
}

func TestOverrideAtAnIntactNodeLetsNoDiskFromBeforeARestoreWin(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](12) {
		c := startCluster(t, seed)
		stale, overridden, late := c.nodes[0], c.nodes[1], c.nodes[2]
		stale.appendRecords(3)
		c.checkAcknowledged()
		snapshot := stale.disk.TakeSnapshot()
		c.startRestored(nil)
		c.waitUntilReady()
		ids := late.appendRecords(10)
		c.checkAcknowledged()
		c.killAll()
		stale.disk.Restore(snapshot)
		stale.start()
		overridden.start()
		c.clock.RunFor(time.Second)
		overridden.OverrideSiblings()
		c.clock.RunFor(time.Second)
		late.start()
		c.waitUntil("two ready nodes", func() bool { return overridden.isReady() && late.isReady() })
		for _, id := range ids {
			if content, err := late.readContent(id); err != nil || content.State != sequencer.ContentAvailable {
				t.Fatalf("seed %d: block %d has state %d and error %v, expected its record", seed, id.Sequence, content.State, err)
			}
		}
	}
}

func TestOverrideAtANodeThatMissedARestoreKeepsTheLaterRecords(t *testing.T) {
	t.Parallel()
	for _, isThirdReplaced := range []bool{false, true} {
		c := startCluster(t, 1)
		holder, lagging, third := c.nodes[0], c.nodes[1], c.nodes[2]
		holder.appendRecords(3)
		c.checkAcknowledged()
		c.startRestored(holder.takeBackup())
		lagging.kill()
		c.clock.RunFor(time.Second)
		holder.OverrideSiblings()
		third.OverrideSiblings()
		c.waitUntil("a ready node", holder.isReady)
		holder.appendRecords(3)
		c.killAll()
		holder.start()
		lagging.start()
		c.clock.RunFor(time.Second)
		for range 2 { // The first discards its copy of the backup.
			lagging.OverrideSiblings()
			c.clock.RunFor(2 * time.Second)
		}
		if isThirdReplaced {
			third.disk.Wipe()
		} else {
			holder.OverrideSiblings()
			c.waitUntil("a ready node", lagging.isReady)
		}
		if third.start(); isThirdReplaced { // The lagging node has discarded its data too.
			c.recoverFrom(holder)
		}
		c.waitUntilReady()
		c.checkAcknowledged()
	}
}

func TestDiskFromBeforeARestoreWinsNoElectionWithAnEmptyNode(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](16) {
		c := startCluster(t, seed)
		stale, intact, empty := c.nodes[0], c.nodes[1], c.nodes[2]
		stale.appendRecords(3)
		c.checkAcknowledged()
		snapshot := stale.disk.TakeSnapshot()
		c.raiseTerm(8)
		laterSnapshot := stale.disk.TakeSnapshot()
		c.startRestored(nil)
		c.waitUntilReady()
		intact.appendRecords(10)
		c.checkAcknowledged()
		stale.kill()
		empty.kill()
		isJointRestart := seed%2 == 0
		if isJointRestart {
			intact.kill()
		}
		stale.disk.Restore(snapshot)
		empty.disk.Wipe()
		c.startAll()
		c.clock.RunFor(10 * time.Second)
		if status := intact.Status(); status.Alarm != "" || status.LeaderIndex == stale.peer.NodeIndex {
			t.Fatalf("seed %d: the intact node has status %+v, expected no alarm and another leader", seed, status)
		}
		c.recoverFrom(intact) // Two disks are lost.
		c.checkAcknowledged()

		// The log must not have continued in the old disk's cluster.
		c.killAll()
		stale.disk.Restore(laterSnapshot)
		c.startAll()
		c.waitUntilReady()
		c.checkAcknowledged()
	}
}

// The snapshot is of a replaced disk that has taken the cluster's term, but has copied no entry yet.
func TestTermOnADiskFromBeforeARestoreLosesNoRecord(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](18) {
		c := startCluster(t, seed)
		_, stale, intact := c.getRoles()
		intact.appendRecords(3)
		c.checkAcknowledged()
		stale.kill()
		stale.disk.Wipe()
		stale.start()
		c.waitUntil("a term", func() bool { return stale.Status().Term > 0 })
		c.isolate(stale)
		c.clock.RunFor(time.Second)
		snapshot := stale.disk.TakeSnapshot()
		c.links.Heal()
		c.waitUntilReady()
		c.raiseTerm(8)
		laterSnapshot := stale.disk.TakeSnapshot()
		c.startRestored(nil)
		c.waitUntilReady()
		intact.appendRecords(10)
		c.checkAcknowledged()

		for round, disk := range []*simdisk.Snapshot{snapshot, laterSnapshot} {
			if stale.kill(); round > 0 || seed%3 > 0 {
				c.killAll()
			}
			stale.disk.Restore(disk)
			if round == 0 && seed%3 == 2 {
				stale.start()
				intact.start()
				c.clock.RunFor(time.Second)
				intact.OverrideSiblings()
				c.clock.RunFor(time.Second)
			}
			c.startAll()
			c.waitUntilReady()
			c.checkAcknowledged()
		}
	}
}
