package ownchain

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/kindset"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Content is an own block's record.
type Content struct {
	ID    block.ID
	State ContentState
	// Record has the parts that State leaves, with their salts.
	Record block.Record
	// Metadata is Record.Metadata, decoded.
	Metadata block.Metadata
	// Digests outlive erasure, so that the metadata can still be disclosed.
	Digests block.Digests
	// ErasureSequence is the block that has the erasure tag of an erased record.
	// It is 0 if a barred member has erased the record, or a Loader has stored it as erased.
	ErasureSequence uint64
	// Key and TermsBytes are those of an available or erased record.
	Key        KeyDigest
	TermsBytes int
	// Tags and References are those of the header of an available or erased record.
	Tags       []block.Tag
	References []block.ID
	// ErasedSequences are the records whose erasure an empty block has recorded, unless that block was adopted.
	ErasedSequences []uint64
	// HasDisclosureMark is set by an ItemDisclosure. IsUndisclosed, which the sequencer sets, states that the terms salt
	// of an available record has never left the nodes.
	HasDisclosureMark, IsUndisclosed bool
}

func (c *slotReader) getSlot(sequence uint64) (blockSlot, error) {
	if sequence == 0 || sequence > c.head.Sequence {
		return blockSlot{}, fmt.Errorf("sequence %d is outside the own chain of %d blocks", sequence, c.head.Sequence)
	}
	data, err := c.blocks.Get(sequence)
	if err != nil {
		return blockSlot{}, err
	}
	return decodeBlockSlot(data), nil
}

// getContentSlot is getSlot for a caller that relies on an available state, which can have reverted.
func (c *Chain) getContentSlot(sequence uint64) (blockSlot, error) {
	slot, err := c.getSlot(sequence)
	if _, isErased := c.erasedAhead[sequence]; isErased {
		slot.state = ContentErased
	}
	if err == nil && slot.state == ContentAvailable {
		err = c.getErasureCensus().verify(sequence, sequence)
	}
	return slot, err
}

// GetID returns the ID of the block at sequence, which is 0 to Head's.
func (c *Chain) GetID(sequence uint64) (block.ID, error) {
	if sequence == 0 {
		return block.ID{Creator: c.head.Creator, Hash: c.options.NetworkID}, nil
	}
	slot, err := c.getSlot(sequence)
	return block.ID{Creator: c.head.Creator, Sequence: sequence, Hash: slot.hash}, err
}

// Contains reports whether id is an applied block of the chain.
func (c *Chain) Contains(id block.ID) (bool, error) {
	if id.Sequence == 0 || id.Sequence > c.head.Sequence {
		return false, nil
	}
	stored, err := c.GetID(id.Sequence)
	return stored == id, err
}

// readExtent fails with a *DamageError if the bytes need repair.
func (c *slotReader) readExtent(damage Damage) ([]byte, error) {
	data, err := c.log.Read(damage.Extent)
	if errors.Is(err, raftlog.ErrChecksum) {
		return nil, &DamageError{damage}
	}
	return data, err
}

func (c *slotReader) readSlotItem(slot *blockSlot) (Item, error) {
	data, err := c.readExtent(Damage{Extent: slot.item})
	if err != nil {
		return Item{}, err
	}
	return DecodeItem(data)
}

// ReadItem returns the item that created a block, which the caller must not
// modify, and the state of its content. It can fail with a *DamageError.
func (c *Chain) ReadItem(sequence uint64) (Item, ContentState, error) {
	slot, err := c.getContentSlot(sequence)
	if err != nil {
		return Item{}, 0, err
	}
	item, err := c.readSlotItem(&slot)
	return item, slot.state, err
}

// ReadContent returns a copy of a block's record, with the terms and the payload
// if includesContent is set. It can fail with a *DamageError.
func (c *Chain) ReadContent(sequence uint64, includesContent bool) (Content, error) {
	return c.readContent(sequence, &RecordFilter{IncludesContent: includesContent})
}

