package load

import (
	"context"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// branchRecordCount is the least number of records that the dishonest member appends on each branch.
const branchRecordCount = 50

// Equivocation is the clients' part of a fork by the dishonest member, which shows each organization another branch.
type Equivocation struct {
	dishonest *actor
	honest    []*actor
	// requests holds, by organization, a proposal that needs the dishonest member's approval.
	requests []decision
	// offer is the dishonest member's proposal, which the first organization has approved.
	offer decision
}

// PrepareEquivocation makes the proposals that the dishonest member will answer, and has every organization keep them.
func (w *Workload) PrepareEquivocation(ctx context.Context) *Equivocation {
	e := &Equivocation{dishonest: w.newActor(len(w.setup.Members))}
	for organization := range w.setup.Members {
		a := w.newActor(organization)
		request, _ := a.proposeDecision(ctx, trace.Rule{Parties: []spec.Member{*w.setup.Dishonest}, RequiredApprovals: 1})
		e.honest, e.requests = append(e.honest, a), append(e.requests, request)
	}
	e.offer, _ = e.dishonest.proposeDecision(ctx, trace.Rule{Parties: w.setup.Members[:1], RequiredApprovals: 1})
	e.honest[0].sendVerdict(ctx, e.offer, trace.VerdictApprove, e.honest[0].newDecisionRecord())
	for organization, a := range e.honest {
		a.importDecision(ctx, e.offer)
		for proposer, request := range e.requests {
			if proposer != organization {
				a.importDecision(ctx, request)
			}
		}
	}
	return e
}

// AppendBranch runs while the dishonest member is linked to organization alone. On an even organization's branch it
// approves and commits everything, and on the others it rejects and cancels. The organization then builds on the
// branch.
func (e *Equivocation) AppendBranch(ctx context.Context, organization int) {
	client, a := e.dishonest.Client, e.honest[organization]
	for isReady := false; !isReady && Sleep(ctx, 2*retryInterval); {
		event := e.dishonest.newEvent("OverrideRecovery")
		client.call(ctx, event, map[string]string{"scope": "RECOVERY_SCOPE_PEERS"}, nil)
		status, _ := client.GetStatus(ctx, event.Node)
		isReady = status.Ready
	}
	answer, closing := trace.VerdictApprove, trace.VerdictCommit
	if organization%2 == 1 {
		answer, closing = trace.VerdictReject, trace.VerdictCancel
	}
	for _, request := range e.requests {
		e.dishonest.sendVerdict(ctx, request, answer, e.dishonest.newDecisionRecord())
	}
	e.dishonest.sendVerdict(ctx, e.offer, closing, e.dishonest.newDecisionRecord())
	var head trace.Receipt
	for range branchRecordCount * (1 + organization) {
		e.dishonest.callWithFailover(ctx, "Append", e.dishonest.newPlainRecord(32), &head)
	}
	a.callWhenExposed(ctx, "GetBlock", trace.Lookup{ID: head.ID, IncludeAttestation: true}, nil)
	record := a.newPlainRecord(32)
	record.References = []spec.ID{head.ID}
	var receipt trace.Receipt
	if a.callWithFailover(ctx, "Append", record, &receipt) == "" {
		a.addReceipt(record, &receipt)
	}
	e.commitAndRead(ctx, organization)
}

// Finish runs after the conviction. A commit that a rejection prevented must not succeed on another branch's approval.
func (e *Equivocation) Finish(ctx context.Context) {
	for organization := range e.honest {
		e.commitAndRead(ctx, organization)
	}
}

func (e *Equivocation) commitAndRead(ctx context.Context, organization int) {
	a := e.honest[organization]
	a.sendVerdict(ctx, e.requests[organization], trace.VerdictCommit, a.newDecisionRecord())
	for range 2 * trace.NodesPerOrganization {
		a.readDecision(ctx, e.offer)
		a.readDecision(ctx, e.requests[a.random.IntN(len(e.requests))])
	}
}

// WaitForEvidence polls node until it lists a proof.
func (c *Client) WaitForEvidence(ctx context.Context, node trace.Node) {
	for page := (trace.Page{}); len(page.Evidence) == 0 && Sleep(ctx, 100*time.Millisecond); {
		c.call(ctx, trace.Event{Method: "ListEvidence", Node: node}, struct{}{}, &page)
	}
}
