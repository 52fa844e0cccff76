package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/settlement"
)

func (s *scenario) audit(ctx context.Context) error {
	disclosed, err := s.Proposer.Disclose(ctx, &lacev1.DiscloseRequest{Id: s.proposal.GetId()})
	if err != nil {
		return err
	}
	s.proposal.Disclosure = disclosed.GetDisclosure()
	imported := &lacev1.ImportDecisionRequest{Disclosure: s.proposal.GetDisclosure(), Wait: wait}
	if _, err := s.Regulator.ImportDecision(ctx, imported); err != nil {
		return err
	}
	if err := s.waitForChange(ctx, s.Regulator, lacev1.DecisionState_DECISION_STATE_COMMITTED); err != nil {
		return err
	}
	s.printAction(s.Regulator, "is shown the terms, imports them, and derives the same state from its own nodes")
	commit, err := s.Proposer.Disclose(ctx, &lacev1.DiscloseRequest{Id: s.report.CommitID})
	if err != nil {
		return err
	}
	request := &lacev1.ExportRequest{Proposal: s.proposal, CommitDisclosure: commit.GetDisclosure()}
	encoding, decision, err := s.exportDecision(ctx, s.Regulator, request)
	if err != nil {
		return err
	}
	s.printAction(
		s.Regulator,
		"exports a %d-byte proof, and verifies it offline with only the genesis file:",
		len(encoding),
	)
	if err := s.checkVerdicts(decision); err != nil {
		return err
	}
	altered, err := bundle.Parse(encoding)
	if err != nil {
		return err
	}
	opened := altered.Disclosures[0].Terms
	opened.Content = bytes.Replace(opened.Content, []byte("12500"), []byte("92500"), 1)
	if _, err := altered.Verify(s.Genesis); err == nil {
		return errors.New("a bundle with an altered amount was accepted")
	}
	s.printAction(s.Regulator, "changes one digit of the amount, and verification fails")
	return nil
}

func (s *scenario) checkVerdicts(decision *bundle.DecisionReport) error {
	s.report.Verdicts = map[string]block.Verdict{}
	for _, answer := range decision.Answers {
		s.report.Verdicts[answer.CreatorName] = answer.Verdict
	}
	for _, party := range []*client.Client{s.Counterparty, s.Proposer} {
		expected := block.VerdictApprove
		if party == s.Proposer {
			expected = block.VerdictCommit
		}
		if proved := s.report.Verdicts[s.getName(party)]; proved != expected {
			return fmt.Errorf("bundle proves the verdict %v of %s, expected %v", proved, s.getName(party), expected)
		}
		fmt.Fprintf(s.Output, "     %-8s %s\n", expected, s.getName(party))
	}
	if meetsRule := decision.Commit.MeetsRule; meetsRule == nil || !*meetsRule {
		return fmt.Errorf("commit rests on the approvals %v, expected that of the counterparty", decision.Commit.Approvals)
	}
	fmt.Fprintln(s.Output, "     the commit names the approval by hash, so the rule was met before it")
	return nil
}

func (s *scenario) exportDecision(
	ctx context.Context,
	api *client.Client,
	request *lacev1.ExportRequest,
) ([]byte, *bundle.DecisionReport, error) {
	exported, err := api.ExportBundle(ctx, request)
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

func (s *scenario) auditPeriod(ctx context.Context) error {
	party := s.Counterparty
	if _, err := party.Append(
		ctx,
		&lacev1.AppendRequest{Kind: "fraud-notice", Terms: []byte("confidential")},
	); err != nil {
		return err
	}
	end := time.Now()
	following, err := party.Append(ctx, &lacev1.AppendRequest{Kind: "end-of-day"})
	if err != nil {
		return err
	}
	if _, err := party.GetBlock(ctx, &lacev1.GetBlockRequest{Id: following.GetId(), Wait: wait}); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "lace-audit-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory) //nolint:errcheck // The directory is temporary.
	options := client.AuditOptions{Parts: &lacev1.Parts{Terms: true}, Kind: settlement.Kind, OpensOtherMetadata: true}
	err = party.ExportAuditWithOptions(ctx, s.start, end, options, func(name string, content []byte) error {
		return os.WriteFile(filepath.Join(directory, name), content, 0o600)
	})
	if err != nil {
		return err
	}
	report, err := bundle.VerifyAuditRequired(os.DirFS(directory), s.Genesis,
		bundle.Requirement{Parts: []block.Part{block.PartTerms}, Kind: settlement.Kind})
	if err != nil {
		return err
	}
	if len(report.Verdicts) != 1 || report.Verdicts[block.VerdictApprove] != 1 || len(report.ListBlockingNotes()) > 0 {
		return fmt.Errorf("period has the verdicts %v and the notes %v, expected one approval", report.Verdicts, report.Notes)
	}
	s.printAction(party, "exports the terms of its settlements since the start, but not those of a fraud notice")
	s.printAction(
		s.Regulator,
		"verifies offline that no settlement is withheld, and reads one verdict in them: the approval",
	)
	return nil
}
