package quorum

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// recoveryPhase only rises.
type recoveryPhase int32

const (
	// phaseStarting lasts until the node holds its siblings' documents, which precede their blocks.
	phaseStarting recoveryPhase = iota
	phaseHasDocuments
	// phaseHasOwnBlocks is that of a node that is low on space, and holds the own blocks that its siblings held.
	phaseHasOwnBlocks
	phaseRecovered
)

// overridePhase follows an operator's call of OverrideRecovery.
type overridePhase int32

const (
	// overrideEnded lasts from when the node has reached a frontier that a sibling reported after the override.
	overrideEnded overridePhase = iota
	// overrideSuspended lasts while a recovered sibling is linked.
	overrideSuspended
	// overrideActive lifts both barriers.
	overrideActive
)

// recovery tracks what a starting node must hold before it serves reads. It
// cannot tell whether its disk was rolled back, so it goes by its siblings.
type recovery struct {
	phase   atomic.Int32 // a recoveryPhase
	targets []*siblingTarget
	// relayedTargets each stand for both siblings.
	relayedTargets []*siblingTarget
	waitingFor     string
	// isSufficient has the siblings whose frontier is accepted in place of both.
	isSufficient [network.NodeCount]bool
	// resumable has the siblings that suffice after ResumeRecovery.
	resumable [network.NodeCount]bool

	override     atomic.Int32 // an overridePhase
	overriddenAt time.Time
}

func (r *recovery) hasReached(phase recoveryPhase) bool {
	return recoveryPhase(r.phase.Load()) >= phase
}

func (r *recovery) advanceTo(phase recoveryPhase) { r.phase.Store(max(r.phase.Load(), int32(phase))) }

func (r *recovery) getOverride() overridePhase { return overridePhase(r.override.Load()) }

func (r *recovery) isAlone() bool { return r.getOverride() == overrideActive }

// Memory is what a replica leaves to the next one of its process, which opens the storage again after an error. The
// zero value is that of a new process.
type Memory struct {
	// frontier is the durable one of the last replica that had recovered.
	frontier     block.Frontier
	isSufficient [network.NodeCount]bool
}

func (r *recovery) initialize(options *Options) {
	for nodeIndex := range network.NodeCount {
		if nodeIndex != options.Self.NodeIndex {
			r.targets = append(r.targets, &siblingTarget{nodeIndex: nodeIndex})
			r.relayedTargets = append(r.relayedTargets, &siblingTarget{nodeIndex: nodeIndex, needsThird: true})
		}
	}
	// A store discards the end of its log if it cannot repair it, and either sibling may lack those blocks.
	if len(skipReached(options.Store.Durable().WithArchiveBudget(), options.Memory.frontier)) == 0 {
		r.resumable = options.Memory.isSufficient
	}
}

// GetMemory returns Options.Memory of the process's next replica. The loop must have stopped.
func (t *Tracker) GetMemory() Memory {
	if t.IsRecovered() {
		return Memory{t.options.Store.Durable().Frontier(), [network.NodeCount]bool{true, true, true}}
	}
	memory := Memory{t.options.Memory.frontier, t.recovery.resumable}
	addSufficient(&memory.isSufficient, t.recovery.isSufficient)
	return memory
}

func addSufficient(destination *[network.NodeCount]bool, source [network.NodeCount]bool) {
	for nodeIndex, isSufficient := range source {
		destination[nodeIndex] = destination[nodeIndex] || isSufficient
	}
}

// IsRecovered reports whether the node durably holds what both siblings held
// when it first reached them. Until then it gives no negative answer.
func (t *Tracker) IsRecovered() bool { return t.recovery.hasReached(phaseRecovered) }

// IsOwnChainRecovered is IsRecovered, except that a node without space for its siblings' other blocks needs only their
// documents and own blocks.
func (t *Tracker) IsOwnChainRecovered() bool { return t.recovery.hasReached(phaseHasOwnBlocks) }

// IsOverridden reports that the operator has overridden the siblings, and none has reported since.
func (t *Tracker) IsOverridden() bool { return t.recovery.getOverride() != overrideEnded }

// DescribeWait names what the node waits for before it gives negative answers, or is empty.
func (t *Tracker) DescribeWait() string {
	return cmp.Or(t.recovery.waitingFor, t.rollbackGuard.waitingFor)
}

