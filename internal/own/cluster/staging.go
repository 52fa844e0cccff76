package cluster

import (
	"bytes"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// maxStagedBytes bounds the contents that a follower holds, or is being sent, without their entries.
const maxStagedBytes = 32 << 20

// The leader stages a large content before it proposes the entry: it sends the content on the bulk lane of each link,
// which heartbeats and small entries pass, and the follower holds it in memory. The entry then crosses the link without
// its content. So no transfer delays the ordered log, and the log's format is the same. See journal/large-records.md.

// stage is a content that the leader has sent to one follower.
type stage struct {
	id        uint64
	byteCount int
	// entryIndex is 0 until the entry is proposed.
	entryIndex uint64
	isReceived bool
}

// outgoingStages is the leader's record of what one follower gets in its term.
type outgoingStages struct{ stages []stage }

// incomingStages are the contents, by ID, that a follower holds for the leader of its term.
type incomingStages struct {
	contents  map[uint64][]byte
	byteCount int
}

func (o *outgoingStages) find(id uint64) int {
	return slices.IndexFunc(o.stages, func(candidate stage) bool { return candidate.id == id })
}

func (o *outgoingStages) findEntry(entry *raftpb.Entry) int {
	return slices.IndexFunc(o.stages, func(candidate stage) bool { return candidate.entryIndex == entry.GetIndex() })
}

func (o *outgoingStages) hasRoom(byteCount int) bool {
	for _, sent := range o.stages {
		byteCount += sent.byteCount
	}
	return byteCount <= maxStagedBytes
}

func (peer *sibling) takesBulk(byteCount int) bool {
	return peer.isAdmitted && peer.outgoing.Version >= protocol.V5 && byteCount <= clusterwire.MaxBulkBytes
}

func (peer *sibling) sendBulk(frame []byte) {
	if _, queuedBytes := peer.link.QueuedBytes(); queuedBytes > clusterwire.MaxMessageBytes {
		peer.link.Close(fmt.Errorf("%d bytes of large records are queued for node %d", queuedBytes, peer.nodeIndex))
	} else {
		peer.link.SendBulk(frame)
	}
}

// StageContent sends the concatenation of parts to the followers that take it, and returns its ID for Propose or
// DiscardStaged. It returns 0 if those followers have no room for it yet.
func (r *Replicator) StageContent(parts [][]byte) (id uint64) {
	byteCount := 0
	for _, part := range parts {
		byteCount += len(part)
	}
	var receivers []*sibling
	isAnyFull := false
	for _, peer := range r.siblings {
		switch {
		case !peer.takesBulk(byteCount) || r.consensus.record.excludes(peer) ||
			r.consensus.getProgress(peer).State != tracker.StateReplicate:
		case peer.follower.staging.hasRoom(byteCount):
			receivers = append(receivers, peer)
		default:
			isAnyFull = true
		}
	}
	if len(receivers) == 0 && isAnyFull {
		return 0
	}
	r.lastStageID++
	id = r.lastStageID
	if len(receivers) > 0 {
		content := parts[0]
		if len(parts) > 1 {
			content = bytes.Join(parts, nil)
		}
		frame := clusterwire.EncodeBulkFrame(&clusterwire.StagedContent{Term: r.consensus.term, ID: id, Data: content})
		for _, peer := range receivers {
			peer.follower.staging.stages = append(peer.follower.staging.stages, stage{id: id, byteCount: byteCount})
			peer.sendBulk(frame)
		}
	}
	return id
}

// IsStaged reports that a follower has the content, or that none will get it before its entry.
func (r *Replicator) IsStaged(id uint64) bool {
	isUnderWay := false
	for _, peer := range r.siblings {
		if position := peer.follower.staging.find(id); position >= 0 {
			if peer.follower.staging.stages[position].isReceived {
				return true
			}
			isUnderWay = true
		}
	}
	return !isUnderWay
}

// bindStage records that the whole content of the entry at index is the one with id.
func (all siblings) bindStage(id, index uint64) {
	for _, peer := range all {
		if position := peer.follower.staging.find(id); position >= 0 {
			peer.follower.staging.stages[position].entryIndex = index
		}
	}
}

// DiscardStaged frees a content that will have no entry.
func (r *Replicator) DiscardStaged(id uint64) {
	for _, peer := range r.siblings {
		if position := peer.follower.staging.find(id); position >= 0 {
			peer.follower.staging.stages = slices.Delete(peer.follower.staging.stages, position, position+1)
			peer.sendBulk(clusterwire.EncodeBulkFrame(&clusterwire.StagedContent{Term: r.consensus.term, ID: id}))
		}
	}
}

// isAwaited reports whether the content of an entry of message is still under way.
func (o *outgoingStages) isAwaited(message *raftpb.Message) bool {
	return slices.ContainsFunc(o.stages, func(sent stage) bool {
		return !sent.isReceived && message.GetIndex() < sent.entryIndex && sent.entryIndex <= getLastIndex(message)
	})
}

// removeContents cuts the staged contents off the entries of message, and returns StagedAppend.ContentIDs. If Raft sends
// an entry again, it is whole.
func (o *outgoingStages) removeContents(message *raftpb.Message) (ids []uint64) {
	for i, entry := range message.GetEntries() {
		position := o.findEntry(entry)
		if position < 0 {
			continue
		}
		if ids == nil {
			ids = make([]uint64, len(message.GetEntries()))
		}
		data := entry.GetData()[:len(entry.GetData())-o.stages[position].byteCount]
		message.Entries[i], ids[i] = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Data: data}, o.stages[position].id
		o.stages = slices.Delete(o.stages, position, position+1)
	}
	return ids
}

