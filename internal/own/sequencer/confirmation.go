package sequencer

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/roster"
)

const (
	// maxRememberedRestarts bounds confirmation.restarts; a query carries the last sentRestarts.
	maxRememberedRestarts = 64
	sentRestarts          = 3
	// suspicionTicks is how long the block store may be ahead of the applied chain without a check.
	suspicionTicks = 4
)

// confirmation keeps the organization from signing a sequence twice. Raft
// survives the loss of one disk. When two nodes have restarted together, both
// disks may be older than blocks that were published, so nothing is signed or
// read until the leader has heard from its peers that they hold no later block.
type confirmation struct {
	isConfirmed bool
	// restarts holds the incarnations of nodes that started while a sibling was
	// unconfirmed. Hearing of a new one withdraws a node's confirmation.
	restarts []uint64
	// round counts the withdrawals, so that an earlier answer has no effect.
	round uint64
	// isOverridden skips the peers' report until the next withdrawal.
	isOverridden bool
	// isRestored reports that this node or a sibling started from a backup since the last confirmation.
	isRestored bool
	waitingFor string
	// adoption is set while adopted blocks or their erasures are being committed.
	adoption *operation
	scan     *erasureScan

	alarm string
	// checkedHead is the store's last own block that matched the chain.
	checkedHead block.ID
	// suspect is an own block in the store that the chain has lacked since suspectTick.
	suspect     block.ID
	suspectTick uint64
}

// OverridePeers lets the chain continue without the report of half of the
// peers. If two nodes were restored and a peer holds a later own block, the
// next append forks the chain and the organization is convicted.
func (s *Sequencer) OverridePeers() {
	s.post(event{run: func() {
		if !s.confirmation.isConfirmed {
			s.logger.Warn("the operator has overridden the wait for the peers' report on the own chain")
			s.confirmation.isOverridden = true
		}
	}})
}

func (s *Sequencer) startConfirmation(areSiblingsConfirmed bool) {
	state := &s.confirmation
	state.isConfirmed = areSiblingsConfirmed && len(state.restarts) == 0
	if !areSiblingsConfirmed {
		state.restarts = append(state.restarts, s.incarnation)
	}
	// These precede this node's first Raft message on each link.
	for _, peer := range s.siblings {
		s.queryConfirmation(peer)
	}
}

func (s *Sequencer) queryConfirmation(peer *sibling) {
	if state := &s.confirmation; !state.isConfirmed {
		fields := append(
			[]uint64{state.round, encodeBool(state.isOverridden)},
			state.restarts[max(len(state.restarts)-sentRestarts, 0):]...)
		peer.sendFields(messageConfirmationQuery, nil, fields...)
	}
}

func (s *Sequencer) handleConfirmationQuery(peer *sibling, body *binenc.Reader) {
	state := &s.confirmation
	var round, isOverridden, restart uint64
	if !readFields(body, &round, &isOverridden) {
		return
	}
	for len(body.Rest()) > 0 && readFields(body, &restart) {
		if !slices.Contains(state.restarts, restart) {
			state.restarts = append(state.restarts[max(len(state.restarts)+1-maxRememberedRestarts, 0):], restart)
			state.isOverridden = state.isOverridden && !state.isConfirmed
			state.isConfirmed = false
			state.round++
		}
	}
	if !s.isLeader() {
		return
	}
	if !state.isConfirmed {
		state.isOverridden = state.isOverridden || isOverridden != 0
		s.confirmChain()
	}
	if state.isConfirmed {
		peer.sendFields(messageConfirmationAnswer, nil, round)
	}
}

func (s *Sequencer) handleConfirmationAnswer(body *binenc.Reader) {
	var round uint64
	if readFields(body, &round) && round == s.confirmation.round {
		s.confirmation.isConfirmed, s.confirmation.isOverridden = true, false
	}
}

func (s *Sequencer) tickConfirmation() {
	s.checkOwnBlocks()
	if s.confirmation.isConfirmed && s.recovery.isComplete {
		s.confirmation.isRestored = false
	} else if s.isLeader() && !s.confirmation.isConfirmed {
		s.confirmChain()
	}
	for _, peer := range s.siblings {
		s.queryConfirmation(peer)
	}
}

