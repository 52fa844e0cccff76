package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// holderRequestDuration is how long the siblings are asked for a block after its last request.
	holderRequestDuration = 100 * time.Millisecond
	// The delay before a sibling is asked again doubles within these bounds.
	minHolderRetryDelay = 2 * time.Millisecond
	maxHolderRetryDelay = 32 * time.Millisecond
	// maxAskedBlockCount bounds the open queries of a link, well below maxQueuedHolderQueries.
	maxAskedBlockCount = 8 * wire.MaxHolderQueryCount
	// maxConfirmedForkCount bounds the cached blocks of forked creators. It is twice the largest frontier of the API.
	maxConfirmedForkCount = 1 << 16
)

// ErrNoSecondHolder is wrapped by the errors of AwaitSecondHolder and AwaitDocumentHolder.
var ErrNoSecondHolder = errors.New("the node shows only what a sibling has stored too")

// secondHolders finds out which of the node's durable blocks and documents a sibling holds durably. Only those may be
// shown to a client. It asks by hash, since a Progress precedes the fsync and may name another branch. See
// journal/read-barriers.md.
type secondHolders struct {
	loop    eventloop.Loop
	durable blockstore.View
	links   *linkSet
	trigger *eventloop.Trigger // runs askSiblings

	admission atomic.Pointer[siblingAdmission]
	// documents is the latest state that a sibling has confirmed, or nil.
	documents atomic.Pointer[membership.State]

	mutex sync.RWMutex
	// heads has the highest confirmed block of each creator, and forks the confirmed blocks of forked creators.
	heads map[block.MemberID]block.ID
	forks map[block.ID]bool
	// queue has the keys of requestedAt, in the order in which they are asked for.
	queue       []block.ID
	requestedAt map[block.ID]time.Time
	// changed is closed at the next confirmation.
	changed chan struct{}
}

// siblingAdmission has the arguments of SetExcludedSiblings.
type siblingAdmission struct {
	excludedMask uint32
	processIDs   [network.NodeCount]uint64
}

// secondHolderLink is the state of one sibling's link.
type secondHolderLink struct {
	// asked has the blocks of each open query. Answers arrive in that order.
	asked [][]block.ID
	// hasNewRequest is set if a block was requested after the open queries were sent.
	hasNewRequest    bool
	isRetryScheduled bool
	retryDelay       time.Duration
}

func newSecondHolders(loop eventloop.Loop, durable blockstore.View, links *linkSet) *secondHolders {
	h := &secondHolders{
		loop: loop, durable: durable, links: links, changed: make(chan struct{}),
		heads: map[block.MemberID]block.ID{}, forks: map[block.ID]bool{}, requestedAt: map[block.ID]time.Time{},
	}
	h.admission.Store(&siblingAdmission{})
	h.trigger = eventloop.NewTrigger(loop, 0, h.askSiblings)
	return h
}

// SetExcludedSiblings reports, with a bit per node index, the siblings with which this node is no quorum. A block
// that only such a pair holds could be denied by the other two processes.
//
// processIDs has the Link.ProcessID of each sibling that the cluster channel admits. Any other process at that node
// index may have been replaced, so its frontier is of no use either.
func (r *Replica) SetExcludedSiblings(mask uint32, processIDs [network.NodeCount]uint64) {
	if *r.secondHolders.admission.Load() != (siblingAdmission{mask, processIDs}) {
		r.secondHolders.admission.Store(&siblingAdmission{mask, processIDs})
		r.post(func() {
			r.secondHolders.askSiblings()
			siblings, _ := r.links.partition()
			r.frontiers.retryNow(siblings)
		})
	}
}

func (a *siblingAdmission) admitsProcess(link network.Link) bool {
	return a.processIDs[link.Peer().NodeIndex] == link.ProcessID()
}

// isCounted reports whether this node and the sibling on link count as two holders. It is safe off the loop.
func (h *secondHolders) isCounted(link network.Link) bool {
	admission := h.admission.Load()
	return admission.excludedMask&(1<<link.Peer().NodeIndex) == 0 && admission.admitsProcess(link)
}

// SelectUnconfirmed returns those of ids that no sibling is known to hold durably, and asks the siblings for them. The
// node must hold all of ids durably. It neither blocks nor reads the disk.
func (r *Replica) SelectUnconfirmed(ids []block.ID) []block.ID {
	if r.recovery.isAlone.Load() {
		return nil
	}
	return r.secondHolders.requestBlocks(ids)
}

// AreDocumentsConfirmed reports whether a sibling is known to hold the roster updates and proofs in effect.
func (r *Replica) AreDocumentsConfirmed() bool {
	return r.recovery.isAlone.Load() || r.secondHolders.documents.Load() == r.registry.State()
}

// AwaitSecondHolder waits until SelectUnconfirmed returns none of ids.
func (r *Replica) AwaitSecondHolder(ctx context.Context, ids []block.ID) error {
	return r.awaitConfirmation(ctx, "its newest blocks", func() bool {
		ids = r.SelectUnconfirmed(ids)
		return len(ids) == 0
	})
}

// AwaitDocumentHolder waits until AreDocumentsConfirmed.
func (r *Replica) AwaitDocumentHolder(ctx context.Context) error {
	return r.awaitConfirmation(ctx, "its roster updates and proofs", r.AreDocumentsConfirmed)
}

