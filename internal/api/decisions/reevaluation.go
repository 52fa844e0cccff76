package decisions

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

// A sanction can concern millions of rows, so each step evaluates only a page of them again. Until a row is reached,
// it can lack the member's answers on forks, and its stored state can be outdated. Readers make up for both: they
// look those answers up, and also visit the member's rows that are stored in another state.

// reevaluationPageRows keeps a step well below maxLag.
const reevaluationPageRows = 1024

// reevaluations maps each member whose rows are being evaluated again to the first sequence that is left.
type reevaluations map[block.MemberID]uint64

func (t tables) getReevaluations() reevaluations {
	pending := reevaluations{}
	for member, value := range t.reevaluated.scanEntries(nil, nil, false) {
		if pending[block.MemberID(member)] = 0; len(value) > 0 {
			pending[block.MemberID(member)] = binary.BigEndian.Uint64(value)
		}
	}
	return pending
}

// isOutdated reports whether the answers of member in the row at sequence may be incomplete.
func (r reevaluations) isOutdated(member block.MemberID, sequence uint64) bool {
	nextSequence, isPending := r[member]
	return isPending && sequence >= nextSequence
}

// unsettledStates are those that a sanction can change. Any other becomes disputed only by a closing on a fork, or by
// the sanction of a notary, which is rare enough to visit all rows.
var unsettledStates = []decision.State{decision.Pending, decision.Approved, decision.Rejected, decision.Disputed}

// continueReevaluation updates the next page of the decisions that the standing of a member, or a block on one of its
// forks, can change. It starts again for the members in b.reevaluated.
func (b *batch) continueReevaluation(ctx context.Context, stored tables) error {
	for _, member := range b.reevaluated {
		stored.reevaluated.put(member[:], nil)
	}
	freeRows := reevaluationPageRows
	for member, nextSequence := range stored.getReevaluations() {
		if member == anyMember { // See continueVotePass.
			continue
		}
		request := ListRequest{Parties: []block.MemberID{member}, StartSequence: nextSequence}
		if stored.isNotary(member) {
			request.Parties = nil
		}
		sequences := stored.listSequences(&request, freeRows)
		rows, err := stored.getRows(sequences)
		var lookups []lookup
		for _, listed := range rows {
			// The member is barred now, or was before.
			if slices.Contains(listed.proposal.GetNotaries(), member) ||
				slices.Contains(b.listParticipants(listed.proposal), member) && listed.awaits(member, standing{member: {}}) {
				lookups = append(lookups, newLookup(listed, member))
			}
		}
		if err == nil {
			err = b.updateRows(ctx, stored, lookups)
		}
		if err != nil {
			return err
		}
		if freeRows -= len(sequences); freeRows == 0 {
			stored.reevaluated.put(member[:], encodeIntegers(nil, sequences[len(sequences)-1]+1))
			return nil
		}
		stored.reevaluated.delete(member[:])
	}
	return nil
}

// listCandidates is listSequences with the rows that request may select once they are evaluated again.
func (s *evaluator) listCandidates(stored tables, request *ListRequest, limit int) []uint64 {
	sequences := stored.listSequences(request, limit)
	if len(request.States) == 0 {
		return sequences
	}
	pending := stored.getReevaluations()
	for member, nextSequence := range pending {
		outdated := *request
		outdated.Parties, outdated.States = []block.MemberID{member}, unsettledStates
		if request.selectsState(decision.Disputed) && s.view.HasForks(member) {
			outdated.States = nil
		}
		if stored.isNotary(member) {
			outdated.Parties, outdated.States = request.Parties, nil
		}
		if !request.IsNewestFirst {
			outdated.StartSequence = max(request.StartSequence, nextSequence)
		}
		sequences = append(sequences, slices.DeleteFunc(stored.listSequences(&outdated, limit), func(sequence uint64) bool {
			return !pending.isOutdated(member, sequence)
		})...)
	}
	return request.selectFirst(sequences, limit)
}

// listSanctioned selects the rows that can have a change between two positions although they are not rewritten. The
// node's rows need not have followed the standing of either position.
func (s *evaluator) listSanctioned(stored tables, from, to *Position) (requests []ListRequest) {
	members, pending := from.standing.listDifferences(to.standing), stored.getReevaluations()
	for member := range pending {
		hasAdvanced := member == anyMember || !slices.Equal(from.listBranches(member), to.listBranches(member))
		if hasAdvanced && !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	for _, member := range members {
		request := ListRequest{Parties: []block.MemberID{member}, States: unsettledStates}
		if s.view.HasForks(member) {
			request.States = nil
		}
		if stored.isNotary(member) {
			request = ListRequest{}
		}
		requests = append(requests, request)
	}
	return requests
}
