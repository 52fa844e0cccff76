package promises

import (
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// findDisputed returns the last call of GetDecision with a disputed verdict, and that verdict's block.
func (f *fixture) findDisputed() (event trace.Event, id spec.ID) {
	event = *f.findLast("GetDecision", `"disputed":true`)
	for _, answer := range decode[trace.DecisionResult](f, event.Response).Decision.Verdicts {
		if answer.Disputed {
			id = answer.BlockID
		}
	}
	return event, id
}

func (f *fixture) insertRoster(node trace.Node, member spec.Member, lastGood spec.ID) {
	roster := trace.Roster{Members: []trace.RosterMember{{ID: member, RevokedAfter: lastGood}}}
	f.insert(trace.Event{Method: "GetRoster", Node: node, Session: "audit", Response: trace.Encode(roster)}, 0)
}

// revoke submits a revocation, and shows it in the roster of node.
func (f *fixture) revoke(node trace.Node, lastGood spec.ID) {
	f.insert(trace.Event{Method: trace.MethodRevoke, Request: trace.Encode(lastGood)}, 0)
	f.insertRoster(node, lastGood.Creator, lastGood)
}

// repeatAfterRevocation repeats a GetDecision once the last good block is at offset from its disputed verdict.
func repeatAfterRevocation(offset int, edit func(*trace.MemberVerdict)) func(*fixture) {
	return func(f *fixture) {
		event, id := f.findDisputed()
		id.Sequence += uint64(offset)
		f.revoke(event.Node, id)
		editResponse(f, &event, func(result *trace.DecisionResult) {
			for index, answer := range result.Decision.Verdicts {
				if answer.Disputed {
					edit(&result.Decision.Verdicts[index])
				}
			}
		})
		f.insert(event, 1)
	}
}

// revocationMutations is like forkMutations.
var revocationMutations = []traceMutation{
	{Revocation, "lacks the revocation", func(f *fixture) {
		f.insert(trace.Event{Method: trace.MethodRevoked}, 0)
		f.insert(trace.Event{Method: "GetRoster", Response: []byte("{}")}, visibilityBound+1)
	}},
	{Revocation, "lacks the revocation", func(f *fixture) {
		event, id := f.findDisputed()
		f.revoke(event.Node, id)
		f.insert(trace.Event{Method: "GetRoster", Node: event.Node, Response: []byte("{}")}, 1)
	}},
	{Revocation, "which no revocation names", func(f *fixture) {
		event, id := f.findDisputed()
		f.insertRoster(event.Node, id.Creator, id)
	}},
	{Revocation, "is lower", func(f *fixture) {
		_, id := f.findDisputed()
		f.revoke(trace.Node{}, id)
		id.Sequence++
		f.revoke(trace.Node{Index: 1}, id)
	}},
	{Revocation, "before any revocation", editForkListing(func(page *trace.Page, index int) {
		page.Blocks[index].Revoked = true
	})},
	{Revocation, "as disputed", repeatAfterRevocation(0, func(*trace.MemberVerdict) {})},
	{Revocation, "marks the good block", repeatAfterRevocation(0, func(answer *trace.MemberVerdict) {
		answer.Disputed, answer.Revoked = false, true
	})},
	{Revocation, "does not mark", repeatAfterRevocation(-1, func(*trace.MemberVerdict) {})},
	{Revocation, "does not dispute", repeatAfterRevocation(-1, func(answer *trace.MemberVerdict) {
		answer.Disputed, answer.Revoked = false, true
	})},
	{NoFraming, "has revoked the honest", func(f *fixture) {
		f.insertRoster(trace.Node{}, spec.Member{1}, spec.ID{Sequence: 1})
	}},
	{Evidence, "accepted a reference", func(f *fixture) {
		_, id := f.findDisputed()
		record := trace.Record{IdempotencyKey: "late", References: []spec.ID{id}}
		receipt := trace.Receipt{ID: spec.ID{Sequence: 1}}
		f.insert(trace.Event{Method: "Append", Request: trace.Encode(record), Response: trace.Encode(receipt)}, 1)
	}},
}

func TestNodeWithoutABarredMembersBlockFailsConvergence(t *testing.T) {
	const message = "lacks the barred member's"
	countExamples := func(f *fixture) int {
		report, err := f.verify()
		if err != nil {
			t.Fatal(err)
		}
		return strings.Count(strings.Join(report.Outcomes[Convergence].Examples, "\n"), message)
	}
	f := readFixture(t, forkFixturePath)
	if count := countExamples(f); count != 0 {
		t.Errorf("the unchanged trace has %d violations with %q", count, message)
	}
	editForkListing(func(page *trace.Page, index int) { page.Blocks = page.Blocks[:index] })(f)
	if count := countExamples(f); count != 1 {
		t.Errorf("a listing without one block yields %d violations with %q, expected 1", count, message)
	}
}

func TestChainBeyondTheQuotaFails(t *testing.T) {
	const bodySize = 33
	for blockCount, expected := range map[int]int{10: 0, 11: 1} {
		c := newChecker()
		c.network = &spec.Network{Quota: spec.Quota{BaseBytes: 8 * bodySize, BytesPerSecond: bodySize}}
		var head spec.ID
		for range blockCount {
			header := &spec.Header{Sequence: head.Sequence + 1, PreviousHash: head.Hash}
			head = header.ComputeID()
			c.forkHeaders[head] = header
		}
		c.addDishonestHead(call{end: 2e9}, head)
		c.deferred[0]()
		if outcome := c.report.Outcomes[Quota]; outcome.ViolationCount != expected {
			t.Errorf("%d blocks after 2 s yield %+v, expected %d violations", blockCount, outcome, expected)
		}
	}
}
