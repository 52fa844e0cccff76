package load

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// branchRecordCount is the least number of records that the dishonest member appends on each branch.
const branchRecordCount = 50

// Offense is the clients' part of the dishonest member's faults.
type Offense struct {
	dishonest *actor
	honest    []*actor
	// requests holds, by organization, a proposal that needs the dishonest member's approval.
	requests []decision
	// offer is the dishonest member's proposal, which the first organization has approved.
	offer decision
	// blocks holds its verdicts, and a block before and after them on each branch.
	blocks []spec.ID
}

// PrepareOffense makes the proposals that the dishonest member will answer, and has every organization keep them.
func (w *Workload) PrepareOffense(ctx context.Context) *Offense {
	o := &Offense{dishonest: w.newActor(len(w.setup.Members))}
	for organization := range w.setup.Members {
		a := w.newActor(organization)
		request, _ := a.proposeDecision(ctx, trace.Rule{Parties: []spec.Member{*w.setup.Dishonest}, RequiredApprovals: 1})
		o.honest, o.requests = append(o.honest, a), append(o.requests, request)
	}
	o.offer, _ = o.dishonest.proposeDecision(ctx, trace.Rule{Parties: w.setup.Members[:1], RequiredApprovals: 1})
	o.honest[0].sendVerdict(ctx, o.offer, trace.VerdictApprove, o.honest[0].newDecisionRecord())
	for organization, a := range o.honest {
		a.importDecision(ctx, o.offer)
		for proposer, request := range o.requests {
			if proposer != organization {
				a.importDecision(ctx, request)
			}
		}
	}
	return o
}

// AppendBranch runs while the dishonest member is linked to organization alone. On an even organization's branch it
// approves and commits everything, and on the others it rejects and cancels. The organization then builds on the
// branch, and the second of every three does so only with tips. If isLarge is true, a flood ends the branch.
func (o *Offense) AppendBranch(ctx context.Context, organization int, isLarge bool) {
	client, a := o.dishonest.Client, o.honest[organization]
	for isReady := false; !isReady && Sleep(ctx, 2*retryInterval); {
		event := o.dishonest.newEvent("OverrideRecovery")
		client.call(ctx, event, map[string]string{"scope": "RECOVERY_SCOPE_PEERS"}, nil)
		status, _ := client.GetStatus(ctx, event.Node)
		isReady = status.Ready
	}
	answer, closing := trace.VerdictApprove, trace.VerdictCommit
	if organization%2 == 1 {
		answer, closing = trace.VerdictReject, trace.VerdictCancel
	}
	o.blocks = append(o.blocks, o.appendRecords(ctx, 1)...)
	sendVerdict := func(d decision, verdict string) {
		if receipt := o.dishonest.sendVerdict(ctx, d, verdict, o.dishonest.newDecisionRecord()).Receipt; receipt != nil {
			o.blocks = append(o.blocks, receipt.ID)
		}
	}
	for _, request := range o.requests {
		sendVerdict(request, answer)
	}
	sendVerdict(o.offer, closing)
	ids := o.appendRecords(ctx, branchRecordCount*(1+organization))
	if len(ids) == 0 {
		return
	}
	head := ids[len(ids)-1]
	if o.blocks = append(o.blocks, head); isLarge {
		head = o.appendUntilRefused(ctx, head)
	}
	a.callWhenExposed(ctx, "GetBlock", trace.Lookup{ID: head, IncludeAttestation: true}, nil)
	for organization%3 != 1 && !a.appendReference(ctx, head) && Sleep(ctx, time.Second) {
		continue // The latest blocks of a flood are refused for some seconds.
	}
	o.commitAndRead(ctx, organization)
}

// GetBlocks returns the candidates for a last good block.
func (o *Offense) GetBlocks() []spec.ID { return o.blocks }

