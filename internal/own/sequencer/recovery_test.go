package sequencer_test

import (
	"bytes"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// checkWaiting checks that a node refuses appends and says why.
func (n *node) checkWaiting(expectedReason string) {
	n.cluster.Helper()
	err := n.tryAppend(n.cluster.newRequest()).Err
	n.cluster.checkError(err, sequencer.ErrUnavailable)
	if !strings.Contains(err.Error(), expectedReason) {
		n.cluster.Fatalf("node %d refuses with %q, expected the reason %q", n.peer.NodeIndex, err, expectedReason)
	}
}

func (n *node) takeBackup() map[string]*bytes.Buffer {
	backup, err := waitForValue(n.cluster, n.Backup)
	n.cluster.checkError(err, nil)
	files := map[string]*bytes.Buffer{}
	n.cluster.checkError(backup.WriteFiles(func(name string, _ int64) (io.Writer, error) {
		files[name] = &bytes.Buffer{}
		return files[name], nil
	}), nil)
	return files
}

func (c *cluster) restoreAll(files map[string]*bytes.Buffer) {
	for _, member := range c.nodes {
		member.kill()
		member.disk.Wipe()
		c.checkError(member.disk.FS().MkdirAll(ownDirectory, 0o700), nil)
		for name, data := range files {
			c.checkError(durable.ReplaceFile(member.disk.FS(), path.Join(ownDirectory, name), bytes.Clone(data.Bytes())), nil)
		}
	}
}

func (c *cluster) killAll() {
	for _, member := range c.nodes {
		member.kill()
	}
}

func TestFirstStartNeedsBootstrap(t *testing.T) {
	c := newCluster(t, 1)
	c.configure = func(options *sequencer.Options) { options.Bootstrap = false }
	c.startAll()
	c.clock.RunFor(10 * time.Second)
	c.nodes[0].checkWaiting("bootstrap")
	c.nodes[2].kill()
	c.configure = func(*sequencer.Options) {}
	c.startAll()
	c.waitUntilReady()
	c.nodes[0].appendRecords(1)
}

func TestThreeRestoredNodesSignNothingUntilPeersAnswer(t *testing.T) {
	c := startCluster(t, 1)
	kept := c.nodes[0].appendRecords(20)
	erasedContent := testnetwork.Must(c.nodes[0].readContent(kept[3]))
	backup := c.nodes[1].takeBackup()
	lost := c.nodes[0].appendRecords(1000)
	c.nodes[2].eraseRecords(kept[3], kept[4], lost[0])
	c.checkAcknowledged()

	c.arePeersReachable = false
	c.restoreAll(backup)
	clear(c.acknowledged)
	for range 2 {
		c.killAll()
		c.startAll()
		c.clock.RunFor(5 * time.Second)
		c.findLeader().checkWaiting("peers")
		for _, member := range c.nodes {
			_, err := member.readContent(kept[3])
			c.checkError(err, sequencer.ErrUnavailable)
		}
	}
	c.arePeersReachable = true
	c.waitUntilReady()
	if next := c.nodes[0].appendRecords(1)[0]; next.Sequence != 1022 {
		t.Fatalf("next sequence is %d, expected 1022", next.Sequence)
	}
	for id, expected := range map[block.ID]sequencer.ContentState{
		kept[0]: sequencer.ContentAvailable, kept[3]: sequencer.ContentErased, kept[4]: sequencer.ContentErased,
		lost[999]: sequencer.ContentLost,
	} {
		content, err := c.nodes[1].readContent(id)
		if err != nil || content.State != expected ||
			(content.ErasureSequence == 1021) != (expected == sequencer.ContentErased) {
			t.Fatalf("block %d is %+v with error %v, expected state %d", id.Sequence, content, err, expected)
		}
	}
	c.clock.RunFor(time.Second)
	c.checkAbsent(erasedContent.Record.Payload.Content)
	c.checkAcknowledged()
}

func TestEmptyPeerSetConfirmsOnlyAChainThatNoOtherMemberCanHold(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isSoleMember  bool
		restoredCount int
		isWaiting     bool
	}{
		"restart of a sole member":            {true, 0, false},
		"restart without configured peers":    {false, 0, true},
		"restore of a sole member":            {true, 3, true},
		"restore of one node, two left empty": {true, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range testtool.SelectCaseCount[uint64](10) {
				c := newCluster(t, seed)
				c.hasNoPeers, c.areOthersBarred = true, test.isSoleMember
				c.startAll()
				c.waitUntilReady()
				c.nodes[0].appendRecords(3)
				if backup := c.nodes[0].takeBackup(); test.restoredCount > 0 {
					c.restoreAll(backup)
					for _, member := range c.nodes[test.restoredCount:] {
						member.disk.Wipe()
					}
				}
				for _, member := range c.nodes[:test.restoredCount] {
					c.checkError(member.getMarks().BeginRestore(c.random.Uint64()), nil)
				}
				// After the first round, each node has the log and can lead.
				for range 2 {
					c.killAll()
					c.startAll()
					c.clock.RunFor(5 * time.Second)
					if test.isWaiting {
						c.findLeader().checkWaiting("this node has none")
					}
				}
				if test.isWaiting {
					c.nodes[1].OverridePeers()
				}
				c.waitUntilReady()
				c.nodes[0].appendRecords(1)
				c.checkAcknowledged()
			}
		})
	}
}

