package decisions

import (
	"runtime"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
)

// The allocations of a list stand for the blocks that it reads. They are the process's, so the test is not parallel.
func TestRepeatedTagIsNotReadAgainByEachList(t *testing.T) {
	const blockCount = 2000
	for name, isFalseMatch := range map[string]bool{"the verdict's tag": false, "a tag with its first 63 bits": true} {
		t.Run(name, func(t *testing.T) {
			n := newWorld(t, 2).startNode()
			proposal, party := n.propose(n.newRule(1, 1)), n.chains[1]
			_, err := n.decideOn(proposal, block.VerdictCancel)
			must(t, err)
			n.receive(n.chains...)
			n.waitForTracker()
			tag := block.VerdictTag(proposal.Terms.Salt, proposal.Block, party.Head().Creator, block.VerdictReject)
			if isFalseMatch {
				tag[len(tag)-1] ^= 1
			}
			for range blockCount {
				party.AppendHeader(block.Header{Tags: slices.Repeat([]block.Tag{tag}, 6)})
				n.receive(party)
			}
			expected := party.IDAt(1)
			if last := answer(party, proposal, block.VerdictReject); isFalseMatch {
				expected = last
			}
			n.receive(party)
			n.waitForTracker()
			n.listSelected(ListRequest{})
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			answers := n.listSelected(ListRequest{})[0].Answers
			runtime.ReadMemStats(&after)
			if len(answers) != 2 || !slices.ContainsFunc(answers, func(a Answer) bool { return a.Block == expected }) {
				t.Errorf("the answers are %v, expected the cancellation and %v", answers, expected)
			}
			if count := after.Mallocs - before.Mallocs; count > 10*blockCount {
				t.Errorf("a second list makes %d allocations, expected at most those of one page of the index", count)
			}
		})
	}
}
