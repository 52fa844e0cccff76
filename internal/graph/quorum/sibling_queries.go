package quorum

import (
	"errors"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// maxOpenQueryCount bounds the open queries of a link, well below the 16 that a sibling queues.
	maxOpenQueryCount = 8
	// maxConfirmedForkCount bounds the cached blocks of forked creators. It is twice the largest frontier of the API.
	maxConfirmedForkCount = 1 << 16
)

// requestSet has the blocks that callers wait for and that no pushed head can confirm, since their creator has several
// branches. A sibling is asked about them when they are added, and whenever it pushes a change of such a creator.
type requestSet struct {
	// ids has the keys of requestedAt.
	ids         []block.ID
	hasNewID    bool
	requestedAt map[block.ID]time.Time
}

// queryState describes the HolderQuery messages of one link.
type queryState struct {
	unsent []block.ID
	// open has the blocks of each unanswered query. Answers arrive in that order.
	open [][]block.ID
	// isSweepDue is set if the sibling may have stored a requested block since it was asked.
	isSweepDue bool
}

func (q *queryState) isIdle() bool { return len(q.unsent) == 0 && len(q.open) == 0 }

// requireQueries wakes the creator's waiters, which then request their blocks. The caller holds holders.mutex.
func (c *creatorState) requireQueries() {
	if !c.needsQueries {
		c.needsQueries = true
		c.changed.Notify()
	}
}

// requestBlocks adds those of unconfirmed to the requests that need a query. It is safe for concurrent use.
func (h *holders) requestBlocks(unconfirmed []block.ID) {
	forked, now := h.durable.ListForked(), h.options.Loop.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, id := range unconfirmed {
		creator := h.creators[id.Creator]
		if (creator == nil || !creator.needsQueries) && !slices.Contains(forked, id.Creator) || !h.links.hasCountedSibling() {
			continue
		}
		if _, isRequested := h.requests.requestedAt[id]; !isRequested {
			h.requests.ids = append(h.requests.ids, id)
			h.requests.hasNewID = true
			h.trigger.Fire()
		}
		h.requests.requestedAt[id] = now
	}
}

// takeRequests returns the open requests if the sweep of recipient is due.
func (h *holders) takeRequests(recipient *Link) []block.ID {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	requests := &h.requests
	for _, sibling := range h.links.siblings {
		sibling.queries.isSweepDue = sibling.queries.isSweepDue || requests.hasNewID
	}
	isDue := recipient.queries.isSweepDue
	requests.hasNewID, recipient.queries.isSweepDue = false, false
	if !isDue {
		return nil
	}
	h.pruneRequestsLocked()
	return slices.Clone(requests.ids)
}

// pruneRequestsLocked drops the blocks that are confirmed or no longer requested.
func (h *holders) pruneRequestsLocked() {
	requests, forked, now := &h.requests, h.durable.ListForked(), h.options.Loop.Now()
	requests.ids = slices.DeleteFunc(requests.ids, func(id block.ID) bool {
		isDone := h.isConfirmedLocked(id, forked) || now.Sub(requests.requestedAt[id]).Abs() > demandDuration
		if isDone {
			delete(requests.requestedAt, id)
		}
		return isDone
	})
}

// takeRoundHeads returns the unconfirmed heads of a round that waits for its query.
func (s *Link) takeRoundHeads() (ids []block.ID) {
	if s.round == nil || s.round.phase != roundQueued {
		return nil
	}
	for _, head := range s.round.heads {
		if head.isUnconfirmed() {
			ids = append(ids, head.id)
		}
	}
	s.round.phase = roundAsked
	return ids
}

// sendQueries starts a sweep only after the previous one, so a sibling that answers slowly is asked less.
func (h *holders) sendQueries(recipient *Link) {
	state := &recipient.queries
	if !h.links.isCounted(recipient) {
		return
	}
	if state.isIdle() {
		state.unsent = slices.Concat(recipient.takeRoundHeads(), h.takeRequests(recipient))
	}
	openCount := len(state.open)
	for len(state.unsent) > 0 && len(state.open) < maxOpenQueryCount {
		ids := state.unsent[:min(len(state.unsent), wire.MaxHolderQueryCount)]
		state.open, state.unsent = append(state.open, ids), state.unsent[len(ids):]
		recipient.Send(&wire.HolderQuery{Blocks: ids})
	}
	if len(state.open) > openCount {
		recipient.Flush()
	}
}

// handleAnswer takes a sibling's answer. An error means that the sibling has broken the protocol.
func (h *holders) handleAnswer(sender *Link, answer *wire.HolderAnswer) error {
	state := &sender.queries
	if len(state.open) == 0 || len(answer.AreDurable) != len(state.open[0]) {
		return errors.New("the holder answer matches no query")
	}
	if slices.Contains(answer.AreDurable, true) && h.links.isCounted(sender) {
		h.recordAnswer(state.open[0], answer.AreDurable)
	}
	state.open = state.open[1:]
	if sender.round != nil && sender.round.phase == roundAsked && state.isIdle() {
		sender.round.phase = roundAnswered
	}
	h.update()
	return nil
}

func (h *holders) recordAnswer(ids []block.ID, areDurable []bool) {
	forked := h.durable.ListForked()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.forks) >= maxConfirmedForkCount {
		clear(h.forks)
	}
	for index, id := range ids {
		creator := h.getCreatorLocked(id.Creator)
		if areDurable[index] && slices.Contains(forked, id.Creator) {
			h.forks[id] = true
			creator.changed.Notify()
			h.shared.changed.Notify()
		} else if areDurable[index] {
			creator.confirm(id)
		}
	}
}
