package decisions

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var historyCount = flag.Int("histories", 6, "the number of random histories with notaries")

// firstSeed includes 52, in which a revoked notary's vote turns an expiry into a supersession.
const firstSeed = 48

// In a history, member 1 proposes, 2 and 3 are the parties, and 4 to 6 the notaries. Member 0 imports.
const firstNotary, historyMemberCount = 4, 7

// history is a random graph in which every member is dishonest. It derives votes without any index.
type history struct {
	*world
	random    *rand.Rand
	branches  [historyMemberCount][]*testnetwork.Chain
	ranges    map[block.ID]*block.HashedRange
	headers   map[block.ID]*block.Header
	ids       []block.ID
	proposals []*decision.Proposal
	minute    block.Minute
}

func (h *history) publish(chain *testnetwork.Chain, header block.Header) block.ID {
	header = chain.AppendHeader(header)
	id := chain.Head()
	h.ranges[id], h.headers[id], h.ids = chain.Publish(), &header, append(h.ids, id)
	return id
}

func (h *history) drawBranch(member int) *testnetwork.Chain {
	return h.branches[member][h.random.IntN(len(h.branches[member]))]
}

func (h *history) getParent(id block.ID) block.ID { return h.ranges[id].ParentID() }

// deliver stores a block with its past.
func (h *history) deliver(n *node, id block.ID) {
	if id.Sequence == 0 || testnetwork.Must(n.view.Contains(id)) {
		return
	}
	for _, predecessor := range append(h.headers[id].ListReferences(), h.getParent(id)) {
		h.deliver(n, predecessor)
	}
	must(h, testgraph.Store(n.store, [][]*block.HashedRange{{h.ranges[id]}}, time.Now()))
}

func (h *history) propose(nodes []*node) {
	rule := h.newRule(1+h.random.IntN(2), 2, 3)
	rule.Deadline, rule.Notaries = (h.minute + block.Minute(h.random.IntN(8))).GetStart(), h.newRule(1, 4, 5, 6).Parties
	if h.random.IntN(4) == 0 {
		rule.Notaries = rule.Notaries[:1]
	}
	record := testnetwork.Must(block.NewRecord(
		rand.NewChaCha8([32]byte{byte(len(h.proposals))}), block.Metadata{}, (&decision.Envelope{Rule: rule}).Encode(), nil))
	id := h.publish(h.drawBranch(1), block.Header{Commitment: record.Commitment(h.Members[1].ID)})
	disclosure := record.Disclose(id, block.PartTerms)
	h.proposals = append(h.proposals, testnetwork.Must(decision.OpenProposal(disclosure)))
	for _, n := range nodes {
		h.deliver(n, id)
	}
	must(h, nodes[0].Import(h.Context(), disclosure, "").Err)
}

func (h *history) giveVerdict() {
	proposal, member := h.proposals[max(0, len(h.proposals)-1-h.random.IntN(3))], 1+h.random.IntN(3)
	verdict := []block.Verdict{block.VerdictApprove, block.VerdictReject}[h.random.IntN(8)/7]
	if member == 1 {
		verdict = block.VerdictCommit + block.Verdict(max(0, h.random.IntN(7)-4))
	}
	tag := block.VerdictTag(proposal.TermsSalt, proposal.ID, h.Members[member].ID, verdict)
	h.publish(h.drawBranch(member), block.Header{Tags: []block.Tag{tag}, Commitment: block.Hash{byte(len(h.ids))}})
}

// stamp references recent blocks in any order, with a clock that may step back.
func (h *history) stamp() {
	chain := h.drawBranch(firstNotary + h.random.IntN(3))
	header := block.Header{Tags: block.NewStampTags(h.minute - block.Minute(h.random.IntN(6)/4))}
	if h.random.IntN(10) == 0 {
		header.Tags = append(header.Tags, (h.minute - 2).ComputeTag())
	}
	for range h.random.IntN(12) {
		id := h.ids[max(0, len(h.ids)-1-h.random.IntN(20))]
		if kind := block.PointerReference; id.Creator != chain.Head().Creator {
			header.Pointers = append(header.Pointers, block.Pointer{ID: id, Kind: kind})
		}
	}
	h.publish(chain, header)
}

