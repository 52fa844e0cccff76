package quota

import (
	"math"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// A fork's range can continue past the block that a sponsor needs, and cannot be cut there. If the sponsor's past then
// leaves that range, the node has one more branch, for which no sponsor has signed. So that branch counts against the
// neighbor that has relayed the range.

// maxUnsignedEndCount is how many such branches a neighbor may cause without being a sponsor itself. Those at an
// organization's three nodes fit into the branches that its tips leave unused.
const maxUnsignedEndCount = int((1-ownBranchShare)*MaxDirectBranchCount) / network.NodeCount

// maxContinuedEndCount is one for each branch that a member's past can have directly.
const maxContinuedEndCount = MaxDirectBranchCount

// relayedBranchesPerSecond refills a neighbor's count, since an honest one passes on what accomplices have sent it.
const relayedBranchesPerSecond = float64(MaxDirectBranchCount) / (24 * 60 * 60)

// SetFrontierHeadCount reports the size of the store's frontier. It is full once a FrontierAnswer cannot list more heads.
func (l *Ledger) SetFrontierHeadCount(count int) {
	l.isFrontierFull = count >= wire.MaxFrontierHeadCount
}

// refillRelayedBranches pauses while the frontier is full: no block may ever point to those branches.
func (l *Ledger) refillRelayedBranches(relay *memberState, seconds float64) {
	if !l.isFrontierFull {
		relay.relayedBranchCount = max(relay.relayedBranchCount-seconds*relayedBranchesPerSecond, 0)
	}
}

// relayedEnd is the last range of a fork branch, whose end no sponsor has needed.
type relayedEnd struct {
	relay block.MemberID
	// isSponsoredByRelay means that the relay has paid for the range as its direct sponsor.
	isSponsoredByRelay bool
	// isExempt means that a quorum of peers holds the end, so that nobody pays for its branch.
	isExempt bool
	// isContinuedByRelay means that the relay has sponsored a range that continues this one.
	isContinuedByRelay bool
	first              uint64
	hashes             []block.Hash
}

// compare reports whether signed continues after a block of the range, and whether that is its last.
func (e *relayedEnd) compare(signed *block.HashedRange) (isContinued, isExtended bool) {
	isShared := func(sequence uint64) bool {
		hash, isAttested := signed.HashAt(sequence)
		return isAttested && sequence-e.first < uint64(len(e.hashes)) && hash == e.hashes[sequence-e.first]
	}
	return isShared(max(e.first, signed.First-1)), isShared(e.first + uint64(len(e.hashes)) - 1)
}

// isChargedToRelay reports whether the relay of end pays for a branch that leaves it. Beyond its limit it pays only for
// the past of its own blocks, or another member could spend the credit for which those wait.
func (p *Plan) isChargedToRelay(end *relayedEnd, sponsorship Sponsorship) bool {
	relay, planned := p.ledger.members[end.relay], p.entries[end.relay]
	switch {
	case end.isExempt || slices.Contains(sponsorship.Sponsors, end.relay):
		return true
	case end.isSponsoredByRelay:
		return relay.branchCounts.Direct+planned.branchCounts.Direct < relay.maxBranchCounts.Direct
	default:
		return relay.countRelayedBranches()+planned.relayedBranchCount < relay.maxRelayedCount
	}
}

// chargeBranch debits the branch that has left the range to the relay's entry.
func (e *relayedEnd) chargeBranch(payment *planEntry) {
	switch {
	case e.isExempt:
	case e.isSponsoredByRelay:
		payment.branchCounts.Direct++
	default:
		payment.relayedBranchCount++
	}
}

// describeRelayedEnd returns nil unless another organization has sent a fork's range that continues past the needed block.
// The own chain's past is stored at any cost.
func (p *Plan) describeRelayedEnd(
	signed *block.HashedRange,
	isMain bool,
	sponsorship Sponsorship,
	payer *memberState,
) *relayedEnd {
	self, relay := p.ledger.options.Self, sponsorship.Source
	if isMain || !sponsorship.HasUnneededEnd && !sponsorship.HasExemptEnd || relay == self || !p.IsKnown(relay) ||
		slices.Contains(sponsorship.Sponsors, self) {
		return nil
	}
	if sponsorship.HasExemptEnd {
		return &relayedEnd{relay: relay, isExempt: true, first: signed.First, hashes: signed.Hashes}
	}
	isNearest := payer.id == relay && sponsorship.countBranch(signed.Creator, relay).Direct > 0
	return &relayedEnd{relay: relay, isSponsoredByRelay: isNearest, first: signed.First, hashes: signed.Hashes}
}

// findRelayPayer returns payer while the relay has caused few branches. After that the relay pays for the range, if a
// block of its own has the range in its past, as an honest relay's soon does. Otherwise the result is nil.
func (p *Plan) findRelayPayer(creator block.MemberID, sponsorship Sponsorship, payer *memberState) *memberState {
	relay := p.ledger.members[sponsorship.Source]
	planned, storedCount := p.entries[relay.id], relay.countRelayedBranches()
	switch {
	case storedCount+planned.relayedBranchCount < uint64(maxUnsignedEndCount):
		return payer
	case relay.id == creator || !slices.Contains(sponsorship.Sponsors, relay.id) ||
		relay.allowance.getBalance() <= planned.allowanceBytes:
		return nil
	case !relay.credit.hasBranch(storedCount, planned.relayedBranchCount, relay.maxRelayedCount):
		relay.credit.recordRefusal()
		return nil
	default:
		return relay
	}
}

func (m *memberState) countRelayedBranches() uint64 { return uint64(math.Ceil(m.relayedBranchCount)) }

// replaceRelayedEnd removes the relayed end that signed continues for sponsor, and adds next unless that is nil.
// It returns the removed one if signed leaves it before its last block.
//
// An end in another member's past stays if the relay itself is the sponsor, since that past has yet to leave it.
func (e *planEntry) replaceRelayedEnd(
	signed *block.HashedRange,
	sponsor block.MemberID,
	next *relayedEnd,
) (left *relayedEnd) {
	// A savepoint shares the list, so a change copies it.
	for index, end := range e.relayedEnds {
		isContinued, isExtended := end.compare(signed)
		if !isContinued {
			continue
		}
		e.relayedEnds = slices.Delete(slices.Clone(e.relayedEnds), index, index+1)
		if sponsor == end.relay && !end.isSponsoredByRelay && !end.isExempt {
			e.keepContinuedEnd(*end)
		} else if !isExtended {
			left = end
		}
		break
	}
	if next != nil {
		e.relayedEnds = append(slices.Clip(e.relayedEnds), next)
	}
	return left
}

// keepContinuedEnd drops the oldest such end beyond maxContinuedEndCount. No past leaves those of an honest relay.
func (e *planEntry) keepContinuedEnd(end relayedEnd) {
	isContinued := func(other *relayedEnd) bool { return other.isContinuedByRelay }
	count := 0
	for _, other := range e.relayedEnds {
		if isContinued(other) {
			count++
		}
	}
	if count == maxContinuedEndCount {
		index := slices.IndexFunc(e.relayedEnds, isContinued)
		e.relayedEnds = slices.Delete(e.relayedEnds, index, index+1)
	}
	end.isContinuedByRelay = true
	e.relayedEnds = append(e.relayedEnds, &end)
}
