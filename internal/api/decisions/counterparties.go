package decisions

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
)

// counterparties are the members that the stored decisions name. No other member's block can change a decision, so the
// tracker's position, and with it each checkpoint and cursor, omits their heads. A nil set stands for all members: the
// previous release expects that of a sibling's cursor, and of the file after a rollback.
type counterparties map[block.MemberID]struct{}

func (t tables) listCounterparties() counterparties {
	listed := counterparties{}
	for _, member := range slices.Concat(t.listing.listMembers(), t.notarized.listMembers()) {
		listed[member] = struct{}{}
	}
	return listed
}

// listMembers returns the members, other than anyMember, with which the table's keys start.
func (t table) listMembers() (members []block.MemberID) {
	afterSuffixes := bytes.Repeat([]byte{math.MaxUint8}, 2*integerBytes)
	for member, isFound := anyMember, true; isFound; {
		isFound = false
		for key := range t.scanEntries(nil, slices.Concat(member[:], afterSuffixes), false) {
			member, isFound = block.MemberID(key), true
			members = append(members, member)
			break
		}
	}
	return members
}

// isFollowed reports whether the tracker's position, which has barred, holds the head of member.
func (u *updater) isFollowed(member block.MemberID, barred standing) bool {
	_, isListed := u.counterparties[member]
	return isListed || u.counterparties == nil || member == u.self || barred.isBarred(member)
}

// reloadCounterparties drops the members whose last decision is erased, so that all nodes converge on one set.
func (u *updater) reloadCounterparties() error {
	if u.reloadedAt = time.Now(); !u.isUpgradeFinalized() {
		return nil
	}
	err := u.database.view(func(stored tables) error {
		u.counterparties = stored.listCounterparties()
		return nil
	})
	if err != nil {
		return err
	}
	reduced := u.current.position.clone()
	maps.DeleteFunc(reduced.heads, func(member block.MemberID, _ block.ID) bool {
		return !u.isFollowed(member, reduced.standing)
	})
	u.current.position = reduced
	return nil
}

// addCounterparties extends the position of next by the members that only its new rows have, and returns those that are
// not listed yet. The lookups of those rows follow, and so cover the heads. Any other member's head must precede the
// step's matches, even if the position has none.
func (u *updater) addCounterparties(next *batch) (added counterparties) {
	added = counterparties{}
	for i := 0; i < len(next.added) && u.counterparties != nil; i++ {
		for _, member := range u.listMembers(next.added[i].proposal) {
			if _, isListed := u.counterparties[member]; !isListed && member != u.self {
				added[member] = struct{}{}
			}
		}
	}
	for member := range added {
		if !u.isFollowed(member, next.position.standing) {
			next.position.addMissingHead(u.view.Head(member))
		}
	}
	return added
}

// listOmitted returns the argument of View.ScanMain that skips the blocks of all members that are not followed.
func (u *updater) listOmitted() map[block.MemberID]uint64 {
	omitted := map[block.MemberID]uint64{}
	for _, head := range u.view.MainHeads() {
		if !u.isFollowed(head.Creator, u.current.position.standing) {
			omitted[head.Creator] = 0
		}
	}
	return omitted
}
