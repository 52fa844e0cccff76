package admission

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const (
	// Each call has a quota in a budget, which stalled clients cannot take from it. The limits on calls
	// bound the sum. A stream's quota also keeps it out of the small pools.
	unaryQuotaBytes, streamQuotaBytes = 4 << 10, SmallCallBytes
	// checkInterval is the time between the checks of Call.InterruptOnError.
	checkInterval = time.Second
	// errorWriteTimeout is how long an interrupted call may take to write its error.
	errorWriteTimeout = time.Second
	// finalWriteTimeout limits the write of a response's buffered end, which follows the handler
	// and so counts against no memory budget.
	finalWriteTimeout = 5 * time.Second
)

// Call is what one admitted call holds. Its methods belong to the handler's goroutine.
type Call struct {
	// Responses holds the memory of what the call will send.
	Responses                 Account
	requests, elements, pages Account

	controller    *Controller
	class         Class
	isRead        bool
	remoteAddress string
	input         *InputQueue
	body          requestBody
	writer        responseWriter
	progress      progress
	lastRequest   RequestMemory
	// waitBytes is the call's part of the controller's waitBytes.
	waitBytes int64
	// encodedFields is the argument of SetEncodedFields.
	encodedFields [][]byte
	// decodingRefusal replaces the codec's error, which Connect reports as invalid_argument.
	decodingRefusal error

	cancel context.CancelCauseFunc
	// interruptOnce has run once the call is interrupted or has ended. interrupted is nil in the second case.
	interruptOnce sync.Once
	interrupted   chan struct{}
	// closeConnection, unless it is nil, replaces every write deadline of a call that mayWrite, and that of any call when
	// the node stops. A deadline resets an HTTP/2 stream with a code which states that nothing is stored, and lets a
	// client repeat the request by itself. A read does not otherwise end the connection that it shares with appends.
	closeConnection func()
	mayWrite        bool
	isFlushed       atomic.Bool

	// detachedHandler is set, under connectionMutex, if the call ends before its handler. It is closed when that does.
	connectionMutex sync.RWMutex
	detachedHandler <-chan struct{}
}

// RequestMemory is the memory of one request message. Each field can be released by another goroutine.
type RequestMemory struct{ Encoding, Elements Reservation }

type callKey struct{}

type connectionCloserKey struct{}

// WithConnectionCloser returns the context of a connection that closeConnection closes.
func WithConnectionCloser(ctx context.Context, closeConnection func()) context.Context {
	return context.WithValue(ctx, connectionCloserKey{}, closeConnection)
}

// GetCall returns the call whose handler received ctx.
func GetCall(ctx context.Context) *Call {
	call, _ := ctx.Value(callKey{}).(*Call)
	return call
}

// newCall returns a call without a connection, and the context that its handler gets.
func newCall(ctx context.Context, controller *Controller, class Class, remoteAddress string) (*Call, context.Context) {
	c := &Call{controller: controller, class: class, remoteAddress: remoteAddress}
	c.requests = Account{budget: controller.Requests, call: c, quotaBytes: unaryQuotaBytes}
	c.elements = Account{budget: controller.Elements, call: c, quotaBytes: unaryQuotaBytes}
	c.Responses = Account{budget: controller.Responses, call: c, quotaBytes: unaryQuotaBytes}
	c.pages = Account{budget: controller.Pages, call: c}
	c.isRead = class == Unary || class == Traversal || class == ReadStream
	switch class {
	case ReadStream:
		c.Responses.quotaBytes = streamQuotaBytes
	case AppendStream:
		for _, pipelined := range []*Account{&c.requests, &c.elements} {
			pipelined.quotaBytes = streamQuotaBytes
			pipelined.released = make(chan struct{}, 1)
		}
	default:
	}
	ctx, c.cancel = context.WithCancelCause(context.WithValue(ctx, callKey{}, c))
	return c, ctx
}

