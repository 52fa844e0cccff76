package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

// The budgets count encoded bytes. In memory a message takes up to four times as much.
var (
	// A request may be in the sequencer for 5 s.
	requestLimits = budgetLimits{
		description: "40 MiB of requests in progress",
		smallBytes:  8 << 20,
		largeBytes:  2 * lacev1.MaxRequestBytes,
		maxWait:     time.Second,
		maxStall:    5 * time.Second,
	}
	elementLimits = budgetLimits{
		description: "24 MiB of decoded fields in progress",
		smallBytes:  8 << 20,
		largeBytes:  maxElementBytes,
		maxWait:     time.Second,
		maxStall:    5 * time.Second,
	}
	responseLimits = budgetLimits{
		description: "28 MiB of responses in progress",
		smallBytes:  4 << 20,
		largeBytes:  24 << 20,
		maxWait:     3 * time.Second,
		maxStall:    2 * time.Second,
	}
)

const (
	// Each call has a quota in every budget, which stalled clients cannot take from it. The limits
	// on calls and on streams bound the sum. A stream's quota also keeps it out of the small pools.
	unaryQuotaBytes, streamQuotaBytes = 4 << 10, smallCallBytes
)

// memoryLimits bounds the memory of all calls. A call takes from the budgets in the order of
// the fields, so that no calls wait for each other in a cycle.
type memoryLimits struct {
	requests, elements *budget
	// logSlots are for reads of the log. querySlots are for those that can take seconds, such as
	// reads of an index or through the sequencer, which then do not delay watches.
	logSlots, querySlots, contentSlots *semaphore.Weighted
	responses                          *budget
	uploads                            *uploadCounter
}

func newMemoryLimits() *memoryLimits {
	return &memoryLimits{
		requests: newBudget(requestLimits), elements: newBudget(elementLimits), responses: newBudget(responseLimits),
		logSlots: semaphore.NewWeighted(slotCount), querySlots: semaphore.NewWeighted(slotCount),
		contentSlots: semaphore.NewWeighted(contentSlotCount), uploads: &uploadCounter{countsByAddress: map[string]int{}},
	}
}

// callMemory is what one call holds of the memoryLimits.
type callMemory struct {
	requests, elements, responses account
	progress                      progress

	// The fields below belong to the handler's goroutine.

	body *budgetedBody
	// lastRequest is the memory of the latest request message.
	lastRequest requestMemory
	// decodingRefusal replaces the codec's error, which Connect reports as invalid_argument.
	decodingRefusal error
}

type requestMemory struct{ encoding, elements *reservation }

func (m requestMemory) release() {
	m.encoding.release()
	m.elements.release()
}

type callMemoryKey struct{}

func (l *memoryLimits) newCallMemory(evict func(error)) *callMemory {
	m := &callMemory{}
	m.requests = account{budget: l.requests, quotaBytes: unaryQuotaBytes, evict: evict, progress: &m.progress}
	m.elements = account{budget: l.elements, quotaBytes: unaryQuotaBytes, evict: evict, progress: &m.progress}
	m.responses = account{budget: l.responses, quotaBytes: unaryQuotaBytes, evict: evict, progress: &m.progress}
	return m
}

// setStreamType adapts the accounts to a call, before it reserves anything.
func (m *callMemory) setStreamType(streamType connect.StreamType) {
	switch streamType {
	case connect.StreamTypeServer:
		m.responses.quotaBytes = streamQuotaBytes
	case connect.StreamTypeBidi:
		for _, pipelined := range []*account{&m.requests, &m.elements} {
			pipelined.quotaBytes, pipelined.released = streamQuotaBytes, make(chan struct{}, 1)
		}
	default:
	}
}

// getCallMemory returns what Server.ServeHTTP attached to the context of a call.
func getCallMemory(ctx context.Context) *callMemory {
	memory, _ := ctx.Value(callMemoryKey{}).(*callMemory)
	return memory
}

func (m *callMemory) close() {
	m.requests.close()
	m.elements.close()
	m.responses.close()
}

// budgetedStream reserves each request before it is read, and each response until it is written.
type budgetedStream struct {
	connect.ServerStream
	ctx      context.Context
	memory   *callMemory
	isStream bool
	// sendsReceipts is set for appends. A receipt is never refused: its request's elements cover it.
	sendsReceipts bool
}

func (s *budgetedStream) Receive(message any) error {
	s.memory.body.prepareMessage()
	return s.ServerStream.Receive(message)
}

func (s *budgetedStream) Send(message any) (err error) {
	if s.sendsReceipts {
		return s.ServerStream.Send(message)
	}
	s.memory.lastRequest.release()
	responses := &s.memory.responses
	// A handler that builds a large response has reserved it already.
	if size := responses.getMissingBytes(measureMessage(message)); size > 0 {
		var granted *reservation
		// A waiting call keeps its response in memory, so only calls whose number is small may wait.
		if s.isStream {
			granted, err = responses.reserve(s.ctx, size)
		} else {
			granted, err = responses.tryReserve(size)
		}
		if err != nil {
			return err
		}
		defer granted.release()
	}
	return s.ServerStream.Send(message)
}

func measureMessage(message any) int64 {
	response, _ := message.(proto.Message)
	return int64(proto.Size(response))
}
