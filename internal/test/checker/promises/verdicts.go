package promises

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// addVerdict treats a verdict as an append whose idempotency key is the member and the proposal.
func (c *checker) addVerdict(at call, event trace.Event, sent trace.VerdictRequest, response trace.Recorded) error {
	d, err := c.getDecision(sent.Proposal)
	if err != nil {
		return err
	}
	if event.Code == "not_found" {
		c.addNotFound(at, d.id)
		return nil
	}
	if event.Code == "" && !c.assert(Receipts, response.Receipt != nil, "%s has no receipt", at) {
		return nil
	}
	member, r := c.getMember(at.node), newRequest(*sent.Record)
	r.verdict, r.verdictTag, r.isDecision = sent.Verdict, d.computeTag(member, sent.Verdict), true
	key := formatVerdictKey(member, d.id)
	if d.parties != nil {
		r.mayBeRefused = true
		if trace.IsRetryable(event.Code) {
			c.unconfirmedTags[r.verdictTag] = true
		}
		c.deferred = append(c.deferred, func() { c.checkVerdictOutcome(at, event, d, sent.Verdict, response.Receipt) })
		if event.Code == "failed_precondition" {
			return nil
		}
	}
	c.addAttempt(key, attempt{at, r, response.Receipt, event.Code, event.Message})
	if event.Code == "" && sent.Verdict == trace.VerdictSupersede {
		return c.addProposed(at, response, d.parties, d.requiredApprovals)
	}
	return nil
}

func formatVerdictKey(member spec.Member, proposal spec.ID) string {
	return fmt.Sprintf("verdict of %s on %s", member, proposal)
}

// wasSent reports whether a client had sent a request for the block of entry before limit.
func (c *observations) wasSent(d *decision, entry verdict, limit time.Duration) bool {
	isSent := func(sent attempt) bool { return sent.request.verdict == entry.name && sent.start < limit }
	return c.isDishonest(entry.id.Creator) ||
		slices.ContainsFunc(c.attempts[formatVerdictKey(entry.id.Creator, d.id)], isSent)
}

// checkVerdictOutcome checks that a verdict on a proposal with a rule is refused when it must be, and only then.
func (c *checker) checkVerdictOutcome(at call, event trace.Event, d *decision, name string, receipt *trace.Receipt) {
	exposedState := d.computeHonestState(func(entry verdict) bool { return c.isExposed(at, entry.id) })
	isSent := func(entry verdict) bool { return c.wasSent(d, entry, at.end) }
	switch {
	case c.involvesDishonest(d):
		isLate := name == trace.VerdictCommit && receipt != nil && !receipt.Duplicate && c.hasShownBarring(at)
		isGood := func(entry verdict) bool { return entry.name == trace.VerdictApprove && c.mayBeGood(at, entry.id) }
		c.assert(Decisions, !isLate || slices.ContainsFunc(d.verdicts, isGood),
			"%s committed %s on the approval of a member that it knew to be barred", at, d.id)
	case event.Code == "failed_precondition":
		mayBeClosed := slices.ContainsFunc(
			d.verdicts,
			func(entry verdict) bool { return isClosing(entry.name) && isSent(entry) },
		)
		shownState := d.computeHonestState(func(entry verdict) bool { return c.isShown(at, entry.id) })
		mayBeUnmet := name == trace.VerdictCommit && shownState != trace.DecisionApproved
		c.assert(Decisions, mayBeClosed || mayBeUnmet, "%s refused %s on the open %s: %s", at, name, d.id, event.Message)
	case receipt != nil && !receipt.Duplicate:
		// An earlier attempt, before the proposal was closed, can have created the block.
		isRetry := c.wasSent(d, verdict{receipt.ID, name}, at.start)
		c.assert(Decisions, isRetry || !isClosed(exposedState), "%s accepted %s on the closed %s", at, name, d.id)
		if name == trace.VerdictCommit {
			c.assert(Decisions, d.computeHonestState(isSent) == trace.DecisionCommitted,
				"%s committed %s before its approvals were sent", at, d.id)
		}
	}
}

func (c *checker) addDecision(
	at call,
	event trace.Event,
	sent trace.VerdictRequest,
	result trace.DecisionResult,
) error {
	list := trace.Verdicts{Verdicts: result.Decision.Verdicts, State: result.Decision.State}
	return c.addVerdictList(at, event, sent, list)
}

