package pack_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/graph/pack"
)

func TestPointersWithinAPackAreSentWithoutHashes(t *testing.T) {
	const blockCount = 3000
	var ranges []*block.HashedRange
	first, second, third := network.Members[0].NewChain(), network.Members[1].NewChain(), network.Members[2].NewChain()
	ranges = append(ranges, first.Extend(1), second.Extend(1), third.Extend(1))
	for len(ranges) < blockCount {
		ranges = append(ranges, first.Extend(1, second.Head(), third.IDAt(third.Head().Sequence/2+1)))
		ranges = append(ranges, second.Extend(1, first.Head(), third.Head()))
		third.AppendHeader(
			block.Header{Pointers: []block.Pointer{{ID: first.Head(), Kind: block.PointerReference}, {ID: third.Head()}}},
		)
		ranges = append(ranges, third.Publish())
	}
	sender, receiver := newNode(t, ranges...), newNode(t)
	packs := sender.buildPacks(nil, network.Roster.Settings(), 1<<20)
	err := receiver.receiveAhead(packs...)
	if err != nil || !slices.Equal(receiver.Durable().Frontier(), sender.Durable().Frontier()) {
		t.Fatalf("error is %v, or the frontiers differ", err)
	}
	if len(packs) != 1 || len(packs[0]) > 48*blockCount {
		t.Errorf("%d packs, the first of %d bytes; expected one of at most 48 bytes per block", len(packs), len(packs[0]))
	}
}

// encodeExtension returns a pack that extends range 0 by the bodies before, one
// derived pointer and the bodies after.
func encodeExtension(starts []byte, addedBytes int, before []byte, target, distance uint64, after []byte) []byte {
	data := append(slices.Concat(starts, make([]byte, 9)), 1, 0, 1)
	data = binenc.AppendPrefixed(append(binary.AppendUvarint(data, uint64(addedBytes)), 0, 1), before)
	return binenc.AppendPrefixed(binary.AppendUvarint(binary.AppendUvarint(data, target<<1), distance), after)
}

func TestBadExtensionsAreRefused(t *testing.T) {
	chain, target := network.Members[0].NewChain(), network.Members[1].NewChain().Extend(2)
	start, extension := *chain.Extend(1), chain.Extend(1, target.LastID())
	start.Signature = extension.Signature
	starts, size, before := encodeRanges(&start, target), len(extension.Bodies), extension.Bodies[:34]
	if err := newNode(t).receivePack(encodeExtension(starts, size, before, 1, 0, nil)); err != nil {
		t.Fatalf("the valid pack gave error %v", err)
	}
	for name, data := range map[string][]byte{
		"another target":       encodeExtension(starts, size, before, 1, 1, nil),
		"distance too large":   encodeExtension(starts, size, before, 1, 2, nil),
		"unknown range":        encodeExtension(starts, size, before, 2, 0, nil),
		"larger than its size": encodeExtension(starts, size-1, before, 1, 0, nil),
		"size over the limit":  encodeExtension(starts, block.MaxRangeBytes+1, before, 1, 0, nil),
		"partial body":         encodeExtension(starts, size+9, before, 1, 0, before[:9]),
		"no start":             encodeExtension(nil, size, before, 0, 0, nil),
		"no extension":         starts,
	} {
		if err := newNode(t).receivePack(data); !errors.Is(err, pack.ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}

func TestDerivedBytesInATagDoNotExcuseAMissingTarget(t *testing.T) {
	chain, target := network.Members[0].NewChain(), network.Members[1].NewChain().Extend(2)
	start, missing := *chain.Extend(1), network.Members[2].NewChain().Extend(1).LastID()
	derived := (&block.Pointer{ID: target.LastID()}).AppendEncoding(nil)
	tagBytes := append(slices.Clone(derived), make([]byte, 64-len(derived))...)
	chain.AppendHeader(
		block.Header{
			Pointers: []block.Pointer{{ID: missing}},
			Tags:     []block.Tag{block.Tag(tagBytes), block.Tag(tagBytes[32:])},
		},
	)
	extension := chain.Publish()
	start.Signature = extension.Signature
	size := len(extension.Bodies)
	data := encodeExtension(encodeRanges(&start, target), size, extension.Bodies[:size-64], 1, 0, tagBytes[len(derived):])
	if err := newNode(t).receivePack(data); !errors.Is(err, pack.ErrNotClosed) {
		t.Fatalf("error is %v, expected ErrNotClosed", err)
	}
}
