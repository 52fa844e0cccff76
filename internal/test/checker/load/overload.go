package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// Each count exceeds a limit in the section "Overload" of docs/api.md.
const (
	overloadStreamCount     = 600
	overloadTransferCount   = 48 // Of 1 MiB or more each.
	overloadConnectionCount = 1100
	maxPayloadSize          = 4 << 20
	// overloadTimeout is the time in which the node must end stalled calls for a waiting one. Its stall timeouts are up
	// to 5 s.
	overloadTimeout = 30 * time.Second
)

// OverloadCalls holds too many streams, stalled uploads and unread responses open at node, and records what it still
// serves.
func (w *Workload) OverloadCalls(ctx context.Context, node trace.Node) {
	ctx, cancel := context.WithTimeout(ctx, 2*overloadTimeout)
	defer cancel()
	a, start := w.newActor(node.Organization), w.Client.Trace.Now()
	var group sync.WaitGroup
	var outcome trace.Overload
	var openStreamCount atomic.Int64
	for range overloadStreamCount {
		group.Go(func() {
			isOpen := false
			event := trace.Event{Method: "WatchFrontier", Node: node, GRPC: true}
			callStream(
				ctx,
				w.Client,
				event,
				trace.FrontierQuery{Interval: "5s"},
				func(*trace.Frontier) bool { isOpen = true; return true },
			)
			if isOpen && ctx.Err() != nil {
				openStreamCount.Add(1)
			}
		})
	}
	group.Go(func() {
		for Sleep(ctx, retryInterval) {
			if w.Client.call(ctx, trace.Event{Method: "GetFrontier", Node: node}, struct{}{}, nil) == "unavailable" {
				outcome.RefusedSmallCallCount++
			}
		}
	})
	stallCalls := func(method string, newBody func() io.Reader) {
		for range overloadTransferCount {
			group.Go(func() {
				if answer, err := w.Client.post(
					ctx,
					trace.Event{Method: method, Node: node},
					"application/json",
					newBody(),
				); err == nil {
					<-ctx.Done()
					answer.Body.Close()
				}
			})
		}
		Sleep(ctx, time.Second)
	}
	incomplete := append([]byte(`{"payload":"`), bytes.Repeat([]byte("A"), 1<<20)...)
	stallCalls("Append", func() io.Reader { return io.MultiReader(bytes.NewReader(incomplete), stalledReader{ctx}) })
	if id, ok := a.appendAtNode(ctx, node.Index, maxPayloadSize); ok {
		stallCalls("GetContent", func() io.Reader { return bytes.NewReader(trace.Encode(trace.Lookup{ID: id})) })
		outcome.IsServed = w.Client.callUntilAnswered(
			ctx,
			trace.Event{Method: "GetContent", Node: node},
			trace.Lookup{ID: id},
			nil,
		) == ""
	}
	cancel()
	group.Wait()
	outcome.OpenStreamCount = int(openStreamCount.Load())
	w.Client.Trace.Add(
		trace.Event{Method: trace.MethodOverload, Node: node, Start: start, Response: trace.Encode(outcome)},
	)
}

// stalledReader blocks until ctx ends.
type stalledReader struct{ ctx context.Context }

func (r stalledReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

// OverloadConnections holds too many idle connections open at node, and records whether it serves a call on a new one.
func (w *Workload) OverloadConnections(ctx context.Context, node trace.Node) error {
	ctx, cancel := context.WithTimeout(ctx, overloadTimeout)
	defer cancel()
	p, start := *w.Client.profiles[node.Organization], w.Client.Trace.Now()
	endpoint, err := url.Parse(p.Endpoints[node.Index])
	if err != nil {
		return err
	}
	transport := p.jsonClient.Transport.(*http.Transport).Clone()
	defer transport.CloseIdleConnections()
	dialer := tls.Dialer{Config: transport.TLSClientConfig}
	for range overloadConnectionCount {
		if connection, err := dialer.DialContext(ctx, "tcp", endpoint.Host); err == nil {
			context.AfterFunc(ctx, func() { connection.Close() })
		}
	}
	p.jsonClient = &http.Client{Transport: transport}
	unconnected := Client{Trace: w.Client.Trace, profiles: slices.Repeat([]*profile{&p}, node.Organization+1)}
	outcome := trace.Overload{
		IsServed: unconnected.callUntilAnswered(ctx, trace.Event{Method: "GetStatus", Node: node}, struct{}{}, nil) == "",
	}
	w.Client.Trace.Add(
		trace.Event{Method: trace.MethodOverload, Node: node, Start: start, Response: trace.Encode(outcome)},
	)
	return nil
}
