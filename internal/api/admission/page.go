package admission

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
)

// Source is where a call reads. Each has a few slots, which bound the buffers of the reads in progress.
type Source int

const (
	// Log is the block log, which is read in milliseconds.
	Log Source = iota
	// Index is an index, a search or the sequencer. These can take seconds, and then do not delay watches.
	Index
	// Record is the content of one own record.
	Record
	// RecordBatch is the content of several own records.
	RecordBatch
	sourceCount
)

// slotCounts keeps reads of large records from occupying the sequencer for seconds.
var slotCounts = [sourceCount]int64{Log: 4, Index: 4, Record: 32, RecordBatch: 4}

const (
	// MaxPageBytes is the size of a full page. As JSON it stays below the 4 MiB that clients accept by default.
	MaxPageBytes = 1 << 20
	maxSlotWait  = 10 * time.Second
)

// RunInSlot calls run while the call holds a slot of source. run must not wait for a client.
func (c *Call) RunInSlot(ctx context.Context, source Source, run func() error) error {
	slots := c.controller.slots[source]
	if !slots.TryAcquire(1) {
		waitContext, cancel := context.WithTimeout(ctx, max(maxSlotWait, c.Responses.MaxWait))
		defer cancel()
		if slots.Acquire(waitContext, 1) != nil {
			return connect.Errorf(connect.CodeUnavailable, "node has been building other responses for %v", maxSlotWait)
		}
	}
	defer slots.Release(1)
	if err := c.yield(ctx); err != nil {
		return err
	}
	return run()
}

// FillPage reserves a page, and calls fill with its capacity in a slot of source. The call then holds
// the bytes that fill used, until it ends or calls ReleaseResponses.
//
// The capacity is MaxPageBytes while that memory is free, and otherwise minBytes, for which the call waits.
// A stream owns SmallCallBytes, so with that minimum it is never refused and never delays another call.
func (c *Call) FillPage(
	ctx context.Context,
	source Source,
	minBytes int,
	fill func(capacityBytes int) (usedBytes int, err error),
) error {
	minBytes = min(max(minBytes, SmallCallBytes), MaxPageBytes)
	minimum, err := c.Responses.Reserve(ctx, int64(minBytes))
	if err != nil {
		return err
	}
	return c.RunInSlot(ctx, source, func() error {
		extension, _ := c.pages.reserveIfFree(int64(MaxPageBytes - minBytes))
		usedBytes, err := fill(minBytes + int(extension.size))
		extension.shrink(int64(usedBytes - minBytes))
		minimum.shrink(int64(usedBytes))
		return err
	})
}
