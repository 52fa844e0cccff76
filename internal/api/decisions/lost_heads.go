package decisions

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// A cursor can name a head of another member that a restore has lost together with its only holders. The node cannot
// tell which of its own blocks of that member are ancestors of such a head, so the cursor proves no change of the
// member's decisions to be delivered. The stream sends them again, and all their later changes, with MayRepeat.

// passLostHeads removes the members of heads from the cursor's positions.
func (c *cursor) passLostHeads(heads []block.ID, self block.MemberID) {
	if len(heads) > 0 {
		c.lastRecordAtLoss = max(c.lastRecordAtLoss, c.getEnd().getLastRecord(self))
	}
	progresses := []*progress{&c.progress}
	if c.beforeRestore != nil {
		progresses = append(progresses, &c.beforeRestore.progress)
	}
	for _, head := range heads {
		// The member's other branches are removed too.
		branches := append(c.getEnd().listBranches(head.Creator), head, c.getLostHead(head.Creator))
		c.lostHeads = slices.DeleteFunc(c.lostHeads, func(lost block.ID) bool { return lost.Creator == head.Creator })
		c.lostHeads = append(c.lostHeads, slices.MaxFunc(branches, block.ID.Compare))
		for _, p := range progresses {
			if p.from = p.from.withoutMember(head.Creator); p.to != nil {
				p.to = p.to.withoutMember(head.Creator)
			}
		}
	}
}

// getLostHead returns the element of lostHeads for member, or the zero ID.
func (c *cursor) getLostHead(member block.MemberID) block.ID {
	for _, lost := range c.lostHeads {
		if lost.Creator == member {
			return lost
		}
	}
	return block.ID{}
}

// mayPrecedeLoss reports whether the stream may have followed the decision of visited before it lost a head, under
// that record or under an earlier one, which is erased or which a restore has lost.
func (c *cursor) mayPrecedeLoss(visited *row) bool {
	id := visited.proposal.ID
	return visited.record.Sequence <= c.lastRecordAtLoss || visited.isKeptAgain ||
		id.Sequence <= c.getLostHead(id.Creator).Sequence ||
		c.beforeRestore != nil && c.beforeRestore.mayHaveSeen(id)
}

// mayRepeatLostChanges reports whether any change of the decision of visited can repeat one from before a lost head. A
// lost verdict can return or be given again, and another member's verdict can lead to the same state.
func (s *Service) mayRepeatLostChanges(visited *row, c *cursor) bool {
	hasLostHead := func(member block.MemberID) bool { return c.getLostHead(member).Sequence > 0 }
	return len(c.lostHeads) > 0 && c.mayPrecedeLoss(visited) &&
		slices.ContainsFunc(s.listMembers(visited.proposal), hasLostHead)
}

// withoutMember returns the position of a stream that has not followed the decisions of member.
func (p *Position) withoutMember(member block.MemberID) *Position {
	reduced := p.clone()
	delete(reduced.heads, member)
	reduced.forks = slices.DeleteFunc(reduced.forks, func(fork block.ID) bool { return fork.Creator == member })
	reduced.forks = append(reduced.forks, block.ID{Creator: member})
	return reduced
}

// isOmission reports whether an element of Position.forks is from withoutMember.
func isOmission(fork block.ID) bool { return fork.Sequence == 0 }

// omitsMemberOf reports whether position omits a member whose verdicts the decision of visited follows.
func (s *Service) omitsMemberOf(position *Position, visited *row) bool {
	return slices.ContainsFunc(position.forks, func(fork block.ID) bool {
		return isOmission(fork) && slices.Contains(s.listMembers(visited.proposal), fork.Creator)
	})
}
