package routing

import (
	"math"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

const (
	siblingCount = network.NodeCount - 1
	// maxFollowerLag is how far a node runs ahead of both siblings. It covers a pack's way to a busy sibling, and that
	// sibling's advertisement.
	maxFollowerLag = 700 * time.Millisecond
	// congestedFollowerLag is that lead on congested links, in the recent traffic. A busy node adds its own delay.
	congestedFollowerLag = 250 * time.Millisecond
	// The node stops waiting for siblings that hang, or that have a long backlog of their own: those that do not close
	// 1/closingDivisor of the gap within maxFollowerWait. It tries again after followerRetryDelay.
	maxFollowerWait    = 2500 * time.Millisecond
	closingDivisor     = 8
	followerRetryDelay = 10 * time.Second
)

// followers tracks whether a sibling keeps up with this node. An append with a reference waits until two nodes hold
// the target, so a node that ran ahead of both siblings would expose blocks that its clients cannot use.
type followers struct {
	// totals are the recent sums of the committed sequences, oldest first. The first is at least maxFollowerLag old.
	totals []timedTotal
	// checkedDeficit is what the nearer sibling lacked at checkedAt, when it last followed or was closing the gap.
	checkedDeficit uint64
	checkedAt      time.Time
	isWaiting      bool
}

type timedTotal struct {
	total uint64
	at    time.Time
}

// IsWaitingForSiblings reports that the node should take nothing from other organizations, since both siblings lack
// blocks that it has held for a while. One faulty sibling never causes that.
func (t *Table) IsWaitingForSiblings() bool { return t.followers.isWaiting }

// UpdateFollowers updates IsWaitingForSiblings. Call it before each pack from outside.
func (t *Table) UpdateFollowers(now time.Time) {
	state := &t.followers
	var total uint64
	for index := range t.creators {
		total += t.creators[index].committed
	}
	if len(state.totals) == 0 || now.Sub(state.totals[len(state.totals)-1].at).Abs() >= maxFollowerLag/16 {
		state.totals = append(state.totals, timedTotal{total, now})
	}
	for len(state.totals) > 1 && now.Sub(state.totals[1].at).Abs() >= maxFollowerLag {
		state.totals = state.totals[1:]
	}
	recentCount := total - min(state.totals[0].total, total)
	if t.IsCongested(now) {
		// A window of packs commits in an instant, but crosses a slow link to the sibling in seconds.
		lag := congestedFollowerLag + time.Duration(extensionPerDelay*t.load.ownDelay)*time.Millisecond
		rate := max(t.load.blocksPerSecond, float64(recentCount)/maxFollowerLag.Seconds())
		recentCount = min(recentCount, uint64(rate*lag.Seconds()))
	}
	behindCount, lowestDeficit := 0, uint64(math.MaxUint64)
	for _, neighbor := range t.neighbors {
		if !neighbor.isSibling || !neighbor.hasAnnounced {
			continue
		}
		deficit := neighbor.Deficit()
		lowestDeficit = min(lowestDeficit, deficit)
		if deficit > recentCount+minBacklogBlocks {
			behindCount++
		}
	}
	elapsed := now.Sub(state.checkedAt).Abs()
	isClosing := lowestDeficit <= state.checkedDeficit-state.checkedDeficit/closingDivisor
	if behindCount < siblingCount || isClosing || elapsed >= followerRetryDelay {
		state.checkedAt, state.checkedDeficit, elapsed = now, lowestDeficit, 0
	}
	// Packs that were committed just before the wait began are part of the gap to be closed.
	if elapsed < maxFollowerWait {
		state.checkedDeficit = max(state.checkedDeficit, lowestDeficit)
	}
	state.isWaiting = behindCount == siblingCount && elapsed < maxFollowerWait
}