// readUntilPayload returns the start of an available record's content, or nil unless the terms match their digest.
func (c *slotReader) readUntilPayload(slot *blockSlot, item *Item) []byte {
	data, err := c.log.ReadStored(slot.contentOffset, uint32(2*saltBytes)+item.TermsBytes)
	if err != nil {
		return nil
	}
	if terms := item.GetRecord(data).Terms; terms.Digest(c.head.Creator, block.PartTerms) != item.TermsDigest {
		return nil
	}
	return data
}

func (c *Chain) readContent(sequence uint64, filter *RecordFilter) (Content, error) {
	slot, err := c.getContentSlot(sequence)
	if err != nil {
		return Content{}, err
	}
	content := Content{ID: block.ID{Creator: c.head.Creator, Sequence: sequence, Hash: slot.hash}, State: slot.state}
	if slot.state == ContentLost {
		return content, nil
	}
	item, err := c.readSlotItem(&slot)
	if err != nil {
		return Content{}, err
	}
	if slot.state == ContentEmpty {
		content.ErasedSequences = item.ErasedSequences
		return content, nil
	}
	content.HasDisclosureMark = slot.isDisclosed
	content.Key, content.Tags, content.TermsBytes = item.Key, item.Header.Tags, int(item.TermsBytes)
	for _, pointer := range item.Header.Pointers {
		if pointer.Kind == block.PointerReference {
			content.References = append(content.References, pointer.ID)
		}
	}
	var data []byte
	readsContent := filter.IncludesContent && slot.state == ContentAvailable
	if readsContent && filter.OmitsPayload && !c.lostContent.contains(sequence) {
		data = c.readUntilPayload(&slot, &item)
	}
	if readsContent && data == nil {
		data, err = c.readExtent(Damage{slot.getContentExtent(&item), sequence})
		if _, isDamage := errors.AsType[*DamageError](err); isDamage && c.lostContent.contains(sequence) {
			content.State = ContentLost
		} else if err != nil {
			return Content{}, err
		}
	}
	if slot.state == ContentErased {
		content.ErasureSequence, err = c.findErasureSequence(sequence)
		if err != nil {
			return Content{}, err
		}
	}
	item.Metadata.Content = bytes.Clone(item.Metadata.Content)
	content.Record, content.Digests = item.GetRecord(bytes.Clone(data)), item.GetDigests(content.ID.Creator)
	if filter.OmitsPayload {
		content.Record.Payload = block.Opening{}
	}
	content.Metadata, err = block.DecodeMetadata(item.Metadata.Content)
	return content, err
}

// RecordFilter selects own blocks. Zero fields select everything.
type RecordFilter struct {
	// FirstSequence and LastSequence are inclusive bounds.
	FirstSequence, LastSequence uint64
	// Sequences, which ascend, are the only blocks that are read.
	Sequences []uint64
	// Kind, AllowedKinds, RecordedFrom (inclusive) and RecordedBefore (exclusive) match only
	// available and erased records.
	AllowedKinds                 kindset.Set
	Kind                         string
	RecordedFrom, RecordedBefore time.Time
	// IsTagged selects the blocks whose headers have tags: those of decisions and of erasures.
	IsTagged bool
	// IdempotencyKey selects the block that has used it.
	IdempotencyKey string
	// Limit bounds the blocks of one page. The default is 1,000.
	Limit int
	// IncludesContent also reads terms and, unless OmitsPayload is set, payloads.
	IncludesContent, OmitsPayload bool
	// NeedsDisclosureMarks refuses the read at a node that lacks the end of the log, and with it the latest marks.
	NeedsDisclosureMarks bool
	// SkipsBarrier reads what the node has applied, for a caller that needs nothing since an earlier read.
	SkipsBarrier bool
}

// RecordPage is one page of a listing.
type RecordPage struct {
	// Records are in sequence order. A page also ends at a limit on bytes or on
	// work, so it can be short or empty although HasMore is set.
	Records []Content
	// NextSequence is the FirstSequence of the next page.
	NextSequence uint64
	HasMore      bool
	// LastSequence is where the last page would end now.
	LastSequence uint64
}

