package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (c *cluster) checkUndisclosed(id block.ID, expected bool) {
	c.Helper()
	for _, member := range c.nodes {
		if content := testnetwork.Must(member.readContent(id)); content.IsUndisclosed != expected {
			c.Fatalf("IsUndisclosed of block %d is %t at node %d", id.Sequence, !expected, member.peer.NodeIndex)
		}
	}
}

func TestDisclosureMarkReachesEveryNodeAndSurvivesPowerLoss(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, stale := c.getRoles()
	ids := leader.appendRecords(2)
	c.checkUndisclosed(ids[0], true)
	c.isolate(stale)
	head := leader.Status().Head
	c.checkError(c.waitForError(func(done func(error)) { follower.MarkDisclosed([]uint64{ids[0].Sequence}, done) }), nil)
	if leader.Status().Head != head {
		t.Error("the mark has appended a block")
	}
	for _, member := range c.nodes {
		member.powerOff()
	}
	c.links.Heal()
	c.startAll()
	c.waitUntilReady()
	c.checkUndisclosed(ids[0], false)
	c.checkUndisclosed(ids[1], true)
}

func TestNoRecordIsUndisclosedBesideTheEarlierRelease(t *testing.T) {
	c := newCluster(t, 1)
	c.releasedNode = c.nodes[2]
	c.startAll()
	c.waitUntilReady()
	id := c.nodes[0].appendRecords(1)[0]
	c.clock.RunFor(time.Second)
	c.checkUndisclosed(id, false)
}