func TestResigningLeaderHasASuccessorBeforeItStops(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, _ := c.getRoles()
	pending := follower.startAppend(c.newRequest())
	isDone := false
	leader.Resign(func() { isDone = true })
	c.waitUntil("the resignation", func() bool { return isDone })
	successor := c.findLeader()
	if successor == nil || successor == leader {
		t.Fatalf("node %d has no successor", leader.peer.NodeIndex)
	}
	term := successor.Status().Term
	leader.kill()
	c.checkError(c.waitForResults(pending)[0].Err, nil)
	follower.appendRecords(1)
	if successor.Status().Term != term {
		t.Fatalf("term is %d after the stop, expected %d", successor.Status().Term, term)
	}
}

func TestResignationEndsIfAllNodesStop(t *testing.T) {
	c := startCluster(t, 1)
	for _, member := range c.nodes {
		member.Resign(func() { c.clock.Schedule(0, member.kill) })
	}
	areAllStopped := func() bool { return !slices.ContainsFunc(c.nodes[:], func(n *node) bool { return n.isRunning }) }
	if !c.clock.RunUntil(100*time.Millisecond, areAllStopped) {
		t.Fatal("a node still waits for a successor")
	}
}

func TestThreeWipedNodesWithBootstrapContinueThePublishedChain(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(10)
	c.checkAcknowledged()
	c.restoreAll(nil)
	c.startAll()
	c.waitUntilReady()
	if next := c.nodes[0].appendRecords(1)[0]; next.Sequence != 11 {
		t.Fatalf("next sequence is %d, expected 11", next.Sequence)
	}
}

func TestTwoRolledBackNodesWithdrawTheStaleLeadersConfirmation(t *testing.T) {
	c := startCluster(t, 1)
	stale, first, second := c.getRoles()
	stale.appendRecords(5)
	c.checkAcknowledged()
	firstSnapshot, secondSnapshot := first.disk.TakeSnapshot(), second.disk.TakeSnapshot()
	stale.setPaused(true)
	stale.isGateClosed = true
	first.appendRecords(5)
	c.waitUntil("publication", func() bool { return c.getPublishedSequence() == 10 })
	first.kill()
	second.kill()
	first.disk.Restore(firstSnapshot)
	second.disk.Restore(secondSnapshot)
	c.arePeersReachable, stale.isGateClosed = false, false
	stale.setPaused(false)
	c.startAll()
	c.clock.RunFor(5 * time.Second)
	stale.checkWaiting("peers")
	c.arePeersReachable = true
	c.waitUntilReady()
	if next := stale.appendRecords(1)[0]; next.Sequence != 11 {
		t.Fatalf("next sequence is %d, expected 11", next.Sequence)
	}
}

func TestOneRestartNeedsNoPeers(t *testing.T) {
	c := startCluster(t, 1)
	c.arePeersReachable = false
	for _, member := range c.nodes {
		member.kill()
		member.start()
		c.waitUntilReady()
		member.appendRecords(1)
	}
}

func TestPowerLossAtEachStepLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	for step := range testtool.SelectCaseCount(90) {
		c := startCluster(t, uint64(step))
		for elapsed := 0; elapsed < 100+step/3; elapsed++ {
			if elapsed%4 == 0 {
				c.nodes[elapsed%3].startAppend(c.newRequest())
			}
			c.clock.RunFor(150 * time.Microsecond)
		}
		for _, index := range c.random.Perm(3)[:1+step%3] {
			c.nodes[index].powerOff()
		}
		c.startAll()
		c.clock.RunFor(5 * time.Second)
		c.waitUntilReady()
		c.nodes[0].appendRecords(1)
		c.checkAcknowledged()
	}
}

