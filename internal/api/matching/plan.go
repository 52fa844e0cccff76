package matching

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// maxYieldDelay is how long the member with the lower ID waits for the other to resolve a crossing. That one may
	// have lost the key of the proposal to it.
	maxYieldDelay = 30 * time.Second
	// maxCandidateCount bounds the proposals of one trade that a call examines. An honest member's last one is its only
	// one that is not cancelled.
	maxCandidateCount = 8
	// maxRestoredCandidateCount replaces it after a restore, when any of them can have a lost approval.
	maxRestoredCandidateCount = 256
)

// TradeState is how far a trade has come. The values are those of lacev1.TradeState.
type TradeState int

// The values of TradeState.
const (
	TradeUnaddressable TradeState = iota + 1
	TradeProposed
	TradeMismatched
	TradeApproved
	TradeCommitted
	TradeRejected
	TradeDisputed
	TradeErased
	TradeExpired
	TradeVoting
)

// Step is the next record of a trade, if it needs one, and the state that follows.
type Step struct {
	// Proposal is appended, unless it is nil.
	Proposal *sequencer.AppendRequest
	// Disclosure, unless it is nil, gets Verdict, or is imported if that is 0.
	Disclosure *block.Disclosure
	Verdict    block.Verdict
	// IsKept is set if an own record has Disclosure.
	IsKept bool

	// State is 0 if the trade needs a further step.
	State TradeState
	// Decision is the proposal that holds the trade, unless that is Proposal.
	Decision block.ID
	// Mismatch is the counterparty's proposal with other terms, or zero.
	Mismatch block.ID
	// Shown has the decisions that State depends on.
	Shown []*decisions.Decision
}

// candidate is an addressed proposal with the pair that it is under.
type candidate struct {
	*Entry
	key *pair
}

func (c *candidate) open(trade *inbox.Trade) *block.Disclosure {
	return c.key.Open(c.ID, c.commitment, &c.tags, trade)
}

// planner is the state of one PlanStep call.
type planner struct {
	*Service
	Step
	trade    *inbox.Trade
	id       decisions.TradeID
	bindings []decisions.TradeBinding
	// isLate is set if no further decision of the trade can be committed.
	isLate bool
}

// PlanStep returns what trade needs next, by the blocks that the node holds. The record's append fails if a concurrent
// call has taken another step.
func (s *Service) PlanStep(ctx context.Context, counterparty block.MemberID, trade *inbox.Trade) (*Step, error) {
	if _, err := s.keyring.ensureKey(ctx, false); err != nil && !s.options.Replica.IsBarred(s.options.Self) {
		return nil, err
	}
	if err := s.checkLostBlocksHeld(); err != nil {
		return nil, err
	}
	id := decisions.TradeID{Counterparty: counterparty, Label: inbox.HashLabel(&trade.TradeLabel)}
	p := &planner{Service: s, trade: trade, id: id}
	// The bindings are read afterwards, and so include any that a concurrent call has made in time.
	var err error
	if p.isLate, err = s.options.Decisions.HasDeadlinePassed(ctx, trade.NewRule(counterparty)); err != nil {
		return nil, err
	}
	if isHeld, err := p.planBound(ctx); isHeld || err != nil {
		return &p.Step, err
	}
	return &p.Step, p.planUnbound(ctx)
}

