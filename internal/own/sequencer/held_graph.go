package sequencer

import (
	"fmt"

	"github.com/salvora/blocklace/block"
)

const (
	// heldGraphHint follows an alarm about an own block in the graph.
	heldGraphHint = "; if no sibling has this alarm, the graph is from before a restore, so empty its data directory"
	// minHeldTicks lets a leader that does not wait for this node's graph confirm the chain first.
	minHeldTicks = 4
)

// compareHeldGraph releases the graph of a starting node once the applied chain has its last own block. A graph from
// before a restore can stand beside a current log, so a contradiction raises the alarm instead.
func (c *confirmer) compareHeldGraph() error {
	if !c.node.IsGraphHeld() {
		return nil
	}
	if c.isBarred() { // Its graph can hold blocks of a stolen key.
		c.node.ReleaseGraph()
		return nil
	}
	storeHead := c.getStoreHead()
	stored := block.ID{Creator: c.member, Sequence: min(storeHead.Sequence, c.chain.Head().Sequence), Hash: storeHead.Hash}
	if stored.Sequence < storeHead.Sequence {
		var err error
		if stored.Hash, err = c.store.Committed().WithArchiveBudget().HashAt(c.member, stored.Sequence); err != nil {
			return nil //nolint:nilerr // The repair needs the links, and the chain may yet reach storeHead.
		}
	}
	committed, err := c.chain.GetID(stored.Sequence)
	switch {
	case err != nil:
		return err
	case committed == storeHead:
		c.node.ReleaseGraph()
	case committed != stored:
		c.raiseAlarm(fmt.Sprintf(conflictingBlockFormat, stored) + heldGraphHint)
	}
	return nil
}

// tickHeldGraph releases a graph that continues the quorum's chain while that is unconfirmed: the logs have then lost
// published blocks, and the leader adopts them. Beside a confirmed chain, checkOwnBlocks raises the alarm. After an
// alarm no sibling waits for the graph, also if this is a resumed process that holds only its new links.
func (c *confirmer) tickHeldGraph() {
	if c.alarm != "" && !c.isBarred() {
		c.node.DiscardGraph()
	}
	switch {
	case !c.node.IsGraphHeld():
	case c.alarm != "":
		if c.node.IsLeader() {
			c.node.YieldLeadership(c.alarm)
		}
	case c.isConfirmed || !c.node.IsCaughtUp():
		c.heldTicks = 0
	case c.heldTicks < minHeldTicks:
		c.heldTicks++
	default:
		c.checkUnappliedBlock(c.getStoreHead(), func(uint64) error {
			err := c.compareHeldGraph()
			if err == nil && c.alarm == "" && !c.isConfirmed {
				c.node.ReleaseGraph()
			}
			return err
		})
	}
}
