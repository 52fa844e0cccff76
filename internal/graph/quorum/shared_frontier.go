package quorum

import (
	"container/list"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/broadcast"
)

// demandDuration is how long after a caller's wait the node asks its siblings about each fsync that their pushes leave
// unconfirmed. Otherwise it asks once per heartbeat, since the siblings read a lagging node's heads from their disks.
const demandDuration = 2 * time.Second

// Version counts the changes of the shared frontier.
type Version uint64

// sharedFrontier has the blocks of creators without forks that the node holds together with a sibling. It grows by the
// whole intersection with one sibling at a time. Each node's durable blocks are causally closed, and so are these.
type sharedFrontier struct {
	version Version
	// recency has the *creatorState of each shared creator, in the order of their last changes.
	recency list.List
	// stalledAt is since when the frontier has not grown although the node holds more, or zero.
	stalledAt time.Time

	changed, creatorAdded broadcast.Signal
}

type creatorHead struct {
	creator *creatorState
	id      block.ID
}

// round is an intersection with heads that no push has confirmed. It stays fixed while the sibling is asked, since
// under load a later one would never be confirmed as a whole.
type round struct {
	heads []creatorHead
	// receivedCount is that of the link's pushState at the start.
	receivedCount uint64
	phase         roundPhase
}

type roundPhase int

const (
	// roundLookingUp lasts while the sibling's heads are looked up on this node's disk.
	roundLookingUp roundPhase = iota
	// roundQueued lasts until the link has no open query.
	roundQueued
	roundAsked
	roundAnswered
)

// SharedChanges is a difference between two versions of the shared frontier.
type SharedChanges struct {
	// Heads has the last shared block of each creator that has changed, in no order. It omits forked creators.
	Heads   []block.ID
	Version Version
	// Changed is closed when the frontier grows, and when blocks of a forked creator become durable or confirmed.
	Changed <-chan struct{}
}

// GetSharedChanges returns the changes after previous, whose buffer it reuses. With the zero value it returns all
// heads. Its cost follows the changed creators.
func (h *holders) GetSharedChanges(previous SharedChanges) SharedChanges {
	h.recordDemand()
	changes := SharedChanges{Heads: previous.Heads[:0], Changed: h.shared.changed.GetChannel()}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	forked := h.durable.ListForked()
	changes.Version = h.shared.version
	for element := h.shared.recency.Back(); element != nil; element = element.Prev() {
		creator, _ := element.Value.(*creatorState)
		if creator.sharedVersion <= previous.Version {
			break
		}
		if !slices.Contains(forked, creator.shared.Creator) {
			changes.Heads = append(changes.Heads, creator.shared)
		}
	}
	return changes
}

// CheckSharing returns ErrNoSecondHolder if the node holds blocks beyond the shared frontier, and that cannot grow or
// has not for MaxStaleness.
func (h *holders) CheckSharing() error {
	h.mutex.RLock()
	stalledAt := h.shared.stalledAt
	h.mutex.RUnlock()
	switch {
	case stalledAt.IsZero() || h.isAlone():
		return nil
	case !h.links.hasCountedSibling():
		return newNoLinkError("its newest blocks")
	case h.options.Loop.Now().Sub(stalledAt) > MaxStaleness:
		return fmt.Errorf("%w, and none has confirmed a block for %v", ErrNoSecondHolder, MaxStaleness)
	default:
		return nil
	}
}

func (h *holders) recordDemand() {
	now := h.options.Loop.Now()
	if !isRecentDemand(h.demandedAt.Swap(now.UnixNano()), now) {
		h.trigger.Fire()
	}
}

func isRecentDemand(demandedAt int64, now time.Time) bool {
	return now.Sub(time.Unix(0, demandedAt)).Abs() < demandDuration
}

func (h *holders) update() {
	h.updateWithDemand(isRecentDemand(h.demandedAt.Load(), h.options.Loop.Now()))
}

// updateWithDemand confirms and shares what the node's and the siblings' heads allow. With isDemanded it starts a
// round for the rest.
func (h *holders) updateWithDemand(isDemanded bool) {
	h.mutex.Lock()
	version := h.shared.version
	h.readOwnHeadsLocked()
	// The admission follows the own heads, so that a later partner finds each confirmed block in this node's frontier.
	current := h.dropOutdatedEvidence()
	for _, sibling := range h.links.siblings {
		if current.counts(sibling) {
			h.intersectLocked(sibling, isDemanded)
		} else {
			sibling.round = nil
		}
	}
	if h.isAlone() {
		for _, creator := range h.pending {
			h.shareLocked(creatorHead{creator, creator.own})
		}
	}
	h.updateSampleLocked()
	h.prunePendingLocked(h.shared.version != version)
	h.mutex.Unlock()
	if h.shared.version != version {
		h.shared.changed.Notify()
	}
	if notify := h.onUpdate.Swap(nil); notify != nil {
		(*notify)()
	}
	for _, sibling := range h.links.siblings {
		h.sendQueries(sibling)
	}
}

