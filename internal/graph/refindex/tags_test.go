package refindex

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestTagPairHasOneEntryThatEitherTagFinds(t *testing.T) {
	chain := testnetwork.New(1, 1).Members[0].NewChain()
	pair, other := block.NewTagPair(block.Tag{1}, block.TagSuffix{2}), block.Tag{3}
	for _, tags := range [][]block.Tag{pair[:], pair[:], {pair[0], other}} {
		chain.AppendHeader(block.Header{Tags: tags})
	}
	creator := chain.Head().Creator
	first, second := GetTagKey(creator, &pair[0]), GetTagKey(creator, &pair[1])
	expected := []BlockKey{{1, first}, {2, second}, {3, first}, {3, GetTagKey(creator, &other)}}
	if actual := AppendReferenceAndTagKeys(nil, &chain.Publish().Range); !slices.Equal(actual, expected) {
		t.Errorf("the entries are %v, expected %v", actual, expected)
	}
}
