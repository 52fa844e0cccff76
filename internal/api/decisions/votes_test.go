package decisions

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// newNotarizedRule returns a rule with the notaries 2 to 4.
func (w *world) newNotarizedRule(party int, deadline block.Minute) *decision.Rule {
	rule := w.newRule(1, party)
	rule.Deadline, rule.Notaries = deadline.GetStart(), w.newRule(1, 2, 3, 4).Parties
	return rule
}

func appendStamp(notary *testnetwork.Chain, minute block.Minute, targets ...block.ID) {
	header := block.Header{Tags: block.NewStampTags(minute)}
	for _, target := range targets {
		header.Pointers = append(header.Pointers, block.Pointer{ID: target, Kind: block.PointerReference})
	}
	notary.AppendHeader(header)
}

// stampHeads makes notaries stamp members 0 and 1, and stores all chains.
func (n *node) stampHeads(minute block.Minute, notaries ...int) {
	var heads []block.ID
	for _, chain := range n.chains[:2] {
		if chain.Head().Sequence > 0 {
			heads = append(heads, chain.Head())
		}
	}
	for _, notary := range notaries {
		appendStamp(n.chains[notary], minute, heads...)
	}
	n.receive(n.chains...)
}

func (w *world) expectError(err error, expected string) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		w.Errorf("the error is %v, expected %q", err, expected)
	}
}

func TestNoRecordIsMadeUnderNotariesThatCannotEndTheDecision(t *testing.T) {
	n, now := newWorld(t, 5).startNode(), block.GetMinute(time.Now())
	propose := func(deadline block.Minute, key string) error {
		request := sequencer.AppendRequest{Terms: []byte("terms"), IdempotencyKey: key}
		return n.Propose(t.Context(), request, n.newNotarizedRule(1, deadline), PartyNames{}).Err
	}
	foreign := n.proposeAs(1, n.newNotarizedRule(0, now+60))
	n.stampHeads(now-20, 3, 4)
	n.stampHeads(now, 2)
	n.expectError(propose(now+60, "a"), "2 of 3 notaries")
	_, err := n.decideOn(foreign, block.VerdictApprove)
	n.expectError(err, "2 of 3 notaries")

	n.stampHeads(now, 3)
	n.expectError(propose(now, "a"), "has passed")
	n.isUpgrading.Store(true)
	_, err = n.decideOn(foreign, block.VerdictReject)
	for _, err := range []error{err, propose(now+60, "a"), n.Import(t.Context(), foreign, "").Err} {
		n.expectError(err, "finalized upgrade")
	}
	n.isUpgrading.Store(false)
	must(t, propose(now+60, "a"))
	n.convict(4)
	n.expectError(propose(now+60, "b"), "convicted")
	must(t, propose(now+60, "a")) // a retry
}

func TestErasureWaitsForTheVotes(t *testing.T) {
	n, now := newWorld(t, 5).startNode(), block.GetMinute(time.Now())
	n.stampHeads(now, 2, 3)
	checkErasable := func(id block.ID, abandons bool) error {
		return n.CheckErasable(t.Context(), ErasureRequest{
			IDs: []block.ID{id}, Abandons: abandons, AwaitVerdicts: func(context.Context) error { return nil },
		})
	}
	rule := n.newNotarizedRule(1, now+60)
	committed, cancelled, unanswered := n.propose(rule), n.propose(rule), n.propose(rule)
	foreign := n.proposeAs(1, n.newNotarizedRule(0, now+60))
	answer(n.chains[1], committed, block.VerdictApprove)
	n.receive(n.chains...)
	kept := testnetwork.Must(n.decideOn(foreign, block.VerdictApprove)).ID
	testnetwork.Must(n.decideOn(committed, block.VerdictCommit))
	testnetwork.Must(n.decideOn(cancelled, block.VerdictCancel))
	n.expectError(checkErasable(committed.Block, false), "read its outcome") // The commit is unpublished.
	answer(n.chains[1], foreign, block.VerdictCancel)
	n.stampHeads(now, 2)
	n.expectError(checkErasable(committed.Block, false), "read its outcome")
	n.expectError(checkErasable(kept, false), "read its outcome")
	n.expectError(checkErasable(unanswered.Block, true), "commit or cancel it")
	must(t, checkErasable(committed.Block, true))
	must(t, checkErasable(cancelled.Block, false))

	n.stampHeads(now, 3)
	n.stampHeads(now+60, 2, 3)
	for _, id := range []block.ID{committed.Block, kept, unanswered.Block} {
		must(t, checkErasable(id, false))
	}
}

