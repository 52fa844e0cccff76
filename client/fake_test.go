package client

import (
	"cmp"
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/salvora/blocklace/api/lacev1"
)

const testToken = "secret"

// fakeCluster is three servers that share one idempotent chain.
type fakeCluster struct {
	nodes   [clusterSize]*fakeNode
	profile Profile
	leader  atomic.Uint32

	truncatedBody atomic.Pointer[string]

	mutex sync.Mutex
	ids   map[string]string
}

type fakeNode struct {
	lacev1.UnimplementedLaceServiceHandler
	cluster *fakeCluster
	index   uint32
	server  *httptest.Server
	// pause blocks the node's socket reads while it is locked, as SIGSTOP would.
	pause sync.RWMutex

	isBusy         atomic.Bool
	isUnavailable  atomic.Bool
	dropsResponses atomic.Bool
	recordCount    atomic.Int64
	// frontierStreamCount counts the open calls of WatchFrontier.
	frontierStreamCount atomic.Int64
}

func startFakeCluster(t *testing.T) *fakeCluster {
	return startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return n })
}

// startCluster serves the result of newHandler at each node.
func startCluster(t *testing.T, newHandler func(*fakeNode) lacev1.LaceServiceHandler) *fakeCluster {
	t.Helper()
	c := &fakeCluster{
		ids:     map[string]string{},
		profile: Profile{Token: testToken, CAFile: filepath.Join(t.TempDir(), "ca.pem")},
	}
	for index := range c.nodes {
		n := &fakeNode{cluster: c, index: uint32(index)}
		dispatcher, routes := connect.NewServer(requireToken), http.NewServeMux()
		lacev1.RegisterLaceServiceHandler(dispatcher, newHandler(n))
		connecthttp.Mount(routes, dispatcher, connecthttp.WithReadMaxBytes(lacev1.MaxRequestBytes))
		n.server = httptest.NewUnstartedServer(c.serveTruncated(routes))
		n.server.EnableHTTP2, n.server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
		n.server.Listener = pausableListener{n.server.Listener, &n.pause}
		n.server.StartTLS()
		t.Cleanup(n.kill)
		c.nodes[index], c.profile.Endpoints = n, append(c.profile.Endpoints, n.server.URL)
	}
	err := os.WriteFile(
		c.profile.CAFile,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.nodes[0].server.Certificate().Raw}),
		0o600,
	)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// newClient defaults to a FailoverTimeout of one minute, so that a stall of the test process causes no failover.
func (c *fakeCluster) newClient(t *testing.T, options Options) *Client {
	t.Helper()
	options.FailoverTimeout = cmp.Or(options.FailoverTimeout, time.Minute)
	return c.newClientWithDefaults(t, options)
}

// newClientWithDefaults leaves every unset option to New.
func (c *fakeCluster) newClientWithDefaults(t *testing.T, options Options) *Client {
	t.Helper()
	api, err := New(c.profile, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(api.Close)
	return api
}

func (c *fakeCluster) getBlockCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.ids)
}

func requireToken(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		info, _ := connect.CallInfoForServerContext(ctx)
		if info.RequestHeader().Get("Authorization") != "Bearer "+testToken {
			return connect.NewError(connect.CodeUnauthenticated, "unknown token")
		}
		return next(ctx, spec, stream)
	}
}

func (n *fakeNode) kill() {
	n.server.Listener.Close()
	n.server.CloseClientConnections()
	n.server.Close()
}

func (n *fakeNode) GetStatus(context.Context, *lacev1.GetStatusRequest) (*lacev1.GetStatusResponse, error) {
	if n.isUnavailable.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, "recovering")
	}
	return &lacev1.GetStatusResponse{NodeIndex: n.index}, nil
}

