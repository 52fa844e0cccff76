package sequencer

import (
	"bytes"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

const (
	maxMessageBytes     = 512 << 10
	maxInflightBytes    = 4 << 20
	maxInflightMessages = 512
	// maxCheckpointLoad pauses the application of entries while checkpoints lag.
	maxCheckpointLoad = 3
	// maxAdvanceRounds bounds the batches of one callback, so that a long replay
	// leaves the loop responsive.
	maxAdvanceRounds = 4
)

// consensus drives the Raft library.
type consensus struct {
	// node is nil until recovery has adopted a term.
	node *raft.RawNode
	// These mirror the node's state as of its last Ready.
	role                 raft.StateType
	leader, term, commit uint64
	// termStartIndex is the first entry of this node's term as the leader.
	termStartIndex uint64
	// appliedTerm is the term of the last entry that the chain has applied.
	appliedTerm uint64
	// isCaughtUp is set once the node has applied an entry of the current term.
	isCaughtUp bool
	// hasDiverged excludes a node whose committed entries the leader lacks.
	hasDiverged bool

	// unapplied holds Raft's batches of committed entries.
	unapplied []*raftpb.Message
	// queuedResponses wait for the next write, and writingResponses for the active one.
	queuedResponses, writingResponses []*raftpb.Message
	isWriting                         bool
	writeStartTick                    uint64

	leaderProgress progress
}

func (s *Sequencer) startConsensus() {
	s.consensus.term, _ = s.log.GetVote()
	s.consensus.commit, s.consensus.appliedTerm = s.chain.AppliedIndex(), must(s.log.GetTerm(s.chain.AppliedIndex()))
	s.consensus.node = must(raft.NewRawNode(&raft.Config{
		ID: getRaftID(s.options.Self.NodeIndex), Storage: raftStorage{s}, Applied: s.chain.AppliedIndex(),
		HeartbeatTick: 1, ElectionTick: quorumTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightBytes: maxInflightBytes, MaxInflightMsgs: maxInflightMessages,
		Logger: raftLogger{s.logger},
	}))
}

func (s *Sequencer) isLeader() bool { return s.consensus.role == raft.StateLeader }

// stepRaft ignores errors: Raft returns one only for a message that it drops.
func (s *Sequencer) stepRaft(message *raftpb.Message) { _ = s.consensus.node.Step(message) }

func (s *Sequencer) getProgress(peer *sibling) (found tracker.Progress) {
	s.consensus.node.WithProgress(func(id uint64, _ raft.ProgressType, candidate tracker.Progress) {
		if id == getRaftID(peer.nodeIndex) {
			found = candidate
		}
	})
	return found
}

func (s *Sequencer) handleRaftMessage(peer *sibling, body *binenc.Reader) {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(body.Rest(), message); err != nil || message.GetFrom() != getRaftID(peer.nodeIndex) {
		body.Failf("Raft message is not from node %d: %v", peer.nodeIndex, err)
		return
	}
	if err := s.validateRaftMessage(message); err != nil {
		body.Failf("Raft message %s: %v", message.GetType(), err)
		return
	}
	isCurrent := message.GetTerm() >= s.consensus.term
	switch message.GetType() {
	case raftpb.MsgApp:
		if isCurrent && s.conflictsWithCommitted(message) {
			s.consensus.hasDiverged = true
			s.raiseAlarm(
				fmt.Sprintf(
					"leader %d lacks entries that this node has committed; wipe this node's own chain after saving it",
					peer.nodeIndex,
				),
			)
			return
		}
		s.recordLeaderContact(isCurrent, peer)
	case raftpb.MsgHeartbeat:
		if isCurrent && message.GetCommit() > s.log.Last().Index {
			// After an override, the leader can count on entries that this node has lost.
			s.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: message.From, Term: new(message.GetTerm() + 1)})
			return
		}
		s.recordLeaderContact(isCurrent, peer)
		s.reportDelay(peer)
	case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp:
		peer.follower.isProbeDue = peer.follower.isProbeDue || message.GetType() == raftpb.MsgHeartbeatResp
		if s.isLeader() {
			s.election.silentTicks = 0
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if message.GetFrom() == s.consensus.leader && message.GetTerm() > s.consensus.term {
			s.handleLeaderLoss()
		}
		if !s.mayVoteFor(raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !s.mayCampaign() {
			return
		}
	default:
	}
	wasLeader := s.isLeader()
	s.stepRaft(message)
	// The handlers of the next message rely on the mirrored state and the log.
	s.processReady()
	if wasLeader && !s.isLeader() && message.GetType() == raftpb.MsgAppResp {
		// A recovering node has raised the term, and nobody else is campaigning.
		s.startCampaign()
	}
}

// conflictsWithCommitted reports what only the loss of two disks or an override
// can cause. Raft itself would skip the comparison and acknowledge.
func (s *Sequencer) conflictsWithCommitted(message *raftpb.Message) bool {
	conflicts := func(index, term uint64) bool {
		return index <= s.consensus.commit && must(s.log.GetTerm(index)) != term
	}
	for _, entry := range message.GetEntries() {
		if conflicts(entry.GetIndex(), entry.GetTerm()) {
			return true
		}
	}
	return conflicts(message.GetIndex(), message.GetLogTerm())
}

// advanceConsensus does what the last callback has made possible.
func (s *Sequencer) advanceConsensus() {
	if s.consensus.node == nil {
		return
	}
	for round := 0; round == 0 || s.consensus.node.HasReady(); round++ {
		s.processReady()
		if round == maxAdvanceRounds {
			s.wakeup.Fire()
			break
		}
		s.commitFromProgress()
		s.applyCommitted()
		s.advanceBarriers()
		s.submitProposals()
		s.proposeEntry()
		s.startWrite()
	}
	s.consensus.isCaughtUp = s.consensus.isCaughtUp ||
		s.consensus.appliedTerm == s.consensus.term && s.consensus.leader != raft.None
	s.advanceRecovery()
	s.sendProgress()
}

func (s *Sequencer) processReady() {
	state := &s.consensus
	for state.node.HasReady() {
		ready := state.node.Ready()
		previousTerm, previousLeader := state.term, state.leader
		if !raft.IsEmptyHardState(ready.HardState) {
			state.term, state.commit = ready.GetTerm(), ready.GetCommit()
			s.log.SetVote(ready.GetTerm(), ready.GetVote())
		}
		if ready.SoftState != nil {
			state.role, state.leader = ready.RaftState, ready.Lead
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				s.appendEntries(message)
			case raftpb.MsgStorageApply:
				state.unapplied = append(state.unapplied, message)
			default:
				s.sendRaftMessage(message)
			}
		}
		if state.term != previousTerm || state.leader != previousLeader {
			s.handleLeaderChange(state.term != previousTerm)
		}
	}
}