func TestVoteCountsACommitThatTheNodeDoesNotList(t *testing.T) {
	w := newWorld(t, 5)
	n, proposal := w.startNode(), w.proposeAs(1, w.newNotarizedRule(0, 100))
	approval := answer(w.chains[0], proposal, block.VerdictApprove)
	var last *testnetwork.Chain
	n.receive(w.chains[:2]...)
	w.convict(1)
	for range maxForkedAnswers + 4 {
		last = w.chains[1].Fork(1)
		last.Append()
		answer(last, proposal, block.VerdictCommit)
		answer(last, proposal, block.VerdictCancel) // A second verdict is no answer.
		n.receive(last)
		n.evaluate(proposal)
	}
	for _, notary := range w.chains[2:4] {
		appendStamp(notary, 99, last.Head(), approval)
		appendStamp(notary, 100)
		n.receive(notary)
	}
	if state := n.evaluate(proposal).State; state != decision.Committed {
		t.Errorf("the state is %v, expected committed", state)
	}
}

func TestForkingNotarySplitsThePartiesUntilItIsConvicted(t *testing.T) {
	const decisionCount = 8 * reevaluationPageRows
	w, now := newWorld(t, 5), block.GetMinute(time.Now())
	first, second, rule := w.startNode(), w.startNode(), w.newNotarizedRule(1, now+60)
	rule.Notaries = w.newRule(1, 2).Parties
	first.stampHeads(now, 2)
	var last *block.Disclosure
	for range decisionCount {
		last = first.propose(rule)
		answer(w.chains[1], last, block.VerdictApprove)
	}
	first.receive(w.chains...)
	testnetwork.Must(first.decideOn(last, block.VerdictCommit))
	fork := w.chains[2].Fork(1)
	appendStamp(fork, now+60, w.chains[0].Head())
	second.receive(w.chains[0], w.chains[1], fork)
	first.stampHeads(now, 2)
	if a, b := first.evaluate(last).State, second.evaluate(last).State; a != decision.Committed || b != decision.Expired {
		t.Errorf("the two branches give %v and %v, expected committed and expired", a, b)
	}
	_, firstCursor := first.readChanges("", -1)
	_, secondCursor := second.readChanges("", -1)

	w.isOverloaded.Store(true) // The rows are then evaluated again only after the reads.
	w.convict(2)
	for n, cursor := range map[*node]string{first: firstCursor, second: secondCursor} {
		changes, _ := n.readChanges(cursor, -1)
		if len(changes) != decisionCount || changes[decisionCount-1].Decision.State != decision.Disputed {
			t.Errorf(
				"the conviction makes %d changes, expected that all %d decisions become disputed",
				len(changes),
				decisionCount,
			)
		}
	}
}

