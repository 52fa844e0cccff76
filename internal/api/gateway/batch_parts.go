package gateway

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
)

const (
	// A stream is not read while maxQueuedParts wait for earlier ones.
	maxQueuedParts = 1024
	// maxMergedBytes leaves a request room for the idempotency keys that the client adds.
	maxMergedBytes = lacev1.MaxRequestBytes / 2
)

// batchPart is the records of one response of StreamAppend: the ordered ones of a batch, or an independent one.
type batchPart struct {
	records   []*lacev1.AppendRequest
	isOrdered bool
	respond   func([]*lacev1.AppendResult)
}

// splitBatch returns the parts of request, the ordered one first. The last response releases memory.
func splitBatch(
	request *lacev1.StreamAppendRequest, memory admission.RequestMemory, send func(*lacev1.StreamAppendResponse),
) (parts []*batchPart) {
	var unansweredCount atomic.Int32
	records := request.GetRecords()
	orderedCount := len(records) - int(request.GetIndependentCount())
	addPart := func(firstIndex, count int, isOrdered bool) {
		unansweredCount.Add(1)
		respond := func(results []*lacev1.AppendResult) {
			send(&lacev1.StreamAppendResponse{BatchId: request.GetBatchId(), FirstIndex: uint32(firstIndex), Results: results})
			if unansweredCount.Add(-1) == 0 {
				memory.Encoding.Release()
				memory.Elements.Release()
			}
		}
		parts = append(parts, &batchPart{records[firstIndex:][:count], isOrdered, respond})
	}
	if orderedCount > 0 || len(records) == 0 {
		addPart(0, orderedCount, true)
	}
	for index := orderedCount; index < len(records); index++ {
		addPart(index, 1, false)
	}
	return parts
}

// appendInOrder keeps one call in progress, and merges the parts that arrive meanwhile into the next. A node stores a
// call as one proposal, but it can refuse one and accept the next, which would then overtake the retry. See journal/gateway.md.
func (s service) appendInOrder(ctx context.Context, queue <-chan *batchPart) {
	for next := <-queue; next != nil; {
		var merged mergedParts
		for next != nil && merged.add(next) {
			select {
			case next = <-queue:
			default:
				next = nil
			}
		}
		if s.appendParts(ctx, merged.parts...); next == nil {
			next = <-queue
		}
	}
}

// mergedParts is the content of one call. A part with references stays alone, since its records can wait or fail singly.
type mergedParts struct {
	parts                  []*batchPart
	recordCount, byteCount int
	hasReferences          bool
}

// add reports whether part fits. The first always does.
func (m *mergedParts) add(part *batchPart) bool {
	m.recordCount += len(part.records)
	for _, record := range part.records {
		m.byteCount += proto.Size(record)
		m.hasReferences = m.hasReferences || len(record.GetReferences()) > 0
	}
	if len(m.parts) > 0 && (m.hasReferences || m.recordCount > lacev1.MaxBatchRecords || m.byteCount > maxMergedBytes) {
		return false
	}
	m.parts = append(m.parts, part)
	return true
}

// appendParts makes one call with the records of parts, and responds to each.
func (s service) appendParts(ctx context.Context, parts ...*batchPart) {
	request := new(lacev1.BatchAppendRequest)
	for _, part := range parts {
		request.Records = append(request.Records, part.records...)
	}
	response, err := s.BatchAppend(ctx, request)
	results := response.GetResults()
	if err != nil {
		results = slices.Repeat([]*lacev1.AppendResult{{Error: describeItemError(err)}}, len(request.GetRecords()))
	}
	for _, part := range parts {
		part.respond(results[:len(part.records)])
		results = results[len(part.records):]
	}
}
