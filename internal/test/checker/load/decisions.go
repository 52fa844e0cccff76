package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// heartbeatSilence is slightly below the 5 s after which a watch without changes sends a heartbeat.
const heartbeatSilence = 4 * time.Second

// decision is a proposal with a rule, as its proposer hands it out.
type decision struct {
	trace.Proposal
	id      spec.ID
	parties []spec.Member
}

// newDecisionRecord returns a record with a kind of its own, because a verdict whose retry is refused can lack a
// receipt.
func (a *actor) newDecisionRecord() trace.Record {
	record := a.newPlainRecord(32)
	record.Kind += "/decision"
	return record
}

func (a *actor) addDecisionReceipt(record trace.Record, id spec.ID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.organization < len(a.setup.Members) {
		a.decisionRecords[a.organization] = append(a.decisionRecords[a.organization], id)
		a.secrets[spec.Hash(record.Terms)], a.secrets[spec.Hash(record.Payload)] = id, id
	}
}

func (a *actor) addDecision(response trace.Recorded, parties []spec.Member) decision {
	added := decision{trace.Proposal{Disclosure: response.Disclosure}, response.Receipt.ID, parties}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.decisions = append(a.decisions, added)
	return added
}

func (a *actor) proposeDecision(ctx context.Context, rule trace.Rule) (decision, bool) {
	request := trace.ProposalRequest{Record: a.newDecisionRecord(), Rule: rule}
	var response trace.Recorded
	if a.callWithFailover(ctx, "RecordProposal", request, &response) != "" || response.Receipt == nil {
		return decision{}, false
	}
	a.addDecisionReceipt(request.Record, response.Receipt.ID)
	return a.addDecision(response, rule.Parties), true
}

// callWhenExposed repeats callWithFailover until a node exposes the proposal in request.
func (a *actor) callWhenExposed(ctx context.Context, method string, request, response any) string {
	for {
		code := a.callWithFailover(ctx, method, request, response)
		if code != "not_found" || !Sleep(ctx, retryInterval) {
			return code
		}
	}
}

// sendVerdict returns a response without a receipt if the verdict is refused.
func (a *actor) sendVerdict(ctx context.Context, d decision, verdict string, record trace.Record) trace.Recorded {
	record.IdempotencyKey = ""
	request := trace.VerdictRequest{Proposal: d.Proposal, Verdict: verdict, Record: &record}
	var response trace.Recorded
	if a.callWhenExposed(ctx, "RecordVerdict", request, &response) == "" && response.Receipt != nil {
		a.addDecisionReceipt(record, response.Receipt.ID)
	}
	return response
}

// importDecision returns the own record that keeps d.
func (a *actor) importDecision(ctx context.Context, d decision) spec.ID {
	var response trace.DecisionResult
	a.callWhenExposed(ctx, "ImportDecision", d.Proposal, &response)
	return response.Decision.RecordID
}

// readDecision reads the state of d, or waits briefly for the approvals of its parties.
func (a *actor) readDecision(ctx context.Context, d decision) {
	if a.random.IntN(2) == 0 {
		a.callOnce(ctx, "GetDecision", trace.VerdictRequest{Proposal: d.Proposal}, nil)
		return
	}
	a.callOnce(ctx, "ListVerdicts", trace.VerdictRequest{Proposal: d.Proposal, Members: d.parties, Wait: "0.3s"}, nil)
}

// runDecision takes a proposal with a random rule through a random history, and then any that supersedes it.
func (a *actor) runDecision(ctx context.Context) {
	var rule trace.Rule
	for _, organization := range a.random.Perm(len(a.setup.Members)) {
		if organization != a.organization && (rule.Parties == nil || a.random.IntN(3) > 0) {
			rule.Parties = append(rule.Parties, a.setup.Members[organization])
		}
	}
	if rule.Parties == nil {
		return
	}
	rule.RequiredApprovals = 1 + a.random.IntN(len(rule.Parties))
	for d, ok := a.proposeDecision(ctx, rule); ok; {
		// The answers race with each other and with the proposer's verdict.
		var holders sync.WaitGroup
		for organization := range a.setup.Members {
			if organization != a.organization {
				holder := a.newActor(organization)
				holders.Go(func() { holder.answerDecision(ctx, d) })
			}
		}
		verdict, response := a.closeDecision(ctx, d)
		holders.Wait()
		a.readDecision(ctx, d)
		// A proposal cannot be erased while it is open.
		if a.random.IntN(3) == 0 && response.Receipt != nil {
			a.sendErasure(ctx, trace.Erasure{IDs: []spec.ID{d.id}})
		}
		ok = verdict == trace.VerdictSupersede && response.Receipt != nil
		if ok {
			d = a.addDecision(response, rule.Parties)
		}
	}
}