func (h *holders) readOwnHeadsLocked() {
	// ownHeads keeps the last change for isPushUrgent, unless there is a new one.
	heads, version := h.durable.AppendChangedMainHeads(h.ownHeads[:0], h.ownVersion)
	if version == h.ownVersion {
		return
	}
	h.ownHeads, h.ownVersion = heads, version
	forked := h.durable.ListForked()
	for _, head := range heads {
		creator := h.getCreatorLocked(head.Creator)
		creator.own = head
		if slices.Contains(forked, head.Creator) {
			h.shared.changed.Notify()
		} else if !creator.isPending {
			h.pending, creator.isPending = append(h.pending, creator), true
		}
	}
	if len(forked) > 0 {
		h.pending = slices.DeleteFunc(h.pending, func(creator *creatorState) bool {
			if slices.Contains(forked, creator.own.Creator) {
				creator.isPending = false
				creator.requireQueries()
			}
			return !creator.isPending
		})
	}
}

func (h *holders) prunePendingLocked(hasGrown bool) {
	h.pending = slices.DeleteFunc(h.pending, func(creator *creatorState) bool {
		creator.isPending = creator.getSettledSequence() < creator.own.Sequence
		return !creator.isPending
	})
	if len(h.pending) == 0 {
		h.shared.stalledAt = time.Time{}
	} else if hasGrown || h.shared.stalledAt.IsZero() {
		h.shared.stalledAt = h.options.Loop.Now()
	}
}

func (c *creatorState) getSettledSequence() uint64 {
	return min(c.shared.Sequence, c.confirmed.Sequence)
}

// intersectLocked shares the blocks that both the node and sibling hold, or starts a round for them.
func (h *holders) intersectLocked(sibling *Link, isDemanded bool) {
	heads, isConfirmed := h.intersection[:0], true
	for _, creator := range h.pending {
		reported := &creator.reports[sibling.nodeIndex]
		h.confirmByEvidence(creator, reported)
		head := creator.own
		if !reported.hasForks && reported.latest.Sequence < head.Sequence {
			head = reported.latest
		}
		if head.Sequence > creator.getSettledSequence() && !reported.isDenied {
			heads = append(heads, creatorHead{creator, head})
			isConfirmed = isConfirmed && head.Sequence <= creator.confirmed.Sequence && h.isOnMainBranch(creator, head)
		}
	}
	h.intersection = heads
	if isConfirmed {
		sibling.round = nil
		h.shareLocked(heads...)
		return
	}
	if sibling.round != nil && h.finishRoundLocked(sibling) {
		h.intersectLocked(sibling, isDemanded)
	} else if sibling.round == nil && isDemanded {
		h.startRound(sibling, slices.Clone(heads))
	}
}

// startRound first looks up the heads of a sibling that lags. They can be on the disk, or on another branch.
func (h *holders) startRound(sibling *Link, heads []creatorHead) {
	started := &round{heads: heads, receivedCount: sibling.pushes.receivedCount}
	sibling.round = started
	var unknown []block.ID
	for _, head := range heads {
		if !h.isOnMainBranch(head.creator, head.id) {
			unknown = append(unknown, head.id)
		}
	}
	if len(unknown) == 0 {
		started.phase = roundQueued
		return
	}
	isMissing := map[block.ID]bool{}
	h.options.Loop.Offload(func() {
		for index, isHeld := range h.durable.ContainsEach(unknown) {
			isMissing[unknown[index]] = !isHeld
		}
	}, func() {
		if sibling.round != started {
			return
		}
		h.mutex.Lock()
		started.phase = roundQueued
		sibling.dropDeniedHeads(func(head creatorHead) bool { return isMissing[head.id] })
		h.mutex.Unlock()
		h.update()
	})
}

func (head creatorHead) isUnconfirmed() bool {
	return head.id.Sequence > head.creator.confirmed.Sequence
}

// finishRoundLocked shares the round's heads once each is confirmed, by a push or an answer, or denied.
func (h *holders) finishRoundLocked(sibling *Link) (isFinished bool) {
	open := sibling.round
	if open.phase == roundLookingUp ||
		open.phase != roundAnswered && slices.ContainsFunc(open.heads, creatorHead.isUnconfirmed) {
		return false
	}
	sibling.dropDeniedHeads(creatorHead.isUnconfirmed)
	h.shareLocked(open.heads...)
	sibling.round = nil
	return true
}

// dropDeniedHeads removes heads from the round, and leaves their creators out until the sibling pushes them again. So
// a creator that has given the two nodes different branches delays no other. The caller holds holders.mutex.
func (s *Link) dropDeniedHeads(isDenied func(creatorHead) bool) {
	s.round.heads = slices.DeleteFunc(s.round.heads, func(head creatorHead) bool {
		if !isDenied(head) {
			return false
		}
		reported := &head.creator.reports[s.nodeIndex]
		reported.isDenied = reported.receivedAt <= s.round.receivedCount
		head.creator.requireQueries()
		return true
	})
}

func (h *holders) shareLocked(heads ...creatorHead) {
	for _, head := range heads {
		creator := head.creator
		if head.id.Sequence <= creator.shared.Sequence {
			continue
		}
		h.shared.version++
		creator.shared, creator.sharedVersion = head.id, h.shared.version
		if creator.sharedElement == nil {
			creator.sharedElement = h.shared.recency.PushBack(creator)
		}
		h.shared.recency.MoveToBack(creator.sharedElement)
	}
}
