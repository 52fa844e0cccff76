package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
)

const readyNodeMessage = "a ready node has answered"

// refuseCall answers every procedure with a final error.
func refuseCall(w http.ResponseWriter, request *http.Request) {
	_ = connecthttp.NewErrorWriter().Write(w, request, connect.NewError(connect.CodeInvalidArgument, readyNodeMessage))
}

// createArgument returns a value that passes the client's own checks. A request has the longest wait.
func createArgument(ctx context.Context, index int, argumentType reflect.Type) reflect.Value {
	for _, value := range []any{
		ctx, &lacev1.BatchAppendRequest{Records: []*lacev1.AppendRequest{{}}}, time.Unix(int64(index), 0),
	} {
		if reflect.TypeOf(value).AssignableTo(argumentType) {
			return reflect.ValueOf(value)
		}
	}
	if argumentType.Kind() != reflect.Pointer {
		return reflect.Zero(argumentType)
	}
	request := reflect.New(argumentType.Elem())
	if wait := request.Elem().FieldByName("Wait"); wait.IsValid() {
		wait.Set(reflect.ValueOf(durationpb.New(lacev1.MaxWait)))
	}
	return request
}

// callMethod returns the error in which a method, or the iterator, stream or function that it returns, ends.
func callMethod(ctx context.Context, method reflect.Value) (err error) {
	var arguments []reflect.Value
	for argumentType := range method.Type().Ins() {
		arguments = append(arguments, createArgument(ctx, len(arguments), argumentType))
	}
	if method.Type().IsVariadic() {
		arguments = arguments[:len(arguments)-1]
	}
	results := method.Call(arguments)
	first := results[0]
	if err, _ = reflect.TypeAssert[error](results[len(results)-1]); err != nil {
		return err
	}
	switch {
	case first.Type().CanSeq2():
		for _, failure := range first.Seq2() {
			err, _ = reflect.TypeAssert[error](failure)
		}
		return err
	case first.Kind() == reflect.Func:
		return callMethod(ctx, first)
	case first.MethodByName("Receive").IsValid():
		if send := first.MethodByName("Send"); send.IsValid() {
			send.Call([]reflect.Value{createArgument(ctx, 0, send.Type().In(0))})
		}
		return callMethod(ctx, first.MethodByName("Receive"))
	}
	return nil
}

func TestEveryMethodLeavesANodeWhoseDiskHangs(t *testing.T) {
	// These methods make no call, or address one node.
	isExempt := map[string]bool{"Close": true, "Node": true, "NodeCount": true, "OpenBackup": true}
	// These streams are not repeated. They end, and the next one opens at another node.
	isRawStream := map[string]bool{
		"Export": true, "StreamAppend": true, "WatchBlocks": true, "WatchDecisions": true, "WatchFrontier": true,
		"WatchInbox":  true,
		"StreamCalls": true,
	}
	cluster := startFakeCluster(t)
	cluster.replaceEndpoint(t, 0, serveHealth("NOT_SERVING", holdRequest))
	cluster.replaceEndpoint(t, 1, serveHealth("SERVING", refuseCall))
	cluster.replaceEndpoint(t, 2, serveHealth("SERVING", refuseCall))
	for method := range reflect.TypeFor[*Client]().Methods() {
		for mode, options := range map[string]Options{"hedged": {}, "unhedged": {DisableHedging: true}} {
			if isExempt[method.Name] {
				continue
			}
			t.Run(method.Name+"/"+mode, func(t *testing.T) {
				t.Parallel()
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				options.FailoverTimeout = 100 * time.Millisecond
				bound := reflect.ValueOf(cluster.newClient(t, options)).Method(method.Index)
				err := callMethod(ctx, bound)
				for isRawStream[method.Name] && err != nil && isRetryable(err) && ctx.Err() == nil {
					err = callMethod(ctx, bound)
				}
				if err == nil || !strings.Contains(err.Error(), readyNodeMessage) {
					t.Errorf("error is %v, expected %q", err, readyNodeMessage)
				}
			})
		}
	}
}

// failingWatchNode sends only the first response of a watch, which precedes any read.
type failingWatchNode struct {
	*fakeNode
	streamCount *atomic.Int64
}

func (n failingWatchNode) WatchBlocks(
	_ context.Context,
	_ *lacev1.WatchBlocksRequest,
	stream lacev1.LaceServiceWatchBlocksServerStream,
) error {
	return n.failStream(stream.Send(&lacev1.WatchBlocksResponse{Cursor: "0"}))
}

func (n failingWatchNode) WatchDecisions(
	_ context.Context,
	_ *lacev1.WatchDecisionsRequest,
	stream lacev1.LaceServiceWatchDecisionsServerStream,
) error {
	return n.failStream(stream.Send(&lacev1.WatchDecisionsResponse{Cursor: "0"}))
}

func (n failingWatchNode) WatchFrontier(
	_ context.Context,
	_ *lacev1.WatchFrontierRequest,
	stream lacev1.LaceServiceWatchFrontierServerStream,
) error {
	return n.failStream(stream.Send(&lacev1.WatchFrontierResponse{}))
}

func (n failingWatchNode) failStream(error) error {
	n.streamCount.Add(1)
	return connect.NewError(connect.CodeUnavailable, "no leader")
}

func TestWatchThatNoNodeServesBacksOffAndEnds(t *testing.T) {
	for _, name := range []string{"Watch", "FollowDecisions", "FollowFrontier"} {
		t.Run(name, func(t *testing.T) {
			var streamCount atomic.Int64
			cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return failingWatchNode{n, &streamCount} })
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			api := cluster.newClient(t, Options{RetryTimeout: time.Second})
			err := callMethod(ctx, reflect.ValueOf(api).MethodByName(name))
			if connect.CodeOf(err) != connect.CodeUnavailable || streamCount.Load() > 100 {
				t.Errorf("error is %v after %d streams, expected unavailable after at most 100", err, streamCount.Load())
			}
		})
	}
}

// silentStream answers once, and then waits for the end of its context.
type silentStream struct {
	connect.ClientStream
	ctx          context.Context
	hasResponded bool
}

func (*silentStream) Send(any) error { return nil }

func (s *silentStream) Receive(any) error {
	if s.hasResponded {
		<-s.ctx.Done()
	}
	s.hasResponded = true
	return s.ctx.Err()
}

func TestWatchEndsItsIntervalAndThreeHeartbeatsAfterItsLastByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, transferTime = time.Minute, 100 * time.Second
		// The failover timeout is so long that no health check starts.
		api := &Client{options: Options{FailoverTimeout: time.Hour}}
		monitor := api.newAttemptMonitor(t.Context(), new(node))
		stream := &monitoredStream{ClientStream: &silentStream{ctx: monitor.ctx}, monitor: monitor, isWatch: true}
		go func() { // A large response arrives slowly, and then stops.
			for range transferTime / time.Second {
				time.Sleep(time.Second)
				recordRead(monitor.ctx)
			}
		}()
		start := time.Now().Add(transferTime)
		err := errors.Join(stream.Send(&lacev1.WatchFrontierRequest{Interval: durationpb.New(interval)}), stream.Receive(nil))
		if err = cmp.Or(err, stream.Receive(nil)); connect.CodeOf(err) != connect.CodeUnavailable ||
			time.Since(start) != interval+maxWatchSilence {
			t.Errorf("error is %v after %v, expected unavailable after %v", err, time.Since(start), interval+maxWatchSilence)
		}
	})
}
