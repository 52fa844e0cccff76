package decisions

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

// A member takes part in one decision of a trade at a time. The record that keeps such a proposal, whichever side has
// made it, has the trade's next idempotency key, and that key is chosen only once the previous decision has failed. So
// the own log admits one of any concurrent proposals and approvals. See journal/inbox.md.

const (
	tradeKeyPrefix = keepingKeyPrefix + "trade/"
	// maxTradeBindings bounds the reads for a trade whose counterparty keeps cancelling.
	maxTradeBindings = 256
)

// TradeID identifies a trade of this member.
type TradeID struct {
	Counterparty block.MemberID
	Label        inbox.LabelHash
}

// FormatKey returns the idempotency key of the trade's binding at index. Its hash outlives an erasure, and identifies
// the trade only to a holder of the reference. All IDs of a counterparty share the keys, so a readmission settles no
// trade again.
func (t TradeID) FormatKey(members *roster.Roster, index int) string {
	counterparty := FindFirstID(members, t.Counterparty)
	return fmt.Sprintf("%s%s/%x/%x/%d", tradeKeyPrefix, counterparty, t.Label.Kind, t.Label.Reference, index)
}

// FindFirstID returns the earliest predecessor of member, or member if it has none.
func FindFirstID(members *roster.Roster, member block.MemberID) block.MemberID {
	for visited := []block.MemberID{member}; ; visited = append(visited, member) {
		described, isKnown := members.Member(member)
		if !isKnown || described.Predecessor == nil || slices.Contains(visited, *described.Predecessor) {
			return member
		}
		member = *described.Predecessor
	}
}

// TradeBinding is an own record that keeps a proposal of a trade.
type TradeBinding struct {
	Record     block.ID
	RecordedAt time.Time
	// Disclosure and Proposal are nil once the record is erased.
	Disclosure *block.Disclosure
	Proposal   *decision.Proposal
	tags       []block.Tag
}

// ReadTradeBindings returns the bindings of a trade in order. The decisions of all but the last have failed. With
// skipsBarrier, the result can lack the latest records and erasures.
func (s *Service) ReadTradeBindings(
	ctx context.Context,
	trade TradeID,
	skipsBarrier bool,
) (bindings []TradeBinding, _ error) {
	for len(bindings) < maxTradeBindings {
		kept, err := s.chain.readFirst(ctx, sequencer.RecordFilter{
			IdempotencyKey: trade.FormatKey(s.replica.Roster(), len(bindings)), OmitsPayload: true,
			SkipsBarrier: skipsBarrier || len(bindings) > 0,
		})
		if kept == nil {
			return bindings, err
		}
		bindings = append(bindings, TradeBinding{
			Record: kept.ID, RecordedAt: kept.Metadata.RecordedAt, tags: kept.Tags,
			Disclosure: kept.getKeptDisclosure(), Proposal: kept.getKeptProposal(),
		})
	}
	return bindings, nil
}

// CheckBindingCount fails if a trade with bindings may get no further one.
func CheckBindingCount(bindings []TradeBinding) error {
	if len(bindings) < maxTradeBindings {
		return nil
	}
	return connect.Errorf(connect.CodeResourceExhausted,
		"the trade has %d failed decisions, which is the limit; agree on a new reference", len(bindings))
}

// EvaluateBinding returns the decision of a binding that is not erased, including an own verdict that is not published
// yet. shown omits that verdict, and is what a sibling must hold before a client learns the result.
func (s *Service) EvaluateBinding(ctx context.Context, binding *TradeBinding) (current, shown *Decision, err error) {
	proposal := binding.Proposal
	if shown, err = s.Evaluate(ctx, proposal); err != nil || shown.GetVerdict(s.self) != 0 {
		return shown, shown, err
	}
	own := decision.Answer{Block: binding.Record}
	if own.Verdict, _ = proposal.FindVerdict(&block.Header{Creator: s.self, Tags: binding.tags}); own.Verdict == 0 {
		key, err := s.chain.selectKey(ctx, verdictKeyPrefix, proposal.ID, proposal.TermsSalt)
		if err != nil {
			return nil, nil, err
		}
		// The read of the binding has passed a barrier, if its caller needs one.
		verdict, err := s.chain.readFirst(ctx, sequencer.RecordFilter{IdempotencyKey: key, SkipsBarrier: true})
		if verdict == nil {
			return shown, shown, err
		}
		own.Block = verdict.ID
		if own.Verdict, _ = proposal.FindVerdict(&block.Header{Creator: s.self, Tags: verdict.Tags}); own.Verdict == 0 {
			return shown, shown, nil
		}
	}
	answers := append(slices.Clip(shown.Answers), Answer{Answer: own})
	return newDecision(proposal, answers, shown.Tally, s.getStanding()), shown, nil
}

