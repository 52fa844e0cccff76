package decisions

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// ErrAwaitsApprovals is the cause of a refused commit whose rule can still be met.
var ErrAwaitsApprovals = errors.New("decision is pending")

// VerdictRequest is the input of RecordVerdict.
type VerdictRequest struct {
	// Disclosure is verified and opens the proposal's terms.
	Disclosure *block.Disclosure
	Verdict    block.Verdict
	// Record has no idempotency key. With Rule, it is the new proposal of a supersession. A nil Rule keeps the current one.
	Record sequencer.AppendRequest
	Rule   *decision.Rule
}

// verdictCall is the state of one RecordVerdict call.
type verdictCall struct {
	*Service
	VerdictRequest
	proposal *decision.Proposal
	tag      block.Tag
}

// RecordVerdict appends the member's verdict, or returns the receipt of the same earlier request.
func (s *Service) RecordVerdict(ctx context.Context, request VerdictRequest) (sequencer.AppendResult, error) {
	proposal, err := decision.OpenProposal(request.Disclosure)
	if err != nil {
		return sequencer.AppendResult{}, err
	}
	tag := block.VerdictTag(proposal.TermsSalt, proposal.ID, s.self, request.Verdict)
	call := &verdictCall{s, request, proposal, tag}
	if request.Verdict == block.VerdictSupersede {
		call.Rule = cmp.Or(request.Rule, proposal.Rule)
	}
	call.Record.Kind = cmp.Or(call.Record.Kind, request.Verdict.String())
	call.Record.Tags = []block.Tag{tag}
	if err := call.validate(); err != nil {
		return sequencer.AppendResult{}, err
	}
	var current *Decision
	if request.Verdict == block.VerdictCommit {
		current, err = s.Evaluate(ctx, proposal)
	} else {
		current, err = s.EvaluateMembers(ctx, proposal, nil)
	}
	if err != nil {
		return sequencer.AppendResult{}, err
	}
	ownIndex := slices.IndexFunc(current.Answers, func(a Answer) bool { return a.Block.Creator == s.self })
	refusal := call.checkNewVerdict(current)
	if ownIndex < 0 && refusal == nil {
		return call.appendVerdict(ctx, current)
	}
	// The state may have changed since the original of a retry, which need not be published yet.
	for _, key := range call.listKeys() {
		original, err := s.chain.readByKey(ctx, key)
		if err != nil {
			return sequencer.AppendResult{}, err
		}
		if call.isVerdict(original) {
			return call.repeat(ctx, original, key)
		}
	}
	if ownIndex < 0 {
		return sequencer.AppendResult{}, refusal
	}
	// A restore has lost the record and its key, but the peers have returned the block.
	given := current.Answers[ownIndex]
	if given.Verdict != request.Verdict {
		return sequencer.AppendResult{}, call.newFinalityError(given.Block)
	}
	return sequencer.AppendResult{}, newUncomparedError(given.Block, "lost")
}

func (c *verdictCall) validate() error {
	id := c.proposal.ID
	if !c.Verdict.IsAllowed(id, c.self) {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"this member cannot %s block %s: a proposer commits, cancels or supersedes, and the others approve or reject",
			c.Verdict, id)
	}
	if !c.proposal.MayAnswer(c.self) {
		return connect.Errorf(connect.CodeFailedPrecondition, "this member is not a party of proposal %s", id)
	}
	return nil
}

// checkNewVerdict applies the rules from which a retry is exempt.
func (c *verdictCall) checkNewVerdict(current *Decision) error {
	id, rule := c.proposal.ID, c.proposal.Rule
	if named, err := block.ParseVerdict(strings.TrimSpace(c.Record.Kind)); err == nil && named != c.Verdict {
		return connect.Errorf(connect.CodeInvalidArgument,
			"record.kind is %q, which would mislabel the verdict %s", c.Record.Kind, c.Verdict)
	}
	if closing := current.Closing; closing != nil {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"proposal %s is closed: block %s has the verdict %s", id, closing.Block, closing.Verdict)
	}
	if c.Verdict != block.VerdictCommit || rule == nil || current.State == decision.Approved {
		return nil
	}
	refusal := connect.Errorf(connect.CodeFailedPrecondition, "proposal %s is %s: it has %d of %d required approvals",
		id, current.State, len(listApprovals(current)), rule.RequiredApprovals)
	if current.State == decision.Pending {
		return refusal.WithCause(ErrAwaitsApprovals)
	}
	return refusal
}

