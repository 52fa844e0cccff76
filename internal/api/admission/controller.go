// Package admission bounds the number, the memory and the CPU time of a node's API calls, so that clients that
// overload the node, stall or wait leave room for the others.
//
// A [Controller] admits each call by its [Class]. The [Call] then reserves memory before it uses it:
// each request before it is read, its fields before they are decoded, and each page before it is filled.
// It takes from the budgets in that order, so that no calls wait for each other in a cycle.
package admission

import (
	"cmp"
	"errors"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/salvora/blocklace/api/lacev1"
)

// Class is a kind of call with its own limit, so that one kind cannot exclude another.
type Class int

const (
	// Unary is a read with one response.
	Unary Class = iota
	// Urgent is a unary call that does not queue with the reads: it changes something, or reports the status.
	Urgent
	// Decision is a unary write that takes several times the CPU time of an append. It starts only when sync and appends
	// leave time for it, and then has their priority, so that started work completes.
	Decision
	// Traversal is a unary call that keeps about 100 KiB of state for as long as it runs.
	Traversal
	// ReadStream is a stream of responses.
	ReadStream
	// AppendStream is a stream of pipelined requests and their receipts or results.
	AppendStream
	// Anonymous is a unary call that needs no token. It gets little memory and time.
	Anonymous
	// AnonymousStream is a stream of small responses that needs no token.
	AnonymousStream
	// waiting is a Unary, Urgent or Decision call after Call.BeginWait.
	waiting
	classCount
)

// The limits on calls in progress.
const (
	MaxUnaryCalls = 4096
	MaxWaits      = 4096
	MaxStreams    = 512
	maxTraversals = 512
	// MaxDecisionCalls is about half a second of one core. A longer queue would only delay the refusal.
	MaxDecisionCalls = 1024
	// MaxAnonymousCalls is also the limit of all requests without an accepted token, which take about 20 KiB each.
	MaxAnonymousCalls = 1024
	// MaxCalls is the sum of the limits of all classes.
	MaxCalls = 2*MaxUnaryCalls + MaxDecisionCalls + MaxWaits +
		maxTraversals + MaxAnonymousCalls + 2*MaxStreams + appendStreamReserve
	// appendStreamReserve is how far append streams may exceed MaxStreams, so that readers cannot exclude them.
	appendStreamReserve = 64
	// maxWaitBytes limits the requests and records that waiting calls keep.
	maxWaitBytes = 32 << 20
)

// ErrClosing ends the calls of a closed Controller.
var ErrClosing = connect.NewError(connect.CodeUnavailable, "node is stopping or reopening its data directory")

// Controller admits the calls of one server. It is safe for concurrent use.
type Controller struct {
	// The budgets count encoded bytes. In memory a message takes up to four times as much.
	Requests, Elements, Responses *Budget
	// Pages extends pages beyond their minimum. No call waits for it, so a slow reader delays nobody.
	Pages *Budget
	// IsOverloaded reports whether sync is short of CPU time. It may be nil.
	IsOverloaded func() bool

	// Streams have their own queue, so that a backlog of other reads does not delay a watch.
	reads, streams, decisions *readQueue
	// promptSends counts the small responses of streams that skip that queue, which a busy node's writes would fill.
	promptSends *rate.Limiter
	slots       [sourceCount]*semaphore.Weighted
	waitBytes   *semaphore.Weighted
	// maxOccupiedConnections limits the connections with a wait or a read stream. Over HTTP/1.1 each
	// such call has its own, and they would otherwise fill the port.
	maxOccupiedConnections int
	ended                  sync.WaitGroup

	mutex    sync.Mutex
	isClosed bool
	calls    map[*Call]struct{}
	counts   [classCount]int
	// longCalls and uploads count by the remote address of a connection.
	longCalls, uploads connectionCounts
}

// NewController returns a controller for a port that accepts maxConnections, or any number if that is 0.
func NewController(maxConnections int) *Controller {
	c := &Controller{
		// The stall timeouts of requests and elements are the 5 s that a request may be in the sequencer.
		Requests: NewBudget(BudgetLimits{
			Description: "40 MiB of requests in progress",
			SmallBytes:  8 << 20, LargeBytes: 2 * lacev1.MaxRequestBytes,
			MaxWait: time.Second, MaxStall: 5 * time.Second,
		}),
		Elements: NewBudget(BudgetLimits{
			Description: "24 MiB of decoded fields in progress",
			SmallBytes:  8 << 20, LargeBytes: maxElementBytes,
			MaxWait: time.Second, MaxStall: 5 * time.Second,
		}),
		Responses: NewBudget(BudgetLimits{
			Description: "24 MiB of responses in progress",
			SmallBytes:  4 << 20, LargeBytes: 20 << 20,
			MaxWait: 3 * time.Second, MaxStall: 2 * time.Second,
		}),
		// A client that processes each page before it reads the next is silent meanwhile, hence the long timeout.
		Pages: NewBudget(BudgetLimits{
			Description: "12 MiB of large pages in progress",
			LargeBytes:  12 << 20, MaxStall: time.Minute,
		}),
		streams:                newReadQueue(),
		promptSends:            rate.NewLimiter(promptSendsPerSecond, promptSendBurst),
		decisions:              newReadQueue(),
		reads:                  newReadQueue(),
		waitBytes:              semaphore.NewWeighted(maxWaitBytes),
		maxOccupiedConnections: cmp.Or(maxConnections*3/4, MaxCalls),
		calls:                  map[*Call]struct{}{},
		longCalls:              connectionCounts{},
		uploads:                connectionCounts{},
	}
	for source, count := range slotCounts {
		c.slots[source] = semaphore.NewWeighted(count)
	}
	return c
}

