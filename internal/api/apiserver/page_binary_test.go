package apiserver

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestBinaryPageEqualsTheDescribedBlocks(t *testing.T) {
	network := testnetwork.New(1, 2)
	creator := network.Members[0].ID
	largest := &block.Header{
		Creator: creator, Sequence: block.MaxSequence, PreviousHash: block.Hash{1}, Commitment: block.Hash{2},
		Tags: make([]block.Tag, block.MaxTags), Credential: &block.Credential{FirstSequence: block.MaxSequence},
	}
	for index := range block.MaxPointers {
		kind := []block.PointerKind{block.PointerTip, block.PointerReference}[index%2]
		largest.Pointers = append(largest.Pointers, block.Pointer{ID: block.ID{Sequence: block.MaxSequence}, Kind: kind})
	}
	smallest := &block.Header{Sequence: 1, Empty: true}
	var blocks []feed.Block
	var metadata []*lacev1.Metadata
	ranges := []*block.HashedRange{{}, {}}
	for index, header := range []*block.Header{largest, largest, smallest} {
		id := block.ID{Creator: header.Creator, Sequence: header.Sequence, Hash: block.Hash{byte(index)}}
		blocks = append(
			blocks,
			feed.Block{ID: id, Header: header, Range: ranges[index/2], ExposedAt: time.Unix(1<<32, 1e9-1)},
		)
		metadata = append(metadata, describeMetadata(block.Metadata{Kind: strings.Repeat("k", block.MaxKindBytes)}))
	}
	current := standing{roster: network.Roster, convicted: map[block.MemberID]bool{creator: true}}
	current.repeated = []block.MemberID{creator}
	expected, actual := &lacev1.ListBlocksResponse{Blocks: current.describeBlocks(blocks)}, &lacev1.WatchBlocksResponse{}
	for index, described := range expected.GetBlocks() {
		described.Metadata = metadata[index]
	}
	err := proto.Unmarshal(current.appendBinaryBlocks(nil, blocks, metadata), actual)
	if err != nil || !proto.Equal(&lacev1.ListBlocksResponse{Blocks: actual.GetBlocks()}, expected) {
		t.Errorf("page is %v with error %v, expected %v", actual, err, expected)
	}
	if size := proto.Size(expected.GetBlocks()[0]); size > maxBlockBytes || maxBlockBytes >= 1<<14 {
		t.Errorf("the largest block has %d bytes, and the bound is %d", size, maxBlockBytes)
	}
	// A field that is added to Block must be added to both encodings.
	if count := expected.GetBlocks()[0].ProtoReflect().Descriptor().Fields().Len(); count != fieldMayRepeat {
		t.Errorf("Block has %d fields, and appendBinaryBlocks writes %d", count, fieldMayRepeat)
	}
}
