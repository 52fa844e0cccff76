package sequencer

import (
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
)

// Marks keeps Options.IsRestored and Options.Bootstrap across restarts. Each change is durable when its method returns.
type Marks interface {
	MarkRestored() error
	// SuspendRestore replaces the other marks, and IsRestoreSuspended reports that until ClearMarks.
	SuspendRestore() error
	IsRestoreSuspended() bool
	ClearMarks() error
}

// getUnverifiedHead returns the graph's last own block, if the disk could be from a history that its siblings have
// discarded. A restored disk is the operator's choice, and a barred member's graph can hold blocks of a stolen key.
func (o *Options) getUnverifiedHead() block.ID {
	if o.IsRestored || o.Graph.IsBarred(o.Self.Member) {
		return block.ID{}
	}
	return o.Store.Committed().Head(o.Self.Member)
}

// recordRestore makes a restore durable before the node acts on it. After the adoption, the log equals the graph, so
// a later process could not detect the restore again.
func (c *confirmer) recordRestore() error {
	if c.isRestored {
		return nil
	}
	if err := c.marks.MarkRestored(); err != nil {
		return fmt.Errorf("mark the data directory as restored: %w", err)
	}
	c.isRestored = true
	return nil
}

// finishRestore ends a restore or a bootstrap once the chain is confirmed.
func (c *confirmer) finishRestore() error {
	if !c.isConfirmed || !c.node.IsRecovered() || !c.isRestored && !c.isBootstrap {
		return nil
	}
	clearMarks := c.marks.ClearMarks
	if c.isRestoreSuspended {
		clearMarks = c.marks.SuspendRestore
	}
	if err := clearMarks(); err != nil {
		return fmt.Errorf("clear the marks of the data directory: %w", err)
	}
	c.isRestored, c.isBootstrap = false, false
	return nil
}

// resumeRestore waits for the peers once the member is no longer barred. Its restore has ended without their reports,
// which sufficed only for reads and erasures.
func (c *confirmer) resumeRestore() error {
	if !c.isRestoreSuspended || c.isBarred() || c.isRestored && !c.isConfirmed {
		return nil
	}
	// The ID must be new to the siblings, since one that is still barred would confirm the chain again.
	const roundShift = 32
	c.withdraw(c.processID ^ (c.round+1)<<roundShift)
	c.isOverridden = false
	return c.recordRestore()
}

func (c *confirmer) overrideSiblings() { c.areSiblingsOverridden = !c.isConfirmed }

// separateHistory takes the leader's next step toward a history that all three logs share with no disk from before a
// restore or a bootstrap. It reports whether they have one, or need none.
func (c *confirmer) separateHistory() (isSeparate bool, _ error) {
	isNewChain := c.chain.Head().Sequence == 0 && (c.isBootstrap || c.previousHistory == 0)
	if !c.isRestored && !isNewChain {
		return true, nil
	}
	isHistoryNew := c.isHistoryNew()
	if isHistoryNew {
		c.drawnHistory = c.node.History() // The sibling that drew it may stop before the confirmation.
	}
	if nodeIndex := c.node.FindNodeWithoutTerm(); nodeIndex != cluster.NoNode && !c.areSiblingsOverridden {
		c.waitingFor = fmt.Sprintf("node %d to store the log, because a restore or a bootstrap needs all three", nodeIndex)
		return false, nil
	}
	if isHistoryNew {
		return true, nil
	}
	if err := c.node.BeginHistory(); err != nil {
		return false, err
	}
	c.drawnHistory = c.node.History()
	c.querySiblings()
	return false, nil
}

// isHistoryNew reports whether a leader of this restore or bootstrap has drawn the current history. Any other can have
// come with the term of a disk from before it.
func (c *confirmer) isHistoryNew() bool {
	history := c.node.History()
	isDrawn := history == c.drawnHistory
	for _, nodeIndex := range c.node.SiblingIndexes() {
		isDrawn = isDrawn || history == c.reports.getSiblingQuery(nodeIndex).DrawnHistory
	}
	return isDrawn && history > c.previousHistory
}

// GetAdoptedSequence returns a sequence that no adopted block exceeds. Such a block has no record and no idempotency
// key, so only a graph that has reached this sequence knows its tags.
func (s *Sequencer) GetAdoptedSequence(done func(sequence uint64, err error)) {
	s.startOperation(0, func(err error) { done(0, err) }, func(request *operation) error {
		if err := s.checkReady(); err != nil {
			request.fail(err)
			return nil
		}
		s.node.AwaitBarrier(request, func() error {
			if request.finish() {
				done(s.adoptedSequence, nil)
			}
			return nil
		})
		return nil
	})
}
