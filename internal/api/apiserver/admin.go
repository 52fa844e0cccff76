package apiserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

func (s *adminService) SubmitUpdate(
	ctx context.Context,
	request *lacev1.SubmitUpdateRequest,
) (*lacev1.SubmitUpdateResponse, error) {
	if err := checkActivatedFormat(request.GetUpdate(), s.Replica.Status().Links); err != nil {
		return nil, err
	}
	if err := s.awaitSiblingUpdates(ctx); err != nil {
		return nil, err
	}
	if err := s.awaitMissingUpdate(ctx, s.Replica.Roster().CheckSubmission(request.GetUpdate())); err != nil {
		return nil, err
	}
	if err := s.waitUntilSubmittable(ctx, request.GetUpdate()); err != nil {
		return nil, err
	}
	if err := s.logEssentialAccess(ctx, "submit_update", ""); err != nil {
		return nil, err
	}
	markSubmitted(ctx)
	if err := awaitError(ctx, func(done func(error)) { s.Replica.SubmitUpdate(request.GetUpdate(), done) }); err != nil {
		return nil, err
	}
	if err := s.awaitDocumentHolder(ctx); err != nil {
		return nil, connect.Errorf(connect.CodeUnavailable,
			"update is in effect at node %d, but on no second disk yet: %s", s.Self.NodeIndex, s.translateError(err).Message())
	}
	return &lacev1.SubmitUpdateResponse{}, nil
}

// awaitSiblingUpdates takes a sibling's roster updates, which a submission must not void. It excuses a node that may need
// the submission to get them: one that has not recovered since its start, whose configured amendments are outvoted, or
// whose certificate its roster does not verify.
func (s *adminService) awaitSiblingUpdates(ctx context.Context) error {
	err := runBarrier(ctx, barrierTimeout, func(ctx context.Context) error {
		return s.Replica.AwaitSiblingFrontier(ctx, nil)
	})
	if !s.Replica.IsRecovered() || s.Replica.Roster().CheckPin(s.Self.Member) != nil ||
		s.CheckMeshCertificate != nil && s.CheckMeshCertificate() != nil {
		return ctx.Err()
	}
	return err
}

// awaitMissingUpdate takes a sibling's roster updates if refusal, the node's own result for a request, is that it lacks one.
func (s *adminService) awaitMissingUpdate(ctx context.Context, refusal error) error {
	if !errors.Is(refusal, roster.ErrMissingDependency) {
		return nil
	}
	if err := s.awaitCurrentMarks(ctx); err != nil {
		return connect.Errorf(connect.CodeUnavailable, "%v: %s", refusal, s.translateError(err).Message())
	}
	return nil
}

// waitUntilSubmittable lets an amendment wait for the node's vote for the previous one.
func (s *adminService) waitUntilSubmittable(ctx context.Context, update []byte) error {
	const voteTimeout, votePollInterval = 2 * time.Second, 100 * time.Millisecond
	for waited := time.Duration(0); ; waited += votePollInterval {
		switch err := s.Replica.Roster().CheckSubmission(update); {
		case err == nil:
			return nil
		case !errors.Is(err, roster.ErrVotesPending):
			return newInvalidArgument("update: %v", err)
		case waited >= voteTimeout || !ctxtime.Sleep(ctx, votePollInterval):
			return err
		}
	}
}

func (s *adminService) ListAccessLog(
	ctx context.Context,
	request *lacev1.ListAccessLogRequest,
) (*lacev1.ListAccessLogResponse, error) {
	limit, err := parsePageSize(request.GetLimit())
	if err != nil {
		return nil, err
	}
	node := fmt.Sprintf("%s-%d", s.Self.Member, s.Self.NodeIndex)
	position, err := removeCursorOwner(request.GetCursor(), node)
	if err != nil {
		return nil, err
	}
	start, err := accesslog.ParsePosition(position)
	if err != nil {
		return nil, newInvalidArgument("cursor: %v", err)
	}
	ids, err := listSearchedIDs(request)
	if err != nil {
		return nil, err
	}
	var next *accesslog.Page
	err = admission.GetCall(ctx).FillPage(ctx, admission.Index, 0, func(capacityBytes int) (_ int, err error) {
		next, err = s.accessLog.Read(accesslog.Query{Start: start, IDs: ids, Limit: limit, MaxBytes: capacityBytes})
		if err != nil {
			return 0, err
		}
		return next.ByteCount, nil
	})
	if err != nil {
		return nil, err
	}
	response := &lacev1.ListAccessLogResponse{
		Cursor:    addCursorOwner(next.Next.String(), node),
		HasMore:   next.HasMore,
		NodeIndex: uint32(s.Self.NodeIndex),
	}
	for _, entry := range next.Entries {
		response.Entries = append(response.Entries, &lacev1.AccessLogEntry{
			Time: timestamppb.New(entry.Time), Principal: entry.Principal, RemoteAddress: entry.RemoteAddress,
			Action: entry.Action, Ids: entry.IDs, Detail: entry.Detail, NodeIndex: uint32(s.Self.NodeIndex),
			Subject: entry.Subject,
		})
	}
	return response, nil
}

