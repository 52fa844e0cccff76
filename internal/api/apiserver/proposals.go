package apiserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// maxEnvelopeBytes exceeds what an envelope adds to a record, apart from a copy of the proposal's terms.
const maxEnvelopeBytes = 64 * decision.MaxParties

func (s *decisionService) RecordProposal(
	ctx context.Context,
	request *lacev1.RecordProposalRequest,
) (*lacev1.RecordProposalResponse, error) {
	record, err := s.parseRecord(ctx, request.GetRecord())
	if err = cmp.Or(err, checkKind(record.AllowedKinds, "record.kind", record.Kind)); err != nil {
		return nil, err
	}
	if len(record.Terms) == 0 {
		return nil, newInvalidArgument("record.terms is empty, but a proposal must have terms")
	}
	if err := CheckReadable(ctx, len(record.Terms)+len(record.Payload)+maxEnvelopeBytes); err != nil {
		return nil, err
	}
	rule, names, err := s.parseRule(ctx, request.GetRule())
	if err != nil {
		return nil, err
	}
	// The random tag is drawn here, because it identifies the block in the access log.
	record.Tags, record.ReturnsContent = make([]block.Tag, 1), true
	_, _ = rand.Read(record.Tags[0][:]) // never fails
	if err := s.logIntent(ctx, "propose", record.Tags); err != nil {
		return nil, err
	}
	result := s.decisions.Propose(ctx, record, rule, names)
	if err := s.logAppend(ctx, "propose", result, s.describeAppendError(&result)); err != nil {
		return nil, err
	}
	disclosure, err := s.discloseProposal(ctx, &result, request.GetParts())
	return &lacev1.RecordProposalResponse{Receipt: describeReceipt(&result), Disclosure: disclosure}, err
}

// discloseProposal needs no right to read, because the caller has just supplied the record.
func (s *decisionService) discloseProposal(
	ctx context.Context,
	result *sequencer.AppendResult,
	selection *lacev1.Parts,
) ([]byte, error) {
	id, parts := result.ID, append(selection.List(), block.PartTerms)
	// A large record is read again, which reserves its memory.
	if result.Content != nil && measureDisclosure(result.Content) <= admission.SmallCallBytes {
		return jsonfile.Encode(discloseContent(result.Content, parts))
	}
	content, err := s.readDisclosable(ctx, id, parts)
	disclosure := discloseContent(&content, parts)
	if err == nil {
		// A retry can find the record of an Append.
		err = s.markDisclosed(ctx, appendUnmarked(nil, &content, disclosure))
	}
	if err != nil {
		failure := s.translateError(err)
		return nil, connect.Errorf(failure.Code(), "disclosure of proposal %s: %s", id, failure.Message())
	}
	return jsonfile.Encode(disclosure)
}

func (s *decisionService) parseRule(
	ctx context.Context,
	request *lacev1.Rule,
) (rule *decision.Rule, names decisions.PartyNames, err error) {
	if request == nil {
		return nil, names, nil
	}
	parties, misplaced := request.GetParties(), request.GetNotarizedParties()
	if len(request.GetNotaries()) > 0 {
		parties, misplaced = misplaced, parties
	}
	if len(misplaced) > 0 {
		return nil, names, newInvalidArgument(
			"rule has %d notaries; expected the parties in rule.notarized_parties if it has any, and else in rule.parties",
			len(request.GetNotaries()))
	}
	rule = &decision.Rule{RequiredApprovals: int(request.GetRequiredApprovals())}
	if rule.Parties, names, err = s.resolveParties(ctx, parties); err != nil {
		return nil, names, err
	}
	slices.SortFunc(rule.Parties, block.MemberID.Compare)
	if rule.RequiredApprovals == 0 {
		rule.RequiredApprovals = len(rule.Parties)
	}
	if request.GetDeadline() != nil {
		rule.Deadline = request.GetDeadline().AsTime()
	}
	if rule.Notaries, err = s.resolveNotaries(ctx, "rule.notaries", request.GetNotaries()); err != nil {
		return nil, names, err
	}
	if err := rule.Validate(s.Self.Member); err != nil {
		return nil, names, cmp.Or(names.Ambiguity, newInvalidArgument("%v", err))
	}
	return rule, names, nil
}

// openedProposal is a proposal whose terms the node has verified.
type openedProposal struct {
	*decision.Proposal
	disclosure *block.Disclosure
	// record is the one from which the terms were read. If the request has brought them, it can only have the kind.
	record decisions.KeptRecord
}