// listChain returns id and its ancestors in order.
func (h *history) listChain(id block.ID) (ids []block.ID) {
	for ; id.Sequence > 0; id = h.getParent(id) {
		ids = append(ids, id)
	}
	slices.Reverse(ids)
	return ids
}

func (h *history) computeVote(proposal *decision.Proposal, head block.ID) decision.State {
	isStarted, verdicts, deadline := false, map[block.ID]block.Verdict{}, proposal.Rule.GetDeadlineMinute()
	for _, id := range h.listChain(head) {
		minute, isStamp := block.ParseStamp(h.headers[id].Tags)
		if isStamp && isStarted && slices.Contains(h.headers[id].Tags, deadline.ComputeTag()) {
			return decision.Expired
		}
		coveredCount := len(verdicts)
		for _, reference := range h.headers[id].ListReferences() {
			var last block.Verdict
			for _, covered := range h.listChain(reference) {
				if covered == proposal.ID {
					verdicts[covered] = 0
				} else if verdict, isFound := proposal.FindVerdict(h.headers[covered]); isFound &&
					(last == 0 || last == block.VerdictReject && verdict == block.VerdictApprove) {
					verdicts[covered], last = verdict, verdict
				}
			}
		}
		if isStarted = len(verdicts) > 0; len(verdicts) > coveredCount && minute >= deadline {
			return decision.Expired
		}
		approvers, all := map[block.MemberID]bool{}, slices.Collect(maps.Values(verdicts))
		for covered, verdict := range verdicts {
			if verdict == block.VerdictApprove {
				approvers[covered.Creator] = true
			}
		}
		switch {
		case slices.Contains(all, block.VerdictCancel):
			return decision.Cancelled
		case slices.Contains(all, block.VerdictSupersede):
			return decision.Superseded
		case slices.Contains(all, block.VerdictCommit) && len(approvers) >= proposal.Rule.RequiredApprovals:
			return decision.Committed
		}
	}
	return 0
}

// computeVotedState returns decision.Pending if the votes that n holds give no state.
func (h *history) computeVotedState(n *node, proposal *decision.Proposal) decision.State {
	var tally decision.Tally
	for _, notary := range proposal.Rule.Notaries {
		head, isBarred := n.getStanding()[notary]
		if !isBarred {
			head = n.view.Head(notary)
		} else if !testnetwork.Must(n.view.Contains(head)) {
			head = block.ID{}
		}
		if state := h.computeVote(proposal, head); state != 0 {
			tally.Votes = append(tally.Votes, decision.Vote{Stamp: head, State: state})
		} else if isBarred {
			tally.BarredCount++
		}
	}
	return proposal.EvaluateVotes(nil, tally).State
}

// checkNode compares every read of n with the model, and returns the states.
func (h *history) checkNode(n *node) map[block.ID]decision.State {
	n.receive(h.chains[0])
	states, listed := map[block.ID]decision.State{}, map[block.ID]decision.State{}
	for _, proposal := range h.proposals {
		actual, expected := testnetwork.Must(n.Evaluate(h.Context(), proposal)).State, h.computeVotedState(n, proposal)
		if states[proposal.ID] = actual; actual != expected && (actual.IsConclusive() || expected != decision.Pending) {
			h.Fatalf("decision %d is %v, expected %v", proposal.ID.Sequence, actual, expected)
		}
	}
	for state := decision.Pending; state <= decision.Expired; state++ {
		_, _, err := n.List(h.Context(), ListRequest{States: []decision.State{state}}, 1000, func(d *Decision) bool {
			listed[d.ID] = d.State
			return true
		})
		must(h, err)
	}
	if !maps.Equal(listed, states) {
		h.Fatalf("the lists have %v, expected %v", listed, states)
	}
	return states
}

// fork adds a branch, and convicts its member before any node holds it. The governors may name a last good block.
func (h *history) fork(member int) {
	original := h.drawBranch(member)
	if original.Head().Sequence < 3 {
		return
	}
	branch := original.Fork(original.Head().Sequence - 2)
	h.publish(branch, block.Header{Commitment: block.Hash{1, byte(len(h.ids)), byte(len(h.ids) >> 8)}})
	if h.branches[member] = append(h.branches[member], branch); len(h.branches[member]) == 2 {
		h.convict(member)
	}
}

