package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// SaturatedDelay is the processing delay from which a node has no spare CPU time: a whole tick of the replica.
	// A small machine has half of it under the full network's load.
	SaturatedDelay = 20 * time.Millisecond
	// maxReportAgeTicks is how long a follower's report is relied on.
	maxReportAgeTicks = 2

	// A leader is slow if it has slowLeaderFactor times the delay of a follower that is not saturated. Among
	// saturated nodes the delays swing by more than that, and leading would only saturate the next one further.
	slowLeaderFactor = 2
	// Below minSlowLeaderDelay a transfer costs more than it gains. See journal/roofline.md.
	minSlowLeaderDelay = 5 * time.Millisecond
	// Over paths with maxTransferDelay, no follower would get the whole log before the library ends the transfer.
	maxTransferDelay = quorumTicks * TickInterval / 2
	// It yields after slowLeaderTicks.
	slowLeaderTicks = 10
	// A leader yields to a follower that has reached the third node for unreachedTicks while it has not. That exceeds
	// the time by which two links to one node differ in their timeouts, and in their reconnections.
	unreachedTicks = 20
	// A follower does not offer that within recentHangTicks of a hanging write, and each yield doubles the wait up to
	// maxReachBackoff times. Their sum leaves an erasure time to reach the third node within 60 s.
	recentHangTicks = 100
	maxReachBackoff = 3
	// Each yield doubles the node's wait, up to maxYieldBackoff times, so that leadership does not circle among nodes
	// that leading makes slow. After backoffDecayTicks without being slow it forgets one doubling.
	maxYieldBackoff   = 8
	backoffDecayTicks = uint64(10 * time.Minute / TickInterval)
)

// ErrAbdicated is the reason for which a leader with congested links closes them.
var ErrAbdicated = errors.New("the leader steps down")

const slowPathsReason = "its siblings have a faster path to each other"

// balancer moves leadership away from a slow node, since a block is visible only when the slowest node has it, and from
// one that has only slow paths, or cannot publish or witness, or reach a follower. See journal/append-rounds.md and
// journal/half-broken-paths.md.
type balancer struct {
	*Options
	consensus *consensus
	election  *election
	// abdicate ends the leadership without a transfer.
	abdicate func(reason string)

	cost           leadingCost
	slowTicks      int
	unreachedTicks int
	// slowYieldCount and unreadyYieldCount double the wait for a yield of their own kind.
	slowYieldCount, unreadyYieldCount int
	lastSlowTick                      uint64
	// reachBackoff doubles unreachedTicks, until the node has links to both siblings or to neither.
	reachBackoff int
}

func (b *balancer) handleReport(peer *sibling, report *clusterwire.DelayReport) {
	peer.follower.report = *report
	peer.follower.reportExpiryTick = b.Executor.TickCount() + maxReportAgeTicks + 1
}

// sendReport tells the leader the node's delays, if the node could lead.
func (b *balancer) sendReport(leader *sibling) {
	delay, isAvailable := b.Application.GetLoad()
	if isAvailable && b.election.mayCampaign() && b.consensus.getWriteTicks() <= 1 {
		leader.send(&clusterwire.DelayReport{
			ProcessingDelay: min(max(delay, 0), clusterwire.MaxDuration),
			SyncDuration:    min(max(b.consensus.writeLatency, 0), clusterwire.MaxDuration),
			ReachesThird:    b.consensus.siblings.getOther(leader).isAdmitted && !b.consensus.hasHungRecently(),
		})
	}
}

// estimateResponseTime returns how long the follower takes to acknowledge an entry.
func (peer *sibling) estimateResponseTime() time.Duration {
	return peer.path.delay + peer.follower.report.ProcessingDelay + peer.follower.report.SyncDuration
}

// listResponsiveFollowers returns a leader's followers that have a current report and take new entries at once, the
// fastest first.
func (c *consensus) listResponsiveFollowers() (followers []*sibling) {
	for _, peer := range c.siblings {
		if !c.isLeader() || !peer.isAdmitted || c.Executor.TickCount() >= peer.follower.reportExpiryTick {
			continue
		}
		if progress := c.getProgress(peer); !progress.IsPaused() {
			followers = append(followers, peer)
		}
	}
	slices.SortStableFunc(followers, func(first, second *sibling) int {
		return cmp.Compare(first.estimateResponseTime(), second.estimateResponseTime())
	})
	return followers
}

// findFastestFollower returns the first of listResponsiveFollowers, or nil.
func (c *consensus) findFastestFollower() *sibling {
	if followers := c.listResponsiveFollowers(); len(followers) > 0 {
		return followers[0]
	}
	return nil
}

