package decisions

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// A cursor can name a head of another member that a restore has lost together with its only holders. The node cannot
// tell which of its own blocks of that member are ancestors of such a head, so the cursor proves no change of the
// member's decisions to be delivered. The stream sends them again, with MayRepeat.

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
		for _, p := range progresses {
			if p.from = p.from.withoutMember(head.Creator); p.to != nil {
				p.to = p.to.withoutMember(head.Creator)
			}
		}
		if !c.mayHavePassed(head) {
			c.lostHeads = slices.DeleteFunc(c.lostHeads, func(lost block.ID) bool { return lost.Creator == head.Creator })
			c.lostHeads = append(c.lostHeads, head)
		}
	}
}

// mayHavePassed reports whether id can be an ancestor of a lost head, which a peer can still return.
func (c *cursor) mayHavePassed(id block.ID) bool {
	return slices.ContainsFunc(c.lostHeads, func(lost block.ID) bool {
		return lost.Creator == id.Creator && lost.Sequence >= id.Sequence
	})
}

// mayRepeatLostChange reports whether the stream may have delivered a change before it lost a head. A member
// can give a lost verdict again, in a block of any sequence.
func (c *cursor) mayRepeatLostChange(change *Change) bool {
	mayRepeat := func(a Answer) bool {
		if !slices.ContainsFunc(c.lostHeads, func(lost block.ID) bool { return lost.Creator == a.Block.Creator }) {
			return false
		}
		// An import after a restore gives an earlier proposal a later record.
		return c.mayHavePassed(a.Block) || c.mayHavePassed(change.Decision.ID) ||
			change.Decision.Record.Sequence <= c.lastRecordAtLoss
	}
	if change.Answer != nil {
		return mayRepeat(*change.Answer)
	}
	return change.Kind == Reevaluated && slices.ContainsFunc(change.Decision.Answers, mayRepeat)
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
