package sequencer

import (
	"errors"
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// truncationDelay lets the response leave before the node closes its API, and the command reach the siblings.
const truncationDelay = time.Second

// recoveryHost is the Sequencer as its recovery.Confirmer sees it.
type recoveryHost struct {
	*Sequencer
	node clusterNode
}

func (h recoveryHost) AwaitBarrier(run func() error) {
	internal := h.operations.addInternal()
	h.node.AwaitBarrier(internal, func() error {
		if !internal.finish() {
			return nil
		}
		return run()
	})
}

func (h recoveryHost) Propose(items [][]byte, onCommitted func() error, onFailed func()) (cancel func()) {
	internal := h.operations.add(0, func(error) { onFailed() })
	pending := h.proposer.propose(internal, ownchain.Proposal{Items: items}, func([]ownchain.Outcome) error {
		if !internal.finish() {
			return nil
		}
		return onCommitted()
	})
	pending.isAdoption = true
	return func() { internal.finish() }
}

func (h recoveryHost) RepairDamage(err error) error { return h.repairer.repairDamage(err) }

func (h recoveryHost) IsLowOnSpace(nodeIndex int) bool { return h.space.isLow[nodeIndex] }

func (h recoveryHost) HandleConfirmation() { h.publisher.schedule() }

func (h recoveryHost) HandleAlarm() { h.failOperations() }

// getUnverifiedHead returns the graph's last own block, if the disk could be from before a restore. A restored disk is
// the operator's choice, and a barred member's graph can hold blocks of a stolen key.
func (o *Options) getUnverifiedHead() block.ID {
	if o.IsRestored || o.Graph.IsBarred(o.Self.Member) {
		return block.ID{}
	}
	return o.Store.Committed().Head(o.Self.Member)
}

// ErrBackupIsLater reports a survivor from which the organization would lose more than from the continuous backup.
var ErrBackupIsLater = errors.New("the continuous backup has entries that this node lacks; " +
	"stop all three nodes, empty their data directories, and run lace restore --from-archive on each")

// Survivor describes the node from which an organization continues after the loss of the other two.
type Survivor struct {
	// Sequence is an own block up to which the node has every record. Its log can hold later ones.
	Sequence uint64
	// IsComplete reports that the node was paired, and so has every acknowledged record.
	IsComplete bool
}

// RecoverFromSurvivor continues the organization from this node's disk, in a new cluster and as after a restore. It
// fails with cluster.ErrNoSoleSurvivor unless both siblings are linked and have lost their data. If a restored log
// contradicts the published chain, it drops that part instead, and the Sequencer stops with cluster.ErrTruncating.
// backupIndex is that of the last entry in the continuous backup, or 0. A shorter log gives ErrBackupIsLater.
func (s *Sequencer) RecoverFromSurvivor(backupIndex uint64, done func(Survivor, error)) {
	request := s.operations.admit(0, func(err error) { done(Survivor{}, err) })
	if request == nil {
		return
	}
	s.postOperation(request, func() error { return nil }, func() error {
		if sequence, err := s.confirmer.FindContradiction(); err != nil {
			request.fail(fmt.Errorf("%w: compare the log with the graph: %w", ErrUnavailable, err))
			return nil
		} else if sequence > 0 {
			return s.dropEntriesFrom(sequence, request, done)
		}
		isComplete, err := s.node.CheckSoleSurvivor()
		if err == nil && s.chain.Log().Last().Index < backupIndex {
			err = ErrBackupIsLater
		}
		if err != nil {
			request.fail(err)
			return nil
		}
		survivor := Survivor{s.chain.Head().Sequence, isComplete}
		s.logger.Warn("the operator continues the organization from this node alone", "sequence", survivor.Sequence)
		if err := s.confirmer.BeginRestore(); err != nil {
			return err
		}
		if request.finish() {
			done(survivor, nil)
		}
		return nil
	})
}

func (s *Sequencer) dropEntriesFrom(sequence uint64, request *operation, done func(Survivor, error)) error {
	index, keptSequence, err := s.chain.FindEntry(sequence)
	if err != nil || !request.finish() {
		return err
	}
	s.logger.Warn("the operator drops the end of the log, which contradicts the graph", "kept_sequence", keptSequence)
	done(Survivor{Sequence: keptSequence}, nil)
	s.executor.Schedule(truncationDelay, func() error { return s.node.Truncate(index) })
	return nil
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

// OverrideSiblings ends the wait for an unreachable sibling's answer or release. If this
// node's disk was wiped or rolled back, acknowledged appends that only the
// missing sibling still holds are lost, and their sequences can be signed again.
func (s *Sequencer) OverrideSiblings() {
	s.executor.Post(func() error {
		s.confirmer.OverrideSiblings()
		return s.node.OverrideSiblings()
	})
}

// OverridePeers lets the chain continue without the report of half of the
// peers, unless it is known to be restored. If two nodes were rolled back and a peer holds a later own block, the
// next append forks the chain and the organization is convicted.
func (s *Sequencer) OverridePeers() {
	s.executor.Post(func() error {
		s.confirmer.OverridePeers()
		return nil
	})
}

// ExcludePeers lets the chain continue without the reports of members, also after a restore. If one of them holds
// a later own block, the next append forks the chain and the organization is convicted.
func (s *Sequencer) ExcludePeers(members []block.MemberID) {
	s.executor.Post(func() error {
		s.confirmer.ExcludePeers(members)
		return nil
	})
}
