package quorum

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// maxEvidenceCount bounds the pushed heads that a lagging node keeps per creator and sibling.
	maxEvidenceCount = 64
	// slowPushInterval is the least time between two pushes on a link whose queue is full, or that has a tailing node at an end.
	slowPushInterval = 250 * time.Millisecond
)

// pushState describes the DurableHeads of one link.
type pushState struct {
	sentVersion   blockstore.Version
	sentAt        time.Time
	receivedCount uint64
	// hasWaiters is that of the last one received.
	hasWaiters bool
	// unchecked has the creators whose latest head this node is not known to hold.
	unchecked []*creatorState
}

// report is what one link has said about one creator.
type report struct {
	// latest is the sibling's durable head. It says nothing about this node's branch if hasForks is set.
	latest   block.ID
	hasForks bool
	// evidence has the pushed heads that may yet confirm a block, in ascending order.
	evidence []block.ID
	// receivedAt is pushState.receivedCount of the last change.
	receivedAt uint64
	// isDenied is set if the two nodes have since turned out to hold different branches.
	isDenied bool
	// isUnchecked is set while the creator is in pushState.unchecked.
	isUnchecked bool
}

// pushHeads follows each fsync. With isFrameDue, queueHeads will soon be called for each sibling.
func (h *holders) pushHeads(isFrameDue bool) {
	h.update()
	for _, sibling := range h.links.siblings {
		if !isFrameDue || sibling.pushes.hasWaiters && h.isPushUrgent(sibling) {
			h.queueHeads(sibling)
			sibling.Flush()
		}
	}
}

// PushHeads sends a sibling the durable heads at once.
func (t *Tracker) PushHeads(recipient *Link) {
	t.queueAllHeads(recipient)
	recipient.Flush()
}

// isPushUrgent reports whether the heads for recipient are worth a packet of their own. They are not if the third
// node has pushed them all, and so probably to both. Of three nodes that sync in turn, the last thus sends none.
func (h *holders) isPushUrgent(recipient *Link) bool {
	third := h.links.findThird(recipient)
	if third == nil || !h.links.isCounted(third) {
		return true
	}
	return slices.ContainsFunc(h.ownHeads, func(head block.ID) bool {
		return h.creators[head.Creator].reports[third.nodeIndex].latest.Sequence < head.Sequence
	})
}

// queueHeads adds the heads that have become durable since the last call to the sibling's next frame.
func (h *holders) queueHeads(recipient *Link) {
	isSlow := recipient.IsFull() || recipient.Pace.IsTailing ||
		recipient.SentPace.IsTailing && !recipient.pushes.hasWaiters
	if !isSlow || h.options.Loop.Now().Sub(recipient.pushes.sentAt).Abs() >= slowPushInterval {
		h.queueAllHeads(recipient)
	}
}

// queueAllHeads is queueHeads even on a full link. It reports whether the sibling will then know all main heads.
func (h *holders) queueAllHeads(recipient *Link) (isComplete bool) {
	state := &recipient.pushes
	if recipient.Link.Version() < protocol.V5 {
		return false
	}
	heads, version := h.durable.AppendChangedMainHeads(h.pushedHeads[:0], state.sentVersion)
	h.pushedHeads = heads
	// isCounted follows the lookup, so that a later partner finds each confirmed block in this node's frontier.
	if isCounted := h.links.isCounted(recipient); !isCounted || len(heads) == 0 {
		return isCounted
	}
	now := h.options.Loop.Now()
	state.sentVersion, state.sentAt = version, now
	message := wire.DurableHeads{Heads: heads, HasWaiters: isRecentDemand(h.demandedAt.Load(), now)}
	if third := h.links.findThird(recipient); recipient.Pace.IsTailing && third != nil && !third.Pace.IsTailing &&
		!recipient.SentPace.HasLateSibling {
		message.HasWaiters = message.HasWaiters && !h.links.isCounted(third) // The third node is far earlier.
	}
	for _, creator := range h.durable.ListForked() {
		if slices.ContainsFunc(heads, func(head block.ID) bool { return head.Creator == creator }) {
			message.Forked = append(message.Forked, creator)
		}
	}
	recipient.Send(&message)
	return true
}

// listUncheckedHeads returns the sibling's pushed heads, less those that memory shows to be durable here.
func (h *holders) listUncheckedHeads(sibling *Link) (heads []block.ID) {
	sibling.pushes.unchecked = slices.DeleteFunc(sibling.pushes.unchecked, func(creator *creatorState) bool {
		reported := &creator.reports[sibling.nodeIndex]
		if reported.hasForks || reported.latest == creator.own || h.durable.IsRecentMainBlock(reported.latest) {
			reported.isUnchecked = false
			return true
		}
		heads = append(heads, reported.latest)
		return false
	})
	return heads
}

