package apiserver

import (
	"encoding/hex"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// Building a lacev1.Block and marshaling it costs more than reading the block, so pages in the binary
// format are encoded straight from the headers. TestBinaryPageEqualsTheDescribedBlocks holds the two together.

// The field numbers of blocks.proto.
const (
	fieldPageBlocks = 1

	fieldID, fieldCreator, fieldCreatorName, fieldSequence, fieldPreviousHash = 1, 2, 3, 4, 5
	fieldCommitment, fieldPointers, fieldTags, fieldCredential, fieldEmpty    = 6, 7, 8, 9, 10
	fieldExposedAt, fieldCreatorConvicted, fieldMetadata, fieldRevoked        = 11, 12, 13, 14
	fieldMayRepeat                                                            = 15

	fieldPointerID, fieldPointerKind = 1, 2
)

// appendBinaryBlocks appends the field "blocks" of a page. metadata is empty, or has one element per block.
func (s standing) appendBinaryBlocks(data []byte, blocks []feed.Block, metadata []*lacev1.Metadata) []byte {
	var rangeFields []byte
	for i, stored := range blocks {
		if i == 0 || stored.Range != blocks[i-1].Range || !stored.ExposedAt.Equal(blocks[i-1].ExposedAt) {
			rangeFields = s.appendRangeFields(rangeFields[:0], stored)
		}
		// Every block has between 128 and 16,383 bytes, so its length takes two.
		data = append(protowire.AppendTag(data, fieldPageBlocks, protowire.BytesType), 0, 0)
		start := len(data)
		data = appendHeaderFields(append(data, rangeFields...), stored)
		data = appendFlag(data, fieldRevoked, s.roster.IsRevoked(stored.ID))
		if len(metadata) > 0 {
			data = appendMessage(data, fieldMetadata, metadata[i])
		}
		protowire.AppendVarint(data[:start-2], uint64(len(data)-start))
	}
	return data
}

// appendRangeFields appends the fields that the blocks of a range share.
func (s standing) appendRangeFields(data []byte, stored feed.Block) []byte {
	creator := stored.ID.Creator
	data = appendHex(data, fieldCreator, creator[:])
	data = protowire.AppendString(protowire.AppendTag(data, fieldCreatorName, protowire.BytesType), s.getName(creator))
	data = appendMessage(data, fieldExposedAt, timestamppb.New(stored.ExposedAt))
	data = appendFlag(data, fieldMayRepeat, slices.Contains(s.repeated, creator))
	return appendFlag(data, fieldCreatorConvicted, s.convicted[creator])
}

func appendHeaderFields(data []byte, stored feed.Block) []byte {
	header := stored.Header
	data = appendID(data, fieldID, stored.ID)
	data = appendNumber(data, fieldSequence, header.Sequence)
	data = appendHex(data, fieldPreviousHash, header.PreviousHash[:])
	data = appendFlag(data, fieldEmpty, header.Empty)
	if !header.Empty {
		data = appendHex(data, fieldCommitment, header.Commitment[:])
	}
	for _, pointer := range header.Pointers {
		// A pointer has fewer than 128 bytes, so its length takes one.
		data = append(protowire.AppendTag(data, fieldPointers, protowire.BytesType), 0)
		start := len(data)
		data = appendID(data, fieldPointerID, pointer.ID)
		data = appendNumber(data, fieldPointerKind, uint64(describePointerKind(pointer.Kind)))
		data[start-1] = byte(len(data) - start)
	}
	for i := range header.Tags {
		data = appendHex(data, fieldTags, header.Tags[i][:])
	}
	if header.Credential != nil {
		data = protowire.AppendTag(data, fieldCredential, protowire.BytesType)
		data = protowire.AppendBytes(data, header.Credential.AppendEncoding(nil))
	}
	return data
}

// appendID appends the result of id.String, which has fewer than 128 bytes.
func appendID(data []byte, field protowire.Number, id block.ID) []byte {
	data = append(protowire.AppendTag(data, field, protowire.BytesType), 0)
	start := len(data)
	data = append(hex.AppendEncode(data, id.Creator[:]), ':')
	data = append(strconv.AppendUint(data, id.Sequence, 10), ':')
	data = hex.AppendEncode(data, id.Hash[:])
	data[start-1] = byte(len(data) - start)
	return data
}

func appendHex(data []byte, field protowire.Number, value []byte) []byte {
	data = protowire.AppendTag(data, field, protowire.BytesType)
	return hex.AppendEncode(protowire.AppendVarint(data, uint64(hex.EncodedLen(len(value)))), value)
}

func appendNumber(data []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(data, field, protowire.VarintType), value)
}

func appendFlag(data []byte, field protowire.Number, isSet bool) []byte {
	if !isSet {
		return data
	}
	return appendNumber(data, field, 1)
}

func appendMessage(data []byte, field protowire.Number, message proto.Message) []byte {
	encoding, _ := proto.Marshal(message) // fails only for a string that is not UTF-8, which no kind is
	return protowire.AppendBytes(protowire.AppendTag(data, field, protowire.BytesType), encoding)
}
