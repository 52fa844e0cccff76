package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// An empty log outvotes nothing, so the old disk starts Raft, and its running siblings take its term.
func TestBootstrapLeavesTheHistoryOfADiskThatReturnsDuringIt(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](8) {
		c := startCluster(t, seed)
		first, empty, returning := c.nodes[0], c.nodes[1], c.nodes[2]
		first.appendRecords(3)
		c.checkAcknowledged()
		earlyDisk := returning.disk.TakeSnapshot()
		c.killAll()
		first.start()
		empty.start()
		c.clock.RunFor(time.Second)
		for _, member := range c.nodes[:2] { // The overrides raise the term beyond that of the bootstrap's elections.
			member.OverrideSiblings()
			c.clock.RunFor(time.Second)
		}
		c.startAll()
		c.waitUntilReady()
		first.appendRecords(1)
		c.checkAcknowledged()
		lateDisk, oldHistory := first.disk.TakeSnapshot(), first.Status().History

		c.restoreAll(nil)
		clear(c.acknowledged)
		for _, member := range c.nodes {
			c.checkError(member.getMarks().MarkRestored(), nil)
		}
		c.startAll()
		c.waitUntil("three terms", func() bool {
			return first.Status().Term > 0 && empty.Status().Term > 0 && returning.Status().Term > 0
		})
		c.isolate(empty)
		if hasFirstElection := seed%2 == 0; hasFirstElection {
			c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
			c.clock.RunFor(10 * time.Millisecond)
		}
		returning.kill()
		returning.disk.Restore(earlyDisk)
		c.links.Partition(func(from, to network.Peer) bool { return from != returning.peer && to != returning.peer })
		returning.start()
		c.waitUntil("the old disk's term", func() bool { return first.Status().History >= oldHistory })
		c.links.Heal()
		c.clock.RunFor(5 * time.Second)
		if first.Status().Alarm != "" { // The old disk has won, and lacks the entry of the first election.
			first.kill()
			first.disk.Wipe()
			first.start()
		}
		c.waitUntilReady()
		ids := empty.appendRecords(10)
		c.checkAcknowledged()
		if empty.Status().History == oldHistory {
			t.Errorf("seed %d: the bootstrap has ended in history %d, expected a new one", seed, oldHistory)
		}

		c.killAll()
		first.disk.Restore(lateDisk)
		c.startAll()
		c.waitUntil("a ready node", empty.isReady)
		for _, id := range ids {
			if content, err := empty.readContent(id); err != nil || content.State != sequencer.ContentAvailable {
				t.Fatalf("seed %d: block %d has state %d and error %v, expected its record", seed, id.Sequence, content.State, err)
			}
		}
	}
}

// Only the node with the bootstrap setting can win the first election, but any can win the next.
func TestEveryLeaderOfAFirstStartWaitsForAllThreeLogsInTheNewHistory(t *testing.T) {
	c := newCluster(t, 1)
	marked := c.nodes[0]
	c.configure = func(options *sequencer.Options) { options.Bootstrap = options.Self == marked.peer }
	c.startAll()
	c.waitUntil("a new history", func() bool { return c.nodes[1].Status().History > 0 })
	marked.kill()
	c.clock.RunFor(2 * time.Second)
	c.findLeader().checkWaiting("node 0 to store the log")
	marked.start()
	c.waitUntilReady()
	marked.appendRecords(1)
}

func TestLeadersOfOneRestoreDrawOneHistory(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(1)
	c.checkAcknowledged()
	for _, member := range c.nodes {
		member.isGraphRecovering = true // Each leader yields after 2 s.
	}
	backupHistory := c.nodes[0].Status().History
	c.startRestored(c.nodes[0].takeBackup())
	c.waitUntil("a new history", func() bool { return c.nodes[0].Status().History > backupHistory })
	drawn := c.nodes[0].Status()
	c.clock.RunFor(20 * time.Second)
	if status := c.nodes[0].Status(); status.History != drawn.History || status.Term < drawn.Term+3 {
		t.Fatalf("term %d follows term %d, expected three more elections in the same history", status.Term, drawn.Term)
	}
}

func TestDiskWithoutDataFromAnEarlierBootstrapStopsNoSibling(t *testing.T) {
	t.Parallel()
	// The old disk's history is the higher one in about half of the seeds.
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
		if !stale.isReady() {
			stale.checkWaiting("an operator")
			stale.kill()
			stale.disk.Wipe()
			stale.start()
		}
		c.checkAcknowledged()
	}
}
