package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

var contentStates = map[sequencer.ContentState]lacev1.ContentState{
	sequencer.ContentAvailable: lacev1.ContentState_CONTENT_STATE_AVAILABLE,
	sequencer.ContentErased:    lacev1.ContentState_CONTENT_STATE_ERASED,
	sequencer.ContentLost:      lacev1.ContentState_CONTENT_STATE_LOST,
	sequencer.ContentEmpty:     lacev1.ContentState_CONTENT_STATE_EMPTY,
}

func (s *recordService) GetContent(
	ctx context.Context,
	request *lacev1.GetContentRequest,
) (*lacev1.GetContentResponse, error) {
	id, err := parseID("id", request.GetId())
	if err != nil {
		return nil, err
	}
	if id.Creator != s.Self.Member {
		return s.describeForeignContent(ctx, id)
	}
	content, err := s.readContent(ctx, id)
	if err != nil {
		return nil, err
	}
	response := &lacev1.GetContentResponse{State: contentStates[content.State]}
	if !content.State.HasMetadata() {
		return response, nil
	}
	response.Metadata = describeMetadata(content.Metadata)
	if response.Terms = content.Record.Terms.Content; !inbox.IsKeyRecord(content.Tags) {
		response.Payload = content.Record.Payload.Content
	}
	if envelope, err := decision.DecodeEnvelope(id.Creator, response.GetTerms()); err == nil {
		response.Terms = envelope.Terms
	}
	return response, s.logAccess(ctx, "read", "", id)
}

func (s *recordService) describeForeignContent(ctx context.Context, id block.ID) (*lacev1.GetContentResponse, error) {
	stored, err := s.waitForBlock(ctx, id, time.Time{})
	if err != nil {
		return nil, err
	}
	if stored.Header.Empty {
		return &lacev1.GetContentResponse{State: lacev1.ContentState_CONTENT_STATE_EMPTY}, nil
	}
	return &lacev1.GetContentResponse{State: lacev1.ContentState_CONTENT_STATE_HELD_ELSEWHERE}, nil
}

func (s *recordService) checkOwnBlock(id block.ID) error {
	if id.Creator != s.Self.Member {
		return connect.Errorf(connect.CodeFailedPrecondition, "the record of block %s is held by another organization", id)
	}
	return nil
}

// readContent returns an own record of an allowed kind, whose size the call then holds in the response budget. Only
// the record tells its size, so a call that must wait for that memory keeps the size alone, and reads again afterwards.
func (s *recordService) readContent(ctx context.Context, id block.ID) (sequencer.Content, error) {
	if err := s.checkOwnBlock(id); err != nil {
		return sequencer.Content{}, err
	}
	call, allowed := admission.GetCall(ctx), getKinds(ctx)
	type reading struct {
		content      sequencer.Content
		refusedBytes int64
	}
	var first reading
	err := call.RunInSlot(ctx, admission.Record, func() (err error) {
		first, err = await(ctx, func(done func(reading, error)) {
			// The callback decides, so that the records of many calls never wait for their goroutines.
			s.Sequencer.ReadContent(id, func(content sequencer.Content, err error) {
				size := measureDisclosure(&content)
				if content.IsHiddenFrom(allowed) {
					done(reading{}, newHiddenRecordError(allowed, id))
				} else if _, refusal := call.Responses.TryReserve(size); refusal != nil {
					done(reading{refusedBytes: size}, err)
				} else {
					done(reading{content: content}, err)
				}
			})
		})
		return err
	})
	if err != nil || first.refusedBytes == 0 {
		return first.content, err
	}
	if _, err := call.Responses.Reserve(ctx, first.refusedBytes); err != nil {
		return sequencer.Content{}, err
	}
	return await(ctx, func(done func(sequencer.Content, error)) { s.Sequencer.ReadContent(id, done) })
}

// measureDisclosure returns about the size of a disclosure of all of content, which it holds in Base64.
func measureDisclosure(content *sequencer.Content) int64 {
	const overheadBytes = 1 << 10
	return int64(len(content.Record.Terms.Content)+len(content.Record.Payload.Content))*4/3 + overheadBytes
}

func (s *backend) listRecords(ctx context.Context, filter sequencer.RecordFilter) (sequencer.RecordPage, error) {
	return await(ctx, func(done func(sequencer.RecordPage, error)) { s.Sequencer.ListRecords(filter, done) })
}
