package apiserver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/decisions"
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
	response.Terms, response.Payload = content.Record.Terms.Content, content.Record.Payload.Content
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

func (s *recordService) Erase(ctx context.Context, request *lacev1.EraseRequest) (*lacev1.EraseResponse, error) {
	if err := lacev1.CheckLimit("number of ids", len(request.GetIds()), lacev1.MaxEraseIDs); err != nil {
		return nil, err
	}
	ids, err := parseIDs("ids", request.GetIds())
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, newInvalidArgument("ids is empty")
	}
	for _, id := range ids {
		if err := s.checkOwnBlock(id); err != nil {
			return nil, err
		}
	}
	if err := s.checkErasable(ctx, ids); err != nil {
		return nil, err
	}
	// The entry comes first, because an erasure that times out can still take effect.
	if err := s.logEssentialAccess(ctx, "erase", "", ids...); err != nil {
		return nil, err
	}
	var syncError error
	erasedCount, err := await(ctx, func(done func(int, error)) {
		markSubmitted(ctx)
		s.Sequencer.EraseRecords(ids, done)
		syncError = s.accessLog.Sync()
	})
	if err != nil {
		_ = s.logOutcome(ctx, "erase_failed", s.translateError(err).Error(), ids...) // err is the more useful error
		return nil, err
	}
	response := &lacev1.EraseResponse{ErasedCount: uint32(erasedCount)}
	if erasedCount < len(ids) {
		if response.LostIds, err = s.listUnrecordedErasures(ctx, ids); err != nil {
			return nil, err
		}
	}
	return response, syncError
}

// listUnrecordedErasures returns those of ids that a restore has lost, unless the chain records their erasure for good.
func (s *recordService) listUnrecordedErasures(ctx context.Context, ids []block.ID) (unrecorded []string, _ error) {
	lost, err := s.decisions.SelectLost(ctx, ids)
	if err != nil || len(lost) == 0 {
		return nil, err
	}
	if areRecorded, err := await(ctx, s.Sequencer.CheckLostErasures); areRecorded || err != nil {
		return nil, err
	}
	for _, id := range lost {
		unrecorded = append(unrecorded, id.String())
	}
	return unrecorded, nil
}

func (s *recordService) checkErasable(ctx context.Context, ids []block.ID) error {
	bounded, cancel := context.WithTimeoutCause(ctx, lacev1.WriteTimeout, decisions.ErrCheckTimeout)
	defer cancel()
	awaitAnswers := sync.OnceValue(func() error { return s.awaitSiblingFrontier(bounded, selectAllCreators) })
	err := s.decisions.CheckErasable(bounded, ids, awaitAnswers)
	if err == nil {
		err = s.checkUnanswered(bounded, ids, awaitAnswers)
	}
	if err == nil || bounded.Err() == nil || ctx.Err() != nil {
		s.decisions.EndCheck(ids)
		return err
	}
	message := fmt.Sprintf(
		"the check of %d IDs for open proposals did not complete within %s", len(ids), lacev1.WriteTimeout)
	if errors.Is(err, decisions.ErrCheckAdvanced) {
		message += "; " + lacev1.CheckContinuesHint
	}
	return connect.NewError(connect.CodeUnavailable, message)
}

// checkUnanswered lets no erasure depend on a graph and an index that can stand still, as on a full disk, unless its
// records have terms and the node or a sibling, which the client then asks, has space. For the others, it searches for
// a limited time.
func (s *recordService) checkUnanswered(ctx context.Context, ids []block.ID, awaitAnswers func() error) error {
	isLow, awaitAllAnswers := s.Space.IsLow(), awaitAnswers
	if isLow && s.Sequencer.Status().HasSiblingWithSpace {
		// A sibling's frontier proves nothing here, since it can be that of another full node.
		isLow, awaitAllAnswers = false, func() error {
			return connect.NewError(connect.CodeUnavailable,
				"the node is low on disk space and can lack answers to these records; ask a sibling that has space")
		}
	}
	if !isLow {
		if err := s.decisions.CheckUnanswered(ctx, ids, awaitAllAnswers); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*barrierTimeout)
	defer cancel()
	tryAwaitAnswers := func() error {
		_ = awaitAnswers() // The answers that the node holds still count.
		return nil
	}
	var err error
	if isLow {
		err = s.decisions.CheckUnanswered(ctx, ids, tryAwaitAnswers)
	}
	if err == nil {
		err = s.decisions.CheckUnansweredWithoutTerms(ctx, ids, tryAwaitAnswers)
	}
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return err
	}
	return nil
}

func (s *recordService) checkOwnBlock(id block.ID) error {
	if id.Creator != s.Self.Member {
		return connect.Errorf(connect.CodeFailedPrecondition, "the record of block %s is held by another organization", id)
	}
	return nil
}

// readContent returns an own record, whose size the call then holds in the response budget. Only the record
// tells its size, so a call that must wait for that memory keeps the size alone, and reads again afterwards.
func (s *recordService) readContent(ctx context.Context, id block.ID) (sequencer.Content, error) {
	if err := s.checkOwnBlock(id); err != nil {
		return sequencer.Content{}, err
	}
	call := admission.GetCall(ctx)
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
				if _, refusal := call.Responses.TryReserve(size); refusal != nil {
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
