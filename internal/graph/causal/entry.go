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

	renewedAt  time.Time
	ownsBodies bool // Range has its own copies of Bodies and Hashes
	// targets lists the pointers that are not known to be in the store, once areTargetsListed is set. The first
	// groupedTargetCount of them point into the entry's group.
	targets            []block.ID
	areTargetsListed   bool
	groupedTargetCount int
}

// IsBefore reports whether the entry arrived, and was last renewed, before deadline.
func (e *Entry) IsBefore(deadline time.Time) bool {
	return e.ArrivedAt.Before(deadline) && e.renewedAt.Before(deadline)
}

func (e *Entry) countBytes() int {
	return entryOverheadBytes + len(e.Range.Bodies) + len(e.Range.Hashes)*len(block.Hash{})
}

func (e *Entry) containsBlock(id block.ID) bool {
	hash, _ := e.Range.HashAt(id.Sequence)
	return hash == id.Hash
}

// findNextTarget returns a pointer that is not yet known to lead into the store or into the entry's group.
func (e *Entry) findNextTarget() (target block.ID, hasTarget bool) {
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

// listTargets sets the targets of the entries that were added since the last drain. It looks up the pointers of all of
// them together, so that the cache misses overlap.
func (g *Gate) listTargets() {
	var ids [blockstore.MaxMatchCount]block.ID
	var owners [blockstore.MaxMatchCount]*Entry
	count := 0
	lookUpBatch := func() {
		isMatched := g.view.MatchRecentBlocks(ids[:count])
		for index, owner := range owners[:count] {
			if !isMatched[index] {
				owner.targets = append(owner.targets, ids[index])
			}
		}
		count = 0
	}
	for _, entry := range g.unlisted {
		entry.targets, entry.areTargetsListed = nil, true
		for _, pointer := range entry.Range.Pointers() {
			ids[count], owners[count] = pointer.ID, entry
			if count++; count == len(ids) {
				lookUpBatch()
			}
		}
	}
	if count > 0 {
		lookUpBatch()
	}
	clear(g.unlisted)
	g.unlisted = g.unlisted[:0]
}
