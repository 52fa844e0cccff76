package decisions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// expectState reads all changes, and checks the state of the stream, the list and a direct evaluation.
func (c *consumer) expectState(n *node, proposal *block.Disclosure, expected decision.State) {
	c.Helper()
	for c.read(n, 2) > 0 {
	}
	n.expectState(proposal, expected)
	if state := c.states[proposal.Block]; state != expected {
		c.Errorf("stream ends at %v, expected %v", state, expected)
	}
	listed := n.listSelected(ListRequest{States: []decision.State{expected}})
	if !slices.ContainsFunc(listed, func(d *Decision) bool { return d.ID == proposal.Block }) {
		c.Errorf("list of %v decisions omits %s", expected, proposal.Block)
	}
}

func TestLastGoodBlockAfterItsRevocationMakesAChange(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newConsumer(t)
	proposal := n.propose(n.newRule(1, 1))
	answer(n.chains[1], proposal, block.VerdictApprove)
	n.receive(n.chains...)
	reader.expectState(n, proposal, decision.Approved)
	n.revoke(n.chains[1].Append())
	reader.expectState(n, proposal, decision.Disputed)
	n.receive(n.chains...)
	reader.expectState(n, proposal, decision.Approved)
}

func TestSecondRevocationOfAllBlocksMakesAChange(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newConsumer(t)
	proposal := n.propose(n.newRule(1, 1))
	n.revoke(answer(n.chains[1], proposal, block.VerdictApprove))
	n.receive(n.chains...)
	reader.expectState(n, proposal, decision.Approved)
	n.revoke(block.ID{Creator: n.Members[1].ID, Hash: n.ID})
	reader.expectState(n, proposal, decision.Disputed)
}

func TestRevocationThatLosesItsEffectMakesAChange(t *testing.T) {
	n, reader := newWorld(t, 2).startNode(), newConsumer(t)
	proposal, lastGood := n.propose(n.newRule(1, 1)), n.chains[1].Append()
	answer(n.chains[1], proposal, block.VerdictApprove)
	n.receive(n.chains...)
	n.revoke(lastGood)
	reader.expectState(n, proposal, decision.Disputed)
	n.roster.Store(n.Network.Roster)
	reader.expectState(n, proposal, decision.Approved)
	later := n.propose(n.newRule(1, 1))
	answer(n.chains[1], later, block.VerdictApprove)
	n.receive(n.chains...)
	reader.expectState(n, later, decision.Approved)
}

func TestStreamResumesInTheMiddleOfASanctionThatItsNodeLacks(t *testing.T) {
	for _, isConviction := range []bool{false, true} {
		w, reader := newWorld(t, 2), newConsumer(t)
		first, second, lastGood := w.startNode(), w.startNode(), w.chains[1].Append()
		proposals := []*block.Disclosure{first.propose(w.newRule(1, 1)), first.propose(w.newRule(1, 1))}
		for _, proposal := range proposals {
			answer(w.chains[1], proposal, block.VerdictApprove)
		}
		first.receive(w.chains...)
		second.receive(w.chains...)
		reader.read(second, 100)
		second.stop()
		sanction, expected := func() { w.revoke(lastGood) }, decision.Approved
		if isConviction {
			sanction, expected = func() { w.convict(1) }, decision.Disputed
		}
		sanction()
		reader.read(first, 1)
		w.roster.Store(w.Network.Roster)
		w.proofs.Store(new([]*block.EquivocationProof))
		second.start()
		reader.read(second, 100)
		if states := reader.states; states[proposals[0].Block] != expected || states[proposals[1].Block] != expected {
			t.Errorf("conviction %t: stream is at %v, expected both decisions %v", isConviction, states, expected)
		}
		sanction()
		for _, proposal := range proposals {
			reader.expectState(second, proposal, decision.Disputed)
		}
	}
}

