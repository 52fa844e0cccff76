package apiserver

import (
	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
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

	blocks []feed.Block
	// metadata is empty, or has one element per block.
	metadata  []*lacev1.Metadata
	usedBytes int
	// nameBytes is the length of the name of the last block's creator.
	nameBytes int
}

func (s *blockService) newPage(limit, capacityBytes int, includesAttestations bool) *page {
	return &page{
		names: standing{
			roster: s.Replica.Roster(),
		},
		limit:                limit,
		capacityBytes:        capacityBytes,
		includesAttestations: includesAttestations,
	}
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
	p.blocks = append(p.blocks, stored)
}

func (s *blockService) describePage(p *page) (blocks []*lacev1.Block, attestations []*lacev1.Attestation, err error) {
	blocks = s.getStanding().describeBlocks(p.blocks)
	for i, metadata := range p.metadata {
		blocks[i].Metadata = metadata
	}
	if p.includesAttestations {
		attestations, err = s.describeAttestations(p.blocks)
	}
	return blocks, attestations, err
}
