package promises

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// trade is what the clients have submitted under one reference, and what the network has made of it.
type trade struct {
	terms map[spec.Member][]byte
	// committed holds the first answer of each member that has the state trace.TradeCommitted.
	committed map[spec.Member]tradeAnswer
	// lastStates holds each member's last answer.
	lastStates map[spec.Member]string
	proposals  []*decision
}

type tradeAnswer struct {
	call
	trace.TradeStatus
}

type tradeState struct {
	trades map[string]*trade
	// tradeRecords holds the proposals and the records that a watch of trades has shown.
	tradeRecords map[spec.ID]bool
	// inboxes holds the state of each entry that the audit has listed at a node.
	inboxes map[trace.Node]map[spec.ID]string
}

func newTradeState() tradeState {
	return tradeState{map[string]*trade{}, map[spec.ID]bool{}, map[trace.Node]map[spec.ID]string{}}
}

// isMatched reports whether both sides have submitted t, with equal terms.
func (t *trade) isMatched() bool {
	var first []byte
	for _, terms := range t.terms {
		if first != nil {
			return bytes.Equal(first, terms)
		}
		first = terms
	}
	return false
}

// findVerdict returns the block with the verdict name on d, which has only one party.
func (d *decision) findVerdict(name string) (id spec.ID, isFound bool) {
	index := slices.IndexFunc(d.verdicts, func(entry verdict) bool { return entry.name == name })
	if index < 0 {
		return id, false
	}
	return d.verdicts[index].id, true
}

func (d *decision) hasVerdict(name string) bool {
	_, isFound := d.findVerdict(name)
	return isFound
}

func (c *checker) addTradeAnswer(at call, event trace.Event, sent trace.TradeRequest, status trace.TradeStatus) error {
	reference, member := sent.Trade.Reference, c.getMember(at.node)
	t := c.trades[reference]
	if t == nil {
		t = &trade{
			terms: map[spec.Member][]byte{}, committed: map[spec.Member]tradeAnswer{}, lastStates: map[spec.Member]string{},
		}
		c.trades[reference] = t
	}
	if t.terms[member] = sent.Trade.Terms; event.Code != "" {
		return nil
	}
	t.lastStates[member] = status.State
	first, isCommitted := t.committed[member]
	if isCommitted && first.end < at.start {
		c.assert(Trades, status == first.TradeStatus, "%s has %+v for trade %s, after the commit of %s",
			at, status, reference, first.DecisionID)
	} else if !isCommitted && status.State == trace.TradeCommitted {
		t.committed[member] = tradeAnswer{at, status}
	}
	if status.State != trace.TradeUnaddressable {
		c.deferred = append(c.deferred, func() {
			c.assert(Trades, t.supports(member, status), "%s has %+v for trade %s, which its blocks do not support",
				at, status, reference)
		})
	}
	return nil
}

// supports reports whether member can have had status at any time.
func (t *trade) supports(member spec.Member, status trace.TradeStatus) bool {
	find := func(id spec.ID) int {
		return slices.IndexFunc(t.proposals, func(d *decision) bool { return d.id == id })
	}
	index := find(status.DecisionID)
	if index < 0 {
		return false
	}
	switch d := t.proposals[index]; status.State {
	case trace.TradeProposed:
		return d.id.Creator == member
	case trace.TradeMismatched:
		return d.id.Creator == member && !t.isMatched() && status.MismatchID.Creator != member && find(status.MismatchID) >= 0
	case trace.TradeApproved:
		return d.id.Creator != member && d.hasVerdict(trace.VerdictApprove)
	case trace.TradeCommitted:
		return d.hasVerdict(trace.VerdictApprove) && d.hasVerdict(trace.VerdictCommit)
	}
	return false
}

// addOpenedProposal registers a proposal of a trade, so that all checks of decisions apply to it.
func (c *checker) addOpenedProposal(at call, event trace.Event, sent trace.TradeRequest, opened trace.Proposal) error {
	t := c.trades[sent.Trade.Reference]
	if event.Code != "" || t == nil {
		return nil
	}
	d, err := c.getDecision(opened)
	if err != nil {
		return err
	}
	c.assert(Trades, d.id == *sent.ID && bytes.HasSuffix(d.terms.Content, sent.Trade.Terms) &&
		slices.Equal(d.parties, []spec.Member{sent.Trade.Counterparty}),
		"%s opens %s to the party %v, expected %s with the submitted terms", at, d.id, d.parties, sent.ID)
	d.isProposed, d.isTrade, t.proposals = true, true, append(t.proposals, d)
	return nil
}

