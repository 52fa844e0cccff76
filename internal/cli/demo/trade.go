package demo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/settlement"
)

// One payment, as the books of the proposer and of its counterparty have it.
var (
	proposedPayment = settlement.Payment{
		Amount: "12,500,000.00", Currency: "EUR", ValueDate: "2027-01-29",
		DebtorIBAN: "DE89370400440532013000", CreditorIBAN: "GB29NWBK60161331926819",
	}
	expectedPayment = settlement.Payment{
		Amount: "12.500.000,- €", Currency: "eur", ValueDate: "29.01.2027",
		DebtorIBAN: "DE89 3704 0044 0532 0130 00", CreditorIBAN: "gb29 nwbk 6016 1331 9268 19",
	}
)

func (s *scenario) newTrade(payment settlement.Payment, counterparty *client.Client) (*lacev1.Trade, error) {
	terms, err := payment.EncodeTerms()
	trade := &lacev1.Trade{
		Kind:         settlement.Kind,
		Reference:    s.reference,
		Counterparty: s.getName(counterparty),
		Terms:        terms,
	}
	return trade, err
}

// submitTrade takes the next step of the trade at one of its sides, and returns the decision.
func (s *scenario) submitTrade(ctx context.Context, side *client.Client, expected lacev1.TradeState) (string, error) {
	payment, counterparty := proposedPayment, s.Counterparty
	if side == s.Counterparty {
		payment, counterparty = expectedPayment, s.Proposer
	}
	trade, err := s.newTrade(payment, counterparty)
	if err != nil {
		return "", err
	}
	status, err := side.SubmitTrade(ctx, &lacev1.SubmitTradeRequest{Trade: trade})
	if err == nil && status.GetState() != expected {
		err = fmt.Errorf("the trade is %v at %s, expected %v", status.GetState(), s.getName(side), expected)
	}
	return status.GetDecisionId(), err
}

func (s *scenario) enableInboxes(ctx context.Context) error {
	for _, member := range []*client.Client{s.Proposer, s.Counterparty, s.Outsider} {
		enabled, err := member.EnableInbox(ctx, &lacev1.EnableInboxRequest{})
		if err != nil {
			return err
		}
		if _, err := s.Proposer.GetBlock(ctx, &lacev1.GetBlockRequest{Id: enabled.GetKeyId(), Wait: wait}); err != nil {
			return err
		}
	}
	return nil
}

func (s *scenario) propose(ctx context.Context) (err error) {
	for _, link := range s.statuses[s.Regulator].GetLinks() {
		if link.GetMember() == s.statuses[s.Proposer].GetMember() {
			return errors.New("the regulator is a direct peer of the proposer")
		}
	}
	if err := s.enableInboxes(ctx); err != nil {
		return err
	}
	s.start, s.reference = time.Now(), decision.NewTradeReference().String()
	id, err := s.submitTrade(ctx, s.Proposer, lacev1.TradeState_TRADE_STATE_PROPOSED)
	if err != nil {
		return err
	}
	s.proposal, s.report.ProposalID = &lacev1.Proposal{Id: id}, id
	if _, err := s.Regulator.GetBlock(ctx, &lacev1.GetBlockRequest{Id: id, Wait: wait}); err != nil {
		return err
	}
	s.report.VisibilityMilliseconds = time.Since(s.start).Milliseconds()
	s.printAction(s.Proposer, "submits trade %s from its books: EUR %s with %s",
		s.reference, proposedPayment.Amount, s.getName(s.Counterparty))
	fmt.Fprintf(s.Output, "     in block %s\n", id)
	s.printAction(s.Regulator, "has no link to %s, and has verified the block %d ms later",
		s.getName(s.Proposer), s.report.VisibilityMilliseconds)
	if err := s.expectContentState(ctx, s.Regulator, lacev1.ContentState_CONTENT_STATE_HELD_ELSEWHERE); err != nil {
		return err
	}
	s.printAction(s.Regulator, "holds only hashes and a signature: the content stays with %s", s.getName(s.Proposer))
	return nil
}

// checkInbox expects entryCount proposals in the inbox of member, and that guess does not open the demo's.
func (s *scenario) checkInbox(
	ctx context.Context,
	member *client.Client,
	entryCount int,
	guess settlement.Payment,
) error {
	trade, err := s.newTrade(guess, s.Proposer)
	if err != nil {
		return err
	}
	_, err = member.OpenProposal(ctx, &lacev1.OpenProposalRequest{Id: s.proposal.GetId(), Trade: trade, Wait: wait})
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return errors.Join(fmt.Errorf("%s does not get failed_precondition for its guess", s.getName(member)), err)
	}
	page, err := member.ListInbox(ctx, &lacev1.ListInboxRequest{})
	if err == nil && len(page.GetEntries()) != entryCount {
		err = fmt.Errorf("the inbox of %s has %v, expected %d entries", s.getName(member), page.GetEntries(), entryCount)
	}
	return err
}

func (s *scenario) approve(ctx context.Context) error {
	if err := s.checkInbox(ctx, s.Outsider, 0, proposedPayment); err != nil {
		return err
	}
	s.printAction(s.Outsider, "cannot tell whom the block is for, and cannot open it even with the right terms")
	mistyped := expectedPayment
	mistyped.Amount = "12.500.000,01"
	if err := s.checkInbox(ctx, s.Counterparty, 1, mistyped); err != nil {
		return err
	}
	s.printAction(s.Counterparty, "finds the proposal in its inbox; with one cent more, it stays closed")
	if _, err := s.submitTrade(ctx, s.Counterparty, lacev1.TradeState_TRADE_STATE_APPROVED); err != nil {
		return err
	}
	s.printAction(s.Counterparty, "submits the trade as its own books have it, %q, which matches and approves",
		expectedPayment.Amount)
	return nil
}

func (s *scenario) commit(ctx context.Context) error {
	if err := s.waitForChange(ctx, s.Proposer, lacev1.DecisionState_DECISION_STATE_APPROVED); err != nil {
		return err
	}
	if _, err := s.submitTrade(ctx, s.Proposer, lacev1.TradeState_TRADE_STATE_COMMITTED); err != nil {
		return err
	}
	s.printAction(s.Proposer, "reads the approval in its stream of decisions, and commits")
	if err := s.waitForChange(ctx, s.Counterparty, lacev1.DecisionState_DECISION_STATE_COMMITTED); err != nil {
		return err
	}
	s.printAction(s.Counterparty, "reads the commit in its own stream; no file has passed between the two")
	verdicts, err := s.Counterparty.ListVerdicts(ctx, &lacev1.ListVerdictsRequest{Proposal: s.proposal})
	if err != nil {
		return err
	}
	for _, verdict := range verdicts.GetVerdicts() {
		if verdict.GetVerdict() == lacev1.Verdict_VERDICT_COMMIT {
			s.report.CommitID = verdict.GetBlockId()
		}
	}
	witnesses, err := s.Proposer.GetWitnesses(
		ctx,
		&lacev1.GetWitnessesRequest{Id: s.proposal.GetId(), MinCount: 1, Wait: wait},
	)
	if s.report.WitnessCount = len(witnesses.GetWitnesses()); err != nil || s.report.WitnessCount == 0 {
		return errors.Join(errors.New("no other member's chain contains the proposal"), err)
	}
	s.printAction(s.Proposer, "cannot deny the proposal: another member's signed chain contains it")
	return nil
}
