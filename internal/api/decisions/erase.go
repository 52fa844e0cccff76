package decisions

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// CheckErasable refuses the erasure of own records if one keeps an own proposal that its parties await the
// closing of, since nobody could close it afterwards. A barred member can close nothing, and may erase all.
func (s *Service) CheckErasable(ctx context.Context, ids []block.ID) error {
	if readStanding(s.replica).isBarred(s.self) {
		return nil
	}
	records, err := s.chain.listRecords(ctx, listSequences(ids))
	for i := 0; i < len(records) && err == nil; i++ {
		if len(records[i].Tags) > 0 && slices.Contains(ids, records[i].ID) {
			err = s.checkClosed(ctx, records[i].ID)
		}
	}
	return err
}

// SelectLost returns those of ids, which are own blocks, whose records are lost.
func (s *Service) SelectLost(ctx context.Context, ids []block.ID) (lost []block.ID, _ error) {
	records, err := s.chain.listRecords(ctx, listSequences(ids))
	for _, listed := range records {
		if listed.State == sequencer.ContentLost {
			lost = append(lost, listed.ID)
		}
	}
	return lost, err
}

func listSequences(ids []block.ID) []uint64 {
	sequences := make([]uint64, 0, len(ids))
	for _, id := range ids {
		sequences = append(sequences, id.Sequence)
	}
	slices.Sort(sequences)
	return sequences
}

func (s *Service) checkClosed(ctx context.Context, id block.ID) error {
	kept, err := s.chain.readRecord(ctx, id.Sequence)
	if kept == nil {
		return err
	}
	proposal := kept.getKeptProposal()
	if proposal == nil || proposal.ID.Creator != s.self {
		return nil
	}
	current, err := s.Evaluate(ctx, proposal)
	if err != nil || current.Closing != nil || proposal.Rule == nil && len(current.Answers) == 0 {
		return err
	}
	// An acknowledged closing need not be published yet.
	call := verdictCall{Service: s, proposal: proposal}
	if err := call.selectKeys(ctx); err != nil {
		return err
	}
	if closing, _, err := call.findOriginal(ctx); closing != nil || err != nil {
		return err
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"proposal %s is %s, and would stay so at the other parties; commit or cancel it before erasing block %s",
		proposal.ID, current.State, id)
}
