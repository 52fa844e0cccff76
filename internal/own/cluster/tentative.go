package cluster

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// A record may reference a block only if two nodes have not barred its creator since the request began. For a request at
// the leader, the first follower that stores the entry is the second of those. The leader sends such a tentative entry
// before it gives it to the library and its log, which follows that follower's clearance or acknowledgement. So an entry
// that both followers refuse is on no disk, and the check takes no round of its own.
//
// To Raft this is a leader with a slow disk. It never uses the index for another entry, but ends its term instead.
// See journal/tentative-entries.md.

// askFirstTicks is how long a leader proposes no tentative entry after a refusal has cost an election.
const askFirstTicks = uint64(10 * time.Second / TickInterval)

// heldEntries follow the leader's log. The first is tentative.
type heldEntries []heldEntry

type heldEntry struct {
	*raftpb.Entry
	// creators is empty unless the entry is tentative.
	creators []block.MemberID
}

// listCreators returns the creators that the receiver of an append message must check.
func (held heldEntries) listCreators(message *raftpb.Message) (creators []block.MemberID) {
	for _, entry := range held {
		if message.GetIndex() < entry.GetIndex() && entry.GetIndex() <= getLastIndex(message) {
			creators = append(creators, entry.creators...)
		}
	}
	return creators
}

func (held heldEntries) countBytes() (byteCount int) {
	for _, entry := range held {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

// getProposedIndex returns the last entry, which at a leader can follow its log.
func (c *consensus) getProposedIndex() uint64 { return c.Log.Last().Index + uint64(len(c.held)) }

// MayProposeTentative reports whether this node leads, and takes an entry with Proposal.ReferencedCreators.
func (r *Replicator) MayProposeTentative() bool {
	finalized, _ := r.options.Log.GetFinalized()
	fast := r.batcher.getFastFollower()
	return r.consensus.isLeader() && finalized >= protocol.V5 &&
		r.options.Executor.TickCount() >= r.consensus.askFirstEndTick && fast != nil && fast.isAdmitted
}

// offerHeldEntries queues them for each follower that has been sent the whole log.
func (c *consensus) offerHeldEntries() {
	last := c.Log.Last()
	for _, peer := range c.siblings {
		queue := &peer.follower.appends
		if len(c.held) == 0 || queue.tentativeIndex == c.getProposedIndex() || !peer.isAdmitted || c.record.excludes(peer) {
			continue
		}
		if progress := c.getProgress(peer); progress.State != tracker.StateReplicate || progress.Next <= last.Index {
			continue
		}
		for _, entry := range c.held[max(queue.tentativeIndex, last.Index)-last.Index:] {
			c.queueHeld(peer, entry.GetIndex()-1, entry.Entry)
		}
	}
}

// probeHeldEntries makes a follower acknowledge again what it was offered, or reject it. The library then probes.
func (c *consensus) probeHeldEntries(peer *sibling) {
	if index := peer.follower.appends.tentativeIndex; index > c.Log.Last().Index {
		c.queueHeld(peer, index)
	}
}

func (c *consensus) queueHeld(peer *sibling, previousIndex uint64, entries ...*raftpb.Entry) {
	peer.follower.appends.tentativeIndex = previousIndex + uint64(len(entries))
	peer.follower.appends.add(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(getRaftID(c.Self.NodeIndex)), To: new(peer.getRaftID()), Term: new(c.term),
		LogTerm: new(c.term), Index: &previousIndex, Entries: entries, Commit: new(c.commit),
	})
}

// releaseHeldEntries proposes the entries of term up to index, which a follower has accepted, and those up to the next
// tentative one. The library drops them during a transfer of leadership.
func (c *consensus) releaseHeldEntries(term, index uint64) error {
	for term == c.term && len(c.held) > 0 && (len(c.held[0].creators) == 0 || c.held[0].GetIndex() <= index) &&
		c.raft.Propose(c.held[0].GetData()) == nil {
		c.held = slices.Delete(c.held, 0, 1)
	}
	return c.processReady()
}

// handleHeldAcknowledgement precedes the library, which must see no response beyond its log.
func (c *consensus) handleHeldAcknowledgement(response *raftpb.Message) error {
	if len(c.held) == 0 || response.GetReject() || response.GetTerm() != c.term {
		return nil
	}
	err := c.releaseHeldEntries(c.term, response.GetIndex())
	response.Index = new(min(response.GetIndex(), c.Log.Last().Index))
	return err
}

// sendClearance lets the leader's fsync run beside this follower's, if the log has taken the entries of message.
func (c *consensus) sendClearance(leader *sibling, message *raftpb.Message) {
	last := raftlog.Position{Term: message.GetTerm(), Index: getLastIndex(message)}
	if c.Log.Last() == last && !c.isWriteShort(leader) {
		leader.send(&clusterwire.AppendClearance{Term: last.Term, Index: last.Index})
	}
}

// refuseIfBarred reports whether this follower must drop message.
func (c *consensus) refuseIfBarred(leader *sibling, message *clusterwire.StagedAppend) bool {
	isRefused := slices.ContainsFunc(message.ReferencedCreators, c.Application.IsBarred)
	if isRefused {
		leader.send(&clusterwire.AppendRefusal{Term: message.Message.GetTerm(), Index: getLastIndex(message.Message)})
	}
	return isRefused
}

// handleAppendRefusal starts a new term, unless the other follower has accepted the entries. The origins then repeat
// their proposals, or find them committed.
func (e *election) handleAppendRefusal(peer *sibling, refusal *clusterwire.AppendRefusal) error {
	c := e.consensus
	if !c.isLeader() || refusal.Term != c.term {
		return nil
	}
	if refusal.Index <= e.Log.Last().Index {
		c.raft.ReportUnreachable(peer.getRaftID())
		return nil
	}
	e.Logger.Warn("the leader steps down", "reason", "a sibling has barred the creator of a referenced block")
	c.askFirstEndTick = e.Executor.TickCount() + askFirstTicks
	c.raiseTerm(peer, c.term+1)
	err := c.processReady()
	e.startCampaign()
	return err
}