// newHTTPCall returns a call, and the request that its handler gets.
func newHTTPCall(
	controller *Controller,
	w http.ResponseWriter,
	request *http.Request,
	class Class,
) (*Call, *http.Request) {
	c, ctx := newCall(request.Context(), controller, class, request.RemoteAddr)
	c.input, _ = ctx.Value(inputQueueKey{}).(*InputQueue)
	if request.ProtoMajor == 2 && !class.IsAnonymous() {
		c.closeConnection, _ = ctx.Value(connectionCloserKey{}).(func())
		c.mayWrite = c.closeConnection != nil && (class == Urgent || class == Decision || class == AppendStream)
	}
	c.writer = responseWriter{ResponseWriter: w, progress: &c.progress}
	request = request.WithContext(ctx)
	c.body = newRequestBody(c, request)
	request.Body = &c.body
	return c, request
}

func (c *Call) isNested() bool { return c.writer.ResponseWriter == nil }

// Interrupt ends the call with cause. It does not block, and is safe for concurrent use.
func (c *Call) Interrupt(cause error) {
	c.interruptOnce.Do(func() {
		if c.cancel(cause); c.isNested() {
			return
		}
		c.interrupted = make(chan struct{})
		go func() {
			defer close(c.interrupted)
			// A context does not interrupt a blocked read or write.
			controller := http.NewResponseController(c.writer.ResponseWriter)
			_ = controller.SetReadDeadline(time.Now())
			if !c.mayWrite && (c.closeConnection == nil || !errors.Is(cause, ErrClosing)) {
				_ = controller.SetWriteDeadline(time.Now().Add(errorWriteTimeout))
				return
			}
			time.AfterFunc(errorWriteTimeout, func() {
				if !c.isFlushed.Load() {
					c.closeConnection()
				}
			})
		}()
	})
}

// InterruptOnError ends the call with the first error of check, also while the call is idle or blocked in a write.
// check runs on another goroutine, once per checkInterval.
func (c *Call) InterruptOnError(check func() error) {
	time.AfterFunc(ctxtime.Coalesce(checkInterval), func() {
		if c.body.ctx.Err() != nil {
			return
		}
		if err := check(); err != nil {
			c.Interrupt(err)
		} else {
			c.InterruptOnError(check)
		}
	})
}

// RenewWriteDeadline lets a stream that has a write deadline continue for finalWriteTimeout.
func (c *Call) RenewWriteDeadline() {
	_ = http.NewResponseController(c.writer.ResponseWriter).SetWriteDeadline(time.Now().Add(finalWriteTimeout))
}

func (c *Call) releaseMemory() {
	c.body.endUpload()
	for _, account := range []*Account{&c.requests, &c.elements, &c.Responses, &c.pages} {
		account.close()
	}
	if c.waitBytes > 0 {
		c.controller.waitBytes.Release(c.waitBytes)
	}
}

func (c *Call) endResponse() {
	c.interruptOnce.Do(func() { c.cancel(nil) })
	controller := http.NewResponseController(c.writer.ResponseWriter)
	switch {
	case c.interrupted != nil:
		<-c.interrupted // the writer is invalid once the handler returns
		_ = controller.Flush()
		c.isFlushed.Store(true)
	case c.mayWrite:
		// What follows the flush needs no flow-control window, and the port ends a connection whose socket blocks.
		defer time.AfterFunc(finalWriteTimeout, c.closeConnection).Stop()
		_ = controller.Flush()
	default:
		_ = controller.SetWriteDeadline(time.Now().Add(finalWriteTimeout))
	}
}

// refuse answers a call that was not admitted with err.
func (c *Call) refuse(request *http.Request, err error) {
	c.cancel(err)
	WriteRefusal(c.writer.ResponseWriter, request, err)
	c.endResponse()
}

