package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// avoidDuration outlasts an election, during which followers still name a failed leader.
	avoidDuration    = 2 * time.Second
	maxAvoidDuration = 32 * time.Second
	trialDuration    = 10 * time.Second
	minBackoff       = 5 * time.Millisecond
	maxBackoff       = 100 * time.Millisecond
	// maxReadBackoff ends the exponential backoff of a read that every node has refused.
	maxReadBackoff = 500 * time.Millisecond
	// maxConcurrentAttempts limits the unary calls of one procedure that are at the nodes, except those with a wait.
	// The others queue in the client, where they cost the nodes nothing and are not ahead of appends on a connection.
	maxConcurrentAttempts = 256
)

var errClosed = connect.NewError(connect.CodeCanceled, "client is closed")

// retrier selects the node for each attempt of one call.
type retrier struct {
	client       *Client
	index        int
	failureCount int
	firstFailure time.Time
	// triesAllAtOnce is set if one failed attempt has been to every node, so that a backoff follows each.
	triesAllAtOnce bool
}

func (c *Client) newRetrier() retrier {
	return retrier{client: c, index: int(c.preferred.Load())}
}

// newReadRetrier starts at the node that last won a hedged read or watch.
func (c *Client) newReadRetrier() retrier {
	if !c.isHedging() {
		return c.newRetrier()
	}
	return retrier{client: c, index: int(c.reader.Load())}
}

func (c *Client) isHedging() bool {
	return !c.options.DisableHedging && len(c.nodes) > 1 && len(c.nodes) <= lacev1.MaxJoinedCursors
}

func (r *retrier) node() *node { return r.client.nodes[r.index] }

// advance moves to the next node after a failed attempt. It returns the call's final error
// if there is to be no further attempt.
func (r *retrier) advance(ctx context.Context, failure error) error {
	c := r.client
	if c.lifetime.Err() != nil {
		return errClosed
	}
	if ctx.Err() != nil {
		return describeContextError(ctx, nil)
	}
	if !isRetryable(failure) {
		return failure
	}
	if strings.Contains(failure.Error(), lacev1.CheckContinuesHint) {
		return nil // The node has made progress, which the next one lacks.
	}
	now := time.Now()
	r.failureCount++
	if r.failureCount == 1 {
		r.firstFailure = now
	}
	triedAll := r.failureCount >= len(c.nodes)
	r.node().recordFailure(ctx, failure)
	trustsNone := !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.isUntrusted.Load() })
	if triedAll && (trustsNone || c.options.RetryTimeout > 0 && now.Sub(r.firstFailure) > c.options.RetryTimeout) {
		return connect.Errorf(connect.CodeUnavailable, "no node succeeded in %d attempts; %s: %v",
			r.failureCount, r.node().baseURL, failure).WithCause(failure)
	}
	next := c.selectNodeAfter(r.index, now)
	c.preferred.CompareAndSwap(int32(r.index), int32(next))
	c.reader.CompareAndSwap(int32(r.index), int32(next))
	r.index = next
	if !triedAll && !r.triesAllAtOnce {
		return nil
	}
	backoff := min(maxBackoff, minBackoff*time.Duration(r.failureCount))
	if r.triesAllAtOnce {
		backoff = min(maxReadBackoff, max(minHedgeDelay, now.Sub(r.firstFailure)))
	}
	select {
	case <-time.After(backoff/2 + rand.N(backoff/2)):
		return nil
	case <-ctx.Done():
		return describeContextError(ctx, failure)
	}
}

// selectNodeAfter returns the next node in rotation that is not avoided, or else simply the next.
func (c *Client) selectNodeAfter(index int, now time.Time) int {
	for step := 1; step <= len(c.nodes); step++ {
		if candidate := (index + step) % len(c.nodes); !c.nodes[candidate].isAvoided(now) {
			return candidate
		}
	}
	return (index + 1) % len(c.nodes)
}

func (c *Client) followLeaderHint(index uint32) {
	if c.options.IgnoreLeaderHint || len(c.nodes) != clusterSize || index >= clusterSize {
		return
	}
	c.leader.Store(c.nodes[index])
	now := time.Now()
	if selected := c.selectAppendNode(int(index), now); !c.nodes[selected].isAvoided(now) {
		c.preferred.Store(int32(selected))
		c.pool.firstIndex.Store(int32(selected))
	}
	c.spareLeaderOfReads(int(index), now)
}

// isRetryable reports whether another node may succeed where one returned err.
func isRetryable(err error) bool {
	return isConnectionError(err) || connect.CodeOf(err) == connect.CodeUnavailable
}

// isConnectionError reports whether err arose in the client's transport. An error that a server
// sent has no cause, because causes are never serialized.
func isConnectionError(err error) bool {
	rpcError, ok := errors.AsType[*connect.Error](err)
	return !ok || rpcError.Unwrap() != nil && rpcError.Code() != connect.CodeResourceExhausted
}

func describeContextError(ctx context.Context, lastFailure error) error {
	code := connect.CodeCanceled
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		code = connect.CodeDeadlineExceeded
	}
	message := ctx.Err().Error()
	if lastFailure != nil {
		message += "; last attempt: " + lastFailure.Error()
	}
	return connect.NewError(code, message).WithCause(ctx.Err())
}

// failoverTransport repeats unary calls across nodes. It opens streams on the preferred node, unless that is avoided.
type failoverTransport struct{ client *Client }

