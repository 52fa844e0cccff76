package apiserver

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// termsReader adds the terms to the changes of one response, if the watch includes them.
type termsReader struct {
	*decisionService
	changes *decisions.Stream
	// records are those whose terms the response has.
	records []block.ID
	err     error
}

// getMinPageBytes covers the largest terms, since a page always has its first change.
func (r *termsReader) getMinPageBytes() int {
	if r.changes.IncludesTerms {
		return admission.MaxPageBytes
	}
	return 0
}

// addTerms reports false after a failure, which finishPage returns.
func (r *termsReader) addTerms(ctx context.Context, change *decisions.Change, described *lacev1.DecisionChange) bool {
	if !r.changes.IncludesTerms || change.Decision.Proposal == nil {
		return true
	}
	var proposal *decision.Proposal
	var state sequencer.ContentState
	proposal, state, r.err = r.changes.ReadTerms(ctx, change)
	if described.TermsState = contentStates[state]; proposal != nil {
		described.Terms, described.Trade = proposal.Terms, r.describeTrade(proposal)
	}
	return r.err == nil
}

func (r *termsReader) recordDelivery(change *decisions.Change, described *lacev1.DecisionChange) {
	if described.GetTermsState() == lacev1.ContentState_CONTENT_STATE_AVAILABLE {
		r.records = append(r.records, change.Decision.Record)
	}
}

// finishPage logs the access. The response must not be sent if it fails.
func (r *termsReader) finishPage(ctx context.Context) error {
	if r.err != nil || len(r.records) == 0 {
		return r.err
	}
	return r.logAccess(ctx, "read", "terms of a proposal", slices.Compact(r.records)...)
}
