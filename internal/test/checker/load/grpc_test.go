package load

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// recordCodes runs calls against a server that gives every gRPC call the same body and status, and returns the codes
// in the trace.
func recordCodes(t *testing.T, body []byte, status string, calls func(*actor)) (codes []string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if code, _ := strconv.Atoi(status); code >= http.StatusBadRequest {
			writer.WriteHeader(code)
		}
		_, _ = writer.Write(body)
		writer.Header().Set(http.TrailerPrefix+"Grpc-Status", status)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	path := filepath.Join(t.TempDir(), "trace.jsonl.zst")
	writer, err := trace.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	p := &profile{Endpoints: slices.Repeat([]string{server.URL}, trace.NodesPerOrganization), grpcClient: server.Client()}
	calls((&Workload{Client: &Client{Trace: writer, profiles: []*profile{p}}}).newActor(0))
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	for event, err := range trace.Read(path) {
		if err != nil {
			t.Fatal(err)
		}
		codes = append(codes, event.Code)
	}
	return codes
}

func TestGRPCOutcomesAreRecorded(t *testing.T) {
	empty := appendEnvelope(nil, nil)
	callUnary := func(a *actor) {
		a.Client.call(t.Context(), trace.Event{Method: "GetStatus", GRPC: true}, struct{}{}, nil)
	}
	callWatch := func(a *actor) {
		callStream(
			t.Context(),
			a.Client,
			trace.Event{Method: "WatchFrontier", GRPC: true},
			struct{}{},
			func(*trace.Frontier) bool { return true },
		)
	}
	streamBatch := func(a *actor) { a.streamBatches(t.Context(), []trace.Batch{{}}) }
	tests := []struct {
		name, status string
		body         []byte
		calls        func(*actor)
		expected     []string
	}{
		{"success", "0", empty, callUnary, []string{""}},
		{"error after a response", "14", empty, callUnary, []string{"unavailable"}},
		{"node that is starting", "503", []byte(`{"code": "unavailable"}`), callUnary, []string{"unavailable"}},
		{"other HTTP error", "500", empty, callUnary, []string{"malformed_response"}},
		{"no status", "", empty, callUnary, []string{"malformed_response"}},
		{"no response", "0", nil, callUnary, []string{"malformed_response"}},
		{"two responses", "0", appendEnvelope(empty, nil), callUnary, []string{"malformed_response"}},
		{"undecodable response", "0", appendEnvelope(nil, []byte{0xff}), callUnary, []string{"malformed_response"}},
		{"watch that ends", "0", empty, callWatch, []string{"", "malformed_response"}},
		{"unanswered batch", "0", nil, streamBatch, []string{"malformed_response"}},
		{"unknown batch ID", "0", empty, streamBatch, []string{"malformed_response"}},
	}
	for _, test := range tests {
		if codes := recordCodes(t, test.body, test.status, test.calls); !slices.Equal(codes, test.expected) {
			t.Errorf("%s: codes are %q, expected %q", test.name, codes, test.expected)
		}
	}
}
