package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

// maxWatchSilence is how long a watch may be silent after its first response: three heartbeats.
const maxWatchSilence = 3 * lacev1.HeartbeatInterval

var watchProcedures = map[string]bool{
	lacev1.LaceServiceWatchInboxProcedure:     true,
	lacev1.LaceServiceWatchBlocksProcedure:    true,
	lacev1.LaceServiceWatchDecisionsProcedure: true,
	lacev1.LaceServiceWatchFrontierProcedure:  true,
}

// checkReadiness returns "unavailable" if current is not ready and another node is. A node that is cut off from its
// siblings, or whose disk hangs, still answers health checks but keeps its calls.
func (c *Client) checkReadiness(current *node) error {
	isServing := func(other *node) bool { return other.prober.getStatus() == "SERVING" }
	if current.prober.getStatus() == "NOT_SERVING" && slices.ContainsFunc(c.nodes, isServing) {
		current.avoid()
		return connect.Errorf(connect.CodeUnavailable, "%s is not ready, and has not answered the call", current.baseURL)
	}
	return nil
}

// waitUntilUnready returns the first error of checkReadiness while isOverdue holds, or nil at the end of ctx.
// A long wait needs fewer health checks.
func (c *Client) waitUntilUnready(ctx context.Context, current *node, isOverdue func() bool) error {
	timeout := c.options.FailoverTimeout
	for interval := timeout / silenceSteps; ctxtime.Sleep(ctx, interval); {
		if !isOverdue() {
			interval = timeout / silenceSteps
			continue
		}
		if err := c.checkReadiness(current); err != nil {
			return err
		}
		interval = min(interval+timeout/silenceSteps/4, timeout/2)
	}
	return nil
}

// attemptMonitor ends an attempt that waits at a node which is not ready.
type attemptMonitor struct {
	client *Client
	target *node
	// ctx is the attempt's context.
	ctx    context.Context
	cancel context.CancelCauseFunc
	readAt *atomic.Pointer[time.Time]
}

func (c *Client) newAttemptMonitor(ctx context.Context, target *node) attemptMonitor {
	readAt := new(atomic.Pointer[time.Time])
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, readTimeKey{}, readAt))
	return attemptMonitor{c, target, ctx, cancel, readAt}
}

type readTimeKey struct{}

// recordRead tells the attemptMonitor of ctx, if it has one, that bytes of the response have arrived.
func recordRead(ctx context.Context) {
	if readAt, isMonitored := ctx.Value(readTimeKey{}).(*atomic.Pointer[time.Time]); isMonitored {
		readAt.Store(new(time.Now()))
	}
}

// awaitResponse runs receive, which must end with m.ctx.
func (m attemptMonitor) awaitResponse(receive func() error) error {
	waitContext, endWait := context.WithCancel(m.ctx)
	defer endWait()
	timer := time.AfterFunc(m.client.options.FailoverTimeout, func() {
		if err := m.client.waitUntilUnready(waitContext, m.target, func() bool { return true }); err != nil {
			m.cancel(err)
		}
	})
	defer timer.Stop()
	err := receive()
	if cause := context.Cause(m.ctx); err != nil && connect.CodeOf(cause) == connect.CodeUnavailable {
		return cause
	}
	return err
}

// monitoredTransport opens the streams of one node, each with an attemptMonitor.
type monitoredTransport struct {
	client *Client
	target *node
}

func (t monitoredTransport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	monitor := t.client.newAttemptMonitor(ctx, t.target)
	stream, err := t.target.rpc.CallClientStream(monitor.ctx, spec)
	if err != nil {
		monitor.cancel(nil)
		return nil, err
	}
	return &monitoredStream{ClientStream: stream, monitor: monitor, isWatch: watchProcedures[spec.Procedure]}, nil
}

type monitoredStream struct {
	connect.ClientStream
	monitor               attemptMonitor
	isWatch, hasResponded bool
	// interval is the time between responses that the request asks for. The node sends no heartbeat within it.
	interval time.Duration
}

// Send waits for the response's headers if the request is a single message.
func (s *monitoredStream) Send(request any) error {
	if frontier, isFrontier := request.(*lacev1.WatchFrontierRequest); isFrontier {
		s.interval = frontier.GetInterval().AsDuration()
	}
	return s.monitor.awaitResponse(func() error { return s.ClientStream.Send(request) })
}

func (s *monitoredStream) CloseSend() error { return s.monitor.awaitResponse(s.ClientStream.CloseSend) }

func (s *monitoredStream) Receive(response any) error {
	if s.isWatch && s.hasResponded {
		ctx, cancel := context.WithCancel(s.monitor.ctx)
		defer cancel()
		timer := time.AfterFunc(s.interval+maxWatchSilence, func() { s.endOnSilence(ctx) })
		defer timer.Stop()
	}
	s.hasResponded = true
	err := s.monitor.awaitResponse(func() error { return s.ClientStream.Receive(response) })
	if err != nil {
		s.monitor.cancel(nil)
	}
	return err
}

func (s *monitoredStream) Close() error {
	defer s.monitor.cancel(nil)
	return s.ClientStream.Close()
}

// endOnSilence ends the stream once no byte has arrived for the time that it may be silent, unless ctx ends first.
func (s *monitoredStream) endOnSilence(ctx context.Context) {
	for {
		readAt := cmp.Or(s.monitor.readAt.Load(), new(time.Time))
		remaining := time.Until(readAt.Add(s.interval + maxWatchSilence))
		if remaining <= 0 {
			break
		}
		if !ctxtime.Sleep(ctx, remaining) {
			return
		}
	}
	const format = "%s has sent no heartbeat for %s"
	s.monitor.cancel(connect.Errorf(connect.CodeUnavailable, format, s.monitor.target.baseURL, maxWatchSilence))
}
