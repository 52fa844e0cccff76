// Package causal is the gate between verified ranges and the store. A range
// waits in a bounded pending set until every block it points to is held, and
// then leaves in a causally closed group.
package causal

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/freelist"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// Quotas of the pending set. It is a cache: what does not fit is fetched again.
const (
	MaxPendingBytesPerCreator = 2 << 20
	// MaxPendingBytes is shared by all links, since honest neighbors forward ranges that never close too.
	MaxPendingBytes = 32 << 20
)

// Relation says how a range relates to its creator's committed and pending blocks.
type Relation int

// The relations.
const (
	// Extends: the range continues the chain, possibly after an overlap.
	Extends Relation = iota
	// Duplicate: every block of the range is committed or pending.
	Duplicate
	// Gap: blocks are missing between the chain and the range.
	Gap
	// Conflict: the range attests another hash at a sequence of the chain.
	Conflict
)

// queue holds one creator's pending ranges, which continue its committed chain.
type queue struct {
	creator block.MemberID
	entries []*Entry
	bytes   int
	cost    int64
	// group, unless nil, holds the first groupedCount entries.
	group        *group
	groupedCount int
	// hasArchiveBacklog means that the entries needed maxPrefetchCount reads of the archive when they last waited for it.
	hasArchiveBacklog bool
	// entryBuffer backs entries while there is one, as there mostly is.
	entryBuffer [1]*Entry
	// groupBuffer backs a group that starts in this queue. Its other queues leave it together with this one.
	groupBuffer group
}

// Gate holds the pending set. It is not safe for concurrent use.
type Gate struct {
	view          blockstore.View
	maxGroupBytes int
	queues        map[block.MemberID]*queue
	order         []*queue // the values of queues, oldest first
	pendingBytes  int
	evicted       []block.MemberID
	drainCount    uint64
	drainedBytes  int // by the last Drain
	checkCount    uint64
	commitBuffer  []*Entry
	// unlisted has the entries whose areTargetsListed is not set.
	unlisted   []*Entry
	freeQueues freelist.List[queue]
	// isUnread has the archived blocks that the last Drain could not read.
	isUnread map[block.ID]bool
}

// NewGate returns an empty gate in front of the committed view of a store.
func NewGate(view blockstore.View, maxGroupBytes int) *Gate {
	return &Gate{
		view:          view,
		maxGroupBytes: maxGroupBytes,
		queues:        map[block.MemberID]*queue{},
		isUnread:      map[block.ID]bool{},
	}
}

// PendingBytes returns the memory that the pending set accounts for.
func (g *Gate) PendingBytes() int { return g.pendingBytes }

// Tail returns the creator's last block, committed or pending.
func (g *Gate) Tail(creator block.MemberID) block.ID {
	if pending := g.queues[creator]; pending != nil {
		return pending.entries[len(pending.entries)-1].Range.LastID()
	}
	return g.view.Head(creator)
}

// Classify relates signed to its creator's chain. sequence is the highest at
// which both have a hash, unless the relation is Gap.
func (g *Gate) Classify(signed *block.HashedRange) (relation Relation, sequence uint64, err error) {
	tail := g.Tail(signed.Creator)
	if signed.First-1 > tail.Sequence {
		return Gap, 0, nil
	}
	// Equal hashes at one sequence imply equal chains before it.
	sequence, held := min(signed.Last(), tail.Sequence), tail.Hash
	if sequence < tail.Sequence {
		if entry, _ := g.findPending(signed.Creator, sequence); entry != nil {
			held, _ = entry.Range.HashAt(sequence)
		} else if held, err = g.view.HashAt(signed.Creator, sequence); err != nil {
			return Gap, 0, err
		}
	}
	switch attested, _ := signed.HashAt(sequence); {
	case attested != held:
		return Conflict, sequence, nil
	case signed.Last() <= tail.Sequence:
		return Duplicate, sequence, nil
	default:
		return Extends, sequence, nil
	}
}

// FindCredential returns the credential whose key must have signed a range
// that continues the chain: the range's own last one, or else the one in effect
// at its parent. For a range after a gap it is the latest credential known.
func (g *Gate) FindCredential(signed *block.HashedRange) (block.Credential, error) {
	if count := len(signed.Credentials); count > 0 {
		return signed.Credentials[count-1], nil
	}
	parent := g.Tail(signed.Creator)
	if signed.First-1 < parent.Sequence {
		parent.Sequence = signed.First - 1
		if entry, _ := g.findPending(signed.Creator, parent.Sequence); entry != nil {
			return entry.Credential, nil
		}
		var err error
		if parent.Hash, err = g.view.HashAt(signed.Creator, parent.Sequence); err != nil {
			return block.Credential{}, err
		}
	} else if entry, _ := g.findPending(signed.Creator, parent.Sequence); entry != nil {
		return entry.Credential, nil
	}
	return g.view.CredentialAt(parent)
}

// FindPending returns the pending entry that holds a creator's block, or nil.
func (g *Gate) FindPending(creator block.MemberID, sequence uint64) *Entry {
	entry, _ := g.findPending(creator, sequence)
	return entry
}

func (g *Gate) findPending(creator block.MemberID, sequence uint64) (entry *Entry, index int) {
	pending := g.queues[creator]
	if pending == nil || sequence < pending.entries[0].Range.First {
		return nil, 0
	}
	index = sort.Search(len(pending.entries), func(i int) bool { return pending.entries[i].Range.Last() >= sequence })
	if index == len(pending.entries) {
		return nil, 0
	}
	return pending.entries[index], index
}

