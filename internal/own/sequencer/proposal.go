package sequencer

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	// maxEntryBytes ends an entry after the proposal that reaches it.
	maxEntryBytes = 512 << 10
	// maxUncommittedEntries lets proposals accumulate while the disks are busy,
	// so that a batch costs one packet. See journal/own-chain-log.md.
	maxUncommittedEntries = 4
	// maxUncommittedFullEntries is the limit for entries of maxEntryBytes.
	maxUncommittedFullEntries = 16
	// maxUnsyncedBytes stops a leader whose own disk lags behind its followers'.
	maxUnsyncedBytes = 32 << 20
)

// proposals carries requests to the log exactly once. The origin of a proposal
// sends it to the leader of one term and watches its own log for the outcome.
// The leader drops repetitions within its term. If the origin applies a later
// term without having seen the proposal, it is lost for good and is sent again.
type proposals struct {
	// unsent wait for a leader, and sent for their outcome in order of serial.
	unsent, sent []*pendingProposal
	lastSerial   uint64
	// applied are complete after the current batch of entries.
	applied []*pendingProposal

	// queue and lastSerials, by origin, belong to the leader's current term.
	queue       []queuedProposal
	lastSerials map[uint64]uint64
}

type pendingProposal struct {
	ownchain.Proposal
	operation *operation
	term      uint64
	// isRecovery lets a leader commit its own proposal while it is unconfirmed.
	isRecovery bool
	outcomes   []ownchain.Outcome
	done       func([]ownchain.Outcome)
}

type queuedProposal struct {
	*ownchain.Proposal
	// origin is nil for the leader's own proposals.
	origin     *sibling
	size       int
	tick       uint64
	isRecovery bool
}

// propose calls done with the outcome of each item, unless the operation fails first.
func (s *Sequencer) propose(
	request *operation,
	proposal ownchain.Proposal,
	done func([]ownchain.Outcome),
) *pendingProposal {
	pending := &pendingProposal{Proposal: proposal, operation: request, done: done}
	s.proposals.unsent = append(s.proposals.unsent, pending)
	return pending
}

func (p *pendingProposal) isAbandoned() bool { return p.operation.isFinished.Load() }

func (s *Sequencer) submitProposals() {
	state := &s.proposals
	for len(state.sent) > 0 && state.sent[0].isAbandoned() {
		state.sent[0] = nil
		state.sent = state.sent[1:]
	}
	if state.unsent = slices.DeleteFunc(state.unsent, (*pendingProposal).isAbandoned); s.consensus.leader == raft.None {
		return
	}
	for _, pending := range state.unsent {
		state.lastSerial++
		pending.Origin, pending.Serial, pending.term = s.incarnation, state.lastSerial, s.consensus.term
		if leader := s.getSibling(s.consensus.leader); leader != nil {
			leader.sendFields(messageProposal, ownchain.EncodeEntry(&pending.Proposal), pending.term)
		} else {
			state.queue = append(
				state.queue,
				queuedProposal{new(pending.Proposal), nil, pending.Size(), s.tickCount, pending.isRecovery},
			)
		}
	}
	state.sent, state.unsent = append(state.sent, state.unsent...), nil
}

// resendProposals repeats what a closed link to the leader may have lost.
func (s *Sequencer) resendProposals(peer *sibling) {
	for _, pending := range s.proposals.sent {
		if s.consensus.leader == getRaftID(peer.nodeIndex) && pending.term == s.consensus.term && !pending.isAbandoned() {
			peer.sendFields(messageProposal, ownchain.EncodeEntry(&pending.Proposal), pending.term)
		}
	}
}

func (s *Sequencer) retryLostProposals() {
	state, lostCount := &s.proposals, 0
	for lostCount < len(state.sent) && state.sent[lostCount].term < s.consensus.appliedTerm {
		lostCount++
	}
	state.unsent, state.sent = slices.Concat(state.sent[:lostCount], state.unsent), slices.Delete(state.sent, 0, lostCount)
}

// handleProposal reads the term and then the data of an entry with one proposal.
func (s *Sequencer) handleProposal(peer *sibling, body *binenc.Reader) {
	var term uint64
	if !readFields(body, &term) || term != s.consensus.term || !s.isLeader() {
		return
	}
	proposal, err := ownchain.DecodeProposal(body.Rest())
	if err != nil {
		body.Failf("%v", err)
		return
	}
	state := &s.proposals
	if proposal.Serial <= state.lastSerials[proposal.Origin] {
		peer.follower.awaitedIndex = s.log.Last().Index
		return
	}
	if state.lastSerials == nil {
		state.lastSerials = map[uint64]uint64{}
	}
	state.lastSerials[proposal.Origin] = proposal.Serial
	state.queue = append(state.queue, queuedProposal{proposal, peer, proposal.Size(), s.tickCount, false})
}

