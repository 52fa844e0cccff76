package causal

import "github.com/salvora/blocklace/block"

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
	history, err := g.view.ReadKeyHistory(g.view.Head(signed.Creator))
	if err != nil {
		return err
	}
	if pending := g.queues[signed.Creator]; pending != nil {
		for _, entry := range pending.entries {
			if history, err = history.AddRange(entry.Range, entry.Range.First, entry.Range.Last()); err != nil {
				return err
			}
		}
	}
	_, err = history.AddRange(signed, g.Tail(signed.Creator).Sequence+1, signed.Last())
	return err
}
