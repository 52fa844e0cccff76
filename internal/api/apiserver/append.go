package apiserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/base/kindset"
	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// Each source of idempotency keys has its own prefix, so that a client cannot occupy the key of
	// a decision or of another namespace.
	clientKeyPrefix    = "client/"
	namespaceKeyPrefix = "namespace/"

	// A stream is not read while it has this many batches or bytes unanswered.
	maxStreamBatches = 1024
	maxStreamBytes   = lacev1.MaxRequestBytes
)

// lastStreamOrder gives each stream a sequencer.Batch.Order of its own.
var lastStreamOrder atomic.Uint64

func (s *recordService) Append(ctx context.Context, request *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	record, err := s.parseRecord(ctx, request)
	if err = cmp.Or(err, checkKind(record.AllowedKinds, "kind", record.Kind)); err != nil {
		return nil, err
	}
	result, err := s.appendRecord(ctx, record)
	if err = cmp.Or(err, s.describeAppendError(&result)); err != nil {
		return nil, err
	}
	return describeReceipt(&result), nil
}

// describeAppendError returns the error of a unary call's record, with a detail if its key's record is erased.
func (s *backend) describeAppendError(result *sequencer.AppendResult) error {
	if !result.IsKeyErased {
		return result.Err
	}
	failure := s.translateError(result.Err)
	detail, _ := connectproto.NewErrorDetail(describeItemError(failure, result.ID.String())) // A nil one is ignored.
	return failure.WithDetail(detail)
}

func (s *recordService) appendRecord(
	ctx context.Context,
	record sequencer.AppendRequest,
) (sequencer.AppendResult, error) {
	return await(ctx, func(done func(sequencer.AppendResult, error)) {
		s.Sequencer.Append(
			[]sequencer.AppendRequest{record},
			func(results []sequencer.AppendResult) { done(results[0], nil) },
		)
	})
}

func (s *recordService) BatchAppend(
	ctx context.Context,
	request *lacev1.BatchAppendRequest,
) (*lacev1.BatchAppendResponse, error) {
	if len(request.GetRecords()) == 0 {
		return s.describeHead(ctx)
	}
	batch, err := s.parseBatch(ctx, request.GetRecords(), 0)
	if err != nil {
		return nil, err
	}
	part, err := await(ctx, func(done func(*batchPart, error)) {
		s.submitBatch(ctx, batch, func(part *batchPart) { done(part, nil) })
	})
	if err != nil {
		return nil, err
	}
	return &lacev1.BatchAppendResponse{Results: s.describeResults(part)}, nil
}

// describeHead answers an empty batch. The head is read through the quorum, because a caller takes every block above
// it for one that is newer than the call.
func (s *recordService) describeHead(ctx context.Context) (*lacev1.BatchAppendResponse, error) {
	head, err := await(ctx, s.Sequencer.ReadHead)
	if err != nil {
		return nil, err
	}
	head.Creator = s.Self.Member
	return &lacev1.BatchAppendResponse{HeadId: head.String()}, nil
}

func (s *recordService) StreamAppend(ctx context.Context, stream lacev1.LaceServiceStreamAppendServerStream) error {
	order := lastStreamOrder.Add(1)
	// Every part weighs at least 1/maxStreamBatches of the window, so completed never blocks the sequencer.
	window := semaphore.NewWeighted(maxStreamBytes)
	completed := make(chan *batchPart, maxStreamBatches)
	sendContext, stopSending := context.WithCancel(ctx)
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stopSending()
	sender.Go(func() {
		defer stopSending()
		s.sendResults(sendContext, stream, completed, window)
	})

	for {
		request, err := stream.Receive()
		receivedAt := latency.Now()
		var batch *appendBatch
		if err == nil {
			batch, err = s.parseBatch(ctx, request.GetRecords(), int(request.GetIndependentCount()))
		}
		if err != nil {
			// Answer the batches in progress first. The status OK states that each batch has its answer.
			unanswered := window.Acquire(sendContext, maxStreamBytes)
			if errors.Is(err, io.EOF) {
				return unanswered
			}
			return err
		}
		batch.receivedAt = receivedAt
		batch.id, batch.memory = request.GetBatchId(), admission.GetCall(ctx).TakeRequest()
		if len(request.GetRecords()) > int(request.GetIndependentCount()) {
			batch.parts[0].order = order
		}
		if err := window.Acquire(sendContext, batch.getWeight()); err != nil {
			return err
		}
		s.submitBatch(ctx, batch, func(part *batchPart) {
			if batch.incompleteCount.Add(-1) == 0 {
				batch.memory.Encoding.Release() // a client that reads no results holds only their elements
			}
			completed <- part
		})
	}
}