// appendRecords returns the acknowledged ones of recordCount small records of the dishonest member.
func (o *Offense) appendRecords(ctx context.Context, recordCount int) (ids []spec.ID) {
	for range recordCount {
		var receipt trace.Receipt
		if o.dishonest.callWithFailover(ctx, "Append", o.dishonest.newPlainRecord(32), &receipt) == "" {
			ids = append(ids, receipt.ID)
		}
	}
	return ids
}

// appendUntilRefused appends the largest headers until the dishonest member's nodes refuse one. It returns the last.
func (o *Offense) appendUntilRefused(ctx context.Context, head spec.ID) spec.ID {
	references := o.appendRecords(ctx, referenceCount)
	for isRefused := false; !isRefused && Sleep(ctx, time.Millisecond); {
		var batch trace.Batch
		for range 50 {
			record := o.dishonest.newPlainRecord(32)
			record.References = references
			batch.Records = append(batch.Records, record)
		}
		var response trace.BatchResults
		isRefused = o.dishonest.callWithFailover(ctx, "BatchAppend", batch, &response) != ""
		for _, result := range response.Results {
			if result.Receipt != nil {
				head = result.Receipt.ID
			}
			isRefused = isRefused || result.Error != nil && result.Error.Code == "resource_exhausted"
		}
	}
	return head
}

// Flood appends up to the dishonest member's own limit, and has each organization reference the end of the flood.
// It reports whether all expose that block within exposureTime, which they cannot once it is beyond the quota.
func (o *Offense) Flood(ctx context.Context) (isExposed bool) {
	const exposureTime = 5 * time.Second
	ids := o.appendRecords(ctx, 1)
	if len(ids) == 0 {
		return false
	}
	o.blocks = append(o.blocks, ids...)
	head := o.appendUntilRefused(ctx, ids[0])
	waitContext, cancel := context.WithTimeout(ctx, exposureTime)
	defer cancel()
	for _, a := range o.honest {
		a.callWhenExposed(waitContext, "GetBlock", trace.Lookup{ID: head, IncludeAttestation: true}, nil)
	}
	isExposed = waitContext.Err() == nil
	for _, a := range o.honest {
		a.appendReference(ctx, head)
	}
	return isExposed
}

// appendReference reports whether a record that references target is acknowledged.
func (a *actor) appendReference(ctx context.Context, target spec.ID) bool {
	record := a.newPlainRecord(32)
	record.References = []spec.ID{target}
	var receipt trace.Receipt
	if a.callWithFailover(ctx, "Append", record, &receipt) != "" {
		return false
	}
	a.addReceipt(record, &receipt)
	return true
}

// Finish runs once the member is barred. No commit may then rest on a disputed approval, nor a record reference it.
func (o *Offense) Finish(ctx context.Context) {
	for organization, a := range o.honest {
		o.commitAndRead(ctx, organization)
		a.appendReference(ctx, o.offer.id)
	}
}

func (o *Offense) commitAndRead(ctx context.Context, organization int) {
	a := o.honest[organization]
	a.sendVerdict(ctx, o.requests[organization], trace.VerdictCommit, a.newDecisionRecord())
	for range 2 * trace.NodesPerOrganization {
		a.readDecision(ctx, o.offer)
		a.readDecision(ctx, o.requests[a.random.IntN(len(o.requests))])
	}
}

// WaitForEvidence polls node until it lists a proof.
func (c *Client) WaitForEvidence(ctx context.Context, node trace.Node) {
	for page := (trace.Page{}); len(page.Evidence) == 0 && Sleep(ctx, 100*time.Millisecond); {
		c.call(ctx, trace.Event{Method: "ListEvidence", Node: node}, struct{}{}, &page)
	}
}

// WaitForRevocation polls node until its roster has a revoked member.
func (c *Client) WaitForRevocation(ctx context.Context, node trace.Node) {
	isRevoked := func(member trace.RosterMember) bool { return member.RevokedAfter != spec.ID{} }
	var roster trace.Roster
	for !slices.ContainsFunc(roster.Members, isRevoked) && Sleep(ctx, 100*time.Millisecond) {
		c.call(ctx, trace.Event{Method: "GetRoster", Node: node}, struct{}{}, &roster)
	}
}
