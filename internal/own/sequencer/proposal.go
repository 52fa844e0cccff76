package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// proposer carries requests to the log exactly once. The origin of a proposal
// sends it to the leader of one term and watches its own log for the outcome.
// The leader drops repetitions within its term. If the origin applies a later
// term without having seen the proposal, it is lost for good and is sent again.
type proposer struct {
	selfIndex int
	executor  *cluster.Executor
	node      clusterNode
	chain     *ownchain.Chain
	// processID is the origin of this node's proposals.
	processID uint64
	// stagedBytes is Options.StagedBytes.
	stagedBytes int
	maySign     func() bool
	isBarred    func(block.MemberID) bool
	// hasSigningKey reports whether this node can use the key of the next block.
	hasSigningKey func() bool
	// admitProposal reports whether the disks have space for a proposal behind queuedBytes of others.
	admitProposal func(proposal *ownchain.Proposal, queuedBytes int64) bool
	// isRotationUnpublished reports that the last applied block is a rotation which the block store lacks.
	isRotationUnpublished func() bool
	// getPublicationTime returns when the leader next publishes, if it then has new blocks.
	getPublicationTime func() time.Time
	// completeProposal returns an entry's first proposal of a block with what only the leader knows.
	completeProposal func(*ownchain.Proposal) *ownchain.Proposal

	// unsent wait for a leader, and sent for their outcome in order of serial.
	unsent, sent []*pendingProposal
	lastSerial   uint64
	// applied are complete after the current batch of entries.
	applied []*pendingProposal

	// queue and lastSerials, by origin, belong to the leader's current term. staging wait to enter queue.
	queue, staging []queuedProposal
	lastSerials    map[uint64]uint64
	// queuedBytes is the sum of the sizes in both.
	queuedBytes int64
	// rotationIndex is the entry of the last rotation, or of block 1, that the leader has proposed in its term.
	rotationIndex uint64
}

type pendingProposal struct {
	ownchain.Proposal
	operation *operation
	term      uint64
	// isAdoption lets a leader commit its own proposal while it is unconfirmed.
	isAdoption bool
	// standing, if it has creators, must pass at a sibling.
	standing standingCheck
	// order is Batch.Order.
	order uint64
	// isDeferrable lets a proposal at the leader wait for the entry of another.
	isDeferrable bool
	// onlyTerm, unless it is 0, is the term of this node as the leader outside which the proposal fails.
	onlyTerm uint64
	outcomes []ownchain.Outcome
	done     func([]ownchain.Outcome) error
}

func (p *pendingProposal) isAbandoned() bool { return p.operation.IsFinished() }

type queuedProposal struct {
	*ownchain.Proposal
	originIndex  int
	size         int
	tick         uint64
	isAdoption   bool
	isDeferrable bool
	// order, unless it is 0, is equal for the proposals that must not pass each other.
	order uint64
	// creators are those of the standingCheck of a request at the leader.
	creators []block.MemberID
	// stageID is the ID of the content once its transfer has started, or 0.
	stageID uint64
	// credential is that of a rotation, or nil.
	credential *block.Credential
}

func (q queuedProposal) isRotation() bool { return q.credential != nil }

func (q queuedProposal) needsOwnEntry() bool { return q.isRotation() || q.stageID != 0 }

// propose calls done with the outcome of each item, unless the operation fails first.
func (p *proposer) propose(
	request *operation,
	proposal ownchain.Proposal,
	done func([]ownchain.Outcome) error,
) *pendingProposal {
	pending := &pendingProposal{Proposal: proposal, operation: request, done: done}
	p.unsent = append(p.unsent, pending)
	return pending
}

// proposeItems commits items without content and completes the operation.
func (p *proposer) proposeItems(request *operation, items [][]byte, done func(error)) {
	if len(items) == 0 {
		request.succeed(done)
		return
	}
	p.propose(request, ownchain.Proposal{Items: items}, func(outcomes []ownchain.Outcome) error {
		for _, outcome := range outcomes {
			if outcome.Err != nil {
				request.fail(fmt.Errorf("%w: %w", ErrInvalid, outcome.Err))
			}
		}
		request.succeed(done)
		return nil
	})
}

