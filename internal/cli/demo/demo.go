// Package demo takes one settlement through its whole life on a running network, using only the
// public client: proposal, approvals, commit, audit by a regulator, and erasure.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/roster"
)

const (
	terms   = `{"settlement":"S-1042","amount":"12500000.00","currency":"EUR"}`
	payload = "Internal: within the intraday limit; approved by the treasury desk."
)

var wait = durationpb.New(20 * time.Second)

// Options names the four organizations. Each client needs all rights.
type Options struct {
	Proposer       *client.Client
	Counterparties [2]*client.Client
	// Regulator must not be a direct peer of Proposer.
	Regulator *client.Client
	// Genesis is the roster of the genesis file, for offline verification.
	Genesis *roster.Roster
	// Output receives the narration. It may be nil.
	Output io.Writer
}

// Report is the outcome of a successful run.
type Report struct {
	ProposalID string `json:"proposal_id"`
	CommitID   string `json:"commit_id"`
	// VisibilityMilliseconds is the time from the start of the append until the regulator exposed the proposal.
	VisibilityMilliseconds int64 `json:"visibility_ms"`
	// Verdicts maps member names to the verdicts that the audit bundle proves.
	Verdicts     map[string]block.Verdict `json:"verdicts"`
	WitnessCount int                      `json:"witness_count"`
	// FinalStatus is what an export proves about the proposal's record after its erasure.
	FinalStatus bundle.Status `json:"final_status"`
}

type scenario struct {
	Options
	statuses map[*client.Client]*lacev1.GetStatusResponse
	proposal *lacev1.Proposal
	report   Report
}

// Run plays the scenario and checks the result of every step.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.Output == nil {
		options.Output = io.Discard
	}
	s := &scenario{Options: options, statuses: map[*client.Client]*lacev1.GetStatusResponse{}}
	for _, api := range []*client.Client{s.Proposer, s.Counterparties[0], s.Counterparties[1], s.Regulator} {
		status, err := api.GetStatus(ctx, &lacev1.GetStatusRequest{})
		if err != nil {
			return nil, fmt.Errorf("get status: %w", err)
		}
		s.statuses[api] = status
	}
	for number, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Propose", s.propose}, {"Approve", s.approve}, {"Commit", s.commit}, {"Audit", s.audit}, {"Erase", s.erase},
	} {
		fmt.Fprintf(s.Output, "\n%d. %s\n", number+1, step.title)
		if err := step.run(ctx); err != nil {
			return nil, fmt.Errorf("step %q: %w", step.title, err)
		}
	}
	return &s.report, nil
}

func (s *scenario) printAction(actor *client.Client, format string, arguments ...any) {
	fmt.Fprintf(s.Output, "   %s %s\n", s.getName(actor), fmt.Sprintf(format, arguments...))
}

func (s *scenario) getName(api *client.Client) string { return s.statuses[api].GetMemberName() }

func (s *scenario) propose(ctx context.Context) (err error) {
	for _, link := range s.statuses[s.Regulator].GetLinks() {
		if link.GetMember() == s.statuses[s.Proposer].GetMember() {
			return errors.New("the regulator is a direct peer of the proposer")
		}
	}
	start := time.Now()
	if s.proposal, err = s.Proposer.Propose(
		ctx,
		&lacev1.AppendRequest{Kind: "settlement", Terms: []byte(terms), Payload: []byte(payload)},
	); err != nil {
		return err
	}
	s.report.ProposalID = s.proposal.GetId()
	if _, err := s.Regulator.GetBlock(ctx, &lacev1.GetBlockRequest{Id: s.proposal.GetId(), Wait: wait}); err != nil {
		return err
	}
	s.report.VisibilityMilliseconds = time.Since(start).Milliseconds()
	s.printAction(s.Proposer, "proposes %s", terms)
	fmt.Fprintf(s.Output, "     in block %s\n", s.proposal.GetId())
	s.printAction(
		s.Regulator,
		"has no link to %s, and has verified the block %d ms later",
		s.getName(s.Proposer),
		s.report.VisibilityMilliseconds,
	)
	if err := s.expectContentState(ctx, s.Regulator, lacev1.ContentState_CONTENT_STATE_HELD_ELSEWHERE); err != nil {
		return err
	}
	s.printAction(s.Regulator, "holds only hashes and a signature: the content stays with %s", s.getName(s.Proposer))
	return nil
}

func (s *scenario) approve(ctx context.Context) error {
	for _, party := range s.Counterparties {
		opened, err := party.CheckDisclosure(
			ctx,
			&lacev1.CheckDisclosureRequest{Disclosure: s.proposal.GetDisclosure(), Wait: wait},
		)
		if err != nil {
			return err
		}
		if string(opened.GetTerms()) != terms || opened.GetParts().GetPayload() {
			return fmt.Errorf(
				"disclosure opens parts %v with terms %q, expected the proposed terms and no payload",
				opened.GetParts(),
				opened.GetTerms(),
			)
		}
		if _, err := party.Approve(ctx, s.proposal.GetDisclosure(), nil); err != nil {
			return err
		}
		s.printAction(party, "receives the terms outside the network, checks them against the block and approves")
	}
	return nil
}

