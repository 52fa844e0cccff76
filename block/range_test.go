package block_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var network = testnetwork.New(1, 3)

func drawHash(t *rapid.T) block.Hash {
	return block.Hash(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "hash"))
}

// drawChain returns a chain with arbitrary headers and key rotations.
func drawChain(t *rapid.T) (*testnetwork.Chain, []block.Header) {
	pointers := rapid.Custom(func(t *rapid.T) block.Pointer {
		id := block.ID{
			Creator:  network.Members[1].ID,
			Sequence: rapid.Uint64Range(1, block.MaxSequence).Draw(t, "sequence"),
			Hash:     drawHash(t),
		}
		return block.Pointer{ID: id, Kind: block.PointerKind(rapid.IntRange(0, 1).Draw(t, "kind"))}
	})
	tags := rapid.Custom(func(t *rapid.T) block.Tag { return block.Tag(drawHash(t)) })
	chain := network.Members[0].NewChain()
	headers := make([]block.Header, rapid.IntRange(1, 12).Draw(t, "blockCount"))
	for i := range headers {
		header := block.Header{Empty: rapid.Bool().Draw(t, "empty")}
		if !header.Empty {
			header.Commitment = drawHash(t)
		}
		if rapid.Bool().Draw(t, "hasPointers") {
			header.Pointers = rapid.SliceOfN(pointers, 1, block.MaxPointers).Draw(t, "pointers")
		}
		if rapid.Bool().Draw(t, "hasTags") {
			header.Tags = rapid.SliceOfN(tags, 1, block.MaxTags).Draw(t, "tags")
		}
		if rapid.IntRange(0, 4).Draw(t, "rotation") == 4 {
			chain.RotateKey()
		}
		headers[i] = chain.AppendHeader(header)
	}
	return chain, headers
}

func TestRangeRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain, headers := drawChain(t)
		encoding := chain.Publish().AppendEncoding(nil)
		decoded, rest, err := block.DecodeRange(append(encoding, 7))
		if err != nil || !bytes.Equal(rest, []byte{7}) || decoded.EncodedSize() != len(encoding) {
			t.Fatalf("DecodeRange: rest %v, size %d of %d, error %v", rest, decoded.EncodedSize(), len(encoding), err)
		}
		if actual, err := decoded.Headers(); err != nil || !reflect.DeepEqual(actual, headers) {
			t.Fatalf("headers are %v (%v), expected %v", actual, err, headers)
		}
		checkRangeViews(t, testnetwork.Must(block.HashRange(decoded)))
	})
}

// checkRangeViews compares everything that the fast paths derive with the parsed headers.
func checkRangeViews(t interface{ Fatalf(string, ...any) }, hashed *block.HashedRange) {
	expected := block.HashedRange{Range: hashed.Range}
	expected.Bodies = nil
	pointers := make([][]block.Pointer, hashed.Count)
	for sequence, pointer := range hashed.Pointers() {
		pointers[sequence-hashed.First] = append(pointers[sequence-hashed.First], pointer)
	}
	for i, header := range hashed.ParseHeaders() {
		if err := header.Validate(); err != nil || !slices.Equal(pointers[i], header.Pointers) {
			t.Fatalf(
				"block %d: Validate returned %v; Pointers yielded %v, expected %v",
				header.Sequence,
				err,
				pointers[i],
				header.Pointers,
			)
		}
		expected.Bodies, expected.Hashes = header.AppendBody(expected.Bodies), append(expected.Hashes, header.Hash())
		if header.Credential != nil {
			expected.Credentials = append(expected.Credentials, *header.Credential)
			expected.CredentialSequences = append(expected.CredentialSequences, header.Sequence)
		}
		expected.ReferenceAndTagCount += len(header.ListReferences()) + len(header.Tags)
		if !header.Empty {
			expected.LastRecordSequence = header.Sequence
		}
	}
	if !reflect.DeepEqual(*hashed, expected) {
		t.Fatalf("hashed range is %+v, expected %+v", *hashed, expected)
	}
}

func TestTrimAndMergeEqualSigningDirectly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain, _ := drawChain(t)
		whole := chain.Publish()
		split := rapid.Uint64Range(1, whole.Last()).Draw(t, "split")
		suffix := chain.SignRange(split, whole.Last())
		if trimmed := whole.TrimBefore(split); !reflect.DeepEqual(trimmed, suffix) {
			t.Fatalf("TrimBefore(%d) is %+v, expected %+v", split, trimmed, suffix)
		}
		if split > 1 && !bytes.Equal(slices.Concat(chain.SignRange(1, split-1).Bodies, suffix.Bodies), whole.Bodies) {
			t.Fatalf("bodies before and from %d do not concatenate to the whole", split)
		}
		if whole.TrimBefore(whole.Last()+1) != nil {
			t.Fatalf("trimming every block left a range")
		}
	})
}