// appendEntries hands entries to the log, which serves them from memory at
// once. So Raft may apply what two other disks have committed, while every
// acknowledgement and vote of this node waits for its own fsync.
func (s *Sequencer) appendEntries(message *raftpb.Message) {
	check(s.log.Append(message.GetEntries()))
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			s.stepRaft(response)
		} else {
			s.consensus.queuedResponses = append(s.consensus.queuedResponses, response)
		}
	}
}

func (s *Sequencer) sendRaftMessage(message *raftpb.Message) {
	peer := s.getSibling(message.GetTo())
	if message.GetType() == raftpb.MsgHeartbeatResp && bytes.Equal(message.GetContext(), localHeartbeat) {
		return
	}
	if message.GetType() == raftpb.MsgApp {
		// Raft announces each commit with an empty message, which is also
		// answered. The next entry, heartbeat or progress message does it for free.
		isProbeDue := peer.follower.isProbeDue
		peer.follower.isProbeDue = false
		if len(message.GetEntries()) == 0 && !isProbeDue && s.getProgress(peer).State == tracker.StateReplicate {
			return
		}
		// Raft repeats a probe, with its entries, for each heartbeat response, and
		// a link that was stalled delivers many of those at once.
		sent := sentAppend{message.GetIndex(), len(message.GetEntries()), s.tickCount}
		if sent.entryCount > 0 && sent == peer.follower.lastAppend && s.getProgress(peer).State == tracker.StateProbe {
			return
		}
		peer.follower.lastAppend = sent
	}
	wasFlushDue := peer.isFlushDue
	peer.send(messageRaft, func(dst []byte) []byte { return must(proto.MarshalOptions{}.MarshalAppend(dst, message)) })
	if len(message.GetEntries()) > 0 && s.batchEntries(peer) {
		peer.isFlushDue, peer.hasBatchedEntries = wasFlushDue, true
	}
}

func (s *Sequencer) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == getRaftID(s.options.Self.NodeIndex) {
			s.stepRaft(response)
		} else {
			s.sendRaftMessage(response)
		}
	}
}

// startWrite starts one write and one fdatasync for everything that has accumulated.
func (s *Sequencer) startWrite() {
	state := &s.consensus
	if state.isWriting {
		return
	}
	if !s.log.HasUnwrittenEntries() {
		s.deliverResponses(state.queuedResponses)
		state.queuedResponses = nil
	}
	write := s.log.BeginWrite(s.chain.AppliedOffset())
	if write == nil {
		return
	}
	// The siblings' fsyncs should not wait for this one to start.
	s.flushFrames()
	state.writingResponses, state.queuedResponses = state.queuedResponses, nil
	state.isWriting, state.writeStartTick = true, s.tickCount
	var duration time.Duration
	offloadedAt := s.options.Loop.Now()
	s.offload(func() error {
		start := s.options.Loop.Now()
		defer func() { duration = s.options.Loop.Now().Sub(start) }()
		return write.Run()
	}, func() {
		s.counters.SyncCount++
		s.counters.SyncDuration += duration
		s.recordSyncDuration(s.options.Loop.Now().Sub(offloadedAt))
		s.log.EndWrite()
		state.isWriting = false
		s.deliverResponses(state.writingResponses)
		s.finishDurableRepairs()
	})
}

// getWriteTicks returns for how many ticks the active write has been running.
func (s *Sequencer) getWriteTicks() uint64 {
	if !s.consensus.isWriting {
		return 0
	}
	return s.tickCount - s.consensus.writeStartTick
}

func (s *Sequencer) applyCommitted() {
	state := &s.consensus
	if len(state.unapplied) == 0 || s.chain.GetCheckpointLoad() > maxCheckpointLoad {
		return
	}
	for _, batch := range state.unapplied {
		for _, entry := range batch.GetEntries() {
			if entry.GetTerm() > state.appliedTerm {
				state.appliedTerm = entry.GetTerm()
				s.retryLostProposals()
			}
			check(s.chain.Apply(entry, s.recordOutcome))
		}
		s.deliverResponses(batch.GetResponses())
	}
	state.unapplied = nil
	for _, damage := range s.chain.TakeSuspects() {
		s.requestRepair(damage, nil)
	}
	s.completeProposals()
	s.schedulePublication()
}
