package decisions

import (
	"bytes"
	"context"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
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

// FindRecord returns the own block that keeps the terms of proposal, or a zero ID.
func (s *Service) FindRecord(ctx context.Context, proposal *decision.Proposal) (block.ID, error) {
	if id := proposal.ID; id.Creator == s.self {
		page, err := s.chain.readPage(ctx, sequencer.RecordFilter{FirstSequence: id.Sequence, LastSequence: id.Sequence})
		if err != nil {
			return block.ID{}, err
		}
		if len(page.Records) > 0 && page.Records[0].ID == id && page.Records[0].State == sequencer.ContentAvailable {
			return id, nil
		}
	}
	return s.findCopy(ctx, proposal)
}

// findCopy returns the own block that keeps a copy of a proposal, or a zero ID. It needs no stored states.
func (s *Service) findCopy(ctx context.Context, proposal *decision.Proposal) (block.ID, error) {
	for _, prefix := range []string{keepingKeyPrefix, verdictKeyPrefix} {
		key, err := s.selectKey(ctx, prefix, proposal)
		if err != nil {
			return block.ID{}, err
		}
		candidate, err := s.chain.readByKey(ctx, key)
		if candidate == nil {
			return block.ID{}, err
		}
		if kept := candidate.envelope; kept != nil && kept.Copy != nil && kept.Copy.Block == proposal.ID {
			return candidate.ID, nil
		}
	}
	return block.ID{}, nil
}

// FindKept returns the disclosure of a proposal and the own block that keeps a copy of it. The
// disclosure is nil if the member has never kept it, or has erased it.
func (s *Service) FindKept(ctx context.Context, id block.ID) (*block.Disclosure, block.ID, error) {
	// The own chain confirms what is found, so only an absence needs current states.
	if disclosure, record, err := s.ReadKept(ctx, id); disclosure != nil {
		return disclosure, record, err
	}
	if err := s.CatchUp(ctx); err != nil {
		return nil, block.ID{}, err
	}
	return s.ReadKept(ctx, id)
}

// CatchUp waits until the stored states reflect every acknowledged append and erasure.
func (s *Service) CatchUp(ctx context.Context) error {
	_, err := s.tracker.catchUp(ctx)
	return err
}

// ReadKept is FindKept without its wait. Its absences and errors hold only after CatchUp.
func (s *Service) ReadKept(ctx context.Context, id block.ID) (*block.Disclosure, block.ID, error) {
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
		if kept, err = s.chain.readRecord(ctx, sequences[i]); kept == nil {
			continue
		}
		if disclosure := kept.getKeptDisclosure(); disclosure != nil && disclosure.Block == id {
			disclosure.Terms.Content = bytes.Clone(disclosure.Terms.Content) // releases the record's payload
			return disclosure, kept.ID, nil
		}
	}
	return nil, block.ID{}, err
}
