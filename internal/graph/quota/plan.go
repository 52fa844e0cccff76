package quota

import (
	"maps"

	"github.com/salvora/blocklace/block"
)

// maxOverdraftBytes is how far one cycle of ranges, which must be stored as a whole, may overdraw a sponsor.
const maxOverdraftBytes = 4 << 20

// Plan decides who pays for the ranges of one group before it is stored.
type Plan struct {
	ledger  *Ledger
	entries map[block.MemberID]planEntry
}

// planEntry is the effect of the planned ranges on one member.
type planEntry struct {
	head, forkTip block.ID
	// spentBytes includes sponsoredBytes.
	spentBytes, sponsoredBytes int64
}

// NewPlan returns an empty plan. It holds until the next change of the store.
func (l *Ledger) NewPlan() *Plan { return &Plan{ledger: l, entries: map[block.MemberID]planEntry{}} }

func (p *Plan) getEntry(member block.MemberID) planEntry {
	if entry, isPlanned := p.entries[member]; isPlanned {
		return entry
	}
	return planEntry{head: p.ledger.options.View.Head(member), forkTip: p.ledger.accounts[member].forkTip}
}

// CanSponsor reports whether a member is in good standing and has a balance.
func (p *Plan) CanSponsor(member block.MemberID) bool {
	current := p.ledger.accounts[member]
	if member == p.ledger.options.Self {
		return current != nil
	}
	return current != nil && !current.isBarred() && current.hasBalance(p.entries[member].spentBytes)
}

// IsWithinLimit reports whether a range needs no sponsor, provided that it extends its creator's main branch.
func (p *Plan) IsWithinLimit(signed *block.HashedRange) bool {
	creator := p.ledger.accounts[signed.Creator]
	return creator != nil && signed.First <= p.ledger.getPackLimit(creator, p.entries[signed.Creator].spentBytes)
}

// Add plans all of ranges, each after its parent, or none. sponsors[i] pays for ranges[i] if its
// creator cannot or may not; it must have signed a descendant of that range. sponsors may be nil.
func (p *Plan) Add(ranges []*block.HashedRange, sponsors []block.MemberID) bool {
	previous := p.entries
	if len(ranges) > 1 {
		previous = maps.Clone(p.entries)
	}
	for index, signed := range ranges {
		if p.ledger.accounts[signed.Creator] == nil ||
			!p.addUnsponsored(signed) && (sponsors == nil || !p.addSponsored(signed, sponsors[index])) {
			p.entries = previous
			return false
		}
	}
	return true
}

// extends reports whether a range continues after tip, possibly with an overlap.
func extends(signed *block.HashedRange, tip block.ID) bool {
	hash, isAttested := signed.HashAt(tip.Sequence)
	return isAttested && hash == tip.Hash && signed.Last() > tip.Sequence
}

func (p *Plan) addUnsponsored(signed *block.HashedRange) bool {
	creator, entry := p.ledger.accounts[signed.Creator], p.getEntry(signed.Creator)
	if !extends(signed, entry.head) || !p.IsWithinLimit(signed) {
		return false
	}
	entry.head = signed.LastID()
	if signed.Last() > creator.freeSequence {
		entry.spentBytes += computeDiskCost(signed) + creator.computeKeyCost(signed)
	}
	p.entries[signed.Creator] = entry
	return true
}

func (p *Plan) addSponsored(signed *block.HashedRange, sponsorID block.MemberID) bool {
	// A member that needs a fork of its own is about to be convicted.
	if sponsorID == signed.Creator || !p.CanSponsor(sponsorID) {
		return false
	}
	sponsor, payment, entry := p.ledger.accounts[sponsorID], p.getEntry(sponsorID), p.getEntry(signed.Creator)
	cost := computeDiskCost(signed) + sponsor.computeKeyCost(signed)
	if extends(signed, entry.head) {
		entry.head = signed.LastID()
	} else {
		if !extends(signed, entry.forkTip) {
			cost += sponsor.getResidentCost()
		}
		cost += int64(signed.Count) * forkBlockBytes
		entry.forkTip = signed.LastID()
	}
	payment.spentBytes += sponsorFactor * cost
	payment.sponsoredBytes += sponsorFactor * cost
	if float64(payment.spentBytes) > sponsor.balance+maxOverdraftBytes && sponsorID != p.ledger.options.Self {
		return false
	}
	p.entries[signed.Creator], p.entries[sponsorID] = entry, payment
	return true
}

// Commit charges the sponsors, as the planned ranges are stored. Ledger.Charge charges the creators.
func (p *Plan) Commit() {
	l := p.ledger
	for _, current := range l.order {
		entry, isPlanned := p.entries[current.id]
		if !isPlanned {
			continue
		}
		current.forkTip = entry.forkTip
		if entry.sponsoredBytes == 0 || current.id == l.options.Self {
			continue
		}
		current.balance -= float64(entry.sponsoredBytes)
		current.sponsoredBytes += uint64(entry.sponsoredBytes)
		current.importedAt = l.options.Loop.Now()
		l.updateExhaustion(current)
		l.publishLimit(current)
		l.updateReferenceLimit(current)
	}
}
