package quota

import (
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// Sponsorship says why a range is needed that its creator may not, or cannot, pay for.
type Sponsorship struct {
	// Sponsors have signed arriving blocks that have the range in their past. The nearest is first.
	Sponsors []block.MemberID
	// IsExempt means that a quorum of peers holds the range, by hash, so that no balance is needed.
	IsExempt bool
	// HasUnneededEnd means that the range continues past the needed block, to one that no quorum is known to hold.
	// Off the main branch it is then not exempt: each block of an exempt chain could bring a fork for free.
	HasUnneededEnd bool
	// HasExemptEnd means that the range continues past the needed block, to one that a quorum holds.
	HasExemptEnd bool
	// Source is the member that has sent the range.
	Source block.MemberID
	// IsFromCreator means that the range's creator has sent it. The creator chooses where its ranges begin and end, and
	// so could make a sponsor pay for any number of branches and signatures. Such a range is sponsored only on the main
	// branch of an unbarred creator, and within memberState.overhead.
	IsFromCreator bool
}

// countBranch returns one branch of creator, which is indirect if a third member is between it and payer.
func (s *Sponsorship) countBranch(creator, payer block.MemberID) blockstore.BranchCounts {
	isThird := func(member block.MemberID) bool { return member != creator && member != payer }
	nearer := s.Sponsors[:slices.Index(s.Sponsors, payer)]
	if slices.ContainsFunc(nearer, isThird) {
		return blockstore.BranchCounts{Indirect: 1}
	}
	return blockstore.BranchCounts{Direct: 1}
}

// findNearestSponsor returns the zero ID if creator is the only sponsor.
func (s *Sponsorship) findNearestSponsor(creator block.MemberID) (nearest block.MemberID) {
	if index := slices.IndexFunc(s.Sponsors, func(member block.MemberID) bool { return member != creator }); index >= 0 {
		nearest = s.Sponsors[index]
	}
	return nearest
}

// Plan decides who pays for the ranges of one group before it is stored.
type Plan struct {
	ledger  *Ledger
	entries map[block.MemberID]planEntry
}

// planEntry is the effect of the planned ranges on one member.
type planEntry struct {
	head block.ID
	// forkHeads end the planned fork branches. extendedHeads are the stored fork heads that the plan continues.
	forkHeads, extendedHeads     []block.ID
	accountBytes, allowanceBytes float64
	relayedEnds                  []*relayedEnd
	relayedBranchCount           uint64
	overheadBytes                float64
	branchCounts                 blockstore.BranchCounts
}

// NewPlan returns an empty plan. It holds until the next change of the store.
func (l *Ledger) NewPlan() *Plan { return &Plan{ledger: l, entries: map[block.MemberID]planEntry{}} }

// CreateSavepoint returns a function that removes what the plan gains from now on.
func (p *Plan) CreateSavepoint() (rollBack func()) {
	entries := maps.Clone(p.entries)
	return func() { p.entries = entries }
}

func (p *Plan) getEntry(member block.MemberID) planEntry {
	if entry, isPlanned := p.entries[member]; isPlanned {
		return entry
	}
	return planEntry{head: p.ledger.options.View.Head(member), relayedEnds: p.ledger.members[member].relayedEnds}
}

// IsKnown reports whether member is in the roster.
func (p *Plan) IsKnown(member block.MemberID) bool { return p.ledger.members[member] != nil }

// IsBarred reports whether a member is convicted, revoked or unknown.
func (p *Plan) IsBarred(member block.MemberID) bool {
	current := p.ledger.members[member]
	return current == nil || current.isBarred()
}

// IsWithinStanding reports whether the standing of a range's creator admits it without a sponsor.
func (p *Plan) IsWithinStanding(signed *block.HashedRange) bool {
	creator := p.ledger.members[signed.Creator]
	return creator != nil && (signed.First <= creator.standingLimit || creator.id == p.ledger.options.Self)
}

// MayAdmit reports whether a block of creator that is still missing is worth requesting.
func (p *Plan) MayAdmit(creator block.MemberID, sponsorship Sponsorship) bool {
	current := p.ledger.members[creator]
	if current == nil || current.isBarred() && !p.hasUnbarredSponsor(creator, sponsorship) {
		return false
	}
	return sponsorship.IsExempt || p.findPayer(creator, sponsorship) != nil ||
		!current.isBarred() && current.hasBalance(p.entries[creator].accountBytes)
}

// hasUnbarredSponsor does not count creator: a member that needs a fork of its own is about to be convicted.
func (p *Plan) hasUnbarredSponsor(creator block.MemberID, sponsorship Sponsorship) bool {
	return slices.ContainsFunc(sponsorship.Sponsors, func(sponsor block.MemberID) bool {
		return sponsor != creator && (!p.IsBarred(sponsor) || sponsor == p.ledger.options.Self)
	})
}

// findPayer returns the nearest sponsor other than creator that has an allowance left. If there is none, it returns nil,
// and those in good standing that lack a branch start to earn credit. The own chain's past is stored at any cost.
func (p *Plan) findPayer(creator block.MemberID, sponsorship Sponsorship) *memberState {
	var exhausted []*memberState
	for _, id := range sponsorship.Sponsors {
		sponsor, planned := p.ledger.members[id], p.entries[id]
		if sponsor == nil || id == creator {
			continue
		}
		counts, limit := sponsor.branchCounts, sponsor.maxBranchCounts
		hasBranch := sponsor.credit.hasBranch(counts.Direct, planned.branchCounts.Direct, limit.Direct)
		if sponsorship.countBranch(creator, id).Indirect > 0 {
			hasBranch = sponsor.credit.hasBranch(counts.Indirect, planned.branchCounts.Indirect, limit.Indirect)
		}
		if id == p.ledger.options.Self || hasBranch && sponsor.allowance.getBalance() > planned.allowanceBytes {
			return sponsor
		}
		if !hasBranch && !sponsor.isBarred() {
			exhausted = append(exhausted, sponsor)
		}
	}
	for _, sponsor := range exhausted {
		sponsor.credit.recordRefusal()
	}
	return nil
}

// Add plans all of ranges, each after its parent, or none. sponsorships is nil, or has an element for each range.
func (p *Plan) Add(ranges []*block.HashedRange, sponsorships []Sponsorship) bool {
	previous := p.entries
	if len(ranges) > 1 {
		previous = maps.Clone(p.entries)
	}
	for index, signed := range ranges {
		var sponsorship Sponsorship
		if sponsorships != nil {
			sponsorship = sponsorships[index]
		}
		if !p.addRange(signed, sponsorship) {
			p.entries = previous
			return false
		}
	}
	return true
}

// extends reports whether a range continues after head, possibly with an overlap.
func extends(signed *block.HashedRange, head block.ID) bool {
	hash, isAttested := signed.HashAt(head.Sequence)
	return isAttested && hash == head.Hash && signed.Last() > head.Sequence
}

// addRange changes nothing if it returns false.
func (p *Plan) addRange(signed *block.HashedRange, sponsorship Sponsorship) bool {
	creator := p.ledger.members[signed.Creator]
	if creator == nil {
		return false
	}
	entry := p.getEntry(creator.id)
	isMain, isOwn := extends(signed, entry.head), creator.id == p.ledger.options.Self
	var overheadCost float64
	if sponsorship.IsFromCreator && !isOwn {
		overheadCost = creator.computeOverheadCost(signed)
		if !isMain || creator.isBarred() || entry.overheadBytes+overheadCost > creator.overhead.getBalance() {
			sponsorship.Sponsors = nil
		}
	}
	if (!isMain || !p.IsWithinStanding(signed)) && !p.hasUnbarredSponsor(creator.id, sponsorship) {
		return false
	}
	var payer *memberState
	plannedBytes := entry.accountBytes + creator.computeKeyCost(len(signed.Credentials))
	if !isMain || !isOwn && !creator.hasBalance(plannedBytes) {
		payer = p.findPayer(creator.id, sponsorship)
		if payer == nil && (!sponsorship.IsExempt || sponsorship.HasUnneededEnd && !isMain) {
			return false
		}
		// Ledger.Charge debits an exhausted account that has begun to refill, so the sponsor would pay a second time.
		// A sibling has charged whoever caused the range, and reports that in its balances.
		if isMain && creator.account.getBalance() > plannedBytes || sponsorship.Source == p.ledger.options.Self {
			payer = nil
		}
	}

	if !isMain {
		signed = signed.ExpandHashes() // It is compared with each head and each relayed end of its creator's forks.
	}
	branchPayer, end := payer, p.describeRelayedEnd(signed, isMain, sponsorship, payer)
	if end != nil && !end.isSponsoredByRelay && !end.isExempt {
		if payer = p.findRelayPayer(creator.id, sponsorship, payer); payer == nil {
			return false
		}
	}

	cost, isNewBranch := creator.computeCost(signed), false
	var leftEnd *relayedEnd
	entry.accountBytes += cost
	if payer != nil {
		entry.overheadBytes += overheadCost
	}
	if isMain {
		entry.head = signed.LastID()
	} else {
		isNewBranch = p.addFork(&entry, signed)
		leftEnd = entry.replaceRelayedEnd(signed, sponsorship.findNearestSponsor(creator.id), end)
	}
	p.entries[creator.id] = entry
	if payer != nil {
		p.updateEntry(payer.id, func(payment *planEntry) { payment.allowanceBytes += cost })
	}
	if isNewBranch && leftEnd != nil && p.isChargedToRelay(leftEnd, sponsorship) {
		p.updateEntry(leftEnd.relay, leftEnd.chargeBranch)
	} else if isNewBranch && branchPayer != nil {
		p.updateEntry(branchPayer.id, func(payment *planEntry) {
			payment.branchCounts = payment.branchCounts.Add(sponsorship.countBranch(creator.id, branchPayer.id))
		})
	}
	return true
}

func (p *Plan) updateEntry(member block.MemberID, update func(*planEntry)) {
	entry := p.getEntry(member)
	update(&entry)
	p.entries[member] = entry
}

// addFork records a range off the main branch in its creator's entry, and reports whether it starts a branch.
func (p *Plan) addFork(entry *planEntry, signed *block.HashedRange) (isNewBranch bool) {
	// A savepoint shares the lists, so a change copies them.
	if index := slices.IndexFunc(entry.forkHeads, func(id block.ID) bool { return extends(signed, id) }); index >= 0 {
		entry.forkHeads = slices.Clone(entry.forkHeads)
		entry.forkHeads[index] = signed.LastID()
		return false
	}
	head, isExtension := p.ledger.options.View.FindExtendedForkHead(signed)
	isNewBranch = !isExtension || slices.Contains(entry.extendedHeads, head)
	if !isNewBranch {
		entry.extendedHeads = append(entry.extendedHeads, head)
	}
	entry.forkHeads = append(entry.forkHeads, signed.LastID())
	return isNewBranch
}

// Commit debits the allowances, as the planned ranges are stored. Ledger.Charge debits the accounts.
func (p *Plan) Commit() {
	for _, member := range p.ledger.order {
		entry, isPlanned := p.entries[member.id]
		if !isPlanned {
			continue
		}
		p.ledger.refillMember(member)
		p.ledger.sweep.watch(member)
		member.overhead.usedBytes += entry.overheadBytes
		member.relayedEnds = entry.relayedEnds
		member.credit.debit(member.countRelayedBranches(), entry.relayedBranchCount, member.maxRelayedCount)
		member.relayedBranchCount += float64(entry.relayedBranchCount)
		if entry.allowanceBytes > 0 || entry.branchCounts != (blockstore.BranchCounts{}) {
			member.debitAllowance(entry.allowanceBytes, entry.branchCounts, p.ledger.options.Loop.Now())
			p.ledger.allowanceDebitCount++
		}
	}
}
