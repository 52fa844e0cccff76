package apiserver

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// Upper bounds on encoded sizes, which are much cheaper than measuring each message.
const (
	// blockBytes is a block without its creator's name and the parts below.
	blockBytes      = 300
	pointerBytes    = 108
	tagBytes        = 66
	credentialBytes = 160
	// metadataBytes is the metadata without its kind, and attestationBytes an attestation without its bodies.
	metadataBytes    = 48
	attestationBytes = 512
	// maxBlockBytes allows 255 bytes each for the creator's name and the kind.
	maxBlockBytes = blockBytes + block.MaxPointers*pointerBytes + block.MaxTags*tagBytes + credentialBytes +
		metadataBytes + 2*255
)

// page collects blocks in causal order, up to a number and an encoded size.
type page struct {
	names                standing
	limit, capacityBytes int
	includesAttestations bool

	// blocks is empty in a page from the shared feed, which has sharedEncodings instead.
	blocks     []feed.Block
	blockCount int
	// metadata is empty, or has one element per block.
	metadata []*lacev1.Metadata
	// rangeEnds has the last block of each range in blocks, and rangeStarts the index at which that range begins.
	rangeEnds   []block.ID
	rangeStarts []int
	usedBytes   int
	// nameBytes is the length of the name of the last block's creator.
	nameBytes int
	// encoding is that of the blocks in the binary format.
	encoding        []byte
	sharedEncodings [][]byte
}

// freePages recycles the buffers of watches, which send up to 100 pages per second. An idle watch holds none.
var freePages = sync.Pool{New: func() any { return new(page) }}

func (s *blockService) newPage(limit, capacityBytes int, includesAttestations bool) *page {
	p, _ := freePages.Get().(*page)
	p.names = standing{roster: s.Replica.Roster()}
	p.limit, p.capacityBytes, p.includesAttestations = limit, capacityBytes, includesAttestations
	return p
}

// recycle may be called once the page's response is sent.
func (p *page) recycle() {
	*p = page{blocks: p.blocks[:0], encoding: p.encoding[:0]}
	freePages.Put(p)
}

// countFreeBlocks returns how many blocks of any size still fit. An empty page takes at least one.
func (p *page) countFreeBlocks() int {
	size := maxBlockBytes
	if p.includesAttestations {
		size += attestationBytes + block.MaxRangeBytes
	}
	return max(min(p.limit-len(p.blocks), (p.capacityBytes-p.usedBytes)/size), 1-len(p.blocks), 0)
}

func (p *page) addBlock(stored feed.Block, metadata *lacev1.Metadata) {
	if len(p.blocks) == 0 || stored.Range != p.blocks[len(p.blocks)-1].Range {
		p.rangeEnds, p.rangeStarts = append(p.rangeEnds, stored.Range.LastID()), append(p.rangeStarts, len(p.blocks))
		p.nameBytes = len(p.names.getName(stored.ID.Creator))
		if p.includesAttestations {
			p.usedBytes += attestationBytes + len(stored.Range.Bodies)
		}
	}
	header := stored.Header
	p.usedBytes += blockBytes + p.nameBytes + len(header.Pointers)*pointerBytes + len(header.Tags)*tagBytes
	if header.Credential != nil {
		p.usedBytes += credentialBytes
	}
	if metadata != nil {
		p.usedBytes += metadataBytes + len(metadata.GetKind())
		p.metadata = append(p.metadata, metadata)
	}
	p.blocks, p.blockCount = append(p.blocks, stored), p.blockCount+1
}

// listShown returns blocks whose past covers the page and the cursor that follows it. p may be nil.
func (p *page) listShown(cursor feed.Cursor) []block.ID {
	if p == nil {
		return cursor.Heads
	}
	return slices.Concat(cursor.Heads, p.rangeEnds)
}

// countConfirmedBlocks returns the limit of a shorter page that ends before the first block without a second holder,
// or 0 if there is no such page. p may be nil.
func (s *blockService) countConfirmedBlocks(p *page) int {
	if p == nil {
		return 0
	}
	if unconfirmed := s.Replica.SelectUnconfirmed(p.rangeEnds); len(unconfirmed) > 0 {
		return p.rangeStarts[slices.Index(p.rangeEnds, unconfirmed[0])]
	}
	return 0
}

// describePage returns the fields of response. For a call in the binary format it returns no blocks,
// and instead gives response their encoding, which marshaling copies.
func (s *blockService) describePage(
	ctx context.Context,
	p *page,
	response blockPage,
) (blocks []*lacev1.Block, attestations []*lacev1.Attestation, err error) {
	if len(p.blocks) == 0 {
		if p.blockCount > 0 {
			p.encoding = nil // a slow client would hold more than the call has reserved
		}
		return nil, nil, nil
	}
	info, _ := connect.CallInfoForServerContext(ctx)
	current := s.getStanding()
	current.repeated = p.names.repeated
	if info.Codec == connect.CodecNameProto {
		if cap(p.encoding) > 2*p.usedBytes+admission.SmallCallBytes {
			p.encoding = nil // a slow client would hold much more than the call has reserved
		}
		p.encoding = current.appendBinaryBlocks(slices.Grow(p.encoding, p.usedBytes), p.blocks, p.metadata)
		response.ProtoReflect().SetUnknown(p.encoding)
	} else {
		blocks = current.describeBlocks(p.blocks)
		for i, metadata := range p.metadata {
			blocks[i].Metadata = metadata
		}
	}
	if p.includesAttestations {
		attestations, err = s.describeAttestations(p.blocks)
	}
	clear(p.blocks) // they pin whole groups of the log, and a slow client keeps the page for long
	if cap(p.blocks) > 2*len(p.blocks)+admission.SmallCallBytes/blockBytes {
		p.blocks = slices.Clone(p.blocks)
	}
	return blocks, attestations, err
}