// Serve passes a call to handler, or refuses it without reading its request.
// The handler gets the Call from the request's context.
func (c *Controller) Serve(w http.ResponseWriter, request *http.Request, class Class, handler http.Handler) {
	call, request := newHTTPCall(c, w, request, class)
	if err := c.addCall(call); err != nil {
		call.refuse(request, err)
		return
	}
	defer c.endCall(call, call.endResponse)
	call.yieldToInput(request)
	handler.ServeHTTP(&call.writer, request)
}

func (c *Controller) endCall(call *Call, endResponse func()) {
	if call.detachedHandler == nil {
		defer c.removeCall(call)
		call.releaseMemory()
		endResponse()
		return
	}
	endResponse()
	go func() {
		<-call.detachedHandler
		call.releaseMemory()
		c.removeCall(call)
	}()
}

// WriteRefusal answers a call with err, in the call's own protocol, without reading its request. The response
// is buffered, and has the timeout of any other response to that call. The "unavailable" of a write gets
// lacev1.NotSubmittedSuffix, without which the client could report no later refusal as final.
func WriteRefusal(w http.ResponseWriter, request *http.Request, err error) {
	path := request.URL.Path
	isWrite := lacev1.ReportsSubmission(path) || path == lacev1.LaceServiceStreamAppendProcedure
	refusal, isCoded := errors.AsType[*connect.Error](err)
	if isWrite && isCoded && refusal.Code() == connect.CodeUnavailable {
		err = connect.NewError(connect.CodeUnavailable, refusal.Message()+lacev1.NotSubmittedSuffix)
	}
	_ = connecthttp.NewErrorWriter().Write(w, request, err) // fails only if the caller is gone
}

func (c *Controller) addCall(call *Call) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return ErrClosing
	}
	if err := c.checkLimits(call.class, call.remoteAddress); err != nil {
		return err
	}
	c.countCall(call, 1)
	c.calls[call] = struct{}{}
	c.ended.Add(1)
	return nil
}

func (c *Controller) removeCall(call *Call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.countCall(call, -1)
	delete(c.calls, call)
	c.ended.Done()
}

func (c *Controller) moveToWaiting(call *Call) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.checkLimits(waiting, call.remoteAddress); err != nil {
		return err
	}
	c.countCall(call, -1)
	call.class = waiting
	c.countCall(call, 1)
	return nil
}

// checkLimits requires c.mutex.
func (c *Controller) checkLimits(class Class, remoteAddress string) error {
	count, limit, description := c.counts[class], MaxUnaryCalls, "calls in progress"
	streamCount := c.counts[ReadStream] + c.counts[AppendStream]
	switch class {
	case waiting:
		limit, description = MaxWaits, "waiting calls"
	case Decision:
		limit, description = MaxDecisionCalls, "proposals and verdicts in progress"
	case Traversal:
		limit, description = maxTraversals, "GetWitnesses calls in progress"
	case Anonymous:
		limit, description = MaxAnonymousCalls, "health checks in progress"
	case AnonymousStream:
		// Callers without a token must not be able to occupy most connections.
		limit, description = min(MaxStreams, c.maxOccupiedConnections*2/3), "health watches"
	case ReadStream:
		count, limit, description = streamCount, MaxStreams, "streams"
	case AppendStream:
		count, limit, description = streamCount, MaxStreams+appendStreamReserve, "streams"
	default:
	}
	if count < limit && class.isLong() && c.longCalls[remoteAddress] == 0 {
		count, limit, description = len(c.longCalls), c.maxOccupiedConnections, "connections with a wait or a watch"
	}
	if count >= limit {
		return connect.Errorf(connect.CodeUnavailable, "node has reached its limit of %d %s", limit, description)
	}
	return nil
}

// IsAnonymous reports whether a call of the class needs no token.
func (c Class) IsAnonymous() bool { return c == Anonymous || c == AnonymousStream }

// isLong reports whether a call of the class can last for minutes without any work by its client.
func (c Class) isLong() bool { return c == waiting || c == Traversal || c == ReadStream }

// countCall requires c.mutex.
func (c *Controller) countCall(call *Call, change int) {
	c.counts[call.class] += change
	call.input.countCall(change)
	if call.class.isLong() {
		c.longCalls.add(call.remoteAddress, change)
	}
}

// countUpload changes the number of request messages that a connection is sending, and returns it.
func (c *Controller) countUpload(remoteAddress string, change int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.uploads.add(remoteAddress, change)
}

// Usage is a snapshot of what a Controller has admitted.
type Usage struct {
	CallCount, WaitCount, UploadingConnectionCount int
}

// GetUsage returns the current usage. CallCount includes WaitCount.
func (c *Controller) GetUsage() Usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Usage{CallCount: len(c.calls), WaitCount: c.counts[waiting], UploadingConnectionCount: len(c.uploads)}
}

// Close ends the calls in progress with ErrClosing, and waits for them.
func (c *Controller) Close() {
	c.mutex.Lock()
	c.isClosed = true
	for call := range c.calls {
		call.Interrupt(ErrClosing)
	}
	c.mutex.Unlock()
	c.ended.Wait()
}

// connectionCounts has no entry with the value 0.
type connectionCounts map[string]int

func (c connectionCounts) add(remoteAddress string, change int) int {
	count := c[remoteAddress] + change
	if count == 0 {
		delete(c, remoteAddress)
	} else {
		c[remoteAddress] = count
	}
	return count
}
