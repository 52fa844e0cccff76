package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// An append is overdue after minAppendHedgeShare of FailoverTimeout, which precedes the end of the earliest election,
	// and after appendHedgeFactor times the response time of the faster of the two nodes.
	minAppendHedgeShare = 0.3
	appendHedgeFactor   = 3
	// trialHedgeDivisor shortens that delay at a node that has been slow before, so that trying it again costs little.
	trialHedgeDivisor = 8
	// hedgeBytesPerSecond gives the unanswered records of a stream time to reach two followers at 10 Mbit/s. It also
	// keeps hedges from doubling a load that is itself the cause of the delay.
	hedgeBytesPerSecond = 4_000_000 / 8
	// responseTimeLifetime is how long a response time describes a node that gets no appends.
	responseTimeLifetime = 10 * time.Second
	// overdueWaitDivisor shortens the hedge delay to the wait for an overdue node's receipt, which adds to a failover.
	overdueWaitDivisor = 15
	// resumeDelay lets a client that has itself stalled read the responses that have arrived meanwhile.
	resumeDelay = 10 * time.Millisecond
)

// responseTimer smooths the response times of a node's appends. It is safe for concurrent use.
type responseTimer struct {
	mutex      sync.Mutex
	smoothed   time.Duration
	recordedAt time.Time
}

func (t *responseTimer) record(responseTime time.Duration) {
	const smoothing = 8
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.recordedAt) > responseTimeLifetime {
		t.smoothed = responseTime
	}
	t.smoothed, t.recordedAt = t.smoothed+(responseTime-t.smoothed)/smoothing, time.Now()
}

// getResponseTime returns 0 if there is no recent one.
func (t *responseTimer) getResponseTime() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.recordedAt) > responseTimeLifetime {
		return 0
	}
	return t.smoothed
}

// appendAttempt is a call's records on the stream of one node.
type appendAttempt struct {
	nodeIndex int
	stream    *appendStream
	part      *batchPart
	// offset and count locate the records in part.
	offset, count int
	startedAt     time.Time
	// queuedBytes is what the stream had unanswered once it had these records.
	queuedBytes int
}

func (a *appendCall) startAttempt(nodeIndex int) *appendAttempt {
	c := a.retry.client
	attempt := &appendAttempt{nodeIndex: nodeIndex, count: len(a.records), startedAt: time.Now()}
	attempt.stream = c.getAppendStream(c.nodes[nodeIndex], a.isLarge())
	attempt.part, attempt.offset, attempt.queuedBytes = attempt.stream.enqueue(a.records, a.size)
	return attempt
}

// wait ends the attempt. With a record's retryable error it returns the results too.
func (t *appendAttempt) wait(ctx context.Context) ([]*lacev1.AppendResult, error) {
	results, err := t.part.wait(ctx)
	if err != nil {
		t.abandon()
		return nil, err
	}
	results = slices.Clip(results[t.offset:][:t.count])
	return results, findRetryableError(results)
}

// abandon ends the client's use of the caller's requests.
func (t *appendAttempt) abandon() { t.stream.copyUnsent(t.part, t.offset, t.count) }

// waitFor reports whether the attempt ends before ctx, and within timeout.
func (t *appendAttempt) waitFor(ctx context.Context, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-t.part.done:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

// hedgeIfOverdue returns once the attempt or ctx has ended, or the records are on their way to a second node.
func (a *appendCall) hedgeIfOverdue(ctx context.Context) {
	c, attempt := a.retry.client, a.attempt
	minDelay := c.getMinAppendHedgeDelay()
	if c.nodes[attempt.nodeIndex].isOnTrial(attempt.startedAt) {
		minDelay /= trialHedgeDivisor
	}
	dueAt := attempt.startedAt.Add(minDelay)
	for !attempt.waitFor(ctx, time.Until(dueAt)) && ctx.Err() == nil {
		now := time.Now()
		if now.Sub(dueAt) > resumeDelay && attempt.waitFor(ctx, resumeDelay) {
			return
		}
		otherIndex := c.selectNodeAfter(attempt.nodeIndex, now)
		if otherIndex == attempt.nodeIndex {
			otherIndex = (otherIndex + 1) % len(c.nodes) // An avoided node may have recovered.
		}
		responseTime := min(
			c.nodes[attempt.nodeIndex].appendTimer.getResponseTime(), c.nodes[otherIndex].appendTimer.getResponseTime())
		transferTime := time.Duration(attempt.queuedBytes) * time.Second / hedgeBytesPerSecond
		dueAt = attempt.startedAt.Add(max(minDelay, appendHedgeFactor*responseTime) + transferTime)
		if !now.Before(dueAt) {
			a.hedge = a.startAttempt(otherIndex)
			return
		}
	}
}

func (c *Client) getMinAppendHedgeDelay() time.Duration {
	return time.Duration(minAppendHedgeShare * float64(c.options.FailoverTimeout))
}

// awaitHedged returns the results of the attempt that stores every record first. Otherwise it waits for both, since a
// refusal says nothing about the other node. If one fails with a retryable error, the other becomes the only attempt.
func (a *appendCall) awaitHedged(ctx context.Context) (results []*lacev1.AppendResult, isFinal bool) {
	first, second := a.attempt, a.hedge
	a.hedge = nil
	select {
	case <-first.part.done:
	case <-second.part.done:
		first, second = second, first
	case <-ctx.Done():
	}
	results, err := first.wait(ctx)
	if err != nil {
		a.history.recordResults(results)
		a.history.recordFailure(err)
		a.retry.client.nodes[first.nodeIndex].recordFailure(ctx, err)
		if first == a.attempt && isConnectionError(err) && ctx.Err() == nil {
			a.retry.client.preferred.CompareAndSwap(int32(first.nodeIndex), int32(second.nodeIndex))
		}
		a.attempt, a.retry.index = second, second.nodeIndex
		return nil, false
	}
	isRefused := slices.ContainsFunc(results, func(result *lacev1.AppendResult) bool { return result.GetError() != nil })
	isDuplicate := slices.ContainsFunc(results, func(result *lacev1.AppendResult) bool {
		return result.GetReceipt().GetDuplicate()
	})
	// A duplicate may be one of the other attempt. An overdue node is not waited for long.
	timeout := a.retry.client.getMinAppendHedgeDelay()
	if first != a.attempt {
		timeout /= overdueWaitDivisor
	}
	if isRefused || isDuplicate && second.waitFor(ctx, timeout) {
		return a.mergeResults(ctx, results, second), true
	}
	second.abandon()
	if first != a.attempt && !hasReferences(a.records) &&
		appendHedgeFactor*time.Since(first.startedAt) < time.Since(second.startedAt) {
		a.retry.client.leaveSlowNode(second.nodeIndex, first.nodeIndex)
	}
	return results, true
}

// mergeResults improves results by those of other: a receipt beats an error, and the original receipt a duplicate.
func (a *appendCall) mergeResults(
	ctx context.Context, results []*lacev1.AppendResult, other *appendAttempt,
) []*lacev1.AppendResult {
	otherResults, err := other.wait(ctx)
	if otherResults == nil {
		a.history.recordFailure(err)
	}
	for index, otherResult := range otherResults {
		if err := otherResult.GetError().Err(); err == nil {
			if results[index].GetError() != nil || results[index].GetReceipt().GetDuplicate() {
				results[index] = otherResult
			}
		} else if connect.CodeOf(err) == connect.CodeUnavailable {
			a.history.recordFailure(err)
		}
	}
	return results
}
