package apiserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/admission"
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

func (s *recordService) Append(ctx context.Context, request *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	record, err := s.parseRecord(ctx, request)
	if err != nil {
		return nil, err
	}
	result, err := s.appendRecord(ctx, record)
	if err = cmp.Or(err, result.Err); err != nil {
		return nil, err
	}
	return describeReceipt(&result), nil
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
	batch, err := s.parseBatch(ctx, request.GetRecords())
	if err != nil {
		return nil, err
	}
	if err := awaitError(ctx, func(done func(error)) { s.submitBatch(batch, func() { done(nil) }) }); err != nil {
		return nil, err
	}
	return &lacev1.BatchAppendResponse{Results: s.describeResults(batch)}, nil
}

func (s *recordService) StreamAppend(ctx context.Context, stream lacev1.LaceServiceStreamAppendServerStream) error {
	// Every batch weighs at least 1/maxStreamBatches of the window, so completed never blocks the sequencer.
	window := semaphore.NewWeighted(maxStreamBytes)
	completed := make(chan *appendBatch, maxStreamBatches)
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
		var batch *appendBatch
		if err == nil {
			batch, err = s.parseBatch(ctx, request.GetRecords())
		}
		if err != nil {
			// Answer the batches in progress first. The status OK states that each batch has its answer.
			unanswered := window.Acquire(sendContext, maxStreamBytes)
			if errors.Is(err, io.EOF) {
				return unanswered
			}
			return err
		}
		batch.id, batch.memory = request.GetBatchId(), admission.GetCall(ctx).TakeRequest()
		if err := window.Acquire(sendContext, batch.getWeight()); err != nil {
			return err
		}
		s.submitBatch(batch, func() {
			batch.memory.Encoding.Release() // a client that reads no results holds only their elements
			completed <- batch
		})
	}
}

func (s *recordService) sendResults(
	ctx context.Context,
	stream lacev1.LaceServiceStreamAppendServerStream,
	completed <-chan *appendBatch,
	window *semaphore.Weighted,
) {
	call := admission.GetCall(ctx)
	defer call.DeferFlush(false)
	for {
		select {
		case <-ctx.Done():
			return
		case batch := <-completed:
			response := &lacev1.StreamAppendResponse{BatchId: batch.id, Results: s.describeResults(batch)}
			if index, isKnown := s.Sequencer.LeaderIndex(); isKnown {
				response.LeaderIndex = new(uint32(index))
			}
			call.DeferFlush(len(completed) > 0)
			if stream.Send(response) != nil {
				return
			}
			batch.memory.Elements.Release()
			window.Release(batch.getWeight())
		}
	}
}

// appendBatch is a batch on its way through the sequencer.
type appendBatch struct {
	id     uint64
	memory admission.RequestMemory
	// refusals has one element per record of the request; a nil one stands for the next of records.
	refusals     []error
	records      []sequencer.AppendRequest
	contentBytes int
	outcomes     []sequencer.AppendResult
}

// getWeight returns the batch's part of its stream's window.
func (b *appendBatch) getWeight() int64 {
	resultBytes := 2 * admission.MessageElementBytes * len(b.refusals)
	return int64(min(max(b.contentBytes, resultBytes, maxStreamBytes/maxStreamBatches), maxStreamBytes))
}

func (s *recordService) parseBatch(ctx context.Context, requests []*lacev1.AppendRequest) (*appendBatch, error) {
	if err := lacev1.CheckLimit("number of records", len(requests), lacev1.MaxBatchRecords); err != nil {
		return nil, err
	}
	keyPrefix, err := s.getKeyPrefix(ctx)
	if err != nil {
		return nil, err
	}
	batch := &appendBatch{
		refusals: make([]error, len(requests)),
		records:  make([]sequencer.AppendRequest, 0, len(requests)),
	}
	for i, request := range requests {
		record, err := parseRecord(ctx, request, keyPrefix)
		batch.refusals[i] = err
		if err == nil {
			batch.records = append(batch.records, record)
			batch.contentBytes += len(record.Terms) + len(record.Payload)
		}
	}
	return batch, nil
}

func (s *recordService) submitBatch(batch *appendBatch, done func()) {
	records := batch.records
	batch.records = nil
	if len(records) == 0 {
		done()
		return
	}
	s.Sequencer.Append(records, func(outcomes []sequencer.AppendResult) {
		batch.outcomes = outcomes
		done()
	})
}

func (s *recordService) describeResults(batch *appendBatch) []*lacev1.AppendResult {
	results := make([]*lacev1.AppendResult, len(batch.refusals))
	storage := make([]lacev1.AppendResult, len(batch.refusals))
	outcomes := batch.outcomes
	for i, err := range batch.refusals {
		results[i] = &storage[i]
		var erasedID string
		if err == nil {
			if err = outcomes[0].Err; err == nil {
				results[i].Receipt = describeReceipt(&outcomes[0])
			} else if errors.Is(err, sequencer.ErrKeyErased) {
				erasedID = outcomes[0].ID.String()
			}
			outcomes = outcomes[1:]
		}
		if err != nil {
			translated := s.translateError(err)
			results[i].Error = &lacev1.ItemError{
				Code:     translated.Code().String(),
				Message:  translated.Message(),
				ErasedId: erasedID,
			}
		}
	}
	return results
}

// getKeyPrefix returns the prefix of the caller's idempotency keys.
func (s *recordService) getKeyPrefix(ctx context.Context) (string, error) {
	token, err := s.authenticate(ctx)
	if err != nil || token.KeyNamespace == "" {
		return clientKeyPrefix, err
	}
	return namespaceKeyPrefix + token.KeyNamespace + "/", nil
}

func (s *recordService) parseRecord(
	ctx context.Context,
	request *lacev1.AppendRequest,
) (sequencer.AppendRequest, error) {
	keyPrefix, err := s.getKeyPrefix(ctx)
	if err != nil {
		return sequencer.AppendRequest{}, err
	}
	return parseRecord(ctx, request, keyPrefix)
}

func parseRecord(
	ctx context.Context,
	request *lacev1.AppendRequest,
	keyPrefix string,
) (sequencer.AppendRequest, error) {
	record := sequencer.AppendRequest{Kind: request.GetKind(), Terms: request.GetTerms(), Payload: request.GetPayload()}
	err := cmp.Or(request.Validate(), checkReadable(ctx, len(record.Terms)+len(record.Payload)))
	if err != nil {
		return record, err
	}
	if decision.HasEnvelope(record.Terms) {
		return record, newInvalidArgument("terms start with the bytes of an envelope, which only a node may write")
	}
	if effectiveAt := request.GetEffectiveAt(); effectiveAt != nil {
		record.EffectiveAt = effectiveAt.AsTime()
	}
	if key := request.GetIdempotencyKey(); key != "" {
		record.IdempotencyKey = keyPrefix + key
	}
	record.References, err = parseIDs("references", request.GetReferences())
	return record, err
}

// checkReadable refuses a record whose caller could not receive its disclosure. gRPC clients limit
// the messages that they receive, but not those that they send.
func checkReadable(ctx context.Context, contentBytes int) error {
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
