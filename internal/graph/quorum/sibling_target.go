package quorum

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// siblingTarget is a FrontierBarrier for one particular sibling, without a timeout. It belongs to the loop.
//
// It takes a new frontier from each new link: a sibling that has reconnected may have lost blocks that exist nowhere
// else, so its earlier frontier could be unreachable.
type siblingTarget struct {
	nodeIndex int
	// needsRecovered refuses the frontier of a sibling that is recovering.
	needsRecovered bool
	// needsThird refuses a frontier that does not cover the third node's.
	needsThird  bool
	isAbandoned bool

	askedLink *Link
	// onFrontier schedules the next updateTarget.
	onFrontier  func()
	hasFrontier bool
	missing     []block.ID
	isReached   atomic.Bool
}

func (t *siblingTarget) acceptFrontier(frontier *siblingFrontier) bool {
	isUsable := !frontier.isTruncated && (frontier.isRecovered || !t.needsRecovered) &&
		(frontier.holdsThird || !t.needsThird)
	if isUsable {
		t.hasFrontier, t.missing = true, frontier.missing
		t.onFrontier()
	}
	return isUsable
}

func (*siblingTarget) needsHeads() bool { return true }

func (t *siblingTarget) isFinished(time.Time) bool { return t.isReached.Load() || t.isAbandoned }

func (t *Tracker) updateTarget(target *siblingTarget) {
	if target == nil || target.isReached.Load() {
		return
	}
	for _, open := range t.links.siblings {
		if open.nodeIndex == target.nodeIndex && open != target.askedLink {
			target.askedLink, target.onFrontier = open, func() { t.options.Post(func() {}) }
			t.frontiers.addRequest(open, target)
		}
	}
	target.missing = skipReached(t.options.Store.Durable().WithArchiveBudget(), target.missing)
	target.isReached.Store(target.hasFrontier && len(target.missing) == 0)
}

func (t *siblingTarget) describeWait(view blockstore.View) string {
	if !t.hasFrontier {
		return fmt.Sprintf("a link to node %d and its roster updates", t.nodeIndex)
	}
	return fmt.Sprintf("%d blocks that node %d holds", max(countMissing(view, t.missing), 1), t.nodeIndex)
}

// countMissing returns by how many blocks heads exceed the main branches of view.
func countMissing(view blockstore.View, heads []block.ID) (count uint64) {
	for _, head := range heads {
		count += head.Sequence - min(head.Sequence, view.Head(head.Creator).Sequence)
	}
	return count
}

// StartPartnerBarrier precedes a voucher for the sibling at nodeIndex, which may then recover from this node alone.
// isPassed reports whether this node holds all that the sibling, once recovered, held after the call. A further call
// for that sibling ends the wait.
func (t *Tracker) StartPartnerBarrier(nodeIndex int) (isPassed func() bool) {
	target := &siblingTarget{nodeIndex: nodeIndex, needsRecovered: true}
	t.options.Post(func() { t.partnerTargets[nodeIndex] = target })
	return target.isReached.Load
}
