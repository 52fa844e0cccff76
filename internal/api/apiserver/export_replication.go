package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const (
	// replicationWait covers a publication, a round trip to a peer and the advertisement of a standby link.
	replicationWait = 3 * time.Second
	// replicationPollInterval is needed because a peer's report changes nothing in the store.
	replicationPollInterval = 20 * time.Millisecond
)

// waitForReplication returns once two nodes of another organization hold last, if that is an own block. A restore
// can otherwise sign its sequence again, and the exported signature would then prove an equivocation.
func (e *exporter) waitForReplication(ctx context.Context, last block.ID) error {
	if last.Creator != e.Self.Member || e.allowsUnreplicated {
		return nil
	}
	deadline := time.Now().Add(replicationWait)
	for !e.Replica.IsHeldByPeer(last) {
		if time.Now().After(deadline) {
			return connect.Errorf(connect.CodeUnavailable,
				"no other organization has confirmed own block %s on two nodes, and its export could convict the "+
					"organization after a restore; retry when a peer is linked, or set allow_unreplicated", last)
		}
		if !ctxtime.Sleep(ctx, replicationPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}