// planBound reports false if no decision holds the trade.
func (p *planner) planBound(ctx context.Context) (isHeld bool, err error) {
	if p.bindings, err = p.options.Decisions.ReadTradeBindings(ctx, p.id, false); err != nil || len(p.bindings) == 0 {
		return false, err
	}
	self, last := p.options.Self, &p.bindings[len(p.bindings)-1]
	if last.Proposal == nil {
		p.State = TradeErased
		return true, nil
	}
	current, shown, err := p.options.Decisions.EvaluateBinding(ctx, last)
	if err != nil {
		return false, err
	}
	p.Shown = append(p.Shown, shown)
	isEqual := bytes.Equal(last.Disclosure.Terms.Content, p.trade.EncodeEnvelope(current.Rule.Parties[0]))
	isExpired := current.State == decision.Expired
	switch {
	case isExpired && current.ID.Creator == self && current.Closing == nil && !p.options.Replica.IsBarred(self):
		// Without equal terms, the counterparty reads no deadline. A cancellation removes the proposal from its inbox.
		p.Disclosure, p.IsKept, p.Verdict = last.Disclosure, true, block.VerdictCancel
		return true, nil
	case isExpired && isEqual:
		p.State, p.Decision = TradeExpired, current.ID
		return true, nil
	case current.ReleasesTrade(self):
		return false, nil
	case !isEqual:
		return true, newOtherTermsError(p.trade, current.ID)
	}
	switch p.Decision = current.ID; {
	case current.State == decision.Committed:
		p.State = TradeCommitted
	case current.AwaitsVotes() && (current.Closing != nil || current.State == decision.Disputed):
		p.State = TradeVoting
	case current.Closing != nil && current.State == decision.Pending && current.ID.Creator == self:
		return true, connect.Errorf(
			connect.CodeUnavailable,
			"node lacks the approval that the commit of %s names",
			current.ID,
		)
	case current.Closing != nil || current.State == decision.Disputed:
		p.State = TradeDisputed
	case current.State == decision.Rejected:
		p.State = TradeRejected
	case current.State == decision.Approved && current.ID.Creator == self:
		p.Disclosure, p.IsKept, p.Verdict, p.State = last.Disclosure, true, block.VerdictCommit, TradeCommitted
		if current.HasNotaries() {
			p.State = TradeVoting
		}
	case current.State == decision.Approved:
		p.State = TradeApproved
	case current.ID.Creator != self: // It was imported.
		p.Disclosure, p.IsKept, p.Verdict, p.State = last.Disclosure, true, block.VerdictApprove, TradeApproved
	default:
		return true, p.planPending(ctx, last)
	}
	return true, nil
}

func newOtherTermsError(trade *inbox.Trade, holder block.ID) error {
	return connect.Errorf(connect.CodeAlreadyExists,
		"trade %s has the decision %s, with other terms, deadline or notaries; it gets another only once that has failed",
		trade.Reference, holder)
}

// planPending withdraws an own proposal in favor of an equal or a lost one, or once its keys may be erased.
func (p *planner) planPending(ctx context.Context, own *decisions.TradeBinding) error {
	match, lost, err := p.findCandidates(ctx)
	if err != nil {
		return err
	}
	interval, age := p.options.RotationInterval, time.Since(own.RecordedAt)
	isWithdrawn := age > interval || lost != nil
	if match != nil {
		isWithdrawn = isWithdrawn || p.options.Self.Compare(p.id.Counterparty) > 0 ||
			min(age, time.Since(match.ExposedAt)) > min(maxYieldDelay, interval/2)
	}
	if isWithdrawn {
		p.Disclosure, p.IsKept, p.Verdict = own.Disclosure, true, block.VerdictCancel
	} else {
		p.setProposedState(match)
	}
	return nil
}

func (p *planner) setProposedState(match *candidate) {
	if p.State = TradeMismatched; match != nil || p.Mismatch.Sequence == 0 {
		p.State, p.Mismatch = TradeProposed, block.ID{}
	}
}

