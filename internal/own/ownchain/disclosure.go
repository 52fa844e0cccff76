package ownchain

// MaxDisclosedSequences limits Item.DisclosedSequences.
const MaxDisclosedSequences = 1024

// markDisclosed applies an ItemDisclosure.
func (c *Chain) markDisclosed(sequences []uint64) error {
	for _, sequence := range sequences {
		if sequence > c.head.Sequence {
			continue
		}
		// The census detects a slot that has reverted before a checkpoint counts its page again.
		slot, err := c.getSlot(sequence)
		if err != nil {
			return err
		}
		if slot.state == ContentAvailable {
			slot.isDisclosed = true
			c.blocks.Put(sequence, slot.encode())
			c.erasedPages[sequence/blockPageSlots] = true
		}
	}
	return nil
}
