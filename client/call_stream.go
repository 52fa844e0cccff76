package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const (
	// A node gets a callStream once two of its streamable calls start within busyCallInterval.
	busyCallInterval = 100 * time.Millisecond
	// callBatchInterval separates two requests of the stream while earlier calls are in progress.
	callBatchInterval = 4 * time.Millisecond
	maxBatchedCalls   = 64
	// idleCallStreamTimeout returns the stream's slot to the node.
	idleCallStreamTimeout = 2 * time.Second
	// reopenDelay follows a stream that has never answered, as at a node of an earlier release.
	reopenDelay = 10 * time.Second
)

// errNotStreamed reports a call that no stream has sent, so that it can be made alone.
var errNotStreamed = errors.New("the call was not sent")

// callStream lets the frequent unary calls of one node share a StreamCalls call and its packets. It takes calls only after
// the node's first response, so a node or a proxy that serves no such stream delays none. See journal/call-stream.md.
type callStream struct {
	lifetime context.Context
	service  lacev1.LaceServiceClient
	wake     chan struct{}

	mutex sync.Mutex
	// isStarted is set from the start of a stream until the next may start, and isOpen while it takes calls.
	isStarted, isOpen bool
	calledAt          time.Time
	lastID            uint64
	unanswered        map[uint64]*streamedCall
	unsent            []*lacev1.Call
	cancelledIDs      []uint64
}

type streamedCall struct {
	isSent bool
	// done is closed once response or err is set.
	done     chan struct{}
	response []byte
	err      error
}

func newCallStream(lifetime context.Context, service lacev1.LaceServiceClient) *callStream {
	return &callStream{
		lifetime: lifetime, service: service, wake: make(chan struct{}, 1), unanswered: map[uint64]*streamedCall{},
	}
}

// callUnary makes one attempt of a call, or returns errNotStreamed.
func (s *callStream) callUnary(ctx context.Context, procedure string, request, response proto.Message) error {
	if !lacev1.IsStreamable(procedure) || proto.Size(request) > lacev1.MaxStreamedCallBytes || ctx.Err() != nil {
		return errNotStreamed
	}
	encoded, err := proto.Marshal(request)
	if err != nil {
		return errNotStreamed
	}
	id, call := s.enqueue(procedure, encoded)
	if call == nil {
		return errNotStreamed
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		s.cancelCall(id)
		return describeContextError(ctx, nil)
	}
	if connect.CodeOf(call.err) == connect.CodeUnauthenticated {
		return errNotStreamed // The stream's token can be older than the client's.
	} else if call.err != nil {
		return call.err
	}
	return proto.Unmarshal(call.response, response)
}

// enqueue returns nil unless the stream is open.
func (s *callStream) enqueue(procedure string, request []byte) (id uint64, _ *streamedCall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStarted && time.Since(s.calledAt) < busyCallInterval {
		s.isStarted = true
		go s.run()
	}
	if s.calledAt = time.Now(); !s.isOpen {
		return 0, nil
	}
	s.lastID++
	call := &streamedCall{done: make(chan struct{})}
	s.unanswered[s.lastID] = call
	s.unsent = append(s.unsent, &lacev1.Call{Id: s.lastID, Procedure: procedure, Request: request})
	s.wakeSender()
	return s.lastID, call
}

func (s *callStream) cancelCall(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if call := s.unanswered[id]; call != nil && call.isSent {
		s.cancelledIDs = append(s.cancelledIDs, id)
		s.wakeSender()
	}
	delete(s.unanswered, id)
}

