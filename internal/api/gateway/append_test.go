package gateway

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

// markerKind is that of the independent record which shows that the gateway has read all batches before it.
const markerKind = "marker"

// refusingNode holds its first request until the marker arrives, and then refuses it as unavailable. It accepts all
// others at once, with each record's kind as the ID.
type refusingNode struct {
	lacev1.UnimplementedLaceServiceHandler
	isHolding chan struct{}

	mutex sync.Mutex
	// refuse is nil before the first request.
	refuse func() error
	// stored has the kinds of each accepted request, without the marker.
	stored [][]string
}

func (n *refusingNode) StreamAppend(_ context.Context, stream lacev1.LaceServiceStreamAppendServerStream) error {
	for {
		request, err := stream.Receive()
		if err == nil {
			err = n.handleRequest(request, stream.Send)
		}
		if err != nil {
			return err
		}
	}
}

func (n *refusingNode) handleRequest(
	request *lacev1.StreamAppendRequest, send func(*lacev1.StreamAppendResponse) error,
) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	response := &lacev1.StreamAppendResponse{BatchId: request.GetBatchId()}
	if n.refuse == nil {
		response.Results = []*lacev1.AppendResult{{Error: &lacev1.ItemError{Code: connect.CodeUnavailable.String()}}}
		n.refuse = func() error { return send(response) }
		close(n.isHolding)
		return nil
	}
	var kinds []string
	for _, record := range request.GetRecords() {
		kinds = append(kinds, record.GetKind())
		receipt := &lacev1.AppendResponse{Id: record.GetKind()}
		response.Results = append(response.Results, &lacev1.AppendResult{Receipt: receipt})
	}
	hasMarker := slices.Contains(kinds, markerKind)
	if kinds = slices.DeleteFunc(kinds, func(kind string) bool { return kind == markerKind }); len(kinds) > 0 {
		n.stored = append(n.stored, kinds)
	}
	if err := send(response); err != nil || !hasMarker {
		return err
	}
	return n.refuse()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startServer(t *testing.T, handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return server
}

// openStream returns a stream to a gateway whose organization has only node.
func openStream(t *testing.T, node lacev1.LaceServiceHandler) lacev1.LaceServiceStreamAppendClientStream {
	dispatcher, routes := connect.NewServer(), http.NewServeMux()
	lacev1.RegisterLaceServiceHandler(dispatcher, node)
	connecthttp.Mount(routes, dispatcher, connecthttp.WithReadMaxBytes(lacev1.MaxRequestBytes))
	nodeServer := startServer(t, routes)
	profile := client.Profile{Endpoints: []string{nodeServer.URL}, CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: nodeServer.Certificate().Raw})
	must(t, os.WriteFile(profile.CAFile, certificate, 0o600))
	pool, err := client.NewPool(profile, client.Options{FailoverTimeout: time.Minute})
	must(t, err)
	t.Cleanup(pool.Close)
	server := startServer(t, New(pool))
	ctx, info := connect.NewClientContext(t.Context())
	info.RequestHeader().Set("Authorization", "Bearer secret")
	api := lacev1.NewLaceServiceClient(connect.NewClient(connecthttp.NewTransport(server.Client(), server.URL)))
	stream, err := api.StreamAppend(ctx)
	must(t, err)
	return stream
}

// appendBehindRefusal sends batches behind one that the node refuses once. It checks their results and their order at
// the node, and returns the number of records in each request that has carried them.
func appendBehindRefusal(t *testing.T, batches ...[]*lacev1.AppendRequest) (recordCounts []int) {
	node := &refusingNode{isHolding: make(chan struct{})}
	stream := openStream(t, node)
	batches = slices.Insert(batches, 0, newRecords(1, 0))
	var expected []string
	for id, records := range batches {
		for _, record := range records {
			record.Kind = strconv.Itoa(len(expected))
			expected = append(expected, record.GetKind())
		}
		must(t, stream.Send(&lacev1.StreamAppendRequest{BatchId: uint64(id), Records: records}))
		<-node.isHolding
	}
	marker := &lacev1.StreamAppendRequest{
		BatchId: uint64(len(batches)), Records: []*lacev1.AppendRequest{{Kind: markerKind}}, IndependentCount: 1,
	}
	must(t, errors.Join(stream.Send(marker), stream.CloseSend()))
	idsByBatch := make([][]string, len(batches)+1)
	for response, err := stream.Receive(); !errors.Is(err, io.EOF); response, err = stream.Receive() {
		must(t, err)
		for _, result := range response.GetResults() {
			idsByBatch[response.GetBatchId()] = append(idsByBatch[response.GetBatchId()], result.GetReceipt().GetId())
		}
	}
	if ids := slices.Concat(idsByBatch[:len(batches)]...); !slices.Equal(ids, expected) {
		t.Errorf("results have the IDs %.4v, expected each record's own", ids)
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if kinds := slices.Concat(node.stored...); !slices.Equal(kinds, expected) {
		t.Fatalf("node has stored record 0 at index %d of %d, expected all in order", slices.Index(kinds, "0"), len(kinds))
	}
	for _, kinds := range node.stored[1:] {
		recordCounts = append(recordCounts, len(kinds))
	}
	return recordCounts
}

func newRecords(count, payloadBytes int) (records []*lacev1.AppendRequest) {
	for range count {
		records = append(records, &lacev1.AppendRequest{Payload: make([]byte, payloadBytes)})
	}
	return records
}

func TestStreamKeepsItsOrderBehindARefusedBatchAndMergesWhatHasWaited(t *testing.T) {
	const half = lacev1.MaxBatchRecords / 2
	withReference := append(newRecords(1, 0), &lacev1.AppendRequest{References: []string{"id"}})
	for name, scenario := range map[string]struct {
		batches  [][]*lacev1.AppendRequest
		expected []int
	}{
		"small batches": {[][]*lacev1.AppendRequest{newRecords(1, 0), nil, newRecords(3, 0), newRecords(2, 0)}, []int{6}},
		"too many records": {
			[][]*lacev1.AppendRequest{newRecords(half, 0), newRecords(half, 0), newRecords(1, 0)}, []int{2 * half, 1},
		},
		"too many bytes": {
			[][]*lacev1.AppendRequest{newRecords(3, maxMergedBytes/4), newRecords(2, maxMergedBytes/4)}, []int{3, 2},
		},
		"references": {
			[][]*lacev1.AppendRequest{newRecords(1, 0), withReference, newRecords(1, 0), newRecords(2, 0)}, []int{1, 2, 3},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if counts := appendBehindRefusal(t, scenario.batches...); !slices.Equal(counts, scenario.expected) {
				t.Errorf("requests have %v records, expected %v", counts, scenario.expected)
			}
		})
	}
}
