package storebench

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/pack"
)

type catchUpResult struct {
	BlockCount      int64   `json:"blocks"`
	SignatureCount  int64   `json:"signatures"`
	SentBytes       int64   `json:"sent_bytes"`
	DiskReadBytes   int64   `json:"disk_read_bytes"`
	Seconds         float64 `json:"time_s"`
	BlocksPerSecond int64   `json:"blocks_per_s"`
	// CPUSeconds covers both sides. The others are each stage's total elapsed time.
	CPUSeconds    float64 `json:"cpu_s"`
	BuildSeconds  float64 `json:"build_s"`
	VerifySeconds float64 `json:"verify_s"`
	CloseSeconds  float64 `json:"close_s"`
	AppendSeconds float64 `json:"append_s"`
	SyncSeconds   float64 `json:"sync_s"`
}

// stageTimer sums the elapsed time of one stage's calls.
type stageTimer struct{ nanoseconds atomic.Int64 }

func (t *stageTimer) addSince(start time.Time) { t.nanoseconds.Add(int64(time.Since(start))) }

func (t *stageTimer) getSeconds() float64 {
	return roundFigure(time.Duration(t.nanoseconds.Load()).Seconds())
}

// transfer is the pipeline of a node pair: one builder, several verifiers, one
// writer and one syncer.
type transfer struct {
	sender, receiver *blockstore.Store
	options          MeasureOptions
	// verified delivers the packs in order, and bounds how many are in progress.
	verified chan chan *pack.Pack
	flushed  chan struct{}

	blockCount, signatureCount, sentBytes                       atomic.Int64
	buildTimer, verifyTimer, closeTimer, appendTimer, syncTimer stageTimer
}

func measureCatchUp(
	ctx context.Context,
	senderPath, receiverPath string,
	options MeasureOptions,
) (result catchUpResult, err error) {
	t := &transfer{
		options:  options,
		verified: make(chan chan *pack.Pack, options.VerifierCount-1),
		flushed:  make(chan struct{}, 1),
	}
	if t.sender, err = openStore(senderPath); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, t.sender.Close()) }()
	if t.receiver, err = openStore(receiverPath); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, t.receiver.Close()) }()

	start, before := time.Now(), getUsage()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return t.buildPacks(ctx, group) })
	group.Go(t.commitPacks)
	group.Go(t.syncStore)
	if err := group.Wait(); err != nil {
		return result, err
	}
	seconds, after := time.Since(start).Seconds(), getUsage()
	if t.blockCount.Load() == 0 || !slices.Equal(t.sender.Durable().Frontier(), t.receiver.Durable().Frontier()) {
		return result, errors.New("the backlog is empty, or the frontiers differ after the catch-up")
	}
	return catchUpResult{
		BlockCount:      t.blockCount.Load(),
		SignatureCount:  t.signatureCount.Load(),
		SentBytes:       t.sentBytes.Load(),
		DiskReadBytes:   after.diskReadBytes - before.diskReadBytes,
		CPUSeconds:      roundFigure((after.cpu - before.cpu).Seconds()),
		Seconds:         roundFigure(seconds),
		BlocksPerSecond: int64(float64(t.blockCount.Load()) / seconds),
		BuildSeconds:    t.buildTimer.getSeconds(),
		VerifySeconds:   t.verifyTimer.getSeconds(),
		CloseSeconds:    t.closeTimer.getSeconds(),
		AppendSeconds:   t.appendTimer.getSeconds(),
		SyncSeconds:     t.syncTimer.getSeconds(),
	}, nil
}

// Verify implements block.Verifier and counts the signatures.
func (t *transfer) Verify(checks []block.SignatureCheck) []bool {
	t.signatureCount.Add(int64(len(checks)))
	return getNetwork().Roster.Verifier().Verify(checks)
}

func (t *transfer) buildPacks(ctx context.Context, group *errgroup.Group) error {
	defer close(t.verified)
	scanner, err := t.sender.Committed().Scan(t.receiver.Committed().Frontier())
	if err != nil {
		return err
	}
	for builder := pack.NewBuilder(scanner, getNetwork().Roster.Settings()); ; {
		start := time.Now()
		data, err := builder.AppendNext(nil, t.options.PackBytes)
		t.buildTimer.addSince(start)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		t.sentBytes.Add(int64(len(data)))
		result := make(chan *pack.Pack, 1)
		select {
		case t.verified <- result:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error {
			defer t.verifyTimer.addSince(time.Now())
			verified, err := pack.Verify(data, getNetwork().Roster, t, t.receiver.Committed())
			result <- verified
			return err
		})
	}
}

func (t *transfer) commitPacks() error {
	defer close(t.flushed)
	for result := range t.verified {
		verified := <-result
		if verified == nil {
			return nil // the verifier reports its error
		}
		start := time.Now()
		group, err := verified.Close(t.receiver.Committed())
		t.closeTimer.addSince(start)
		if err != nil {
			return err
		}
		start = time.Now()
		if err := errors.Join(t.receiver.Append(group, start), t.receiver.Flush()); err != nil {
			return err
		}
		t.appendTimer.addSince(start)
		t.blockCount.Add(int64(verified.BlockCount()))
		select {
		case t.flushed <- struct{}{}:
		default:
		}
	}
	return nil
}

func (t *transfer) syncStore() error {
	for range t.flushed {
		start := time.Now()
		if err := t.receiver.Sync(); err != nil {
			return err
		}
		t.syncTimer.addSince(start)
	}
	return nil
}
