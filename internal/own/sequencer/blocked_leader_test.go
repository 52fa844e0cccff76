package sequencer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/own/signer"
)

func TestOnlyNodeWithARecoveredGraphConfirmsAJointRestart(t *testing.T) {
	t.Parallel()
	for recoveredIndex := range 3 {
		c := startCluster(t, 1)
		c.nodes[0].appendRecords(1)
		c.checkAcknowledged()
		c.killAll()
		for index, member := range c.nodes {
			member.isGraphRecovering = index != recoveredIndex
		}
		c.startAll()
		if !c.clock.RunUntil(10*time.Second, c.nodes[recoveredIndex].isReady) {
			t.Fatalf("node %d waits for %q", recoveredIndex, c.nodes[recoveredIndex].Status().WaitingFor)
		}
		c.nodes[recoveredIndex].appendRecords(1)
	}
}

func TestOnlyNodeWithAWorkingKeyRepeatsTheErasuresOfARestore(t *testing.T) {
	t.Parallel()
	for workingIndex := range 3 {
		c := startCluster(t, 1)
		id := c.nodes[0].appendRecords(1)[0]
		backup := c.nodes[0].takeBackup()
		c.nodes[0].countErasures(id)
		c.clock.RunFor(time.Second)
		c.restoreAll(backup)
		c.installKeys(signer.Key{Signer: failingSigner{c.member.SigningKey}, Credential: c.member.Credential})
		working := c.nodes[workingIndex]
		working.keyring.SetKeys(c.watchKey(c.member.SigningKey, c.member.Credential))
		c.startAll()
		if !c.clock.RunUntil(10*time.Second, working.isReady) {
			t.Fatalf("node %d waits for %q", workingIndex, working.Status().WaitingFor)
		}
		c.waitUntilReady()
		c.expectContentState(id, sequencer.ContentErased)
	}
}

// startRestoreWithoutPeers restores a backup that lacks a published block, and returns while the nodes wait for their peers.
func startRestoreWithoutPeers(t *testing.T) *cluster {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(1)
	backup := c.nodes[0].takeBackup()
	c.nodes[0].appendRecords(1)
	c.checkAcknowledged()
	c.restoreAll(backup)
	c.configure = func(options *sequencer.Options) { options.IsRestored = true }
	c.arePeersReachable = false
	c.startAll()
	c.clock.RunFor(3 * time.Second)
	return c
}

func TestOnlyNodeWithTheLaterOwnBlocksEndsARestore(t *testing.T) {
	t.Parallel()
	for completeIndex := range 3 {
		c := startRestoreWithoutPeers(t)
		for index, member := range c.nodes {
			member.isGateClosed = index != completeIndex
		}
		c.arePeersReachable = true
		if !c.clock.RunUntil(4*time.Second, c.nodes[completeIndex].isReady) {
			t.Fatalf("node %d waits for %q", completeIndex, c.nodes[completeIndex].Status().WaitingFor)
		}
		c.nodes[completeIndex].appendRecords(1)
	}
}

func TestNoOverrideSkipsAnOwnBlockThatASiblingStores(t *testing.T) {
	t.Parallel()
	c := startRestoreWithoutPeers(t)
	leader, holder, _ := c.getRoles()
	for _, signed := range c.published {
		holder.storeRange(signed)
	}
	c.clock.RunFor(time.Second)
	leader.ExcludePeers(leader.ListPeers())
	leader.OverridePeers()
	c.clock.RunFor(500 * time.Millisecond)
	leader.checkWaiting("this node's graph to copy the own blocks up to sequence 2")
	c.waitUntilReady()
	if id := holder.appendRecords(1)[0]; id.Sequence <= 2 {
		t.Errorf("block %s takes a published sequence", id)
	}
}

func TestFalseReportOfALaterOwnBlockMovesNoLeadership(t *testing.T) {
	t.Parallel()
	c := startRestoreWithoutPeers(t)
	leader := c.findLeader()
	term := leader.Status().Term
	c.lyingPeer, c.arePeersReachable = leader.ListPeers()[0], true
	c.clock.RunFor(time.Minute)
	status := leader.Status()
	if status.Term != term || !strings.HasPrefix(status.WaitingFor, "later own blocks from these peers") {
		t.Fatalf("the leader of term %d waits for %q in term %d", term, status.WaitingFor, status.Term)
	}
	leader.ExcludePeers([]block.MemberID{c.lyingPeer})
	c.waitUntilReady()
}

func TestRestoreEndsBesideACutLinkAtTheLeader(t *testing.T) {
	t.Parallel()
	for offset := 1; offset <= 2; offset++ {
		c := startRestoreWithoutPeers(t)
		middle := c.nodes[(c.findLeader().peer.NodeIndex+offset)%3]
		c.links.Partition(func(from, to network.Peer) bool { return from != middle.peer && to != middle.peer })
		c.clock.RunFor(2 * time.Second)
		c.arePeersReachable = true
		c.waitUntilReady()
		middle.appendRecords(1)
	}
}

func TestOverrideOfSiblingsPassesOnlyFromALeaderToItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, isAtLeader := range []bool{true, false} {
		c := startRestoreWithoutPeers(t)
		leader, follower, dead := c.getRoles()
		dead.kill()
		c.clock.RunFor(3 * time.Second)
		if isAtLeader {
			leader.OverrideSiblings()
		} else {
			follower.OverrideSiblings()
		}
		leader.isGateClosed, c.arePeersReachable = isAtLeader, true
		if isReady := c.clock.RunUntil(30*time.Second, follower.isReady); isReady != isAtLeader {
			t.Errorf("isAtLeader is %t, and the follower waits for %q", isAtLeader, follower.Status().WaitingFor)
		}
	}
}
