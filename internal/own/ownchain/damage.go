package ownchain

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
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
	// One step of a scrub covers at most this many entries and blocks, and reads about this many bytes for each.
	scrubStepCount = 8192
	scrubStepBytes = 4 << 20
	scrubKeySlots  = 32768
	// scrubThrottleShift divides those limits by 16, to about a millisecond of work.
	scrubThrottleShift = 4
	// scrubStepDamages ends a step early, so that the repairs keep up with it.
	scrubStepDamages = 256
	// scrubWindowBytes is the least size of a read, which then serves the following extents.
	scrubWindowBytes = 128 << 10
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
	// IsThrottled makes the next step small.
	IsThrottled bool
}

// windowReader reads nearby regions of the log with few system calls.
type windowReader struct {
	log *raftlog.Log
	// An entry has its items before its contents, so each has its own window.
	windows   [2]logWindow
	readBytes int
}

type logWindow struct {
	offset int64
	data   []byte
}

// The indexes of windowReader.windows.
const (
	commandWindow = iota
	contentWindow
)

func (r *windowReader) read(windowIndex int, offset int64, length uint32) ([]byte, error) {
	for _, held := range r.windows {
		if start := offset - held.offset; start >= 0 && start+int64(length) <= int64(len(held.data)) {
			return held.data[start:][:length], nil
		}
	}
	data, err := r.log.ReadStored(offset, max(length, scrubWindowBytes))
	if err != nil {
		return nil, err
	}
	r.windows[windowIndex] = logWindow{offset, data}
	r.readBytes += len(data)
	return data[:length], nil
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

func (s *Scrub) scaleLimit(limit uint64) uint64 {
	if s.IsThrottled {
		return limit >> scrubThrottleShift
	}
	return limit
}

func (s *Scrub) checkKeys(keyCount uint64) (isComplete bool, err error) {
	end := getKeySlotEnd(keyCount)
	count := min(end-s.keySlot, s.scaleLimit(scrubKeySlots))
	err = s.chain.keys.file.Read(s.keySlot, make([]byte, count*keySlotBytes))
	s.keySlot += count
	return s.keySlot == end, err
}

func (s *Scrub) checkEntries(lastIndex uint64) error {
	prefixes, err := s.chain.log.ListStoredPrefixes(s.index+1, int(min(lastIndex-s.index, s.scaleLimit(scrubStepCount))))
	reader := &windowReader{log: s.chain.log}
	for i := 0; err == nil && i < len(prefixes) && s.hasBudget(reader); i++ {
		_, err = s.checkExtent(reader, Damage{Extent: prefixes[i]})
		s.index++
	}
	return err
}

func (s *Scrub) checkContents(lastSequence uint64) error {
	slots := make([]byte, min(lastSequence-s.sequence, s.scaleLimit(scrubStepCount))*blockSlotBytes)
	err := s.chain.blocks.ReadUsed(s.sequence+1, slots)
	for reader := (&windowReader{log: s.chain.log}); err == nil && len(slots) > 0 && s.hasBudget(reader); slots = slots[blockSlotBytes:] {
		slot := decodeBlockSlot(slots)
		s.sequence++
		err = s.checkContent(reader, &slot)
	}
	return err
}

func (s *Scrub) hasBudget(reader *windowReader) bool {
	return uint64(reader.readBytes) < s.scaleLimit(scrubStepBytes) && len(s.Damages) < scrubStepDamages
}

func (s *Scrub) checkContent(reader *windowReader, slot *blockSlot) error {
	switch slot.state {
	case ContentErased:
		data, err := reader.read(contentWindow, slot.contentOffset, slot.contentBytes)
		if !slotfile.IsZero(data) {
			s.Remnants = append(s.Remnants, raftlog.Extent{Offset: slot.contentOffset, Length: slot.contentBytes})
		}
		return err
	case ContentAvailable:
		encoding, err := s.checkExtent(reader, Damage{Extent: slot.item})
		if encoding == nil {
			return err
		}
		item, err := DecodeItem(encoding)
		if err == nil {
			_, err = s.checkExtent(reader, Damage{slot.getContentExtent(&item), s.sequence})
		}
		return err
	default:
		return nil
	}
}

// checkExtent returns the bytes of candidate if they are intact, and otherwise records it.
func (s *Scrub) checkExtent(reader *windowReader, candidate Damage) ([]byte, error) {
	windowIndex := commandWindow
	if candidate.Sequence != 0 {
		windowIndex = contentWindow
	}
	data, err := reader.read(windowIndex, candidate.Extent.Offset, candidate.Extent.Length)
	if err == nil && candidate.Extent.Verify(data) != nil {
		s.Damages, data = append(s.Damages, candidate), nil
	}
	return data, err
}
