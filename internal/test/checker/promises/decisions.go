package promises

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// decision is a proposal whose disclosure a client has used.
type decision struct {
	id    spec.ID
	terms *spec.Part
	// parties is nil without a rule.
	parties           []spec.Member
	requiredApprovals int
	// isProposed means that its creator recorded it as a proposal, and so keeps it.
	isProposed bool
	// imports holds each importing member's record.
	imports map[spec.Member]spec.ID
	// verdicts holds the blocks that give one. It is derived from the headers, once the trace is complete.
	verdicts []verdict
	// closedStates holds the first closed state that each node returned.
	closedStates map[trace.Node]stateAt
	finalState   string
}

type stateAt struct {
	state string
	time  time.Duration
}

// verdict is a block with a verdict's tag.
type verdict struct {
	id   spec.ID
	name string
}

type decisionState struct {
	decisions map[spec.ID]*decision
	// unconfirmedTags holds the tags of verdicts whose outcome is unknown, because a retry was refused.
	unconfirmedTags map[spec.Hash]bool
	importRecords   map[spec.ID]bool
	namedApprovals  map[spec.ID][]spec.ID // By commit.
	watches         map[string]*decisionWatch
	lists           map[string]*decisionList
}

func newDecisionState() decisionState {
	return decisionState{
		decisions: map[spec.ID]*decision{}, unconfirmedTags: map[spec.Hash]bool{}, importRecords: map[spec.ID]bool{},
		namedApprovals: map[spec.ID][]spec.ID{}, watches: map[string]*decisionWatch{}, lists: map[string]*decisionList{},
	}
}

func parseProposal(proposal trace.Proposal) (*spec.Disclosure, error) {
	var disclosure spec.Disclosure
	if err := json.Unmarshal(proposal.Disclosure, &disclosure); err != nil {
		return nil, err
	}
	if disclosure.Terms == nil {
		return nil, fmt.Errorf("disclosure of %s does not open the terms", disclosure.Block)
	}
	return &disclosure, nil
}

// getDecision returns the decision of a disclosure, and registers it if it is new.
func (c *checker) getDecision(proposal trace.Proposal) (*decision, error) {
	disclosure, err := parseProposal(proposal)
	if err != nil {
		return nil, err
	}
	if d := c.decisions[disclosure.Block]; d != nil {
		return d, nil
	}
	envelope, err := spec.DecodeEnvelope(disclosure.Block.Creator, disclosure.Terms.Content)
	if err != nil {
		return nil, err
	}
	d := &decision{
		id:                disclosure.Block,
		terms:             disclosure.Terms,
		parties:           envelope.Parties,
		requiredApprovals: envelope.RequiredApprovals,
		imports:           map[spec.Member]spec.ID{},
		closedStates:      map[trace.Node]stateAt{},
	}
	c.decisions[d.id] = d
	return d, nil
}

func (d *decision) computeTag(member spec.Member, name string) spec.Hash {
	return spec.ComputeVerdictTag(d.terms.Salt, d.id, member, trace.VerdictValues[name])
}

func isClosing(name string) bool { return name != trace.VerdictApprove && name != trace.VerdictReject }

func isClosed(state string) bool {
	return state == trace.DecisionCommitted || state == trace.DecisionCancelled || state == trace.DecisionSuperseded
}

// computeState applies the table of states in docs/format.md to answers.
func (d *decision) computeState(answers []trace.MemberVerdict, isCreatorBarred bool) string {
	closings := map[string]bool{}
	answered, approving := map[spec.Member]bool{}, map[spec.Member]bool{}
	approved, rejected := map[spec.Member]bool{}, map[spec.Member]bool{} // Without disputed answers.
	for _, answer := range answers {
		if isClosing(answer.Verdict) {
			closings[answer.Verdict] = true
			continue
		}
		answered[answer.Member] = true
		if answer.Verdict == trace.VerdictApprove {
			approving[answer.Member] = true
		}
		if !answer.Disputed && answer.Verdict == trace.VerdictApprove {
			approved[answer.Member] = true
		} else if !answer.Disputed {
			rejected[answer.Member] = true
		}
	}
	required, unansweredCount := d.requiredApprovals, len(d.parties)-len(answered)
	isCommitted := closings[trace.VerdictCommit]
	switch {
	case len(closings) > 1:
		return trace.DecisionDisputed
	case closings[trace.VerdictCancel]:
		return trace.DecisionCancelled
	case closings[trace.VerdictSupersede]:
		return trace.DecisionSuperseded
	case isCommitted && len(approving) >= required:
		return trace.DecisionCommitted
	case isCommitted && len(approving)+unansweredCount >= required:
		return trace.DecisionPending
	case isCommitted || isCreatorBarred:
		return trace.DecisionDisputed
	case d.parties == nil:
		return trace.DecisionPending
	case len(approved) >= required:
		return trace.DecisionApproved
	case len(d.parties)-len(rejected) < required:
		return trace.DecisionRejected
	case len(approved)+unansweredCount >= required:
		return trace.DecisionPending
	}
	return trace.DecisionDisputed
}

