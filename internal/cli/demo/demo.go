// Package demo takes one settlement through its whole life on a running network, using only the
// public client: a trade through the inbox, its commit, audit by a regulator, and erasure.
package demo

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/roster"
)

var wait = durationpb.New(20 * time.Second)

// Options names the four organizations. Each client needs all rights.
type Options struct {
	Proposer, Counterparty *client.Client
	// Outsider is a peer of Proposer that has no part in the trade.
	Outsider *client.Client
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
	// reference is the trade's, which both sides know.
	reference string
	proposal  *lacev1.Proposal
	start     time.Time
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
	for _, api := range []*client.Client{s.Proposer, s.Counterparty, s.Outsider, s.Regulator} {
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
		{"Propose", s.propose}, {"Match and approve", s.approve}, {"Commit", s.commit}, {"Audit the decision", s.audit},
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
	s.printAction(s.Proposer, "erases the terms and the reference, and its stream reports that")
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
	if err == nil && (content.GetState() != expected || len(content.GetTerms()) > 0) {
		err = fmt.Errorf(
			"content at %s is %v with %d bytes of terms, expected %v",
			s.getName(api),
			content.GetState(),
			len(content.GetTerms()),
			expected,
		)
	}
	return err
}
