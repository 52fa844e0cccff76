package quorum

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/broadcast"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/link/network"
)

// ErrNoSecondHolder is wrapped by the errors of AwaitSecondHolder, AwaitDocumentHolder and CheckSharing.
var ErrNoSecondHolder = errors.New("the node shows only what a sibling has stored too")

// holders finds out which of the node's durable blocks and documents a sibling holds durably. Only those may be shown
// to a client or pointed to. Siblings push their durable heads, and a block is confirmed only by hash, since the
// sibling may hold another branch.
type holders struct {
	options *Options
	links   *linkSet
	// isAlone reports that the operator has lifted the barriers.
	isAlone func() bool
	durable blockstore.View
	trigger *eventloop.Trigger // runs update

	// pending has the creators without forks whose durable head, as of ownVersion, is not both confirmed and shared.
	pending    []*creatorState
	ownVersion blockstore.Version
	// reportAdmission is the admission under which the evidence of all reports has arrived.
	reportAdmission *admission
	// These buffers belong to the loop.
	ownHeads, pushedHeads []block.ID
	intersection          []creatorHead
	sample                sharingSample

	// documents is the latest state that a sibling has confirmed, or nil.
	documents atomic.Pointer[membership.State]
	// demandedAt is the Unix time in nanoseconds at which a caller last waited for a confirmation.
	demandedAt atomic.Int64
	// onUpdate is the argument of NotifyOfHolders, until it is called.
	onUpdate atomic.Pointer[func()]
	// interrupted wakes all waiters: when the siblings or the documents change, and with each heartbeat.
	interrupted broadcast.Signal

	// mutex guards the fields below. Only the loop changes creators and forks, so it reads them without the mutex.
	mutex    sync.RWMutex
	creators map[block.MemberID]*creatorState
	// forks has the confirmed blocks of forked creators.
	forks    map[block.ID]bool
	requests requestSet
	shared   sharedFrontier
}

// creatorState is what the node knows about the holders of one creator's main branch.
type creatorState struct {
	// own is the durable head.
	own       block.ID
	isPending bool
	// reports is indexed by node index.
	reports [network.NodeCount]report

	// holders.mutex guards the fields below.

	// confirmed is the last block that a sibling holds too.
	confirmed block.ID
	// needsQueries is set once a sibling may have another branch, so that its heads say too little.
	needsQueries bool
	// shared is the creator's head in the shared frontier. It precedes confirmed, unless the node is alone.
	shared        block.ID
	sharedVersion Version
	sharedElement *list.Element
	// changed wakes the waiters for the creator's blocks.
	changed broadcast.Signal
}

func newHolders(options *Options, links *linkSet, isAlone func() bool) *holders {
	h := &holders{
		options: options, links: links, isAlone: isAlone, durable: options.Store.Durable(),
		creators: map[block.MemberID]*creatorState{}, forks: map[block.ID]bool{},
	}
	h.requests.requestedAt = map[block.ID]time.Time{}
	h.trigger = eventloop.NewTrigger(options.Loop, 0, h.update)
	return h
}

func (h *holders) addSibling(added *Link) {
	added.queries.isSweepDue = true
	h.trigger.Fire()
}

// removeSibling drops all that the link has reported, since the sibling may return with another disk.
func (h *holders) removeSibling(removed *Link) {
	removed.round = nil
	for _, creator := range h.creators {
		creator.reports[removed.nodeIndex] = report{}
	}
	h.interrupted.Notify()
}

func (h *holders) handleAdmissionChange() {
	h.update()
	for _, sibling := range h.links.siblings {
		// This node has denied every block while it did not count the sibling.
		sibling.pushes.sentVersion = 0
		h.queueHeads(sibling)
		sibling.Flush()
	}
	h.interrupted.Notify()
}

// confirmAllHeads confirms all main heads even without a waiter, so that a node which then loses both siblings can still
// list all but its newest blocks. It repeats the queries that a sibling has denied.
func (h *holders) confirmAllHeads() {
	var forkedHeads []block.ID
	for _, creator := range h.durable.ListForked() {
		forkedHeads = append(forkedHeads, h.durable.Head(creator))
	}
	h.requestBlocks(h.selectUnconfirmed(forkedHeads))
	for _, sibling := range h.links.siblings {
		sibling.queries.isSweepDue = true
		for _, creator := range h.pending {
			creator.reports[sibling.nodeIndex].isDenied = false
		}
	}
	h.mutex.Lock()
	h.pruneRequestsLocked()
	h.mutex.Unlock()
	h.updateWithDemand(true)
	h.interrupted.Notify()
}

// SelectUnconfirmed returns those of ids that may not be shown yet, and starts their confirmation. The node must hold
// all of ids durably. It neither blocks nor reads the disk.
func (h *holders) SelectUnconfirmed(ids []block.ID) []block.ID {
	if h.isAlone() {
		return nil
	}
	return h.SelectWithoutSecondHolder(ids)
}