// listSearchedIDs returns the IDs of request as the log spells them.
func listSearchedIDs(request *lacev1.ListAccessLogRequest) (texts []string, _ error) {
	if err := lacev1.CheckLimit("number of ids", len(request.GetIds()), lacev1.MaxAccessLogIDs); err != nil {
		return nil, err
	}
	ids, err := parseIDs("ids", request.GetIds())
	if err == nil && request.GetId() != "" {
		var id block.ID
		id, err = parseID("id", request.GetId())
		ids = append(ids, id)
	}
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	return texts, err
}

func (s *adminService) OverrideRecovery(
	ctx context.Context,
	request *lacev1.OverrideRecoveryRequest,
) (*lacev1.OverrideRecoveryResponse, error) {
	scope := request.GetScope()
	if _, isKnown := lacev1.RecoveryScope_name[int32(scope)]; !isKnown || scope == 0 {
		const format = "scope is %v, expected RECOVERY_SCOPE_SIBLINGS, RECOVERY_SCOPE_PEERS or RECOVERY_SCOPE_SURVIVOR"
		return nil, newInvalidArgument(format, scope)
	}
	if request.NodeIndex != nil && int(request.GetNodeIndex()) != s.Self.NodeIndex {
		return nil, connect.Errorf(connect.CodeFailedPrecondition,
			"the call for node %d reached node %d", request.GetNodeIndex(), s.Self.NodeIndex)
	}
	excluded, err := s.resolveMembers("excluded_members", request.GetExcludedMembers())
	if err != nil {
		return nil, err
	}
	detail := scope.String()
	if len(excluded) > 0 {
		if scope != lacev1.RecoveryScope_RECOVERY_SCOPE_PEERS {
			return nil, newInvalidArgument("excluded_members needs scope RECOVERY_SCOPE_PEERS, not %v", scope)
		}
		detail = fmt.Sprintf("%s excluding %v", scope, excluded)
	}
	if err := s.logEssentialAccess(ctx, "override_recovery", detail); err != nil {
		return nil, err
	}
	response := &lacev1.OverrideRecoveryResponse{NodeIndex: uint32(s.Self.NodeIndex)}
	switch {
	case scope == lacev1.RecoveryScope_RECOVERY_SCOPE_SURVIVOR:
		survivor, err := s.recoverFromSurvivor(ctx)
		if err != nil {
			return nil, err
		}
		response.KeptSequence, response.Complete = survivor.Sequence, survivor.IsComplete
	case scope == lacev1.RecoveryScope_RECOVERY_SCOPE_SIBLINGS:
		s.Replica.OverrideRecovery()
		s.Sequencer.OverrideSiblings()
	case len(excluded) > 0:
		s.Sequencer.ExcludePeers(excluded)
	default:
		s.Sequencer.OverridePeers()
	}
	return response, nil
}

func (s *adminService) recoverFromSurvivor(ctx context.Context) (sequencer.Survivor, error) {
	var backupIndex uint64
	if s.ReadBackupIndex != nil {
		backupIndex = s.ReadBackupIndex(ctx)
	}
	survivor, err := await(ctx, func(done func(sequencer.Survivor, error)) {
		s.Sequencer.RecoverFromSurvivor(backupIndex, done)
	})
	if errors.Is(err, cluster.ErrNoSoleSurvivor) || errors.Is(err, sequencer.ErrBackupIsLater) {
		err = connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	return survivor, err
}

func (s *adminService) Reload(ctx context.Context, _ *lacev1.ReloadRequest) (*lacev1.ReloadResponse, error) {
	if s.Options.Reload == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, "node has no files to reload")
	}
	if err := s.logEssentialAccess(ctx, "reload", ""); err != nil {
		return nil, err
	}
	if err := s.Options.Reload(); err != nil {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "reload: %v", err)
	}
	return &lacev1.ReloadResponse{NodeIndex: uint32(s.Self.NodeIndex)}, nil
}

func (s *adminService) RotateSigningKey(
	ctx context.Context,
	request *lacev1.RotateSigningKeyRequest,
) (*lacev1.RotateSigningKeyResponse, error) {
	credential, rest, err := block.DecodeCredential(request.GetCredential())
	if err != nil {
		return nil, newInvalidArgument("credential: %v", err)
	}
	if len(rest) > 0 {
		return nil, newInvalidArgument("credential: %d bytes follow its end", len(rest))
	}
	if err := s.awaitMissingUpdate(ctx, s.Replica.Roster().VerifyCredential(&credential)); err != nil {
		return nil, err
	}
	if err := s.logEssentialAccess(ctx, "rotate_signing_key", credential.Key.String()); err != nil {
		return nil, err
	}
	markSubmitted(ctx)
	return &lacev1.RotateSigningKeyResponse{}, awaitError(
		ctx,
		func(done func(error)) { s.Sequencer.RotateKey(credential, done) },
	)
}
