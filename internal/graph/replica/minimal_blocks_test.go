package replica_test

import (
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// A sibling that holds another branch would store each of these groups as forks, with an index entry per block.
func TestPeersPackOfMinimalBlocksIsStoredInBoundedGroups(t *testing.T) {
	f := newCostFixture(t)
	maxBlockCount := pack.ComputeMaxBlockCount(f.consortium.Roster.Settings().MaxGroupBytes)
	chain := f.consortium.Members[1].NewChain()
	var ranges []block.Range
	for chain.Head().Sequence <= uint64(maxBlockCount) {
		chain.AppendMinimal(256)
		ranges = append(ranges, chain.Publish().Range)
	}
	link := f.openLink(f.node, 1)
	f.startFetch(t, link)
	f.sendMessages(link, encodePack(ranges...))
	f.loop.runFor(500)
	if head := f.view.Head(chain.Head().Creator); head != chain.Head() {
		t.Fatalf("the head is %s, expected %s", head, chain.Head())
	}
	scanner := testnetwork.Must(f.view.Scan(block.Frontier{f.chain.Head()}))
	for storedCount := 0; storedCount < len(ranges); scanner.Advance() {
		rangeCount := len(testnetwork.Must(scanner.Peek()).Ranges)
		if storedCount += rangeCount; rangeCount*256 > maxBlockCount {
			t.Errorf("a group has %d blocks, expected at most %d", rangeCount*256, maxBlockCount)
		}
	}
}
