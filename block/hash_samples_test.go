package block_test

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// drawSampledRange returns a range of mostly minimal blocks, and a sampled one that is assembled from its parts.
func drawSampledRange(t *rapid.T) (whole, sampled *block.HashedRange) {
	chain := network.Members[0].NewChain()
	chain.Extend(rapid.IntRange(1, 20).Draw(t, "parent sequence"))
	first := chain.Head().Sequence + 1
	appendRuns := func() {
		for _, count := range rapid.SliceOfN(rapid.IntRange(0, 40), 1, 3).Draw(t, "run lengths") {
			if rapid.IntRange(0, 9).Draw(t, "rotation") == 0 {
				chain.RotateKey()
			}
			if count == 0 || rapid.Bool().Draw(t, "has record") {
				chain.Append()
			}
			chain.AppendMinimal(count)
		}
	}
	appendRuns()
	chain.AppendMinimal(100)
	sampled = chain.Publish().SampleHashes()
	for range rapid.IntRange(0, 3).Draw(t, "extension count") {
		appendRuns()
		testnetwork.Must(0, sampled.Extend(chain.Publish().Bodies))
	}
	whole = chain.SignRange(first, chain.Head().Sequence)
	sampled.Signature = whole.Signature
	return whole, sampled
}

func TestSampledRangeBehavesLikeTheWholeOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		whole, sampled := drawSampledRange(t)
		if !sampled.IsSampled() || sampled.LastID() != whole.LastID() ||
			sampled.LastRecordSequence != whole.LastRecordSequence || !slices.Equal(sampled.Credentials, whole.Credentials) ||
			!slices.Equal(sampled.CredentialSequences, whole.CredentialSequences) {
			t.Fatalf("the sampled range is %+v, expected it to describe %+v", sampled, whole)
		}
		cut := rapid.Uint64Range(whole.First+1, whole.Last()).Draw(t, "cut")
		if !reflect.DeepEqual(sampled.ExpandHashes(), whole) ||
			!reflect.DeepEqual(sampled.ParseHeaders(), whole.ParseHeaders()) ||
			!reflect.DeepEqual(sampled.TrimBefore(cut), whole.TrimBefore(cut)) {
			t.Fatal("ExpandHashes, ParseHeaders or TrimBefore differs between the two forms")
		}
		for sequence := whole.First - 2; sequence != whole.Last()+2; sequence++ {
			expected, isExpected := whole.HashAt(sequence)
			if hash, isAttested := sampled.HashAt(sequence); hash != expected || isAttested != isExpected {
				t.Fatalf("HashAt(%d) is %s and %t, expected %s and %t", sequence, hash, isAttested, expected, isExpected)
			}
		}
	})
}

func TestEachOmittedBlockLeadsToAKeptOneInFewHashes(t *testing.T) {
	const maxHashCount = 15
	rapid.Check(t, func(t *rapid.T) {
		whole, sampled := drawSampledRange(t)
		kept := slices.Collect(sampled.KeptIDs())
		if maxCount := 3 + whole.EncodedSize()/maxHashCount; len(kept) > maxCount || kept[0].Sequence != whole.First {
			t.Fatalf("%d hashes from block %s are kept, expected at most %d from the first", len(kept), kept[0], maxCount)
		}
		isKept := func(id block.ID) bool { return slices.Contains(kept, id) }
		for id := range whole.KeptIDs() {
			successors := slices.Collect(id.DeriveMinimalSuccessors())
			if len(successors) > maxHashCount || !isKept(id) && !slices.ContainsFunc(successors, isKept) {
				t.Fatalf("block %s has %d successors, expected a kept block among at most %d", id, len(successors), maxHashCount)
			}
		}
	})
}
