package decisionbench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

// party is one organization's application.
type party struct {
	name string
	api  *client.Client

	mutex       sync.Mutex
	histories   map[string]*history
	changeCount int
}

// history is what the stream has reported of one decision.
type history struct {
	states   []lacev1.DecisionState
	verdicts map[string]lacev1.Verdict
	// changed is closed by the next change.
	changed chan struct{}
}

func (h *history) getState() lacev1.DecisionState {
	if len(h.states) == 0 {
		return lacev1.DecisionState_DECISION_STATE_UNSPECIFIED
	}
	return h.states[len(h.states)-1]
}

// getHistory needs the mutex.
func (p *party) getHistory(id string) *history {
	if p.histories[id] == nil {
		p.histories[id] = &history{verdicts: map[string]lacev1.Verdict{}, changed: make(chan struct{})}
	}
	return p.histories[id]
}

func (p *party) followDecisions(ctx context.Context) error {
	for response, err := range p.api.FollowDecisions(ctx, nil) {
		for i := 0; i < len(response.GetChanges()) && err == nil; i++ {
			err = p.addChange(response.GetChanges()[i])
		}
		// The end of ctx also ends the step that waits, whose error says more.
		if err != nil && (response != nil || ctx.Err() == nil) {
			return fmt.Errorf("stream of %s: %w", p.name, err)
		}
	}
	return nil
}

// addChange fails on a change that is repeated, or follows one that is missing.
func (p *party) addChange(change *lacev1.DecisionChange) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := p.getHistory(change.GetDecision().GetId())
	member := change.GetVerdict().GetMemberName()
	_, isRepeated := known.verdicts[member]
	isFirst := len(known.states) == 0
	if isRepeated || change.GetPreviousState() != known.getState() || isFirst != (change.GetVerdict() == nil) {
		return fmt.Errorf("change {%v} follows the states %v and the verdicts %v", change, known.states, known.verdicts)
	}
	if !isFirst {
		known.verdicts[member] = change.GetVerdict().GetVerdict()
	}
	known.states = append(known.states, change.GetDecision().GetState())
	p.changeCount++
	close(known.changed)
	known.changed = make(chan struct{})
	return nil
}

func (p *party) waitForState(ctx context.Context, id string, expected lacev1.DecisionState) error {
	for {
		p.mutex.Lock()
		known := p.getHistory(id)
		state, changed := known.getState(), known.changed
		p.mutex.Unlock()
		if state == expected {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("stream of %s stays at %v, expected %v: %w", p.name, state, expected, ctx.Err())
		}
	}
}

// checkDecisions compares the stream's states, and then the list of each node, with the plans.
func (p *party) checkDecisions(ctx context.Context, expected map[string]*plan) error {
	if err := p.checkHistories(expected); err != nil {
		return err
	}
	for index := range p.api.NodeCount() {
		// A node may lag the one that has served the stream, but only for a while.
		for {
			err := p.checkList(ctx, p.api.Node(index), expected)
			if err == nil {
				break
			}
			if sleep(ctx, 200*time.Millisecond) != nil {
				return fmt.Errorf("node %d: %w", index, err)
			}
		}
	}
	return nil
}

func (p *party) checkHistories(expected map[string]*plan) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.histories) != len(expected) {
		return fmt.Errorf("stream has %d decisions, expected %d", len(p.histories), len(expected))
	}
	for id, known := range p.histories {
		// The states come in this order. A closing block that overtakes an answer skips the second.
		allowed := slices.Compact([]lacev1.DecisionState{pending, expected[id].answeredState, expected[id].lastState})
		states := slices.Compact(slices.Clone(known.states))
		if !slices.Equal(states, allowed) && !slices.Equal(states, []lacev1.DecisionState{pending, expected[id].lastState}) {
			return fmt.Errorf("stream has the states %v for %s, expected %v", states, id, allowed)
		}
	}
	return nil
}

func (p *party) checkList(ctx context.Context, node lacev1.LaceServiceClient, expected map[string]*plan) error {
	isListed := map[string]bool{}
	request := new(lacev1.ListDecisionsRequest)
	for hasMore := true; hasMore; {
		page, err := node.ListDecisions(ctx, request)
		if err != nil {
			return err
		}
		for _, listed := range page.GetDecisions() {
			planned := expected[listed.GetId()]
			if planned == nil || isListed[listed.GetId()] || !planned.matches(listed) {
				return fmt.Errorf("list has {%v}, expected it once with the plan %+v", listed, planned)
			}
			isListed[listed.GetId()] = true
		}
		request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
	}
	if len(isListed) != len(expected) {
		return fmt.Errorf("list has %d decisions, expected %d", len(isListed), len(expected))
	}
	return nil
}

func (p *plan) matches(listed *lacev1.Decision) bool {
	var verdicts [organizationCount]lacev1.Verdict
	for i, verdict := range listed.GetVerdicts()[:min(len(listed.GetVerdicts()), organizationCount)] {
		verdicts[i] = verdict.GetVerdict()
	}
	planned := p.verdicts
	slices.Sort(verdicts[:])
	slices.Sort(planned[:])
	return listed.GetState() == p.lastState && verdicts == planned && len(listed.GetVerdicts()) <= organizationCount
}