// proposeEntry appends the front of the leader's queue to the log as one entry.
func (s *Sequencer) proposeEntry() {
	state := &s.proposals
	s.measureCommitLatency()
	uncommittedCount := s.log.Last().Index - s.consensus.commit
	if len(state.queue) == 0 || uncommittedCount >= maxUncommittedFullEntries || s.log.UnsyncedBytes() > maxUnsyncedBytes {
		return
	}
	eligible := state.queue
	if !s.maySign() {
		// An unconfirmed leader orders only its own recovery.
		i := slices.IndexFunc(state.queue, func(queued queuedProposal) bool { return queued.isRecovery })
		if i < 0 {
			return
		}
		eligible = state.queue[i : i+1]
	}
	count, itemCount, size := 0, 0, 0
	for ; count < len(eligible) && size < maxEntryBytes; count++ {
		itemCount, size = itemCount+len(eligible[count].Items), size+eligible[count].size
	}
	if uncommittedCount >= maxUncommittedEntries && size < maxEntryBytes ||
		s.consensus.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if size < maxEntryBytes && !s.admitRound(itemCount, count > 1 || uncommittedCount > 0) {
		return
	}
	batch := make([]*ownchain.Proposal, count)
	for i, queued := range eligible[:count] {
		if batch[i] = queued.Proposal; queued.origin != nil {
			queued.origin.follower.awaitedIndex = s.log.Last().Index + 1
		}
	}
	batch[0] = s.completeFirstBlock(batch[0])
	if s.consensus.node.Propose(ownchain.EncodeEntry(batch...)) == nil {
		clear(eligible[:count])
		state.queue = slices.DeleteFunc(state.queue, func(queued queuedProposal) bool { return queued.Proposal == nil })
	}
}

// expireQueuedProposals drops the proposals whose origins have given up.
func (s *Sequencer) expireQueuedProposals() {
	const maxQueuedTicks = uint64(requestTimeout / tickInterval)
	s.proposals.queue = slices.DeleteFunc(
		s.proposals.queue,
		func(queued queuedProposal) bool { return s.tickCount-queued.tick > maxQueuedTicks },
	)
}

// completeFirstBlock adds what only the leader knows: tips, and the credential of block 1.
func (s *Sequencer) completeFirstBlock(proposal *ownchain.Proposal) *ownchain.Proposal {
	if s.chain.Head().Sequence > 0 && !s.publication.areTipsDue {
		return proposal
	}
	item, err := ownchain.DecodeItem(proposal.Items[0])
	if err != nil || !item.Kind.IsNewBlock() {
		return proposal
	}
	if s.chain.Head().Sequence == 0 && item.Header.Credential == nil {
		item.Header.Credential = s.findFirstCredential()
	}
	if item.Kind == ownchain.ItemRecord {
		s.addTips(&item.Header)
	}
	completed := *proposal
	completed.Items = slices.Clone(proposal.Items)
	completed.Items[0] = item.Encode()
	return &completed
}

func (s *Sequencer) recordOutcome(outcome ownchain.Outcome) {
	s.counters.ErasedRecords += uint64(outcome.ErasedCount)
	if outcome.ID.Sequence != 0 && outcome.Kind == ownchain.ItemAdopted {
		s.counters.AdoptedBlocks++
	} else if outcome.ID.Sequence != 0 {
		s.counters.AppendedBlocks++
	}
	state := &s.proposals
	if outcome.Origin != s.incarnation {
		return
	}
	i := slices.IndexFunc(state.sent, func(pending *pendingProposal) bool { return pending.Serial >= outcome.Serial })
	if i < 0 || state.sent[i].Serial != outcome.Serial {
		return
	}
	pending := state.sent[i]
	if pending.outcomes = append(pending.outcomes, outcome); len(pending.outcomes) == len(pending.Items) {
		state.applied = append(state.applied, pending)
		copy(state.sent[1:], state.sent[:i])
		state.sent[0] = nil
		state.sent = state.sent[1:]
	}
}

func (s *Sequencer) completeProposals() {
	applied := s.proposals.applied
	s.proposals.applied = nil
	for _, pending := range applied {
		pending.done(pending.outcomes)
	}
}
