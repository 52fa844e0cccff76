package cluster

import (
	"bytes"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

const (
	maxMessageBytes     = 512 << 10
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 512
)

// consensus connects the Raft library to the log, the links and the application.
type consensus struct {
	*Options
	siblings       siblings
	record         *recordFile
	onLeaderChange func(isNewTerm bool)

	// raft is nil until recovery has adopted a term.
	raft *raft.RawNode
	// These mirror the library's state as of its last Ready.
	role                 raft.StateType
	leader, term, commit uint64
	// termStartIndex is the first entry of this node's term as the leader.
	termStartIndex uint64
	appliedTerm    uint64
	isCaughtUp     bool

	// held are the leader's entries that the library lacks. It proposes no tentative one before askFirstEndTick.
	held            heldEntries
	askFirstEndTick uint64

	// unapplied holds the library's batches of committed entries.
	unapplied []*raftpb.Message
	// queuedResponses wait for the next write, and writingResponses for the active one.
	queuedResponses, writingResponses []*raftpb.Message
	isWriting                         bool
	writeStartTick                    uint64
	// slowWriteTicks sums the latest writes that each took maxWriteTicks or more, since the last that took less.
	slowWriteTicks uint64
	// isLastWriteHanging is set if the last write took hangingWriteTicks, and hangEndTick is the end of the last that did.
	isLastWriteHanging bool
	hangEndTick        uint64

	syncCount uint64
	// writeLatency is the smoothed time of a write, including the wait for a thread.
	writeLatency time.Duration
}

// followerState is the leader's view of a sibling on the current link.
type followerState struct {
	// awaitedIndex is the last entry that a request at the sibling waits for, and firstAwaitedIndex the first of which it
	// has had no progress.
	awaitedIndex, firstAwaitedIndex uint64
	// heldIndex is the last acknowledged entry that siteGate hides from Raft, or 0.
	heldIndex    uint64
	sentProgress clusterwire.Progress
	staging      outgoingStages
	appends      appendQueue
	// deferrableIndex is the next value of Progress.DeferrableIndex, and demandedIndex the last entry that the sibling was
	// sent for a prompt commit.
	deferrableIndex, demandedIndex uint64
	report                         clusterwire.DelayReport
	reportExpiryTick               uint64
}

func (c *consensus) start() (err error) {
	appliedIndex, _ := c.Application.GetApplied()
	c.term, _ = c.Log.GetVote()
	c.commit = appliedIndex
	c.appliedTerm, err = c.Log.GetTerm(appliedIndex)
	if err != nil {
		return err
	}
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        getRaftID(c.Self.NodeIndex),
		Storage:                   raftStorage{c.Log, c.Application},
		Applied:                   appliedIndex,
		HeartbeatTick:             1,
		ElectionTick:              quorumTicks,
		PreVote:                   true,
		CheckQuorum:               true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightBytes:          maxInflightBytes,
		MaxInflightMsgs:           maxInflightMessages,
		Logger:                    raftLogger{c.Logger},
	})
	return err
}

func (c *consensus) isStarted() bool { return c.raft != nil }

func (c *consensus) isLeader() bool { return c.role == raft.StateLeader }

// getTransferee returns the follower to which this leader is yielding, or nil.
func (c *consensus) getTransferee() *sibling {
	return c.siblings.get(getNodeIndex(c.raft.BasicStatus().LeadTransferee))
}

// step ignores errors: the library returns one only for a message that it drops.
func (c *consensus) step(message *raftpb.Message) { _ = c.raft.Step(message) }

// raiseTerm makes the node a follower in term, for which the library has no call.
func (c *consensus) raiseTerm(peer *sibling, term uint64) {
	c.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(peer.getRaftID()), Term: &term})
}

// recordActivity counts a follower toward the library's quorum check. It ignores an outdated rejection otherwise.
func (c *consensus) recordActivity(peer *sibling) {
	c.step(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(peer.getRaftID()), Term: new(c.term), Reject: new(true),
	})
}

func (c *consensus) getProgress(peer *sibling) (found tracker.Progress) {
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, candidate tracker.Progress) {
		if id == peer.getRaftID() {
			found = candidate
		}
	})
	return found
}

func (c *consensus) updateCaughtUp() {
	if c.appliedTerm == c.term && c.leader != raft.None {
		c.isCaughtUp = true
	}
}

func (c *consensus) processReady() error {
	for c.raft.HasReady() {
		ready := c.raft.Ready()
		previousTerm, previousLeader := c.term, c.leader
		if !raft.IsEmptyHardState(ready.HardState) {
			c.term, c.commit = ready.GetTerm(), ready.GetCommit()
			c.Log.SetVote(ready.GetTerm(), ready.GetVote())
		}
		if ready.SoftState != nil {
			c.role, c.leader = ready.RaftState, ready.Lead
		}
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgStorageAppend {
				if err := c.appendEntries(message); err != nil {
					return err
				}
			}
		}
		if c.term != previousTerm || c.leader != previousLeader {
			if c.isLeader() {
				c.termStartIndex = c.Log.Last().Index
			}
			c.held = nil
			c.onLeaderChange(c.term != previousTerm) // It empties the queues of append messages.
		}
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgStorageApply {
				c.unapplied = append(c.unapplied, message)
			} else if message.GetType() != raftpb.MsgStorageAppend {
				c.send(message)
			}
		}
	}
	return nil
}