// confirmChain takes the leader's next step toward confirmation.
func (s *Sequencer) confirmChain() {
	state := &s.confirmation
	if state.adoption != nil || state.alarm != "" || s.consensus.appliedTerm != s.consensus.term {
		return
	}
	// The report refers to a head of the store, so the head is read after it.
	agreeingCount, peerCount := s.options.Graph.OwnChainReport()
	isGraphRecovered := s.options.Graph.IsRecovered()
	storeHead := s.checkOwnBlocks()
	switch {
	case state.alarm != "":
	case storeHead.Sequence > s.chain.Head().Sequence:
		state.waitingFor = fmt.Sprintf("the adoption of own blocks up to sequence %d from the graph", storeHead.Sequence)
		s.adoptBlocks(storeHead.Sequence)
	case !isGraphRecovered && !state.isOverridden:
		state.waitingFor = "the recovery of the graph, which may hold later own blocks"
	case 2*agreeingCount < peerCount && !state.isOverridden:
		state.waitingFor = fmt.Sprintf("half of the %d peers to report no later own block; %d have", peerCount, agreeingCount)
	case peerCount == 0 && !state.isOverridden && s.mayHaveUnknownPeers():
		state.waitingFor = "peers to report no later own block; this node has none, so give it the missing amendments or peer settings"
	case s.chain.UnresolvedSequence() != 0:
		state.waitingFor = "the repetition of the erasures that adopted blocks record"
		s.startErasureScan()
	default:
		state.isConfirmed, state.isOverridden, state.waitingFor = true, false, ""
		s.logger.Info("the end of the own chain is confirmed", "sequence", s.chain.Head().Sequence)
		s.schedulePublication()
	}
}

// mayHaveUnknownPeers reports whether a node without peers must assume that
// other members hold own blocks: a backup lacks the members admitted after it,
// and the configuration can have lost the peers that the chain was published to.
func (s *Sequencer) mayHaveUnknownPeers() bool {
	graph := s.options.Graph
	isPossiblePeer := func(member *roster.Member) bool {
		return member.ID != s.options.Self.Member && !graph.IsBarred(member.ID)
	}
	return s.confirmation.isRestored ||
		s.chain.Head().Sequence > 0 && slices.ContainsFunc(graph.Roster().Members(), isPossiblePeer)
}

func (s *Sequencer) describeConfirmationWait() string {
	if s.isLeader() && s.confirmation.waitingFor != "" {
		return s.confirmation.waitingFor
	}
	return "the leader to confirm, from its peers, that no later own block exists"
}

// maySign reports whether committed blocks may be signed.
func (s *Sequencer) maySign() bool { return s.confirmation.isConfirmed && s.confirmation.alarm == "" }

// checkOwnBlocks raises the alarm if the graph holds an own block that the
// chain does not. It returns the store's own head.
func (s *Sequencer) checkOwnBlocks() block.ID {
	state, self := &s.confirmation, s.options.Self.Member
	storeHead := s.options.Store.Committed().Head(self)
	switch {
	case s.options.Graph.IsBarred(self):
		s.raiseAlarm("the organization is convicted of equivocation or revoked")
	case storeHead == state.checkedHead:
	case storeHead.Sequence <= s.chain.Head().Sequence:
		if state.checkedHead = storeHead; must(s.chain.GetID(storeHead.Sequence)) != storeHead {
			s.raiseAlarm(
				fmt.Sprintf("the graph holds own block %s, and the log has committed another at that sequence", storeHead),
			)
		}
	case !state.isConfirmed || !s.consensus.isCaughtUp || state.suspect.Sequence <= s.chain.Head().Sequence:
		state.suspect, state.suspectTick = storeHead, s.tickCount
	case s.tickCount-state.suspectTick >= suspicionTicks:
		state.suspectTick = s.tickCount
		s.checkSuspect(state.suspect)
	}
	return storeHead
}

// checkSuspect tells a lagging node from a key that signs outside the log.
func (s *Sequencer) checkSuspect(suspect block.ID) {
	internal, round := s.newInternalOperation(func(error) {}), s.confirmation.round
	s.awaitBarrier(internal, func() {
		if internal.finish() && round == s.confirmation.round && suspect.Sequence > s.chain.Head().Sequence {
			s.raiseAlarm(
				fmt.Sprintf("the graph holds own block %s, beyond the committed sequence %d", suspect, s.chain.Head().Sequence),
			)
		}
	})
}

// raiseAlarm stops signing until the node restarts.
func (s *Sequencer) raiseAlarm(reason string) {
	if s.confirmation.alarm == "" {
		s.confirmation.alarm = reason
		s.logger.Error("signing has stopped", "reason", reason)
		s.failOperations(s.checkReady())
	}
}
