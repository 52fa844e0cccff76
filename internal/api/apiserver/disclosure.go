package apiserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func (s *decisionService) Disclose(
	ctx context.Context,
	request *lacev1.DiscloseRequest,
) (*lacev1.DiscloseResponse, error) {
	id, err := parseID("id", request.GetId())
	if err != nil {
		return nil, err
	}
	parts := []block.Part{block.PartTerms}
	if request.GetParts() != nil {
		parts = request.GetParts().List()
	}
	content, err := s.readDisclosable(ctx, id, parts)
	if err != nil {
		return nil, err
	}
	disclosure := discloseContent(&content, parts)
	document, err := jsonfile.Encode(disclosure)
	if err != nil {
		return nil, err
	}
	// On a full disk the access log stops first, and so keeps the marks from using up the reserve.
	if err := s.logAccess(ctx, "disclose", fmt.Sprintf("parts %v", parts), id); err != nil {
		return nil, err
	}
	return &lacev1.DiscloseResponse{Disclosure: document}, s.markDisclosed(ctx, appendUnmarked(nil, &content, disclosure))
}

// appendUnmarked appends the sequence of content if disclosure may leave the node only after markDisclosed.
func appendUnmarked(dst []uint64, content *sequencer.Content, disclosure *block.Disclosure) []uint64 {
	if content.IsUndisclosed && disclosure.Terms != nil {
		return append(dst, content.ID.Sequence)
	}
	return dst
}

// markDisclosed makes each later erasure of the records at sequences search for answers.
func (s *backend) markDisclosed(ctx context.Context, sequences []uint64) error {
	if len(sequences) == 0 {
		return nil
	}
	return awaitError(ctx, func(done func(error)) { s.Sequencer.MarkDisclosed(sequences, done) })
}

func (s *decisionService) CheckDisclosure(
	ctx context.Context,
	request *lacev1.CheckDisclosureRequest,
) (*lacev1.CheckDisclosureResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	disclosure, err := s.verifyDisclosure(ctx, request.GetDisclosure(), deadline)
	if err != nil {
		return nil, err
	}
	if _, err := s.authorizeDisclosure(ctx, disclosure); err != nil {
		return nil, err
	}
	response := &lacev1.CheckDisclosureResponse{
		Id:          disclosure.Block.String(),
		CreatorName: s.getStanding().getName(disclosure.Block.Creator),
		Parts: &lacev1.Parts{
			Metadata: disclosure.Metadata != nil,
			Terms:    disclosure.Terms != nil,
			Payload:  disclosure.Payload != nil,
		},
	}
	if disclosure.Metadata != nil {
		metadata, err := block.DecodeMetadata(disclosure.Metadata.Content)
		if err != nil {
			return nil, newInvalidArgument("disclosure: %v", err)
		}
		response.Metadata = describeMetadata(metadata)
		if err := s.awaitSiblingFrontier(ctx, newScope(disclosure.Block.Creator)); err != nil {
			return nil, err
		}
		if response.Erased, err = s.decisions.IsErased(ctx, disclosure.Block, disclosure.Metadata.Salt); err != nil {
			return nil, err
		}
		if response.GetErased() {
			if err := s.awaitSecondHolder(ctx, s.view.Frontier().HeadsOf(disclosure.Block.Creator)...); err != nil {
				return nil, err
			}
		}
	}
	if disclosure.Terms != nil {
		proposal, err := decision.OpenProposal(disclosure)
		if err != nil {
			return nil, newInvalidArgument("disclosure: %v", err)
		}
		response.Terms, response.Rule = proposal.Terms, s.getStanding().describeRule(proposal.Rule)
		response.Trade = s.describeTrade(proposal)
		if proposal.Supersedes != nil {
			response.Supersedes = proposal.Supersedes.String()
		}
		if response.Closing, err = s.findClosing(ctx, proposal); err != nil {
			return nil, err
		}
	}
	if disclosure.Payload != nil {
		response.Payload = disclosure.Payload.Content
	}
	return response, nil
}

// findClosing returns the proposer's verdict, or nil. Its flags can depend on any later block of the proposer.
func (s *decisionService) findClosing(ctx context.Context, proposal *decision.Proposal) (*lacev1.MemberVerdict, error) {
	if err := s.awaitSiblingFrontier(ctx, newScope(proposal.ID.Creator)); err != nil {
		return nil, err
	}
	current, err := s.decisions.EvaluateMembers(ctx, proposal, nil)
	if err != nil {
		return nil, err
	}
	for i, answer := range current.Answers {
		if current.Closing != nil && answer.Block == current.Closing.Block {
			return s.getStanding().describeVerdict(&current.Answers[i]), s.awaitSecondHolder(ctx, s.appendShown(nil, current)...)
		}
	}
	return nil, nil //nolint:nilnil // The proposal is open.
}

// verifyDisclosure parses a disclosure, waits for its block and checks that it opens the commitment.
func (s *decisionService) verifyDisclosure(
	ctx context.Context,
	document []byte,
	deadline time.Time,
) (*block.Disclosure, error) {
	disclosure := new(block.Disclosure)
	if err := jsonfile.Decode(document, disclosure); err != nil {
		return nil, newInvalidArgument("disclosure is not a document from Disclose: %v", err)
	}
	stored, err := s.waitAndLoad(ctx, disclosure.Block, deadline, s.decisions.LoadProposal)
	if err != nil {
		return nil, err
	}
	return disclosure, disclosure.Verify(stored.Header)
}

// readDisclosable returns an own record that still has all of parts.
func (s *decisionService) readDisclosable(
	ctx context.Context,
	id block.ID,
	parts []block.Part,
) (sequencer.Content, error) {
	content, err := s.readContent(ctx, id)
	switch {
	case err != nil:
	case content.State == sequencer.ContentEmpty:
		err = connect.Errorf(connect.CodeFailedPrecondition, "block %s has no record", id)
	case content.State == sequencer.ContentLost:
		err = connect.Errorf(connect.CodeFailedPrecondition, "the record of block %s is lost", id)
	case content.State == sequencer.ContentErased && hasErasablePart(parts):
		err = connect.Errorf(connect.CodeFailedPrecondition, "the terms and payload of block %s are erased", id)
	}
	return content, err
}

// discloseContent opens those of parts that an available or erased record still has, but never an inbox key.
func discloseContent(content *sequencer.Content, parts []block.Part) *block.Disclosure {
	disclosure := &block.Disclosure{Block: content.ID, Digests: content.Digests}
	open := func(part block.Part, opening block.Opening) *block.Opening {
		if !slices.Contains(parts, part) || part != block.PartMetadata && content.State == sequencer.ContentErased {
			return nil
		}
		if opening.Content == nil {
			opening.Content = []byte{} // nil would be encoded as null
		}
		return &opening
	}
	disclosure.Metadata = open(block.PartMetadata, content.Record.Metadata)
	disclosure.Terms = open(block.PartTerms, content.Record.Terms)
	if !inbox.IsKeyRecord(content.Tags) {
		disclosure.Payload = open(block.PartPayload, content.Record.Payload)
	}
	return disclosure
}

func hasErasablePart(parts []block.Part) bool {
	return slices.Contains(parts, block.PartTerms) || slices.Contains(parts, block.PartPayload)
}