// submit hands the unsent proposals to the leader, if there is one.
func (p *proposer) submit() {
	for len(p.sent) > 0 && p.sent[0].isAbandoned() {
		p.sent[0] = nil
		p.sent = p.sent[1:]
	}
	for _, pending := range p.unsent {
		if pending.onlyTerm != 0 && pending.onlyTerm != p.node.Term() {
			pending.operation.fail(ErrLeaderChanged)
		}
	}
	p.unsent = slices.DeleteFunc(p.unsent, (*pendingProposal).isAbandoned)
	// A proposal of an earlier term may have to be sent again, and no later one may pass it.
	if p.node.LeaderIndex() == cluster.NoNode || len(p.sent) > 0 && p.sent[0].term < p.node.Term() {
		return
	}
	p.withdrawUncheckable()
	if len(p.unsent) == 0 || !p.node.IsLeader() && !p.node.AdmitForwarding(len(p.sent)+len(p.unsent) > 1) {
		return
	}
	for _, pending := range p.unsent {
		p.lastSerial++
		pending.Origin, pending.Serial = p.processID, p.lastSerial
		pending.term = p.node.Term()
		// The margin covers what Size omits, so that all of these fit the bulk lane.
		if pending.order == 0 && p.isLarge(&pending.Proposal) && pending.Size() <= clusterwire.MaxBulkBytes-64<<10 {
			pending.Origin = p.getBulkOrigin()
		}
		if p.node.IsLeader() {
			p.enqueue(queuedProposal{
				Proposal: new(pending.Proposal), originIndex: p.selfIndex, isAdoption: pending.isAdoption, order: pending.order,
				creators: pending.standing.creators, isDeferrable: pending.isDeferrable,
			})
		} else {
			p.forward(pending)
		}
	}
	p.sent = append(p.sent, p.unsent...)
	p.unsent = nil
}

func (p *proposer) forward(pending *pendingProposal) {
	message := &clusterwire.Proposal{Term: pending.term, Data: ownchain.EncodeEntry(&pending.Proposal)}
	if len(pending.standing.creators) > 0 {
		if !p.canLeaderCheckStanding() {
			return // The link is down, or the leader has restarted and so lost its term.
		}
		message.ReferencedCreators = pending.standing.creators
	}
	leaderIndex := p.node.LeaderIndex()
	if pending.Origin != p.processID && p.node.MaySendBulk(leaderIndex, len(message.Data)) {
		p.node.SendBulk(leaderIndex, message)
	} else {
		p.node.Send(leaderIndex, message)
	}
}

func (p *proposer) enqueue(queued queuedProposal) {
	if _, heldBytes := p.node.GetProposed(); !p.admitProposal(queued.Proposal, p.queuedBytes+int64(heldBytes)) {
		return
	}
	queued.size, queued.tick, queued.credential = queued.Size(), p.executor.TickCount(), findRotation(queued.Proposal)
	p.queuedBytes += int64(queued.size)
	if p.mustStage(queued) {
		p.staging = append(p.staging, queued)
	} else {
		p.queue = append(p.queue, queued)
	}
}

// resend repeats what a closed link to a sibling may have lost, if that sibling leads.
func (p *proposer) resend(nodeIndex int) {
	if nodeIndex != p.node.LeaderIndex() {
		return
	}
	for _, pending := range p.sent {
		if pending.term == p.node.Term() && !pending.isAbandoned() {
			p.forward(pending)
		}
	}
}

func (p *proposer) handleLeaderChange() {
	p.queue, p.staging, p.queuedBytes, p.lastSerials, p.rotationIndex = nil, nil, 0, nil, 0
	if leaderIndex := p.node.LeaderIndex(); leaderIndex != cluster.NoNode && !p.node.IsLeader() {
		p.resend(leaderIndex)
	}
}

// retryProposalsBefore precedes the application of an entry of term. No proposal of an earlier term can follow it.
func (p *proposer) retryProposalsBefore(term uint64) {
	lostCount := 0
	for lostCount < len(p.sent) && p.sent[lostCount].term < term {
		lostCount++
	}
	if lostCount > 0 {
		p.unsent = slices.Concat(p.sent[:lostCount], p.unsent)
		p.sent = slices.Delete(p.sent, 0, lostCount)
	}
}

func (p *proposer) handleProposal(nodeIndex int, message *clusterwire.Proposal) error {
	if message.Term != p.node.Term() || !p.node.IsLeader() {
		return nil
	}
	proposal, err := ownchain.DecodeProposal(message.Data)
	if err != nil {
		return fmt.Errorf("%w: proposal: %w", cluster.ErrInvalidMessage, err)
	}
	if proposal.Serial <= p.lastSerials[proposal.Origin] {
		lastIndex, _ := p.node.GetProposed()
		p.node.AnnounceEntry(nodeIndex, lastIndex)
		return nil
	}
	if p.lastSerials == nil {
		p.lastSerials = map[uint64]uint64{}
	}
	p.lastSerials[proposal.Origin] = proposal.Serial
	if slices.ContainsFunc(message.ReferencedCreators, p.isBarred) {
		p.node.Send(nodeIndex, &clusterwire.ProposalRefusal{Origin: proposal.Origin, Serial: proposal.Serial})
		return nil
	}
	p.enqueue(queuedProposal{Proposal: proposal, originIndex: nodeIndex, order: proposal.Origin})
	return nil
}

