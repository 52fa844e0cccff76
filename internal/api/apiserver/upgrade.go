package apiserver

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/replica"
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

// checkActivatedFormat refuses an activation that this node or a linked one cannot follow. No amendment lowers the format
// again. A node of protocol.V4 would even stay ready while it drops updates.
func checkActivatedFormat(update []byte, links []replica.LinkStatus) error {
	amendment, err := roster.DecodeUpdate(update)
	if err != nil {
		return newInvalidArgument("update: %v", err)
	}
	activation := amendment.ActivateFormat
	if activation == nil {
		return nil
	}
	if activation.Version > roster.LatestFormat {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"the update activates format %d, and this node reads only up to format %d; upgrade all members first",
			activation.Version, roster.LatestFormat)
	}
	for _, link := range links {
		if activation.Version > 1 && link.Version < protocol.V5 {
			return connect.Errorf(connect.CodeFailedPrecondition,
				"the update activates format %d, and node %s has protocol version %d; upgrade all members first",
				activation.Version, link.Peer, link.Version)
		}
	}
	return nil
}

// isUpgradeFinalized reports whether no sibling runs protocol.V4, which refuses the suffixes of cursors.
func (s *backend) isUpgradeFinalized() bool { return s.Finalized.Get() >= protocol.V5 }
