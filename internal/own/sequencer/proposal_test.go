package sequencer_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// sendMessage sends message on the link between two nodes.
func (c *cluster) sendMessage(sender, receiver *node, message clusterwire.Message) {
	for _, link := range c.links.ListLinks(sender.peer) {
		if link.Peer() == receiver.peer {
			writer := clusterwire.FrameWriter{Version: protocol.Current}
			writer.Add(message)
			writer.Flush(link.Send)
			return
		}
	}
	c.Fatalf("nodes %d and %d have no link", sender.peer.NodeIndex, receiver.peer.NodeIndex)
}

const unacknowledgedPayload = "payload of a malformed proposal"

// createMalformedProposals returns proposals that no node sends, by description.
func createMalformedProposals() map[string]*ownchain.Proposal {
	createRecord := func(edit func(item *ownchain.Item, content *[]byte)) *ownchain.Proposal {
		random, metadata := rand.NewChaCha8([32]byte{}), block.Metadata{Kind: "trade", RecordedAt: time.Unix(1, 0)}
		record := testnetwork.Must(block.NewRecord(random, metadata, nil, []byte(unacknowledgedPayload)))
		item, content := ownchain.NewRecordItem(block.MemberID{}, record)
		edit(&item, &content)
		return &ownchain.Proposal{Items: [][]byte{item.Encode()}, Contents: [][]byte{content}}
	}
	return map[string]*ownchain.Proposal{
		"no items":          {},
		"unknown item kind": {Items: [][]byte{{0x1f, 0, 0, 0}}, Contents: [][]byte{[]byte(unacknowledgedPayload)}},
		"short content":     createRecord(func(_ *ownchain.Item, content *[]byte) { *content = (*content)[1:] }),
		"invalid metadata":  createRecord(func(item *ownchain.Item, _ *[]byte) { item.Metadata.Content = []byte{0xff} }),
		"content without salts": createRecord(func(item *ownchain.Item, content *[]byte) {
			*content = []byte(unacknowledgedPayload)
			item.ContentBytes = uint32(len(*content))
		}),
	}
}

func TestMalformedProposalIsNotCommitted(t *testing.T) {
	for name, proposal := range createMalformedProposals() {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.nodes[0].appendRecords(2)
			c.clock.RunFor(time.Second)
			leader, follower, _ := c.getRoles()
			before := leader.Status()
			proposal.Origin, proposal.Serial = 7, 1
			c.sendMessage(follower, leader, &clusterwire.Proposal{Term: before.Term, Data: ownchain.EncodeEntry(proposal)})
			c.clock.RunFor(50 * time.Millisecond)
			if leader.Status().Counters.SyncCount != before.Counters.SyncCount {
				t.Error("the leader has written the proposal")
			}
			c.checkChainContinues(3)
		})
	}
}

func TestLogWithMalformedEntryStarts(t *testing.T) {
	for name, proposal := range createMalformedProposals() {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.nodes[0].appendRecords(2)
			c.killAll()
			for _, member := range c.nodes {
				member.appendEntry(ownchain.EncodeEntry(proposal))
			}
			c.startAll()
			c.checkChainContinues(3)
			c.clock.RunFor(2 * time.Second)
			for _, member := range c.nodes {
				log := testnetwork.Must(durable.ReadFile(member.disk.FS(), ownDirectory+"/log"))
				if bytes.Contains(log, []byte(unacknowledgedPayload)) {
					t.Errorf("node %d keeps content that no erasure can reach", member.peer.NodeIndex)
				}
			}
		})
	}
}

// appendEntry adds an entry to the log of a stopped node.
func (n *node) appendEntry(data []byte) {
	c := n.cluster
	options := ownchain.Options{FS: n.disk.FS(), Directory: ownDirectory, NetworkID: c.consortium.ID, Member: c.member.ID}
	chain := testnetwork.Must(ownchain.Open(options))
	defer chain.Close()
	last := chain.Log().Last()
	c.checkError(chain.Log().Append([]*raftpb.Entry{{Term: &last.Term, Index: new(last.Index + 1), Data: data}}), nil)
	c.checkError(chain.Log().BeginWrite(0).Run(), nil)
}

// checkChainContinues appends a record, which must get expectedSequence, and requires that no node has failed.
func (c *cluster) checkChainContinues(expectedSequence uint64) {
	c.Helper()
	c.waitUntilReady()
	c.nodes[0].appendRecords(1)
	c.checkAcknowledged()
	if head := c.nodes[0].Status().Head; head.Sequence != expectedSequence {
		c.Errorf("head is %s, expected sequence %d", head, expectedSequence)
	}
	for _, member := range c.nodes {
		if len(member.failures) > 0 {
			c.Errorf("node %d has failed: %v", member.peer.NodeIndex, member.failures)
		}
	}
}
