package decisions

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// importHint is part of the errors of verdicts that leave the member without a record of the decision.
const importHint = "import its disclosure to list and watch the decision"

// VerdictRequest is the input of RecordVerdict.
type VerdictRequest struct {
	// Disclosure is verified and opens the proposal's terms.
	Disclosure *block.Disclosure
	// IsFromOwnRecord is set if the node has read Disclosure from an own record. The verdict then stores no
	// copy, which would outlive a concurrent erasure of that record.
	IsFromOwnRecord bool
	Verdict         block.Verdict
	// Record has no idempotency key. In a supersession it is the new proposal.
	Record sequencer.AppendRequest
	// InheritedKind, unless it is empty, is the kind of a Record that names none.
	InheritedKind string
	// Rule is that of the new proposal. If it is nil, the current one stays.
	Rule       *decision.Rule
	PartyNames PartyNames
}

// verdictCall is the state of one RecordVerdict call.
type verdictCall struct {
	*Service
	VerdictRequest
	proposal *decision.Proposal
	tag      block.Tag
	current  *Decision
	keys     []string
	// hasErasedImport is set if the record with the keeping key is no verdict, and no longer has the terms.
	hasErasedImport bool
}

// RecordVerdict appends the member's verdict, or returns the receipt of the same earlier request.
func (s *Service) RecordVerdict(ctx context.Context, request VerdictRequest) (sequencer.AppendResult, error) {
	proposal, err := decision.OpenProposal(request.Disclosure)
	if err != nil {
		return sequencer.AppendResult{}, err
	}
	tag := block.VerdictTag(proposal.TermsSalt, proposal.ID, s.self, request.Verdict)
	call := &verdictCall{Service: s, VerdictRequest: request, proposal: proposal, tag: tag}
	if request.Verdict == block.VerdictSupersede {
		call.Rule = cmp.Or(request.Rule, proposal.Rule)
	}
	call.Record.Tags = []block.Tag{tag}
	if err := call.validate(); err != nil {
		return sequencer.AppendResult{}, err
	}
	if err := call.selectKeys(ctx); err != nil {
		return sequencer.AppendResult{}, err
	}
	var current *Decision
	if request.Verdict == block.VerdictCommit || request.Verdict == block.VerdictCancel {
		current, err = s.Evaluate(ctx, proposal)
	} else {
		current, err = s.EvaluateMembers(ctx, proposal, nil)
	}
	if err != nil {
		return sequencer.AppendResult{}, err
	}
	call.current = current
	ownIndex := slices.IndexFunc(current.Answers, func(a Answer) bool { return a.Block.Creator == s.self })
	refusal := call.checkNewVerdict(ctx, current)
	if ownIndex < 0 && refusal == nil {
		return call.appendVerdict(ctx)
	}
	// The state may have changed since the original of a retry, which need not be published yet.
	switch original, key, err := call.findOriginal(ctx); {
	case err != nil:
		return sequencer.AppendResult{}, err
	case original != nil:
		return call.repeat(ctx, original, key)
	case ownIndex < 0:
		return sequencer.AppendResult{}, refusal
	}
	// A restore has lost the record and its key, but the peers have returned the block.
	given := current.Answers[ownIndex]
	if given.Verdict != request.Verdict {
		return sequencer.AppendResult{}, call.newFinalityError(given.Block)
	}
	return sequencer.AppendResult{}, newUncomparedError(given.Block, "lost ("+importHint+")")
}

// findOriginal returns the record of the member's verdict and its idempotency key, or nil.
func (c *verdictCall) findOriginal(ctx context.Context) (*record, string, error) {
	for _, key := range c.keys {
		original, err := c.chain.readByKey(ctx, key)
		if err != nil || c.isVerdict(original) {
			return original, key, err
		}
		c.hasErasedImport = c.hasErasedImport || original != nil && original.envelope == nil
	}
	return nil, "", nil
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
	return c.checkNotariesSupported(c.proposal.Rule)
}

