package apiserver

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/decisions"
)

// approvalWait covers a node that lags the one at which the client has seen the approvals.
const approvalWait = 3 * time.Second

// adoptedBlockWait is short, because a sibling can take the verdict instead.
const adoptedBlockWait = time.Second

func (s *decisionService) RecordVerdict(
	ctx context.Context,
	request *lacev1.RecordVerdictRequest,
) (*lacev1.RecordVerdictResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	parsed, err := s.parseVerdict(ctx, request)
	if err != nil {
		return nil, err
	}
	proposal, err := s.openProposal(ctx, request.GetProposal(), deadline)
	if err != nil {
		return nil, err
	}
	parsed.Disclosure, parsed.IsFromOwnRecord = proposal.disclosure, proposal.record.ID.Sequence != 0
	if err := s.selectVerdictKind(ctx, &parsed, proposal); err != nil {
		return nil, err
	}
	contentBytes := len(parsed.Record.Terms) + len(parsed.Record.Payload) + len(proposal.Terms) + maxEnvelopeBytes
	if err := CheckReadable(ctx, contentBytes); err != nil {
		return nil, err
	}
	// The log outlives an erasure, so it names neither the proposal nor the outcome. Only the terms' salt opens the tag.
	tag := block.VerdictTag(proposal.TermsSalt, proposal.ID, s.Self.Member, parsed.Verdict)
	if err := s.logIntent(ctx, "verdict", []block.Tag{tag}); err != nil {
		return nil, err
	}
	if err := s.waitForAdoptedBlocks(ctx); err != nil {
		return nil, err
	}
	// Both a refusal and an acceptance can rest on the absence of a block or a document.
	if err := s.awaitSiblingFrontier(ctx, getProposalScope(proposal.Proposal)); err != nil {
		return nil, err
	}
	if parsed.Verdict == block.VerdictCommit && proposal.Rule != nil && proposal.ID.Creator == s.Self.Member {
		if err := s.waitForApprovals(ctx, proposal.Proposal, deadline); err != nil {
			return nil, err
		}
	}
	result, refusal := s.decisions.RecordVerdict(ctx, parsed)
	if connect.CodeOf(refusal) == connect.CodeFailedPrecondition {
		// The refusal shows the decision's state.
		if _, err := s.evaluateShown(ctx, proposal.Proposal); err != nil {
			return nil, err
		}
	}
	if err := s.logAppend(ctx, "verdict", result, refusal); err != nil {
		return nil, err
	}
	response := &lacev1.RecordVerdictResponse{Receipt: describeReceipt(&result)}
	if parsed.Verdict == block.VerdictSupersede {
		response.Disclosure, err = s.discloseProposal(ctx, &result, request.GetParts())
	}
	return response, err
}

// waitForApprovals returns once a commit of proposal is no longer premature, or at deadline.
func (s *decisionService) waitForApprovals(ctx context.Context, proposal *decision.Proposal, deadline time.Time) error {
	if limit := time.Now().Add(approvalWait); limit.Before(deadline) {
		deadline = limit
	}
	_, err := s.waitUntil(ctx, deadline, getProposalScope(proposal), func() (bool, error) {
		current, err := s.decisions.Evaluate(ctx, proposal)
		return err == nil && (current.State != decision.Pending || current.Closing != nil), err
	})
	return err
}

// waitForAdoptedBlocks keeps a verdict final after a restore. The own chain has lost the verdict's record, so only the
// graph can show it.
func (s *decisionService) waitForAdoptedBlocks(ctx context.Context) error {
	sequence, err := await(ctx, s.Sequencer.GetAdoptedSequence)
	if err != nil {
		return err
	}
	isHeld, err := s.waitUntil(ctx, time.Now().Add(adoptedBlockWait), newScope(s.Self.Member), func() (bool, error) {
		return s.view.Head(s.Self.Member).Sequence >= sequence, nil
	})
	if err == nil && !isHeld {
		return connect.Errorf(connect.CodeUnavailable,
			"the node's graph lacks own blocks up to sequence %d, which may hold a verdict", sequence)
	}
	return err
}

func (s *decisionService) parseVerdict(
	ctx context.Context,
	request *lacev1.RecordVerdictRequest,
) (parsed decisions.VerdictRequest, err error) {
	if request.GetVerdict() < lacev1.Verdict_VERDICT_APPROVE || request.GetVerdict() > lacev1.Verdict_VERDICT_SUPERSEDE {
		return parsed, newInvalidArgument(
			"verdict is %v, expected one of VERDICT_APPROVE, _REJECT, _COMMIT, _CANCEL and _SUPERSEDE",
			request.GetVerdict(),
		)
	}
	// The two enumerations have the same values.
	parsed.Verdict = block.Verdict(request.GetVerdict())
	if parsed.Record, err = s.parseRecord(ctx, request.GetRecord()); err != nil {
		return parsed, err
	}
	switch isSupersession := parsed.Verdict == block.VerdictSupersede; {
	case parsed.Record.IdempotencyKey != "":
		return parsed, newInvalidArgument("record.idempotency_key must be empty: a verdict is idempotent by itself")
	case isSupersession && len(parsed.Record.Terms) == 0:
		return parsed, newInvalidArgument("record.terms must hold the terms that supersede the proposal")
	case !isSupersession && (request.GetRule() != nil || request.GetParts() != nil):
		return parsed, newInvalidArgument("rule and parts belong to VERDICT_SUPERSEDE, not to %v", request.GetVerdict())
	}
	parsed.Rule, parsed.PartyNames, err = s.parseRule(ctx, request.GetRule())
	return parsed, err
}

