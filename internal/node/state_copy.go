package node

import (
	"context"
	"net"

	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/link/network"
)

// newStateFetcher asks the leader last, since it has the least CPU time to spare.
func (i *instance) newStateFetcher() statecopy.Fetcher {
	listSiblings := func() []int {
		ownIndex := i.node.setup.Load().Self.NodeIndex
		first, second := (ownIndex+1)%network.NodeCount, (ownIndex+2)%network.NodeCount
		if i.Sequencer.Status().LeaderIndex == first {
			return []int{second, first}
		}
		return []int{first, second}
	}
	return statecopy.NewFetcher(listSiblings, func(ctx context.Context, nodeIndex int) (net.Conn, error) {
		select {
		case <-i.transportStarted:
			return i.transport.DialStates(ctx, nodeIndex)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
}
