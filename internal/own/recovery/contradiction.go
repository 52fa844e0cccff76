package recovery

import (
	"cmp"
	"sort"
)

// contradictionHint follows an alarm about a restored log.
const contradictionHint = "; if the restored log ends in entries that a later leader had replaced, `lace recover` drops them"

// FindContradiction returns the first sequence at which a restored log has another block than the signed one in the
// graph, or 0. A leader that was cut off leaves such entries, none of which it has acknowledged.
func (c *Confirmer) FindContradiction() (sequence uint64, err error) {
	if c.state != Restoring || c.IsBarred() || c.alarm.isExcluded {
		return 0, nil
	}
	chain, view := c.options.Chain, c.options.Store.Committed().WithArchiveBudget()
	last := min(chain.Head().Sequence, c.options.getStoreHead().Sequence)
	isDifferent := func(distance int) bool {
		committed, chainErr := chain.GetID(last - uint64(distance))
		signed, storeErr := view.HashAt(committed.Creator, committed.Sequence)
		err = cmp.Or(err, chainErr, storeErr)
		return committed.Hash != signed
	}
	// The search starts at the end, since older blocks can be in the archive.
	limit := 1
	for uint64(limit) < last && isDifferent(limit) && err == nil {
		limit *= 2
	}
	differentCount := sort.Search(int(min(uint64(limit), last)), func(distance int) bool { return !isDifferent(distance) })
	if differentCount == 0 || err != nil {
		return 0, err
	}
	return last + 1 - uint64(differentCount), nil
}

func (c *Confirmer) raiseConflictAlarm(reason string) {
	if c.state == Restoring {
		c.RaiseAlarm(reason + contradictionHint)
	} else {
		c.RaiseAlarm(reason + heldGraphHint)
	}
}
