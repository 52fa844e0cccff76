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
		description: "40 MiB of requests in progress", smallBytes: 8 << 20, largeBytes: 2 * lacev1.MaxRequestBytes, maxWait: time.Second, maxStall: 5 * time.Second,
	}
	elementLimits = budgetLimits{
		description: "24 MiB of decoded fields in progress", smallBytes: 8 << 20, largeBytes: maxElementBytes, maxWait: time.Second, maxStall: 5 * time.Second,
	}
	responseLimits = budgetLimits{
		description: "28 MiB of responses in progress", smallBytes: 4 << 20, largeBytes: 24 << 20, maxWait: 3 * time.Second, maxStall: 2 * time.Second,
	}
	// An export can exceed the response budget, so it takes the only unit of its own.
	exportLimits = budgetLimits{description: "one export in progress", largeBytes: 1, maxWait: 30 * time.Second, maxStall: 20 * time.Second}
)

const (
	// The size of a response is known only once it is built, so few large ones are built at a time.
	slotCount = 4
	// contentSlotCount keeps reads of large records from occupying the sequencer for seconds.
	contentSlotCount = 32
	maxSlotWait      = 10 * time.Second
)

// memoryLimits bounds the memory of all calls. A call takes from the budgets in the order of
// the fields, so that no calls wait for each other in a cycle.
type memoryLimits struct {
	requests, elements, exports *budget
	// logSlots are for reads of the log. querySlots are for those that can take seconds, such as
	// reads of an index or through the sequencer, which then do not delay watches.
	logSlots, querySlots, contentSlots *semaphore.Weighted
	responses                          *budget
	uploads                            *uploadCounter
}

func newMemoryLimits() *memoryLimits {
	return &memoryLimits{
		requests: newBudget(requestLimits), elements: newBudget(elementLimits), responses: newBudget(responseLimits),
		exports: newBudget(exportLimits), logSlots: semaphore.NewWeighted(slotCount), querySlots: semaphore.NewWeighted(slotCount),
		contentSlots: semaphore.NewWeighted(contentSlotCount), uploads: &uploadCounter{countsByAddress: map[string]int{}},
	}
}

// callMemory is what one call holds of the memoryLimits.
type callMemory struct {
	requests, elements, exports, responses account
	progress                               progress

	// The fields below belong to the handler's goroutine.

	body *budgetedBody
	// lastRequest is the memory of the latest request message.
	lastRequest requestMemory
	// decodingRefusal replaces the codec's error, which Connect reports as invalid_argument.
	decodingRefusal error
	// slot is held while the call builds a large response.
	slot *semaphore.Weighted
	// retainedBytes is what the handler keeps besides the response while it sends.
	retainedBytes int64
}

type requestMemory struct{ encoding, elements *reservation }

func (m requestMemory) release() {
	m.encoding.release()
	m.elements.release()
}

type callMemoryKey struct{}

func (l *memoryLimits) newCallMemory(evict func(error)) *callMemory {
	m := &callMemory{}
	m.requests = account{budget: l.requests, evict: evict, progress: &m.progress}
	m.elements = account{budget: l.elements, evict: evict, progress: &m.progress}
	m.exports = account{budget: l.exports, evict: evict, progress: &m.progress}
	m.responses = account{budget: l.responses, evict: evict, progress: &m.progress}
	return m
}

// getCallMemory returns what Server.ServeHTTP attached to the context of a call.
func getCallMemory(ctx context.Context) *callMemory {
	memory, _ := ctx.Value(callMemoryKey{}).(*callMemory)
	return memory
}

func (m *callMemory) close() {
	m.requests.close()
	m.elements.close()
	m.exports.close()
	m.responses.close()
	m.releaseSlot()
}

// acquireSlot waits for one of slots. The call keeps it until its next response is reserved.
// onWait, unless it is nil, runs before a wait.
func (m *callMemory) acquireSlot(ctx context.Context, slots *semaphore.Weighted, onWait func()) error {
	if !slots.TryAcquire(1) {
		if onWait != nil {
			onWait()
		}
		waitContext, cancel := context.WithTimeout(ctx, maxSlotWait)
		defer cancel()
		if slots.Acquire(waitContext, 1) != nil {
			return connect.Errorf(connect.CodeUnavailable, "node has been building other responses for %v", maxSlotWait)
		}
	}
	m.slot = slots
	return nil
}

func (m *callMemory) releaseSlot() {
	if m.slot != nil {
		m.slot.Release(1)
		m.slot = nil
	}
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
	memory := s.memory
	memory.lastRequest.release()
	defer memory.responses.releaseAll()
	response, _ := message.(proto.Message)
	size := int64(proto.Size(response)) + memory.retainedBytes
	// A handler that reads content or exports has reserved its response already.
	if size > memory.responses.getHeldBytes() && memory.exports.getHeldBytes() == 0 {
		memory.responses.releaseAll()
		// A waiting call keeps its response in memory, so only calls whose number is small may wait.
		if memory.slot != nil || s.isStream {
			_, err = memory.responses.reserve(s.ctx, size)
		} else {
			_, err = memory.responses.tryReserve(size)
		}
	}
	if memory.releaseSlot(); err != nil {
		return err
	}
	return s.ServerStream.Send(message)
}
