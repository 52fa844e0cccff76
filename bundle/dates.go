package bundle

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

var errNoDate = errors.New("only the bundle of a decision or an interval can prove a date")

// Stamp is a notary's statement that a block existed before a time, by the notary's clock.
type Stamp struct {
	ID          block.ID  `json:"id"`
	CreatorName string    `json:"creator_name"`
	Before      time.Time `json:"before"`
}

// DateRequirement asks that the claim's block, or the last one of its interval, provably existed before a time. Otherwise
// it gets the note NoteUndated.
type DateRequirement struct {
	Before time.Time
	// Notaries are the IDs or names of the members whose clocks the reader trusts. Any member can sign a stamp.
	Notaries []string
	// RequiredCount of them must have stamped the block. 0 selects a majority.
	RequiredCount int
}

// listStamps returns the stamps of members that are not revoked, by creator and sequence.
func (e *evidence) listStamps() (stamps []*attestedBlock) {
	for _, candidate := range e.blocks {
		if creator, _ := e.members.Member(candidate.id.Creator); candidate.isStamp && creator.Revocation == nil {
			stamps = append(stamps, candidate)
		}
	}
	slices.SortFunc(stamps, func(a, b *attestedBlock) int { return a.id.Compare(b.id) })
	return stamps
}

// findCovers returns, for each other member, the first of stamps that references target or an attested successor.
func (e *evidence) findCovers(stamps []*attestedBlock, target block.ID) map[block.MemberID]*attestedBlock {
	// No two attested hashes conflict, so consecutive attested blocks form a chain.
	end := position{target.Creator, target.Sequence + 1}
	for e.blocks[block.ID{Creator: end.creator, Sequence: end.sequence, Hash: e.hashes[end]}] != nil {
		end.sequence++
	}
	isSuccessor := func(id block.ID) bool {
		return id.Creator == target.Creator && id.Sequence >= target.Sequence && id.Sequence < end.sequence &&
			e.blocks[id] != nil
	}
	covers := map[block.MemberID]*attestedBlock{}
	for _, stamp := range stamps {
		notary := stamp.id.Creator
		if notary != target.Creator && covers[notary] == nil &&
			slices.ContainsFunc(stamp.header.ListReferences(), isSuccessor) {
			covers[notary] = stamp
		}
	}
	return covers
}

func (e *evidence) reportStamps(target block.ID) (stamps []Stamp) {
	covers := e.findCovers(e.listStamps(), target)
	for _, notary := range slices.SortedFunc(maps.Keys(covers), block.MemberID.Compare) {
		creator, _ := e.members.Member(notary)
		stamps = append(stamps, Stamp{covers[notary].id, creator.Name, covers[notary].minute.GetEnd()})
	}
	return stamps
}

// isDated reports whether stamps meet required.
func (e *evidence) isDated(stamps []Stamp, required *DateRequirement) (bool, error) {
	isTrusted := map[block.MemberID]bool{}
	for _, name := range required.Notaries {
		notary, err := e.members.FindMember(name)
		if err != nil {
			return false, fmt.Errorf("notaries: %w", err)
		}
		if isTrusted[notary.ID] {
			return false, fmt.Errorf("notaries names member %s twice", notary.ID)
		}
		isTrusted[notary.ID] = true
	}
	missingCount := required.RequiredCount
	if missingCount == 0 {
		missingCount = len(isTrusted)/2 + 1
	}
	if missingCount < 1 || missingCount > len(isTrusted) {
		return false, fmt.Errorf(
			"%d of %d notaries are required, expected at least 1 and at most all",
			missingCount,
			len(isTrusted),
		)
	}
	for _, stamp := range stamps {
		if isTrusted[stamp.ID.Creator] && !stamp.Before.After(required.Before) {
			missingCount--
		}
	}
	return missingCount <= 0, nil
}

// countVotes omits the votes for expiry, since the bundle can have left out an earlier stamp.
func (e *evidence) countVotes(proposal *decision.Proposal, answers []decision.Answer) (tally decision.Tally) {
	stamps, coverages := e.listStamps(), map[block.MemberID][]decision.Coverage{}
	for _, answer := range answers {
		for notary, stamp := range e.findCovers(stamps, answer.Block) {
			coverages[notary] = append(coverages[notary],
				decision.Coverage{Stamp: stamp.id, Minute: stamp.minute, Member: answer.Block.Creator, Verdict: answer.Verdict})
		}
	}
	for _, notary := range proposal.Rule.Notaries {
		if member, isKnown := e.members.Member(notary); isKnown && member.Revocation != nil {
			tally.BarredCount++
		} else if vote, hasVoted := proposal.ComputeVote(coverages[notary], block.ID{}); hasVoted && vote.State != decision.Expired {
			tally.Votes = append(tally.Votes, vote)
		}
	}
	return tally
}