func (s *scenario) commit(ctx context.Context) error {
	verdicts, err := s.Proposer.WaitForVerdicts(
		ctx,
		s.proposal,
		s.getName(s.Counterparties[0]),
		s.getName(s.Counterparties[1]),
	)
	if err != nil {
		return err
	}
	record := &lacev1.AppendRequest{}
	for _, verdict := range verdicts {
		if verdict.GetVerdict() != lacev1.Verdict_VERDICT_APPROVE {
			return fmt.Errorf("verdict of %s is %v, expected an approval", verdict.GetMemberName(), verdict.GetVerdict())
		}
		record.References = append(record.References, verdict.GetBlockId())
	}
	receipt, err := s.Proposer.Commit(ctx, s.proposal.GetId(), record)
	if err != nil {
		return err
	}
	s.report.CommitID = receipt.GetId()
	s.printAction(s.Proposer, "sees %d approvals and commits", len(verdicts))
	witnesses, err := s.Proposer.GetWitnesses(
		ctx,
		&lacev1.GetWitnessesRequest{Id: s.proposal.GetId(), MinCount: 2, Wait: wait},
	)
	if err != nil {
		return err
	}
	s.report.WitnessCount = len(witnesses.GetWitnesses())
	s.printAction(
		s.Proposer,
		"cannot deny the proposal: the signed chains of %d other members contain it",
		s.report.WitnessCount,
	)
	return nil
}

func (s *scenario) audit(ctx context.Context) error {
	if _, err := s.Regulator.GetBlock(ctx, &lacev1.GetBlockRequest{Id: s.report.CommitID, Wait: wait}); err != nil {
		return err
	}
	encoding, decision, err := s.exportDecision(ctx, s.Regulator, s.proposal)
	if err != nil {
		return err
	}
	s.report.Verdicts = map[string]block.Verdict{}
	for _, answer := range decision.Answers {
		s.report.Verdicts[answer.CreatorName] = answer.Verdict
	}
	s.printAction(s.Regulator, "is shown the terms, and exports a %d-byte proof from its own nodes", len(encoding))
	s.printAction(s.Regulator, "verifies the proof offline, with only the genesis file:")
	for _, party := range []*client.Client{s.Counterparties[0], s.Counterparties[1], s.Proposer} {
		expected := block.VerdictApprove
		if party == s.Proposer {
			expected = block.VerdictCommit
		}
		if proved := s.report.Verdicts[s.getName(party)]; proved != expected {
			return fmt.Errorf("bundle proves the verdict %v of %s, expected %v", proved, s.getName(party), expected)
		}
		fmt.Fprintf(s.Output, "     %-8s %s\n", expected, s.getName(party))
	}
	altered, err := bundle.Parse(encoding)
	if err != nil {
		return err
	}
	opened := altered.Disclosures[0].Terms
	opened.Content = bytes.Replace(opened.Content, []byte("125"), []byte("925"), 1)
	if _, err := altered.Verify(s.Genesis); err == nil {
		return errors.New("a bundle with an altered amount was accepted")
	}
	s.printAction(s.Regulator, "changes one digit of the amount, and verification fails")
	return nil
}

func (s *scenario) erase(ctx context.Context) error {
	if _, err := s.Proposer.Erase(ctx, &lacev1.EraseRequest{Ids: []string{s.proposal.GetId()}}); err != nil {
		return err
	}
	if err := s.expectContentState(ctx, s.Proposer, lacev1.ContentState_CONTENT_STATE_ERASED); err != nil {
		return err
	}
	s.printAction(s.Proposer, "erases the terms and the payload")
	_, decision, err := s.exportDecision(ctx, s.Proposer, &lacev1.Proposal{Id: s.proposal.GetId()})
	if err != nil {
		return err
	}
	if s.report.FinalStatus = decision.Status; decision.Status != bundle.StatusErased {
		return fmt.Errorf("bundle shows the record as %s, expected erased", decision.Status)
	}
	s.printAction(s.Proposer, "exports the decision again: it still verifies, and proves the erasure")
	return nil
}

func (s *scenario) exportDecision(
	ctx context.Context,
	api *client.Client,
	proposal *lacev1.Proposal,
) ([]byte, *bundle.DecisionReport, error) {
	exported, err := api.ExportBundle(ctx, &lacev1.ExportRequest{Proposal: proposal})
	if err != nil {
		return nil, nil, err
	}
	parsed, err := bundle.Parse(exported)
	if err != nil {
		return nil, nil, err
	}
	report, err := parsed.Verify(s.Genesis)
	if err != nil {
		return nil, nil, err
	}
	return exported, report.Decision, nil
}

func (s *scenario) expectContentState(ctx context.Context, api *client.Client, expected lacev1.ContentState) error {
	content, err := api.GetContent(ctx, &lacev1.GetContentRequest{Id: s.proposal.GetId()})
	if err == nil && (content.GetState() != expected || len(content.GetPayload()) > 0) {
		err = fmt.Errorf(
			"content at %s is %v with %d payload bytes, expected %v",
			s.getName(api),
			content.GetState(),
			len(content.GetPayload()),
			expected,
		)
	}
	return err
}
