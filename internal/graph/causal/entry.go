package causal

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const entryOverheadBytes = 512

// Entry is a range whose signature is verified with Credential's key.
type Entry struct {
	Range      *block.HashedRange
	Credential block.Credential
	ArrivedAt  time.Time
	// VerifiedAt starts the measured wait for predecessors.
	VerifiedAt latency.Instant
	// Cost is what the creator's account pays when the range commits.
	Cost int64

	ownsBodies bool // Range.Bodies no longer aliases a received frame
	// targets lists the pointers that are not known to be in the store, once areTargetsListed is set. The first
	// groupedTargetCount of them point into the entry's group.
	targets            []block.ID
	areTargetsListed   bool
	groupedTargetCount int
}

func (e *Entry) countBytes() int {
	return entryOverheadBytes + len(e.Range.Bodies) + len(e.Range.Hashes)*len(block.Hash{})
}

func (e *Entry) containsBlock(id block.ID) bool {
	hash, _ := e.Range.HashAt(id.Sequence)
	return hash == id.Hash
}

// findNextTarget returns a pointer that is not yet known to lead into the store or into the entry's group.
func (e *Entry) findNextTarget(view blockstore.View) (target block.ID, hasTarget bool) {
	if !e.areTargetsListed {
		e.targets, e.areTargetsListed = listUnstoredTargets(&e.Range.Range, view), true
	}
	if e.groupedTargetCount == len(e.targets) {
		return block.ID{}, false
	}
	return e.targets[e.groupedTargetCount], true
}

// markTargetStored removes the result of findNextTarget for good, since a second lookup could cost a disk read.
func (e *Entry) markTargetStored() {
	e.targets[e.groupedTargetCount] = e.targets[0]
	e.targets = e.targets[1:]
}

// markTargetGrouped skips the result of findNextTarget for as long as the entry's group lasts.
func (e *Entry) markTargetGrouped() { e.groupedTargetCount++ }

// listUnstoredTargets returns the pointers of source, from the first that view lacks.
func listUnstoredTargets(source *block.Range, view blockstore.View) (targets []block.ID) {
	skipCount, areAllStored := view.WithArchiveBudget().CountHeldPointers(source, 0)
	if areAllStored {
		return nil
	}
	for _, pointer := range source.Pointers() {
		if skipCount > 0 {
			skipCount--
		} else {
			targets = append(targets, pointer.ID)
		}
	}
	return targets
}