// answerDecision may import d, may answer it as a party, reads it, and may erase the record that keeps it.
func (a *actor) answerDecision(ctx context.Context, d decision) {
	var keepingRecord spec.ID
	if a.random.IntN(3) == 0 {
		keepingRecord = a.importDecision(ctx, d)
	}
	Sleep(ctx, time.Duration(a.random.IntN(300))*time.Millisecond)
	if slices.Contains(d.parties, a.setup.Members[a.organization]) && a.random.IntN(8) > 0 {
		verdict := trace.VerdictApprove
		if a.random.IntN(4) == 0 {
			verdict = trace.VerdictReject
		}
		response := a.sendVerdict(ctx, d, verdict, a.newDecisionRecord())
		if response.Receipt != nil && keepingRecord.Sequence == 0 {
			keepingRecord = response.Receipt.ID
		}
	}
	for range 3 {
		a.readDecision(ctx, d)
		Sleep(ctx, 2*retryInterval)
	}
	if keepingRecord.Sequence > 0 && a.random.IntN(5) == 0 {
		a.sendErasure(ctx, trace.Erasure{IDs: []spec.ID{keepingRecord}})
	}
}

// closeDecision tries to commit d whether or not its rule is met. Failing that, it may cancel or supersede it.
func (a *actor) closeDecision(ctx context.Context, d decision) (verdict string, response trace.Recorded) {
	record := a.newDecisionRecord()
	commitCount := a.random.IntN(8)
	for range commitCount {
		response = a.sendVerdict(ctx, d, trace.VerdictCommit, record)
		if response.Receipt != nil {
			return trace.VerdictCommit, response
		}
		a.readDecision(ctx, d)
		Sleep(ctx, 2*retryInterval)
	}
	verdict = []string{trace.VerdictCancel, trace.VerdictSupersede, ""}[a.random.IntN(3)]
	if verdict == "" {
		if commitCount == 0 {
			a.eraseOpenProposal(ctx, d.id)
		}
		return "", response
	}
	return verdict, a.sendVerdict(ctx, d, verdict, a.newDecisionRecord())
}

// followDecisions reads all changes that query selects with one cursor, which it moves between nodes.
// Once the network has converged, it returns at the first heartbeat.
func (a *actor) followDecisions(ctx context.Context, query trace.DecisionQuery) {
	for isDone := false; !isDone && Sleep(ctx, retryInterval/5); {
		a.mutex.Lock()
		hasConverged := a.finalHeads != nil
		a.mutex.Unlock()
		timeout := time.Duration(50+a.random.IntN(1500)) * time.Millisecond
		if hasConverged {
			timeout = 4 * heartbeatSilence
		}
		callContext, cancel := context.WithTimeout(ctx, timeout)
		event := a.newEvent("WatchDecisions")
		event.Session = a.name
		query.AcceptCursorSuffix = !a.setup.HasPreviousRelease && a.random.IntN(4) > 0
		var previousTime time.Time
		callStream(callContext, a.Client, event, query, func(page *trace.DecisionPage) bool {
			if page.CursorSuffix == "" {
				query.Cursor = page.Cursor
			}
			query.Cursor += page.CursorSuffix
			a.addTradeChanges(page.Changes)
			isDone = len(page.Changes) == 0 && !previousTime.IsZero() && time.Since(previousTime) > heartbeatSilence
			previousTime = time.Now()
			return !isDone
		})
		cancel()
	}
}
