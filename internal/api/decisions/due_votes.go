package decisions

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/graph/stamps"
)

// A stamp has no tag of a decision. But it can vote only on one that has a closing block, or whose deadline it has reached,
// so the table notarized lists each row under its notaries, by the minute from which their stamps concern it.

const (
	// neverDue is the minute of a row that is final, or has the notary's vote.
	neverDue = math.MaxUint64
	// maxExaminedBlockCount new blocks of a notary are read for their minutes. Beyond that, all its open rows are due.
	maxExaminedBlockCount = 4096
	// defaultMaxDueRows take half of maxLag. More start a pass over all open rows, which takes duePageCount steps for as many.
	defaultMaxDueRows, duePageCount = 16 * reevaluationPageRows, 16
)

func (t tables) listNotaryEntries(r *row) (entries []indexEntry) {
	for _, notary := range r.proposal.GetNotaries() {
		minute := uint64(r.proposal.Rule.GetDeadlineMinute())
		if r.isFinal() || (decision.Tally{Votes: r.votes}).HasVoted(notary) {
			minute = neverDue
		} else if r.isClosed {
			minute = 0
		}
		entries = append(entries, indexEntry{t.notarized, encodeIntegers(notary[:], minute, r.record.Sequence), nil})
	}
	return entries
}

// isNotary reports whether the rule of any row has member as a notary.
func (t tables) isNotary(member block.MemberID) bool {
	for range t.notarized.scanEntries(member[:], member[:], false) {
		return true
	}
	return false
}

// appendDue appends up to limit sequences of the rows on which a stamp of notary with minute can vote.
func (t tables) appendDue(dst []uint64, notary block.MemberID, minute block.Minute, limit int) []uint64 {
	for key := range t.notarized.scanEntries(notary[:], notary[:], false) {
		if limit--; limit < 0 || binary.BigEndian.Uint64(key[len(notary):]) > uint64(minute) {
			break
		}
		dst = append(dst, getKeySequence(key))
	}
	return dst
}

// findDue sets the rows on which a notary can have voted between previous and the batch's position.
func (b *batch) findDue(ctx context.Context, previous *Position) error {
	var notaries []block.MemberID
	err := b.database.view(func(stored tables) error {
		notaries = slices.DeleteFunc(stored.notarized.listMembers(), func(notary block.MemberID) bool {
			return len(stored.appendDue(nil, notary, block.MaxMinute, 1)) == 0
		})
		return nil
	})
	for i := 0; i < len(notaries) && err == nil; i++ {
		notary := notaries[i]
		first, last := previous.heads[notary].Sequence+1, b.position.heads[notary].Sequence
		highest, hasStamp := block.MaxMinute, last >= first+maxExaminedBlockCount
		if !hasStamp {
			highest = 0
			err = b.stamps.VisitBackward(ctx, notary, first, last, func(stamp stamps.Stamp) bool {
				highest, hasStamp = max(highest, stamp.Minute), true
				return true
			})
		}
		if hasStamp && err == nil {
			err = b.database.view(func(stored tables) error {
				b.due = stored.appendDue(b.due, notary, highest, math.MaxInt)
				return nil
			})
		}
	}
	slices.Sort(b.due)
	b.due = slices.Compact(b.due)
	return err
}

// continueVotePass replaces too many due rows by a pass over the open ones, and updates its next page. Readers make up for
// the rest, since it is a reevaluation of anyMember from sequence 0. Its value continues with the next sequence, and with 1
// if another pass must follow.
func (b *batch) continueVotePass(ctx context.Context, stored tables) error {
	value, hasTooMany := stored.reevaluated.get(anyMember[:]), len(b.due) > b.maxDueRows
	if value == nil && !hasTooMany {
		return nil
	}
	request, repeatCount := ListRequest{States: unsettledStates}, uint64(0)
	if value != nil {
		request.StartSequence = binary.BigEndian.Uint64(value[integerBytes:])
		repeatCount = binary.BigEndian.Uint64(value[2*integerBytes:])
	}
	if hasTooMany {
		if b.due[0] < request.StartSequence {
			repeatCount = 1
		}
		b.due = nil
	}
	pageRows := max(b.maxDueRows/duePageCount, 1)
	sequences := stored.listSequences(&request, pageRows)
	rows, err := stored.getRows(sequences)
	if err != nil {
		return err
	}
	var lookups []lookup
	for _, open := range rows {
		if open.proposal.HasNotaries() {
			lookups = append(lookups, newLookup(open))
		}
	}
	switch {
	case len(sequences) == pageRows:
		stored.reevaluated.put(anyMember[:], encodeIntegers(nil, 0, sequences[pageRows-1]+1, repeatCount))
	case repeatCount > 0:
		stored.reevaluated.put(anyMember[:], encodeIntegers(nil, 0, 0, 0))
	default:
		stored.reevaluated.delete(anyMember[:])
	}
	return b.updateRows(ctx, stored, lookups)
}
