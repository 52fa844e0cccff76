package ownchain

import "errors"

// firstRecordStepBlocks bounds the slots that one call of FindFirstRecord reads.
const firstRecordStepBlocks = 4096

// ErrSearchIncomplete means that the next call continues the search.
var ErrSearchIncomplete = errors.New("the search for the first record is incomplete")

// FindFirstRecord returns the sequence of the first block that is not empty, or 0. A member can witness others' blocks
// for years before that, so it can fail with ErrSearchIncomplete.
func (c *Chain) FindFirstRecord() (sequence uint64, _ error) {
	return c.skipPrefix(&c.emptyPrefixCount, func(state ContentState) bool { return state == ContentEmpty })
}

// FindFirstHeldRecord is FindFirstRecord, and also skips the records that a restore has lost.
func (c *Chain) FindFirstHeldRecord() (sequence uint64, _ error) {
	return c.skipPrefix(&c.recordlessPrefixCount, func(state ContentState) bool { return !state.HasMetadata() })
}

func (c *slotReader) skipPrefix(skippedCount *uint64, isSkipped func(ContentState) bool) (sequence uint64, _ error) {
	for range firstRecordStepBlocks {
		if *skippedCount == c.head.Sequence {
			return 0, nil
		}
		slot, err := c.getSlot(*skippedCount + 1)
		if err != nil {
			return 0, err
		}
		if !isSkipped(slot.state) {
			return *skippedCount + 1, nil
		}
		*skippedCount++
	}
	return 0, ErrSearchIncomplete
}
