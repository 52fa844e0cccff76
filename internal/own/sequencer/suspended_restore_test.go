package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

func TestRestoreOfABarredMemberWaitsForEveryPeerOnceTheBarEnds(t *testing.T) {
	for name, interrupt := range map[string]func(*cluster){
		"at once":               func(*cluster) {},
		"after a joint restart": func(c *cluster) { c.killAll(); c.startAll() },
		"after a replacement": func(c *cluster) {
			c.nodes[0].kill()
			c.nodes[0].disk.Wipe()
			c.nodes[0].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			keptID := c.nodes[0].appendRecords(1)[0]
			backup := c.nodes[0].takeBackup()
			lostID := c.nodes[0].appendRecords(1)[0]
			c.checkAcknowledged()
			peers, published := c.nodes[0].ListPeers(), c.published
			setUnlinkedPeers := func(unlinked []block.MemberID) {
				for _, member := range c.nodes {
					member.unlinkedPeers = unlinked
				}
			}
			c.barredMember, c.published = c.member.ID, published[:1]
			setUnlinkedPeers(peers)
			c.startRestored(backup)
			c.clock.RunFor(20 * time.Second)
			c.nodes[0].OverridePeers()
			c.clock.RunFor(20 * time.Second)
			interrupt(c)
			c.clock.RunFor(20 * time.Second)
			for _, member := range c.nodes {
				_, err := member.readContent(keptID)
				c.checkError(err, nil)
			}

			// The only holder of the lost block links last.
			c.barredMember = block.MemberID{}
			setUnlinkedPeers(peers[1:])
			for range 100 {
				c.nodes[c.random.IntN(len(c.nodes))].startAppend(c.newRequest())
				c.clock.RunFor(200 * time.Millisecond)
			}
			c.findLeader().checkWaiting("because the own chain was restored")
			c.published = published
			setUnlinkedPeers(nil)
			c.waitUntilReady()
			if id := c.nodes[0].appendRecords(1)[0]; id.Sequence <= lostID.Sequence {
				t.Errorf("the next block is %s, expected it to follow %s", id, lostID)
			}
			c.killAll()
			c.startAll()
			c.waitUntilReady()
			if c.nodes[1].getMarks().IsRestoreSuspended() {
				t.Error("the mark outlives the restore")
			}
		})
	}
}
