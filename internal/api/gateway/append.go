package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect/v2/connectproto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
)

// Append adds the detail with which a node names an erased key's block. The client has it as a cause.
func (s service) Append(ctx context.Context, request *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	receipt, err := s.Client.Append(ctx, request)
	if _, isKeyErased := errors.AsType[*lacev1.ErasedKeyError](err); isKeyErased {
		detail, _ := connectproto.NewErrorDetail(describeItemError(err)) // A nil one is ignored.
		return nil, copyError(err).WithDetail(detail)
	}
	return receipt, err
}

func describeItemError(err error) *lacev1.ItemError {
	failure := copyError(err)
	item := &lacev1.ItemError{Code: failure.Code().String(), Message: failure.Message()}
	if erased, isKeyErased := errors.AsType[*lacev1.ErasedKeyError](err); isKeyErased {
		item.ErasedId = erased.ID
	}
	return item
}

// StreamAppend reads batches for as long as admission has memory for them.
func (s service) StreamAppend(ctx context.Context, stream lacev1.LaceServiceStreamAppendServerStream) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var sending sync.Mutex
	send := func(response *lacev1.StreamAppendResponse) {
		sending.Lock()
		defer sending.Unlock()
		if err := stream.Send(response); err != nil {
			cancel(err)
		}
	}
	var batches sync.WaitGroup
	var orderedDone <-chan struct{}
	for {
		request, err := stream.Receive()
		if err == nil {
			err = lacev1.CheckBatch(len(request.GetRecords()), int(request.GetIndependentCount()))
		}
		if err != nil {
			batches.Wait() // The status OK states that each batch has its answer.
			if errors.Is(err, io.EOF) {
				return context.Cause(ctx)
			}
			return err
		}
		memory, parts := admission.GetCall(ctx).TakeRequest(), s.startBatch(ctx, request, &orderedDone, send)
		batches.Go(func() {
			parts.Wait()
			memory.Encoding.Release()
			memory.Elements.Release()
		})
	}
}

// startBatch calls send once for the ordered records, and once for each independent one. The former wait for orderedDone
// and replace it, because the client may repeat an earlier batch, which a pipelined one would overtake.
func (s service) startBatch(
	ctx context.Context, request *lacev1.StreamAppendRequest, orderedDone *<-chan struct{},
	send func(*lacev1.StreamAppendResponse),
) *sync.WaitGroup {
	parts, records := new(sync.WaitGroup), request.GetRecords()
	startPart := func(firstIndex, count int, wait func(context.Context) (*lacev1.BatchAppendResponse, error)) {
		parts.Go(func() {
			response, err := wait(ctx)
			results := response.GetResults()
			if err != nil {
				results = slices.Repeat([]*lacev1.AppendResult{{Error: describeItemError(err)}}, count)
			}
			send(&lacev1.StreamAppendResponse{BatchId: request.GetBatchId(), FirstIndex: uint32(firstIndex), Results: results})
		})
	}
	orderedCount := len(records) - int(request.GetIndependentCount())
	if orderedCount > 0 || len(records) == 0 {
		previousDone, done := *orderedDone, make(chan struct{})
		*orderedDone = done
		startPart(0, orderedCount, func(ctx context.Context) (*lacev1.BatchAppendResponse, error) {
			defer close(done)
			if previousDone != nil {
				<-previousDone // The end of ctx ends that call too.
			}
			return s.BatchAppend(ctx, &lacev1.BatchAppendRequest{Records: records[:orderedCount]})
		})
	}
	for index := orderedCount; index < len(records); index++ {
		startPart(index, 1, func(ctx context.Context) (*lacev1.BatchAppendResponse, error) {
			return s.BatchAppend(ctx, &lacev1.BatchAppendRequest{Records: records[index : index+1]})
		})
	}
	return parts
}
