package causal

import (
	"errors"
	"slices"

	"github.com/salvora/blocklace/block"
)

// group is a set of entries that all depend on each other, so that they can only commit together. Blocks cannot form
// a cycle, but ranges can once they are merged. Each entry depends on its predecessor, so a group consists of prefixes
// of queues, and a queue is part of at most one group.
//
// Drain finds the groups with a path-based search for strongly connected components. A group keeps its progress
// between drains, so the total work is linear in the entries and their pointers, plus one visit per queue and drain.
type group struct {
	// queues each contribute their first queue.groupedCount entries.
	queues []*queue
	// unchecked are the entries that may still point to a block outside the group and the store.
	unchecked    []*Entry
	encodedBytes int
	// pathDrain is the last Gate.drainCount at which the search reached the group. The group stays on the search's
	// path until it commits or is blocked.
	pathDrain uint64
	// blockedDrain is the last Gate.drainCount at which the group could not close. missing is the block that it
	// lacked then, directly or through another group. Its Sequence is 0 if the cause was an oversized or deferred group.
	blockedDrain uint64
	missing      block.ID

	// These back queues and unchecked in a group of one entry, as most are.
	queueBuffer     [1]*queue
	uncheckedBuffer [1]*Entry
}

// maxDrainBytes bounds the pending bytes that one drain commits, apart from its last group.
const maxDrainBytes = 4 << 20

// ErrDeferred is returned by the commit function of Drain to keep a group and its dependents pending.
var ErrDeferred = errors.New("the group cannot be stored yet")

// Drain passes the groups that close to commit, which must append each to the store and must not retain the slice.
// Each creator's entries are in order. See IsDrainIncomplete.
func (g *Gate) Drain(commit func(group []*Entry) error) error {
	g.drainCount, g.drainedBytes = g.drainCount+1, 0
	clear(g.isUnread)
	g.listTargets()
	for _, pending := range g.order {
		for len(pending.entries) > 0 && !g.IsDrainIncomplete() && pending.getGroup().blockedDrain != g.drainCount {
			if err := g.closeGroup(pending.group, commit); err != nil {
				return err
			}
		}
	}
	g.order = slices.DeleteFunc(g.order, func(pending *queue) bool {
		if len(pending.entries) > 0 {
			return false
		}
		*pending = queue{}
		g.freeQueues.Release(pending)
		return true
	})
	g.detachFromFrames()
	return nil
}

// IsDrainIncomplete reports that the last Drain used up its budget, so that another may commit more.
func (g *Gate) IsDrainIncomplete() bool { return g.drainedBytes >= maxDrainBytes }

// CountChecks returns how often the gate has looked for a pointer's target, which measures its work.
func (g *Gate) CountChecks() uint64 { return g.checkCount }

// closeGroup commits root after the groups that it depends on, or marks it as blocked for this drain.
func (g *Gate) closeGroup(root *group, commit func(group []*Entry) error) error {
	root.pathDrain = g.drainCount
	for path := append(make([]*group, 0, 8), root); len(path) > 0 && !g.IsDrainIncomplete(); {
		current := path[len(path)-1]
		switch dependency, isBlocked := g.findDependency(current); {
		case isBlocked:
			g.markBlocked(path, current.missing)
			return nil
		case dependency == nil:
			if err := g.commitGroup(current, commit); errors.Is(err, ErrDeferred) {
				g.markBlocked(path, block.ID{})
				return nil
			} else if err != nil {
				return err
			}
			path = path[:len(path)-1]
		case dependency.pathDrain == g.drainCount:
			start := slices.Index(path, dependency)
			path = append(path[:start], mergeGroups(path[start:]))
		default:
			dependency.pathDrain, path = g.drainCount, append(path, dependency)
		}
	}
	return nil
}

func (g *Gate) markBlocked(path []*group, missing block.ID) {
	for _, blocked := range path {
		blocked.blockedDrain, blocked.missing = g.drainCount, missing
	}
}