func (s *decisionService) ListVerdicts(
	ctx context.Context,
	request *lacev1.ListVerdictsRequest,
) (*lacev1.ListVerdictsResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	// This refuses an unknown member before the wait for the proposal.
	if _, err := s.newMemberFilter("members", request.GetMembers()); err != nil {
		return nil, err
	}
	proposal, err := s.readProposal(ctx, request.GetProposal(), deadline)
	if err != nil {
		return nil, err
	}
	members, err := s.resolveAwaitedMembers(ctx, proposal.Proposal, request.GetMembers())
	if err != nil {
		return nil, err
	}
	proposal.Terms, proposal.disclosure = nil, nil // not needed while waiting
	_, err = s.waitUntil(ctx, deadline, getProposalScope(proposal.Proposal), func() (bool, error) {
		current, err := s.decisions.EvaluateMembers(ctx, proposal.Proposal, members)
		if err != nil {
			return false, err
		}
		pending, refusing := s.classifyMembers(current, members, request.GetMembers())
		return len(pending) == 0 || len(refusing) > 0, nil
	})
	if err != nil {
		return nil, err
	}
	current, err := s.evaluateIfCurrent(ctx, proposal.Proposal)
	if err != nil {
		return nil, err
	}
	response := &lacev1.ListVerdictsResponse{
		Verdicts: s.getStanding().describeVerdicts(current.Answers),
		State:    lacev1.DecisionState(current.State),
	}
	response.PendingMembers, response.RefusingMembers = s.classifyMembers(current, members, request.GetMembers())
	return response, nil
}

// evaluateIfCurrent refuses to answer on a stale node, which may lack a rejection or a conviction.
func (s *decisionService) evaluateIfCurrent(
	ctx context.Context,
	proposal *decision.Proposal,
) (*decisions.Decision, error) {
	if err := s.awaitSiblingFrontier(ctx, getProposalScope(proposal)); err != nil {
		return nil, err
	}
	return s.evaluateShown(ctx, proposal)
}

// evaluateShown returns the decision once a sibling holds all that its state depends on.
func (s *decisionService) evaluateShown(ctx context.Context, proposal *decision.Proposal) (*decisions.Decision, error) {
	current, err := s.decisions.Evaluate(ctx, proposal)
	if err != nil {
		return nil, err
	}
	if err := s.awaitSecondHolder(ctx, s.appendShown(nil, current)...); err != nil {
		return nil, err
	}
	return current, s.awaitDocumentHolder(ctx)
}

// appendShown appends the blocks that a decision's state depends on: its verdicts and votes, and the last good block of
// each revoked member that has given one.
func (s *backend) appendShown(shown []block.ID, current *decisions.Decision) []block.ID {
	start := len(shown)
	for _, answer := range current.Answers {
		shown = append(shown, answer.Block)
	}
	for _, vote := range current.Tally.Votes {
		shown = append(shown, vote.Stamp)
	}
	for _, id := range shown[start:] {
		if member, isKnown := s.Replica.Roster().Member(id.Creator); isKnown && member.Revocation != nil {
			if isHeld, _ := s.view.Contains(*member.Revocation); isHeld {
				shown = append(shown, *member.Revocation)
			}
		}
	}
	return shown
}

// getProposalScope returns the members that can give a verdict or a vote on proposal.
func getProposalScope(proposal *decision.Proposal) scope {
	if proposal.Rule == nil {
		return graphScope
	}
	return newScope(slices.Concat([]block.MemberID{proposal.ID.Creator}, proposal.Rule.Parties, proposal.Rule.Notaries)...)
}

// classifyMembers names the members that have no verdict that counts, and those that are against the proposal.
func (s *decisionService) classifyMembers(
	current *decisions.Decision,
	members []block.MemberID,
	names []string,
) (pending, refusing []string) {
	// A wait for the proposer is one for the outcome, and the votes can still commit after a rejection or a cancellation.
	awaitsVotes := current.AwaitsVotes() && slices.Contains(members, current.ID.Creator)
	for i, member := range members {
		answer := current.FindAnswer(member)
		// A dishonest proposer can sign a commit at any time, so only the state tells whether it holds.
		isCommit := answer != nil && answer.Verdict == block.VerdictCommit
		switch {
		case current.HasNotaries() && current.State == decision.Committed && member == current.ID.Creator:
		case answer == nil, isCommit && current.State == decision.Pending,
			awaitsVotes && answer.Verdict != block.VerdictApprove:
			pending = append(pending, names[i])
		case isCommit && current.State != decision.Committed, !isCommit && answer.Verdict != block.VerdictApprove:
			refusing = append(refusing, names[i])
		}
	}
	if len(members) > 0 && len(refusing) == 0 && !awaitsVotes {
		for _, member := range listRefusing(current) {
			refusing = append(refusing, s.getStanding().getName(member))
		}
	}
	return pending, refusing
}

// listRefusing returns the members because of which the decision cannot take effect, whoever else approves it.
func listRefusing(current *decisions.Decision) (members []block.MemberID) {
	if slices.Contains([]decision.State{decision.Pending, decision.Approved, decision.Committed}, current.State) ||
		current.State == decision.Disputed && current.AwaitsVotes() {
		return nil
	}
	for _, answer := range current.Answers {
		if answer.Verdict == block.VerdictReject || answer.IsDisputed {
			members = append(members, answer.Block.Creator)
		}
	}
	if current.Closing != nil || len(members) == 0 {
		return []block.MemberID{current.ID.Creator}
	}
	return slices.Compact(members)
}
