package ownchain

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/base/yield"
)

// MaxRecordBytes limits the terms and the payload of one record together.
const MaxRecordBytes = 8 << 20

const (
	saltBytes = len(block.Salt{})
	// largeContentBytes take 0.2 ms to hash.
	largeContentBytes = 256 << 10
	// maxItemBytes is the limit of the length field of a block's slot.
	maxItemBytes = math.MaxUint16
)

// ItemKind says what applying an Item does.
type ItemKind uint8

// The values of ItemKind.
const (
	// ItemRecord appends a block with a record, unless its idempotency key is used.
	ItemRecord ItemKind = iota
	// ItemEmpty appends a block without a record.
	ItemEmpty
	// ItemAdopted appends a block that was signed before the log was rolled
	// back, if it continues the chain.
	ItemAdopted
	// ItemErasure appends no block. It repeats erasures that adopted blocks record, or erases records of a member
	// that may no longer sign.
	ItemErasure
	// ItemLastErasure follows the last ItemErasure of an adoption.
	ItemLastErasure
	// ItemDisclosure appends no block. It marks records whose terms salts leave the nodes.
	ItemDisclosure
	// ItemArchive appends no block. It replaces the checkpoint of the graph's archive.
	ItemArchive
)

// IsNewBlock reports whether the item asks for a block that was never signed.
func (k ItemKind) IsNewBlock() bool { return k == ItemRecord || k == ItemEmpty }

// KeyDigest identifies an idempotency key. The zero value means no key.
type KeyDigest [20]byte

const (
	keyDomainClient = iota
	keyDomainErasure
	keyDomainAlternate
	keyDomainMark
)

// HashKey returns the digest of an idempotency key.
func HashKey(key string) KeyDigest {
	if key == "" {
		return KeyDigest{}
	}
	digest := sha256.Sum256(append([]byte{keyDomainClient}, key...))
	return KeyDigest(digest[:])
}

// getAlternateKey returns the key that replaces digest for a caller that may not know the record with digest.
func getAlternateKey(digest KeyDigest) KeyDigest {
	alternate := sha256.Sum256(append([]byte{keyDomainAlternate}, digest[:]...))
	return KeyDigest(alternate[:])
}

// getErasureKey returns the key under which the key table has the block that
// records the erasure of sequence.
func getErasureKey(sequence uint64) KeyDigest {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64([]byte{keyDomainErasure}, sequence))
	return KeyDigest(digest[:])
}

// Item is one change to the chain. It is stored in the command of a log entry
// and is never overwritten, so it holds nothing that erasure must destroy.
type Item struct {
	Kind ItemKind
	// Header has the body of the block. Applying the item assigns the creator,
	// the sequence and the previous hash; an ItemAdopted must match them.
	Header block.Header
	// ErasedSequences are the blocks, at most block.MaxTags, whose content the item destroys.
	ErasedSequences []uint64
	// TagSequence is the adopted block that has the tags of an ItemErasure, or 0.
	TagSequence uint64
	// DisclosedSequences belong to an ItemDisclosure.
	DisclosedSequences []uint64
	// An ItemArchive is void unless PreviousArchiveCheckpoint is the current one.
	PreviousArchiveCheckpoint, ArchiveCheckpoint string

	// The remaining fields belong to an ItemRecord.
	Key KeyDigest
	// KeyCheckedSequence states that no block up to this sequence has Key. Every node takes that as given, so the
	// item means the same on all three whatever their key tables hold about those blocks.
	KeyCheckedSequence         uint64
	Metadata                   block.Opening
	TermsDigest, PayloadDigest block.Hash
	// The content is the terms salt, the payload salt, the terms and the
	// payload. It is stored in the content of the same entry, and is empty in a
	// record that was erased before it was loaded. Its checksum is salted.
	ContentBytes    uint32
	TermsBytes      uint32
	ContentChecksum uint32
}