func (s *callStream) wakeSender() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// run serves one stream, until it fails or is idle.
func (s *callStream) run() {
	ctx, cancel := context.WithCancel(s.lifetime)
	hasOpened := false
	var workers sync.WaitGroup
	stream, err := s.service.StreamCalls(ctx)
	if err == nil {
		workers.Go(func() {
			s.sendCalls(ctx, stream)
			cancel()
		})
		// The end of ctx alone does not interrupt Receive while the request body is open.
		context.AfterFunc(ctx, func() { _ = stream.Close() })
	}
	for err == nil {
		var response *lacev1.StreamCallsResponse
		if response, err = stream.Receive(); err == nil {
			s.deliverResults(response.GetResults(), !hasOpened)
			hasOpened = true
		}
	}
	cancel()
	workers.Wait()
	s.failCalls(err)
	if !hasOpened {
		ctxtime.Sleep(s.lifetime, reopenDelay)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStarted = false
}

// sendCalls returns at the end of ctx, or once the stream is idle. Receive reports the cause of a failed Send.
func (s *callStream) sendCalls(ctx context.Context, stream lacev1.LaceServiceStreamCallsClientStream) {
	idleCheck := time.NewTicker(idleCallStreamTimeout)
	defer idleCheck.Stop()
	_ = stream.Send(new(lacev1.StreamCallsRequest)) // It starts the call.
	for sentAt := (time.Time{}); ; {
		select {
		case <-s.wake:
		case <-idleCheck.C:
			if s.closeIfIdle() {
				return
			}
		case <-ctx.Done():
			return
		}
		if delay := callBatchInterval - time.Since(sentAt); delay > 0 && s.hasSentCalls() {
			ctxtime.Sleep(ctx, delay)
		}
		for request := s.takeRequest(); request != nil; request = s.takeRequest() {
			sentAt = time.Now()
			_ = stream.Send(request)
		}
	}
}

func (s *callStream) hasSentCalls() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unanswered) > len(s.unsent)
}

func (s *callStream) closeIfIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isIdle := len(s.unanswered) == 0 && time.Since(s.calledAt) > idleCallStreamTimeout
	s.isOpen = s.isOpen && !isIdle
	return isIdle
}

// takeRequest returns nil if there is nothing to send.
func (s *callStream) takeRequest() *lacev1.StreamCallsRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := &lacev1.StreamCallsRequest{CancelledIds: s.cancelledIDs}
	for s.cancelledIDs = nil; len(s.unsent) > 0 && len(request.GetCalls()) < maxBatchedCalls; s.unsent = s.unsent[1:] {
		if call := s.unanswered[s.unsent[0].GetId()]; call != nil {
			call.isSent, request.Calls = true, append(request.Calls, s.unsent[0])
		}
	}
	if len(request.GetCalls())+len(request.GetCancelledIds()) == 0 {
		return nil
	}
	return request
}

func (s *callStream) deliverResults(results []*lacev1.CallResult, isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isOpen = s.isOpen || isFirst
	for _, result := range results {
		if call := s.unanswered[result.GetId()]; call != nil {
			call.response, call.err = result.GetResponse(), convertResultError(result.GetError())
			delete(s.unanswered, result.GetId())
			close(call.done)
		}
	}
}

// convertResultError returns the error that the call would have got alone. That has no cause, unlike a connection's.
func convertResultError(item *lacev1.ItemError) error {
	if item.GetErasedId() == "" {
		return item.Err()
	}
	detail, _ := connectproto.NewErrorDetail(item) // A nil one is ignored.
	return connect.NewError(connect.CodeOf(item.Err()), item.GetMessage()).WithDetail(detail)
}

// failCalls gives each sent call an error that leaves its outcome open, whatever has ended the stream.
func (s *callStream) failCalls(cause error) {
	failure := connect.Errorf(connect.CodeUnavailable, "the stream of calls has ended (%v)", cause)
	if isConnectionError(cause) {
		failure = failure.WithCause(errors.New(cause.Error())) // Its type could prove that a call was never sent.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range s.unanswered {
		if call.err = failure; !call.isSent {
			call.err = errNotStreamed
		}
		close(call.done)
	}
	clear(s.unanswered)
	s.isOpen, s.unsent, s.cancelledIDs = false, nil, nil
}
