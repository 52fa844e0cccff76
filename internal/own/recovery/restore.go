package recovery

import (
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// Marks keeps Options.IsRestored and Options.IsBootstrap across restarts. Each change is durable when its method returns.
type Marks interface {
	MarkRestored() error
	// SuspendRestore replaces the other marks, and IsRestoreSuspended reports that until ClearMarks.
	SuspendRestore() error
	IsRestoreSuspended() bool
	ClearMarks() error
}

// markState mirrors Marks. The first two outlast the confirmation until the log is recovered.
type markState struct {
	isRestored, isBootstrap bool
	// isSuspended is set from the confirmation of a barred member's restore until that of an unbarred one.
	isSuspended bool
}

func (c *Confirmer) getUnconfirmedState() State {
	if c.marks.isRestored {
		return Restoring
	}
	return Unconfirmed
}

// IsRestored reports whether the data directory has the mark of a restore.
func (c *Confirmer) IsRestored() bool { return c.marks.isRestored }

// HandleSiblingState inherits a restore, because an empty node can copy a restored sibling's log and then lead.
func (c *Confirmer) HandleSiblingState(state clusterwire.ChainState) error {
	if !state.IsRestored {
		return nil
	}
	return c.recordRestore()
}

// recordRestore takes an unconfirmed node to the state Restoring, durably. After the adoption, the log equals the graph,
// so a later process could not detect the restore again.
func (c *Confirmer) recordRestore() error {
	if !c.marks.isRestored {
		if err := c.options.Marks.MarkRestored(); err != nil {
			return fmt.Errorf("mark the data directory as restored: %w", err)
		}
	}
	c.marks.isRestored, c.state = true, Restoring
	return nil
}

// BeginRestore treats the running node as restored, and makes it found a new cluster with its siblings.
func (c *Confirmer) BeginRestore() error {
	c.withdrawEverywhere()
	if err := c.recordRestore(); err != nil {
		return err
	}
	defer c.querySiblings()
	return c.options.Node.RequestNewCluster()
}

// detectRestore begins a restore if the quorum's log has lost the published block, as after unmarked volume snapshots.
func (c *Confirmer) detectRestore(published block.ID) {
	c.checkUnappliedBlock(published, func(uint64) error {
		if c.marks.isRestored {
			return nil
		}
		return c.BeginRestore()
	})
}

// finishRestore ends a restore or a bootstrap once the chain is confirmed.
func (c *Confirmer) finishRestore() error {
	if c.state != Confirmed || !c.options.Node.IsRecovered() || !c.marks.isRestored && !c.marks.isBootstrap {
		return nil
	}
	clearMarks := c.options.Marks.ClearMarks
	if c.marks.isSuspended {
		clearMarks = c.options.Marks.SuspendRestore
	}
	if err := clearMarks(); err != nil {
		return fmt.Errorf("clear the marks of the data directory: %w", err)
	}
	c.marks.isRestored, c.marks.isBootstrap = false, false
	return nil
}

// resumeRestore waits for the peers once the member is no longer barred. Its restore has ended without their reports,
// which sufficed only for reads and erasures.
func (c *Confirmer) resumeRestore() error {
	if !c.marks.isSuspended || c.IsBarred() || c.state == Restoring {
		return nil
	}
	c.withdrawEverywhere()
	return c.recordRestore()
}
