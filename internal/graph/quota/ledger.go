// Package quota bounds what each member makes a node store.
//
// A member's account is a token bucket: it holds at most the quota's base, refills at its rate, and
// pays for every range of the member that enters the store. While it is exhausted, the member's
// blocks are deferred, never rejected. Two rules keep honest nodes convergent all the same:
//
//   - A block that a sibling or most peers hold is admitted whatever the balance. So a new or
//     returning node is never throttled, and no coalition of fewer peers gains anything.
//   - Any other block, such as a fork, is admitted if a sponsor pays for it: a member in good
//     standing whose signed block has it in its past.
//
// The package is a state machine on the replica's loop.
package quota

import (
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/roster"
)

// Unlimited is the limit of a member in good standing with a balance.
const Unlimited = math.MaxUint64

const (
	// maxDebtBytes exceeds what the gate can hold of one creator, so no overshoot is forgiven. It is
	// finite because a returning node also charges what others admitted while its accounts were full.
	maxDebtBytes = 8 << 20
	// resumePeriod of refill ends an exhaustion, so that limits and fetches do not change with every range.
	resumePeriod = 5 * time.Second
)

// Holdings tells how far a creator's chain has spread, as neighbors advertise it.
type Holdings interface {
	// GetSequenceAtMostPeers returns the highest sequence that over half of the
	// peers hold, one of them other than the creator.
	GetSequenceAtMostPeers(creator block.MemberID) uint64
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
	// View is the store's committed view.
	View     blockstore.View
	Holdings Holdings
	Logger   *slog.Logger
	// SetLiveLimit receives the last sequence of a member that may start a live range, whenever it may have changed.
	SetLiveLimit func(member block.MemberID, limit uint64)
	// OnFailure runs on the loop when the balances cannot be saved.
	OnFailure func(error)
}

type account struct {
	id         block.MemberID
	base, rate int64
	// balance is negative after an overshoot. savedBalance is the one in the file.
	balance, savedBalance float64
	isExhausted           bool
	// liveLimit is what the member's standing allows.
	liveLimit uint64
	// barredHead is the sequence that the store held when the member was barred.
	barredHead uint64
	// freeSequence ends the history that a new node takes without charge.
	freeSequence uint64
	// forkTip is the last sponsored block off the main branch.
	forkTip block.ID
	// importedAt is when the member last pointed to a block that needs a sponsor.
	importedAt     time.Time
	sponsoredBytes uint64
	spread         spread
	flood          floodState
}

func (a *account) isBarred() bool { return a.liveLimit != Unlimited }

func (a *account) getUsedBytes() float64 { return float64(a.base) - a.balance }

// getUsedShare returns the part of the base that is spent.
func (a *account) getUsedShare() float64 { return 1 - a.balance/float64(a.base) }

// Ledger holds a node's accounts. Only CheckOwnQuota and GetReferenceLimit are safe off the loop.
type Ledger struct {
	options  Options
	accounts map[block.MemberID]*account
	order    []*account // as the roster lists the members
	barred   []block.MemberID
	own      ownUsage
	// referenceLimits maps the ID of each flooding member to a sequence.
	referenceLimits sync.Map
	// restoredUsage has the used bytes that the file held at the start.
	restoredUsage map[block.MemberID]uint64
	refilledAt    time.Time
	// isNew means that the store was empty at the start, and the node has not yet learned the history's extent.
	isNew    bool
	isSaving bool
}

// Open returns a ledger without members.
func Open(options Options) (*Ledger, error) {
	l := &Ledger{options: options, accounts: map[block.MemberID]*account{}, refilledAt: options.Loop.Now()}
	l.isNew = len(options.View.MainHeads()) == 0
	return l, l.load()
}

// SetMembers applies the members' quotas and standing.
func (l *Ledger) SetMembers(state *membership.State) {
	l.order, l.barred = nil, nil
	for _, member := range state.Roster.Members() {
		current := l.getOrCreateAccount(member)
		// A higher base is available at once.
		raise := float64(int64(member.Quota.BaseBytes) - current.base)
		current.base, current.rate = int64(member.Quota.BaseBytes), int64(member.Quota.BytesPerSecond)
		current.balance, current.savedBalance = current.balance+raise, current.savedBalance+raise
		if !current.isBarred() {
			current.barredHead = l.options.View.Head(member.ID).Sequence
		}
		switch {
		case state.IsConvicted(member.ID):
			current.liveLimit = 0
		case member.Revocation != nil:
			current.liveLimit = member.Revocation.Sequence
		default:
			current.liveLimit = Unlimited
		}
		if current.isBarred() {
			l.barred = append(l.barred, member.ID)
		}
		l.order = append(l.order, current)
		l.updateExhaustion(current)
		l.publishLimit(current)
	}
	l.updateOwnUsage()
}

func (l *Ledger) getOrCreateAccount(member *roster.Member) *account {
	if existing := l.accounts[member.ID]; existing != nil {
		return existing
	}
	created := &account{id: member.ID, base: int64(member.Quota.BaseBytes), liveLimit: Unlimited}
	created.balance = float64(created.base) - float64(l.restoredUsage[member.ID])
	created.savedBalance = created.balance
	sample := floodSample{l.options.View.Head(member.ID).Sequence, created.getUsedBytes()}
	created.flood = floodState{settled: sample, latest: sample}
	l.accounts[member.ID] = created
	return created
}