func TestPausedLeaderIsFencedAndItsRequestsCommitOnce(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, _ := c.getRoles()
	first := leader.appendRecords(1)[0]
	leader.setPaused(true)
	follower.appendRecords(100)
	follower.eraseRecords(first)
	pending := leader.startAppend(c.newRequest())
	content, err := waitForValue(c, func(done func(sequencer.Content, error)) {
		leader.ReadContent(first, done)
		leader.setPaused(false)
	})
	if err != nil || content.State != sequencer.ContentErased {
		t.Fatalf("the resumed leader read state %d with error %v, expected the erasure", content.State, err)
	}
	if result := c.waitForResults(pending)[0]; result.Err != nil || result.ID.Sequence != 103 {
		t.Fatalf("queued append has result %+v, expected sequence 103", result)
	}
	c.checkAcknowledged()
}

func TestStaleDiskCountsTowardNoQuorum(t *testing.T) {
	for _, isWiped := range []bool{true, false} {
		c := startCluster(t, 1)
		leader, stale, lagging := c.getRoles()
		leader.appendRecords(5)
		snapshot := stale.disk.TakeSnapshot()
		c.isolate(lagging)
		leader.appendRecords(20)
		leader.kill()
		stale.kill()
		stale.disk.Restore(snapshot)
		if isWiped {
			stale.disk.Wipe()
		}
		c.links.Heal()
		stale.start()
		c.clock.RunFor(10 * time.Second)
		stale.checkWaiting("an answer from node")
		lagging.checkWaiting("leader")
		leader.start()
		c.waitUntilReady()
		c.checkAcknowledged()
	}
}

func TestRecoveringNodeVotesForNoShorterLog(t *testing.T) {
	c := startCluster(t, 1)
	leader, wiped, lagging := c.getRoles()
	c.isolate(lagging)
	leader.appendRecords(20)
	wiped.kill()
	wiped.disk.Wipe()
	c.links.Heal()
	c.links.Partition(func(from, to network.Peer) bool { return from != wiped.peer && to != wiped.peer })
	wiped.start()
	c.waitUntil("both answers", func() bool { return strings.HasPrefix(wiped.Status().WaitingFor, "entry") })
	c.isolate(leader)
	c.clock.RunFor(10 * time.Second)
	if role := lagging.Status().Role; role == sequencer.RoleLeader {
		t.Fatal("the node without the acknowledged entries leads")
	}
	c.links.Heal()
	c.checkAcknowledged()
}

func TestWipedFollowerCatchesUpUnderLiveLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, follower, _ := c.getRoles()
	leader.appendRecords(3000)
	follower.kill()
	follower.disk.Wipe()
	term := leader.Status().Term
	follower.start()
	c.waitUntil("a new term", func() bool { return leader.Status().Term > term })
	start := c.clock.Elapsed()
	leader.appendRecords(1)
	if c.clock.Elapsed()-start > 100*time.Millisecond {
		t.Fatalf("the new term delayed an append by %s of simulated time", c.clock.Elapsed()-start)
	}
	c.checkAcknowledged()
}

func TestOverridesResumeWithoutSiblingAndPeers(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(5)
	c.checkAcknowledged()
	c.killAll()
	c.arePeersReachable = false
	for _, member := range c.nodes[:2] {
		member.start()
	}
	c.clock.RunFor(5 * time.Second)
	for _, member := range c.nodes[:2] {
		member.checkWaiting("node 2")
		member.OverrideSiblings()
	}
	c.clock.RunFor(5 * time.Second)
	follower := c.nodes[1-c.findLeader().peer.NodeIndex]
	follower.checkWaiting("peers")
	follower.OverridePeers()
	c.waitUntil("a ready follower", follower.isReady)
	follower.appendRecords(1)
	c.arePeersReachable = true
	c.startAll()
	c.checkAcknowledged()
}

