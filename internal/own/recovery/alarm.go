package recovery

import (
	"fmt"

	"github.com/salvora/blocklace/block"
)

const (
	// maxStoreLeadTicks is how long the block store may be ahead of the applied chain without a check.
	maxStoreLeadTicks = 4

	conflictingBlockFormat = "the graph holds own block %s, and the log has committed another at that sequence"
)

// alarmState is the signing alarm, and the comparison of the graph with the chain that raises it.
type alarmState struct {
	reason string
	// isExcluded reports that the reason concerns only this node.
	isExcluded bool
	wasBarred  bool
	// checkedHead is the store's last own block that matched the chain.
	checkedHead block.ID
	// unappliedBlock is an own block in the store that the chain has lacked since unappliedTick.
	unappliedBlock block.ID
	unappliedTick  uint64
}

// RaiseAlarm stops signing until the node restarts.
func (c *Confirmer) RaiseAlarm(reason string) {
	if c.alarm.reason == "" {
		c.alarm.reason = reason
		c.options.Logger.Error("signing has stopped", "reason", reason)
		c.options.Host.HandleAlarm()
	}
}

// Exclude raises the alarm for a node whose log its siblings do not share.
func (c *Confirmer) Exclude(reason string) {
	c.alarm.isExcluded, c.alarm.reason = true, ""
	c.RaiseAlarm(reason)
}

// DescribeAlarm says why the node has stopped signing, or returns "".
func (c *Confirmer) DescribeAlarm() string {
	if c.IsBarred() && !c.alarm.isExcluded {
		return "the organization is convicted of equivocation or revoked"
	}
	return c.alarm.reason
}

// IsAlarmRefusingReads reports that the log may not be the organization's chain. Once the organization is barred,
// its graph holds blocks of a fork or of a stolen key, and the log is all that remains of its records.
func (c *Confirmer) IsAlarmRefusingReads() bool {
	return c.alarm.isExcluded || c.alarm.reason != "" && !c.IsBarred()
}

func (c *Confirmer) logBar() {
	isBarred := c.IsBarred()
	if isBarred && !c.alarm.wasBarred {
		c.options.Logger.Error("signing has stopped", "reason", c.DescribeAlarm())
	}
	c.alarm.wasBarred = isBarred
}

// CheckOwnBlocks raises the alarm if the graph holds an own block that the
// chain does not. It returns the store's own head.
func (c *Confirmer) CheckOwnBlocks() (block.ID, error) {
	alarm, storeHead := &c.alarm, c.options.getStoreHead()
	headSequence, tickCount := c.options.Chain.Head().Sequence, c.options.Executor.TickCount()
	switch {
	case c.IsBarred(), storeHead == alarm.checkedHead:
	case storeHead.Sequence <= headSequence:
		committed, err := c.options.Chain.GetID(storeHead.Sequence)
		if err != nil {
			return block.ID{}, err
		}
		alarm.checkedHead = storeHead
		if committed != storeHead {
			c.raiseConflictAlarm(fmt.Sprintf(conflictingBlockFormat, storeHead))
		}
	case c.state != Confirmed || !c.options.Node.IsCaughtUp() || alarm.unappliedBlock.Sequence <= headSequence:
		alarm.unappliedBlock, alarm.unappliedTick = storeHead, tickCount
	case tickCount-alarm.unappliedTick >= maxStoreLeadTicks:
		alarm.unappliedTick = tickCount
		id := alarm.unappliedBlock
		c.checkUnappliedBlock(id, func(committed uint64) error {
			const format = "the graph holds own block %s, beyond the committed sequence %d"
			c.RaiseAlarm(fmt.Sprintf(format, id, committed) + heldGraphHint)
			return nil
		})
	}
	return storeHead, nil
}

// checkUnappliedBlock calls onUncommitted if the quorum's log lacks id too. A lagging node or a deposed leader
// cannot tell that from its own.
func (c *Confirmer) checkUnappliedBlock(id block.ID, onUncommitted func(headSequence uint64) error) {
	round := c.exchange.round
	c.options.Host.AwaitBarrier(func() error {
		if headSequence := c.options.Chain.Head().Sequence; round == c.exchange.round && id.Sequence > headSequence {
			return onUncommitted(headSequence)
		}
		return nil
	})
}
