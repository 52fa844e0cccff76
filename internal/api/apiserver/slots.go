package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"
)

const (
	// The size of a response is known only once it is built, so few large ones are built at a time.
	slotCount = 4
	// contentSlotCount keeps reads of large records from occupying the sequencer for seconds.
	contentSlotCount = 32
	maxSlotWait      = 10 * time.Second
)

// runInSlot calls run while it holds one of slots. run must not wait for a client or a budget.
// onWait, unless it is nil, runs before a wait for the slot.
func runInSlot(ctx context.Context, slots *semaphore.Weighted, onWait func(), run func() error) error {
	if !slots.TryAcquire(1) {
		if onWait != nil {
			onWait()
		}
		waitContext, cancel := context.WithTimeout(ctx, maxSlotWait)
		defer cancel()
		if slots.Acquire(waitContext, 1) != nil {
			return connect.Errorf(connect.CodeUnavailable, "node has been building other responses for %v", maxSlotWait)
		}
	}
	defer slots.Release(1)
	return run()
}

// buildReserved calls build in one of slots, and makes the call hold the size of its result in the
// response budget. If that must wait, it drops the result and the slot meanwhile, and builds again.
// onWait, unless it is nil, runs before either wait.
func buildReserved[T any](
	ctx context.Context,
	slots *semaphore.Weighted,
	onWait func(),
	build func() (result T, size int64, err error),
) (T, error) {
	responses := &getCallMemory(ctx).responses
	for {
		var reserved T
		var refusedBytes int64
		err := runInSlot(ctx, slots, onWait, func() error {
			result, size, err := build()
			if err != nil {
				return err
			}
			if missing := responses.getMissingBytes(size); missing > 0 {
				if _, refusal := responses.tryReserve(missing); refusal != nil {
					refusedBytes = size
				}
			}
			if refusedBytes == 0 {
				reserved = result
			}
			return nil
		})
		if refusedBytes == 0 {
			return reserved, err
		}
		if responses.releaseAll(); onWait != nil {
			onWait()
		}
		// The next result can be larger. The margin bounds the repetitions.
		if _, err := responses.reserve(ctx, refusedBytes+refusedBytes/4); err != nil {
			return reserved, err
		}
	}
}

// buildResponse is buildReserved for the response of a unary call.
func buildResponse[T any](ctx context.Context, slots *semaphore.Weighted, build func() (T, error)) (T, error) {
	return buildReserved(ctx, slots, nil, func() (T, int64, error) {
		response, err := build()
		return response, measureMessage(response), err
	})
}

// sampleBlocks is about the most blocks that a small response holds.
const sampleBlocks = 256

// pageSize is how many blocks a call asks for, and how many it reads.
type pageSize struct{ requested, limit int }

// selectPageSize reads only a sample if buildReserved would drop a large page. Otherwise the calls
// that wait for the response budget would occupy the CPU with pages that nobody receives.
func selectPageSize(ctx context.Context, requested int) pageSize {
	if responses := &getCallMemory(
		ctx,
	).responses; responses.getHeldBytes() == 0 &&
		responses.budget.large.hasWaitingCalls() {
		return pageSize{requested, min(requested, sampleBlocks)}
	}
	return pageSize{requested, requested}
}

// estimateBytes returns the size of a response of blockCount blocks or, if that is a full sample, of the requested page.
func (p pageSize) estimateBytes(response any, blockCount int) int64 {
	size := measureMessage(response)
	if blockCount == p.limit {
		return size * int64(p.requested) / int64(p.limit)
	}
	return size
}
