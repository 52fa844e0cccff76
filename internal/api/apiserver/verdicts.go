package apiserver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func (s *decisionService) RecordVerdict(
	ctx context.Context,
	request *lacev1.RecordVerdictRequest,
) (*lacev1.RecordVerdictResponse, error) {
	// The two enumerations have the same values.
	verdict := block.Verdict(request.GetVerdict())
	if request.GetVerdict() < lacev1.Verdict_VERDICT_APPROVE || request.GetVerdict() > lacev1.Verdict_VERDICT_SUPERSEDE {
		return nil, newInvalidArgument(
			"verdict is %v, expected one of VERDICT_APPROVE, _REJECT, _COMMIT, _CANCEL and _SUPERSEDE",
			request.GetVerdict(),
		)
	}
	record, err := parseRecord(ctx, request.GetRecord())
	if err != nil {
		return nil, err
	}
	if record.IdempotencyKey != "" {
		return nil, newInvalidArgument("record.idempotency_key must be empty: a verdict is idempotent by itself")
	}
	if verdict == block.VerdictSupersede && len(record.Terms) == 0 {
		return nil, newInvalidArgument("record.terms must hold the terms that supersede the proposal")
	}
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	proposal, err := s.openProposal(ctx, request.GetProposal(), deadline)
	if err != nil {
		return nil, err
	}
	if !verdict.IsAllowed(proposal.Block, s.Self.Member) {
		return nil, connect.Errorf(
			connect.CodeFailedPrecondition,
			"this member cannot %s block %s: a proposer commits, cancels or supersedes, and the others approve or reject",
			verdict,
			proposal.Block,
		)
	}
	if !slices.Contains(record.References, proposal.Block) {
		record.References = append(record.References, proposal.Block)
	}
	record.Kind = cmp.Or(record.Kind, verdict.String())
	record.Tags = []block.Tag{block.VerdictTag(proposal.Terms.Salt, proposal.Block, s.Self.Member, verdict)}
	record.IdempotencyKey = verdictKeyPrefix + proposal.Block.String()
	result, err := s.appendRecord(ctx, record)
	if errors.Is(result.Err, sequencer.ErrKeyConflict) {
		return nil, connect.Errorf(
			connect.CodeAlreadyExists,
			"this member's verdict on %s is final: block %s holds another verdict or record",
			proposal.Block,
			result.ID,
		)
	}
	if errors.Is(result.Err, sequencer.ErrKeyErased) {
		return nil, connect.Errorf(
			connect.CodeFailedPrecondition,
			"block %s already holds this verdict, and its record is erased; this request's record is neither compared nor stored",
			result.ID,
		)
	}
	if err = cmp.Or(err, result.Err); err != nil {
		return nil, err
	}
	return &lacev1.RecordVerdictResponse{Receipt: describeReceipt(&result)}, nil
}

func (s *decisionService) ListVerdicts(
	ctx context.Context,
	request *lacev1.ListVerdictsRequest,
) (*lacev1.ListVerdictsResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	members, err := s.resolveMembers("members", request.GetMembers())
	if err != nil {
		return nil, err
	}
	if len(request.GetProposal().GetDisclosure()) == 0 {
		if _, err := s.authorize(ctx, auth.ReadContent); err != nil {
			return nil, err
		}
	}
	proposal, err := s.openProposal(ctx, request.GetProposal(), deadline)
	if err != nil {
		return nil, err
	}
	response := &lacev1.ListVerdictsResponse{}
	reader := feed.NewReader(s.view, s.references, feed.Cursor{}, feed.Filter{References: &proposal.Block})
	hasAnswered := map[block.MemberID]bool{}
	_, err = s.waitUntil(ctx, deadline, func() (bool, error) {
		err := visitAll(ctx, reader, func(stored feed.Block) error {
			member := stored.ID.Creator
			if verdict, found := stored.Header.FindVerdict(proposal.Terms.Salt, proposal.Block); found && !hasAnswered[member] {
				hasAnswered[member] = true
				response.Verdicts = append(response.Verdicts, s.describeVerdict(stored, verdict))
			}
			return nil
		})
		response.PendingMembers = nil
		for i, member := range members {
			if !hasAnswered[member] {
				response.PendingMembers = append(response.PendingMembers, request.GetMembers()[i])
			}
		}
		return len(response.GetPendingMembers()) == 0, err
	})
	return response, err
}

func (s *decisionService) describeVerdict(stored feed.Block, verdict block.Verdict) *lacev1.MemberVerdict {
	current, member := s.getStanding(), stored.ID.Creator
	return &lacev1.MemberVerdict{
		Member:          member.String(),
		MemberName:      current.getName(member),
		MemberConvicted: current.convicted[member],
		Revoked:         current.roster.IsRevoked(stored.ID),
		Verdict:         lacev1.Verdict(verdict),
		BlockId:         stored.ID.String(),
		ExposedAt:       timestamppb.New(stored.ExposedAt),
	}
}

// visitAll visits the blocks of reader up to the current end of the store.
func visitAll(ctx context.Context, reader *feed.Reader, visit func(feed.Block) error) error {
	for {
		blocks, hasMore, err := reader.Read(ctx, lacev1.DefaultPageSize)
		for i := 0; i < len(blocks) && err == nil; i++ {
			err = visit(blocks[i])
		}
		if err = cmp.Or(err, ctx.Err()); err != nil || !hasMore {
			return err
		}
	}
}

// openProposal returns a verified disclosure that opens the proposal's terms.
func (s *decisionService) openProposal(
	ctx context.Context,
	proposal *lacev1.Proposal,
	deadline time.Time,
) (*block.Disclosure, error) {
	id, disclosure, err := s.parseProposal(ctx, proposal, deadline)
	switch {
	case err != nil:
		return nil, err
	case disclosure == nil && id.Creator == s.Self.Member:
		return s.discloseOwnRecord(ctx, id, []block.Part{block.PartTerms})
	case disclosure == nil:
		return nil, newInvalidArgument("proposal %s belongs to another member, so its disclosure is required", id)
	case disclosure.Terms == nil:
		return nil, newInvalidArgument("proposal.disclosure does not open the terms of block %s", id)
	}
	return disclosure, nil
}

// parseProposal returns the proposal's ID and, if it has one, its verified disclosure.
func (s *decisionService) parseProposal(
	ctx context.Context,
	proposal *lacev1.Proposal,
	deadline time.Time,
) (id block.ID, disclosure *block.Disclosure, err error) {
	hasDisclosure := len(proposal.GetDisclosure()) > 0
	if proposal.GetId() != "" || !hasDisclosure {
		if id, err = parseID("proposal.id", proposal.GetId()); err != nil || !hasDisclosure {
			return id, nil, err
		}
	}
	if disclosure, err = s.verifyDisclosure(ctx, proposal.GetDisclosure(), deadline); err != nil {
		return id, nil, err
	}
	if proposal.GetId() != "" && id != disclosure.Block {
		return id, nil, newInvalidArgument("proposal.id is %s, but proposal.disclosure opens block %s", id, disclosure.Block)
	}
	return disclosure.Block, disclosure, nil
}
