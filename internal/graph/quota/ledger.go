// Package quota bounds what each member makes a node store. A block that it does not admit is deferred, never rejected.
//
// A node keeps two token buckets for each member. The account pays for the member's main branch. The allowance pays
// for the forks, and the blocks beyond their creator's account, that the member sponsors by having them in its past.
//
//   - A fork, or a barred member's block, is admitted only from a sibling, or with a sponsor in good standing.
//   - A range that its own creator sends has a sponsor only on the main branch, and with limited overhead.
//   - A block that a sibling holds, or by hash a quorum of peers, needs no balance. It is still debited, down to zero.
//
// The package is a state machine on the replica's loop.
package quota

import (
	"cmp"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/roster"
)

// Unlimited is the limit of a member in good standing with a balance.
const Unlimited = math.MaxUint64

// ComputePeerQuorum returns how many of peerCount peers exempt a block by holding it: over a third.
// peerCount excludes barred members, and the block's creator and sponsor.
func ComputePeerQuorum(peerCount int) int { return peerCount/3 + 1 }

// Holdings tells how far a creator's chain has spread, by the sequences that neighbors advertise.
// A neighbor may hold another block at a sequence, so these decide what to request, and exempt nothing.
type Holdings interface {
	// GetSequenceAtPeerQuorum also reports whether there is any unbarred peer other than creator.
	GetSequenceAtPeerQuorum(creator block.MemberID) (sequence uint64, hasPeers bool)
	// GetSequenceAtAnyPeer returns Unlimited if the organization has no peers.
	GetSequenceAtAnyPeer(creator block.MemberID) uint64
	GetSequenceAtAnySibling(creator block.MemberID) uint64
	HaveMostPeersReported() bool
}

// Options configures a Ledger.
type Options struct {
	Loop eventloop.Loop
	// FS and Directory locate the saved balances.
	FS        vfs.FS
	Directory string
	Self      block.MemberID
	// IsRestored is set if all three nodes may have lost the own account's balance.
	IsRestored bool
	// View is the store's committed view.
	View     blockstore.View
	Holdings Holdings
	Logger   *slog.Logger
	// SetLimit receives the last sequence of a member that is worth requesting, whenever it may have changed.
	SetLimit func(member block.MemberID, limit uint64)
	// OnFailure runs on the loop when the balances cannot be saved.
	OnFailure func(error)
}

// Ledger holds a node's accounts and allowances. Its methods belong to the loop, unless they say otherwise.
type Ledger struct {
	options Options
	members map[block.MemberID]*memberState
	order   []*memberState // as the roster lists the members
	own     ownState
	tips    tipBudget
	file    balanceFile
	sweep   sweep
	// referenceLimits maps a member's ID to the result of GetReferenceLimit, unless that is Unlimited.
	referenceLimits     sync.Map
	allowanceDebitCount uint64
	refilledAt          time.Time
	// isNew means that the store was empty at the start, and the node has not yet learned the history's extent.
	isNew          bool
	isFrontierFull bool
}

// Open returns a ledger without members.
func Open(options Options) (*Ledger, error) {
	l := &Ledger{options: options, members: map[block.MemberID]*memberState{}, refilledAt: options.Loop.Now()}
	l.own.refilledAt, l.own.reportedBytes = l.refilledAt, map[block.MemberID]float64{}
	l.tips.branchBytes = map[block.Hash]float64{}
	l.isNew = len(options.View.MainHeads()) == 0
	return l, l.loadBalances()
}

// SetMembers applies the members' quotas and standing.
func (l *Ledger) SetMembers(members *roster.Roster, isConvicted func(block.MemberID) bool) {
	convictionCount := 0
	for _, member := range members.Members() {
		if isConvicted(member.ID) {
			convictionCount++
		}
	}
	l.order = nil
	for _, member := range members.Members() {
		current := l.members[member.ID]
		if current == nil {
			current = l.file.restoreMember(member.ID)
			sample := headSample{l.options.View.Head(member.ID).Sequence, current.account.usedBytes}
			current.pacing = pacingState{settled: sample, latest: sample}
			current.refilledDuration = l.sweep.elapsed
			l.members[member.ID] = current
		}
		switch {
		case isConvicted(member.ID):
			current.standingLimit = 0
		case member.Revocation != nil:
			current.standingLimit = member.Revocation.Sequence
		default:
			current.standingLimit = Unlimited
		}
		current.setQuota(member.Quota, cmp.Or(members.Settings().Quota, roster.DefaultQuota()), convictionCount)
		l.order = append(l.order, current)
		l.sweep.watch(current)
		l.updateLimit(current)
	}
	l.updateOwnUsage()
}

// MayAdmitLive reports whether a live range of creator that is within its limit may enter the gate. That limit goes
// by sequence, so the account's overdraft is bounded. Beyond it, blocks arrive in packs, and are exempted by hash.
func (l *Ledger) MayAdmitLive(creator block.MemberID) bool { return l.MayAdmitLiveAfter(creator, 0) }

// MayAdmitLiveAfter is MayAdmitLive after the ranges that wait in the gate, whose pendingCost is not charged yet.
func (l *Ledger) MayAdmitLiveAfter(creator block.MemberID, pendingCost int64) bool {
	current := l.members[creator]
	return creator == l.options.Self || current.account.getBalance()-float64(pendingCost) > -2*current.getResumeBytes()
}

