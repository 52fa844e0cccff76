package recovery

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
func (c *Confirmer) compareHeldGraph() error {
	if !c.options.Node.IsGraphHeld() {
		return nil
	}
	if c.IsBarred() { // Its graph can hold blocks of a stolen key.
		c.options.Node.ReleaseGraph()
		return nil
	}
	storeHead := c.options.getStoreHead()
	stored := storeHead
	stored.Sequence, stored.Creator = min(storeHead.Sequence, c.options.Chain.Head().Sequence), c.options.Self.Member
	if stored.Sequence < storeHead.Sequence {
		var err error
		if stored.Hash, err = c.options.Store.Committed().WithArchiveBudget().HashAt(
			c.options.Self.Member,
			stored.Sequence,
		); err != nil {
			return nil //nolint:nilerr // The repair needs the links, and the chain may yet reach storeHead.
		}
	}
	committed, err := c.options.Chain.GetID(stored.Sequence)
	switch {
	case err != nil:
		return err
	case committed == storeHead:
		c.options.Node.ReleaseGraph()
	case committed != stored:
		c.raiseConflictAlarm(fmt.Sprintf(conflictingBlockFormat, stored))
	}
	return nil
}

// tickHeldGraph releases a graph that continues the quorum's chain while that is unconfirmed: the logs have then lost
// published blocks, and the leader adopts them. Beside a confirmed chain, CheckOwnBlocks raises the alarm. After an
// alarm no sibling waits for the graph, also if this is a resumed process that holds only its new links.
func (c *Confirmer) tickHeldGraph() {
	if c.alarm.reason != "" && !c.IsBarred() {
		c.options.Node.DiscardGraph()
	}
	switch {
	case !c.options.Node.IsGraphHeld():
	case c.alarm.reason != "":
		if c.options.Node.IsLeader() {
			c.options.Node.YieldLeadership(c.alarm.reason)
		}
	case c.state == Confirmed || !c.options.Node.IsCaughtUp():
		c.heldTicks = 0
	case c.heldTicks < minHeldTicks:
		c.heldTicks++
	default:
		c.checkUnappliedBlock(c.options.getStoreHead(), func(uint64) error {
			err := c.compareHeldGraph()
			if err == nil && c.alarm.reason == "" && c.state != Confirmed {
				c.options.Node.ReleaseGraph()
			}
			return err
		})
	}
}

// MayGraphContinue reports whether the graph holds the own block head, and is not known to be discarded.
func (c *Confirmer) MayGraphContinue(head block.ID) bool {
	isHeld, _ := c.options.Store.Committed().WithArchiveBudget().Contains(head)
	return c.alarm.reason == "" && (isHeld || head.Sequence == 0)
}
