package history

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// generator produces the segments of a history in order.
type generator struct {
	*History
	// segmentHeads[i] holds the heads before segment i.
	segmentHeads [][]block.ID
	blockCount   uint64
}

func (h *History) newGenerator() *generator {
	genesis := make([]block.ID, len(h.options.Organizations))
	for i := range genesis {
		genesis[i] = block.ID{Creator: h.options.Organizations[i].Credential.Member, Hash: h.options.Roster.NetworkID()}
	}
	return &generator{History: h, segmentHeads: [][]block.ID{genesis}}
}

// generateSegment appends the next segment to each store and seals it. The stages
// run concurrently on consecutive batches; commitments and signatures, which are
// most of the work, use all cores.
func (g *generator) generateSegment(ctx context.Context, stores []*blockstore.Store) error {
	index := len(g.segmentHeads) - 1
	pending, links := g.newSchedule(index), g.newLinker(index, g.segmentHeads)
	remainingCount := g.options.Segments[index].BlockCount
	stages := []func([]publication) error{
		func(batch []publication) error { return runInParallel(batch, g.computeCommitments) },
		links.linkBatch,
		func(batch []publication) error {
			if len(stores) == 0 {
				return nil // later segments need only the hashes
			}
			return runInParallel(batch, g.signRange)
		},
		func(batch []publication) error {
			remainingCount -= countBlocks(batch)
			return g.appendBatch(stores, batch, index, remainingCount == 0)
		},
		func(batch []publication) error { return g.syncBatch(stores, batch) },
	}

	group, ctx := errgroup.WithContext(ctx)
	input := make(chan []publication, 1)
	output := input
	for i, stage := range stages {
		output = startStage(ctx, group, output, stage, i == len(stages)-1)
	}
	group.Go(func() error {
		defer close(input)
		for pending.Len() > 0 {
			if err := sendBatch(ctx, input, pending.takeBatch()); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	g.segmentHeads = append(g.segmentHeads, links.heads)
	return nil
}

// startStage applies process to each batch of input and, unless the stage is the
// last, forwards the batch to the returned channel.
func startStage(ctx context.Context, group *errgroup.Group, input <-chan []publication,
	process func([]publication) error, isLast bool,
) chan []publication {
	output := make(chan []publication, 1)
	group.Go(func() error {
		defer close(output)
		for batch := range input {
			err := process(batch)
			if err == nil && !isLast {
				err = sendBatch(ctx, output, batch)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return output
}

func sendBatch(ctx context.Context, output chan<- []publication, batch []publication) error {
	select {
	case output <- batch:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (g *generator) computeCommitments(p *publication) error {
	if organization := &g.options.Organizations[p.creator]; organization.HasContent {
		p.commitments = make([]block.Hash, p.count)
		for i := range p.commitments {
			record, _ := g.GetRecord(p.creator, p.first+uint64(i))
			p.commitments[i] = record.Commitment(organization.Credential.Member)
		}
	}
	return nil
}

func (g *generator) signRange(p *publication) (err error) {
	p.hashed.Signature, err = block.SignBlock(
		g.options.Organizations[p.creator].Signer,
		g.options.Roster.NetworkID(),
		p.hashed.LastID(),
	)
	return err
}

func (g *generator) appendBatch(stores []*blockstore.Store, batch []publication, segmentIndex int, isLast bool) error {
	group := make([]*block.HashedRange, 1)
	for _, store := range stores {
		for i := range batch {
			appendGroup := store.Append
			if isLast && i == len(batch)-1 {
				appendGroup = store.AppendAndSeal
			}
			group[0] = batch[i].hashed
			if err := appendGroup(group, g.starts[segmentIndex].Add(batch[i].elapsed)); err != nil {
				return err
			}
		}
		if err := store.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func (g *generator) syncBatch(stores []*blockstore.Store, batch []publication) (err error) {
	for _, store := range stores {
		err = errors.Join(err, store.Sync())
	}
	g.blockCount += countBlocks(batch)
	if g.options.OnProgress != nil {
		g.options.OnProgress(g.blockCount)
	}
	return err
}

func countBlocks(batch []publication) (count uint64) {
	for i := range batch {
		count += uint64(batch[i].count)
	}
	return count
}

func runSequentially(batch []publication, process func(*publication) error) error {
	for i := range batch {
		if err := process(&batch[i]); err != nil {
			return err
		}
	}
	return nil
}

func runInParallel(batch []publication, process func(*publication) error) error {
	var group errgroup.Group
	for chunk := range slices.Chunk(batch, len(batch)/(4*runtime.GOMAXPROCS(0))+1) {
		group.Go(func() error { return runSequentially(chunk, process) })
	}
	return group.Wait()
}
