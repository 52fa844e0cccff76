package sequencer

import (
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// electedNode leads term 2, and counts the entries that are proposed to it.
type electedNode struct {
	clusterNode
	appliedTerm uint64
	entryCount  int
}

func (n *electedNode) Term() uint64                      { return 2 }
func (n *electedNode) AppliedTerm() uint64               { return n.appliedTerm }
func (n *electedNode) AdmitEntry(cluster.EntrySize) bool { return true }
func (n *electedNode) GetProposed() (uint64, int)        { return 0, 0 }
func (n *electedNode) Propose(cluster.Proposal) (bool, error) {
	n.entryCount++
	return true, nil
}

// A leader that completed a proposal earlier would add the credential of block 1 to a later block.
func TestRestartedLeaderCompletesNoProposalBeforeItHasAppliedItsLog(t *testing.T) {
	f := newFixture(t)
	node := &electedNode{clusterNode: f}
	f.isSigningAllowed = true
	var completedHeads []uint64
	p := &proposer{executor: f.executor, node: node, chain: f.chain, maySign: f.MaySign}
	p.admitProposal = func(*ownchain.Proposal, int64) bool { return true }
	p.isRotationUnpublished = func() bool { return false }
	p.getPublicationTime = f.executor.Now
	p.hasSigningKey = func() bool { return true }
	p.completeProposal = func(proposal *ownchain.Proposal) *ownchain.Proposal {
		completedHeads = append(completedHeads, f.chain.Head().Sequence)
		return proposal
	}
	item := ownchain.Item{Kind: ownchain.ItemEmpty, Header: block.Header{Empty: true}}
	proposal := &ownchain.Proposal{Items: [][]byte{item.Encode()}}
	p.enqueue(queuedProposal{Proposal: proposal, originIndex: f.options.Self.NodeIndex})

	testnetwork.Must(p.proposeEntry())
	f.commitRecords(3)
	node.appliedTerm = node.Term()
	testnetwork.Must(p.proposeEntry())

	if node.entryCount != 1 || len(completedHeads) != 1 || completedHeads[0] != 3 {
		t.Fatalf("%d entries were completed at the heads %v, expected one at head 3", node.entryCount, completedHeads)
	}
}