func (s *recordService) sendResults(
	ctx context.Context,
	stream lacev1.LaceServiceStreamAppendServerStream,
	completed <-chan *batchPart,
	window *semaphore.Weighted,
) {
	call, durations := admission.GetCall(ctx), s.Calls[lacev1.LaceServiceStreamAppendProcedure]
	defer call.DeferFlush(false)
	for {
		select {
		case <-ctx.Done():
			return
		case part := <-completed:
			batch := part.batch
			response := &lacev1.StreamAppendResponse{
				BatchId:    batch.id,
				FirstIndex: uint32(part.firstIndex),
				Results:    s.describeResults(part),
				Busy:       s.Sequencer.IsBusy(),
			}
			if index, isKnown := s.Sequencer.LeaderIndex(); isKnown {
				response.LeaderIndex = new(uint32(index))
			}
			call.DeferFlush(len(completed) > 0)
			if stream.Send(response) != nil {
				return
			}
			if batch.sentCount++; batch.sentCount == len(batch.parts) {
				durations.ObserveSince(batch.receivedAt)
				batch.memory.Elements.Release()
				window.Release(batch.getWeight())
			}
		}
	}
}

// appendBatch is one request on its way through the sequencer.
type appendBatch struct {
	id                        uint64
	receivedAt                latency.Instant
	memory                    admission.RequestMemory
	recordCount, contentBytes int
	// parts has the ordered records first, unless all records are independent, and then each independent one.
	parts []batchPart
	// incompleteCount is the number of parts without outcomes, and sentCount that of parts with a response.
	incompleteCount atomic.Int64
	sentCount       int
}

// batchPart is the records of one response.
type batchPart struct {
	batch      *appendBatch
	firstIndex int
	order      uint64
	// refusals has one element per record of the part; a nil one stands for the next of records.
	refusals []error
	records  []sequencer.AppendRequest
	outcomes []sequencer.AppendResult
}

// getWeight returns the batch's share of its stream's window.
func (b *appendBatch) getWeight() int64 {
	resultBytes := 2 * admission.MessageElementBytes * b.recordCount
	return int64(min(max(b.contentBytes, resultBytes, len(b.parts)*(maxStreamBytes/maxStreamBatches)), maxStreamBytes))
}

func (s *recordService) parseBatch(
	ctx context.Context,
	requests []*lacev1.AppendRequest,
	independentCount int,
) (*appendBatch, error) {
	if err := lacev1.CheckBatch(len(requests), independentCount); err != nil {
		return nil, err
	}
	keyPrefix, err := s.getKeyPrefix(ctx)
	if err != nil {
		return nil, err
	}
	batch := &appendBatch{recordCount: len(requests), parts: make([]batchPart, 0, 1+independentCount)}
	orderedCount := len(requests) - independentCount
	if orderedCount > 0 || independentCount == 0 {
		batch.addPart(ctx, requests[:orderedCount], 0, keyPrefix)
	}
	for index := orderedCount; index < len(requests); index++ {
		batch.addPart(ctx, requests[index:index+1], index, keyPrefix)
	}
	for i := range batch.parts {
		for _, refusal := range batch.parts[i].refusals {
			s.recordFailure(ctx, lacev1.LaceServiceBatchAppendProcedure, refusal)
		}
	}
	batch.incompleteCount.Store(int64(len(batch.parts)))
	return batch, nil
}

func (b *appendBatch) addPart(ctx context.Context, requests []*lacev1.AppendRequest, firstIndex int, keyPrefix string) {
	part := batchPart{
		batch:      b,
		firstIndex: firstIndex,
		refusals:   make([]error, len(requests)),
		records:    make([]sequencer.AppendRequest, 0, len(requests)),
	}
	kinds := getKinds(ctx)
	for i, request := range requests {
		record, err := parseRecord(ctx, request, keyPrefix, kinds)
		err = cmp.Or(err, checkKind(kinds, "kind", record.Kind))
		part.refusals[i] = err
		if err == nil {
			part.records = append(part.records, record)
			b.contentBytes += len(record.Terms) + len(record.Payload)
		}
	}
	b.parts = append(b.parts, part)
}

