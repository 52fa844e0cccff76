package apiserver

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/cluster"
)

func (s *adminService) FinalizeUpgrade(
	ctx context.Context,
	_ *lacev1.FinalizeUpgradeRequest,
) (*lacev1.FinalizeUpgradeResponse, error) {
	if err := s.logEssentialAccess(ctx, "finalize_upgrade", fmt.Sprint(protocol.Current)); err != nil {
		return nil, err
	}
	markSubmitted(ctx)
	err := awaitError(ctx, s.Sequencer.FinalizeUpgrade)
	if errors.Is(err, cluster.ErrSiblingNotUpgraded) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	return &lacev1.FinalizeUpgradeResponse{FinalizedVersion: uint32(protocol.Current)}, err
}