// runHistory returns how many decisions have ended in each state.
func runHistory(t *testing.T, seed int) map[decision.State]int {
	h := &history{
		world: newWorld(t, historyMemberCount), random: rand.New(rand.NewPCG(1, uint64(seed))), minute: 30_000_000,
		ranges: map[block.ID]*block.HashedRange{}, headers: map[block.ID]*block.Header{},
	}
	h.maxDueRows = seed % 2
	for member, chain := range h.chains {
		h.branches[member] = []*testnetwork.Chain{chain}
	}
	nodes := []*node{h.startNode(), h.startNode()}
	forkers := [][]int{nil, {1}, {1, 2}, {1, 4}, {4}, {1, 2, 4, 5}}[seed%6]
	isNotaryHonest := !slices.Contains(forkers, firstNotary)
	cursor, streamed, booked := "", map[block.ID]decision.State{}, map[block.ID]decision.State{}
	watched := nodes[0]
	h.propose(nodes)
	for step := range 400 {
		switch choice := h.random.IntN(100); {
		case choice < 5:
			h.propose(nodes)
		case choice < 35:
			h.giveVerdict()
		case choice < 37 && len(forkers) > 0 && step > 100:
			h.fork(forkers[h.random.IntN(len(forkers))])
		case choice < 42:
			h.minute++
		default:
			h.stamp()
		}
		if step == 330 && !isNotaryHonest {
			h.revoke(h.drawBranch(firstNotary).Head())
		}
		n := nodes[h.random.IntN(len(nodes))]
		if h.deliver(n, h.ids[max(0, len(h.ids)-1-h.random.IntN(10))]); step%8 != 7 {
			continue
		}
		isSwitch := n != watched && h.random.IntN(3) == 0
		for i := 0; i < len(h.ids) && isSwitch; i++ {
			if testnetwork.Must(watched.view.Contains(h.ids[i])) {
				h.deliver(n, h.ids[i])
			}
		}
		if h.random.IntN(10) == 0 {
			n.stop()
			n.start()
		}
		states := h.checkNode(n)
		for id, state := range states {
			if earlier := booked[id]; earlier != 0 && state.IsConclusive() && state != earlier && isNotaryHonest {
				t.Fatalf("decision %d is %v, but a node has booked it as %v", id.Sequence, state, earlier)
			} else if state.IsConclusive() {
				booked[id] = state
			}
		}
		if n != watched && !isSwitch {
			continue
		}
		limit := []int{1, 3, 1000}[h.random.IntN(3)]
		var changes []Change
		changes, cursor = n.readChanges(cursor, limit)
		for _, change := range changes {
			if id := change.Decision.ID; change.PreviousState != streamed[id] || change.MayRepeat {
				t.Fatalf(
					"a change of decision %d leaves %v, expected %v: %+v",
					id.Sequence,
					change.PreviousState,
					streamed[id],
					change,
				)
			}
			streamed[change.Decision.ID] = change.Decision.State
		}
		if watched = n; len(changes) < limit && !maps.Equal(streamed, states) {
			t.Fatalf("the stream ends in %v, expected %v", streamed, states)
		}
	}
	nodes = append(nodes, h.startNode())
	for _, n := range nodes {
		for _, id := range slices.Backward(h.ids) {
			h.deliver(n, id)
		}
	}
	final, counts := h.checkNode(nodes[0]), map[decision.State]int{}
	if !maps.Equal(final, h.checkNode(nodes[1])) || !maps.Equal(final, h.checkNode(nodes[2])) {
		t.Error("nodes with the same blocks have different states")
	}
	for _, state := range final {
		counts[state]++
	}
	return counts
}

func TestNodesAgreeWithTheModelOfVotes(t *testing.T) {
	t.Parallel()
	var totals [decision.Expired + 1]atomic.Int64
	t.Cleanup(func() {
		for state := decision.Committed; state <= decision.Expired; state++ {
			if t.Log(totals[state].Load(), state); totals[state].Load() == 0 {
				t.Errorf("no decision is %v", state)
			}
		}
	})
	for seed := firstSeed; seed < firstSeed+*historyCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for state, count := range runHistory(t, seed) {
				totals[state].Add(int64(count))
			}
		})
	}
}
