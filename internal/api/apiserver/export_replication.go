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
	if e.waitForPeerHolder(ctx, last) || ctx.Err() != nil {
		return ctx.Err()
	}
	return connect.Errorf(connect.CodeUnavailable,
		"no other organization has confirmed own block %s on two nodes, and its export could convict the "+
			"organization after a restore; retry when a peer is linked, or set allow_unreplicated", last)
}

// waitForPeerHolder reports whether two nodes of another organization hold ownBlock within replicationWait.
func (s *backend) waitForPeerHolder(ctx context.Context, ownBlock block.ID) bool {
	for deadline := time.Now().Add(replicationWait); !s.Replica.IsHeldByPeer(ownBlock); {
		if time.Now().After(deadline) || !ctxtime.Sleep(ctx, replicationPollInterval) {
			return false
		}
	}
	return true
}

// waitForErasureCopy keeps a restore from the continuous backup from undoing an erasure that has just been committed. A
// peer returns its block. Without one the backup has it after replicationWait, unless its store fails too.
func (s *backend) waitForErasureCopy(ctx context.Context) error {
	if !s.HasContinuousBackup {
		return nil
	}
	head, err := await(ctx, s.Sequencer.ReadHead)
	if err == nil && !s.waitForPeerHolder(ctx, head) {
		return ctx.Err()
	}
	return err
}
