package sequencer_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestRestartCountsTheReportsOnEveryNodesLinks(t *testing.T) {
	for linkedIndex := range 3 {
		c := startCluster(t, 1)
		c.nodes[0].appendRecords(3)
		c.checkAcknowledged()
		c.killAll()
		for index, member := range c.nodes {
			if index != linkedIndex {
				member.unlinkedPeers = member.ListPeers()
			}
		}
		c.startAll()
		c.waitUntilReady()
	}
}

func TestRestoreWaitsForEveryPeerUntilItIsExcluded(t *testing.T) {
	for name, isMarked := range map[string]bool{"lace restore": true, "snapshots that lack a published block": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			id := c.nodes[0].appendRecords(1)[0]
			backup := c.nodes[0].takeBackup()
			if !isMarked {
				c.nodes[0].appendRecords(1)
			}
			c.checkAcknowledged()
			c.restoreAll(backup)
			c.configure = func(options *sequencer.Options) { options.IsRestored = isMarked }
			// One node of a peer is not enough.
			silent := c.nodes[0].ListPeers()[1:]
			c.nodes[0].unlinkedPeers, c.nodes[1].unlinkedPeers = silent, silent
			c.startAll()
			c.clock.RunFor(3 * time.Second)
			c.findLeader().OverridePeers()
			c.clock.RunFor(time.Minute)
			peer, _ := c.consortium.Roster.Member(silent[0])
			for _, member := range c.nodes {
				_, err := member.readContent(id)
				c.checkError(err, sequencer.ErrUnavailable)
				if waitingFor := member.Status().WaitingFor; !strings.HasSuffix(waitingFor, ": "+strconv.Quote(peer.Name)) {
					t.Fatalf("node %d waits for %q, expected only %q", member.peer.NodeIndex, waitingFor, peer.Name)
				}
			}
			_, follower, _ := c.getRoles()
			follower.ExcludePeers([]block.MemberID{peer.ID})
			c.waitUntilReady()
		})
	}
}

func TestRestoreWaitsForTheThirdNodeOfAPeerUntilItIsOverridden(t *testing.T) {
	const unknownPeerWait = 6 * time.Second
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(1)
	backup := c.nodes[0].takeBackup()
	c.checkAcknowledged()
	c.restoreAll(backup)
	c.configure = func(options *sequencer.Options) { options.IsRestored, options.UnknownPeerWait = true, unknownPeerWait }
	c.nodes[0].unlinkedPeers = c.nodes[0].ListPeers()[1:]
	c.startAll()
	c.clock.RunFor(time.Minute)
	leader := c.findLeader()
	peer, _ := c.consortium.Roster.Member(c.nodes[0].unlinkedPeers[0])
	if waitingFor := leader.Status().WaitingFor; !strings.HasPrefix(waitingFor, "the third node") ||
		!strings.HasSuffix(waitingFor, ": "+strconv.Quote(peer.Name)) {
		t.Fatalf("the leader waits for %q, expected the third node of %q", waitingFor, peer.Name)
	}
	leader.OverridePeers()
	c.clock.RunFor(unknownPeerWait - time.Second)
	if leader.Status().WaitingFor == "" {
		t.Fatal("the override has also ended the wait for unknown peers")
	}
	c.waitUntilReady()
}
