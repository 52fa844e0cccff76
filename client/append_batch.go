package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// A batch takes no further calls beyond these sizes, so that the node works on several at once.
	targetBatchRecords = lacev1.MaxIndependentRecords
	targetBatchBytes   = 256 << 10
	// recordFramingBytes bounds what a record adds to a batch beyond its own encoding.
	recordFramingBytes = 16
	// A batch with this many records or bytes amortizes its packet and is sent at once.
	undelayedRecordCount = 32
	undelayedBytes       = 64 << 10
)

// batch is the calls that share one message of an appendStream. A record with references may have to wait for
// the referenced blocks, so it shares no part with another call.
type batch struct {
	id                uint64
	recordCount, size int
	// parts are in the order of the request. The last independentCount have one record each.
	parts            []*batchPart
	independentCount int
	// isClosed is set if the ordered part is one call that has references.
	isClosed    bool
	sentAt      time.Time
	hasResponse bool
}

// batchPart is the records that the node answers together.
type batchPart struct {
	records    []*lacev1.AppendRequest
	isComplete bool
	// Closing done publishes results and err.
	done    chan struct{}
	results []*lacev1.AppendResult
	err     error
}

func newBatchPart() *batchPart { return &batchPart{done: make(chan struct{})} }

func (p *batchPart) complete(results []*lacev1.AppendResult, err error) {
	p.results, p.err, p.isComplete = results, err, true
	close(p.done)
}

func (p *batchPart) wait(ctx context.Context) ([]*lacev1.AppendResult, error) {
	select {
	case <-p.done:
		return p.results, p.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func hasReferences(records []*lacev1.AppendRequest) bool {
	return slices.ContainsFunc(records, func(record *lacev1.AppendRequest) bool { return len(record.GetReferences()) > 0 })
}

// accepts reports whether a further call may join the batch.
func (b *batch) accepts(records []*lacev1.AppendRequest, size int) bool {
	return !b.isClosed && b.size+size <= targetBatchBytes && b.recordCount+len(records) <= targetBatchRecords &&
		(len(records) == 1 || !hasReferences(records))
}

// add returns the part of a call's records, and the offset of the first in it.
func (b *batch) add(records []*lacev1.AppendRequest, size int, isUnordered bool) (part *batchPart, offset int) {
	b.recordCount += len(records)
	b.size += size
	if len(records) == 1 && (isUnordered || hasReferences(records)) {
		part = newBatchPart()
		b.parts = append(b.parts, part)
		b.independentCount++
	} else {
		if len(b.parts) == b.independentCount {
			b.parts = slices.Insert(b.parts, 0, newBatchPart())
		}
		part, b.isClosed = b.parts[0], hasReferences(records)
	}
	offset = len(part.records)
	part.records = append(part.records, records...)
	return part, offset
}

func (b *batch) isLarge() bool {
	return b.recordCount >= undelayedRecordCount || b.size >= undelayedBytes
}

// createRequest returns a message that holds the batch's encoding, and so none of the callers' memory. A call whose
// hedge has won returns while this stream may still be sending.
func (b *batch) createRequest() *lacev1.StreamAppendRequest {
	records := make([]*lacev1.AppendRequest, 0, b.recordCount)
	for _, part := range b.parts {
		records = append(records, part.records...)
	}
	request := &lacev1.StreamAppendRequest{BatchId: b.id, Records: records, IndependentCount: uint32(b.independentCount)}
	encoding, _ := proto.Marshal(request) // It fails only for invalid strings, which appendCall.start refuses.
	request.Reset()
	request.ProtoReflect().SetUnknown(encoding)
	return request
}

// deliver completes the parts from the record at firstIndex, and reports whether results covers whole, incomplete
// parts. A node of an earlier release answers all parts at once.
func (b *batch) deliver(firstIndex int, results []*lacev1.AppendResult) bool {
	index := 0
	for _, part := range b.parts {
		count := len(part.records)
		if index == firstIndex {
			if part.isComplete || count > len(results) {
				return false
			}
			part.complete(results[:count], nil)
			firstIndex, results = firstIndex+count, results[count:]
			if len(results) == 0 {
				return true
			}
		}
		index += count
	}
	return false
}

func (b *batch) isAnswered() bool {
	return !slices.ContainsFunc(b.parts, func(part *batchPart) bool { return !part.isComplete })
}

func (b *batch) fail(err error) {
	for _, part := range b.parts {
		if !part.isComplete {
			part.complete(nil, err)
		}
	}
}
