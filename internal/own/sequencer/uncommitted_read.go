package sequencer

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/recovery"
)

// mustReadWithoutCommit reports that this leader can commit nothing, because the only sibling that it reaches has no
// space for its log. No barrier passes then, although the log holds every acknowledged entry.
func (s *Sequencer) mustReadWithoutCommit(id block.ID) bool {
	return !s.space.mayAppend() && s.node.IsWaitingForCopy() && id.Sequence <= s.chain.Head().Sequence &&
		!s.confirmer.IsAlarmRefusingReads() && s.confirmer.GetState() == recovery.Confirmed &&
		s.agreement.describeWait() == ""
}

// readWithoutCommit returns an applied record that no unapplied entry can erase, whichever of them are committed.
func (s *Sequencer) readWithoutCommit(request *operation, id block.ID, done func(Content, error)) {
	s.node.AwaitLeadership(request, func() error {
		isAffected, err := s.chain.MayEraseLater(id.Sequence)
		var content Content
		if err == nil && !isAffected {
			content, err = s.readContent(id)
		}
		if err != nil {
			return s.handleReadError(err, request, func() error {
				s.readWithoutCommit(request, id, done)
				return nil
			})
		}
		// The erasure of a lost record does not list its sequence.
		if isAffected || content.State == ContentLost || !s.node.IsLeader() || s.confirmer.IsAlarmRefusingReads() {
			request.fail(newUnavailableError("a sibling with disk space for the entries that may erase the record"))
		} else if request.finish() {
			done(content, nil)
		}
		return nil
	})
}