func TestClosingOnAForkDisputesACommit(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		n, reader := newWorld(t, 2).startNode(), newConsumer(t)
		proposal := n.proposeAs(1, n.newRule(1, 0))
		testnetwork.Must(n.decideOn(proposal, block.VerdictApprove))
		fork := n.chains[1].Fork(proposal.Block.Sequence)
		answer(n.chains[1], proposal, block.VerdictCommit)
		answer(fork, proposal, block.VerdictCancel)
		n.receive(n.chains...)
		reader.expectState(n, proposal, decision.Committed)
		n.convict(1)
		reader.expectState(n, proposal, decision.Committed)
		if isStopped {
			n.stop()
		}
		n.receive(fork)
		if isStopped {
			n.start()
		}
		reader.expectState(n, proposal, decision.Disputed)
		changes, _ := n.readChanges("", 100)
		if slices.ContainsFunc(changes, func(c Change) bool { return c.Decision.State == decision.Committed }) {
			t.Errorf("a new stream reports a commit that is known to be disputed: %+v", changes)
		}
	}
}

func TestStreamEndsInTheEvaluatedStateOnNodesWithDifferentMainBranches(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, w, reader := rand.New(rand.NewPCG(seed, 0)), newWorld(t, 3), newConsumer(t)
			nodes := []*node{w.startNode(), w.startNode()}
			var proposals []*block.Disclosure
			for i := range 12 {
				proposals = append(proposals, w.proposeAs(1+i%2, w.newRule(1, 2-i%2)))
				must(t, nodes[0].Import(t.Context(), proposals[i], "").Err)
			}
			chains := append(slices.Clone(w.chains), w.chains[1].Fork(w.chains[1].Head().Sequence))
			answerRandomly := func(chain *testnetwork.Chain) {
				proposal, verdict := proposals[random.IntN(len(proposals))], block.VerdictApprove
				if proposal.Block.Creator == chain.Head().Creator {
					verdict = block.VerdictCommit
				}
				answer(chain, proposal, verdict+block.Verdict(random.IntN(2)))
			}
			for i, n := range nodes {
				chains[1+2*i].AppendHeader(block.Header{Tags: drawDecoyTag()})
				answerRandomly(chains[1+2*i])
				n.receive(chains[0], chains[2], chains[1+2*i])
			}
			reader.read(nodes[0], 100)
			w.convict(1)
			for round := range 40 {
				chain, n := chains[1+random.IntN(3)], nodes[random.IntN(2)]
				if answerRandomly(chain); round == 25 {
					w.revoke(chains[3].Append())
				}
				n.receive(chain)
				for _, index := range random.Perm(len(chains)) {
					if !reader.hasReached(n) {
						n.receive(chains[index])
					}
				}
				reader.read(n, 1+random.IntN(4))
			}
			for i, proposal := range proposals {
				n := nodes[i%2]
				n.receive(chains...)
				reader.expectState(n, proposal, n.evaluate(proposal).State)
			}
		})
	}
}

func TestConvictionReevaluatesMoreDecisionsThanOneTransactionHolds(t *testing.T) {
	n := newWorld(t, 2).startNode()
	const decisionCount = maxStepRecords + 100
	for range decisionCount {
		answer(n.chains[1], n.propose(n.newRule(1, 1)), block.VerdictApprove)
	}
	n.receive(n.chains...)
	_, cursor := n.readChanges("", 2*decisionCount+1)
	n.convict(1)
	changes, _ := n.readChanges(cursor, 2*decisionCount)
	isOther := func(c Change) bool { return c.Kind != Reevaluated || c.Decision.State != decision.Disputed }
	if len(changes) != decisionCount || slices.ContainsFunc(changes, isOther) {
		t.Errorf("the conviction makes %d changes, expected %d that dispute a decision", len(changes), decisionCount)
	}
	n.waitUntil("all rows are disputed", func() bool { return n.countStored(decision.Disputed) == decisionCount })
}
