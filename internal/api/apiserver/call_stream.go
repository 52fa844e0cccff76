package apiserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"runtime"
	"sync"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/base/latency"
)

// maxResultsBytes ends a response of StreamCalls.
const maxResultsBytes = 256 << 10

// callService serves unary calls that share a stream. HTTP/2 takes about as much CPU time for a call as its handler does.
// See journal/call-stream.md.
type callService struct {
	*backend
	dispatcher *connect.Server
}

// callStream is the state of one StreamCalls call.
type callStream struct {
	*callService
	call        *admission.Call
	peerAddress string
	fail        context.CancelCauseFunc
	handlers    sync.WaitGroup
	hasResults  chan struct{}

	mutex   sync.Mutex
	running map[uint64]*admission.NestedCall
	unsent  []unsentResult
}

type unsentResult struct {
	*lacev1.CallResult
	memory admission.Reservation
}

func (s *callService) StreamCalls(ctx context.Context, stream lacev1.LaceServiceStreamCallsServerStream) error {
	if err := stream.Send(new(lacev1.StreamCallsResponse)); err != nil {
		return err
	}
	info, _ := connect.CallInfoForServerContext(ctx)
	c := &callStream{
		callService: s, call: admission.GetCall(ctx), peerAddress: info.PeerAddr, hasResults: make(chan struct{}, 1),
		running: map[uint64]*admission.NestedCall{},
	}
	ctx, c.fail = context.WithCancelCause(ctx)
	defer c.fail(nil)
	var sender sync.WaitGroup
	sender.Go(func() { c.sendResults(stream) })
	err := c.receiveCalls(ctx, stream)
	// The calls in progress still get their results.
	c.handlers.Wait()
	close(c.hasResults)
	sender.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

func (c *callStream) receiveCalls(ctx context.Context, stream lacev1.LaceServiceStreamCallsServerStream) error {
	for ctx.Err() == nil {
		request, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		for _, call := range request.GetCalls() {
			if err := c.startCall(ctx, call); err != nil {
				c.recordFailure(ctx, call.GetProcedure(), err)
				c.addResult(ctx, &lacev1.CallResult{Id: call.GetId(), Error: c.describeRefusal(call, err)})
			}
		}
		memory := c.call.TakeRequest()
		memory.Encoding.Release()
		memory.Elements.Release()
		c.mutex.Lock()
		for _, id := range request.GetCancelledIds() {
			if cancelled := c.running[id]; cancelled != nil {
				cancelled.Cancel()
			}
		}
		c.mutex.Unlock()
	}
	return nil
}

func (c *callStream) describeRefusal(call *lacev1.Call, refusal error) *lacev1.ItemError {
	failure := c.translateError(refusal)
	if lacev1.ReportsSubmission(call.GetProcedure()) {
		failure = new(callRecord).reportNotSubmitted(failure)
	}
	return describeItemError(failure, "")
}

func (c *callStream) startCall(ctx context.Context, call *lacev1.Call) error {
	id, procedure, startedAt := call.GetId(), call.GetProcedure(), latency.Now()
	if !lacev1.IsStreamable(procedure) {
		return newInvalidArgument("procedure is %.80q, which StreamCalls does not accept", procedure)
	}
	if err := lacev1.CheckLimit(
		"size of a call's request",
		len(call.GetRequest()),
		lacev1.MaxStreamedCallBytes,
	); err != nil {
		return err
	}
	// A caller without the right must not take a slot.
	if err := c.checkAccess(ctx, policies[procedure]); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.running[id] != nil {
		return newInvalidArgument("id is %d, which a call in progress has", id)
	}
	nested, err := c.call.AdmitNested(ctx, policies[procedure].class, call.GetRequest())
	if err != nil {
		return err
	}
	c.running[id] = nested
	c.handlers.Go(func() {
		defer nested.End()
		result := &lacev1.CallResult{Id: id}
		if err := c.dispatcher.Call(
			nested.GetContext(),
			procedure,
			&connect.CallInfo{PeerAddr: c.peerAddress},
			nested,
		); err != nil {
			result.Error = describeCallError(c.translateError(err))
		} else {
			result.Response = nested.GetResponse()
		}
		c.Calls[procedure].ObserveSince(startedAt)
		c.mutex.Lock()
		delete(c.running, id)
		c.mutex.Unlock()
		c.addResult(ctx, result)
	})
	return nil
}

// describeCallError keeps the detail that describeAppendError adds.
func describeCallError(failure *connect.Error) *lacev1.ItemError {
	erasedID := ""
	for _, detail := range failure.Details() {
		message, _ := connectproto.UnmarshalErrorDetail(detail) // nil for an unknown type
		item, _ := message.(*lacev1.ItemError)
		erasedID = cmp.Or(erasedID, item.GetErasedId())
	}
	return describeItemError(failure, erasedID)
}

// addResult ends the stream if its client leaves too many results unread.
func (c *callStream) addResult(ctx context.Context, result *lacev1.CallResult) {
	memory, err := c.call.Responses.Reserve(ctx, int64(measureResult(result)))
	if err != nil {
		c.call.Interrupt(err)
		return
	}
	c.mutex.Lock()
	c.unsent = append(c.unsent, unsentResult{result, memory})
	c.mutex.Unlock()
	select {
	case c.hasResults <- struct{}{}:
	default:
	}
}

func measureResult(result *lacev1.CallResult) int {
	return admission.MessageElementBytes + len(result.GetResponse()) + len(result.GetError().GetMessage())
}

func (c *callStream) sendResults(stream lacev1.LaceServiceStreamCallsServerStream) {
	for range c.hasResults {
		runtime.Gosched() // One event completes many calls, whose handlers then add their results first.
		for results := c.takeResults(); len(results) > 0; results = c.takeResults() {
			response := &lacev1.StreamCallsResponse{Results: make([]*lacev1.CallResult, len(results))}
			for i := range results {
				response.Results[i] = results[i].CallResult
			}
			if err := stream.Send(response); err != nil {
				c.fail(err)
			}
			for i := range results {
				results[i].memory.Release()
			}
		}
	}
}

func (c *callStream) takeResults() []unsentResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := 0
	for size := 0; count < len(c.unsent) && size < maxResultsBytes; count++ {
		size += measureResult(c.unsent[count].CallResult)
	}
	results := c.unsent[:count]
	if c.unsent = c.unsent[count:]; len(c.unsent) == 0 {
		c.unsent = nil
	}
	return results
}
