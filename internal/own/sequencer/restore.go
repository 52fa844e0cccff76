package sequencer

import (
	"fmt"

	"github.com/salvora/blocklace/block"
)

// Marks keeps Options.IsRestored and Options.Bootstrap across restarts. Each change is durable when its method returns.
type Marks interface {
	MarkRestored() error
	// SuspendRestore replaces the other marks, and IsRestoreSuspended reports that until ClearMarks.
	SuspendRestore() error
	IsRestoreSuspended() bool
	ClearMarks() error
}

// getUnverifiedHead returns the graph's last own block, if the disk could be from before a
// restore. A restored disk is the operator's choice, and a barred member's graph can hold blocks of a stolen key.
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
	c.withdrawByItself()
	return c.recordRestore()
}

// withdrawByItself ends the confirmation of all three nodes without a restart.
func (c *confirmer) withdrawByItself() {
	// The ID must be new to the siblings, since one that is still confirmed would confirm the chain again.
	const roundShift = 32
	c.withdraw(c.processID ^ (c.round+1)<<roundShift)
	c.isOverridden = false
}

func (c *confirmer) overrideSiblings() { c.areSiblingsOverridden = !c.isConfirmed }

// beginRestore treats a running node as restored, and makes it found a new cluster with its siblings.
func (c *confirmer) beginRestore() error {
	c.withdrawByItself()
	if err := c.recordRestore(); err != nil {
		return err
	}
	defer c.querySiblings()
	return c.node.RequestNewCluster()
}

// Survivor describes the node from which an organization continues after the loss of the other two.
type Survivor struct {
	// Sequence is an own block up to which the node has every record. Its log can hold later ones.
	Sequence uint64
	// IsComplete reports that the node was paired, and so has every acknowledged record.
	IsComplete bool
}

// RecoverFromSurvivor continues the organization from this node's disk, in a new cluster and as after a restore. It
// fails with cluster.ErrNoSoleSurvivor unless both siblings are linked and have lost their data.
func (s *Sequencer) RecoverFromSurvivor(done func(Survivor, error)) {
	request := s.operations.admit(0, func(err error) { done(Survivor{}, err) })
	if request == nil {
		return
	}
	s.postOperation(request, func() error { return nil }, func() error {
		isComplete, err := s.node.CheckSoleSurvivor()
		if err != nil {
			request.fail(err)
			return nil
		}
		survivor := Survivor{s.chain.Head().Sequence, isComplete}
		s.confirmer.logger.Warn("the operator continues the organization from this node alone", "sequence", survivor.Sequence)
		if err := s.confirmer.beginRestore(); err != nil {
			return err
		}
		if request.finish() {
			done(survivor, nil)
		}
		return nil
	})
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
