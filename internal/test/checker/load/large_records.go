package load

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const (
	// minLargeBytes is the size from which a content crosses the links between siblings apart from its entry.
	minLargeBytes      = 256 << 10
	largeWriterCount   = 3
	maxLargePerWriter  = 16
	largeWriteInterval = 300 * time.Millisecond
)

// StartLargeAppends appends large records at an organization, until stop is called. stop waits for their receipts.
func (w *Workload) StartLargeAppends(ctx context.Context, organization int) (stop func()) {
	writeContext, stopWriting := context.WithCancel(ctx)
	var writers sync.WaitGroup
	for range largeWriterCount {
		a := w.newActor(organization)
		writers.Go(func() {
			for a.recordCount < maxLargePerWriter && Sleep(writeContext, largeWriteInterval) {
				a.appendLargeRecord(ctx)
			}
		})
	}
	return func() {
		stopWriting()
		writers.Wait()
	}
}

// appendLargeRecord may race the request on a second node, reads the record back, and erases most.
func (a *actor) appendLargeRecord(ctx context.Context) {
	record := a.newPlainRecord(32)
	// The repetition keeps the trace small, and lets the scan of the disks find any part that an erasure has missed.
	record.Payload = bytes.Repeat(record.Payload, (minLargeBytes+a.random.IntN(minLargeBytes))/len(record.Payload))
	if a.random.IntN(4) == 0 {
		event := a.newEvent("Append")
		a.writers.Go(func() { a.Client.call(ctx, event, record, nil) })
	}
	var receipt trace.Receipt
	if a.callWithFailover(ctx, "Append", record, &receipt) != "" {
		return
	}
	a.addReceipt(record, &receipt)
	a.callOnce(ctx, "GetContent", trace.Lookup{ID: receipt.ID}, nil)
	if a.random.IntN(3) > 0 {
		a.sendErasure(ctx, trace.Erasure{IDs: []spec.ID{receipt.ID}})
	}
}
