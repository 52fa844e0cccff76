package apiserver

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func (s *recordService) parseErasedIDs(ctx context.Context, texts []string) ([]block.ID, error) {
	if err := lacev1.CheckLimit("number of ids", len(texts), lacev1.MaxEraseIDs); err != nil {
		return nil, err
	}
	ids, err := parseIDs("ids", texts)
	if err == nil && len(ids) == 0 {
		return nil, newInvalidArgument("ids is empty")
	}
	for i := 0; i < len(ids) && err == nil; i++ {
		err = s.checkOwnBlock(ids[i])
	}
	if err != nil {
		return nil, err
	}
	return ids, s.authorizeRecords(ctx, ids)
}

func (s *recordService) CountErasable(
	ctx context.Context,
	request *lacev1.CountErasableRequest,
) (*lacev1.CountErasableResponse, error) {
	ids, err := s.parseErasedIDs(ctx, request.GetIds())
	if err != nil {
		return nil, err
	}
	available, err := s.decisions.SelectByState(ctx, ids, sequencer.ContentAvailable)
	return &lacev1.CountErasableResponse{Count: uint32(len(available))}, err
}

func (s *recordService) Erase(ctx context.Context, request *lacev1.EraseRequest) (*lacev1.EraseResponse, error) {
	ids, err := s.parseErasedIDs(ctx, request.GetIds())
	if err != nil {
		return nil, err
	}
	erase, err := await(ctx, func(done func(sequencer.PreparedErasure, error)) { s.Sequencer.PrepareErasure(ids, done) })
	if erase == nil && err == nil {
		erase, err = s.prepareAfterCheck(ctx, ids, request.GetAbandon())
	}
	if err != nil {
		return nil, err
	}
	detail := ""
	if request.GetAbandon() {
		detail = "abandon"
	}
	// The entry comes first, because an erasure that times out can still take effect.
	if err := s.logEssentialAccess(ctx, "erase", detail, ids...); err != nil {
		return nil, err
	}
	var syncError error
	erasedCount, err := await(ctx, func(done func(int, error)) {
		markSubmitted(ctx)
		erase(done)
		syncError = s.accessLog.Sync()
	})
	if errors.Is(err, sequencer.ErrLeaderChanged) {
		if erase, err = s.prepareAfterCheck(ctx, ids, request.GetAbandon()); err == nil {
			erasedCount, err = await(ctx, erase)
		}
	}
	if err != nil {
		_ = s.logOutcome(ctx, "erase_failed", s.translateError(err).Error(), ids...) // err is the more useful error
		return nil, err
	}
	if err := s.waitForErasureCopy(ctx); err != nil {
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

// prepareAfterCheck returns the erasure of ids, unless one of them belongs to an open decision.
func (s *recordService) prepareAfterCheck(
	ctx context.Context,
	ids []block.ID,
	abandons bool,
) (sequencer.PreparedErasure, error) {
	return func(done func(int, error)) { s.Sequencer.EraseRecords(ids, done) }, s.checkErasable(ctx, ids, abandons)
}

// listUnrecordedErasures returns those of ids that a restore has lost, unless the chain records their erasure for good.
func (s *recordService) listUnrecordedErasures(ctx context.Context, ids []block.ID) (unrecorded []string, _ error) {
	lost, err := s.decisions.SelectByState(ctx, ids, sequencer.ContentLost)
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

func (s *recordService) checkErasable(ctx context.Context, ids []block.ID, abandons bool) error {
	bounded, cancel := context.WithTimeoutCause(ctx, lacev1.WriteTimeout, decisions.ErrCheckTimeout)
	defer cancel()
	request := decisions.ErasureRequest{IDs: ids, AwaitVerdicts: s.awaitVerdicts, Abandons: abandons}
	err := s.decisions.CheckErasable(bounded, request)
	if err == nil || bounded.Err() == nil || ctx.Err() != nil {
		s.decisions.EndCheck(request)
		return err
	}
	message := fmt.Sprintf(
		"the check of %d IDs for open proposals did not complete within %s", len(ids), lacev1.WriteTimeout)
	if errors.Is(err, decisions.ErrCheckAdvanced) {
		message += "; " + lacev1.CheckContinuesHint
	}
	return connect.NewError(connect.CodeUnavailable, message)
}

// awaitVerdicts fails unless the node holds the verdicts that its organization knows of.
func (s *recordService) awaitVerdicts(ctx context.Context) error {
	// A sibling's frontier proves nothing on a full disk, since it can be that of another full node.
	if !s.Space.IsLow() {
		if err := admission.GetCall(ctx).AwaitIdleTime(ctx); err != nil { // A search follows.
			return err
		}
		return s.awaitSiblingFrontier(ctx, graphScope)
	}
	remedy := "add space, or erase them regardless with abandon (lace erase --abandon)"
	if s.Sequencer.Status().HasSiblingWithSpace {
		remedy = "ask a sibling that has space"
	}
	return connect.NewError(connect.CodeUnavailable,
		"the node is low on disk space and can lack verdicts on these records; "+remedy)
}