// describeSlowness says why successor would lead much better than this node, which is ready, or returns "".
func (b *balancer) describeSlowness(ownDelay time.Duration, successor *sibling) string {
	report, quorumDelay := &successor.follower.report, b.consensus.siblings.getQuorumPath().delay
	isMachineSlow := b.cost.isMachineSlow(ownDelay, report.ProcessingDelay)
	switch {
	case b.compareReach(successor) < 0:
		return ""
	case b.consensus.siblings.isThirdPathMuchFaster(ownDelay):
		return slowPathsReason
	case isMachineSlow && !isMuchSlower(successor.path.delay, quorumDelay):
		return fmt.Sprintf("a sibling is faster, with a processing delay of %v against %v",
			report.ProcessingDelay.Round(time.Millisecond), ownDelay.Round(time.Millisecond))
	default:
		return ""
	}
}

// compareReach is positive if only follower has a link to the third node, and negative if only the leader has.
func (b *balancer) compareReach(follower *sibling) int {
	switch isReached := b.consensus.siblings.getOther(follower).isAdmitted; {
	case isReached == follower.follower.report.ReachesThird:
		return 0
	case isReached:
		return -1
	default:
		return 1
	}
}

// yieldToReachThird keeps one cut link from leaving a follower without entries, and so without erasures.
func (b *balancer) yieldToReachThird(successor *sibling) {
	if b.consensus.siblings[0].isAdmitted == b.consensus.siblings[1].isAdmitted {
		b.unreachedTicks, b.reachBackoff = 0, 0
	}
	switch {
	case !b.consensus.isLeader() || successor != nil && b.compareReach(successor) <= 0:
		b.unreachedTicks = 0
	case successor == nil: // A follower with a busy disk reports only at the start of each write.
	case b.unreachedTicks < unreachedTicks<<b.reachBackoff:
		b.unreachedTicks++
	case b.consensus.getTransferee() == nil:
		b.unreachedTicks, b.reachBackoff = 0, min(b.reachBackoff+1, maxReachBackoff)
		b.election.startTransfer(successor, "a sibling reaches the third node")
	}
}

func (b *balancer) tick() {
	if b.Executor.TickCount() >= b.lastSlowTick+backoffDecayTicks {
		b.lastSlowTick = b.Executor.TickCount()
		b.slowYieldCount, b.unreadyYieldCount = max(b.slowYieldCount-1, 0), max(b.unreadyYieldCount-1, 0)
	}
	ownDelay, isAvailable := b.Application.GetLoad()
	_, appliedOffset := b.Application.GetApplied()
	b.cost.tick(b.Application.GetHead().Sequence, appliedOffset, b.Executor.Now(), b.consensus.isLeader())
	successor, reason := b.consensus.findFastestFollower(), ""
	b.yieldToReachThird(successor)
	if successor != nil {
		reason = b.describeSlowness(ownDelay, successor)
	}
	quorumPath := b.consensus.siblings.getQuorumPath()
	isCongested := b.consensus.isLeader() && max(quorumPath.delay, quorumPath.queueDelay) >= maxTransferDelay &&
		b.consensus.siblings.isThirdPathMuchFaster(ownDelay)
	if !isCongested && (successor == nil || isAvailable && reason == "") {
		b.slowTicks = max(b.slowTicks-1, 0)
		return
	}
	b.slowTicks++
	b.lastSlowTick = b.Executor.TickCount()
	yieldCount := &b.slowYieldCount
	if !b.Application.HasKeyAndSpace() {
		yieldCount, reason = new(0), "it has no usable signing key, or is low on disk space" // Leading causes neither.
	} else if !isAvailable {
		yieldCount, reason = &b.unreadyYieldCount, "it is not ready"
	}
	if b.slowTicks < slowLeaderTicks<<*yieldCount || b.consensus.getTransferee() != nil {
		return
	}
	b.slowTicks = 0
	*yieldCount = min(*yieldCount+1, maxYieldBackoff)
	if isCongested {
		b.abdicate(slowPathsReason)
	} else {
		b.election.startTransfer(successor, reason)
	}
}

// abdicate leaves the election to the followers. It closes the links, whose queues would keep them waiting for entries.
func (n *Node) abdicate(reason string) {
	n.options.Logger.Warn("the leader steps down", "reason", reason)
	n.election.abstentionTicks = abstentionTicks
	n.consensus.raiseTerm(n.siblings[0], n.consensus.term+1)
	for _, peer := range n.siblings {
		if peer.link != nil {
			n.closeLink(peer, fmt.Errorf("%w, because %s", ErrAbdicated, reason))
		}
	}
}
