package notary

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// Each member gets its turn within roundTickCount ticks, if all have new records.
	roundTickCount = 5
	// A proof holds the blocks up to the next reference, so a member advances in the queue by one tick for each
	// blocksPerTick new blocks, up to maxAdvanceTickCount.
	blocksPerTick, maxAdvanceTickCount = 128, 8
	// retryTickCount ticks follow the failure of a stamp with one reference, for which the other stamps have waited.
	retryTickCount = 10
	// followerDelayTickCount is over twice the longest wait at a leader.
	followerDelayTickCount = 15
)

// queuedMember is what this node knows to be stamped of another member's chain. After a start, that omits quiet members,
// whose heads it therefore references once more.
type queuedMember struct {
	// stamped is the last referenced sequence, and waitedTickCount is negative until a retry is due.
	stamped         uint64
	waitedTickCount int
	// hasFailed gives the member a stamp of its own, so that a reference which the own chain refuses delays no other.
	hasFailed bool
}

// recordQueue selects the members whose records the next stamps reference.
type recordQueue struct {
	options *Options
	members map[block.MemberID]*queuedMember
	// failedAt is the time since which every stamp has failed, or zero.
	failedAt time.Time
}

func (q *recordQueue) getMember(id block.MemberID) *queuedMember {
	if q.members[id] == nil {
		q.members[id] = new(queuedMember)
	}
	return q.members[id]
}

// recordStamped takes the references of a stamp by any of the three nodes.
func (q *recordQueue) recordStamped(references []block.ID) {
	for _, reference := range references {
		if member := q.getMember(reference.Creator); reference.Sequence > member.stamped {
			*member, q.failedAt = queuedMember{stamped: reference.Sequence}, time.Time{}
		}
	}
}

// selectTips returns the most urgent of the blocks that no stamp has covered for delayTickCount, without their hashes.
func (q *recordQueue) selectTips(delayTickCount int) []block.ID {
	tips := q.options.Replica.ListRecordTips()
	stampCount := (len(tips)-1)/(roundTickCount*block.MaxPointers) + 1
	hasPending := false
	tips = slices.DeleteFunc(tips, func(tip block.ID) bool {
		member := q.getMember(tip.Creator)
		if tip.Sequence <= member.stamped {
			return true
		}
		member.waitedTickCount, hasPending = member.waitedTickCount+1, true
		return member.waitedTickCount <= delayTickCount
	})
	if !hasPending {
		q.failedAt = time.Time{}
	}
	getUrgency := func(tip block.ID) int {
		member := q.members[tip.Creator]
		return member.waitedTickCount + int(min((tip.Sequence-member.stamped)/blocksPerTick, maxAdvanceTickCount))
	}
	slices.SortStableFunc(tips, func(a, b block.ID) int { return cmp.Compare(getUrgency(b), getUrgency(a)) })
	return tips[:min(len(tips), stampCount*block.MaxPointers)]
}

// groupReferences returns the references of each stamp.
func (q *recordQueue) groupReferences(tips []block.ID) (groups [][]block.ID, firstErr error) {
	var shared []block.ID
	for _, tip := range tips {
		var err error
		switch tip.Hash, err = q.options.View.HashAt(tip.Creator, tip.Sequence); {
		case err != nil:
			firstErr, q.members[tip.Creator].waitedTickCount = cmp.Or(firstErr, err), -retryTickCount
		case q.members[tip.Creator].hasFailed:
			groups = append(groups, []block.ID{tip})
		default:
			shared = append(shared, tip)
		}
	}
	return slices.AppendSeq(groups, slices.Chunk(shared, block.MaxPointers)), firstErr
}

// appendNext appends the stamps of one tick. It calls readClock once it holds the blocks that they date.
func (q *recordQueue) appendNext(
	ctx context.Context,
	delayTickCount int,
	readClock func() (time.Time, block.Minute),
) error {
	groups, readErr := q.groupReferences(q.selectTips(delayTickCount))
	if len(groups) == 0 {
		return readErr
	}
	now, minute := readClock()
	requests := make([]sequencer.AppendRequest, len(groups))
	for i, references := range groups {
		requests[i] = newRequest(minute, references)
	}
	q.failedAt = cmp.Or(q.failedAt, now)
	results, err := q.options.Chain.AppendAll(ctx, requests)
	for i := range results {
		if results[i].Err == nil {
			q.recordStamped(groups[i])
			continue
		}
		for _, reference := range groups[i] {
			if member := q.members[reference.Creator]; member.hasFailed {
				member.waitedTickCount = -retryTickCount
			} else {
				member.hasFailed = true
			}
		}
	}
	return cmp.Or(err, getFirstError(results), readErr)
}
