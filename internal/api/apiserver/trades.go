package apiserver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/matching"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// maxTradeSteps covers a cancellation, an import and a verdict, each of which a concurrent call may have recorded first.
const maxTradeSteps = 6

// parseTrade returns the trade of a request, and its counterparty.
func (s *inboxService) parseTrade(
	ctx context.Context,
	request *lacev1.Trade,
	counterpartyName string,
) (_ *inbox.Trade, counterparty block.MemberID, err error) {
	trade := &inbox.Trade{TradeLabel: decision.TradeLabel{Kind: request.GetKind()}, Terms: request.GetTerms()}
	if err := cmp.Or(
		lacev1.CheckLimit("trade.kind size in bytes", len(trade.Kind), block.MaxKindBytes),
		lacev1.CheckLimit("trade.terms size in bytes", len(trade.Terms), lacev1.MaxTermsBytes),
	); err != nil {
		return nil, counterparty, err
	}
	if trade.Reference, err = decision.ParseTradeReference(request.GetReference()); err != nil {
		return nil, counterparty, newInvalidArgument("%v", err)
	}
	_, verdictErr := block.ParseVerdict(strings.TrimSpace(trade.Kind))
	switch deadline := request.GetDeadline(); {
	case trade.Kind == "" || len(trade.Terms) == 0 || counterpartyName == "":
		return nil, counterparty, newInvalidArgument("a trade needs a kind, terms and a counterparty")
	case trade.Kind == inbox.KeyKind || verdictErr == nil:
		return nil, counterparty, newInvalidArgument("trade.kind is %q, which would mislabel the trade's records", trade.Kind)
	case deadline != nil && !deadline.IsValid():
		return nil, counterparty, newInvalidArgument("trade.deadline is outside the years 1 to 9999")
	case deadline != nil:
		trade.Deadline = deadline.AsTime()
	}
	if err := checkKind(getKinds(ctx), "trade.kind", trade.Kind); err != nil {
		return nil, counterparty, err
	}
	if err := s.awaitRosterForNames(ctx, []string{counterpartyName}); err != nil {
		return nil, counterparty, err
	}
	if counterparty, err = s.resolveMember("trade.counterparty", counterpartyName); counterparty == s.Self.Member {
		err = newInvalidArgument("trade.counterparty is %q, which is this member", counterpartyName)
	}
	if err == nil {
		trade.Notaries, err = s.resolveNotaries(ctx, "trade.notaries", request.GetNotaries())
	}
	if invalid := trade.NewRule(counterparty).Validate(s.Self.Member); err == nil && invalid != nil {
		err = newInvalidArgument("trade: %v", invalid)
	}
	return trade, counterparty, err
}

func (s *inboxService) SubmitTrade(
	ctx context.Context,
	request *lacev1.SubmitTradeRequest,
) (*lacev1.SubmitTradeResponse, error) {
	if err := s.authorize(ctx, auth.Append); err != nil {
		return nil, err
	}
	trade, counterparty, err := s.parseTrade(ctx, request.GetTrade(), request.GetTrade().GetCounterparty())
	if err != nil {
		return nil, err
	}
	// Each step rests on the absence of some block.
	if err := s.awaitSiblingFrontier(ctx, newScope(s.Self.Member, counterparty)); err != nil {
		return nil, err
	}
	var refusal error
	for range maxTradeSteps {
		step, err := s.inbox.PlanStep(ctx, counterparty, trade)
		if err == nil {
			err = s.awaitStepHolder(ctx, step)
		}
		if err != nil {
			return nil, err
		}
		switch refusal = s.takeStep(ctx, step); {
		case refusal == nil && step.State != 0:
			return describeStep(step), nil
		case refusal == nil, errors.Is(refusal, sequencer.ErrKeyConflict):
		case !slices.Contains([]connect.Code{connect.CodeAlreadyExists, connect.CodeFailedPrecondition}, connect.CodeOf(refusal)):
			return nil, refusal
		}
	}
	return nil, cmp.Or[error](
		refusal,
		connect.NewError(connect.CodeUnavailable, "concurrent calls keep changing the trade"),
	)
}

