package sequencer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

// checkRecordsAvailable fails the test unless the node has the content of each block of ids.
func (n *node) checkRecordsAvailable(ids []block.ID) {
	n.cluster.Helper()
	for _, id := range ids {
		content, err := n.readContent(id)
		n.cluster.checkError(err, nil)
		if content.State != sequencer.ContentAvailable {
			n.cluster.Fatalf("the acknowledged record of block %d is lost: its state is %d", id.Sequence, content.State)
		}
	}
}

// pairWithout kills absent, and waits until its siblings have paired.
func (c *cluster) pairWithout(absent *node) {
	absent.kill()
	first, second := c.nodes[(absent.peer.NodeIndex+1)%3], c.nodes[(absent.peer.NodeIndex+2)%3]
	c.waitUntil("the pairing", func() bool { return first.Status().IsPaired && second.Status().IsPaired })
}

// snapshotReplacedPartner replaces the disk of a paired node, and returns a snapshot of the new disk with the
// cluster's term and the promise to its partner, but without an entry.
func (c *cluster) snapshotReplacedPartner(replaced, third *node) *simdisk.Snapshot {
	c.pairWithout(third)
	replaced.kill()
	replaced.disk.Wipe()
	c.startAll()
	c.waitUntil("a term", func() bool { return replaced.Status().Term > 0 })
	c.isolate(replaced)
	c.clock.RunFor(time.Second)
	snapshot := replaced.disk.TakeSnapshot()
	c.links.Heal()
	c.waitUntilReady()
	return snapshot
}

// raiseTermByOverrides restarts all nodes, and overrides the wait for the last one at each of the others.
func (c *cluster) raiseTermByOverrides() {
	c.killAll()
	c.nodes[0].start()
	c.nodes[1].start()
	c.clock.RunFor(time.Second)
	for _, member := range c.nodes[:2] {
		member.OverrideSiblings()
		c.clock.RunFor(time.Second)
	}
	c.startAll()
	c.waitUntilReady()
}

// partialCopyScenario rolls one node back twice after a restore: to a snapshot of its replaced disk, and later to a
// complete one. By default, the node starts on the first with both siblings' answers.
type partialCopyScenario struct {
	startsOnVoucher  bool
	startsOnOverride bool
	// hasEarlierOverrides raises the complete snapshot's term by more than startsOnOverride raises the partial one's.
	hasEarlierOverrides bool
}

func (s partialCopyScenario) run(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := startCluster(t, seed)
			partner, stale, third := c.getRoles()
			partner.appendRecords(3)
			c.checkAcknowledged()
			partialSnapshot := c.snapshotReplacedPartner(stale, third)
			c.raiseTerm(8)
			if s.hasEarlierOverrides {
				c.raiseTermByOverrides()
			}
			completeSnapshot := stale.disk.TakeSnapshot()
			c.startRestored(nil)
			c.waitUntilReady()
			c.configure = func(options *sequencer.Options) { options.Bootstrap = false }
			ids := partner.appendRecords(10)
			c.checkAcknowledged()

			if s.startsOnVoucher {
				c.pairWithout(third)
			} else if s.startsOnOverride {
				third.kill()
			}
			stale.kill()
			stale.disk.Restore(partialSnapshot)
			stale.start()
			if c.clock.RunFor(time.Second); s.startsOnOverride {
				stale.OverrideSiblings()
			}
			c.clock.RunFor(5 * time.Second)
			c.startAll()
			c.waitUntilReady()
			c.checkAcknowledged()

			c.killAll()
			stale.disk.Restore(completeSnapshot)
			c.startAll()
			c.waitUntilReady()
			partner.checkRecordsAvailable(ids)
		})
	}
}

func TestPartialCopyThatStartsWithBothAnswersLosesNoRecord(t *testing.T) {
	t.Parallel()
	partialCopyScenario{}.run(t)
	partialCopyScenario{hasEarlierOverrides: true}.run(t)
}

func TestPartialCopyThatStartsOnAVoucherLosesNoRecord(t *testing.T) {
	t.Parallel()
	partialCopyScenario{startsOnVoucher: true}.run(t)
}

func TestPartialCopyThatStartsOnAnOverrideLosesNoRecord(t *testing.T) {
	t.Parallel()
	partialCopyScenario{startsOnOverride: true, hasEarlierOverrides: true}.run(t)
}

// runOverriddenRestoreScenario completes a restore on two nodes by an override, and then rolls one of them back to
// the backup. isThirdReady lets the third node become ready before that.
func runOverriddenRestoreScenario(t *testing.T, isThirdReady bool) {
	c := startCluster(t, 1)
	holder, rolledBack, third := c.nodes[0], c.nodes[1], c.nodes[2]
	holder.appendRecords(3)
	c.checkAcknowledged()
	c.startRestored(holder.takeBackup())
	third.kill()
	snapshot := rolledBack.disk.TakeSnapshot()
	c.clock.RunFor(time.Second)
	holder.OverrideSiblings()
	rolledBack.OverrideSiblings()
	c.waitUntil("a ready node", holder.isReady)
	ids := holder.appendRecords(3)
	if isThirdReady {
		third.start()
		c.waitUntilReady()
	}
	c.clock.RunFor(time.Second)
	holder.checkRecordsAvailable(ids)

	c.killAll()
	rolledBack.disk.Restore(snapshot)
	c.startAll()
	c.waitUntilReady()
	holder.checkRecordsAvailable(ids)
}

func TestOverriddenRestoreSurvivesARollbackOnceAllAreReady(t *testing.T) {
	t.Parallel()
	runOverriddenRestoreScenario(t, true)
}

func TestOverriddenRestoreSurvivesARollbackBeforeAllAreReady(t *testing.T) {
	t.Parallel()
	runOverriddenRestoreScenario(t, false)
}
