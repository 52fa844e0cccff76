package refindex

import (
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestArchivedStartsAreFewAndPrecedeEveryPossibleVerdict(t *testing.T) {
	network := testnetwork.New(1, 3)
	shared := testgraph.NewArchive(network.Roster)
	node := openArchivingNode(t, shared, 0)
	// The withholder points to none of the party's blocks, so any of them can answer its proposals.
	proposer, party, withholder := network.Members[0].NewChain(), network.Members[1].NewChain(), network.Members[2].NewChain()
	store := func(signed *block.HashedRange) { node.appendGroups(t, [][]*block.HashedRange{{signed}}) }
	tag := block.Tag{1}
	var searches []Search
	// firstVerdicts has the party's first block outside the causal past of each origin.
	firstVerdicts := map[block.ID]uint64{}
	for shared.Checkpoint.SegmentCount < 3*sharedSegmentCount {
		party.AppendHeader(block.Header{Tags: []block.Tag{tag}})
		store(party.Publish())
		store(proposer.Extend(2, party.Head()))
		store(withholder.Extend(2))
		firstVerdicts[proposer.Head()], firstVerdicts[withholder.Head()] = party.Head().Sequence+1, 1
		searches = append(
			searches,
			Search{proposer.Head(), party.Head().Creator},
			Search{withholder.Head(), party.Head().Creator},
		)
		shared.AddSegment(node.store)
	}
	shared.RaiseFloor(node.store, 1000)
	node.reopenIndex(t, func(path string) { testnetwork.Must(0, node.index.options.FS.RemoveAll(path)) })
	node.index.options.AppendKeys = AppendReferenceAndTagKeys
	node.indexAndWrite(t)

	starts, firstFound := testnetwork.Must(node.index.FindArchivedStarts(searches)), map[Position]uint64{}
	for search, start := range starts {
		for page := (TagPage{End: start, HasMore: true}); firstFound[start] == 0 && page.HasMore; {
			page = testnetwork.Must(node.index.FindTags(t.Context(), []Key{GetTagKey(search.Creator, &tag)}, page.End))
			if len(page.Sources) > 0 {
				firstFound[start] = page.Sources[0].Sequence
			}
		}
		if found, expected := firstFound[start], firstVerdicts[search.Origin]; found == 0 || found > expected {
			t.Errorf("the search for origin %s starts at block %d, expected at most %d", search.Origin, found, expected)
		}
	}
	if len(starts) < len(searches)/2 || len(firstFound) != 3 {
		t.Errorf("%d of %d searches have %d distinct starts, expected at least half to have 3",
			len(starts), len(searches), len(firstFound))
	}
}
