package ownchain

import "errors"

// firstRecordStepBlocks bounds the slots that one call of FindFirstRecord reads.
const firstRecordStepBlocks = 4096

// ErrSearchIncomplete means that the next call continues the search.
var ErrSearchIncomplete = errors.New("the search for the first record is incomplete")

// FindFirstRecord returns the sequence of the first block that is not empty, or 0. A member can witness others' blocks
// for years before that, so it can fail with ErrSearchIncomplete.
func (c *Chain) FindFirstRecord() (sequence uint64, _ error) {
	for range firstRecordStepBlocks {
		if c.emptyPrefixCount == c.head.Sequence {
			return 0, nil
		}
		slot, err := c.getSlot(c.emptyPrefixCount + 1)
		if err != nil {
			return 0, err
		}
		if slot.state != ContentEmpty {
			return c.emptyPrefixCount + 1, nil
		}
		c.emptyPrefixCount++
	}
	return 0, ErrSearchIncomplete
}