// SelectWithoutSecondHolder is SelectUnconfirmed, except that no operator can override it.
func (h *holders) SelectWithoutSecondHolder(ids []block.ID) []block.ID {
	unconfirmed := h.selectUnconfirmed(ids)
	if len(unconfirmed) > 0 {
		h.recordDemand()
		h.requestBlocks(unconfirmed)
	}
	return unconfirmed
}

// NotifyOfHolders calls notify once, after the next fsync of the graph or push of a sibling, or with the next heartbeat.
// It replaces the argument of an earlier call. notify must not block.
func (h *holders) NotifyOfHolders(notify func()) { h.onUpdate.Store(&notify) }

// GetConfirmedSequence returns the last block of a creator's main branch that is known to have a second holder.
func (h *holders) GetConfirmedSequence(creator block.MemberID) uint64 {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if state := h.creators[creator]; state != nil {
		return state.confirmed.Sequence
	}
	return 0
}

func (h *holders) selectUnconfirmed(ids []block.ID) (unconfirmed []block.ID) {
	forked := h.durable.ListForked()
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, id := range ids {
		if !h.isConfirmedLocked(id, forked) {
			unconfirmed = append(unconfirmed, id)
		}
	}
	return unconfirmed
}

// isConfirmedLocked takes the result of ListForked after id became durable.
func (h *holders) isConfirmedLocked(id block.ID, forked []block.MemberID) bool {
	var head block.ID
	if creator := h.creators[id.Creator]; creator != nil {
		head = creator.confirmed
	}
	return id.Sequence == 0 || id == head || id.Sequence < head.Sequence && !slices.Contains(forked, id.Creator) ||
		h.forks[id]
}

// AwaitSecondHolder waits until SelectUnconfirmed returns none of ids.
func (h *holders) AwaitSecondHolder(ctx context.Context, ids []block.ID) error {
	for ids = h.SelectUnconfirmed(ids); len(ids) > 0; {
		interrupted, changed, count := h.interrupted.GetChannel(), h.getChanged(ids[0].Creator), len(ids)
		if ids = h.SelectUnconfirmed(ids); len(ids) < count {
			continue
		}
		if err := h.awaitChange(ctx, "its newest blocks", interrupted, changed); err != nil {
			return err
		}
	}
	return nil
}

// getChanged returns a channel that is closed at the next confirmation of one of a creator's blocks, if not before.
func (h *holders) getChanged(creator block.MemberID) <-chan struct{} {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if state := h.creators[creator]; state != nil {
		return state.changed.GetChannel()
	}
	return h.shared.creatorAdded.GetChannel()
}

// AreDocumentsConfirmed reports whether a sibling is known to hold the roster updates and proofs in effect.
func (h *holders) AreDocumentsConfirmed() bool {
	return h.isAlone() || h.haveDocumentsSecondHolder()
}

// haveDocumentsSecondHolder is AreDocumentsConfirmed, except that no operator can override it.
func (h *holders) haveDocumentsSecondHolder() bool {
	return h.documents.Load() == h.options.Registry.State()
}

// AwaitDocumentHolder waits until AreDocumentsConfirmed.
func (h *holders) AwaitDocumentHolder(ctx context.Context) error {
	for interrupted := h.interrupted.GetChannel(); !h.AreDocumentsConfirmed(); interrupted = h.interrupted.GetChannel() {
		if err := h.awaitChange(ctx, "its roster updates and proofs", interrupted, nil); err != nil {
			return err
		}
	}
	return nil
}

// recordDocuments reports that a sibling which counts holds the documents of state.
func (h *holders) recordDocuments(state *membership.State) {
	if h.documents.Swap(state) != state {
		h.interrupted.Notify()
	}
}

// awaitChange returns ErrNoSecondHolder when ctx ends, and at once if no sibling that counts is linked.
func (h *holders) awaitChange(ctx context.Context, subject string, interrupted, changed <-chan struct{}) error {
	if !h.links.hasCountedSibling() {
		return newNoLinkError(subject)
	}
	select {
	case <-changed:
	case <-interrupted:
	case <-ctx.Done():
		return fmt.Errorf("%w, and none has confirmed %s", ErrNoSecondHolder, subject)
	}
	return nil
}

func newNoLinkError(subject string) error {
	return fmt.Errorf("%w, and it has no link to one that can confirm %s", ErrNoSecondHolder, subject)
}

// getCreatorLocked returns the state of creator, which it adds if necessary.
func (h *holders) getCreatorLocked(creator block.MemberID) *creatorState {
	state := h.creators[creator]
	if state == nil {
		state = &creatorState{}
		h.creators[creator] = state
		h.shared.creatorAdded.Notify()
	}
	return state
}

// confirm records that a sibling holds id, a durable block of the main branch. The caller holds holders.mutex.
func (c *creatorState) confirm(id block.ID) {
	if id.Sequence > c.confirmed.Sequence {
		c.confirmed = id
		c.changed.Notify()
	}
}