// Charge makes the creators of a stored group pay for it.
func (l *Ledger) Charge(group []*block.HashedRange) {
	for _, signed := range group {
		creator := l.accounts[signed.Creator]
		if signed.Last() <= creator.freeSequence || l.isOwnHistory(signed) {
			continue
		}
		floor := min(creator.balance, -maxDebtBytes)
		creator.balance = max(creator.balance-float64(computeDiskCost(signed)), floor)
		creator.balance -= float64(creator.computeKeyCost(signed))
		if len(l.barred) > 0 && l.isImporting(signed) {
			creator.importedAt = l.options.Loop.Now()
		}
		if creator.balance <= 0 && !creator.isExhausted {
			l.updateExhaustion(creator)
			l.publishLimit(creator)
		}
		l.updateReferenceLimit(creator)
	}
}

// isImporting reports whether a range points to a block that its creator was not known to have before it was barred.
func (l *Ledger) isImporting(signed *block.HashedRange) bool {
	for _, pointer := range signed.Pointers() {
		target := pointer.ID
		if !slices.Contains(l.barred, target.Creator) {
			continue
		}
		if target.Sequence > l.accounts[target.Creator].barredHead {
			return true
		}
		if hash, err := l.options.View.HashAt(target.Creator, target.Sequence); err != nil || hash != target.Hash {
			return true
		}
	}
	return false
}

// Advance refills the accounts and follows the neighbors' advertisements.
// isRecovered tells that the node holds what its siblings held when it started.
func (l *Ledger) Advance(now time.Time, isRecovered bool) {
	seconds := now.Sub(l.refilledAt).Seconds()
	l.refilledAt = now
	for _, current := range l.order {
		refill := seconds * float64(current.rate)
		if current.id == l.options.Self {
			refill *= l.getOwnRefillShare(now)
		}
		current.balance = min(current.balance+refill, float64(current.base))
		l.sampleSpread(current, now)
		l.sampleFlood(current, now)
		if l.isNew {
			l.extendFreeSequence(current, isRecovered)
		}
		if current.isExhausted {
			l.updateExhaustion(current)
			l.publishLimit(current)
		}
		l.updateReferenceLimit(current)
	}
	l.isNew = l.isNew && (!isRecovered || !l.options.Holdings.HaveMostPeersReported())
	l.updateOwnUsage()
	l.saveIfOutdated()
}

// extendFreeSequence lets a new node take the history without charge. Other nodes admitted it over
// a long time, and paying for it at once would make every busy member look like a flooder.
func (l *Ledger) extendFreeSequence(current *account, isRecovered bool) {
	holdings := l.options.Holdings
	current.freeSequence = max(current.freeSequence, holdings.GetSequenceAtMostPeers(current.id))
	if !isRecovered {
		current.freeSequence = max(current.freeSequence, holdings.GetSequenceAtAnySibling(current.id))
	}
}

func (l *Ledger) updateExhaustion(current *account) {
	resumeBalance := min(resumePeriod.Seconds()*float64(current.rate), float64(current.base)/8)
	switch {
	case current.id == l.options.Self: // The organization limits itself before it signs.
	case current.balance >= resumeBalance:
		current.isExhausted = false
	case current.balance <= 0 && !current.isExhausted:
		current.isExhausted = true
		if !current.isBarred() {
			l.options.Logger.Warn("a member has exhausted its storage quota; its blocks are deferred",
				"member", current.id, "sponsored_bytes", current.sponsoredBytes)
		}
	}
}

func (l *Ledger) publishLimit(current *account) {
	limit := current.liveLimit
	if current.isExhausted {
		limit = min(limit, l.getWidelyHeldSequence(current.id))
	}
	l.options.SetLiveLimit(current.id, limit)
}

// getWidelyHeldSequence returns the last sequence of a member that is admitted whatever its balance.
func (l *Ledger) getWidelyHeldSequence(member block.MemberID) uint64 {
	holdings := l.options.Holdings
	return max(holdings.GetSequenceAtMostPeers(member), holdings.GetSequenceAtAnySibling(member))
}

// getPackLimit returns the last sequence at which a range of a pack may extend
// a member's main branch without a sponsor, given what the pack has spent.
func (l *Ledger) getPackLimit(current *account, spentBytes int64) uint64 {
	if current.id == l.options.Self {
		return Unlimited
	}
	limit := current.liveLimit
	if !current.hasBalance(spentBytes) {
		limit = 0
	}
	if limit == Unlimited {
		return limit
	}
	return max(limit, l.getWidelyHeldSequence(current.id))
}

func (a *account) hasBalance(spentBytes int64) bool {
	return !a.isExhausted && a.balance > float64(spentBytes)
}

// ListPackLimits returns the members whose blocks a fetch should bring only up to some sequence.
func (l *Ledger) ListPackLimits() (limits []wire.Limit) {
	for _, current := range l.order {
		if limit := l.getPackLimit(current, 0); limit != Unlimited {
			limits = append(limits, wire.Limit{Creator: current.id, Sequence: limit})
		}
	}
	return limits
}

// Usage is one member's use of its quota.
type Usage struct {
	Member block.MemberID
	Quota  roster.Quota
	// UsedBytes is the part of the base that has not been refilled yet.
	UsedBytes uint64
	// SponsoredBytes is what the member has paid for others' blocks since the node started.
	SponsoredBytes uint64
	// IsExhausted reports that the member's blocks are deferred.
	IsExhausted bool
	IsBarred    bool
}

// ListUsage returns the usage of each member.
func (l *Ledger) ListUsage() []Usage {
	usages := make([]Usage, len(l.order))
	for index, current := range l.order {
		usages[index] = Usage{
			Member:         current.id,
			Quota:          roster.Quota{BaseBytes: uint64(current.base), BytesPerSecond: uint64(current.rate)},
			UsedBytes:      uint64(current.getUsedBytes()),
			SponsoredBytes: current.sponsoredBytes,
			IsExhausted:    current.isExhausted && !current.isBarred(),
			IsBarred:       current.isBarred(),
		}
	}
	return usages
}