// proposeEntry appends the front of the leader's queue to the log as one entry, and reports whether more is left.
func (p *proposer) proposeEntry() (hasMore bool, _ error) {
	p.advanceStaging()
	// Until a leader has applied its log, it cannot tell whether that ends in a rotation. With an empty chain, it would
	// also complete a later block with the credential of block 1, whose key may be retired by then.
	if len(p.queue) == 0 || p.node.AppliedTerm() != p.node.Term() {
		return false, nil
	}
	selected, size := p.selectProposals()
	if len(selected) == 0 || !p.node.AdmitEntry(size) {
		return false, nil
	}
	lastIndex, _ := p.node.GetProposed()
	entry := cluster.Proposal{StageID: selected[0].stageID, Deadline: p.getPublicationTime()}
	batch := make([]*ownchain.Proposal, len(selected))
	for i, queued := range selected {
		batch[i], entry.ReferencedCreators = queued.Proposal, append(entry.ReferencedCreators, queued.creators...)
		if queued.originIndex != p.selfIndex {
			p.node.AnnounceEntry(queued.originIndex, lastIndex+1)
		}
		// Of a follower's record, the leader needs only the block.
		if queued.originIndex == p.selfIndex || !hasContent(queued.Proposal) {
			entry.Deadline = time.Time{}
		}
	}
	if selected[0].isRotation() {
		p.rotationIndex = lastIndex + 1
	}
	if i := slices.IndexFunc(batch, func(next *ownchain.Proposal) bool { return !needsNoSignature(next) }); i >= 0 {
		batch[i] = p.completeProposal(batch[i])
		if p.chain.Head().Sequence == 0 { // Each further entry before block 1 is applied would get its credential too.
			p.rotationIndex = lastIndex + 1
		}
	}
	entry.Data = ownchain.EncodeEntry(batch...)
	if isProposed, err := p.node.Propose(entry); !isProposed || err != nil {
		return false, err
	}
	clear(selected)
	p.dropQueued(func(queued queuedProposal) bool { return queued.Proposal == nil })
	return len(p.queue) > 0, nil
}

func (p *proposer) dropQueued(isDropped func(queuedProposal) bool) {
	p.queue, p.queuedBytes = slices.DeleteFunc(p.queue, isDropped), 0
	for _, list := range [...][]queuedProposal{p.queue, p.staging} {
		for _, queued := range list {
			p.queuedBytes += int64(queued.size)
		}
	}
}

// selectProposals returns the part of the queue that forms the next entry.
func (p *proposer) selectProposals() (selected []queuedProposal, size cluster.EntrySize) {
	eligible := p.queue
	// A rotation rescues the blocks of a lost key only if they fit one range with it. So no other block is ordered
	// without a usable key, nor behind an unpublished rotation, whose key may have been destroyed during a delay.
	maySign, isRotationApplied := p.maySign(), p.chain.AppliedIndex() >= p.rotationIndex
	if !maySign || !isRotationApplied || p.isRotationUnpublished() || !p.hasSigningKey() {
		currentKey := p.chain.GetSigningKey(p.chain.Head().Sequence).Key
		i := slices.IndexFunc(p.queue, func(queued queuedProposal) bool {
			return queued.isAdoption || needsNoSignature(queued.Proposal) ||
				maySign && isRotationApplied && queued.isRotation() && queued.credential.Key != currentKey
		})
		if i < 0 {
			return nil, size
		}
		eligible = p.queue[i : i+1]
	} else if i := slices.IndexFunc(p.queue, queuedProposal.needsOwnEntry); i >= 0 {
		eligible, size.IsClosed = p.queue[:max(i, 1)], true
	}
	size.IsDeferrable = true
	for _, queued := range eligible {
		if size.ByteCount >= cluster.FullEntryBytes {
			break
		}
		size.RequestCount++
		size.ByteCount += queued.size
		size.IsDeferrable = size.IsDeferrable && queued.isDeferrable
	}
	return eligible[:size.RequestCount], size
}

// tick drops the queued proposals whose origins have given up.
func (p *proposer) tick() {
	const maxQueuedTicks = uint64(requestTimeout / cluster.TickInterval)
	isExpired := func(queued queuedProposal) bool { return p.executor.TickCount()-queued.tick > maxQueuedTicks }
	// A transfer that has started completes, so that a retry finds its record however slow the link is.
	p.staging = slices.DeleteFunc(p.staging, func(queued queuedProposal) bool {
		return queued.stageID == 0 && isExpired(queued)
	})
	for _, queued := range p.queue {
		if queued.stageID != 0 && isExpired(queued) {
			p.node.DiscardStaged(queued.stageID)
		}
	}
	p.dropQueued(isExpired)
}

func (p *proposer) recordOutcome(outcome ownchain.Outcome) {
	if outcome.Origin != p.processID && outcome.Origin != p.getBulkOrigin() {
		return
	}
	i := slices.IndexFunc(p.sent, func(pending *pendingProposal) bool { return pending.Serial >= outcome.Serial })
	if i < 0 || p.sent[i].Serial != outcome.Serial {
		return
	}
	pending := p.sent[i]
	pending.outcomes = append(pending.outcomes, outcome)
	if len(pending.outcomes) == len(pending.Items) {
		p.applied = append(p.applied, pending)
		copy(p.sent[1:], p.sent[:i])
		p.sent[0] = nil
		p.sent = p.sent[1:]
	}
}

func (p *proposer) completeApplied() error {
	applied := p.applied
	p.applied = nil
	for _, pending := range applied {
		if err := pending.done(pending.outcomes); err != nil {
			return err
		}
	}
	return nil
}