// appendEntries hands entries to the log, which serves them from memory at
// once. So Raft may apply what two other disks have committed, while every
// acknowledgement and vote of this node waits for its own fsync.
func (c *consensus) appendEntries(message *raftpb.Message) error {
	if err := c.Log.Append(message.GetEntries()); err != nil {
		return err
	}
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			c.step(response)
		} else if count := len(c.queuedResponses); count > 0 && isCovered(c.queuedResponses[count-1], response) {
			c.queuedResponses[count-1] = response
		} else {
			c.queuedResponses = append(c.queuedResponses, response)
		}
	}
	return nil
}

func isAcknowledgement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// isCovered reports whether a later response makes an earlier one needless.
func isCovered(earlier, later *raftpb.Message) bool {
	return isAcknowledgement(earlier) && isAcknowledgement(later) && earlier.GetTo() == later.GetTo() &&
		earlier.GetTerm() == later.GetTerm() && earlier.GetIndex() <= later.GetIndex()
}

func (c *consensus) send(message *raftpb.Message) {
	peer := c.siblings.get(getNodeIndex(message.GetTo()))
	if c.record.excludes(peer) {
		return
	}
	if message.GetType() == raftpb.MsgHeartbeatResp && bytes.Equal(message.GetContext(), localHeartbeat) {
		return
	}
	switch {
	case message.GetType() == raftpb.MsgApp:
		if peer.isAdmitted {
			c.queueAppend(peer, message)
		}
	case peer.leader.admitDeferral(message):
		peer.outgoing.Add(&clusterwire.Raft{Message: message})
	default:
		peer.send(&clusterwire.Raft{Message: message})
	}
}

func (c *consensus) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == getRaftID(c.Self.NodeIndex) {
			c.step(response)
		} else {
			c.send(response)
		}
	}
}

// beginWrite returns one write, with one fdatasync, for everything that has accumulated, or nil.
func (c *consensus) beginWrite() *raftlog.Write {
	if c.isWriting {
		return nil
	}
	if !c.Log.HasUnwrittenEntries() {
		c.deliverResponses(c.queuedResponses)
		c.queuedResponses = nil
	}
	_, appliedOffset := c.Application.GetApplied()
	if write := c.Log.BeginWrite(appliedOffset); write != nil || c.slowWriteTicks == 0 {
		return write
	}
	// Only a write shows that the disk has recovered. The state has an fsync of its own, so it joins no other write.
	c.Log.RewriteState()
	return c.Log.BeginWrite(appliedOffset)
}

func (c *consensus) runWrite(write *raftlog.Write) {
	c.writingResponses, c.queuedResponses = c.queuedResponses, nil
	c.isWriting = true
	c.writeStartTick = c.Executor.TickCount()
	offloadedAt := c.Executor.Now()
	c.Executor.Offload(write.Run, func() error {
		const smoothing = 16
		c.syncCount++
		c.writeLatency += (c.Executor.Now().Sub(offloadedAt) - c.writeLatency) / smoothing
		c.Log.EndWrite()
		if c.isLastWriteHanging = c.getWriteTicks() >= hangingWriteTicks; c.isLastWriteHanging {
			c.hangEndTick = c.Executor.TickCount()
		}
		c.slowWriteTicks = c.getStallTicks()
		if !c.isDiskHanging() {
			c.slowWriteTicks = 0
		}
		c.isWriting = false
		c.deliverResponses(c.writingResponses)
		return c.Application.HandleWrite()
	})
}

// getWriteTicks returns for how many ticks the active write has been running.
func (c *consensus) getWriteTicks() uint64 {
	if !c.isWriting {
		return 0
	}
	return c.Executor.TickCount() - c.writeStartTick
}

// getStallTicks returns for how many ticks no write has finished within maxWriteTicks.
func (c *consensus) getStallTicks() uint64 { return c.slowWriteTicks + c.getWriteTicks() }

// isDiskHanging reports that the node can neither acknowledge entries nor answer a sibling's recovery.
func (c *consensus) isDiskHanging() bool { return c.getWriteTicks() >= maxWriteTicks }

// hasHungRecently reports that the node would probably yield again for its fsync, if it led.
func (c *consensus) hasHungRecently() bool {
	return c.isLastWriteHanging || c.hangEndTick > 0 && c.Executor.TickCount() < c.hangEndTick+recentHangTicks
}

// isWritingResponses reports whether a vote or an acknowledgement waits for the disk.
func (c *consensus) isWritingResponses() bool {
	return c.isWriting && len(c.queuedResponses)+len(c.writingResponses) > 0
}

func (c *consensus) applyCommitted() error {
	if len(c.unapplied) == 0 || !c.Application.MayApply() {
		return nil
	}
	for _, batch := range c.unapplied {
		entries := batch.GetEntries()
		c.appliedTerm = entries[len(entries)-1].GetTerm()
		if err := c.Application.Apply(entries); err != nil {
			return err
		}
		c.deliverResponses(batch.GetResponses())
	}
	c.unapplied = nil
	return nil
}
