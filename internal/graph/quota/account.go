package quota

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

const (
	// An allowance is this many quotas. Each of an honest member's nodes can have admitted one account of a forker, and
	// one more quota covers their overdrafts. From a second forker, each can have admitted that first allowance too.
	oneForkerMultiplier = network.NodeCount + 1
	maxMultiplier       = network.NodeCount * (1 + oneForkerMultiplier)

	// MaxSponsoredBranchCount is how many branches one accomplice of a forker can give a node under the genesis quota,
	// and how many a barred sponsor brings. A branch stays in memory for good, so only branchCredit exceeds a count.
	MaxSponsoredBranchCount = 1000
	// MaxDirectBranchCount of them are direct. The rest are the forked ends of ranges that the accomplice relays, and
	// exceed the direct branches at all of a member's nodes.
	MaxDirectBranchCount  = MaxSponsoredBranchCount / (network.NodeCount + 2)
	maxRelayedBranchCount = MaxSponsoredBranchCount - MaxDirectBranchCount
	// MaxIndirectBranchCount is the limit of a sponsor in good standing. An accomplice can point to all that it has
	// given that sponsor's nodes, and cannot use this limit itself: an indirect branch takes a third member's signature.
	MaxIndirectBranchCount = network.NodeCount*MaxSponsoredBranchCount + MaxDirectBranchCount

	// overheadShare of a base is the capacity of memberState.overhead. An organization's tips leave that much of its
	// allowance unused.
	overheadShare = (1 - ownBranchShare) * oneForkerMultiplier

	// resumePeriod of refill ends an exhaustion, so that limits and fetches do not change with every range.
	resumePeriod = 5 * time.Second
)

// bucket is a token bucket of bytes. It pays for a range while it has any balance, so it can be overdrawn.
type bucket struct{ capacity, bytesPerSecond, usedBytes float64 }

func (b *bucket) getBalance() float64 { return b.capacity - b.usedBytes }

func (b *bucket) refill(seconds float64) { b.usedBytes = max(b.usedBytes-seconds*b.bytesPerSecond, 0) }

// memberState is what a node keeps about one member.
type memberState struct {
	id block.MemberID
	// account pays for the member's main branch, and allowance for the blocks that it sponsors.
	account, allowance bucket
	// refilledDuration is the part of sweep.elapsed for which the buckets were refilled.
	refilledDuration              time.Duration
	isWatched                     bool
	branchCounts, maxBranchCounts blockstore.BranchCounts
	maxRelayedCount               uint64
	credit                        branchCredit
	// overhead limits what all sponsors together pay for the signatures and keys of ranges that the member itself
	// sends.
	overhead bucket
	// relayedEnds are ranges of the member's forks, and relayedBranchCount counts the branches that the ranges which it
	// has relayed have caused, less the refill. Both are kept in memory only.
	relayedEnds        []*relayedEnd
	relayedBranchCount float64
	// siblingAllowance is a sibling's report that is ahead of this node's head of the member, or nil.
	siblingAllowance *wire.Allowance
	// siblingIndirectCount is the highest count of indirect branches that a sibling has reported, at siblingIndirectAt.
	siblingIndirectCount uint64
	siblingIndirectAt    time.Time
	// sponsoredBytes is the sum of the allowance's debits since the node started.
	sponsoredBytes uint64
	// isExhausted means that the account ran out, and has not refilled by getResumeBytes since.
	isExhausted bool
	// standingLimit is the last sequence that the member's standing admits without a sponsor.
	standingLimit uint64
	// historySequence ends the history that a new node is loading, or is 0.
	historySequence uint64
	pacing          pacingState
	// latestBranch is that of the member's last stored range.
	latestBranch branchCost
}

// setQuota follows the change of standingLimit.
func (m *memberState) setQuota(quota, genesisQuota roster.Quota, convictionCount int) {
	multiplier := float64(oneForkerMultiplier)
	if convictionCount > 1 {
		multiplier = maxMultiplier
	}
	base, rate := float64(quota.BaseBytes), float64(quota.BytesPerSecond)
	m.account.capacity, m.account.bytesPerSecond = base, rate
	m.allowance.capacity, m.allowance.bytesPerSecond = multiplier*base, multiplier*rate
	m.overhead.capacity, m.overhead.bytesPerSecond = overheadShare*base, rate
	scale := base / float64(genesisQuota.BaseBytes)
	m.maxBranchCounts.Direct = uint64(scale * MaxDirectBranchCount)
	m.maxBranchCounts.Indirect = uint64(scale * MaxIndirectBranchCount)
	m.maxRelayedCount = uint64(scale * maxRelayedBranchCount)
	if m.isBarred() {
		m.maxBranchCounts.Indirect = m.maxRelayedCount
	}
}

func (m *memberState) isBarred() bool { return m.standingLimit != Unlimited }

func (m *memberState) getResumeBytes() float64 {
	return min(resumePeriod.Seconds()*m.account.bytesPerSecond, m.account.capacity/8)
}

// hasBalance reports whether the account pays for another range after plannedBytes. Those include the range's keys,
// which never overdraw an account: one range of them would cost hundreds of MiB.
func (m *memberState) hasBalance(plannedBytes float64) bool {
	return !m.isExhausted && m.account.getBalance() > plannedBytes
}

func (m *memberState) debitAllowance(byteCount float64, branchCounts blockstore.BranchCounts, now time.Time) {
	m.allowance.usedBytes += byteCount
	m.credit.debit(m.branchCounts.Direct, branchCounts.Direct, m.maxBranchCounts.Direct)
	m.credit.debit(m.branchCounts.Indirect, branchCounts.Indirect, m.maxBranchCounts.Indirect)
	m.branchCounts = m.branchCounts.Add(branchCounts)
	m.sponsoredBytes += uint64(byteCount)
	m.pacing.sponsoredAt = now
}