// BeginWait must precede a wait for an event that may never come. It moves a unary call and its memory
// to the limits of waiting calls, so that waits never take the slots or the memory of other calls.
func (c *Call) BeginWait() error {
	if c.class == ReadStream || c.class == AppendStream {
		return nil
	}
	if c.class == Unary || c.class == Urgent || c.class == Decision {
		if err := c.controller.moveToWaiting(c); err != nil {
			return err
		}
	}
	size := c.requests.getHeldBytes() + c.elements.getHeldBytes() + c.Responses.getHeldBytes()
	if !c.controller.waitBytes.TryAcquire(size) {
		return connect.Errorf(connect.CodeUnavailable,
			"node has reached its limit of %d MiB in waiting calls", maxWaitBytes>>20)
	}
	c.waitBytes += size
	c.releaseRequest()
	c.Responses.releaseAll()
	return nil
}

// TakeRequest hands over the memory of the latest request message, which the caller then releases.
func (c *Call) TakeRequest() RequestMemory {
	memory := c.lastRequest
	c.lastRequest = RequestMemory{}
	return memory
}

func (c *Call) releaseRequest() {
	c.lastRequest.Encoding.Release()
	c.lastRequest.Elements.Release()
}

// ReleaseResponses returns the memory of the responses that were sent or dropped.
func (c *Call) ReleaseResponses() {
	c.Responses.releaseAll()
	c.pages.releaseAll()
}

// DeferFlush lets the following messages of a stream share a packet, until it is called with false.
// Connect flushes after each message and has no such option. It belongs to the goroutine that sends.
func (c *Call) DeferFlush(isDeferred bool) { c.writer.isFlushDeferred = isDeferred }

// GetRefusal returns the error with which admission ended the call of ctx, or nil.
func GetRefusal(ctx context.Context) error {
	switch cause := context.Cause(ctx); connect.CodeOf(cause) {
	case connect.CodeUnavailable, connect.CodeUnauthenticated, connect.CodePermissionDenied:
		return cause
	default:
		return GetCall(ctx).decodingRefusal
	}
}

// LimitStream returns a stream that reserves each request before it is read, and each response until it is
// written. If sendsReceipts is set, no response is refused: the elements of its request cover it.
func LimitStream(ctx context.Context, stream connect.ServerStream, sendsReceipts bool) connect.ServerStream {
	return &limitedStream{ServerStream: stream, ctx: ctx, call: GetCall(ctx), sendsReceipts: sendsReceipts}
}

type limitedStream struct {
	connect.ServerStream
	ctx           context.Context
	call          *Call
	sendsReceipts bool
}

func (s *limitedStream) Receive(message any) error {
	// The request is read first, because unread data would fill the receive window that appends share.
	err := s.call.UseConnection(func() error {
		if !s.call.isNested() {
			s.call.body.prepareMessage()
		}
		return s.ServerStream.Receive(message)
	})
	if err != nil {
		return err
	}
	if s.call.class == Decision {
		return s.call.AwaitIdleTime(s.ctx)
	}
	return s.call.yield(s.ctx)
}

func (s *limitedStream) SendHeaders() error { return s.call.UseConnection(s.ServerStream.SendHeaders) }

func (s *limitedStream) Send(message any) (err error) {
	send := func() error { return s.ServerStream.Send(message) }
	if s.sendsReceipts {
		return s.call.UseConnection(send)
	}
	call := s.call
	call.releaseRequest()
	// A handler that builds a large response has reserved it already.
	response, _ := message.(proto.Message)
	responseBytes := int64(proto.Size(response))
	if size := call.Responses.GetMissingBytes(responseBytes - call.pages.getHeldBytes()); size > 0 {
		var granted Reservation
		// A call that waits keeps its response in memory, so only calls whose number is small may.
		if call.class == ReadStream {
			granted, err = call.Responses.Reserve(s.ctx, size)
		} else {
			granted, err = call.Responses.TryReserve(size)
		}
		if err != nil {
			return err
		}
		defer granted.Release()
	}
	if responseBytes > SmallCallBytes || call.class == ReadStream && !call.controller.promptSends.Allow() {
		if err := call.yield(s.ctx); err != nil {
			return err
		}
	}
	return call.UseConnection(send)
}
