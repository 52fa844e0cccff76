package cluster

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// appendQueue holds the append messages for one follower until a packet leaves for it. It merges them meanwhile, since
// the follower pays more for a message than for an entry.
type appendQueue struct {
	messages []*raftpb.Message
	// lastBytes is the size of the entries of the last message.
	lastBytes int
	// dueIndex is the last entry that must not wait for a later packet, and deferredBytes the size of those after it.
	dueIndex      uint64
	deferredBytes int
	// tentativeIndex is the last entry that was queued before the library had it, since the follower's last probe.
	tentativeIndex uint64

	// isProbeDue lets the next empty append through, which detects lost entries.
	isProbeDue bool
	lastProbe  sentProbe
}

// sentProbe identifies an append message within one tick.
type sentProbe struct {
	previousIndex uint64
	entryCount    int
	tick          uint64
}

func getLastIndex(message *raftpb.Message) uint64 {
	return message.GetIndex() + uint64(len(message.GetEntries()))
}

// queueAppend takes an append message of the library, if it tells the follower something new.
func (c *consensus) queueAppend(peer *sibling, message *raftpb.Message) {
	queue, entryCount := &peer.follower.appends, len(message.GetEntries())
	isProbeDue := queue.isProbeDue
	queue.isProbeDue = false
	switch {
	case c.getProgress(peer).State != tracker.StateReplicate:
		// Raft repeats a probe, with its entries, for each heartbeat response, and
		// a link that was stalled delivers many of those at once.
		probe := sentProbe{message.GetIndex(), entryCount, c.Executor.TickCount()}
		if entryCount > 0 && probe == queue.lastProbe {
			return
		}
		queue.lastProbe, queue.tentativeIndex, peer.isFlushDue = probe, 0, true
	case entryCount == 0 && !isProbeDue:
		// Raft announces each commit with an empty message, which is also
		// answered. The next entry, heartbeat or progress message does it for free.
		return
	case entryCount > 0 && getLastIndex(message) <= queue.tentativeIndex:
		return
	}
	queue.add(message)
}

func (q *appendQueue) add(message *raftpb.Message) {
	byteCount := 0
	for _, entry := range message.GetEntries() {
		byteCount += len(entry.GetData())
	}
	if count := len(q.messages); count > 0 && q.lastBytes+byteCount <= maxBatchedBytes &&
		getLastIndex(q.messages[count-1]) == message.GetIndex() {
		last := q.messages[count-1]
		last.Entries, last.Commit = append(last.Entries, message.GetEntries()...), message.Commit
		q.lastBytes += byteCount
		return
	}
	message.Entries = slices.Clone(message.GetEntries()) // The library's log shares them.
	q.messages, q.lastBytes = append(q.messages, message), byteCount
}

func (q *appendQueue) markDue(index uint64) { q.dueIndex, q.deferredBytes = index, 0 }

// hasSendableAppend reports that the first queued message lacks no content that is still under way.
func (f *followerState) hasSendableAppend() bool {
	return len(f.appends.messages) > 0 && !f.staging.isAwaited(f.appends.messages[0])
}

// isAppendDue reports whether the follower needs a packet for its entries.
func (f *followerState) isAppendDue() bool {
	return f.hasSendableAppend() && slices.ContainsFunc(f.appends.messages, func(message *raftpb.Message) bool {
		return len(message.GetEntries()) > 0 && message.GetIndex() < f.appends.dueIndex
	})
}

// attachAppends adds the queued entries to a packet that leaves for peer.
func (c *consensus) attachAppends(peer *sibling) {
	follower := &peer.follower
	follower.appends.markDue(c.getProposedIndex())
	for ; follower.hasSendableAppend(); follower.appends.messages = slices.Delete(follower.appends.messages, 0, 1) {
		message := clusterwire.Raft{Message: follower.appends.messages[0]}
		contentIDs, creators := follower.staging.removeContents(message.Message), c.held.listCreators(message.Message)
		if len(contentIDs)+len(creators) > 0 {
			peer.send(&clusterwire.StagedAppend{Raft: message, ContentIDs: contentIDs, ReferencedCreators: creators})
		} else {
			peer.send(&message)
		}
	}
}