// GetVerdict returns the first verdict of member, whether or not it counts, or 0.
func (d *Decision) GetVerdict(member block.MemberID) block.Verdict {
	for i := range d.Answers {
		if d.Answers[i].Block.Creator == member {
			return d.Answers[i].Verdict
		}
	}
	return 0
}

// ReleasesTrade reports whether the decision has failed for good at member, which may then take part in another. An own
// proposal that the counterparty has rejected must be cancelled first. An own cancellation needs no vote, since no commit
// follows it.
func (d *Decision) ReleasesTrade(member block.MemberID) bool {
	own := d.GetVerdict(member)
	return d.State == decision.Cancelled || d.State == decision.Expired || own == block.VerdictReject ||
		own == block.VerdictCancel && d.HasNotaries()
}

// IdentifyTrade reports false unless proposal is that of a trade of this member.
func (s *Service) IdentifyTrade(proposal *decision.Proposal) (_ TradeID, isOwnTrade bool) {
	if proposal.Trade == nil || !proposal.MayAnswer(s.self) {
		return TradeID{}, false
	}
	trade := TradeID{Counterparty: proposal.ID.Creator, Label: inbox.HashLabel(proposal.Trade)}
	if trade.Counterparty == s.self {
		trade.Counterparty = proposal.Rule.Parties[0]
	}
	return trade, true
}

// selectKey is ownChain.selectKey, except for the record that keeps the proposal of an own trade. If another decision
// holds that trade, it returns the key of that decision's record, with which an append conflicts.
func (s *Service) selectKey(ctx context.Context, prefix string, proposal *decision.Proposal) (string, error) {
	key, err := s.chain.selectKey(ctx, prefix, proposal.ID, proposal.TermsSalt)
	trade, isOwnTrade := s.IdentifyTrade(proposal)
	if err != nil || !isOwnTrade || prefix != keepingKeyPrefix {
		return key, err
	}
	// A release without the inbox may have kept it from a disclosure.
	page, err := s.chain.readPage(ctx, sequencer.RecordFilter{IdempotencyKey: key, SkipsBarrier: true})
	if err != nil || len(page.Records) > 0 {
		return key, err
	}
	members := s.replica.Roster()
	bindings, err := s.ReadTradeBindings(ctx, trade, false)
	if err != nil || len(bindings) == 0 {
		return trade.FormatKey(members, 0), err
	}
	index := slices.IndexFunc(bindings, func(binding TradeBinding) bool {
		_, isVerdict := proposal.FindVerdict(&block.Header{Creator: s.self, Tags: binding.tags})
		return isVerdict || binding.Proposal != nil && binding.Proposal.ID == proposal.ID
	})
	if index >= 0 {
		return trade.FormatKey(members, index), nil
	}
	index = len(bindings) - 1
	if bindings[index].Proposal != nil && CheckBindingCount(bindings) == nil {
		last, _, err := s.EvaluateBinding(ctx, &bindings[index])
		if err != nil {
			return "", err
		}
		if last.ReleasesTrade(s.self) {
			index++
		}
	}
	return trade.FormatKey(members, index), nil
}

// checkTradeKey refuses a record about proposal whose key belongs to a trade, and to holder, which keeps another proposal.
func checkTradeKey(key string, holder *record, proposal *decision.Proposal) error {
	if !strings.HasPrefix(key, tradeKeyPrefix) || holder == nil {
		return nil
	}
	switch kept := holder.getKeptDisclosure(); {
	case kept == nil:
		return connect.Errorf(connect.CodeFailedPrecondition,
			"block %s kept a decision of trade %s, and is erased; the trade gets no other",
			holder.ID, proposal.Trade.Reference)
	case kept.Block != proposal.ID:
		return connect.Errorf(connect.CodeFailedPrecondition,
			"trade %s already has the decision %s, which must be cancelled or expire before this member takes part in %s",
			proposal.Trade.Reference, kept.Block, proposal.ID)
	default:
		return nil
	}
}

// selectKind returns the kind of a record about proposal whose request names none.
func selectKind(proposal *decision.Proposal) string {
	if proposal.Trade != nil {
		return proposal.Trade.Kind
	}
	return DefaultKind
}