// awaitStepHolder returns once a sibling holds the blocks and documents that step follows from.
func (s *inboxService) awaitStepHolder(ctx context.Context, step *matching.Step) error {
	var shown []block.ID
	for _, evaluated := range step.Shown {
		if shown = s.appendShown(shown, evaluated); evaluated.ID.Creator != s.Self.Member {
			shown = append(shown, evaluated.ID)
		}
	}
	return s.awaitSecondHolder(ctx, shown...)
}

// takeStep appends the record of step, if it has one, with the checks and the access log of the call for that record.
func (s *inboxService) takeStep(ctx context.Context, step *matching.Step) (err error) {
	if step.Proposal != nil {
		if err := s.logIntent(ctx, "propose", step.Proposal.Tags); err != nil {
			return err
		}
		markSubmitted(ctx)
		result := blockingChain{s.Sequencer}.Append(ctx, *step.Proposal)
		step.Decision = result.ID
		return s.logAppend(ctx, "propose", result, result.Err)
	}
	if step.Disclosure == nil {
		return nil
	}
	proposal := &lacev1.Proposal{Id: step.Disclosure.Block.String()}
	if !step.IsKept {
		if proposal.Disclosure, err = jsonfile.Encode(step.Disclosure); err != nil {
			return err
		}
	}
	if step.Verdict == 0 {
		_, err = s.ImportDecision(ctx, &lacev1.ImportDecisionRequest{Disclosure: proposal.GetDisclosure()})
		return err
	}
	_, err = s.RecordVerdict(ctx, &lacev1.RecordVerdictRequest{
		Proposal: proposal, Verdict: lacev1.Verdict(step.Verdict), Record: &lacev1.AppendRequest{OmitSignature: true},
	})
	return err
}

// describeTrade returns nil unless proposal is that of a trade.
func (s *backend) describeTrade(proposal *decision.Proposal) *lacev1.TradeLabel {
	if proposal.Trade == nil {
		return nil
	}
	label := &lacev1.TradeLabel{Kind: proposal.Trade.Kind, Reference: proposal.Trade.Reference.String()}
	if trade, isOwnTrade := s.decisions.IdentifyTrade(proposal); isOwnTrade {
		label.Counterparty = s.getStanding().getName(trade.Counterparty)
	}
	return label
}

func describeStep(step *matching.Step) *lacev1.SubmitTradeResponse {
	response := &lacev1.SubmitTradeResponse{State: lacev1.TradeState(step.State)}
	if step.Decision.Sequence != 0 {
		response.DecisionId = step.Decision.String()
	}
	if step.State == matching.TradeMismatched {
		response.MismatchId = step.Mismatch.String()
	}
	return response
}

func (s *inboxService) OpenProposal(
	ctx context.Context,
	request *lacev1.OpenProposalRequest,
) (*lacev1.OpenProposalResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	id, err := parseID("id", request.GetId())
	if err != nil {
		return nil, err
	}
	stored, err := s.waitAndLoad(ctx, id, deadline, s.decisions.LoadProposal)
	if err != nil {
		return nil, err
	}
	counterpartyName := request.GetTrade().GetCounterparty()
	if counterpartyName == "" && id.Creator != s.Self.Member {
		counterpartyName = id.Creator.String()
	}
	trade, counterparty, err := s.parseTrade(ctx, request.GetTrade(), counterpartyName)
	if err != nil {
		return nil, err
	}
	if err := s.awaitSiblingFrontier(ctx, newScope(s.Self.Member, counterparty)); err != nil {
		return nil, err
	}
	// A refusal is logged too, since it tests a guess of the terms.
	if err := s.logAccess(ctx, "open", "", id); err != nil {
		return nil, err
	}
	disclosure, err := s.inbox.Open(ctx, stored.Header, counterparty, trade, getKinds(ctx))
	if err != nil {
		return nil, err
	}
	document, err := jsonfile.Encode(disclosure)
	return &lacev1.OpenProposalResponse{Disclosure: document}, err
}