func TestResetEqualsHashRange(t *testing.T) {
	var reused block.HashedRange
	rapid.Check(t, func(t *rapid.T) {
		chain, _ := drawChain(t)
		last := chain.Publish().Last()
		expected := chain.SignRange(rapid.Uint64Range(1, last).Draw(t, "first"), last)
		if err := reused.Reset(&expected.Range); err != nil || !reflect.DeepEqual(&reused, expected) {
			t.Fatalf("after Reset the range is %+v with error %v, expected %+v", reused, err, expected)
		}
	})
}

func TestJoinEqualsSigningDirectly(t *testing.T) {
	chain := network.Members[0].NewChain()
	chain.Extend(9)
	fork := chain.Fork(3)
	fork.Extend(6)
	first, second := chain.SignRange(2, 4), chain.SignRange(5, 9)
	if joined, expected := first.Join(second, 8), chain.SignRange(2, 9); !reflect.DeepEqual(joined, expected) {
		t.Errorf("Join is %+v, expected %+v", joined, expected)
	}
	for name, joined := range map[string]*block.HashedRange{
		"over maxCount":     first.Join(second, 7),
		"across a gap":      first.Join(chain.SignRange(6, 9), 9),
		"of two branches":   first.Join(fork.SignRange(5, 9), 9),
		"with a credential": chain.SignRange(1, 4).Join(second, 9),
	} {
		if joined != nil {
			t.Errorf("a join %s returned a range", name)
		}
	}
}

func TestFindConflictMatchesForkPoint(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const length = 8
		chain := network.Members[0].NewChain()
		chain.Extend(length)
		shared := rapid.Uint64Range(0, length).Draw(t, "shared")
		fork := chain.Fork(shared)
		for fork.Head().Sequence < length {
			fork.Append()
		}
		drawRange := func(branch *testnetwork.Chain) *block.HashedRange {
			first := rapid.Uint64Range(1, length).Draw(t, "first")
			return branch.SignRange(first, rapid.Uint64Range(first, length).Draw(t, "last"))
		}
		a, b := drawRange(chain), drawRange(fork)
		expected := max(shared+1, a.First-1, b.First-1)
		sequence, found := block.FindConflict(a, b)
		if found != (expected <= min(a.Last(), b.Last())) || found && sequence != expected {
			t.Fatalf("FindConflict returned %d, %t; the first candidate is %d", sequence, found, expected)
		}
	})
}

func TestValidateRejectsUnencodableHeaders(t *testing.T) {
	other := block.ID{Creator: block.MemberID{1}, Sequence: 1}
	for name, header := range map[string]block.Header{
		"sequence 0":            {},
		"empty with commitment": {Sequence: 2, Empty: true, Commitment: block.Hash{1}},
		"257 pointers":          {Sequence: 2, Pointers: slices.Repeat([]block.Pointer{{ID: other}}, 257)},
		"257 tags":              {Sequence: 2, Tags: make([]block.Tag, 257)},
		"unknown pointer kind":  {Sequence: 2, Pointers: []block.Pointer{{ID: other, Kind: 2}}},
		"pointer overflow": {
			Sequence: 2, Pointers: []block.Pointer{{ID: block.ID{Creator: other.Creator, Sequence: 1<<63 + 1}}},
		},
		"pointer to itself": {Sequence: 2, Pointers: []block.Pointer{{ID: block.ID{Sequence: 2}}}},
	} {
		if err := header.Validate(); !errors.Is(err, block.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func TestUnknownVersionIsNotMalformed(t *testing.T) {
	_, err := block.HashRange(block.Range{First: 2, Count: 1, Bodies: []byte{0x41}})
	if !errors.Is(err, block.ErrUnsupportedVersion) || errors.Is(err, block.ErrMalformed) {
		t.Errorf("error is %v, expected only ErrUnsupportedVersion", err)
	}
}

// newPeakRange returns a range as a busy member publishes it: two tips in the first block.
func newPeakRange(blockCount int) *block.HashedRange {
	chain := network.Members[0].NewChain()
	chain.Extend(1)
	tip := block.ID{Creator: network.Members[1].ID, Sequence: 6_000_000}
	return chain.Extend(blockCount, tip, tip)
}

func TestHotPathCosts(t *testing.T) {
	signed := newPeakRange(256)
	if expected := 256*33 + 1 + 2*44; len(signed.Bodies) != expected {
		t.Errorf("bodies have %d bytes, expected %d", len(signed.Bodies), expected)
	}
	encoding, pointerCount := signed.AppendEncoding(nil), 0
	allocationCount := testing.AllocsPerRun(10, func() {
		decoded, _, _ := block.DecodeRange(encoding)
		for range testnetwork.Must(block.HashRange(decoded)).Pointers() {
			pointerCount++
		}
	})
	if allocationCount > 2 || pointerCount == 0 {
		t.Errorf(
			"a range costs %v allocations for %d pointers, expected 2: the result and its hashes",
			allocationCount,
			pointerCount,
		)
	}
}
