package ownchain

import (
	"fmt"
	"iter"

	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Damage is a region of the log that fails its checksum. A sibling that has
// applied it holds the same bytes at the same offset.
type Damage struct {
	Extent raftlog.Extent
	// Sequence is the block whose content the region is, or 0 for an immutable region.
	Sequence uint64
}

// DamageError reports a read that can succeed after the repair of its Damage.
type DamageError struct{ Damage }

func (e *DamageError) Error() string {
	return fmt.Sprintf("%d bytes at offset %d of the own chain's log are corrupt", e.Extent.Length, e.Extent.Offset)
}

// MarkMissing records that the content of an available record fails its checksum. That is no proof of corruption
// yet: an erasure that this node has not applied can have overwritten it, here or at the sibling that sent it.
func (c *Chain) MarkMissing(sequence uint64) error {
	isErased, err := c.IsErased(Damage{Sequence: sequence})
	if err != nil || isErased {
		return err
	}
	c.missingContent.add(sequence)
	return nil
}

// MarkLost records that the content of a record is intact on no node. Reads then report ContentLost.
func (c *Chain) MarkLost(sequence uint64) { c.lostContent.add(sequence) }

// ClearMissing ends the effect of MarkMissing and MarkLost.
func (c *Chain) ClearMissing(sequence uint64) {
	c.missingContent.remove(sequence)
	c.lostContent.remove(sequence)
}

// MissingCount returns the number of records whose content Apply or MarkMissing has found to fail its checksum.
func (c *Chain) MissingCount() int { return c.missingContent.count }

// IsMissing reports whether a record counts in MissingCount.
func (c *Chain) IsMissing(sequence uint64) bool { return c.missingContent.contains(sequence) }

// ListMissing returns the sequences of the records that count in MissingCount, in ascending order.
func (c *Chain) ListMissing() iter.Seq[uint64] { return c.missingContent.list }

// CheckContent fails with a *DamageError if the item or the content of an available record needs repair.
func (c *Chain) CheckContent(sequence uint64) error {
	slot, err := c.getContentSlot(sequence)
	if err != nil || slot.state != ContentAvailable {
		return err
	}
	item, err := c.readSlotItem(&slot)
	if err != nil {
		return err
	}
	// The cache can hold an intact copy of bytes that are corrupt in the file.
	extent := slot.getContentExtent(&item)
	data, err := c.log.ReadStored(extent.Offset, extent.Length)
	if err == nil && extent.Verify(data) != nil {
		return &DamageError{Damage{extent, sequence}}
	}
	return err
}

// IsErased reports whether damage is content that must not be repaired.
func (c *Chain) IsErased(damage Damage) (bool, error) {
	if damage.Sequence == 0 {
		return false, nil
	}
	slot, err := c.getContentSlot(damage.Sequence)
	return slot.state == ContentErased, err
}

// ReadForRepair returns the intact bytes of a sibling's damage, or nil if this node has not applied them or has
// erased them. It fails with a *DamageError if they are corrupt here too.
func (c *Chain) ReadForRepair(damage Damage) ([]byte, error) {
	if damage.Extent.End() > c.appliedOffset || damage.Sequence > c.head.Sequence {
		return nil, nil
	}
	if isErased, err := c.IsErased(damage); isErased || err != nil {
		return nil, err
	}
	return c.readExtent(damage)
}
