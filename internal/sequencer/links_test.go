package sequencer_test

import (
	"testing"

	"github.com/salvora/blocklace/internal/sequencer"
)

func TestMalformedFramesCloseTheLinkAndChangeNothing(t *testing.T) {
	frames := [][]byte{{2}, {1, 1}, {1, 1, 0, 0, 0, 9}, {1, 99, 0, 0, 0, 0}, {1, 1, 0, 0, 0, 1, 0xff}}
	for _, messageType := range []byte{2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} {
		frames = append(frames, []byte{1, messageType, 0, 0, 0, 1, 0x80})
	}
	c := startCluster(t, 1)
	for _, frame := range frames {
		link := c.links.ListLinks(c.nodes[0].peer)[0]
		link.Send(frame)
		c.waitUntil("a closed link", func() bool { return len(c.links.ListLinks(c.nodes[0].peer)) < 2 })
		c.waitUntil("a new link", func() bool {
			return len(c.links.ListLinks(c.nodes[0].peer)) == 2 && len(c.links.ListLinks(link.Peer())) == 2
		})
		c.waitUntilReady()
		c.nodes[0].appendRecords(1)
	}
	if c.checkAcknowledged(); c.nodes[0].Status().Head.Sequence != uint64(len(frames)) {
		t.Fatalf("head is %s, expected sequence %d", c.nodes[0].Status().Head, len(frames))
	}
}

func TestCloseFailsRequestsInProgress(t *testing.T) {
	c := startCluster(t, 1)
	before := c.nodes[0].startAppend(c.newRequest())
	c.nodes[0].kill()
	after := c.nodes[0].startAppend(c.newRequest())
	c.checkError((*before)[0].Err, sequencer.ErrUnavailable)
	c.checkError((*after)[0].Err, sequencer.ErrUnavailable)
}