// computeHonestState returns the state that results from the verdicts for which isIncluded is true.
func (d *decision) computeHonestState(isIncluded func(verdict) bool) string {
	var answers []trace.MemberVerdict
	for _, entry := range d.verdicts {
		if isIncluded(entry) {
			answers = append(answers, trace.MemberVerdict{Member: entry.id.Creator, Verdict: entry.name})
		}
	}
	return d.computeState(answers, false)
}

func (c *checker) involvesDishonest(d *decision) bool {
	return c.isDishonest(d.id.Creator) || slices.ContainsFunc(d.parties, c.isDishonest)
}

// isExposed reports whether the node of at had exposed an honest member's block before that call.
func (c *checker) isExposed(at call, id spec.ID) bool {
	return id.Sequence <= c.getExposedSequence(at.node, id.Creator, at.start)
}

// deriveVerdicts finds each decision's verdicts by their tags.
func (c *checker) deriveVerdicts() {
	blocksByTag := map[spec.Hash][]spec.ID{}
	for id, header := range c.listHeaders() {
		for _, tag := range header.Tags {
			blocksByTag[tag] = append(blocksByTag[tag], id)
		}
	}
	for _, d := range c.decisions {
		for member := range c.network.RootKeys {
			count := 0
			for name := range trace.VerdictValues {
				for _, id := range blocksByTag[d.computeTag(member, name)] {
					d.verdicts, count = append(d.verdicts, verdict{id, name}), count+1
				}
			}
			c.assert(Verdicts, count <= 1 || c.isDishonest(member), "%s has %d verdicts on %s", member, count, d.id)
		}
	}
}

// checkCommits checks that each honest commit meets its rule, and names the approvals that do.
func (c *checker) checkCommits() {
	for _, d := range c.decisions {
		for _, commit := range d.verdicts {
			if commit.name != trace.VerdictCommit || c.isDishonest(d.id.Creator) {
				continue
			}
			approving, named := map[spec.Member]bool{}, map[spec.Member]bool{}
			approvals, isOpened := c.namedApprovals[commit.id]
			for _, entry := range d.verdicts {
				if entry.name == trace.VerdictApprove && slices.Contains(d.parties, entry.id.Creator) {
					approving[entry.id.Creator] = true
					if slices.Contains(approvals, entry.id) {
						named[entry.id.Creator] = true
					}
				}
			}
			isNamed := !isOpened || len(named) == len(approvals) && len(named) >= d.requiredApprovals
			c.assert(Decisions, len(approving) >= d.requiredApprovals && isNamed,
				"the commit %s names %v, and %s has %d of %d approvals",
				commit.id, approvals, d.id, len(approving), d.requiredApprovals)
		}
	}
}

func (c *checker) addProposal(at call, event trace.Event, sent trace.ProposalRequest, response trace.Recorded) error {
	if event.Code == "" && !c.assert(Receipts, response.Receipt != nil, "%s has no receipt", at) {
		return nil
	}
	r := newRequest(sent.Record)
	r.isDecision = true
	c.addAttempt(sent.Record.IdempotencyKey, attempt{at, r, response.Receipt, event.Code, event.Message})
	if event.Code != "" {
		return nil
	}
	return c.addProposed(at, response, sent.Rule.Parties, sent.Rule.RequiredApprovals)
}

// addProposed checks the disclosure in the response to a proposal or a supersede.
func (c *checker) addProposed(at call, response trace.Recorded, parties []spec.Member, requiredApprovals int) error {
	d, err := c.getDecision(trace.Proposal{Disclosure: response.Disclosure})
	if err != nil {
		return err
	}
	d.isProposed = true
	hasRule := d.requiredApprovals == requiredApprovals && len(d.parties) == len(parties) &&
		!slices.ContainsFunc(parties, func(party spec.Member) bool { return !slices.Contains(d.parties, party) })
	c.assert(Decisions, d.id == response.Receipt.ID && hasRule, "%s discloses %s with the parties %v, expected %s with %v",
		at, d.id, d.parties, response.Receipt.ID, parties)
	lookup := trace.Lookup{ID: d.id, Parts: &trace.Parts{Terms: true}}
	return c.addDisclosure(at, trace.Event{}, lookup, trace.Disclosed{Disclosure: response.Disclosure})
}

