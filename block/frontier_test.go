package block_test

import (
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
)

// A dishonest member chooses the number of heads, so no count may make a frontier undecodable.
func TestFrontierOfManyForksDecodes(t *testing.T) {
	frontier := make(block.Frontier, 300_000)
	for index := range frontier {
		frontier[index].Sequence = uint64(index)
	}
	decoded, _, err := block.DecodeFrontier(frontier.AppendEncoding(nil))
	if err != nil || !slices.Equal(decoded, frontier) {
		t.Errorf("decoded %d heads with error %v, expected %d", len(decoded), err, len(frontier))
	}
}
