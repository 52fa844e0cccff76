package sequencer_test

import (
	"encoding/binary"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// messageTypeCount is at least the number of message types of package clusterwire.
const messageTypeCount = 24

func TestMalformedFramesCloseTheLinkAndChangeNothing(t *testing.T) {
	frames := [][]byte{{2}, {0, 0}, {0, 0, 9}, {0, 99}, {0, 0, 1, 0xff}}
	for messageType := range byte(messageTypeCount) {
		frames = append(frames, []byte{0, messageType, 0x80})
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
	c.checkAcknowledged()
	if c.nodes[0].Status().Head.Sequence != uint64(len(frames)) {
		t.Fatalf("head is %s, expected sequence %d", c.nodes[0].Status().Head, len(frames))
	}
}

// FuzzClusterMessage sends one message between two nodes of a running cluster.
// Siblings are trusted, so a message may stall or mislead a node, but not crash it.
func FuzzClusterMessage(f *testing.F) {
	const raftMessage = 0
	for route := range uint8(6) {
		for messageType := range uint8(messageTypeCount) {
			f.Add(route, messageType, []byte{1, 1, 1, 1, 1, 1, 1, 1})
		}
		for _, raftType := range []raftpb.MessageType{
			raftpb.MsgProp, raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgSnap, raftpb.MsgHeartbeatResp,
		} {
			one := new(uint64(1))
			message := &raftpb.Message{Type: &raftType, Term: one, LogTerm: one, Index: one, Commit: one}
			f.Add(route, uint8(raftMessage), testnetwork.Must(proto.Marshal(message)))
			message.Index, message.Context, message.Entries = new(
				uint64(99),
			), []byte{
				1,
			}, []*raftpb.Entry{
				{Term: one, Index: new(uint64(100))},
			}
			f.Add(route, uint8(raftMessage), testnetwork.Must(proto.Marshal(message)))
		}
	}
	f.Fuzz(func(t *testing.T, route, messageType uint8, body []byte) {
		t.Parallel()
		c := startCluster(t, 1)
		c.nodes[0].appendRecords(2)
		sender := c.nodes[route%3].peer
		link := c.links.ListLinks(sender)[route/3%2]
		if messageType == raftMessage {
			addresses := &raftpb.Message{From: new(uint64(sender.NodeIndex + 1)), To: new(uint64(link.Peer().NodeIndex + 1))}
			body = append(testnetwork.Must(proto.Marshal(addresses)), body...)
			body = append(binary.AppendUvarint(nil, uint64(len(body))), body...)
		}
		link.Send(append([]byte{0, messageType}, body...))
		c.clock.RunFor(200 * time.Millisecond)
		c.killAll()
	})
}

func TestCloseFailsRequestsInProgress(t *testing.T) {
	c := startCluster(t, 1)
	before := c.nodes[0].startAppend(c.newRequest())
	c.nodes[0].kill()
	after := c.nodes[0].startAppend(c.newRequest())
	c.checkError((*before)[0].Err, sequencer.ErrUnavailable)
	c.checkError((*after)[0].Err, sequencer.ErrUnavailable)
}
