package decisions

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// MaxReadRecords bounds the work between two chances to stop.
const MaxReadRecords = 512

// Sequencer is what a Service needs from a *sequencer.Sequencer.
type Sequencer interface {
	Append(requests []sequencer.AppendRequest, done func([]sequencer.AppendResult))
	ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error))
	LookUpMark(name string, done func(sequencer.MarkLookup, error))
}

// record is an own block's record.
type record struct {
	sequencer.Content
	// envelope is nil unless the record is available, belongs to a decision, and decodes.
	envelope *decision.Envelope
}

func newRecord(content sequencer.Content) *record {
	result := &record{Content: content}
	if content.State == sequencer.ContentAvailable && isDecisionRecord(&content) {
		// Such a record always comes from this package, or from a release without envelopes.
		result.envelope, _ = decision.DecodeEnvelope(content.ID.Creator, content.Record.Terms.Content)
	}
	return result
}

// isDecisionRecord reports whether an available or erased record is a proposal, a verdict or an import.
func isDecisionRecord(content *sequencer.Content) bool {
	return len(content.Tags) > 0 && !inbox.IsKeyRecord(content.Tags) && !block.IsStamp(content.Tags)
}

// getKeptDisclosure opens the terms of the proposal that the record keeps. It returns nil if there is none.
func (r *record) getKeptDisclosure() *block.Disclosure {
	switch {
	case r.envelope == nil:
		return nil
	case r.envelope.Copy != nil:
		return r.envelope.Copy
	case r.envelope.Subject != nil && r.envelope.Verdict != block.VerdictSupersede:
		return nil
	case len(r.References) > 0 && !decision.HasEnvelope(r.Record.Terms.Content):
		return nil // a verdict from before envelopes
	}
	return &block.Disclosure{Block: r.ID, Digests: r.Digests, Terms: &r.Record.Terms}
}

// getKeptProposal returns nil if the record keeps no proposal.
func (r *record) getKeptProposal() *decision.Proposal {
	disclosure := r.getKeptDisclosure()
	if disclosure == nil {
		return nil
	}
	proposal, _ := decision.OpenProposal(disclosure) // checked before it was stored
	return proposal
}

// followsErasedImport reports whether the record keeps proposal in place of an import that was erased.
func (r *record) followsErasedImport(proposal *decision.Proposal) bool {
	key := verdictKeyPrefix + proposal.ID.String()
	return r.Key == ownchain.HashKey(key) || r.Key == ownchain.HashKey(addSalt(key, proposal.TermsSalt))
}

// isLostByRestore reports whether the block was adopted from the peers, without its record.
func (r *record) isLostByRestore() bool { return r.State == sequencer.ContentLost && len(r.Tags) == 0 }

// isAdoptedErasure reports whether a block with tags is an erasure that was adopted from the peers. Only the records
// that it has erased then tell which those are.
func (r *record) isAdoptedErasure() bool {
	return r.State == sequencer.ContentEmpty && len(r.ErasedSequences) == 0
}

// ownChain makes the sequencer's calls blocking. Every read reflects all acknowledged appends and erasures.
type ownChain struct {
	Sequencer
	onSubmit func(context.Context)
	// hasEarlierKeys is set once the node is known to have applied the records of earlier releases.
	hasEarlierKeys *atomic.Bool
}

func (c ownChain) append(ctx context.Context, request sequencer.AppendRequest) sequencer.AppendResult {
	outcome := make(chan sequencer.AppendResult, 1)
	c.Append([]sequencer.AppendRequest{request}, func(results []sequencer.AppendResult) { outcome <- results[0] })
	var result sequencer.AppendResult
	select {
	case result = <-outcome:
	case <-ctx.Done():
		result.Err = ctx.Err()
	}
	if c.onSubmit != nil && !errors.Is(result.Err, sequencer.ErrNotSubmitted) {
		c.onSubmit(ctx)
	}
	return result
}

func (c ownChain) readPage(ctx context.Context, filter sequencer.RecordFilter) (sequencer.RecordPage, error) {
	var page sequencer.RecordPage
	outcome := make(chan error, 1)
	c.ListRecords(filter, func(result sequencer.RecordPage, err error) {
		page = result
		outcome <- err
	})
	select {
	case err := <-outcome:
		return page, err
	case <-ctx.Done():
		return sequencer.RecordPage{}, ctx.Err()
	}
}

// readFirst returns nil if filter selects no block.
func (c ownChain) readFirst(ctx context.Context, filter sequencer.RecordFilter) (*record, error) {
	filter.IncludesContent = true
	page, err := c.readPage(ctx, filter)
	if err != nil || len(page.Records) == 0 {
		return nil, err
	}
	return newRecord(page.Records[0]), nil
}

func (c ownChain) readRecord(ctx context.Context, sequence uint64) (*record, error) {
	return c.readFirst(ctx, sequencer.RecordFilter{FirstSequence: sequence, LastSequence: sequence})
}

func (c ownChain) readByKey(ctx context.Context, key string) (*record, error) {
	return c.readFirst(ctx, sequencer.RecordFilter{IdempotencyKey: key})
}

// contains reports whether id is an own block, or has sequence 0.
func (c ownChain) contains(ctx context.Context, id block.ID) (bool, error) {
	if id.Sequence == 0 {
		return true, nil
	}
	stored, err := c.readID(ctx, id.Sequence)
	return stored == id, err
}

