package routing

import (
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
	// maxFollowerWait bounds the wait for siblings that hang, or that have a backlog of their own.
	maxFollowerWait = 2500 * time.Millisecond
)

// followers tracks whether a sibling keeps up with this node. An append with a reference waits until two nodes hold
// the target, so a node that ran ahead of both siblings would expose blocks that its clients cannot use.
type followers struct {
	// totals are the recent sums of the committed sequences, oldest first. The first is at least maxFollowerLag old.
	totals     []timedTotal
	followedAt time.Time
	isWaiting  bool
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
	behindCount := 0
	for _, neighbor := range t.neighbors {
		if neighbor.isSibling && neighbor.hasAnnounced && neighbor.Deficit() > recentCount+minBacklogBlocks {
			behindCount++
		}
	}
	if behindCount < siblingCount {
		state.followedAt = now
	}
	state.isWaiting = behindCount == siblingCount && now.Sub(state.followedAt).Abs() < maxFollowerWait
}