// handleHeads takes a sibling's push. An error means that the sibling has broken the protocol.
func (h *holders) handleHeads(sender *Link, message *wire.DurableHeads) error {
	if count := len(h.creators); count > wire.MaxMemberCount {
		return fmt.Errorf("heads of %d creators were pushed, expected at most %d", count, wire.MaxMemberCount)
	}
	h.dropOutdatedEvidence()
	sender.pushes.receivedCount++
	sender.pushes.hasWaiters = message.HasWaiters
	h.mutex.Lock()
	for _, id := range message.Forked {
		creator := h.getCreatorLocked(id)
		reported := &creator.reports[sender.nodeIndex]
		*reported = report{hasForks: true, receivedAt: sender.pushes.receivedCount, isUnchecked: reported.isUnchecked}
		creator.requireQueries()
		sender.queries.isSweepDue = true
	}
	forked := h.durable.ListForked()
	for _, head := range message.Heads {
		creator := h.getCreatorLocked(head.Creator)
		reported := &creator.reports[sender.nodeIndex]
		if reported.hasForks || head.Sequence < reported.latest.Sequence {
			continue
		}
		reported.latest, reported.receivedAt, reported.isDenied = head, sender.pushes.receivedCount, false
		if !reported.isUnchecked {
			sender.pushes.unchecked, reported.isUnchecked = append(sender.pushes.unchecked, creator), true
		}
		if slices.Contains(forked, head.Creator) {
			sender.queries.isSweepDue = true
		} else if head.Sequence > creator.confirmed.Sequence {
			reported.addEvidence(head, creator.confirmed.Sequence)
		}
		sender.queries.isSweepDue = sender.queries.isSweepDue || creator.needsQueries
	}
	h.mutex.Unlock()
	h.update()
	return nil
}

// addEvidence keeps the oldest heads, which a lagging node reaches first, and the newest.
func (r *report) addEvidence(head block.ID, confirmedSequence uint64) {
	r.dropEvidenceThrough(confirmedSequence)
	if len(r.evidence) == 0 || r.evidence[len(r.evidence)-1] != head {
		r.evidence = append(r.evidence[:min(len(r.evidence), maxEvidenceCount-1)], head)
	}
}

// dropEvidenceThrough returns the last head that it has dropped, or zero.
func (r *report) dropEvidenceThrough(sequence uint64) (last block.ID) {
	count := 0
	for ; count < len(r.evidence) && r.evidence[count].Sequence <= sequence; count++ {
		last = r.evidence[count]
	}
	r.evidence = slices.Delete(r.evidence, 0, count)
	return last
}

// dropOutdatedEvidence follows a change of the admission, and returns the current one. The sibling may meanwhile have
// lost its disk and recovered through the third node, while this node still sees the old link.
func (h *holders) dropOutdatedEvidence() *admission {
	if current := h.links.admission.Load(); current != h.reportAdmission {
		h.reportAdmission = current
		for _, sibling := range h.links.siblings {
			sibling.queries.isSweepDue = true
			for _, creator := range h.creators {
				reported := &creator.reports[sibling.nodeIndex]
				reported.evidence, reported.isDenied = nil, false
			}
		}
	}
	return h.reportAdmission
}

// confirmByEvidence confirms what a sibling's pushed heads prove without a read of the disk.
func (h *holders) confirmByEvidence(creator *creatorState, reported *report) {
	reached := reported.dropEvidenceThrough(creator.own.Sequence)
	if reached.Sequence > creator.confirmed.Sequence && h.isOnMainBranch(creator, reached) {
		creator.confirm(reached)
	}
	// A later head that this node has appended, but not yet synced, descends from its durable one.
	if creator.confirmed != creator.own && len(reported.evidence) > 0 && h.isOnMainBranch(creator, reported.evidence[0]) {
		creator.confirm(creator.own)
	}
}

// isOnMainBranch is false for a block whose hash is no longer in memory.
func (h *holders) isOnMainBranch(creator *creatorState, id block.ID) bool {
	return id == creator.own || id == creator.confirmed || h.options.Store.Committed().IsRecentMainBlock(id)
}

// needsPolling reports that a sibling of protocol.V4, which pushes nothing, may hold an unconfirmed block. The caller
// then asks for its frontier, and passes the answer to handlePolledHeads.
func (h *holders) needsPolling(sibling *Link) bool {
	if sibling.Link.Version() >= protocol.V5 || !h.links.isCounted(sibling) {
		return false
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return len(h.pending) > 0 || len(h.requests.ids) > 0
}

// handlePolledHeads is handleHeads for a sibling of protocol.V4. It ignores the answers of others.
func (h *holders) handlePolledHeads(sender *Link, answer *wire.FrontierAnswer) error {
	if sender.Link.Version() >= protocol.V5 || !answer.CountsReceiver || len(answer.Heads) == 0 {
		return nil
	}
	sender.queries.isSweepDue = true
	return h.handleHeads(sender, &wire.DurableHeads{Heads: answer.Heads, Forked: answer.Forked})
}