// readID returns the zero ID if the chain ends before sequence.
func (c ownChain) readID(ctx context.Context, sequence uint64) (block.ID, error) {
	page, err := c.readPage(ctx, sequencer.RecordFilter{FirstSequence: sequence, LastSequence: sequence})
	if err != nil || len(page.Records) == 0 {
		return block.ID{}, err
	}
	return page.Records[0].ID, nil
}

func (c ownChain) readLastSequence(ctx context.Context) (uint64, error) {
	page, err := c.readPage(ctx, sequencer.RecordFilter{FirstSequence: block.MaxSequence})
	return page.LastSequence, err
}

// visitRecords passes the records at sequences, which ascend, to visit. It holds one page of them at a time.
func (c ownChain) visitRecords(
	ctx context.Context,
	sequences []uint64,
	includesContent bool,
	visit func(*record) error,
) error {
	return c.visitSelected(ctx, selection{listed: slices.Compact(sequences)}, includesContent, visit)
}

func (c ownChain) visitSelected(
	ctx context.Context,
	selected selection,
	includesContent bool,
	visit func(*record) error,
) error {
	for !selected.isEmpty() {
		records, next, err := c.readNext(ctx, &selected, includesContent)
		for i := 0; i < len(records) && err == nil; i++ {
			err = visit(records[i])
		}
		if err != nil {
			return err
		}
		selected.removeBefore(next)
	}
	return nil
}

// visitListed passes the records of ids to visit, without their content. IsUndisclosed is current only with needsMarks.
func (c ownChain) visitListed(ctx context.Context, ids []block.ID, needsMarks bool, visit func(*record)) error {
	ids = slices.SortedFunc(slices.Values(ids), block.ID.Compare)
	selected := selection{listed: slices.Compact(listSequences(ids)), needsMarks: needsMarks}
	return c.visitSelected(ctx, selected, false, func(listed *record) error {
		if _, isListed := slices.BinarySearchFunc(ids, listed.ID, block.ID.Compare); isListed {
			visit(listed)
		}
		return nil
	})
}

// listErased returns the erased ones of the records at sequences, which ascend.
func (c ownChain) listErased(ctx context.Context, sequences []uint64) (erased []*record, _ error) {
	err := c.visitRecords(ctx, sequences, false, func(candidate *record) error {
		if candidate.State == sequencer.ContentErased {
			erased = append(erased, candidate)
		}
		return nil
	})
	return erased, err
}

// selection is a set of own sequences: those listed, in ascending order, and then those from first to last.
// A last of block.MaxSequence stands for the end of the chain.
type selection struct {
	listed      []uint64
	first, last uint64
	// needsMarks is RecordFilter.NeedsDisclosureMarks.
	needsMarks bool
}

func (s *selection) isEmpty() bool { return len(s.listed) == 0 && (s.first > s.last || s.last == 0) }

// removeBefore removes the sequences below sequence.
func (s *selection) removeBefore(sequence uint64) {
	for len(s.listed) > 0 && s.listed[0] < sequence {
		s.listed = s.listed[1:]
	}
	s.first = max(s.first, sequence)
}

// take removes and returns up to limit first sequences. It skips those of the interval that have no row.
func (s *selection) take(stored tables, limit int) []uint64 {
	sequences := slices.Clone(s.listed[:min(limit, len(s.listed))])
	s.listed = s.listed[len(sequences):]
	for sequence := range scanSequences(stored.rows, nil, s.first, false) {
		if sequence > s.last {
			break
		}
		if len(sequences) == limit {
			s.first = sequence
			return sequences
		}
		sequences = append(sequences, sequence)
	}
	s.last = 0
	return sequences
}

// readNext returns some first records of a selection that is not empty, and the sequence that follows them.
// It may omit records without a tag, and reads no payloads.
func (c ownChain) readNext(
	ctx context.Context,
	selected *selection,
	includesContent bool,
) (records []*record, next uint64, err error) {
	if len(selected.listed) == 0 {
		if err := c.listTagged(ctx, selected); err != nil || len(selected.listed) == 0 {
			return nil, selected.first, err
		}
	}
	listed := selected.listed[:min(len(selected.listed), MaxReadRecords)]
	// The sequencer can read the filter after a cancelled call has returned.
	filter := sequencer.RecordFilter{
		FirstSequence:        listed[0],
		LastSequence:         listed[len(listed)-1],
		Sequences:            slices.Clone(listed),
		Limit:                MaxReadRecords,
		IncludesContent:      includesContent,
		OmitsPayload:         true,
		NeedsDisclosureMarks: selected.needsMarks,
	}
	page, err := c.readPage(ctx, filter)
	if err != nil {
		return nil, 0, err
	}
	for _, content := range page.Records {
		records = append(records, newRecord(content))
	}
	if page.HasMore {
		return records, page.NextSequence, nil
	}
	return records, filter.LastSequence + 1, nil
}

// listTagged replaces the start of a selection's interval by its blocks that have tags. The own chain's
// indexes skip the others, so a chain with few decisions is passed quickly.
func (c ownChain) listTagged(ctx context.Context, selected *selection) error {
	filter := sequencer.RecordFilter{
		FirstSequence: selected.first, LastSequence: selected.last, IsTagged: true, Limit: MaxReadRecords,
	}
	page, err := c.readPage(ctx, filter)
	if err != nil {
		return err
	}
	selected.listed = nil
	for i := range page.Records {
		selected.listed = append(selected.listed, page.Records[i].ID.Sequence)
	}
	selected.first = page.NextSequence
	if !page.HasMore {
		selected.last = 0
	}
	return nil
}
