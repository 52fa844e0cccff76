package ownchain

import (
	"fmt"

	"github.com/salvora/blocklace/internal/own/slotfile"
)

// keyPageSlots is the unit in which the key table is read: 4 KiB.
const keyPageSlots = 128

// keyCensus is what a checkpoint knows about the key table. A sector that has reverted to older contents passes its
// checksums. But no key is ever removed, so its page then has fewer keys than the census.
type keyCensus struct {
	// lastSequence is the last block whose keys are in the file.
	lastSequence uint64
	// pageCounts has the number of those keys in each page. It is never modified once a checkpoint holds it.
	pageCounts []byte
}

// keyPage is a verified copy of one page of the key table.
type keyPage struct {
	// firstSlot is 0 until a page is read. Page 0 holds no keys.
	firstSlot uint64
	slots     [keyPageSlots * keySlotBytes]byte
	// The slots from changedFirst to changedEnd, exclusive, are not written yet.
	changedFirst, changedEnd uint64
}

func (p *keyPage) getSlots(first, count uint64) []byte {
	return p.slots[(first-p.firstSlot)*keySlotBytes:][:count*keySlotBytes]
}

// countKeys leaves out the keys of later blocks, which a running or an interrupted checkpoint has written.
func (p *keyPage) countKeys(lastSequence uint64) (count byte) {
	for slots := p.slots[:]; len(slots) > 0; slots = slots[keySlotBytes:] {
		if getKeySequence(slots) <= lastSequence {
			count++
		}
	}
	return count
}

func (p *keyPage) put(index uint64, digest KeyDigest, sequence uint64) {
	encodeKeySlot(p.getSlots(index, 1), digest, sequence)
	if p.changedEnd == 0 {
		p.changedFirst = index
	}
	p.changedFirst = min(p.changedFirst, index)
	p.changedEnd = max(p.changedEnd, index+1)
}

// readPage fills page with the page that starts at firstSlot. It is safe for concurrent use.
func (c *keyCensus) readPage(file *slotfile.File, firstSlot uint64, page *keyPage) error {
	page.firstSlot = 0
	if err := file.Read(firstSlot, page.slots[:]); err != nil {
		return err
	}
	if index := firstSlot / keyPageSlots; index < uint64(len(c.pageCounts)) {
		if count := page.countKeys(c.lastSequence); count < c.pageCounts[index] {
			return fmt.Errorf("%w: the page at slot %d of %s has %d keys, expected %d",
				slotfile.ErrCorrupt, firstSlot, keyFileName, count, c.pageCounts[index])
		}
	}
	page.firstSlot = firstSlot
	return nil
}

// verify checks the slots from first, which starts a page, to end, exclusive.
func (c *keyCensus) verify(file *slotfile.File, first, end uint64) error {
	countedEnd := min(end, uint64(len(c.pageCounts))*keyPageSlots)
	page := &keyPage{}
	for ; first < countedEnd; first += keyPageSlots {
		if err := c.readPage(file, first, page); err != nil {
			return err
		}
	}
	return file.Verify(first, end)
}
