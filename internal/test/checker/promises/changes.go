package promises

import (
	"math"
	"slices"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// watchedDecision is what one cursor of WatchDecisions has shown of a decision.
type watchedDecision struct {
	record  spec.ID
	state   string
	answers []trace.MemberVerdict
}

// decisionWatch is the state of one cursor of WatchDecisions.
type decisionWatch struct {
	organization  int
	hasOnlyTrades bool
	decisions     map[spec.ID]*watchedDecision
	erasedRecords map[spec.ID]bool
}

// decisionList is the state of one cursor of ListDecisions.
type decisionList struct {
	organization int
	states       []string
	decisions    map[spec.ID]trace.Decision
}

// addChanges checks that a cursor gets each change once, and that the changes of a decision continue each other.
func (c *checker) addChanges(at call, event trace.Event, query trace.DecisionQuery, page trace.DecisionPage) error {
	watch := c.watches[event.Session]
	if watch == nil {
		watch = &decisionWatch{
			at.node.Organization, query.Filter.Kind != "", map[spec.ID]*watchedDecision{}, map[spec.ID]bool{},
		}
		c.watches[event.Session] = watch
	}
	for _, change := range page.Changes {
		if record := change.Decision.RecordID; change.Kind == trace.ChangeErased {
			c.assert(Changes, !watch.erasedRecords[record], "%s repeats the erasure of %s", at, record)
			c.deferred = append(c.deferred, func() {
				sent, ok := c.erasureSent[record]
				c.assert(
					Changes,
					ok && sent < at.end || c.isOfAnotherRun(record),
					"%s reports an erasure of %s that was not sent",
					at,
					record,
				)
			})
			watch.erasedRecords[record] = true
			continue
		}
		if record := change.Decision.RecordID; change.Kind == trace.ChangeLost {
			c.assert(Changes, c.mayBeLost(record, at.end), "%s reports %s as lost without a restore", at, record)
			continue
		}
		c.addChange(at, watch, change)
	}
	return nil
}

func (c *checker) addChange(at call, watch *decisionWatch, change trace.Change) {
	id, state := change.Decision.ID, change.Decision.State
	watched := watch.decisions[id]
	if change.Decision.Kind == c.setup.GetTradeKind() {
		c.tradeRecords[id], c.tradeRecords[change.Decision.RecordID] = true, true
		if watched != nil && c.mayBeLost(watched.record, at.end) {
			return // Its import may repeat the changes.
		}
	}
	isAdded := change.Kind == trace.ChangeAdded
	if !c.assert(Changes, isAdded == (watched == nil), "%s has %s for %s, whose addition it had shown: %t",
		at, change.Kind, id, watched != nil) {
		return
	}
	if isAdded {
		watched = &watchedDecision{record: change.Decision.RecordID, state: change.PreviousState}
		watch.decisions[id] = watched
	}
	c.assert(Changes, change.PreviousState == watched.state, "%s changes %s from %s to %s, but its last state was %s",
		at, id, change.PreviousState, state, watched.state)
	isForked := c.isDishonest(id.Creator) && state == trace.DecisionDisputed
	c.assert(Decisions, !isClosed(watched.state) || isForked, "%s has %s for the closed %s", at, change.Kind, id)
	watched.state = state
	if answer := change.Verdict; answer != nil {
		isRepeated := slices.ContainsFunc(
			watched.answers,
			func(other trace.MemberVerdict) bool { return other.BlockID == answer.BlockID },
		)
		c.assert(Changes, !isRepeated, "%s repeats the verdict %s on %s", at, answer.BlockID, id)
		watched.answers = append(watched.answers, *answer)
	}
	answers := watched.answers
	c.deferred = append(c.deferred, func() {
		d := c.decisions[id]
		if d == nil {
			c.assert(Changes, c.isOfAnotherRun(id), "%s has a change of the unknown %s", at, id)
			return
		}
		isRecorded := change.Verdict == nil ||
			slices.Contains(d.verdicts, verdict{change.Verdict.BlockID, change.Verdict.Verdict})
		c.assert(Changes, isRecorded && (c.involvesDishonest(d) || state == d.computeState(answers, false)),
			"%s has %s for %s, which needs %d of %v, after %+v", at, state, id, d.requiredApprovals, d.parties, answers)
	})
}

func (c *checker) addDecisionList(
	at call,
	event trace.Event,
	query trace.DecisionQuery,
	page trace.DecisionPage,
) error {
	list := c.lists[event.Session]
	if list == nil {
		list = &decisionList{at.node.Organization, query.Filter.States, map[spec.ID]trace.Decision{}}
		c.lists[event.Session] = list
	}
	for _, listed := range page.Decisions {
		_, isRepeated := list.decisions[listed.ID]
		c.assert(Decisions, !isRepeated, "%s repeats %s", at, listed.ID)
		list.decisions[listed.ID] = listed
	}
	return nil
}

// isOfAnotherRun reports whether id may be a record that this run did not append. It needs the whole trace.
func (c *observations) isOfAnotherRun(id spec.ID) bool {
	return !c.setup.Exclusive && c.records[id] == nil && !c.importRecords[id]
}

// getFinalState returns the state of d once all nodes have converged.
func (c *observations) getFinalState(d *decision) string {
	if c.involvesDishonest(d) {
		return d.finalState
	}
	return d.computeHonestState(func(verdict) bool { return true })
}

// isIntact reports whether record can be neither erased nor lost.
func (c *observations) isIntact(record spec.ID) bool {
	_, mayBeErased := c.erasureSent[record]
	return !mayBeErased && !c.mayBeLost(record, math.MaxInt64)
}

// checkFinalDecisions checks that each watch and each list ends with the decisions that its member keeps.
func (c *checker) checkFinalDecisions() {
	for name, watch := range c.watches {
		for _, d := range c.decisions {
			if watch.hasOnlyTrades && !d.isTrade {
				c.assert(Changes, watch.decisions[d.id] == nil, "session %s has %s, which is of another kind", name, d.id)
			} else {
				c.checkWatchedDecision(name, watch, d)
			}
		}
	}
	for name, list := range c.lists {
		for id := range list.decisions {
			c.assert(Decisions, c.decisions[id] != nil || c.isOfAnotherRun(id), "session %s lists the unknown %s", name, id)
		}
		for _, d := range c.decisions {
			record, isKept := d.getKeepingRecord(c.setup.Members[list.organization])
			_, isErased := c.erasedBy[record]
			state := c.getFinalState(d)
			isSelected := isKept && !isErased && (list.states == nil || slices.Contains(list.states, state))
			if listed, ok := list.decisions[d.id]; ok {
				hasRecord := listed.RecordID == record || d.isTrade && !c.isIntact(record)
				c.assert(Decisions, isSelected && listed.State == state && hasRecord,
					"session %s lists %s as %s in %s, expected %s in %s; erased: %t",
					name, d.id, listed.State, listed.RecordID, state, record, isErased)
			} else if isSelected {
				c.assert(Decisions, !c.isIntact(record), "session %s omits %s, which is kept in %s", name, d.id, record)
			}
		}
	}
	for _, d := range c.decisions {
		c.assert(
			Decisions,
			d.finalState == "" && d.parties == nil || d.finalState == c.getFinalState(d) && d.finalState != "",
			"the audit has the state %q for %s, expected %s",
			d.finalState,
			d.id,
			c.getFinalState(d),
		)
	}
}

func (c *checker) checkWatchedDecision(name string, watch *decisionWatch, d *decision) {
	record, isKept := d.getKeepingRecord(c.setup.Members[watch.organization])
	watched := watch.decisions[d.id]
	if _, isErased := c.erasedBy[record]; isKept && isErased && !c.mayBeLost(record, math.MaxInt64) {
		c.assert(
			Changes,
			watch.erasedRecords[record],
			"session %s omits the erasure of %s, which kept %s",
			name,
			record,
			d.id,
		)
	}
	if !isKept || !c.isIntact(record) {
		c.assert(Changes, isKept || watched == nil, "session %s has %s, which its member does not keep", name, d.id)
		return
	}
	if !c.assert(Changes, watched != nil, "session %s omits %s, which is kept in %s", name, d.id, record) {
		return
	}
	if d.parties == nil {
		return // A watch omits the verdicts of unnamed members.
	}
	// A fork can add verdicts to a decision that it has reopened as disputed, which the watch omitted while it was closed.
	isComplete := isClosed(watched.state) || c.involvesDishonest(d) || len(watched.answers) == len(d.verdicts)
	c.assert(Changes, watched.state == c.getFinalState(d) && isComplete,
		"session %s leaves %s as %s after %d verdicts, expected %s after %d",
		name, d.id, watched.state, len(watched.answers), c.getFinalState(d), len(d.verdicts))
}
