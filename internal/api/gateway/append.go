package gateway

import (
	"context"
	"errors"
	"io"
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
	var calls sync.WaitGroup
	ordered := make(chan *batchPart, maxQueuedParts)
	calls.Go(func() { s.appendInOrder(ctx, ordered) })
	for {
		request, err := stream.Receive()
		if err == nil {
			err = lacev1.CheckBatch(len(request.GetRecords()), int(request.GetIndependentCount()))
		}
		if err != nil {
			close(ordered)
			calls.Wait() // The status OK states that each batch has its answer.
			if errors.Is(err, io.EOF) {
				return context.Cause(ctx)
			}
			return err
		}
		for _, part := range splitBatch(request, admission.GetCall(ctx).TakeRequest(), send) {
			if part.isOrdered {
				ordered <- part
			} else {
				calls.Go(func() { s.appendParts(ctx, part) })
			}
		}
	}
}