func (t failoverTransport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	c := t.client
	if spec.StreamType == connect.StreamTypeUnary {
		return &unaryCall{client: c, ctx: ctx, spec: spec}, nil
	}
	index, now := int(c.preferred.Load()), time.Now()
	if c.nodes[index].isAvoided(now) {
		index = c.selectNodeAfter(index, now)
	}
	return monitoredTransport{c, c.nodes[index]}.NewClientStream(ctx, spec)
}

// unaryCall holds its request until Receive, which makes all attempts.
type unaryCall struct {
	client  *Client
	ctx     context.Context
	spec    connect.Spec
	request proto.Message
	// deadline is the end of the request's wait, or zero if it has none.
	deadline time.Time
	received bool
}

func (u *unaryCall) SendHeaders() error { return nil }
func (u *unaryCall) CloseSend() error   { return nil }
func (u *unaryCall) Close() error       { return nil }

func (u *unaryCall) Send(request any) error {
	u.request, _ = request.(proto.Message)
	if waiting, canWait := request.(waitingRequest); canWait {
		// A wait outside the limits goes to the node unchanged, which refuses it.
		if wait := waiting.GetWait().AsDuration(); wait > 0 && wait <= lacev1.MaxWait {
			u.deadline = time.Now().Add(wait)
		}
	}
	return nil
}

func (u *unaryCall) Receive(response any) error {
	if u.received {
		return io.EOF
	}
	u.received = true
	message, _ := response.(proto.Message)
	retry, isHedged := u.client.newRetrier(), u.client.isHedging() && hedgedProcedures[u.spec.Procedure]
	if isHedged {
		retry = u.client.newReadRetrier()
		retry.triesAllAtOnce = true
	}
	var attempts writeAttempts
	for {
		start := time.Now()
		err := u.runAttempt(&retry, isHedged, message)
		if err == nil {
			err = checkKindsApplied(u.request, message)
		}
		if err == nil {
			return nil
		}
		if time.Now().Before(u.deadline) && time.Since(start) > lacev1.HeartbeatInterval {
			retry.failureCount = 0 // a node served the wait for a long time, so this is a new outage
		}
		if err := retry.advance(u.ctx, err); err != nil {
			return attempts.qualifyError(addErasedKeyCause(err))
		}
		if lacev1.ReportsSubmission(u.spec.Procedure) {
			attempts.recordFailure(err)
		}
	}
}

func (u *unaryCall) runAttempt(retry *retrier, isHedged bool, response proto.Message) error {
	if u.deadline.IsZero() || u.spec.Procedure == lacev1.LaceServiceRecordVerdictProcedure {
		slots := u.client.getAttemptSlots(u.spec.Procedure)
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-u.ctx.Done():
			return u.ctx.Err()
		}
		if isHedged && len(slots) > maxConcurrentAttempts/2 {
			retry.index = rand.IntN(len(u.client.nodes)) // one node does not keep up
		}
		if now := time.Now(); retry.failureCount == 0 && retry.node().isAvoided(now) {
			retry.index = u.client.selectNodeAfter(retry.index, now) // the node failed while the call was queued
		}
	}
	if isHedged {
		return u.callHedged(retry.index, response)
	}
	if spreadProcedures[u.spec.Procedure] {
		if retry.failureCount == 0 {
			retry.index = u.client.selectLessLoaded(retry.index)
		}
		retry.node().spreadCallCount.Add(1)
		defer retry.node().spreadCallCount.Add(-1)
	}
	return u.callNode(u.ctx, retry.index, u.getRequest(), response)
}

func (c *Client) getAttemptSlots(procedure string) chan struct{} {
	stored, isKnown := c.attemptSlots.Load(procedure)
	if !isKnown {
		slotCount := maxConcurrentAttempts
		if procedure == lacev1.LaceServiceRecordVerdictProcedure {
			slotCount = maxConcurrentVerdicts
		}
		stored, _ = c.attemptSlots.LoadOrStore(procedure, make(chan struct{}, slotCount))
	}
	slots, _ := stored.(chan struct{})
	return slots
}

func (u *unaryCall) callNode(ctx context.Context, nodeIndex int, request, response proto.Message) error {
	monitor := u.client.newAttemptMonitor(ctx, u.client.nodes[nodeIndex])
	defer monitor.cancel(nil)
	start := time.Now()
	err := monitor.awaitResponse(func() error { return u.sendRequest(monitor.ctx, monitor.target, request, response) })
	if err == nil && u.deadline.IsZero() {
		u.client.recordCallDuration(nodeIndex, time.Since(start))
	}
	return err
}

func (u *unaryCall) sendRequest(ctx context.Context, target *node, request, response proto.Message) error {
	if err := target.calls.callUnary(ctx, u.spec.Procedure, request, response); !errors.Is(err, errNotStreamed) {
		return err
	}
	// An abandoned attempt can still touch its CallInfo, so each attempt has its own.
	ctx, _ = connect.NewClientContext(ctx)
	err := target.rpc.CallUnary(ctx, u.spec, request, response)
	// Connect reports a request that it cannot encode like a failed connection.
	if err != nil && connect.CodeOf(err) == connect.CodeInternal {
		if _, err := proto.Marshal(request); err != nil {
			return connect.Errorf(connect.CodeInvalidArgument, "encode the request: %v", err)
		}
	}
	return err
}
