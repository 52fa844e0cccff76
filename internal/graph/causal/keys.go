package causal

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// CountPendingCredentials returns the number of credentials in a creator's pending ranges.
func (g *Gate) CountPendingCredentials(creator block.MemberID) (count int) {
	if pending := g.queues[creator]; pending != nil {
		for _, entry := range pending.entries {
			count += len(entry.Range.Credentials)
		}
	}
	return count
}

// CheckKeys returns block.ErrRetiredKey if a range whose relation is Extends puts a
// key into effect that its chain has replaced. Any other error is a read error.
func (g *Gate) CheckKeys(signed *block.HashedRange) error {
	if len(signed.Credentials) == 0 {
		return nil
	}
	var path []blockstore.RangePrefix
	if pending := g.queues[signed.Creator]; pending != nil {
		for _, entry := range pending.entries {
			path = append(path, blockstore.RangePrefix{HashedRange: entry.Range, End: entry.Range.Last()})
		}
	}
	path = append(path, blockstore.RangePrefix{HashedRange: signed, End: signed.Last()})
	return g.view.CheckKeys(g.view.Head(signed.Creator), path)
}