func (c *checker) addInboxPage(at call, event trace.Event, _ trace.DecisionQuery, page trace.InboxPage) error {
	if event.Code == "" && c.inboxes[at.node] == nil {
		c.inboxes[at.node] = map[spec.ID]string{}
	}
	for _, entry := range page.Entries {
		c.assert(Trades, c.inboxes[at.node][entry.ID] == "", "%s repeats the entry %s", at, entry.ID)
		c.inboxes[at.node][entry.ID] = entry.State
	}
	return nil
}

// checkTrades follows deriveVerdicts. It adds the verdicts on trades to tradeRecords.
func (c *checker) checkTrades() {
	expectedInboxes := map[spec.Member]map[spec.ID]string{}
	for _, member := range c.setup.Members {
		expectedInboxes[member] = map[spec.ID]string{}
	}
	for reference, t := range c.trades {
		expectedState, entryState := trace.TradeCommitted, trace.InboxMismatched
		if len(t.terms) == 1 {
			expectedState, entryState = trace.TradeProposed, trace.InboxUnmatched
		} else if !t.isMatched() {
			expectedState = trace.TradeMismatched
		}
		for member := range t.terms {
			c.assert(Trades, t.lastStates[member] == expectedState, "trade %s ends as %q at %s, expected %s",
				reference, t.lastStates[member], member, expectedState)
			c.checkOneDecisionAtATime(reference, t, member)
		}
		for _, d := range t.proposals {
			for _, entry := range d.verdicts {
				c.tradeRecords[entry.id] = true
			}
			c.assert(Trades, t.isMatched() || !d.hasVerdict(trace.VerdictApprove),
				"%s is approved, although the sides of trade %s have not submitted equal terms", d.id, reference)
			if len(d.verdicts) == 0 {
				expectedInboxes[d.parties[0]][d.id] = entryState
			}
		}
	}
	if len(c.trades) == 0 {
		return
	}
	for organization, member := range c.setup.Members {
		for _, node := range listNodes(organization) {
			c.checkInbox(node, expectedInboxes[member])
		}
	}
}

// checkOneDecisionAtATime checks that member has proposed or approved t again only after a cancellation.
func (c *checker) checkOneDecisionAtATime(reference string, t *trade, member spec.Member) {
	getJoiningSequence := func(d *decision) uint64 {
		if approval, isApproved := d.findVerdict(trace.VerdictApprove); isApproved && approval.Creator == member {
			return approval.Sequence
		} else if d.id.Creator == member {
			return d.id.Sequence
		}
		return math.MaxUint64
	}
	joined := slices.DeleteFunc(slices.Clone(t.proposals), func(d *decision) bool {
		return getJoiningSequence(d) == math.MaxUint64
	})
	slices.SortFunc(joined, func(a, b *decision) int { return cmp.Compare(getJoiningSequence(a), getJoiningSequence(b)) })
	for index := 1; index < len(joined); index++ {
		cancellation, isCancelled := joined[index-1].findVerdict(trace.VerdictCancel)
		isEarlier := cancellation.Creator != member || cancellation.Sequence < getJoiningSequence(joined[index])
		c.assert(Trades, isCancelled && isEarlier, "%s takes part in both %s and %s of trade %s",
			member, joined[index-1].id, joined[index].id, reference)
	}
}

func (c *checker) checkInbox(node trace.Node, expected map[spec.ID]string) {
	listed := c.inboxes[node]
	c.assert(Trades, listed != nil, "%s listed no inbox after the faults had ended", node)
	for id, state := range expected {
		c.assert(Trades, listed[id] == state, "the inbox of %s has %s as %q, expected %s", node, id, listed[id], state)
	}
	for id, state := range listed {
		c.assert(Trades, expected[id] != "", "the inbox of %s has %s as %s, which is no open proposal to it", node, id, state)
	}
}