// addVerdictList checks the verdicts and the state in a response, and the outcome of a wait.
func (c *checker) addVerdictList(at call, event trace.Event, sent trace.VerdictRequest, response trace.Verdicts) error {
	d, err := c.getDecision(sent.Proposal)
	if event.Code == "not_found" && err == nil {
		c.addNotFound(at, d.id)
	}
	if event.Code != "" || err != nil {
		return err
	}
	c.checkListedState(at, d, response.State, response.Verdicts)
	if closed, ok := d.closedStates[at.node.Organization]; ok && closed.time < at.start {
		isForked := c.isDishonest(d.id.Creator) && response.State == trace.DecisionDisputed
		c.assert(
			Decisions,
			response.State == closed.state || isForked || c.wasRestored(at.node.Organization, closed.time, at.end),
			"%s reopens %s as %s, which was %s",
			at,
			d.id,
			response.State,
			closed.state,
		)
	} else if !ok && isClosed(response.State) {
		d.closedStates[at.node.Organization] = stateAt{response.State, at.end}
	}
	if event.Session == "audit" {
		c.assert(Decisions, d.finalState == "" || d.finalState == response.State, "%s has %s for %s, and another node %s",
			at, response.State, d.id, d.finalState)
		d.finalState = response.State
	}
	isMissing := func(member spec.Member) bool {
		return !slices.ContainsFunc(response.Verdicts, func(entry trace.MemberVerdict) bool {
			return entry.Member == member && entry.Verdict == trace.VerdictApprove && entry.Counts
		})
	}
	hasSucceeded := len(response.PendingMembers)+len(response.RefusingMembers) == 0
	isRefused := len(sent.Members) > 0 &&
		!slices.Contains([]string{trace.DecisionPending, trace.DecisionApproved, trace.DecisionCommitted}, response.State)
	c.assert(Decisions, hasSucceeded != (isRefused || slices.ContainsFunc(sent.Members, isMissing)),
		"the wait of %s for %v on %s has the outcome %+v", at, sent.Members, d.id, response)
	return nil
}

// checkListedState checks that answers has only recorded verdicts, and all that its organization had shown,
// and that they yield state.
func (c *checker) checkListedState(at call, d *decision, state string, answers []trace.MemberVerdict) {
	hasCommit := slices.ContainsFunc(
		answers,
		func(entry trace.MemberVerdict) bool { return entry.Verdict == trace.VerdictCommit },
	)
	for _, answer := range answers {
		c.checkMarks(at, answer.BlockID, answer.MemberConvicted, answer.Revoked)
		c.checkDisputedFlag(at, answer)
		c.addExposure(at, answer.BlockID)
		mayCount := !answer.Disputed || answer.Verdict == trace.VerdictApprove && hasCommit
		c.assert(
			Verdicts,
			answer.Counts && mayCount || !answer.Counts && answer.Disputed,
			"%s has inconsistent flags in %+v",
			at,
			answer,
		)
	}
	isBarred := c.isDishonest(d.id.Creator)
	c.assert(
		Decisions,
		state == d.computeState(answers, isBarred) || state == d.computeState(answers, isBarred && c.hasShownBarring(at)),
		"%s has %s for %s, which needs %d of %v and has %+v",
		at,
		state,
		d.id,
		d.requiredApprovals,
		d.parties,
		answers,
	)
	c.deferred = append(c.deferred, func() {
		listed := map[spec.ID]bool{}
		for _, answer := range answers {
			isRecorded := slices.Contains(d.verdicts, verdict{answer.BlockID, answer.Verdict})
			c.assert(Verdicts, isRecorded && answer.Member == answer.BlockID.Creator && !listed[answer.BlockID],
				"%s lists %v on %s, which was not recorded", at, answer, d.id)
			listed[answer.BlockID] = true
		}
		for _, entry := range d.verdicts {
			isDue := c.isShown(at, entry.id) || c.loadEnd > 0 && at.start > c.loadEnd && c.isAudited(at.node, entry.id)
			c.assert(
				Verdicts,
				listed[entry.id] || !isDue,
				"%s omits the verdict %s, which its organization had shown",
				at,
				entry.id,
			)
			if !listed[entry.id] && !c.isDishonest(entry.id.Creator) {
				c.checkFreshness(at, getPosition(entry.id))
			}
		}
	})
}

// isAudited reports whether the audit's listing of node has the dishonest member's block id.
func (c *observations) isAudited(node trace.Node, id spec.ID) bool {
	s := c.sessions[fmt.Sprintf("audit/%s/all", node)]
	return s != nil && s.forkBlocks[id]
}