// NewRecordItem returns the item and the content of a block with record.
func NewRecordItem(creator block.MemberID, record *block.Record) (Item, []byte) {
	terms, payload := &record.Terms, &record.Payload
	content := bytes.Join([][]byte{terms.Salt[:], payload.Salt[:], terms.Content, payload.Content}, nil)
	isLarge := len(content) >= largeContentBytes
	if isLarge {
		yield.ToPoller()
	}
	digests := record.Digests(creator)
	if isLarge {
		yield.ToPoller()
	}
	return Item{
		Kind:            ItemRecord,
		Header:          block.Header{Commitment: digests.Commitment(creator)},
		Metadata:        record.Metadata,
		TermsDigest:     digests[block.PartTerms],
		PayloadDigest:   digests[block.PartPayload],
		ContentBytes:    uint32(len(content)),
		TermsBytes:      uint32(len(record.Terms.Content)),
		ContentChecksum: checksum.Compute(content),
	}, content
}

// GetRecord returns the record of an ItemRecord. With nil content it has the metadata only.
func (i *Item) GetRecord(content []byte) block.Record {
	record := block.Record{Metadata: i.Metadata}
	if content != nil {
		parts := content[2*saltBytes:]
		record.Terms = block.Opening{Salt: block.Salt(content), Content: parts[:i.TermsBytes:i.TermsBytes]}
		record.Payload = block.Opening{Salt: block.Salt(content[saltBytes:]), Content: parts[i.TermsBytes:]}
	}
	return record
}

// GetDigests returns the digests of an ItemRecord's parts.
func (i *Item) GetDigests(creator block.MemberID) block.Digests {
	return block.Digests{i.Metadata.Digest(creator, block.PartMetadata), i.TermsDigest, i.PayloadDigest}
}

const (
	itemKindMask       = 0x0f
	itemFlagEmpty      = 0x10
	itemFlagCredential = 0x20
	itemFlagKey        = 0x40
	itemFlagKeyChecked = 0x80
)

// Encode returns the stored form of the item.
func (i *Item) Encode() []byte {
	header := &i.Header
	data := append(make([]byte, 0, 256+len(i.Metadata.Content)), byte(i.Kind))
	if header.Empty {
		data[0] |= itemFlagEmpty
	} else {
		data = append(data, header.Commitment[:]...)
	}
	data = binary.AppendUvarint(data, uint64(len(header.Pointers)))
	for _, pointer := range header.Pointers {
		data = append(pointer.ID.AppendEncoding(data), byte(pointer.Kind))
	}
	data = binary.AppendUvarint(data, uint64(len(header.Tags)))
	for _, tag := range header.Tags {
		data = append(data, tag[:]...)
	}
	if header.Credential != nil {
		data[0] |= itemFlagCredential
		data = header.Credential.AppendEncoding(data)
	}
	data = appendSequences(data, i.ErasedSequences)
	switch i.Kind {
	case ItemArchive:
		return binenc.AppendPrefixed(binenc.AppendPrefixed(data, i.PreviousArchiveCheckpoint), i.ArchiveCheckpoint)
	case ItemDisclosure:
		return appendSequences(data, i.DisclosedSequences)
	case ItemAdopted:
		return append(data, header.PreviousHash[:]...)
	case ItemErasure:
		return binary.AppendUvarint(data, i.TagSequence)
	case ItemRecord:
		if i.Key != (KeyDigest{}) {
			data[0] |= itemFlagKey
			data = append(data, i.Key[:]...)
		}
		if i.KeyCheckedSequence != 0 {
			data[0] |= itemFlagKeyChecked
			data = binary.AppendUvarint(data, i.KeyCheckedSequence)
		}
		data = binenc.AppendPrefixed(append(data, i.Metadata.Salt[:]...), i.Metadata.Content)
		data = append(append(data, i.TermsDigest[:]...), i.PayloadDigest[:]...)
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(i.ContentBytes)), uint64(i.TermsBytes))
		return binary.AppendUvarint(data, uint64(i.ContentChecksum))
	default:
		return data
	}
}

func appendSequences(data []byte, sequences []uint64) []byte {
	data = binary.AppendUvarint(data, uint64(len(sequences)))
	for _, sequence := range sequences {
		data = binary.AppendUvarint(data, sequence)
	}
	return data
}

