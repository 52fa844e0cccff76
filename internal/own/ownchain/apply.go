package ownchain

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// Outcome is the result of applying one item.
type Outcome struct {
	Kind           ItemKind
	Origin, Serial uint64
	// ID is the new block, if the item created one.
	ID block.ID
	// DuplicateOf is the sequence that already used the item's idempotency key.
	DuplicateOf uint64
	// ErasedCount is the number of records that the item erased.
	ErasedCount int
	// Err says why the item is invalid at this point of the chain.
	Err error
}

var errNotContinuing = errors.New("adopted block does not continue the chain")

// Apply applies the next committed entry and reports the outcome of each item.
// Every node computes the same chain from the same entries.
func (c *Chain) Apply(entry *raftpb.Entry, report func(Outcome)) error {
	if entry.GetIndex() != c.appliedIndex+1 {
		return fmt.Errorf("apply entry %d after entry %d", entry.GetIndex(), c.appliedIndex)
	}
	commandOffset, endOffset, err := c.log.GetOffsets(entry.GetIndex())
	if err != nil {
		return err
	}
	entryChecksum, err := c.log.GetChecksum(entry.GetIndex())
	if err != nil {
		return err
	}
	command, content, err := raftlog.SplitData(entry.GetData())
	if err == nil {
		err = visitItems(command, content, func(item *storedItem) error {
			outcome, err := c.applyItem(item, commandOffset)
			if err == nil {
				report(outcome)
			}
			return err
		})
	}
	// The rest of a malformed entry is void on every node. Failing here would stop all three at every start.
	if malformed, isMalformed := errors.AsType[malformedError](err); isMalformed {
		err = nil
		if size := malformed.unreadContentBytes; size > 0 {
			c.log.Erase(commandOffset+int64(len(command)+len(content)-size), uint32(size))
		}
	}
	if err != nil {
		return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
	}
	c.appliedIndex, c.appliedOffset, c.appliedChecksum = entry.GetIndex(), endOffset, entryChecksum
	return nil
}

func (c *Chain) applyItem(item *storedItem, commandOffset int64) (outcome Outcome, err error) {
	outcome = Outcome{Kind: item.Kind, Origin: item.origin, Serial: item.serial}
	switch item.Kind {
	case ItemArchive:
		outcome.Err = c.replaceArchiveCheckpoint(&item.Item)
		return outcome, nil
	case ItemDisclosure:
		return outcome, c.markDisclosed(item.DisclosedSequences)
	case ItemErasure:
	case ItemLastErasure:
		c.unresolvedSequence = 0
	default:
		outcome.DuplicateOf, err = c.findKeyAfter(item.Key, item.KeyCheckedSequence)
		if err != nil {
			return outcome, err
		}
		if outcome.DuplicateOf == 0 {
			outcome.ID, outcome.Err = c.appendBlock(item, commandOffset)
		}
		if outcome.ID.Sequence == 0 {
			// No later erasure would find this copy of the content.
			if len(item.content) > 0 {
				c.log.Erase(commandOffset+int64(item.contentOffset), item.ContentBytes)
			}
			return outcome, nil
		}
		if item.Kind == ItemAdopted {
			if err := c.indexMarks(&item.Header); err != nil {
				return outcome, err
			}
		}
	}
	for _, sequence := range item.ErasedSequences {
		isErased, err := c.eraseRecord(sequence, max(outcome.ID.Sequence, item.TagSequence))
		if err != nil {
			return outcome, err
		}
		if isErased {
			outcome.ErasedCount++
		}
	}
	return outcome, nil
}