// handleStagedContent answers whatever the node's state, since the leader holds back its entries until then.
func (r *raftReceiver) handleStagedContent(peer *sibling, content *clusterwire.StagedContent) error {
	peer.outgoing.Add(&clusterwire.StagingReceipt{ID: content.ID})
	peer.isFlushDue = true
	held := &peer.staged
	held.take(content.ID)
	if len(content.Data) == 0 || !peer.isAdmitted || content.Term != r.consensus.term {
		return nil
	}
	// The leader counts a content only until it has queued the entry, so this limit exceeds maxStagedBytes.
	if held.byteCount += len(content.Data); held.byteCount > clusterwire.MaxMessageBytes {
		return fmt.Errorf("%w: more than %d bytes are staged", ErrInvalidMessage, clusterwire.MaxMessageBytes)
	}
	if held.contents == nil {
		held.contents = map[uint64][]byte{}
	}
	held.contents[content.ID] = content.Data
	return nil
}

func (s *incomingStages) take(id uint64) []byte {
	content := s.contents[id]
	delete(s.contents, id)
	s.byteCount -= len(content)
	return content
}

func (peer *sibling) handleStagingReceipt(receipt *clusterwire.StagingReceipt) {
	if position := peer.follower.staging.find(receipt.ID); position >= 0 {
		peer.follower.staging.stages[position].isReceived = true
	}
}

// handleStagedAppend treats a message as lost if this node has ignored or dropped one of its contents.
func (n *Node) handleStagedAppend(peer *sibling, message *clusterwire.StagedAppend) error {
	entries := message.Message.GetEntries()
	if len(message.ContentIDs) > 0 && len(entries) != len(message.ContentIDs) {
		return fmt.Errorf("%w: %d entries have %d content IDs", ErrInvalidMessage, len(entries), len(message.ContentIDs))
	}
	isComplete := true
	for i, id := range message.ContentIDs {
		if id != 0 {
			content := peer.staged.take(id)
			isComplete = isComplete && content != nil
			entries[i].Data = bytes.Join([][]byte{entries[i].GetData(), content}, nil)
		}
	}
	if !isComplete || !n.IsParticipating() || n.record.excludes(peer) || n.consensus.refuseIfBarred(peer, message) {
		return nil
	}
	err := n.receiver.handleRaftMessage(peer, message.Message)
	if err == nil && len(message.ReferencedCreators) > 0 {
		n.consensus.sendClearance(peer, message.Message)
	}
	return err
}