const (
	defaultPageRecords = 1000
	// maxPageBytes and maxPageSlots keep one page from delaying appends.
	maxPageBytes = 2 << 20
	maxPageSlots = 2048
)

func (f *RecordFilter) selectsMetadata() bool {
	return f.Kind != "" || f.AllowedKinds.IsLimited() || !f.RecordedFrom.IsZero() || !f.RecordedBefore.IsZero()
}

func (f *RecordFilter) matchesMetadata(metadata *block.Metadata) bool {
	return (f.Kind == "" || f.Kind == metadata.Kind) && f.AllowedKinds.Allows(metadata.Kind) &&
		!metadata.RecordedAt.Before(f.RecordedFrom) &&
		(f.RecordedBefore.IsZero() || metadata.RecordedAt.Before(f.RecordedBefore))
}

// getTimes returns the microseconds that the filter may select.
func (f *RecordFilter) getTimes() interval {
	times := interval{f.RecordedFrom.UnixMicro(), math.MaxInt64}
	if !f.RecordedBefore.IsZero() {
		times.last = f.RecordedBefore.UnixMicro()
	}
	return times
}

func (f *RecordFilter) mayMatchSlot(slot *blockSlot) bool {
	seconds := int64(slot.recordedSeconds)
	return slot.state.HasMetadata() && (f.Kind == "" || slot.kindChecksum == getKindChecksum(f.Kind)) &&
		slot.mayHaveKind(f.AllowedKinds) && f.getTimes().toSeconds().overlaps(interval{seconds, seconds})
}

// ListRecords returns one page of the blocks that filter selects. It can fail with a *DamageError.
func (c *Chain) ListRecords(filter RecordFilter) (RecordPage, error) {
	sequence, last := max(filter.FirstSequence, 1), c.head.Sequence
	if filter.LastSequence != 0 {
		last = min(last, filter.LastSequence)
	}
	if filter.IdempotencyKey != "" {
		keySequence, err := c.FindKey(HashKey(filter.IdempotencyKey))
		if err != nil {
			return RecordPage{}, err
		}
		sequence, last = max(sequence, keySequence), min(last, keySequence)
	}
	if filter.Limit <= 0 {
		filter.Limit = defaultPageRecords
	}
	page := RecordPage{LastSequence: last}
	matchingSummary, pageBytes := uint64(math.MaxUint64), 0
	for range maxPageSlots {
		if index, _ := slices.BinarySearch(filter.Sequences, sequence); index < len(filter.Sequences) {
			sequence = filter.Sequences[index]
		} else if len(filter.Sequences) > 0 {
			sequence = last + 1
		}
		if sequence > last || len(page.Records) >= filter.Limit || pageBytes >= maxPageBytes {
			break
		}
		index := getSummaryIndex(sequence)
		usesSummaries := filter.IsTagged || filter.selectsMetadata()
		if usesSummaries && index != matchingSummary && index <= c.head.Sequence/summaryBlocks {
			skippedCount, err := c.countSkippedSummaries(index, &filter)
			if err != nil {
				return RecordPage{}, err
			}
			if skippedCount > 0 {
				sequence = (index-1+skippedCount)*summaryBlocks + 1
				continue
			}
			matchingSummary = index
		}
		content, isSelected, err := c.selectRecord(sequence, &filter)
		if err != nil {
			return RecordPage{}, err
		}
		sequence++
		if isSelected {
			page.Records = append(page.Records, content)
			pageBytes += len(content.Record.Terms.Content) + len(content.Record.Payload.Content)
		}
	}
	page.NextSequence, page.HasMore = sequence, sequence <= last
	return page, nil
}

func (c *Chain) selectRecord(sequence uint64, filter *RecordFilter) (_ Content, isSelected bool, _ error) {
	slot, err := c.getSlot(sequence)
	if err != nil || filter.IsTagged && !slot.hasTags || filter.selectsMetadata() && !filter.mayMatchSlot(&slot) {
		return Content{}, false, err
	}
	content, err := c.readContent(sequence, filter)
	return content, !filter.selectsMetadata() || filter.matchesMetadata(&content.Metadata), err
}
