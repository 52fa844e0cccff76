package decisions

import (
	"bytes"
	"cmp"
	"context"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/kindset"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// keepingKeyPrefix starts the idempotency key of the record that keeps another member's proposal, so a
	// member keeps it once, whether it first imports or answers it. Any other verdict has verdictKeyPrefix,
	// and keeps the proposal only if it follows the erasure of its import. So does an import that replaces
	// such a verdict after a restore.
	keepingKeyPrefix = "decision/"
	verdictKeyPrefix = "verdict/"
)

// selectKey returns the idempotency key of a record about a proposal. The key's hash outlives an erasure, so it
// depends on the terms' salt and names no proposal afterwards. Earlier releases' records keep their keys.
func (c ownChain) selectKey(ctx context.Context, prefix string, id block.ID, termsSalt block.Salt) (string, error) {
	unsalted := prefix + id.String()
	// No release that can be a sibling appends such a key, so one barrier has covered them all.
	page, err := c.readPage(ctx, sequencer.RecordFilter{IdempotencyKey: unsalted, SkipsBarrier: c.hasEarlierKeys.Load()})
	if err == nil {
		c.hasEarlierKeys.Store(true)
	}
	if len(page.Records) > 0 {
		return unsalted, err
	}
	return addSalt(unsalted, termsSalt), err
}

func addSalt(key string, termsSalt block.Salt) string { return key + "/" + termsSalt.String() }

// KeptRecord is the own record that keeps a decision, and gives it its kind.
type KeptRecord struct {
	// ID is zero if there is no such record, or if it is erased.
	ID block.ID
	// Kind outlives the erasure. It is nil if there has been no such record.
	Kind *string
}

// FindRecord returns the own record that keeps the terms of proposal.
func (s *Service) FindRecord(ctx context.Context, proposal *decision.Proposal) (KeptRecord, error) {
	own, err := s.FindOwnRecord(ctx, proposal.ID)
	if own.ID.Sequence != 0 || err != nil {
		return own, err
	}
	kept, err := s.findCopy(ctx, proposal)
	kept.Kind = cmp.Or(kept.Kind, own.Kind)
	return kept, err
}

// FindOwnRecord returns the record of block id, if that is an own one.
func (s *Service) FindOwnRecord(ctx context.Context, id block.ID) (found KeptRecord, _ error) {
	if id.Creator != s.self {
		return found, nil
	}
	page, err := s.chain.readPage(ctx, sequencer.RecordFilter{FirstSequence: id.Sequence, LastSequence: id.Sequence})
	if len(page.Records) > 0 && page.Records[0].ID == id && page.Records[0].State.HasMetadata() {
		if found.Kind = new(page.Records[0].Metadata.Kind); page.Records[0].State == sequencer.ContentAvailable {
			found.ID = id
		}
	}
	return found, err
}

// findCopy returns the own record that keeps a copy of a proposal. It needs no stored states.
func (s *Service) findCopy(ctx context.Context, proposal *decision.Proposal) (erased KeptRecord, _ error) {
	for _, prefix := range []string{keepingKeyPrefix, verdictKeyPrefix} {
		key, err := s.selectKey(ctx, prefix, proposal)
		if err != nil {
			return KeptRecord{}, err
		}
		candidate, err := s.chain.readByKey(ctx, key)
		if candidate == nil {
			return erased, err
		}
		kept, kind := candidate.envelope, new(candidate.Metadata.Kind)
		if kept != nil && kept.Copy != nil && kept.Copy.Block == proposal.ID {
			return KeptRecord{candidate.ID, kind}, nil
		}
		if kept == nil && prefix == keepingKeyPrefix {
			erased.Kind = kind
		}
	}
	return erased, nil
}

// FindKept returns the disclosure of a proposal and the own block that keeps a copy of it. The
// disclosure is nil if the member has never kept it, has erased it, or keeps it under a kind that is not allowed.
func (s *Service) FindKept(
	ctx context.Context,
	id block.ID,
	allowed kindset.Set,
) (*block.Disclosure, KeptRecord, error) {
	// The own chain confirms what is found, so only an absence needs current states.
	if disclosure, record, err := s.ReadKept(ctx, id, allowed); disclosure != nil {
		return disclosure, record, err
	}
	if err := s.CatchUp(ctx); err != nil {
		return nil, KeptRecord{}, err
	}
	return s.ReadKept(ctx, id, allowed)
}

// CatchUp waits until the stored states reflect every acknowledged append and erasure.
func (s *Service) CatchUp(ctx context.Context) error {
	_, err := s.tracker.catchUp(ctx)
	return err
}

// ReadKept is FindKept without its wait. Its absences and errors hold only after CatchUp.
func (s *Service) ReadKept(
	ctx context.Context,
	id block.ID,
	allowed kindset.Set,
) (*block.Disclosure, KeptRecord, error) {
	generation := s.tracker.result.Load().generation
	var sequences []uint64
	err := s.database.read(generation, func(stored tables) error {
		for sequence := range scanSequences(stored.proposals, encodeIntegers(id.Creator[:], id.Sequence), 0, false) {
			sequences = append(sequences, sequence)
		}
		return nil
	})
	for i := 0; i < len(sequences) && err == nil; i++ {
		var kept *record
		if kept, err = s.chain.readRecord(ctx, sequences[i]); kept == nil || kept.IsHiddenFrom(allowed) {
			continue
		}
		if disclosure := kept.getKeptDisclosure(); disclosure != nil && disclosure.Block == id {
			disclosure.Terms.Content = bytes.Clone(disclosure.Terms.Content) // releases the record's payload
			return disclosure, KeptRecord{kept.ID, new(kept.Metadata.Kind)}, nil
		}
	}
	return nil, KeptRecord{}, err
}
