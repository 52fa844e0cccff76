package apiserver

import (
	"context"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// blockingChain implements matching.OwnChain and notary.OwnChain.
type blockingChain struct{ sequencer Sequencer }

func (c blockingChain) Status() sequencer.Status { return c.sequencer.Status() }

func (c blockingChain) ListRecords(ctx context.Context, filter sequencer.RecordFilter) (sequencer.RecordPage, error) {
	return await(ctx, func(done func(sequencer.RecordPage, error)) { c.sequencer.ListRecords(filter, done) })
}

func (c blockingChain) ListLostAround(ctx context.Context, sequence uint64) ([]block.ID, error) {
	return await(ctx, func(done func([]block.ID, error)) { c.sequencer.ListLostAround(sequence, sequence, done) })
}

func (c blockingChain) AppendAll(
	ctx context.Context,
	requests []sequencer.AppendRequest,
) ([]sequencer.AppendResult, error) {
	return await(ctx, func(done func([]sequencer.AppendResult, error)) {
		c.sequencer.Append(requests, func(results []sequencer.AppendResult) { done(results, nil) })
	})
}

func (c blockingChain) Append(ctx context.Context, request sequencer.AppendRequest) sequencer.AppendResult {
	results, err := c.AppendAll(ctx, []sequencer.AppendRequest{request})
	if err != nil {
		return sequencer.AppendResult{Err: err}
	}
	return results[0]
}

func (c blockingChain) EraseRecords(ctx context.Context, ids []block.ID) error {
	_, err := await(ctx, func(done func(int, error)) { c.sequencer.EraseRecords(ids, done) })
	return err
}