// listCounterpartyIDs returns the counterparty and, after a restore, its predecessors and successors.
func (p *planner) listCounterpartyIDs() []block.MemberID {
	ids := []block.MemberID{p.id.Counterparty}
	if !p.keyring.getKeys().hasLostUnderLiveKey() {
		return ids
	}
	members := p.options.Replica.Roster()
	first := decisions.FindFirstID(members, ids[0])
	for _, member := range members.Members() {
		if member.ID != ids[0] && (member.ID == first || member.Predecessor != nil &&
			decisions.FindFirstID(members, member.ID) == first) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// listEntries returns the proposals of the trade by proposers that a call examines.
func (p *planner) listEntries(proposers []block.MemberID) (entries []*Entry) {
	maxCount := maxCandidateCount
	if p.keyring.getKeys().hasLostUnderLiveKey() {
		maxCount = maxRestoredCandidateCount
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, proposer := range proposers {
		listed := p.follower.table.byTrade[decisions.TradeID{Counterparty: proposer, Label: p.id.Label}]
		entries = append(entries, listed[max(len(listed)-maxCount, 0):]...)
	}
	return entries
}

// findCandidates returns the counterparty's open proposal of the trade with equal terms, and sets Mismatch to any with
// others. lost is a proposal that this member has made or approved, in a record that a restore has lost.
func (p *planner) findCandidates(ctx context.Context) (match, lost *candidate, err error) {
	if err := p.catchUp(ctx); err != nil {
		return nil, nil, err
	}
	counterpartyIDs := p.listCounterpartyIDs()
	for _, entry := range p.listEntries(counterpartyIDs) {
		next := &candidate{entry, p.findPair(entry)}
		if next.key == nil || isBound(p.bindings, entry.ID) {
			continue
		}
		incoming, err := p.evaluateEntry(ctx, entry, next.key, p.trade.Reference, p.options.Self)
		if err != nil {
			return nil, nil, err
		}
		switch p.Shown = append(p.Shown, incoming); {
		case incoming.ReleasesTrade(p.options.Self):
			// The mark of a lost approval holds the trade until a record shows that it was cancelled.
			if lost == nil && incoming.GetVerdict(p.options.Self) == block.VerdictApprove && p.openLost(ctx, next) != nil {
				lost = next
			}
		case incoming.GetVerdict(p.options.Self) != 0:
			lost = next
		case incoming.Closing != nil || incoming.State != decision.Pending || entry.ID.Creator != p.id.Counterparty:
		case next.open(p.trade) == nil:
			p.Mismatch = entry.ID
		default:
			match = next
		}
	}
	for i := 0; i < len(counterpartyIDs) && lost == nil && err == nil; i++ {
		lost, err = p.findLostProposal(ctx, counterpartyIDs[i])
	}
	return match, lost, err
}

// findLostProposal returns an own proposal of the trade to party that is not cancelled, and whose record a restore has lost.
func (p *planner) findLostProposal(ctx context.Context, party block.MemberID) (*candidate, error) {
	candidates, err := p.listLostProposals(ctx, party, p.id.Label)
	for i := len(candidates) - 1; i >= 0 && err == nil; i-- {
		if isBound(p.bindings, candidates[i].ID) {
			continue
		}
		var own *decisions.Decision
		own, err = p.evaluateEntry(ctx, candidates[i].Entry, candidates[i].key, p.trade.Reference, party)
		if err == nil && !own.ReleasesTrade(p.options.Self) {
			return &candidates[i], nil
		}
	}
	return nil, err
}

// planUnbound joins the decision that the graph has for the trade, or else proposes it.
func (p *planner) planUnbound(ctx context.Context) error {
	if err := decisions.CheckBindingCount(p.bindings); err != nil {
		return err
	}
	match, lost, err := p.findCandidates(ctx)
	switch {
	case err != nil:
		return err
	case lost != nil:
		if p.Disclosure = p.openLost(ctx, lost); p.Disclosure == nil {
			return cmp.Or(ctx.Err(), newOtherTermsError(p.trade, lost.ID))
		}
		return nil
	case p.options.Replica.IsBarred(p.id.Counterparty):
		return connect.Errorf(connect.CodeFailedPrecondition, "counterparty %s is convicted or revoked", p.id.Counterparty)
	}
	if p.keyring.getKeys().lastLostSequence > 0 {
		if _, err := p.options.Decisions.SelectTradeMark(ctx, p.id, p.trade.Reference, p.bindings); err != nil {
			return err
		}
	}
	if p.isLate {
		p.State, p.Mismatch = TradeExpired, block.ID{}
		return nil
	}
	// The nodes differ in what they remember, so none may refuse a trade that another has started.
	if len(p.bindings) == 0 {
		if err := p.recent.admit(&p.trade.TradeLabel); err != nil {
			return err
		}
	}
	if match == nil {
		return p.planProposal(ctx)
	}
	p.Disclosure, p.Verdict = match.open(p.trade), block.VerdictApprove
	p.State, p.Decision, p.Mismatch = TradeApproved, match.ID, block.ID{}
	return nil
}

func (p *planner) planProposal(ctx context.Context) error {
	if err := p.options.Decisions.CheckNotariesActive(ctx, p.trade.NewRule(p.id.Counterparty)); err != nil {
		return err
	}
	pairs := p.listOutgoing(p.id.Counterparty, 1)
	if len(pairs) == 0 {
		p.State = TradeUnaddressable
		return nil
	}
	metadata := block.Metadata{Kind: p.trade.Kind, RecordedAt: time.Now()}
	record, tags, err := pairs[len(pairs)-1].NewProposal(rand.Reader, metadata, p.trade)
	if err != nil {
		return err
	}
	p.Proposal = &sequencer.AppendRequest{
		Kind: p.trade.Kind, Terms: record.Terms.Content, Record: record, Tags: tags[:],
		IdempotencyKey: p.id.FormatKey(p.options.Replica.Roster(), len(p.bindings)), OmitsSignature: true,
	}
	p.setProposedState(nil)
	return nil
}
