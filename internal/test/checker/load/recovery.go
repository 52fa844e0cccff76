package load

import (
	"context"
	"math"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const (
	// settleTime exceeds the time in which nodes add the empty blocks that witness the last appends.
	settleTime = 2 * time.Second
	// repeatedProposalCount covers the verdicts that a restore can have lost.
	repeatedProposalCount = 30
	// referenceCount is the most that a record may have.
	referenceCount = 64
)

// Pause waits for the clients' operations in progress, and starts no more until resume is called.
func (w *Workload) Pause(ctx context.Context) (resume func(), err error) {
	if err := w.operations.Acquire(ctx, math.MaxInt64); err != nil {
		return nil, err
	}
	return func() { w.operations.Release(math.MaxInt64) }, nil
}

// WriteWhilePaused appends and erases records at organization, and returns once peer has stored its whole chain.
// A restore then loses no block, so every receipt stays valid.
func (w *Workload) WriteWhilePaused(ctx context.Context, organization int, peer trace.Node) error {
	a := w.newActor(organization)
	for range 5 {
		a.appendAtNode(ctx, a.random.IntN(trace.NodesPerOrganization), 32)
		a.eraseRecords(ctx)
	}
	for previous := uint64(0); Sleep(ctx, settleTime); {
		var status trace.Status
		a.callWithFailover(ctx, "GetStatus", struct{}{}, &status)
		committed := status.Cluster.CommittedSequence
		if committed == previous && w.getHeads(ctx, peer)[status.Member] == committed {
			break
		}
		previous = committed
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.replays[organization] = nil // A restore loses their keys.
	return ctx.Err()
}

// RepeatVerdicts has organization send both verdicts on the latest proposals of other members.
func (w *Workload) RepeatVerdicts(ctx context.Context, organization int) {
	w.mutex.Lock()
	answered := w.answered[organization]
	w.mutex.Unlock()
	a := w.newActor(organization)
	for _, proposal := range answered[max(0, len(answered)-repeatedProposalCount):] {
		a.sendBothVerdicts(ctx, proposal)
	}
}

// UseSecondProcess appends and reads at the second process of organization, which has the API address url, until ctx
// ends. An append that it does not acknowledge is repeated at the three nodes, within retryContext.
func (w *Workload) UseSecondProcess(ctx, retryContext context.Context, organization int, url string) {
	w.Client.secondEndpoints.Store(organization, url)
	a := w.newActor(organization)
	callSecond := func(method string, request, response any) string {
		callContext, cancel := context.WithTimeout(retryContext, time.Second)
		defer cancel()
		node := trace.Node{Organization: organization, Index: trace.SecondProcessIndex}
		return w.Client.call(callContext, trace.Event{Method: method, Node: node}, request, response)
	}
	var unacknowledged []trace.Record
	for Sleep(ctx, retryInterval) {
		record := a.newPlainRecord(32)
		var receipt trace.Receipt
		if callSecond("Append", record, &receipt) == "" {
			a.addReceipt(record, &receipt)
		} else {
			unacknowledged = append(unacknowledged, record)
		}
		if id, ok := a.selectID(a.acknowledged, organization); ok {
			callSecond("GetContent", trace.Lookup{ID: id}, nil)
		}
	}
	a.appendBatch(retryContext, trace.Batch{Records: unacknowledged})
}

// AppendLargeHeaders appends recordCount records at organization, each with the most references that it may have.
func (w *Workload) AppendLargeHeaders(ctx context.Context, organization, recordCount int) {
	const batchSize = 100
	a := w.newActor(organization)
	var references []spec.ID
	for len(references) < referenceCount && ctx.Err() == nil {
		if id, ok := a.appendAtNode(ctx, 0, 32); ok {
			references = append(references, id)
		}
	}
	Sleep(ctx, time.Second) // A reference needs a published block.
	for range recordCount / batchSize {
		var batch trace.Batch
		for range batchSize {
			record := a.newPlainRecord(32)
			record.References = references
			batch.Records = append(batch.Records, record)
		}
		a.appendBatch(ctx, batch)
	}
}