// HasSpentBranches reports that a member's allowance pays for no further direct branch. Its tips alone never cause that.
func (l *Ledger) HasSpentBranches(member block.MemberID) bool {
	current := l.members[member]
	return current != nil && current.branchCounts.Direct >= current.maxBranchCounts.Direct
}

// ComputeCost returns what Charge debits for a range of a member of the roster.
func (l *Ledger) ComputeCost(signed *block.HashedRange) int64 {
	return int64(l.members[signed.Creator].computeCost(signed))
}

// MayAdmitLiveKeys reports whether the account of creator covers credentialCount credentials. The count includes
// those that wait in the gate, which are not charged yet.
func (l *Ledger) MayAdmitLiveKeys(creator block.MemberID, credentialCount int) bool {
	current := l.members[creator]
	return creator == l.options.Self || current.hasBalance(current.computeKeyCost(credentialCount))
}

// Charge debits the accounts of a stored group's creators. isLive tells that it has passed the gate.
func (l *Ledger) Charge(group []*block.HashedRange, isLive bool) {
	for _, signed := range group {
		creator := l.members[signed.Creator]
		if creator == nil {
			continue // A sibling's pack can extend a stored chain whose creator is not, or not yet, in the roster.
		}
		l.refillMember(creator)
		l.adoptSiblingAllowance(creator, signed.Last())
		if creator.id == l.options.Self {
			l.chargeOwnRange(creator, signed)
			continue
		}
		cost := creator.computeCost(signed)
		l.tips.recordRange(creator, signed, cost)
		// What a pack brings beyond the balance is sponsored or exempt.
		if isLive || creator.account.getBalance() > 0 {
			creator.account.usedBytes += cost
		}
		if creator.account.getBalance() <= 0 && !creator.isExhausted {
			l.updateLimit(creator)
		}
		if !creator.needsWatching() {
			continue
		}
		l.sweep.watch(creator)
		if !creator.pacing.hasReferenceLimit() {
			l.updateReferenceLimit(creator)
		}
	}
}

func (l *Ledger) updateLimit(current *memberState) {
	switch balance := current.account.getBalance(); {
	case current.id == l.options.Self: // The organization limits itself before it signs.
	case balance >= current.getResumeBytes():
		current.isExhausted = false
	case balance <= 0 && !current.isExhausted:
		current.isExhausted = true
		if !current.isBarred() && current.historySequence == 0 {
			l.options.Logger.Warn("a member has exhausted its storage quota; its blocks are deferred", "member", current.id)
		}
	}
	l.options.SetLimit(current.id, l.getLimit(current))
}

// getLimit returns the last sequence at which a range of a member may be admitted without a sponsor.
func (l *Ledger) getLimit(current *memberState) uint64 {
	if !current.isExhausted {
		return current.standingLimit
	}
	atPeers, _ := l.options.Holdings.GetSequenceAtPeerQuorum(current.id)
	return min(current.standingLimit, max(atPeers, l.options.Holdings.GetSequenceAtAnySibling(current.id)))
}

// ListPackLimits returns the members whose blocks a fetch should bring only up to some sequence.
func (l *Ledger) ListPackLimits() (limits []wire.Limit) {
	for _, current := range l.order {
		if limit := l.getLimit(current); limit != Unlimited && current.id != l.options.Self {
			limits = append(limits, wire.Limit{Creator: current.id, Sequence: limit})
		}
	}
	return limits
}

// Usage is one member's use of its quota.
type Usage struct {
	Member block.MemberID
	Quota  roster.Quota
	// UsedBytes is the part of the account that has not been refilled yet.
	UsedBytes uint64
	// SponsoredBytes is what the member has paid for others' blocks since the node started.
	SponsoredBytes uint64
	// SponsoredBranchCount is the number of fork branches that the member has ever brought.
	SponsoredBranchCount uint64
	// AllowanceUsedShare is the spent part of the allowance's bytes or branches, whichever is larger.
	// It is at least 1 while a block of the member waits for more branches than are left.
	AllowanceUsedShare float64
	// IsExhausted reports that the member's blocks are deferred.
	IsExhausted bool
	IsBarred    bool
}

// ListUsage returns the usage of each member.
func (l *Ledger) ListUsage() []Usage {
	usages := make([]Usage, len(l.order))
	for index, current := range l.order {
		account, allowance := &current.account, &current.allowance
		counts, limit := current.branchCounts, current.maxBranchCounts
		branchShare := max(float64(counts.Direct)/float64(limit.Direct), float64(counts.Indirect)/float64(limit.Indirect))
		if current.credit.isWaiting() {
			branchShare = max(branchShare, 1)
		}
		quota := roster.Quota{BaseBytes: uint64(account.capacity), BytesPerSecond: uint64(account.bytesPerSecond)}
		usages[index] = Usage{
			Member:               current.id,
			Quota:                quota,
			UsedBytes:            uint64(account.usedBytes),
			SponsoredBytes:       current.sponsoredBytes,
			SponsoredBranchCount: counts.Direct + counts.Indirect,
			AllowanceUsedShare:   max(allowance.usedBytes/allowance.capacity, branchShare),
			IsExhausted:          current.isExhausted && !current.isBarred(),
			IsBarred:             current.isBarred(),
		}
	}
	return usages
}
