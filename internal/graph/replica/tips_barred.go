package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

const (
	// barredTipDelay is how long a head stays without a successor or a pointer to it before it becomes a tip.
	// A branch that is being fetched is stored before the block that points to it.
	barredTipDelay = 2 * time.Second
	// barredScanInterval is the least time between two reads of the frontier.
	barredScanInterval = 500 * time.Millisecond
	// maxPendingHeadCount is how many heads of one member wait for a tip at once: what one witness block takes.
	maxPendingHeadCount = block.MaxPointers
)

type barredHead struct {
	id                  block.ID
	foundAt, selectedAt time.Time
	// isWitnessed means that an own block points to the head.
	isWitnessed bool
}

// barredTipRules is what the roster and the proofs decide about tips to barred members.
type barredTipRules struct {
	self block.MemberID
	// members are barred.
	members     []block.MemberID
	branchLimit blockstore.BranchCounts
	byteBudget  blockstore.ByteBudget
	// hasSecondHolder also starts the confirmation of a block that has none.
	hasSecondHolder func(block.ID) bool
}

// barredHeads selects tips among the blocks of convicted and revoked members. No neighbor relays those, so they
// reach other organizations only in the past of an own block. It is not safe for concurrent use.
type barredHeads struct {
	barredTipRules
	// withheldCount heads get no tip, because other nodes would defer a block with so much in its past.
	withheldCount     int
	frontierHeadCount int
	// heads were in the frontier at scannedAt, when the members' blocks had digest.
	heads     []barredHead
	digest    block.Hash
	scannedAt time.Time
}

// scan updates the heads. If the barred members' blocks may have changed, it returns the frontier. That omits
// the forks which some block points to, and the own chain covers those with a tip of that block's creator.
func (b *barredHeads) scan(durable blockstore.View, now time.Time) block.Frontier {
	if len(b.members) == 0 || now.Sub(b.scannedAt).Abs() < barredScanInterval {
		return nil
	}
	b.scannedAt = now
	digest, _ := durable.GetDigest(b.members)
	isSettled := digest == b.digest &&
		!slices.ContainsFunc(b.heads, func(head barredHead) bool { return !head.isWitnessed })
	// A withheld head is selected once the byte budget has refilled.
	if isSettled && b.withheldCount == 0 {
		return nil
	}
	frontier, pendingCounts := durable.Frontier(), map[block.MemberID]int{}
	var candidates []block.ID
	for _, member := range b.members {
		candidates = append(candidates, frontier.HeadsOf(member)...)
	}
	selected := durable.SelectHeadsWithinLimit(candidates, b.self, b.branchLimit, b.byteBudget)
	b.withheldCount, b.frontierHeadCount = len(candidates)-len(selected), len(frontier)
	var heads []barredHead
	for _, id := range selected {
		if pendingCounts[id.Creator] == maxPendingHeadCount {
			digest = block.Hash{} // The next scan continues.
			continue
		}
		head := barredHead{id: id, foundAt: now}
		if known := b.findHead(id); known != nil {
			head = *known
		}
		if !head.isWitnessed {
			pendingCounts[id.Creator]++
			b.hasSecondHolder(id) // It is confirmed by the time that it is due.
		}
		heads = append(heads, head)
	}
	b.heads, b.digest = heads, digest
	if isSettled {
		return nil
	}
	return frontier
}

func (b *barredHeads) findHead(id block.ID) *barredHead {
	if index := slices.IndexFunc(b.heads, func(head barredHead) bool { return head.id == id }); index >= 0 {
		return &b.heads[index]
	}
	return nil
}

func (b *barredHeads) recordOwnPointer(target block.ID) {
	if head := b.findHead(target); head != nil {
		head.isWitnessed = true
	}
}

func (b *barredHeads) selectTips(limit int, now time.Time) (tips []block.ID) {
	for index := range b.heads {
		head := &b.heads[index]
		isDue := now.Sub(head.foundAt).Abs() >= barredTipDelay && now.Sub(head.selectedAt).Abs() > tipSelectionTimeout
		if isDue && !head.isWitnessed && len(tips) < limit && b.hasSecondHolder(head.id) {
			tips, head.selectedAt = append(tips, head.id), now
		}
	}
	return tips
}
