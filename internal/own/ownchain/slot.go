package ownchain

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// ContentState tells whether an own block's record can be read.
type ContentState uint8

// The values of ContentState.
const (
	// ContentAvailable means that the whole record is readable.
	ContentAvailable ContentState = iota + 1
	// ContentErased means that only the metadata, its salt and the digests remain.
	ContentErased
	// ContentLost means that no node holds the record, because the block was adopted from peers without it, or
	// because its content is corrupt on all three.
	ContentLost
	// ContentEmpty means that the block never had a record.
	ContentEmpty
)

// HasMetadata reports whether the block is an ItemRecord.
func (s ContentState) HasMetadata() bool { return s == ContentAvailable || s == ContentErased }

// A block's slot, indexed by sequence, has these little-endian fields:
//
//	hash 32, item offset 6, item length 2, item checksum 4, content distance
//	from the item 4, content length 3, state and flags 1,
//	recorded_at in seconds 4, kind checksum 4, slot checksum 4
const blockSlotBytes = 64

type blockSlot struct {
	hash            block.Hash
	item            raftlog.Extent
	contentOffset   int64
	contentBytes    uint32
	state           ContentState
	recordedSeconds uint32
	kindChecksum    uint32
	hasTags         bool
	isDisclosed     bool
}

// The flags in the state's byte.
const hasTagsFlag, isDisclosedFlag = 0x80, 0x40

func (s *blockSlot) encode() []byte {
	order := binary.LittleEndian
	data := append(make([]byte, 0, blockSlotBytes), s.hash[:]...)
	data = order.AppendUint32(order.AppendUint64(data, uint64(s.item.Offset)|uint64(s.item.Length)<<48), s.item.Checksum)
	stateByte := uint32(s.state)
	if s.hasTags {
		stateByte |= hasTagsFlag
	}
	if s.isDisclosed {
		stateByte |= isDisclosedFlag
	}
	data = order.AppendUint32(data, uint32(s.contentOffset-s.item.Offset))
	data = order.AppendUint32(data, s.contentBytes|stateByte<<24)
	return order.AppendUint32(order.AppendUint32(data, s.recordedSeconds), s.kindChecksum)[:blockSlotBytes]
}

func decodeBlockSlot(data []byte) blockSlot {
	order := binary.LittleEndian
	item := raftlog.Extent{
		Offset:   int64(order.Uint64(data[32:]) & (1<<48 - 1)),
		Length:   uint32(order.Uint16(data[38:])),
		Checksum: order.Uint32(data[40:]),
	}
	return blockSlot{
		hash: block.Hash(data), item: item,
		contentOffset: item.Offset + int64(order.Uint32(data[44:])), contentBytes: order.Uint32(data[48:]) & (1<<24 - 1),
		state:   ContentState(data[51] &^ (hasTagsFlag | isDisclosedFlag)),
		hasTags: data[51]&hasTagsFlag != 0, isDisclosed: data[51]&isDisclosedFlag != 0,
		recordedSeconds: order.Uint32(data[52:]), kindChecksum: order.Uint32(data[56:]),
	}
}

func (s *blockSlot) getContentExtent(item *Item) raftlog.Extent {
	return raftlog.Extent{Offset: s.contentOffset, Length: s.contentBytes, Checksum: item.ContentChecksum}
}

func getSeconds(moment time.Time) uint32 { return uint32(min(max(moment.Unix(), 0), math.MaxUint32)) }

func getKindChecksum(kind string) uint32 { return checksum.Compute([]byte(kind)) }