// awaitConfirmation returns ErrNoSecondHolder when ctx ends, and at once if no sibling that counts is linked.
func (r *Replica) awaitConfirmation(ctx context.Context, subject string, isConfirmed func() bool) error {
	h := r.secondHolders
	for changed := h.getChanged(); !isConfirmed(); changed = h.getChanged() {
		if !h.hasCountedLink() {
			return fmt.Errorf("%w, and it has no link to one that can confirm %s", ErrNoSecondHolder, subject)
		}
		select {
		case <-changed:
		case <-time.After(holderRequestDuration / 2):
		case <-ctx.Done():
			return fmt.Errorf("%w, and none has confirmed %s", ErrNoSecondHolder, subject)
		}
	}
	return nil
}

func (h *secondHolders) hasCountedLink() bool {
	return h.links.siblingMask.Load()&^h.admission.Load().excludedMask != 0
}

func (h *secondHolders) getChanged() <-chan struct{} {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.changed
}

func (h *secondHolders) requestBlocks(ids []block.ID) (unconfirmed []block.ID) {
	forked := h.durable.ListForked()
	h.mutex.RLock()
	for _, id := range ids {
		if !h.isConfirmedLocked(id, forked) {
			unconfirmed = append(unconfirmed, id)
		}
	}
	h.mutex.RUnlock()
	if len(unconfirmed) == 0 || !h.hasCountedLink() {
		return unconfirmed
	}
	now := h.loop.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, id := range unconfirmed {
		if _, isQueued := h.requestedAt[id]; !isQueued {
			h.queue = append(h.queue, id)
			h.trigger.Fire()
		}
		h.requestedAt[id] = now
	}
	return unconfirmed
}

// isConfirmedLocked takes the result of ListForked after id became durable.
func (h *secondHolders) isConfirmedLocked(id block.ID, forked []block.MemberID) bool {
	head := h.heads[id.Creator]
	return id.Sequence == 0 || id == head || id.Sequence < head.Sequence && !slices.Contains(forked, id.Creator) ||
		h.forks[id]
}

// pruneQueue drops the blocks that are confirmed or no longer requested, and returns how many remain.
func (h *secondHolders) pruneQueue() int {
	forked, now := h.durable.ListForked(), h.loop.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.queue = slices.DeleteFunc(h.queue, func(id block.ID) bool {
		isDone := h.isConfirmedLocked(id, forked) || now.Sub(h.requestedAt[id]).Abs() > holderRequestDuration
		if isDone {
			delete(h.requestedAt, id)
		}
		return isDone
	})
	return len(h.queue)
}

func (h *secondHolders) askSiblings() {
	siblings, _ := h.links.partition()
	for _, sibling := range siblings {
		sibling.secondHolder.hasNewRequest, sibling.secondHolder.retryDelay = true, 0
	}
	h.sendQueries(siblings...)
}

// sendQueries asks each of siblings that has no open query for the first blocks of the queue, which move to its end.
func (h *secondHolders) sendQueries(siblings ...*connection) {
	count := min(h.pruneQueue(), maxAskedBlockCount)
	siblings = slices.DeleteFunc(siblings, func(sibling *connection) bool {
		return sibling.isClosed || len(sibling.secondHolder.asked) > 0 || !h.isCounted(sibling.link)
	})
	if count == 0 || len(siblings) == 0 {
		return
	}
	h.mutex.Lock()
	ids := slices.Clone(h.queue[:count])
	h.queue = append(slices.Delete(h.queue, 0, count), ids...)
	h.mutex.Unlock()
	queries := slices.Collect(slices.Chunk(ids, wire.MaxHolderQueryCount))
	for _, sibling := range siblings {
		var frame []byte
		for _, blocks := range queries {
			frame = wire.Append(frame, sibling.link.Version(), &wire.HolderQuery{Blocks: blocks})
		}
		sibling.secondHolder.asked, sibling.secondHolder.hasNewRequest = queries, false
		sibling.link.Send(frame)
	}
}

func (h *secondHolders) handleAnswer(sibling *connection, answer *wire.HolderAnswer) error {
	state := &sibling.secondHolder
	if len(state.asked) == 0 || len(answer.AreDurable) != len(state.asked[0]) {
		return errors.New("the holder answer matches no query")
	}
	if slices.Contains(answer.AreDurable, true) && h.isCounted(sibling.link) {
		h.recordBlocks(state.asked[0], answer.AreDurable)
	}
	switch state.asked = state.asked[1:]; {
	case len(state.asked) > 0:
	case state.hasNewRequest || !slices.Contains(answer.AreDurable, false):
		h.sendQueries(sibling)
	case !state.isRetryScheduled:
		state.isRetryScheduled = true
		state.retryDelay = min(max(2*state.retryDelay, minHolderRetryDelay), maxHolderRetryDelay)
		h.loop.PostAfter(state.retryDelay, func() {
			state.isRetryScheduled = false
			h.sendQueries(sibling)
		})
	}
	return nil
}

func (h *secondHolders) recordBlocks(ids []block.ID, areDurable []bool) {
	forked := h.durable.ListForked()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.forks) >= maxConfirmedForkCount {
		clear(h.forks)
	}
	for index, id := range ids {
		if areDurable[index] && slices.Contains(forked, id.Creator) {
			h.forks[id] = true
		} else if areDurable[index] && id.Sequence > h.heads[id.Creator].Sequence {
			h.heads[id.Creator] = id
		}
	}
	h.notifyLocked()
}

func (h *secondHolders) recordDocuments(state *membership.State) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.documents.Swap(state) != state {
		h.notifyLocked()
	}
}

func (h *secondHolders) notifyLocked() {
	close(h.changed)
	h.changed = make(chan struct{})
}
