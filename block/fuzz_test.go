package block_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
)

type encoder interface{ AppendEncoding(dst []byte) []byte }

// fuzzCanonical checks that whatever decode accepts encodes to the same bytes.
func fuzzCanonical(
	f *testing.F,
	seed encoder,
	decode func(t *testing.T, data []byte) (value encoder, rest []byte, err error),
) {
	f.Add(seed.AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, rest, err := decode(t, data); err == nil && !bytes.Equal(append(value.AppendEncoding(nil), rest...), data) {
			t.Errorf("%x encodes again as %x", data, value.AppendEncoding(nil))
		}
	})
}

func newSeedProof() *block.EquivocationProof {
	chain := network.Members[0].NewChain()
	chain.Append(network.Members[1].NewChain().Append())
	fork := chain.Fork(1)
	fork.Append()
	chain.AppendHeader(block.Header{Empty: true, Tags: []block.Tag{{1}}})
	chain.Append()
	return &block.EquivocationProof{First: chain.Attest(1, 3), Second: fork.Attest(2, 2)}
}

func FuzzRange(f *testing.F) {
	fuzzCanonical(f, &newSeedProof().First.Range, func(t *testing.T, data []byte) (encoder, []byte, error) {
		decoded, rest, err := block.DecodeRange(data)
		if hashed, err := block.HashRange(decoded); err == nil {
			checkRangeViews(t, hashed)
			checkRangeViews(t, hashed.TrimBefore(hashed.Last()))
		}
		return &decoded, rest, err
	})
}

func FuzzCredential(f *testing.F) {
	fuzzCanonical(f, &network.Members[0].Credential, func(_ *testing.T, data []byte) (encoder, []byte, error) {
		credential, rest, err := block.DecodeCredential(data)
		return &credential, rest, err
	})
}

// No mutation may yield a proof against a member that never forked, or of other blocks.
func FuzzEquivocationProof(f *testing.F) {
	seed := newSeedProof()
	expected, _ := network.Roster.FindEquivocation(seed)
	fuzzCanonical(f, seed, func(t *testing.T, data []byte) (encoder, []byte, error) {
		proof, err := block.DecodeEquivocationProof(data)
		if err != nil {
			return nil, nil, err
		}
		conflict, err := network.Roster.FindEquivocation(proof)
		if err == nil && conflict != expected && conflict != [2]block.ID{expected[1], expected[0]} {
			t.Errorf("proof convicts with blocks %v, expected %v", conflict, expected)
		}
		return proof, nil, nil
	})
}

func FuzzFrontier(f *testing.F) {
	seed := block.NewFrontier(
		[]block.ID{{Sequence: 300}, {Sequence: 300, Hash: block.Hash{1}}, {Creator: block.MemberID{1}}},
	)
	fuzzCanonical(f, seed, func(t *testing.T, data []byte) (encoder, []byte, error) {
		frontier, rest, err := block.DecodeFrontier(data)
		if !slices.Equal(frontier, block.NewFrontier(slices.Clone(frontier))) {
			t.Errorf("frontier %v is not sorted and distinct", frontier)
		}
		for _, head := range frontier {
			heads := frontier.HeadsOf(head.Creator)
			if !slices.Contains(heads, head) || heads[0].Creator != heads[len(heads)-1].Creator {
				t.Errorf("HeadsOf(%s) is %v", head.Creator, heads)
			}
		}
		return frontier, rest, err
	})
}

func FuzzMetadata(f *testing.F) {
	fuzzCanonical(f, &block.Metadata{Kind: "settlement"}, func(_ *testing.T, data []byte) (encoder, []byte, error) {
		metadata, err := block.DecodeMetadata(data)
		return &metadata, nil, err
	})
}

func FuzzParseID(f *testing.F) {
	f.Add(strings.ToUpper(network.Members[0].NewChain().Append().String()))
	f.Add("::")
	f.Fuzz(func(t *testing.T, text string) {
		id, err := block.ParseID(text)
		if err != nil {
			return
		}
		parsed, _ := block.ParseID(id.String())
		if decoded, _, _ := block.DecodeID(id.AppendEncoding(nil)); parsed != id || decoded != id {
			t.Errorf("%s returns as %s from text and %s from binary", id, parsed, decoded)
		}
	})
}