// readProposal is openProposal for a call that returns what the terms reveal.
func (s *decisionService) readProposal(
	ctx context.Context,
	request *lacev1.Proposal,
	deadline time.Time,
) (*openedProposal, error) {
	if len(request.GetDisclosure()) > 0 {
		return s.openProposal(ctx, request, deadline)
	}
	if err := s.authorize(ctx, auth.ReadContent); err != nil {
		return nil, err
	}
	opened, err := s.openProposal(ctx, request, deadline)
	if err != nil {
		return nil, err
	}
	return opened, s.logAccess(ctx, "read", "terms of a proposal", opened.record.ID)
}

// openProposal takes the terms from the request's disclosure, or else from the own record that keeps them.
func (s *decisionService) openProposal(
	ctx context.Context,
	request *lacev1.Proposal,
	deadline time.Time,
) (*openedProposal, error) {
	id, disclosure, err := s.parseProposal(ctx, request, deadline)
	if err != nil {
		return nil, err
	}
	opened := &openedProposal{disclosure: disclosure}
	if disclosure == nil {
		opened.disclosure, opened.record, err = s.readKeptTerms(ctx, id)
	} else {
		opened.record.Kind, err = s.authorizeDisclosure(ctx, disclosure)
	}
	if err != nil {
		return nil, err
	}
	if opened.Proposal, err = decision.OpenProposal(opened.disclosure); err != nil {
		return nil, newInvalidArgument("proposal: %v", err)
	}
	// Any disclosed record can be answered. But the ID of an own verdict or import is a mistake for that of its proposal.
	envelope, err := decision.DecodeEnvelope(id.Creator, opened.disclosure.Terms.Content)
	if err == nil && opened.record.ID == id && envelope.Subject != nil && envelope.Verdict != block.VerdictSupersede {
		return nil, newInvalidArgument("block %s is a verdict or an import, not a proposal; pass the ID of its proposal", id)
	}
	return opened, err
}

func (s *decisionService) readKeptTerms(
	ctx context.Context,
	id block.ID,
) (*block.Disclosure, decisions.KeptRecord, error) {
	absence := newInvalidArgument("this member does not keep the terms of proposal %s, so its disclosure is required", id)
	if id.Creator == s.Self.Member {
		parts := []block.Part{block.PartTerms}
		content, err := s.readDisclosable(ctx, id, parts)
		if err == nil || s.translateError(err).Code() == connect.CodeUnavailable {
			return discloseContent(&content, parts), decisions.KeptRecord{ID: id, Kind: new(content.Metadata.Kind)}, err
		}
		absence = err // unless an import has replaced a lost record
	}
	disclosure, record, err := s.findKeptTerms(ctx, id)
	if err == nil && disclosure == nil {
		err = absence
	}
	return disclosure, record, err
}

// findKeptTerms returns the terms of a proposal, or nil, and holds their size in the response budget. As in readContent,
// a call that must wait for that memory holds neither the terms nor a slot meanwhile, and reads again afterwards.
// Nor does it hold a slot while it waits for the decision states.
func (s *decisionService) findKeptTerms(
	ctx context.Context,
	id block.ID,
) (disclosure *block.Disclosure, record decisions.KeptRecord, err error) {
	call := admission.GetCall(ctx)
	var refusedBytes int64
	read := func() (err error) {
		if disclosure, record, err = s.decisions.ReadKept(ctx, id, getKinds(ctx)); err != nil || disclosure == nil {
			return err
		}
		size := int64(len(disclosure.Terms.Content))
		if _, refusal := call.Responses.TryReserve(size); refusal != nil {
			disclosure, refusedBytes = nil, size
		}
		return nil
	}
	err = call.RunInSlot(ctx, admission.Record, func() error {
		_ = read() // Only what it finds holds before the states have caught up.
		return nil
	})
	if err == nil && disclosure == nil && refusedBytes == 0 {
		if err = s.decisions.CatchUp(ctx); err == nil {
			err = call.RunInSlot(ctx, admission.Record, read)
		}
	}
	if err != nil || refusedBytes == 0 {
		return disclosure, record, err
	}
	if _, err := call.Responses.Reserve(ctx, refusedBytes); err != nil {
		return nil, record, err
	}
	err = call.RunInSlot(ctx, admission.Record, func() (err error) {
		disclosure, record, err = s.decisions.ReadKept(ctx, id, getKinds(ctx))
		return err
	})
	return disclosure, record, err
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