func listApprovals(current *Decision) []block.ID {
	var approvals []block.ID
	for _, answer := range current.Answers {
		if answer.Verdict == block.VerdictApprove && answer.Counts() && len(approvals) < decision.MaxParties {
			approvals = append(approvals, answer.Block)
		}
	}
	return approvals
}

// listKeys returns the idempotency keys that the verdict's record can have, in the order in which they are tried.
func (c *verdictCall) listKeys() []string {
	id := c.proposal.ID
	if id.Creator == c.self {
		return []string{verdictKeyPrefix + id.String()}
	}
	return []string{keepingKeyPrefix + id.String(), verdictKeyPrefix + id.String()}
}

// isVerdict reports whether a record, which may be nil, gives any verdict on the proposal.
func (c *verdictCall) isVerdict(candidate *record) bool {
	if candidate == nil {
		return false
	}
	_, isFound := c.proposal.FindVerdict(&block.Header{Creator: c.self, Tags: candidate.Tags})
	return isFound
}

func (c *verdictCall) appendVerdict(ctx context.Context, current *Decision) (sequencer.AppendResult, error) {
	envelope := decision.Envelope{Rule: c.Rule, Subject: &c.proposal.ID, Verdict: c.Verdict, Terms: c.Record.Terms}
	if c.Verdict == block.VerdictCommit {
		envelope.Approvals = listApprovals(current)
	}
	request := c.Record
	var result sequencer.AppendResult
	for _, key := range c.listKeys() {
		envelope.Copy = nil
		if strings.HasPrefix(key, keepingKeyPrefix) {
			envelope.Copy = c.Disclosure
		}
		request.Terms, request.IdempotencyKey = envelope.Encode(), key
		result = c.chain.append(ctx, request)
		if !errors.Is(result.Err, sequencer.ErrKeyConflict) && !errors.Is(result.Err, sequencer.ErrKeyErased) {
			break
		}
		original, err := c.chain.readByKey(ctx, key)
		if err != nil {
			return sequencer.AppendResult{}, err
		}
		if c.isVerdict(original) {
			return c.repeat(ctx, original, key)
		}
		// An import has the key, and keeps the terms already.
	}
	return result, result.Err
}

// repeat returns the receipt of original if the request differs from it only in what a node adds.
func (c *verdictCall) repeat(ctx context.Context, original *record, key string) (sequencer.AppendResult, error) {
	if !slices.Contains(original.Tags, c.tag) {
		return sequencer.AppendResult{}, c.newFinalityError(original.ID)
	}
	if original.envelope == nil {
		return sequencer.AppendResult{}, newUncomparedError(original.ID, "erased")
	}
	request := c.Record
	request.IdempotencyKey = key
	if decision.HasEnvelope(original.Record.Terms.Content) || c.Rule != nil {
		envelope := *original.envelope
		envelope.Rule, envelope.Terms = c.Rule, request.Terms
		request.Terms = envelope.Encode()
	} else {
		// A verdict from before envelopes references its proposal. The sequencer ignores a repeated reference.
		request.References = append(slices.Clip(request.References), c.proposal.ID)
	}
	result := c.chain.append(ctx, request)
	if errors.Is(result.Err, sequencer.ErrKeyConflict) {
		return result, c.newFinalityError(original.ID)
	}
	return result, result.Err
}

func (c *verdictCall) newFinalityError(given block.ID) error {
	return connect.Errorf(connect.CodeAlreadyExists,
		"this member's verdict on %s is final: block %s holds another verdict or record", c.proposal.ID, given)
}

func newUncomparedError(given block.ID, state string) error {
	return connect.Errorf(connect.CodeFailedPrecondition,
		"block %s already holds this verdict, and its record is %s; this request's record is neither compared nor stored",
		given, state)
}