func (c *Chain) appendBlock(item *storedItem, commandOffset int64) (block.ID, error) {
	header := &item.Header
	if item.Kind == ItemAdopted && header.PreviousHash != c.head.Hash {
		return block.ID{}, errNotContinuing
	}
	if item.Kind == ItemEmpty && header.Credential != nil && c.isRetired(header.Credential.Key) {
		return block.ID{}, fmt.Errorf("signing key %s is retired", header.Credential.Key)
	}
	metadata, err := item.placeAfter(c.head)
	if err != nil {
		return block.ID{}, err
	}
	slot := blockSlot{
		hash: header.Hash(),
		item: raftlog.Extent{
			Offset:   commandOffset + int64(item.offset),
			Length:   uint32(len(item.encoding)),
			Checksum: checksum.Compute(item.encoding),
		},
		contentOffset: commandOffset + int64(item.contentOffset),
		contentBytes:  item.ContentBytes,
		hasTags:       len(header.Tags) > 0,
	}
	switch {
	case item.Kind == ItemRecord:
		c.indexRecord(item, metadata, &slot)
		c.losses.lastRecord = header.Sequence
	case !header.Empty:
		slot.state = ContentLost
		c.losses.add(header.Sequence)
	default:
		slot.state = ContentEmpty
		if item.Kind == ItemAdopted && len(header.Tags) > 0 && c.unresolvedSequence == 0 {
			c.unresolvedSequence = header.Sequence
		}
	}
	if slot.hasTags {
		c.summary.addKind(taggedKindChecksum)
	}
	c.head.Sequence, c.head.Hash = header.Sequence, slot.hash
	c.blocks.Put(header.Sequence, slot.encode())
	c.recentBodies.add(header)
	if header.Credential != nil && header.Credential.Key != c.GetSigningKey(header.Sequence).Key {
		c.signingKeys = append(c.signingKeys, SigningKey{header.Sequence, header.Credential.Key})
	}
	if header.Sequence%summaryBlocks == 0 {
		c.completeSummary()
	}
	return c.head, nil
}

// isRetired reports whether key has signed and was replaced. A delayed retry of
// its rotation must not bring it back, because it may be destroyed by then.
func (c *Chain) isRetired(key block.PublicKey) bool {
	return key != c.GetSigningKey(c.head.Sequence).Key &&
		slices.ContainsFunc(c.signingKeys, func(used SigningKey) bool { return used.Key == key })
}

// placeAfter completes and validates the item's header as that of the block after previous. It returns the metadata of
// a record.
func (s *storedItem) placeAfter(previous block.ID) (block.Metadata, error) {
	header := &s.Header
	header.Creator, header.Sequence, header.PreviousHash = previous.Creator, previous.Sequence+1, previous.Hash
	if err := header.Validate(); err != nil || s.Kind != ItemRecord {
		return block.Metadata{}, err
	}
	return block.DecodeMetadata(s.Metadata.Content)
}

func (c *Chain) indexRecord(item *storedItem, metadata block.Metadata, slot *blockSlot) {
	slot.state = ContentAvailable
	slot.recordedSeconds = getSeconds(metadata.RecordedAt)
	slot.kindChecksum = getKindChecksum(metadata.Kind)
	c.summary.add(metadata.RecordedAt, slot.kindChecksum)
	if item.Key != (KeyDigest{}) {
		c.keys.add(item.Key, item.Header.Sequence)
	}
	if len(item.content) == 0 {
		slot.state = ContentErased
	} else if slot.getContentExtent(&item.Item).Verify(item.content) != nil {
		// Zeros are no exception: only a later entry can tell erasure from corruption.
		c.missingContent.add(item.Header.Sequence)
	}
}

// eraseRecord destroys a record's content and reports whether it was available.
// It overwrites an erased record again: replay can follow a crash that came
// between the flush of the slot and the overwrite.
func (c *Chain) eraseRecord(sequence, tagSequence uint64) (bool, error) {
	if sequence > c.head.Sequence {
		return false, nil
	}
	delete(c.erasedAhead, sequence)
	slot, err := c.getContentSlot(sequence)
	if err != nil || slot.contentBytes == 0 {
		return false, err
	}
	if tagSequence != 0 {
		key := getErasureKey(sequence)
		earlierTagSequence, err := c.FindKey(key)
		if err != nil {
			return false, err
		}
		// Replay can find the key that an interrupted checkpoint has stored but not counted.
		if earlierTagSequence == 0 || earlierTagSequence == tagSequence {
			c.keys.add(key, tagSequence)
		}
	}
	c.ClearMissing(sequence)
	wasAvailable := slot.state == ContentAvailable
	slot.state = ContentErased
	c.blocks.Put(sequence, slot.encode())
	c.erasedPages[sequence/blockPageSlots] = true
	c.log.Erase(slot.contentOffset, slot.contentBytes)
	return wasAvailable, nil
}