// submitBatch calls done once for each part.
func (s *recordService) submitBatch(ctx context.Context, batch *appendBatch, done func(*batchPart)) {
	submitted := make([]sequencer.Batch, 0, len(batch.parts))
	for i := range batch.parts {
		part := &batch.parts[i]
		if len(part.records) == 0 {
			done(part)
			continue
		}
		complete := func(outcomes []sequencer.AppendResult) {
			part.outcomes = outcomes
			done(part)
		}
		submitted = append(submitted, sequencer.Batch{
			Order: part.order, Requests: part.records, Done: complete, Abandoned: ctx.Done(),
		})
		part.records = nil
	}
	s.Sequencer.AppendBatches(submitted)
}

func (s *recordService) describeResults(part *batchPart) []*lacev1.AppendResult {
	results := make([]*lacev1.AppendResult, len(part.refusals))
	storage := make([]lacev1.AppendResult, len(part.refusals))
	outcomes := part.outcomes
	for i, err := range part.refusals {
		results[i] = &storage[i]
		var erasedID string
		if err == nil {
			if err = outcomes[0].Err; err == nil {
				results[i].Receipt = describeReceipt(&outcomes[0])
			} else if outcomes[0].IsKeyErased {
				erasedID = outcomes[0].ID.String()
			}
			outcomes = outcomes[1:]
		}
		if err != nil {
			results[i].Error = describeItemError(s.translateError(err), erasedID)
		}
	}
	return results
}

func describeItemError(failure *connect.Error, erasedID string) *lacev1.ItemError {
	return &lacev1.ItemError{Code: failure.Code().String(), Message: failure.Message(), ErasedId: erasedID}
}

// getKeyPrefix returns the prefix of the caller's idempotency keys.
func (s *recordService) getKeyPrefix(ctx context.Context) (string, error) {
	token, err := s.authenticate(ctx)
	if err != nil || token.KeyNamespace == "" {
		return clientKeyPrefix, err
	}
	return namespaceKeyPrefix + token.KeyNamespace + "/", nil
}

// parseRecord leaves checkKind to its caller.
func (s *recordService) parseRecord(
	ctx context.Context,
	request *lacev1.AppendRequest,
) (sequencer.AppendRequest, error) {
	keyPrefix, err := s.getKeyPrefix(ctx)
	if err != nil {
		return sequencer.AppendRequest{}, err
	}
	return parseRecord(ctx, request, keyPrefix, getKinds(ctx))
}

func parseRecord(
	ctx context.Context,
	request *lacev1.AppendRequest,
	keyPrefix string,
	kinds kindset.Set,
) (sequencer.AppendRequest, error) {
	record := sequencer.AppendRequest{Kind: request.GetKind(), Terms: request.GetTerms(), Payload: request.GetPayload()}
	err := cmp.Or(request.Validate(), CheckReadable(ctx, len(record.Terms)+len(record.Payload)))
	if err != nil {
		return record, err
	}
	if effectiveAt := request.GetEffectiveAt(); effectiveAt != nil {
		record.EffectiveAt = effectiveAt.AsTime()
	}
	if key := request.GetIdempotencyKey(); key != "" {
		record.IdempotencyKey, record.KeyOwner = keyPrefix+key, string(request.GetKeyOwner())
	}
	record.KeepsOrder, record.OmitsSignature, record.AllowedKinds = request.GetKeepsOrder(), request.GetOmitSignature(), kinds
	record.References, err = parseIDs("references", request.GetReferences())
	return record, err
}

// CheckReadable refuses a record whose caller could not receive its disclosure. gRPC clients limit
// the messages that they receive, but not those that they send.
func CheckReadable(ctx context.Context, contentBytes int) error {
	if contentBytes <= lacev1.MaxGRPCContentBytes {
		return nil
	}
	info, _ := connect.CallInfoForServerContext(ctx)
	header := info.RequestHeader()
	isGRPC := strings.HasPrefix(strings.ToLower(header.Get("Content-Type")), "application/grpc")
	if !isGRPC || header.Get(lacev1.LargeRecordsHeader) == "true" {
		return nil
	}
	return connect.Errorf(connect.CodeResourceExhausted,
		"terms and payload have %d bytes; above %d, their disclosure exceeds the default message size of gRPC. "+
			"Raise the client's receive limit to 8 MiB, and send the header %s: true",
		contentBytes, lacev1.MaxGRPCContentBytes, lacev1.LargeRecordsHeader)
}

func describeReceipt(result *sequencer.AppendResult) *lacev1.AppendResponse {
	receipt := &lacev1.AppendResponse{Id: result.ID.String(), Duplicate: result.IsDuplicate}
	if result.Signature != (block.Signature{}) {
		receipt.Signature = result.Signature[:]
	}
	return receipt
}
