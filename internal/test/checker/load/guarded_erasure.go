package load

import (
	"context"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// eraseAnsweredRecord appends a record, has another member answer it, and tries to erase it as soon as any own node
// exposes that answer. Each step takes a random node. The erasure must fail, since the record is an open proposal.
// So must that of the answer, which has the other member's only copy.
func (a *actor) eraseAnsweredRecord(ctx context.Context) {
	memberCount := len(a.setup.Members)
	if memberCount < 2 {
		return
	}
	record := a.newPlainRecord(32)
	var receipt trace.Receipt
	if a.callWithFailover(ctx, "Append", record, &receipt) != "" {
		return
	}
	a.addSecrets(record, receipt.ID)
	defer a.addReceipt(record, &receipt) // No other client may learn of the record before.
	var disclosed trace.Disclosed
	terms := trace.Lookup{ID: receipt.ID, Parts: &trace.Parts{Terms: true}}
	if a.callWithFailover(ctx, "Disclose", terms, &disclosed) != "" {
		return
	}
	party := a.newActor((a.organization + 1 + a.random.IntN(memberCount-1)) % memberCount)
	answerID, isAnswered := party.sendAnswer(ctx, trace.Proposal{Disclosure: disclosed.Disclosure}, trace.VerdictApprove)
	party.addAnswered(trace.Proposal{Disclosure: disclosed.Disclosure})
	answer := trace.Lookup{ID: answerID, IncludeAttestation: true}
	if !isAnswered || a.callWhenExposed(ctx, "GetBlock", answer, nil) != "" {
		return
	}
	a.eraseOpenProposal(ctx, receipt.ID)
	if !a.setup.HasPreviousRelease {
		party.eraseOpenProposal(ctx, answerID)
	}
}

// eraseOpenProposal sends an erasure that must fail.
func (a *actor) eraseOpenProposal(ctx context.Context, id spec.ID) {
	event := a.newEvent("Erase")
	event.Session = trace.SessionOpenProposal
	a.Client.call(ctx, event, trace.Erasure{IDs: []spec.ID{id}}, nil)
}
