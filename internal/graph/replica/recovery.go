package replica

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// recovery tracks what a starting node must hold before it serves reads. It
// cannot tell whether its disk was rolled back, so it goes by its siblings.
type recovery struct {
	isComplete atomic.Bool
	// hasDocuments is set once the node holds the siblings' documents, which precede their blocks.
	hasDocuments atomic.Bool
	// hasOwnBlocks is set once a node that is low on space holds the own blocks that its siblings held.
	hasOwnBlocks atomic.Bool
	targets      []*siblingTarget
	// relayedTargets each stand for both siblings.
	relayedTargets []*siblingTarget
	waitingFor     string
	// isSufficient has the siblings whose frontier is accepted in place of both.
	isSufficient [network.NodeCount]bool
	// resumable has the siblings that suffice after ResumeRecovery.
	resumable [network.NodeCount]bool

	// overriddenAt is zero unless the operator has overridden the siblings, and none has reported since.
	overriddenAt time.Time
	// isAlone lifts both barriers. It is set while the override lasts and no recovered sibling is linked.
	isAlone atomic.Bool
}

// Memory is what a replica leaves to the next one of its process, which opens the storage again after an error. The
// zero value is that of a new process.
type Memory struct {
	// frontier is the durable one of the last replica that had recovered.
	frontier     block.Frontier
	isSufficient [network.NodeCount]bool
}

func newRecovery(options *Options) *recovery {
	created := &recovery{}
	for nodeIndex := range network.NodeCount {
		if nodeIndex != options.Self.NodeIndex {
			created.targets = append(created.targets, &siblingTarget{nodeIndex: nodeIndex})
			created.relayedTargets = append(created.relayedTargets, &siblingTarget{nodeIndex: nodeIndex, needsThird: true})
		}
	}
	// A store discards the end of its log if it cannot repair it, and either sibling may lack those blocks.
	if len(skipReached(options.Store.Durable().WithArchiveBudget(), options.Memory.frontier)) == 0 {
		created.resumable = options.Memory.isSufficient
	}
	return created
}

// GetMemory returns Options.Memory of the process's next replica. The loop must have stopped.
func (r *Replica) GetMemory() Memory {
	if r.IsRecovered() {
		return Memory{r.options.Store.Durable().Frontier(), [network.NodeCount]bool{true, true, true}}
	}
	memory := Memory{r.options.Memory.frontier, r.recovery.resumable}
	addSufficient(&memory.isSufficient, r.recovery.isSufficient)
	return memory
}

func addSufficient(destination *[network.NodeCount]bool, source [network.NodeCount]bool) {
	for nodeIndex, isSufficient := range source {
		destination[nodeIndex] = destination[nodeIndex] || isSufficient
	}
}

// IsRecovered reports whether the node durably holds what both siblings held
// when it first reached them. Until then it gives no negative answer.
func (r *Replica) IsRecovered() bool { return r.recovery.isComplete.Load() }

// IsOwnChainRecovered is IsRecovered, except that a node without space for its siblings' other blocks needs only their
// documents and own blocks.
func (r *Replica) IsOwnChainRecovered() bool {
	return r.IsRecovered() || r.recovery.hasOwnBlocks.Load()
}

// OverrideRecovery ends the wait for siblings, and lets the node answer without one until a recovered sibling links.
// It may then deny blocks that its organization has shown, and show blocks that only its own disk holds.
func (r *Replica) OverrideRecovery() {
	r.post(func() {
		r.recovery.hasDocuments.Store(true)
		r.recovery.isComplete.Store(true)
		r.recovery.overriddenAt = r.options.Loop.Now()
		r.rollbackGuard.isReleased.Store(true)
		r.updateOverride()
	})
}

// RecoverFromOneSibling lets the node recover with the frontier of the sibling at nodeIndex alone, which vouches for it.
func (r *Replica) RecoverFromOneSibling(nodeIndex int) {
	r.post(func() { r.recovery.isSufficient[nodeIndex] = true })
}

// ResumeRecovery reports that no other process has had the node's index since Options.Memory was taken. Either sibling
// then suffices, if the previous replica had recovered and the store has kept its blocks.
func (r *Replica) ResumeRecovery() {
	r.post(func() { addSufficient(&r.recovery.isSufficient, r.recovery.resumable) })
}

func (r *Replica) updateOverride() {
	state := r.recovery
	if r.freshness.siblingReachedAt.After(state.overriddenAt) {
		state.overriddenAt = time.Time{}
	}
	isRecoveredSibling := func(open *connection) bool { return open.neighbor.IsSibling() && open.source.State.IsRecovered }
	state.isAlone.Store(!state.overriddenAt.IsZero() && !slices.ContainsFunc(r.links.open, isRecoveredSibling))
}

func (r *Replica) updateRecovery() {
	state := r.recovery
	state.waitingFor = ""
	r.updateRelayedTargets()
	if r.IsRecovered() {
		return
	}
	for _, target := range state.targets {
		r.updateTarget(target)
	}
	if state.hasSufficientFrontier() || state.targets[0].hasFrontier && state.targets[1].hasFrontier {
		state.hasDocuments.Store(true)
	}
	if state.hasDocuments.Load() && r.isLowOnSpace() && r.holdsSiblingsOwnBlocks() {
		state.hasOwnBlocks.Store(true)
	}
	if state.waitingFor = r.describeRecoveryWait(); state.waitingFor == "" {
		state.isComplete.Store(true)
		r.options.Logger.Info("the graph is recovered")
	}
}

func (r *Replica) holdsSiblingsOwnBlocks() bool {
	view := r.options.Store.Durable().WithArchiveBudget()
	isMissingOwnBlock := func(head block.ID) bool { return head.Creator == r.options.Self.Member && !isReached(view, head) }
	return len(r.options.Store.Damage()) == 0 &&
		!slices.ContainsFunc(r.recovery.targets, func(target *siblingTarget) bool {
			return slices.ContainsFunc(target.missing, isMissingOwnBlock)
		})
}

func (r *recovery) hasSufficientFrontier() bool {
	return slices.ContainsFunc(r.targets, func(target *siblingTarget) bool {
		return target.hasFrontier && r.isSufficient[target.nodeIndex]
	}) || slices.ContainsFunc(r.relayedTargets, func(target *siblingTarget) bool { return target.isReached.Load() })
}

func (r *Replica) describeRecoveryWait() string {
	for _, target := range r.recovery.targets {
		if !target.isReached.Load() && (target.hasFrontier || !r.recovery.hasSufficientFrontier()) {
			return target.describeWait(r.options.Store.Durable())
		}
	}
	if count := len(r.options.Store.Damage()); count > 0 {
		return fmt.Sprintf("the repair of %d damaged segments", count)
	}
	return ""
}

// checkRecovered returns ErrStale until the node has recovered its documents and, with needsBlocks, its blocks. It
// also does while the configuration keeps the node from the other members' roster.
func (r *Replica) checkRecovered(needsBlocks bool) error {
	if !r.recovery.hasDocuments.Load() || needsBlocks && (!r.IsRecovered() || !r.rollbackGuard.isReleased.Load()) {
		return fmt.Errorf("%w: it is recovering", ErrStale)
	}
	if err := r.registry.CheckPin(); err != nil {
		return fmt.Errorf("%w: %w", ErrStale, err)
	}
	return nil
}