func TestNodeWithEntriesLostByOverrideStops(t *testing.T) {
	c := startCluster(t, 1)
	holder, wiped, lagging := c.getRoles()
	c.arePeersReachable = false
	c.isolate(lagging)
	holder.appendRecords(100)
	c.clock.RunFor(time.Second)
	holder.kill()
	wiped.kill()
	wiped.disk.Wipe()
	c.links.Heal()
	wiped.start()
	c.clock.RunFor(5 * time.Second)
	wiped.OverrideSiblings()
	c.arePeersReachable = true
	c.waitUntil("a ready node", wiped.isReady)
	holder.start()
	c.waitUntil("the alarm", func() bool { return holder.Status().Alarm != "" })
	c.checkError(holder.tryAppend(c.newRequest()).Err, sequencer.ErrSigningStopped)
}

func TestOwnBlockFromOutsideTheLogStopsSigning(t *testing.T) {
	for _, committedCount := range []int{0, 2} {
		c := startCluster(t, 1)
		c.arePeersReachable = false
		c.nodes[0].appendRecords(committedCount)
		c.arePeersReachable, c.published = true, []*block.HashedRange{c.member.NewChain().Extend(1)}
		for _, member := range c.nodes {
			member.fetchPublished()
			member.isGateClosed = true // A range that is being signed must not reach the peers' other branch.
		}
		for _, member := range c.nodes {
			c.waitUntil("the alarm", func() bool { return member.Status().Alarm != "" })
			c.checkError(member.tryAppend(c.newRequest()).Err, sequencer.ErrSigningStopped)
		}
	}
}

func TestRestartOfAPartnerAndTheAbsentNodeNeedsNoPeers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		c := startCluster(t, seed)
		running, partner, absent := c.nodes[seed%3], c.nodes[(seed+1)%3], c.nodes[(seed+2)%3]
		absent.kill()
		c.waitUntil("the pairing", func() bool { return running.Status().IsPaired && partner.Status().IsPaired })
		partner.appendRecords(3)
		c.arePeersReachable = false
		partner.kill()
		c.isolate(running) // The two get each other's answers first.
		c.startAll()
		c.clock.RunFor(time.Duration(seed/3) * time.Second)
		c.links.Heal()
		c.waitUntilReady()
		absent.appendRecords(1)
		c.arePeersReachable = true
		c.checkAcknowledged()
	}
}

// startUnfinishedRecovery starts a node that lacks entries, and stops its disk once it takes part in Raft.
func (n *node) startUnfinishedRecovery() {
	n.start()
	n.cluster.waitUntil("a term", func() bool { return n.Status().Term > 0 })
	n.loop.SetJobsHanging(true)
}

func TestRestartBesideARecoveringNodeNeedsNoPeersIfTheThirdHoldsItsEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, restarted, recovering := c.getRoles()
	recovering.kill()
	leader.appendRecords(5)
	recovering.startUnfinishedRecovery()
	c.clock.RunFor(time.Second)
	c.arePeersReachable = false
	restarted.kill()
	restarted.start()
	c.waitUntil("two ready nodes", func() bool { return leader.isReady() && restarted.isReady() })
	restarted.appendRecords(1)
}

func TestRestartBesideARecoveringNodeNeedsThePeersIfTheThirdLacksItsEntries(t *testing.T) {
	t.Parallel()
	for _, isDiskHanging := range []bool{true, false} {
		c := startCluster(t, 1)
		leader, lagging, recovering := c.getRoles()
		leader.appendRecords(1)
		c.clock.RunFor(time.Second)
		leaderSnapshot, recoveringSnapshot := leader.disk.TakeSnapshot(), recovering.disk.TakeSnapshot()
		lagging.isGateClosed = true
		c.links.Disconnect(leader.peer, lagging.peer)
		leader.appendRecords(5)
		c.waitUntil("publication", func() bool { return c.getPublishedSequence() == 6 })
		recovering.kill()
		recovering.disk.Restore(recoveringSnapshot)
		c.arePeersReachable = false
		recovering.startUnfinishedRecovery()
		recovering.loop.SetJobsHanging(isDiskHanging)
		leader.kill()
		leader.disk.Restore(leaderSnapshot)
		leader.start()
		// The rolled-back leader answers the recovery, but cannot start without the lagging node's answer.
		c.clock.RunFor(5 * time.Second)
		lagging.startAppend(c.newRequest())
		c.clock.RunFor(5 * time.Second)
		c.links.Connect(leader.peer, lagging.peer, false)
		c.clock.RunFor(40 * time.Second)
		lagging.checkWaiting("peers")
	}
}
