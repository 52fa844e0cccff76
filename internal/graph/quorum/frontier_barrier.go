package quorum

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// FrontierBarrier precedes a lookup whose result can be negative or claims to be complete. It is passed once the node
// holds what one recovered sibling held after the barrier's start. Two nodes hold whatever any node has shown, and
// one of them is this node or that sibling. See journal/read-barriers.md.
//
// Its exported methods belong to one goroutine.
type FrontierBarrier struct {
	tracker        *Tracker
	selectsCreator func(block.MemberID) bool
	startedAt      time.Time
	isAbandoned    atomic.Bool
	// received takes one frontier per sibling.
	received chan *siblingFrontier
	// targets has the missing heads of each frontier that was taken from received.
	targets [][]block.ID
}

// StartFrontierBarrier returns a barrier for the documents, and for the blocks of the creators that selectsCreator
// accepts. With nil it covers no blocks. The siblings are asked for up to MaxStaleness.
func (t *Tracker) StartFrontierBarrier(selectsCreator func(block.MemberID) bool) *FrontierBarrier {
	barrier := &FrontierBarrier{
		tracker: t, selectsCreator: selectsCreator, startedAt: t.options.Loop.Now(),
		received: make(chan *siblingFrontier, network.NodeCount-1),
	}
	t.options.Loop.Post(func() {
		for _, sibling := range t.links.siblings {
			t.frontiers.addRequest(sibling, barrier)
		}
	})
	return barrier
}

// AwaitSiblingFrontier waits for a new FrontierBarrier. It returns ErrStale when ctx ends, when the node has come no
// closer for MaxStaleness, and at once if it is recovering or has no link to a sibling.
func (t *Tracker) AwaitSiblingFrontier(ctx context.Context, selectsCreator func(block.MemberID) bool) error {
	if err := t.checkRecovered(selectsCreator != nil); err != nil || t.recovery.isAlone() {
		return err
	}
	if t.links.siblingMask.Load() == 0 {
		return fmt.Errorf("%w: it has no link to a sibling", ErrStale)
	}
	barrier := t.StartFrontierBarrier(selectsCreator)
	defer barrier.isAbandoned.Store(true)
	progressTimer, missingCount := time.NewTimer(MaxStaleness), uint64(math.MaxUint64)
	defer progressTimer.Stop()
	for changed := t.options.Store.Changed(); !barrier.IsPassed(); {
		if missingCount == math.MaxUint64 {
			missingCount = barrier.countMissing()
		}
		select {
		case frontier := <-barrier.received:
			barrier.addTarget(frontier)
		case <-progressTimer.C:
			previousCount := missingCount
			if missingCount = barrier.countMissing(); missingCount >= previousCount {
				return barrier.describeFailure()
			}
			progressTimer.Reset(MaxStaleness)
		case <-changed:
			changed = t.options.Store.Changed()
		case <-ctx.Done():
			return barrier.describeFailure()
		}
	}
	return nil
}

func (b *FrontierBarrier) describeFailure() error {
	if len(b.targets) > 0 {
		return fmt.Errorf("%w: a sibling holds blocks that it has yet to store", ErrStale)
	}
	return fmt.Errorf("%w: no recovered sibling has reported its frontier", ErrStale)
}

// countMissing returns how many blocks the node lacks of the nearest target, or math.MaxUint64 without one.
func (b *FrontierBarrier) countMissing() uint64 {
	count := uint64(math.MaxUint64)
	for _, heads := range b.targets {
		count = min(count, countMissing(b.tracker.options.Store.Durable(), heads))
	}
	return count
}

// IsPassed reports whether a lookup that follows covers all that the organization had shown at the barrier's start.
func (b *FrontierBarrier) IsPassed() bool {
	if b.tracker.checkRecovered(b.selectsCreator != nil) != nil {
		return false
	}
	for len(b.received) > 0 {
		b.addTarget(<-b.received)
	}
	for index := range b.targets {
		if b.targets[index] = skipReached(b.tracker.options.Store.Durable(), b.targets[index]); len(b.targets[index]) == 0 {
			return true
		}
	}
	return b.tracker.recovery.isAlone()
}

func (b *FrontierBarrier) addTarget(frontier *siblingFrontier) {
	// A frontier omits the forks that other creators' blocks point to.
	needsAll := b.selectsFork(frontier)
	b.targets = append(b.targets, slices.DeleteFunc(slices.Clone(frontier.missing), func(head block.ID) bool {
		return b.selectsCreator == nil || !needsAll && !b.selectsCreator(head.Creator)
	}))
}

func (b *FrontierBarrier) selectsFork(frontier *siblingFrontier) bool {
	return b.selectsCreator != nil && slices.ContainsFunc(frontier.forked, b.selectsCreator)
}

func (b *FrontierBarrier) acceptFrontier(frontier *siblingFrontier) bool {
	if !frontier.isQuorum {
		return false // A replacement of one of the two may show blocks together with the third node.
	}
	isUsable := frontier.areDocumentsRecovered
	if b.needsHeads() {
		isUsable = frontier.isRecovered && (!frontier.isTruncated || !b.selectsFork(frontier))
	}
	if isUsable {
		b.received <- frontier
	}
	return isUsable
}

func (b *FrontierBarrier) needsHeads() bool { return b.selectsCreator != nil }

func (b *FrontierBarrier) isFinished(now time.Time) bool {
	return b.isAbandoned.Load() || now.Sub(b.startedAt).Abs() > MaxStaleness
}
