package testbed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	statusTimeout         = 2 * time.Second
	readinessPollInterval = 100 * time.Millisecond
)

// WaitUntilReady waits until every local node has its links and is ready, as
// far as the partitions before time 0 allow.
func (b *Testbed) WaitUntilReady(ctx context.Context, deadline time.Time) error {
	for _, n := range b.Nodes {
		for err := n.checkReadiness(ctx); err != nil; err = n.checkReadiness(ctx) {
			if exitErr := b.checkProcesses(); exitErr != nil {
				return exitErr
			}
			if time.Now().After(deadline) || !ctxtime.Sleep(ctx, readinessPollInterval) {
				return fmt.Errorf("node %v is not ready: %w", n.ID, errors.Join(err, ctx.Err()))
			}
		}
	}
	return nil
}

// checkProcesses returns an error if a node has exited. Call it before any fault starts.
func (b *Testbed) checkProcesses() error {
	for _, n := range b.Nodes {
		n.mutex.Lock()
		hasExited := n.startCount > 0 && n.process == nil
		n.mutex.Unlock()
		if hasExited {
			return fmt.Errorf("node %v exited: %s", n.ID, n.readLogExcerpt())
		}
	}
	return nil
}

func (n *Node) checkReadiness(ctx context.Context) error {
	status, err := n.GetStatus(ctx, statusTimeout)
	switch {
	case err != nil:
		return err
	case len(status.GetLinks()) < n.expectedLinkCount:
		return fmt.Errorf("it has %d of %d links", len(status.GetLinks()), n.expectedLinkCount)
	case !status.GetReady() && !n.isCutOffAtStart:
		return fmt.Errorf("it waits for %q; %s", status.GetWaitingFor(), status.GetStaleReason())
	}
	return nil
}

// CheckRoundTrips compares the round trips that a node measures with the workload's.
// Shorter ones would flatter the product, so they make the run invalid. It returns
// the longest round trip to a sibling and to another organization.
func (b *Testbed) CheckRoundTrips(ctx context.Context, n *Node) (sibling, peer time.Duration) {
	const tolerance = 0.1
	status, _ := n.GetStatus(ctx, statusTimeout) // the audit reports a node that does not answer
	for _, link := range status.GetLinks() {
		member, err := block.ParseMemberID(link.GetMember())
		measured := link.GetRoundTrip().AsDuration()
		if err != nil || measured == 0 {
			continue
		}
		other := workload.NodeID{Organization: b.trial.Organizations[member], Index: int(link.GetNodeIndex())}
		expected := b.trial.Workload.Network.GetNodeRoundTrip(n.ID, other)
		if measured.Seconds() < expected.Seconds()*(1-tolerance) {
			b.trial.Findings.AddInvalid("the round trip from node %v to %v is %v, expected %v", n.ID, other, measured, expected)
		}
		if other.Organization == n.ID.Organization {
			sibling = max(sibling, measured)
		} else {
			peer = max(peer, measured)
		}
	}
	return sibling, peer
}