// findDependency continues the check of current's pointers. It returns another group that current depends on, or nil
// if current is closed. If it reports isBlocked, it has set current.missing.
func (g *Gate) findDependency(current *group) (dependency *group, isBlocked bool) {
	for len(current.unchecked) > 0 {
		if len(current.queues) > 1 && current.encodedBytes > g.maxGroupBytes {
			current.missing = block.ID{}
			return nil, true
		}
		dependent := current.unchecked[0]
		target, hasTarget := dependent.findNextTarget()
		if !hasTarget {
			current.unchecked = current.unchecked[1:]
			continue
		}
		g.checkCount++
		entry, index := g.findPending(target.Creator, target.Sequence)
		if entry == nil || !entry.containsBlock(target) {
			if !g.isStored(dependent, target, current.missing) {
				current.missing = target
				return nil, true
			}
			dependent.markTargetStored()
			continue
		}
		pending := g.queues[target.Creator]
		if dependency = pending.getGroup(); dependency != current {
			current.missing = dependency.missing
			return dependency, dependency.blockedDrain == g.drainCount
		}
		current.includePrefix(pending, index+1)
		dependent.markTargetGrouped()
	}
	return nil, false
}

// isStored reports whether the store holds target. It does not look up lastMissing again until its chain reaches it.
// A block that cannot be read is as good as missing until it is restored.
func (g *Gate) isStored(dependent *Entry, target, lastMissing block.ID) bool {
	if target == lastMissing && g.Tail(target.Creator).Sequence < target.Sequence {
		return false
	}
	isHeld, err := g.view.WithArchiveBudget().Contains(target)
	if err != nil && g.view.IsBelowFloor(target.Creator, target.Sequence) {
		g.isUnread[target] = true
		g.prefetchTargets(dependent)
	}
	return isHeld && err == nil
}

func (g *Gate) commitGroup(closed *group, commit func(group []*Entry) error) error {
	entries := g.commitBuffer[:0]
	for _, pending := range closed.queues {
		entries = append(entries, pending.entries[:pending.groupedCount]...)
	}
	g.commitBuffer = entries
	defer clear(entries)
	if err := commit(entries); err != nil {
		return err
	}
	for _, pending := range closed.queues {
		for range pending.groupedCount {
			g.drainedBytes += pending.entries[0].countBytes()
			g.updateByteCounts(pending, -pending.entries[0].countBytes())
			pending.cost -= pending.entries[0].Cost
			pending.entries[0], pending.entries = nil, pending.entries[1:]
		}
		if len(pending.entries) == 0 {
			delete(g.queues, pending.creator)
		}
	}
	closed.releaseQueues()
	return nil
}

// getGroup returns the group of the queue's first entry.
func (q *queue) getGroup() *group {
	if q.group == nil {
		q.group, q.groupBuffer = &q.groupBuffer, group{queueBuffer: [1]*queue{q}}
		q.group.queues, q.group.unchecked = q.group.queueBuffer[:], q.group.uncheckedBuffer[:0]
		q.group.includePrefix(q, 1)
	}
	return q.group
}

// getMissing returns the block that the queue's first entry last lacked. Its Sequence is 0 if there is none.
func (q *queue) getMissing() block.ID {
	if q.group == nil {
		return block.ID{}
	}
	return q.group.missing
}

// includePrefix extends the group to the first entryCount entries of one of its queues.
func (c *group) includePrefix(pending *queue, entryCount int) {
	for ; pending.groupedCount < entryCount; pending.groupedCount++ {
		entry := pending.entries[pending.groupedCount]
		entry.groupedTargetCount = 0
		c.unchecked = append(c.unchecked, entry)
		c.encodedBytes += entry.Range.EncodedSize()
	}
}

func (c *group) releaseQueues() {
	for _, pending := range c.queues {
		pending.group, pending.groupedCount = nil, 0
	}
}

// mergeGroups moves the groups of a cycle into the largest of them, and returns that.
func mergeGroups(cycle []*group) *group {
	merged := slices.MaxFunc(cycle, func(a, b *group) int { return a.encodedBytes - b.encodedBytes })
	for _, other := range cycle {
		if other == merged {
			continue
		}
		for _, pending := range other.queues {
			pending.group = merged
		}
		merged.queues = append(merged.queues, other.queues...)
		merged.unchecked = append(merged.unchecked, other.unchecked...)
		merged.encodedBytes += other.encodedBytes
	}
	return merged
}
