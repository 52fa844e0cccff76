package apiserver

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/roster"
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

// checkActivatedFormat refuses an activation that would leave this node, and every node of its release, not ready.
// No amendment lowers the format again.
func checkActivatedFormat(update []byte) error {
	amendment, err := roster.DecodeUpdate(update)
	if err != nil {
		return newInvalidArgument("update: %v", err)
	}
	if activation := amendment.ActivateFormat; activation != nil && activation.Version > roster.LatestFormat {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"the update activates format %d, and this node reads only up to format %d; upgrade all members first",
			activation.Version, roster.LatestFormat)
	}
	return nil
}

// isUpgradeFinalized reports whether no sibling runs protocol.V4, which refuses the suffixes of cursors.
func (s *backend) isUpgradeFinalized() bool { return s.Finalized.Get() >= protocol.V5 }