// OverrideRecovery ends the wait for siblings, and lets the node answer without one until a recovered sibling links.
// It may then deny blocks that its organization has shown, and show blocks that only its own disk holds.
func (t *Tracker) OverrideRecovery() {
	t.options.Post(func() {
		t.recovery.advanceTo(phaseRecovered)
		t.recovery.override.Store(int32(overrideSuspended))
		t.recovery.overriddenAt = t.options.Loop.Now()
		t.rollbackGuard.isReleased.Store(true)
		t.updateOverride()
	})
}

// RecoverFromOneSibling lets the node recover with the frontier of the sibling at nodeIndex alone, which vouches for it.
func (t *Tracker) RecoverFromOneSibling(nodeIndex int) {
	t.options.Post(func() { t.recovery.isSufficient[nodeIndex] = true })
}

// ResumeRecovery reports that no other process has had the node's index since Options.Memory was taken. Either sibling
// then suffices, if the previous replica had recovered and the store has kept its blocks.
func (t *Tracker) ResumeRecovery() {
	t.options.Post(func() { addSufficient(&t.recovery.isSufficient, t.recovery.resumable) })
}

func (t *Tracker) updateOverride() {
	phase := overrideActive
	if !t.IsOverridden() || t.freshness.siblingReachedAt.After(t.recovery.overriddenAt) {
		phase = overrideEnded
	} else if slices.ContainsFunc(t.links.siblings, func(sibling *Link) bool { return sibling.State.IsRecovered }) {
		phase = overrideSuspended
	}
	t.recovery.override.Store(int32(phase))
}

func (t *Tracker) updateRecovery() {
	state := &t.recovery
	state.waitingFor = ""
	t.updateRelayedTargets()
	if t.IsRecovered() {
		return
	}
	for _, target := range state.targets {
		t.updateTarget(target)
	}
	if state.hasSufficientFrontier() || state.targets[0].hasFrontier && state.targets[1].hasFrontier {
		state.advanceTo(phaseHasDocuments)
	}
	if state.hasReached(phaseHasDocuments) && t.options.IsLowOnSpace() && t.holdsSiblingsOwnBlocks() {
		state.advanceTo(phaseHasOwnBlocks)
	}
	if state.waitingFor = t.describeRecoveryWait(); state.waitingFor == "" {
		state.advanceTo(phaseRecovered)
		t.options.Logger.Info("the graph is recovered")
	}
}

func (t *Tracker) holdsSiblingsOwnBlocks() bool {
	view := t.options.Store.Durable().WithArchiveBudget()
	isMissingOwnBlock := func(head block.ID) bool { return head.Creator == t.options.Self.Member && !isReached(view, head) }
	return len(t.options.Store.Damage()) == 0 &&
		!slices.ContainsFunc(t.recovery.targets, func(target *siblingTarget) bool {
			return slices.ContainsFunc(target.missing, isMissingOwnBlock)
		})
}

func (r *recovery) hasSufficientFrontier() bool {
	return slices.ContainsFunc(r.targets, func(target *siblingTarget) bool {
		return target.hasFrontier && r.isSufficient[target.nodeIndex]
	}) || slices.ContainsFunc(r.relayedTargets, func(target *siblingTarget) bool { return target.isReached.Load() })
}

func (t *Tracker) describeRecoveryWait() string {
	for _, target := range t.recovery.targets {
		if !target.isReached.Load() && (target.hasFrontier || !t.recovery.hasSufficientFrontier()) {
			return target.describeWait(t.options.Store.Durable())
		}
	}
	if count := len(t.options.Store.Damage()); count > 0 {
		return fmt.Sprintf("the repair of %d damaged segments", count)
	}
	return ""
}

// checkRecovered returns ErrStale until the node has recovered its documents and, with needsBlocks, its blocks. It
// also does while the configuration keeps the node from the other members' roster.
func (t *Tracker) checkRecovered(needsBlocks bool) error {
	if !t.recovery.hasReached(phaseHasDocuments) ||
		needsBlocks && (!t.IsRecovered() || !t.rollbackGuard.isReleased.Load()) {
		return fmt.Errorf("%w: it is recovering", ErrStale)
	}
	if err := t.options.Registry.CheckPin(); err != nil {
		return fmt.Errorf("%w: %w", ErrStale, err)
	}
	return nil
}
