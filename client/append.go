package client

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

// Append adds one record and returns its receipt once it is durable on two nodes. Concurrent calls
// share batches on one stream, but none waits for another's references. After the error "unavailable"
// or the end of ctx, the record may or may not exist; set IdempotencyKey to repeat such a call safely.
// If the key's record has been erased since, the error wraps a [*lacev1.ErasedKeyError].
//
// The client may read request until the call returns.
func (c *Client) Append(ctx context.Context, request *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	if ctx.Err() != nil {
		return nil, describeContextError(ctx, nil)
	}
	call := appendCall{retry: c.newRetrier(), isHedged: c.isHedging()}
	call.start([]*lacev1.AppendRequest{request})
	results, err := call.wait(ctx)
	if err != nil {
		return nil, err
	}
	if err := results[0].GetError().Err(); err != nil {
		return nil, err
	}
	return results[0].GetReceipt(), nil
}

// BatchAppend adds several records, as Append does. Each result has a receipt or an error.
// The records keep their order in the chain unless some of them have to be repeated.
func (c *Client) BatchAppend(
	ctx context.Context,
	request *lacev1.BatchAppendRequest,
) (*lacev1.BatchAppendResponse, error) {
	if ctx.Err() != nil {
		return nil, describeContextError(ctx, nil)
	}
	return c.startBatchAppend(request, false)(ctx)
}

// StartBatchAppend sends a batch and returns a function that completes it as BatchAppend does, so
// that one goroutine can keep several batches in progress. Batches enter the chain in the order of
// these calls, unless one has to be repeated at another node or an earlier batch has references. So they are not
// hedged, and move to a better node only while none is unanswered.
func (c *Client) StartBatchAppend(
	request *lacev1.BatchAppendRequest,
) (wait func(context.Context) (*lacev1.BatchAppendResponse, error)) {
	return c.startBatchAppend(request, true)
}

func (c *Client) startBatchAppend(
	request *lacev1.BatchAppendRequest, isOrdered bool,
) (wait func(context.Context) (*lacev1.BatchAppendResponse, error)) {
	if len(request.GetRecords()) == 0 { // It asks for the head, which no stream returns.
		return func(ctx context.Context) (*lacev1.BatchAppendResponse, error) {
			return c.LaceServiceClient.BatchAppend(ctx, &lacev1.BatchAppendRequest{})
		}
	}
	call := &appendCall{retry: c.newRetrier(), isHedged: c.isHedging() && !isOrdered, isOrdered: isOrdered}
	call.start(request.GetRecords())
	return func(ctx context.Context) (*lacev1.BatchAppendResponse, error) {
		results, err := call.wait(ctx)
		if err != nil {
			return nil, err
		}
		return &lacev1.BatchAppendResponse{Results: results}, nil
	}
}

// appendCall is records on their way to the chain, through one attempt after another.
type appendCall struct {
	retry   retrier
	records []*lacev1.AppendRequest
	size    int
	// refusal is set if no node would accept the records.
	refusal           error
	isProbe, isHedged bool
	// isOrdered keeps the call on the stream of the earlier ones.
	isOrdered bool
	// attempt is the current one, and hedge its copy at another node, or nil.
	attempt, hedge *appendAttempt
	history        writeAttempts
	// countedAt, unless it is nil, has the records in its pendingRecordCount.
	countedAt *node
}

func (a *appendCall) start(requests []*lacev1.AppendRequest) {
	// A message that cannot be encoded, or that the node refuses as a whole, would fail the
	// other calls on the stream too.
	a.records = make([]*lacev1.AppendRequest, len(requests))
	for i, request := range requests {
		if !hasValidStrings(request) {
			a.refusal = connect.Errorf(
				connect.CodeInvalidArgument,
				"kind, idempotency_key or a reference of record %d is not UTF-8",
				i,
			)
		}
		a.records[i] = a.retry.client.withIdempotencyKey(request)
		a.size += proto.Size(a.records[i]) + recordFramingBytes
	}
	a.refusal = cmp.Or(a.refusal,
		lacev1.CheckLimit("number of records", len(a.records), lacev1.MaxBatchRecords),
		lacev1.CheckLimit("request size in bytes", a.size, lacev1.MaxRequestBytes))
	switch {
	case a.refusal != nil:
	case a.isOrdered:
		a.sendInOrder()
	case a.isLarge():
		a.retry.selectLeader()
		a.send()
	default:
		a.retry.index = a.retry.client.selectAppendTarget(a.retry.index)
		a.countedAt = a.retry.node()
		a.countedAt.pendingRecordCount.Add(int32(len(a.records)))
		a.send()
	}
}