// StreamAppend returns block IDs that start with the record's kind.
func (n *fakeNode) StreamAppend(_ context.Context, stream lacev1.LaceServiceStreamAppendServerStream) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response := &lacev1.StreamAppendResponse{BatchId: request.GetBatchId(), LeaderIndex: new(n.cluster.leader.Load())}
		response.Busy = n.isBusy.Load()
		for _, record := range request.GetRecords() {
			response.Results = append(response.Results, n.appendRecord(record))
		}
		if n.dropsResponses.Load() {
			panic(http.ErrAbortHandler)
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (n *fakeNode) appendRecord(record *lacev1.AppendRequest) *lacev1.AppendResult {
	n.recordCount.Add(1)
	switch {
	case n.isUnavailable.Load():
		return &lacev1.AppendResult{Error: &lacev1.ItemError{Code: "unavailable", Message: "no leader"}}
	case record.GetKind() == "refused":
		return &lacev1.AppendResult{Error: &lacev1.ItemError{Code: "not_found", Message: "unknown reference"}}
	}
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id, isDuplicate := c.ids[record.GetIdempotencyKey()]
	if !isDuplicate {
		id = fmt.Sprint(record.GetKind(), ":", len(c.ids))
		c.ids[record.GetIdempotencyKey()] = id
	}
	return &lacev1.AppendResult{Receipt: &lacev1.AppendResponse{Id: id, Duplicate: isDuplicate}}
}

func parseCursor(cursor string) (sequence uint64) {
	for part := range strings.SplitSeq(cursor, lacev1.CursorSeparator) {
		parsed, _ := strconv.ParseUint(part, 10, 64)
		sequence = max(sequence, parsed)
	}
	return sequence
}

// WatchBlocks sends the three sequences after the cursor and then fails.
func (n *fakeNode) WatchBlocks(
	_ context.Context,
	request *lacev1.WatchBlocksRequest,
	stream lacev1.LaceServiceWatchBlocksServerStream,
) error {
	sequence := parseCursor(request.GetCursor())
	for range 3 {
		sequence++
		err := stream.Send(
			&lacev1.WatchBlocksResponse{
				Blocks: []*lacev1.Block{{Id: fmt.Sprint(sequence), Sequence: sequence}},
				Cursor: fmt.Sprint(sequence),
			},
		)
		if err != nil {
			return err
		}
	}
	if n.index == 0 {
		panic(http.ErrAbortHandler)
	}
	return connect.NewError(connect.CodeUnavailable, "stopping")
}

// WatchFrontier sends two responses that name the node and the requested interval. Node 0 then
// drops the connection, node 1 stops, and node 2 keeps the stream open.
func (n *fakeNode) WatchFrontier(
	ctx context.Context,
	request *lacev1.WatchFrontierRequest,
	stream lacev1.LaceServiceWatchFrontierServerStream,
) error {
	n.frontierStreamCount.Add(1)
	defer n.frontierStreamCount.Add(-1)
	for step := range 2 {
		head := fmt.Sprintf("%d:%d:%v", n.index, step, request.GetInterval().AsDuration())
		if err := stream.Send(&lacev1.WatchFrontierResponse{Heads: []string{head}}); err != nil {
			return err
		}
	}
	if err := n.interruptStream(); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// Export sends two chunks that name the node. Node 0 then drops the connection, and node 1 stops.
func (n *fakeNode) Export(
	_ context.Context,
	_ *lacev1.ExportRequest,
	stream lacev1.LaceServiceExportServerStream,
) error {
	for step := range 2 {
		if err := stream.Send(&lacev1.ExportResponse{Chunk: fmt.Appendf(nil, "%d:%d ", n.index, step)}); err != nil {
			return err
		}
	}
	return n.interruptStream()
}

// interruptStream drops the connection at node 0, and returns an error at node 1.
func (n *fakeNode) interruptStream() error {
	switch n.index {
	case 0:
		panic(http.ErrAbortHandler)
	case 1:
		return connect.NewError(connect.CodeUnavailable, "stopping")
	}
	return nil
}

type pausableListener struct {
	net.Listener
	pause *sync.RWMutex
}

func (l pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausableConnection{connection, l.pause}, err
}

type pausableConnection struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausableConnection) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data)
	c.pause.RLock()
	defer c.pause.RUnlock()
	return size, err
}