func TestDecisionsThatExpireTogetherTakeSeveralSteps(t *testing.T) {
	const decisionCount = 48
	w, now := newWorld(t, 5), block.GetMinute(time.Now())
	w.maxDueRows = 32
	n := w.startNode()
	n.stampHeads(now, 2, 3, 4)
	for range decisionCount {
		n.propose(n.newNotarizedRule(1, now+60))
	}
	n.stampHeads(now, 2, 3, 4)
	_, cursor := n.readChanges("", -1)
	expired := ListRequest{States: []decision.State{decision.Expired}}
	countStored := func() (count int) {
		must(t, n.database.view(func(stored tables) error {
			count = len(stored.listSequences(&expired, decisionCount))
			return nil
		}))
		return count
	}

	w.isOverloaded.Store(true) // Only a call then starts a step.
	n.stampHeads(now+60, 2, 3, 4)
	changes, cursor := n.readChanges(cursor, -1)
	listedCount := 0
	_, _, err := n.List(t.Context(), expired, decisionCount, func(*Decision) bool { listedCount++; return true })
	must(t, err)
	if count := countStored(); count == decisionCount || len(changes) != decisionCount || listedCount != decisionCount {
		t.Errorf("%d expiries are stored, %d streamed and %d listed, expected that reads have all %d before they are stored",
			count, len(changes), listedCount, decisionCount)
	}
	w.isOverloaded.Store(false)
	n.waitUntil("all expiries are stored", func() bool { return countStored() == decisionCount })
	if changes, _ = n.readChanges(cursor, -1); len(changes) > 0 {
		t.Errorf("the later steps make %d changes, expected none", len(changes))
	}
}

// BenchmarkVotes has a notary's stamps at the peak, with 64 references each, beside 50 own decisions per second. The
// oldest decision is committed after all others.
func BenchmarkVotes(b *testing.B) {
	for name, c := range map[string]struct {
		decisionCount          int
		hasNotaries, hasCommit bool
	}{
		"plain": {100_000, false, true}, "committed": {100_000, true, true}, "committed-tenth": {10_000, true, true},
		"expired": {100_000, true, false},
	} {
		b.Run(name, func(b *testing.B) {
			w, now := newWorld(b, 6), block.GetMinute(time.Now())
			n, rule := w.startNode(), w.newRule(1, 1)
			if c.hasNotaries {
				rule = w.newNotarizedRule(1, now+1000)
			}
			others := make([]block.ID, block.MaxPointers-2)
			w.chains[1].Append()
			w.chains[5].Append()
			for i := range others {
				others[i] = w.chains[5].Head()
			}
			n.stampHeads(now, 2, 3, 4)
			stampAll := func(minute block.Minute) {
				n.receive(w.chains...)
				for _, notary := range w.chains[2:5] {
					appendStamp(notary, minute, slices.Concat(others, []block.ID{w.chains[0].Head(), w.chains[1].Head()})...)
					n.receive(notary)
				}
			}
			commit := func(proposal *block.Disclosure) {
				answer(w.chains[1], proposal, block.VerdictApprove)
				tag := block.VerdictTag(proposal.Terms.Salt, proposal.Block, n.self, block.VerdictCommit)
				terms := (&decision.Envelope{Subject: &proposal.Block, Verdict: block.VerdictCommit}).Encode()
				must(b, n.chain.append(b.Context(), sequencer.AppendRequest{Terms: terms, Tags: []block.Tag{tag}}).Err)
			}
			measure := func(unit string, run func()) {
				start := time.Now()
				run()
				b.ReportMetric(time.Since(start).Seconds()*1000, unit)
			}
			oldest, start := n.propose(rule), readCPUTime()
			for index := range c.decisionCount {
				if proposal := n.propose(rule); c.hasCommit {
					commit(proposal)
				}
				if index%20 == 19 {
					stampAll(now + block.Minute(index/3000))
					n.waitForTracker()
				}
			}
			b.ReportMetric(float64((readCPUTime()-start).Microseconds())/float64(c.decisionCount), "live-µs/decision")
			n.stop()
			n.start()
			n.waitForTracker()
			commit(oldest)
			stampAll(now + 999)
			measure("late-commit-ms", func() {
				if n.waitForTracker(); n.evaluate(oldest).State != decision.Committed {
					b.Error("the oldest decision is not committed")
				}
			})
			_, cursor := n.readChanges("", -1)
			measure("deadline-ms", func() { stampAll(now + 1000); n.waitForTracker() })
			measure("deadline-watch-ms", func() { n.readChanges(cursor, -1) })
			n.stop()
			must(b, os.RemoveAll(n.directory+"/decisions"))
			measure("rebuild-ms", func() { n.start(); n.waitForTracker() })
		})
	}
}
