package decisions

import (
	"slices"

	"github.com/salvora/blocklace/block"
)

// A watch by name cannot tell whether it selects a party whose admission the node lacks. Its cursor therefore remembers
// such a member, as an element of lostHeads without a block, which earlier releases pass on unchanged.

// maxDeferredMembers bounds a cursor, since a proposer can name parties that never exist.
const maxDeferredMembers = 1024

// DeferMembers notes that the reader skips a change although it does not know members. It reports false if the cursor has
// no room for them, so that the reader must deliver the change.
func (w *Stream) DeferMembers(members []block.MemberID) bool {
	for _, member := range members {
		if deferred := (block.ID{Creator: member}); !slices.Contains(w.cursor.lostHeads, deferred) {
			if len(w.cursor.lostHeads) >= maxDeferredMembers {
				return false
			}
			w.cursor.lostHeads = append(w.cursor.lostHeads, deferred)
		}
	}
	return true
}

// ResumeMembers precedes each Read. The stream sends the decisions of each deferred member again that the reader now knows
// and selects.
func (w *Stream) ResumeMembers(isKnown func(block.MemberID) bool, selected []block.MemberID) {
	if w.cursor.to != nil {
		return // The order of an interval's changes is fixed.
	}
	w.cursor.lostHeads = slices.DeleteFunc(w.cursor.lostHeads, func(head block.ID) bool {
		if head.Sequence > 0 || !isKnown(head.Creator) {
			return false
		}
		if slices.Contains(selected, head.Creator) {
			w.cursor.from, w.changed = w.cursor.from.withoutMember(head.Creator), nil
		}
		return true
	})
}
