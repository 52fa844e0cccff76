// Package demo takes one settlement through its whole life on a running network, using only the
// public client: a proposal with a rule, approvals, commit, audit by a regulator, and erasure.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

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
	start    time.Time
	// cursors has the position of each organization in its stream of changes.
	cursors map[*client.Client]string
	report  Report
}

// Run plays the scenario and checks the result of every step.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.Output == nil {
		options.Output = io.Discard
	}
	s := &scenario{Options: options, statuses: map[*client.Client]*lacev1.GetStatusResponse{}}
	s.cursors = map[*client.Client]string{}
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
		{"Propose", s.propose}, {"Approve", s.approve}, {"Commit", s.commit}, {"Audit the decision", s.audit},
		{"Erase", s.erase}, {"Audit a period", s.auditPeriod},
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
	s.start = time.Now()
	record := &lacev1.AppendRequest{Kind: "settlement", Terms: []byte(terms), Payload: []byte(payload)}
	rule := &lacev1.Rule{
		Parties:  []string{s.getName(s.Counterparties[0]), s.getName(s.Counterparties[1])},
		Deadline: timestamppb.New(s.start.Add(time.Hour)),
	}
	if s.proposal, err = s.Proposer.ProposeWithRule(ctx, record, rule); err != nil {
		return err
	}
	s.report.ProposalID = s.proposal.GetId()
	if _, err := s.Regulator.GetBlock(ctx, &lacev1.GetBlockRequest{Id: s.proposal.GetId(), Wait: wait}); err != nil {
		return err
	}
	s.report.VisibilityMilliseconds = time.Since(s.start).Milliseconds()
	s.printAction(s.Proposer, "proposes %s", terms)
	fmt.Fprintf(s.Output, "     in block %s\n", s.proposal.GetId())
	fmt.Fprintf(
		s.Output,
		"     with the private rule that %s and %s must approve\n",
		rule.GetParties()[0],
		rule.GetParties()[1],
	)
	s.printAction(
		s.Regulator,
		"has no link to %s, and has verified the block %d ms later",
		s.getName(s.Proposer),
		s.report.VisibilityMilliseconds,
	)
	for index := range s.Regulator.NodeCount() {
		_, err := s.Regulator.Node(index).GetBlock(ctx, &lacev1.GetBlockRequest{Id: s.proposal.GetId(), Wait: wait})
		if err != nil {
			return err
		}
	}
	if err := s.expectContentState(ctx, s.Regulator, lacev1.ContentState_CONTENT_STATE_HELD_ELSEWHERE); err != nil {
		return err
	}
	s.printAction(s.Regulator, "holds only hashes and a signature: the content stays with %s", s.getName(s.Proposer))
	return nil
}

func (s *scenario) approve(ctx context.Context) error {
	early := &lacev1.RecordVerdictRequest{Proposal: s.proposal, Verdict: lacev1.Verdict_VERDICT_COMMIT}
	_, err := s.Proposer.RecordVerdict(ctx, early)
	if err == nil || connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return fmt.Errorf("commit without approvals returned the error %w, expected failed_precondition", err)
	}
	s.printAction(s.Proposer, "tries to commit at once, and its own nodes refuse")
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
		receipt, err := party.Approve(ctx, s.proposal.GetDisclosure(), nil)
		if err != nil {
			return err
		}
		s.printAction(party, "receives the terms outside the network, checks them against the block and approves")
		seen, err := s.Regulator.GetBlock(ctx, &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: wait})
		if err != nil {
			return err
		}
		for _, pointer := range seen.GetBlock().GetPointers() {
			if pointer.GetKind() == lacev1.PointerKind_POINTER_KIND_REFERENCE {
				return fmt.Errorf("verdict %s has a public reference to %s", receipt.GetId(), pointer.GetId())
			}
		}
	}
	s.printAction(s.Regulator, "receives both blocks, and neither says what it answers, or how")
	return nil
}

// waitForChange follows the member's decisions from its last cursor, until one enters state. An erasure has no state.
func (s *scenario) waitForChange(ctx context.Context, api *client.Client, state lacev1.DecisionState) error {
	ctx, cancel := context.WithTimeout(ctx, wait.AsDuration())
	defer cancel()
	for response, err := range api.FollowDecisions(ctx, &lacev1.WatchDecisionsRequest{Cursor: s.cursors[api]}) {
		if err != nil {
			return fmt.Errorf("wait for %v at %s: %w", state, s.getName(api), err)
		}
		s.cursors[api] = response.GetCursor()
		if slices.ContainsFunc(response.GetChanges(), func(c *lacev1.DecisionChange) bool {
			return c.GetDecision().GetState() == state
		}) {
			break
		}
	}
	return nil
}

func (s *scenario) commit(ctx context.Context) error {
	if err := s.waitForChange(ctx, s.Proposer, lacev1.DecisionState_DECISION_STATE_APPROVED); err != nil {
		return err
	}
	receipt, err := s.Proposer.Commit(ctx, s.proposal.GetId(), nil)
	if err != nil {
		return err
	}
	s.report.CommitID = receipt.GetId()
	s.printAction(s.Proposer, "reads in its stream of decisions that the rule is met, and commits")
	for _, party := range s.Counterparties {
		if err := s.waitForChange(ctx, party, lacev1.DecisionState_DECISION_STATE_COMMITTED); err != nil {
			return err
		}
		s.printAction(party, "reads in its own stream that the decision is committed")
	}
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

func (s *scenario) erase(ctx context.Context) error {
	if _, err := s.Proposer.Erase(ctx, &lacev1.EraseRequest{Ids: []string{s.proposal.GetId()}}); err != nil {
		return err
	}
	if err := s.expectContentState(ctx, s.Proposer, lacev1.ContentState_CONTENT_STATE_ERASED); err != nil {
		return err
	}
	if err := s.waitForChange(ctx, s.Proposer, lacev1.DecisionState_DECISION_STATE_UNSPECIFIED); err != nil {
		return err
	}
	s.printAction(s.Proposer, "erases the terms and the payload, and its stream reports that")
	_, decision, err := s.exportDecision(
		ctx,
		s.Proposer,
		&lacev1.ExportRequest{Proposal: &lacev1.Proposal{Id: s.proposal.GetId()}},
	)
	if err != nil {
		return err
	}
	s.report.FinalStatus = decision.Status
	if decision.Status != bundle.StatusErased {
		return fmt.Errorf("bundle shows the record as %s, expected erased", decision.Status)
	}
	s.printAction(s.Proposer, "exports the decision again: it still verifies, and proves the erasure")
	return nil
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