// checkNewVerdict applies the rules from which a retry is exempt.
func (c *verdictCall) checkNewVerdict(ctx context.Context, current *Decision) error {
	if c.PartyNames.Ambiguity != nil {
		return c.PartyNames.Ambiguity
	}
	id, rule := c.proposal.ID, c.proposal.Rule
	if named, err := block.ParseVerdict(strings.TrimSpace(c.Record.Kind)); err == nil && named != c.Verdict {
		return connect.Errorf(connect.CodeInvalidArgument,
			"record.kind is %q, which would mislabel the verdict %s", c.Record.Kind, c.Verdict)
	}
	if closing := current.Closing; closing != nil {
		message := fmt.Sprintf("proposal %s is closed: block %s has the verdict %s", id, closing.Block, closing.Verdict)
		if id.Creator != c.self {
			message += "; " + importHint
		}
		return connect.NewError(connect.CodeFailedPrecondition, message)
	}
	switch {
	case c.Verdict == block.VerdictSupersede:
		return c.checkProposable(ctx, c.Rule)
	case c.Verdict != block.VerdictCancel && current.IsFinal():
		return connect.Errorf(connect.CodeFailedPrecondition, "proposal %s is %s", id, current.State)
	case c.Verdict == block.VerdictApprove:
		return c.CheckNotariesActive(ctx, rule)
	}
	if c.Verdict != block.VerdictCommit || rule == nil || current.State == decision.Approved {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "proposal %s is %s: it has %d of %d required approvals",
		id, current.State, len(listApprovals(current)), rule.RequiredApprovals)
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

// listPlaceholders returns IDs of no blocks, with the size of the approvals that a commit would name. A record's size
// outlives its erasure, and would otherwise tell a cancellation from a commit.
func (c *verdictCall) listPlaceholders() []block.ID {
	named := listApprovals(c.current)
	if rule := c.proposal.Rule; rule != nil {
		for _, party := range rule.Parties {
			if len(named) < rule.RequiredApprovals &&
				!slices.ContainsFunc(named, func(id block.ID) bool { return id.Creator == party }) {
				named = append(named, block.ID{Sequence: c.view.Head(party).Sequence + 1})
			}
		}
	}
	const varintBits = 7
	for i, id := range named {
		// This is the least sequence whose encoding has as many bytes.
		named[i] = block.ID{Sequence: 1 << ((bits.Len64(id.Sequence) - 1) / varintBits * varintBits)}
	}
	return named
}

// selectKeys sets the idempotency keys that the verdict's record can have, in the order in which they are tried.
func (c *verdictCall) selectKeys(ctx context.Context) (err error) {
	c.keys = []string{keepingKeyPrefix, verdictKeyPrefix}
	if c.proposal.ID.Creator == c.self {
		c.keys = c.keys[1:]
	}
	for i := 0; i < len(c.keys) && err == nil; i++ {
		c.keys[i], err = c.selectKey(ctx, c.keys[i], c.proposal)
	}
	return err
}

// isVerdict reports whether a record, which may be nil, gives any verdict on the proposal.
func (c *verdictCall) isVerdict(candidate *record) bool {
	if candidate == nil {
		return false
	}
	_, isFound := c.proposal.FindVerdict(&block.Header{Creator: c.self, Tags: candidate.Tags})
	return isFound
}

// newEnvelope returns the envelope of the verdict's record under an idempotency key.
func (c *verdictCall) newEnvelope(key string) *decision.Envelope {
	envelope := &decision.Envelope{Rule: c.Rule, Subject: &c.proposal.ID, Verdict: c.Verdict, Terms: c.Record.Terms}
	if c.Verdict == block.VerdictCommit {
		envelope.Approvals = listApprovals(c.current)
	}
	if c.Verdict == block.VerdictCancel {
		envelope.Approvals = c.listPlaceholders()
	}
	if strings.HasPrefix(key, keepingKeyPrefix) || c.hasErasedImport && !c.IsFromOwnRecord {
		envelope.Copy = c.Disclosure
	}
	return envelope
}

func (c *verdictCall) getKind() string {
	return cmp.Or(c.Record.Kind, c.InheritedKind, selectKind(c.proposal))
}

// submit appends the record with envelope. Without one it has the form of the first release, whose
// verdicts reference their proposal.
func (c *verdictCall) submit(ctx context.Context, key string, envelope *decision.Envelope) sequencer.AppendResult {
	request := c.Record
	request.IdempotencyKey, request.Kind = key, c.getKind()
	if envelope != nil {
		request.Terms = envelope.Encode()
	} else {
		request.References = append(slices.Clip(request.References), c.proposal.ID)
	}
	return c.chain.append(ctx, request)
}

func (c *verdictCall) appendVerdict(ctx context.Context) (result sequencer.AppendResult, _ error) {
	if err := c.addTradeMark(ctx); err != nil {
		return result, err
	}
	for _, key := range c.keys {
		result = c.submit(ctx, key, c.newEnvelope(key))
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
		if err := checkTradeKey(key, original, c.proposal); err != nil {
			return sequencer.AppendResult{}, err
		}
		// An import has the key. It keeps the terms already, unless it is erased.
		c.hasErasedImport = original != nil && original.envelope == nil
	}
	return result, result.Err
}

// repeat returns the receipt of original if the request differs from it only in what a node adds. Since
// original has key, the sequencer compares each submission with it and stores nothing.
func (c *verdictCall) repeat(ctx context.Context, original *record, key string) (sequencer.AppendResult, error) {
	// The original need not have inherited its kind, and earlier releases used the verdict's name as the default.
	if kind := original.Metadata.Kind; c.Record.Kind == "" &&
		(kind == c.Verdict.String() || kind == selectKind(c.proposal)) {
		c.Record.Kind = kind
	}
	if slices.Contains(original.Tags, c.tag) {
		c.Record.Tags = original.Tags
	}
	envelope := c.newEnvelope(key)
	envelope.Rule = c.PartyNames.adoptParties(c.Rule, original)
	if original.envelope != nil {
		envelope.Approvals, envelope.Copy = original.envelope.Approvals, original.envelope.Copy
	}
	result := c.submit(ctx, key, envelope)
	if errors.Is(result.Err, sequencer.ErrKeyConflict) && c.hasErasedImport && original.envelope == nil {
		// The erased original has no copy if it preceded the import's erasure.
		envelope.Copy = nil
		result = c.submit(ctx, key, envelope)
	}
	if errors.Is(result.Err, sequencer.ErrKeyConflict) && slices.Contains(original.References, c.proposal.ID) {
		result = c.submit(ctx, key, nil)
	}
	isConflict := errors.Is(result.Err, sequencer.ErrKeyConflict)
	switch {
	case errors.Is(result.Err, sequencer.ErrKeyErased), isConflict && c.mayRepeatErasedClosing(original):
		return result, newUncomparedError(original.ID, "erased")
	case isConflict:
		return result, c.newFinalityError(original.ID)
	}
	return result, result.Err
}

// mayRepeatErasedClosing leaves the sizes out, since they depend on which approvals the node held at the time.
func (c *verdictCall) mayRepeatErasedClosing(original *record) bool {
	hasApprovals := slices.ContainsFunc(
		c.current.Answers,
		func(a Answer) bool { return a.Verdict == block.VerdictApprove },
	)
	isPadded := c.Verdict == block.VerdictCancel && (hasApprovals || c.proposal.Rule != nil)
	return (c.Verdict == block.VerdictCommit && hasApprovals || isPadded) && original.envelope == nil &&
		slices.Contains(original.Tags, c.tag) && original.Metadata.Kind == c.getKind() &&
		original.Metadata.EffectiveAt.UnixMicro() == c.Record.EffectiveAt.UnixMicro()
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