// Add queues an entry whose relation is Extends. It returns false, and queues
// nothing, if the entry exceeds its creator's quota, or if the set is full and no creator holds more.
func (g *Gate) Add(entry *Entry) bool {
	creator := entry.Range.Creator
	if tail := g.Tail(creator); entry.Range.First <= tail.Sequence {
		entry.Range, entry.areTargetsListed = entry.Range.TrimBefore(tail.Sequence+1), false
		entry.Range.Hashes = slices.Clone(entry.Range.Hashes) // The quotas do not count those of the trimmed blocks.
	}
	pending := g.queues[creator]
	creatorBytes := g.CountCreatorBytes(creator) + entry.countBytes()
	if pending != nil && creatorBytes > MaxPendingBytesPerCreator || !g.makeRoom(entry.countBytes(), creatorBytes) {
		return false
	}
	if pending == nil {
		pending = g.freeQueues.Take()
		pending.creator, pending.entries = creator, pending.entryBuffer[:0]
		g.queues[creator] = pending
		g.order = append(g.order, pending)
	}
	pending.entries = append(pending.entries, entry)
	g.updateByteCounts(pending, entry.countBytes())
	pending.cost += entry.Cost
	if !entry.areTargetsListed {
		g.unlisted = append(g.unlisted, entry)
	}
	return true
}

// makeRoom evicts the creators that hold the most, if that exceeds minEvictedBytes, until byteCount more bytes fit.
func (g *Gate) makeRoom(byteCount, minEvictedBytes int) (fits bool) {
	for g.pendingBytes+byteCount > MaxPendingBytes && len(g.order) > 0 {
		largest := slices.MaxFunc(g.order, func(a, b *queue) int { return a.bytes - b.bytes })
		if largest.bytes <= minEvictedBytes {
			return false
		}
		if largest.group != nil {
			largest.group.releaseQueues()
		}
		g.pendingBytes -= largest.bytes
		delete(g.queues, largest.creator)
		g.order = slices.DeleteFunc(g.order, func(pending *queue) bool { return pending == largest })
		g.evicted = append(g.evicted, largest.creator)
	}
	return true
}

// TakeEvicted returns the creators whose pending ranges were evicted since its last call.
func (g *Gate) TakeEvicted() []block.MemberID {
	evicted := g.evicted
	g.evicted = nil
	return evicted
}

// CountCreatorBytes returns one creator's part of PendingBytes.
func (g *Gate) CountCreatorBytes(creator block.MemberID) int {
	if pending := g.queues[creator]; pending != nil {
		return pending.bytes
	}
	return 0
}

// GetPendingCost returns the sum of Entry.Cost over a creator's pending ranges.
func (g *Gate) GetPendingCost(creator block.MemberID) int64 {
	if pending := g.queues[creator]; pending != nil {
		return pending.cost
	}
	return 0
}

// Wait is a pending range that lacks a block of another member.
type Wait struct {
	Creator, MissingCreator block.MemberID
	Since                   time.Time
}

// FindLongestWait returns the zero value if no range lacks a block.
func (g *Gate) FindLongestWait() (longest Wait) {
	for _, pending := range g.order {
		since := pending.entries[0].ArrivedAt
		if missing := pending.getMissing(); missing.Sequence > 0 && (longest.Since.IsZero() || since.Before(longest.Since)) {
			longest = Wait{Creator: pending.creator, MissingCreator: missing.Creator, Since: since}
		}
	}
	return longest
}

// FindOldestMissing returns the block that the longest-waiting creator last lacked, if any.
func (g *Gate) FindOldestMissing() (missing block.ID, isWaiting bool) {
	if len(g.order) == 0 {
		return block.ID{}, false
	}
	missing = g.order[0].getMissing()
	return missing, missing.Sequence > 0
}

// Missing yields each creator with pending ranges, and the block that those last lacked.
func (g *Gate) Missing() iter.Seq2[block.MemberID, block.ID] {
	return func(yield func(block.MemberID, block.ID) bool) {
		for _, pending := range g.order {
			if missing := pending.getMissing(); missing.Sequence > 0 && !yield(pending.creator, missing) {
				return
			}
		}
	}
}

func (g *Gate) updateByteCounts(pending *queue, size int) {
	pending.bytes += size
	g.pendingBytes += size
}

// TakeAll empties the pending set and returns its entries, each creator's in
// order. The caller takes them out before it commits anything that did not pass
// through Drain, and adds again those that still extend their chains.
func (g *Gate) TakeAll() []*Entry {
	var entries []*Entry
	for _, pending := range g.order {
		entries = append(entries, pending.entries...)
	}
	clear(g.queues)
	g.order, g.unlisted, g.evicted, g.pendingBytes = nil, nil, nil, 0
	return entries
}

// detachFromFrames copies the bodies and hashes of entries that stay pending, so that a
// small entry cannot keep a large frame or buffer in memory.
func (g *Gate) detachFromFrames() {
	for _, pending := range g.order {
		for _, entry := range slices.Backward(pending.entries) {
			if entry.ownsBodies {
				break
			}
			entry.Range.Bodies, entry.Range.Hashes = bytes.Clone(entry.Range.Bodies), slices.Clone(entry.Range.Hashes)
			entry.ownsBodies = true
		}
	}
}

// HasEntryBefore reports whether a pending entry IsBefore deadline.
func (g *Gate) HasEntryBefore(deadline time.Time) bool {
	return slices.ContainsFunc(g.order, func(pending *queue) bool { return pending.entries[0].IsBefore(deadline) })
}
