package decisions

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// DefaultKind is the kind of an import or a verdict that names none. A kind outlives an erasure, so it
// does not say which verdict the record gives.
const DefaultKind = "decision"

// drawDecoyTag returns a tag that nobody recognizes. With it, a proposal or an import has the header of a verdict.
func drawDecoyTag() []block.Tag {
	tags := make([]block.Tag, 1)
	_, _ = rand.Read(tags[0][:]) // never fails
	return tags
}

// Propose appends a proposal with the terms of request. rule may be nil.
func (s *Service) Propose(
	ctx context.Context,
	request sequencer.AppendRequest,
	rule *decision.Rule,
	names PartyNames,
) sequencer.AppendResult {
	if refusal := cmp.Or(names.Ambiguity, s.checkProposable(ctx, rule)); refusal != nil {
		if request.IdempotencyKey == "" {
			return sequencer.AppendResult{Err: refusal}
		}
		filter := sequencer.RecordFilter{IdempotencyKey: request.IdempotencyKey, AllowedKinds: request.AllowedKinds}
		if original, err := s.chain.readFirst(ctx, filter); original == nil {
			return sequencer.AppendResult{Err: cmp.Or(err, refusal)}
		}
	}
	terms := request.Terms
	// Terms that need no envelope stay as they are, for programs that read the disclosure themselves.
	if rule != nil || len(request.References) > 0 {
		request.Terms = (&decision.Envelope{Rule: rule, Terms: terms}).Encode()
	}
	if request.Tags == nil {
		request.Tags = drawDecoyTag()
	}
	result := s.chain.append(ctx, request)
	if !errors.Is(result.Err, sequencer.ErrKeyConflict) {
		return result
	}
	// A retry differs from its original in the decoy, and after a readmission in the parties.
	original, err := s.chain.readRecord(ctx, result.ID.Sequence)
	if original == nil {
		return sequencer.AppendResult{Err: cmp.Or(err, result.Err)}
	}
	request.Tags = original.Tags
	if rule == nil && len(original.Tags) == 0 {
		request.Terms = terms
	} else if adopted := names.adoptParties(rule, original); adopted != rule {
		request.Terms = (&decision.Envelope{Rule: adopted, Terms: terms}).Encode()
	}
	return s.chain.append(ctx, request)
}

// checkImportable refuses an own proposal unless a restore has lost its record.
func (s *Service) checkImportable(ctx context.Context, id block.ID) error {
	if id.Creator != s.self {
		return nil
	}
	original, err := s.chain.readRecord(ctx, id.Sequence)
	if err == nil && (original == nil || !original.isLostByRestore()) {
		return connect.Errorf(connect.CodeInvalidArgument, "block %s is an own proposal, which needs no import", id)
	}
	return err
}

// Import keeps a proposal, given its verified disclosure. kind may be empty. The result has the own block that keeps it.
func (s *Service) Import(ctx context.Context, disclosure *block.Disclosure, kind string) sequencer.AppendResult {
	id := disclosure.Block
	if err := s.checkImportable(ctx, id); err != nil {
		return sequencer.AppendResult{Err: err}
	}
	result, isErased := s.importUnder(ctx, keepingKeyPrefix, disclosure, kind)
	if !isErased {
		return result
	}
	// A verdict after the erasure kept the terms again. If a restore has lost it, the import takes its key.
	switch isLost, err := s.hasLostVerdict(ctx, disclosure); {
	case err != nil:
		return sequencer.AppendResult{Err: err}
	case isLost:
		result, _ = s.importUnder(ctx, verdictKeyPrefix, disclosure, kind)
	}
	return result
}

// importUnder appends an import with a key that starts with keyPrefix. isErased reports the refusal because that key is
// used and no record keeps the proposal.
func (s *Service) importUnder(
	ctx context.Context,
	keyPrefix string,
	disclosure *block.Disclosure,
	kind string,
) (result sequencer.AppendResult, isErased bool) {
	id := disclosure.Block
	proposal, err := decision.OpenProposal(disclosure)
	if err == nil {
		err = s.checkNotariesSupported(proposal.Rule)
	}
	if err != nil {
		return sequencer.AppendResult{Err: err}, false
	}
	key, err := s.selectKey(ctx, keyPrefix, proposal)
	if err != nil {
		return sequencer.AppendResult{Err: err}, false
	}
	result = s.chain.append(ctx, sequencer.AppendRequest{
		Kind:           cmp.Or(kind, selectKind(proposal)),
		Terms:          (&decision.Envelope{Subject: &id, Copy: disclosure}).Encode(),
		Tags:           drawDecoyTag(),
		IdempotencyKey: key,
	})
	if !errors.Is(result.Err, sequencer.ErrKeyConflict) {
		return result, false
	}
	if proposal.Trade != nil {
		holder, err := s.chain.readByKey(ctx, key)
		if err := cmp.Or(err, checkTradeKey(key, holder, proposal)); err != nil {
			return sequencer.AppendResult{Err: err}, false
		}
	}
	kept, err := s.findCopy(ctx, proposal)
	if isErased = err == nil && kept.ID.Sequence == 0; isErased {
		err = connect.Errorf(connect.CodeFailedPrecondition, "block %s kept proposal %s, and is erased", result.ID, id)
	}
	return sequencer.AppendResult{ID: kept.ID, IsDuplicate: true, Err: err}, isErased
}

// hasLostVerdict reports whether the graph has an own answer to another member's proposal whose record a restore has lost.
func (s *Service) hasLostVerdict(ctx context.Context, disclosure *block.Disclosure) (bool, error) {
	proposal, err := decision.OpenProposal(disclosure)
	if err != nil || proposal.ID.Creator == s.self {
		return false, err
	}
	current, err := s.EvaluateMembers(ctx, proposal, nil)
	if err != nil {
		return false, err
	}
	for _, answer := range current.Answers {
		if answer.Block.Creator == s.self {
			verdict, err := s.chain.readRecord(ctx, answer.Block.Sequence)
			return verdict != nil && verdict.isLostByRestore(), err
		}
	}
	return false, nil
}
