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
	// isTrade means that a member imports it by itself once a restore has lost the record that kept it.
	isTrade bool
	// imports holds each importing member's record.
	imports map[spec.Member]spec.ID
	// verdicts holds the blocks that give one. It is derived from the headers, once the trace is complete.
	verdicts []verdict
	// closedStates holds the first closed state that each organization returned.
	closedStates map[int]stateAt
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
func (c *observations) getDecision(proposal trace.Proposal) (*decision, error) {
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
		closedStates:      map[int]stateAt{},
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

func (c *observations) involvesDishonest(d *decision) bool {
	return c.isDishonest(d.id.Creator) || slices.ContainsFunc(d.parties, c.isDishonest)
}

// isExposed reports whether the node of at had exposed an honest member's block before that call.
func (c *observations) isExposed(at call, id spec.ID) bool {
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
