package trial

import (
	"context"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// DecisionTerms are the terms of every proposal.
const DecisionTerms = `{"amount":"1250000.00","currency":"EUR","value_date":"2027-01-11"}`

// Proposal is what a proposer hands to its party.
type Proposal struct {
	ID         block.ID
	Disclosure []byte
}

// Participant is a running or a simulated organization's side of decisions. Its methods are safe for concurrent use, and
// fail only if ctx ends.
type Participant interface {
	// Propose appends a proposal that needs the approval of party.
	Propose(ctx context.Context, scheduled time.Duration, party int, payload workload.Payload) (Proposal, error)
	// Answer appends a verdict, which has to wait until the organization holds the block after.
	Answer(
		ctx context.Context, proposal Proposal, verdict block.Verdict, after block.ID, payload workload.Payload,
	) (block.ID, error)
}