func (c *checker) addImport(at call, event trace.Event, proposal trace.Proposal, response trace.DecisionResult) error {
	d, err := c.getDecision(proposal)
	if event.Code == "not_found" && err == nil {
		c.addNotFound(at, d.id)
	}
	if event.Code != "" || err != nil {
		return err
	}
	member, record := c.getMember(at.node), response.Decision.RecordID
	c.assert(Decisions, response.Decision.ID == d.id && record.Creator == member, "%s keeps %s in %s, expected %s",
		at, response.Decision.ID, record, d.id)
	c.addID(at, record)
	d.imports[member], c.importRecords[record] = record, true
	return nil
}

// getKeepingRecord returns the own record in which member keeps d.
func (d *decision) getKeepingRecord(member spec.Member) (spec.ID, bool) {
	if member == d.id.Creator {
		return d.id, d.isProposed
	}
	if record, ok := d.imports[member]; ok {
		return record, true
	}
	index := slices.IndexFunc(d.verdicts, func(entry verdict) bool { return entry.id.Creator == member })
	if index < 0 {
		return spec.ID{}, false
	}
	return d.verdicts[index].id, true
}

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
func (c *checker) wasSent(d *decision, entry verdict, limit time.Duration) bool {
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
		isLate := name == trace.VerdictCommit && receipt != nil && !receipt.Duplicate && c.hasShownProof(at)
		c.assert(Decisions, !isLate, "%s committed %s on the approval of a member that it knew to be convicted", at, d.id)
	case event.Code == "failed_precondition":
		mayBeClosed := slices.ContainsFunc(
			d.verdicts,
			func(entry verdict) bool { return isClosing(entry.name) && isSent(entry) },
		)
		mayBeUnmet := name == trace.VerdictCommit && exposedState != trace.DecisionApproved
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
	if closed, ok := d.closedStates[at.node]; ok && closed.time < at.start {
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
		d.closedStates[at.node] = stateAt{response.State, at.end}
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
	c.assert(Decisions, hasSucceeded != slices.ContainsFunc(sent.Members, isMissing),
		"the wait of %s for %v on %s has the outcome %+v", at, sent.Members, d.id, response)
	return nil
}

// checkListedState checks that answers has only recorded verdicts, and all that its node had exposed,
// and that they yield state.
func (c *checker) checkListedState(at call, d *decision, state string, answers []trace.MemberVerdict) {
	hasCommit := slices.ContainsFunc(
		answers,
		func(entry trace.MemberVerdict) bool { return entry.Verdict == trace.VerdictCommit },
	)
	for _, answer := range answers {
		c.checkMarks(at, answer.BlockID, answer.MemberConvicted, answer.Revoked)
		mayCount := !answer.Disputed || answer.Verdict == trace.VerdictApprove && hasCommit
		c.assert(
			Verdicts,
			answer.Disputed == answer.MemberConvicted && (answer.Counts && mayCount || !answer.Counts && answer.Disputed),
			"%s has inconsistent flags in %+v",
			at,
			answer,
		)
	}
	isBarred := c.isDishonest(d.id.Creator)
	c.assert(
		Decisions,
		state == d.computeState(answers, isBarred) || state == d.computeState(answers, isBarred && c.hasShownProof(at)),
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
			isDue := c.isExposed(at, entry.id) || c.loadEnd > 0 && at.start > c.loadEnd && c.isAudited(at.node, entry.id)
			c.assert(Verdicts, listed[entry.id] || !isDue, "%s omits the verdict %s, which that node had exposed", at, entry.id)
			if !listed[entry.id] && !c.isDishonest(entry.id.Creator) {
				c.checkFreshness(at, getPosition(entry.id))
			}
		}
	})
}

// isAudited reports whether the audit's listing of node has the dishonest member's block id.
func (c *checker) isAudited(node trace.Node, id spec.ID) bool {
	s := c.sessions[fmt.Sprintf("audit/%s/all", node)]
	return s != nil && s.forkBlocks[id]
}