func readSequences(reader *binenc.Reader, maxCount int) (sequences []uint64) {
	for range reader.ReadCount("sequence count", maxCount, 1) {
		sequences = append(sequences, reader.ReadUvarint("sequence", 1, block.MaxSequence))
	}
	return sequences
}

// GetItemKind returns the kind of an encoded item, which must not be empty.
func GetItemKind(data []byte) ItemKind { return ItemKind(data[0] & itemKindMask) }

// DecodeItem is the inverse of Encode. The metadata aliases data.
func DecodeItem(data []byte) (item Item, err error) {
	reader := binenc.NewReader(data)
	flags := reader.ReadUint8("item flags")
	item.Kind = ItemKind(flags & itemKindMask)
	if item.Kind > ItemArchive {
		reader.Failf("item kind %d is unknown", item.Kind)
	}
	readHeaderBody(&reader, flags, &item.Header)
	item.ErasedSequences = readSequences(&reader, block.MaxTags)
	switch item.Kind {
	case ItemArchive:
		item.PreviousArchiveCheckpoint = string(reader.ReadPrefixed("archive checkpoint", maxArchiveCheckpointBytes))
		item.ArchiveCheckpoint = string(reader.ReadPrefixed("archive checkpoint", maxArchiveCheckpointBytes))
	case ItemDisclosure:
		item.DisclosedSequences = readSequences(&reader, MaxDisclosedSequences)
	case ItemAdopted:
		reader.ReadInto("previous hash", item.Header.PreviousHash[:])
	case ItemErasure:
		item.TagSequence = reader.ReadUvarint("tag sequence", 0, block.MaxSequence)
	case ItemRecord:
		if flags&itemFlagKey != 0 {
			reader.ReadInto("idempotency key digest", item.Key[:])
		}
		if flags&itemFlagKeyChecked != 0 {
			item.KeyCheckedSequence = reader.ReadUvarint("key checked sequence", 1, block.MaxSequence)
		}
		reader.ReadInto("metadata salt", item.Metadata.Salt[:])
		item.Metadata.Content = reader.ReadPrefixed("metadata", maxItemBytes)
		reader.ReadInto("terms digest", item.TermsDigest[:])
		reader.ReadInto("payload digest", item.PayloadDigest[:])
		item.ContentBytes = uint32(reader.ReadUvarint("content length", 0, uint64(MaxRecordBytes+2*saltBytes)))
		item.TermsBytes = uint32(reader.ReadUvarint("terms length", 0, uint64(max(int(item.ContentBytes)-2*saltBytes, 0))))
		item.ContentChecksum = uint32(reader.ReadUvarint("content checksum", 0, math.MaxUint32))
	default:
	}
	return item, reader.Finish()
}

func readHeaderBody(reader *binenc.Reader, flags byte, header *block.Header) {
	header.Empty = flags&itemFlagEmpty != 0
	if !header.Empty {
		reader.ReadInto("commitment", header.Commitment[:])
	}
	for range reader.ReadCount("pointer count", block.MaxPointers, 1) {
		id := ReadID(reader)
		header.Pointers = append(
			header.Pointers,
			block.Pointer{ID: id, Kind: block.PointerKind(reader.ReadUint8("pointer kind"))},
		)
	}
	for range reader.ReadCount("tag count", block.MaxTags, 1) {
		var tag block.Tag
		reader.ReadInto("tag", tag[:])
		header.Tags = append(header.Tags, tag)
	}
	if flags&itemFlagCredential != 0 {
		credential, _, err := block.DecodeCredential(reader.ReadBytes("credential", block.CredentialSize))
		if err != nil {
			reader.Failf("%v", err)
		}
		header.Credential = &credential
	}
}

// ReadID reads what block.ID.AppendEncoding appends.
func ReadID(reader *binenc.Reader) block.ID {
	id, rest, err := block.DecodeID(reader.Rest())
	if err != nil {
		reader.Failf("%v", err)
	} else {
		reader.ReadBytes("block ID", len(reader.Rest())-len(rest))
	}
	return id
}