// orderedAttempt is the first attempt of a call of StartBatchAppend, without its records.
type orderedAttempt struct {
	nodeIndex int
	done      <-chan struct{}
}

// sendInOrder uses the node of the previous ordered call until that has its answer. At another it could overtake it.
func (a *appendCall) sendInOrder() {
	c := a.retry.client
	if previous := c.lastOrdered.Load(); previous != nil {
		select {
		case <-previous.done:
		default:
			a.retry.index = previous.nodeIndex
		}
	}
	a.send()
	c.lastOrdered.Store(&orderedAttempt{a.attempt.nodeIndex, a.attempt.part.done})
}

// isLarge reports that the call takes a stream of its own kind, so that no small one waits for its transfer.
func (a *appendCall) isLarge() bool { return !a.isOrdered && a.size >= targetBatchBytes }

func (a *appendCall) send() { a.attempt = a.startAttempt(a.retry.index) }

func (a *appendCall) wait(ctx context.Context) ([]*lacev1.AppendResult, error) {
	if a.refusal != nil {
		return nil, a.refusal
	}
	defer a.endProbe()
	if a.countedAt != nil {
		defer a.countedAt.pendingRecordCount.Add(-int32(len(a.records)))
	}
	attempts := &a.history
	for {
		results, err := a.awaitResults(ctx)
		if err == nil {
			a.retry.client.outage.recordSuccess()
			attempts.qualifyResults(results)
			return results, nil
		}
		attempts.recordResults(results)
		if err := a.retry.advance(ctx, err); err != nil {
			return nil, attempts.qualifyError(err)
		}
		attempts.recordFailure(err)
		a.endProbe()
		if a.awaitRetry(ctx); ctx.Err() != nil {
			return nil, attempts.qualifyError(describeContextError(ctx, err))
		}
		// Repeating all records is safe: those that succeeded return their receipts again.
		a.send()
	}
}

// awaitResults ends the current attempt. With a record's retryable error it returns the results too.
func (a *appendCall) awaitResults(ctx context.Context) ([]*lacev1.AppendResult, error) {
	if a.isHedged && !a.isLarge() { // A second copy would share the links that delay the first.
		a.hedgeIfOverdue(ctx)
	}
	if a.hedge != nil {
		if results, isFinal := a.awaitHedged(ctx); isFinal {
			return results, nil
		}
	}
	return a.attempt.wait(ctx)
}

// awaitRetry passes the outageGate once each node has failed the call and the first again.
func (a *appendCall) awaitRetry(ctx context.Context) {
	c := a.retry.client
	if a.retry.failureCount <= len(c.nodes) {
		return
	}
	var timeout <-chan time.Time
	if c.options.RetryTimeout > 0 {
		timeout = time.After(c.options.RetryTimeout - time.Since(a.retry.firstFailure))
	}
	a.isProbe = c.outage.wait(ctx, c.lifetime, timeout)
}

func (a *appendCall) endProbe() {
	if a.isProbe {
		a.isProbe = false
		a.retry.client.outage.endProbe()
	}
}

func (c *Client) withIdempotencyKey(request *lacev1.AppendRequest) *lacev1.AppendRequest {
	if request.GetIdempotencyKey() != "" {
		return request
	}
	return &lacev1.AppendRequest{
		Kind:           request.GetKind(),
		EffectiveAt:    request.GetEffectiveAt(),
		Terms:          request.GetTerms(),
		Payload:        request.GetPayload(),
		References:     request.GetReferences(),
		IdempotencyKey: c.keyPrefix + strconv.FormatUint(c.keyCount.Add(1), 36),
		KeyOwner:       request.GetKeyOwner(),
		KeepsOrder:     request.GetKeepsOrder(),
		OmitSignature:  request.GetOmitSignature(),
	}
}

func hasValidStrings(request *lacev1.AppendRequest) bool {
	return utf8.ValidString(request.GetKind()) && utf8.ValidString(request.GetIdempotencyKey()) &&
		!slices.ContainsFunc(request.GetReferences(), func(reference string) bool { return !utf8.ValidString(reference) })
}

func findRetryableError(results []*lacev1.AppendResult) error {
	for _, result := range results {
		if err := result.GetError().Err(); err != nil && connect.CodeOf(err) == connect.CodeUnavailable {
			return err
		}
	}
	return nil
}
