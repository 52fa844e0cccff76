package decisions

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var notaryBlockCount = flag.Int("notary-blocks", 1_000_000, "the blocks of the notary in BenchmarkDishonestNotary")

// notaryAttack has decisions with a commit and eight busy parties. Of their notaries, one is honest, the second is silent or
// stamps last, and the third writes chain.
type notaryAttack struct {
	*node
	now, deadline         block.Minute
	chain, honest, second *testnetwork.Chain
	// old has a block of each party from before the decisions, heads their last blocks, and closed each commit and approval.
	old, heads []block.ID
	closed     [][]block.ID
	proposals  []*block.Disclosure
}

const firstBusyParty, busyPartyCount = 5, 8

func startNotaryAttack(b *testing.B, decisionCount int) *notaryAttack {
	w, now := newWorld(b, firstBusyParty+busyPartyCount), block.GetMinute(time.Now())
	a := &notaryAttack{node: w.startNode(), now: now, deadline: now + 1000}
	// The attacker is searched first.
	notaries := slices.SortedFunc(slices.Values(w.chains[2:5]), func(a, b *testnetwork.Chain) int {
		return a.Head().Compare(b.Head())
	})
	a.chain, a.honest, a.second = notaries[0], notaries[1], notaries[2]
	for _, party := range w.chains[firstBusyParty:] {
		a.old = append(a.old, party.Append())
	}
	a.stampHeads(now, 2, 3, 4)
	for index := range decisionCount {
		party := firstBusyParty + index%busyPartyCount
		proposal := a.propose(w.newNotarizedRule(party, a.deadline))
		approval := answer(w.chains[party], proposal, block.VerdictApprove)
		tag := block.VerdictTag(proposal.Terms.Salt, proposal.Block, a.self, block.VerdictCommit)
		terms := (&decision.Envelope{Subject: &proposal.Block, Verdict: block.VerdictCommit}).Encode()
		must(b, a.Service.chain.append(b.Context(), sequencer.AppendRequest{Terms: terms, Tags: []block.Tag{tag}}).Err)
		a.proposals, a.closed = append(a.proposals, proposal), append(a.closed, []block.ID{w.chains[0].Head(), approval})
	}
	a.heads = []block.ID{w.chains[0].Head()}
	for _, party := range w.chains[firstBusyParty:] {
		a.heads = append(a.heads, party.AppendMinimal(10_000))
	}
	a.receive(w.chains...)
	appendStamp(a.honest, now, a.heads...)
	a.receive(a.honest)
	a.waitForTracker()
	return a
}

// appendBlocks stores the attacker's blocks while the tracker is stopped.
func (a *notaryAttack) appendBlocks(count int, appendBlock func(index int)) {
	for index := range count {
		if appendBlock(index); index%128 == 127 {
			a.receive(a.chain)
		}
	}
	a.receive(a.chain)
}

func (a *notaryAttack) omitParties(count int) {
	a.appendBlocks(count, func(int) { appendStamp(a.chain, a.now, a.old...) })
}

func (a *notaryAttack) stampDecisions() {
	a.appendBlocks(len(a.closed), func(index int) { appendStamp(a.chain, a.now, a.closed[index]...) })
}

// BenchmarkDishonestNotary reports the first step after a restart, the step for one more stamp, and a read of the oldest decision.
func BenchmarkDishonestNotary(b *testing.B) {
	count := *notaryBlockCount
	for _, c := range []struct {
		name          string
		decisionCount int
		expected      decision.State
		attack        func(a *notaryAttack)
	}{
		{"honest", 200, decision.Committed, func(a *notaryAttack) { a.stampDecisions(); a.omitParties(count) }},
		{"no-stamps", 200, decision.Approved, func(a *notaryAttack) { a.appendBlocks(count, func(int) { a.chain.Append() }) }},
		{"omission", 200, decision.Approved, func(a *notaryAttack) { a.omitParties(count) }},
		{"omission-of-many", 16_000, decision.Approved, func(a *notaryAttack) { a.omitParties(count) }},
		{"fork", 200, decision.Committed, func(a *notaryAttack) {
			a.chain.Append()
			a.receive(a.chain)
			a.chain = a.chain.Fork(1)
			a.stampDecisions()
			a.omitParties(count)
			a.revoke(a.chain.Head())
		}},
		{"repeated-deadline", 200, decision.Committed, func(a *notaryAttack) {
			a.appendBlocks(count, func(int) { appendStamp(a.chain, a.deadline) })
			a.appendBlocks(len(a.closed), func(index int) {
				appendStamp(a.chain, a.now, a.closed[index]...)
				appendStamp(a.chain, a.deadline)
			})
		}},
	} {
		run := func(b *testing.B, hasHonestMajority bool) {
			a, expected := startNotaryAttack(b, c.decisionCount), c.expected
			a.Close()
			if c.attack(a); hasHonestMajority {
				appendStamp(a.second, a.now, a.heads...)
				a.receive(a.second)
				expected = decision.Committed
			}
			a.waitUntil("the index is complete", func() bool {
				_, err := a.index.IndexLog(b.Context())
				return err == nil
			})
			must(b, a.index.Close())
			measure := func(unit string, run func()) {
				start := time.Now()
				run()
				b.ReportMetric(time.Since(start).Seconds()*1000, unit)
			}
			measure("restart-ms", func() { a.start(); a.waitForTracker() })
			measure("step-ms", func() { a.omitParties(1); a.waitForTracker() })
			a.stop()
			a.start()
			measure("read-ms", func() {
				if state := a.evaluate(a.proposals[0]).State; state != expected {
					b.Errorf("the oldest decision is %v, expected %v", state, expected)
				}
			})
		}
		b.Run(c.name+"/honest-majority", func(b *testing.B) { run(b, true) })
		b.Run(c.name+"/one-silent", func(b *testing.B) { run(b, false) })
	}
}
