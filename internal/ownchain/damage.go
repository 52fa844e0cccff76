package ownchain

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/internal/raftlog"
	"github.com/salvora/blocklace/internal/slotfile"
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

// TakeSuspects returns the damages that Apply has seen since the last call.
func (c *Chain) TakeSuspects() []Damage {
	suspects := c.suspects
	c.suspects = nil
	return suspects
}

// IsErased reports whether damage is content that must not be repaired.
func (c *Chain) IsErased(damage Damage) (bool, error) {
	if damage.Sequence == 0 {
		return false, nil
	}
	slot, err := c.getSlot(damage.Sequence)
	return slot.state == ContentErased, err
}

// ReadForRepair returns the intact bytes of a sibling's damage, or nil if this
// node lacks them or has erased them.
func (c *Chain) ReadForRepair(damage Damage) ([]byte, error) {
	if damage.Extent.End() > c.appliedOffset || damage.Sequence > c.head.Sequence {
		return nil, nil
	}
	if isErased, err := c.IsErased(damage); isErased || err != nil {
		return nil, err
	}
	data, err := c.log.Read(damage.Extent)
	if errors.Is(err, raftlog.ErrChecksum) {
		return nil, nil
	}
	return data, err
}

const (
	// One step of a scrub covers at most this many entries and blocks, and about this many bytes of each.
	scrubStepCount = 1024
	scrubStepBytes = 4 << 20
	scrubKeySlots  = 4096
)

// Scrub is one pass over the checkpointed part of a chain.
type Scrub struct {
	chain *Chain
	// The pass has checked everything up to these.
	index, sequence, keySlot uint64
	// Damages and Remnants are the findings of the last step. A remnant is
	// erased content that is not all zeros.
	Damages  []Damage
	Remnants []raftlog.Extent
	// IsComplete reports that the last step reached the end.
	IsComplete bool
}

// NewScrub returns a pass that starts at the first block.
func (c *Chain) NewScrub() *Scrub { return &Scrub{chain: c} }

// PrepareStep returns a job, for any goroutine, that checks the next part.
func (s *Scrub) PrepareStep() func() error {
	limit := s.chain.checkpointed
	return func() error {
		s.Damages, s.Remnants = nil, nil
		isKeyTableComplete, err := s.checkKeys(limit.keyCount)
		err = errors.Join(err, s.checkEntries(limit.appliedIndex), s.checkContents(limit.head.Sequence))
		s.IsComplete = isKeyTableComplete && s.index == limit.appliedIndex && s.sequence == limit.head.Sequence
		return err
	}
}

func (s *Scrub) checkKeys(keyCount uint64) (isComplete bool, err error) {
	end := getKeySlotEnd(keyCount)
	count := min(end-s.keySlot, scrubKeySlots)
	err = s.chain.keys.file.Read(s.keySlot, make([]byte, count*keySlotBytes))
	s.keySlot += count
	return s.keySlot == end, err
}

func (s *Scrub) checkEntries(lastIndex uint64) error {
	prefixes, err := s.chain.log.ListStoredPrefixes(s.index+1, int(min(lastIndex-s.index, scrubStepCount)))
	for i, byteCount := 0, 0; err == nil && i < len(prefixes) && byteCount < scrubStepBytes; i++ {
		_, err = s.checkExtent(Damage{Extent: prefixes[i]})
		byteCount += int(prefixes[i].Length)
		s.index++
	}
	return err
}

func (s *Scrub) checkContents(lastSequence uint64) error {
	slots := make([]byte, min(lastSequence-s.sequence, scrubStepCount)*blockSlotBytes)
	err := s.chain.blocks.ReadUsed(s.sequence+1, slots)
	for byteCount := 0; err == nil && len(slots) > 0 && byteCount < scrubStepBytes; slots = slots[blockSlotBytes:] {
		slot := decodeBlockSlot(slots)
		byteCount += int(slot.contentBytes)
		s.sequence++
		err = s.checkContent(&slot)
	}
	return err
}

func (s *Scrub) checkContent(slot *blockSlot) error {
	switch slot.state {
	case ContentErased:
		data, err := s.chain.log.ReadStored(slot.contentOffset, slot.contentBytes)
		if !slotfile.IsZero(data) {
			s.Remnants = append(s.Remnants, raftlog.Extent{Offset: slot.contentOffset, Length: slot.contentBytes})
		}
		return err
	case ContentAvailable:
		encoding, err := s.checkExtent(Damage{Extent: slot.item})
		if encoding == nil {
			return err
		}
		item, err := DecodeItem(encoding)
		if err == nil {
			_, err = s.checkExtent(Damage{slot.getContentExtent(&item), s.sequence})
		}
		return err
	default:
		return nil
	}
}

// checkExtent returns the bytes of candidate if they are intact, and otherwise records it.
func (s *Scrub) checkExtent(candidate Damage) ([]byte, error) {
	data, err := s.chain.log.ReadStored(candidate.Extent.Offset, candidate.Extent.Length)
	if err == nil && candidate.Extent.Verify(data) != nil {
		s.Damages, data = append(s.Damages, candidate), nil
	}
	return data, err
}
