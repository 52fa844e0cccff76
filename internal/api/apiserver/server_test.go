package apiserver

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (f *fixture) postJSON(method, body string) (status int, response string) {
	request := testnetwork.Must(
		http.NewRequestWithContext(
			f.Context(),
			http.MethodPost,
			f.listener.URL+"/"+lacev1.LaceServiceName+"/"+method,
			strings.NewReader(body),
		),
	)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + f.profile.Token}}
	result, err := f.listener.Client().Do(request)
	f.check(err)
	defer result.Body.Close()
	return result.StatusCode, string(testnetwork.Must(io.ReadAll(result.Body)))
}

func TestBinaryUnaryResponseStatesItsLength(t *testing.T) {
	f := newFixture(t)
	f.chains[2].AppendHeader(block.Header{})
	f.expose(f.chains[2].Publish())
	for range 100 {
		f.exposeReference(1, f.chains[2].Head())
	}
	for _, encoding := range []string{"identity", "gzip"} {
		header := http.Header{"Content-Type": {"application/proto"}, "Accept-Encoding": {encoding}}
		response := f.post(lacev1.LaceServiceListBlocksProcedure, header, nil)
		length := response.Result().ContentLength
		if response.Code != http.StatusOK || length != int64(response.Body.Len()) || length < 2<<10 {
			t.Errorf("with %s, status %d has Content-Length %d for %d bytes, expected 200 and the length of a large page",
				encoding, response.Code, length, response.Body.Len())
		}
	}
}

func TestBarredNodeIsReadyOnlyWithItsSiblingsBlocks(t *testing.T) {
	f := newFixture(t)
	f.sequencer.isReadOnly.Store(true)
	f.waitUntil("the decision states are rebuilt", func() bool { return f.server.GetDecisions().DescribeWait() == "" })
	for _, isRecovering := range []bool{true, false} {
		f.replica.isRecovering.Store(isRecovering)
		if status := testnetwork.Must(
			f.api.GetStatus(t.Context(), &lacev1.GetStatusRequest{}),
		); status.GetReady() == isRecovering {
			t.Errorf("ready is %t while recovering is %t", status.GetReady(), isRecovering)
		}
	}
}

func TestBadRequestsGetClearErrorsAndChangeNothing(t *testing.T) {
	f := newSerialFixture(t)
	f.expose(f.chains[1].Extend(1))
	foreign, unknown := f.chains[1].Head().String(), f.chains[2].Extend(1).LastID()
	for _, c := range []struct {
		method, body string
		status       int
		message      string
	}{
		{"Append", `{"idempotency_ky": "a"}`, 400, "idempotency_ky"},
		{"Append", `{"references": ["a:b"]}`, 400, "creator:sequence:hash"},
		{"Append", `{"payload": "` + strings.Repeat("AAAA", lacev1.MaxPayloadBytes/3+1) + `"}`, 429, "limit of 4194304"},
		{"Append", `{"kind": "` + strings.Repeat("a", 256) + `"}`, 429, "limit of 255"},
		{"Append", `{"payload": "` + strings.Repeat("A", lacev1.MaxRequestBytes) + `"}`, 429, "16777216"},
		{"BatchAppend", `{"records": [` + strings.Repeat("{},", lacev1.MaxBatchRecords) + `{}]}`, 429, "limit of 4096"},
		{"GetBlock", `{"id": "member-1:2"}`, 404, "at sequence 2"},
		{"GetBlock", `{"id": "nobody:1"}`, 400, "nobody"},
		{"GetBlock", `{"id": "` + unknown.String() + `"}`, 404, "does not expose"},
		{"GetBlock", `{"id": "` + foreign + `", "wait": "301s"}`, 400, "5m0s"},
		{"ListBlocks", `{"cursor": "!"}`, 400, "cursor is malformed"},
		{
			"ListBlocks", `{"cursor": "` + feed.Cursor{Heads: block.Frontier{unknown}}.Encode() + `"}`, 503,
			"does not yet expose",
		},
		{"ListBlocks", `{"limit": 10001}`, 429, "limit of 10000"},
		{"ListBlocks", `{"filter": {"first_sequence": 1}}`, 400, "exactly one"},
		{"ListBlocks", `{"filter": {"creators": ["member-1"], "kind": "a"}}`, 400, "private"},
		{"GetWitnesses", `{"id": "` + foreign + `", "min_count": 4}`, 400, "only 3 members"},
		{"Erase", `{"ids": ["` + foreign + `"]}`, 400, "another organization"},
		{"Disclose", `{"id": "` + foreign + `"}`, 400, "another organization"},
		{
			"RecordVerdict", `{"proposal": {"id": "` + foreign + `"}, "verdict": "VERDICT_APPROVE"}`, 400,
			"disclosure is required",
		},
		{
			"RecordVerdict", `{"proposal": {"disclosure": "e30="}, "verdict": "VERDICT_APPROVE"}`, 400,
			"not a document from Disclose",
		},
		{"SubmitUpdate", `{"update": "AAAA"}`, 400, "update"},
	} {
		if status, response := f.postJSON(c.method, c.body); status != c.status || !strings.Contains(response, c.message) {
			t.Errorf("%s %.80s: %d %s, expected %d and %q", c.method, c.body, status, response, c.status, c.message)
		}
	}
	if count := f.sequencer.recordCount.Load(); count != 0 {
		t.Errorf("sequencer received %d records", count)
	}
}

func TestBatchResultsKeepRequestOrderAroundRefusals(t *testing.T) {
	f := newFixture(t)
	refused := &lacev1.AppendRequest{References: []string{"bad"}}
	response, err := f.api.BatchAppend(
		t.Context(),
		&lacev1.BatchAppendRequest{Records: []*lacev1.AppendRequest{refused, {}, refused, {}}},
	)
	f.check(err)
	var outcomes []string
	for _, result := range response.GetResults() {
		outcomes = append(outcomes, result.GetError().GetCode()+result.GetReceipt().GetId())
	}
	expected := []string{
		"invalid_argument",
		block.ID{Sequence: 1}.String(),
		"invalid_argument",
		block.ID{Sequence: 2}.String(),
	}
	if !slices.Equal(outcomes, expected) {
		t.Errorf("results = %q, expected %q", outcomes, expected)
	}
}

func TestStreamAnswersEveryBatchBeforeItEnds(t *testing.T) {
	const batchCount = 3 * maxStreamBatches
	f := newFixture(t)
	stream, err := f.api.StreamAppend(t.Context())
	f.check(err)
	defer stream.Close()
	go func() {
		for id := range uint64(batchCount) {
			// Receive reports a failure.
			_ = stream.Send(&lacev1.StreamAppendRequest{BatchId: id, Records: []*lacev1.AppendRequest{{}}})
		}
		_ = stream.CloseSend()
	}()
	answered := map[uint64]bool{}
	for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
		answered[response.GetBatchId()] = true
	}
	if len(answered) != batchCount {
		t.Errorf("%d of %d batches were answered", len(answered), batchCount)
	}
}

func TestCloseFailsAHalfClosedStreamWithAnUnansweredBatch(t *testing.T) {
	f := newFixture(t)
	f.sequencer.appendDelay = time.Hour
	stream, err := f.api.StreamAppend(t.Context())
	f.check(err)
	defer stream.Close()
	f.check(stream.Send(&lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{{}}}))
	f.check(stream.CloseSend())
	// This call follows the end of the stream on one connection.
	f.check(getError(f.api.GetFrontier(t.Context(), &lacev1.GetFrontierRequest{})))
	f.waitUntil("the batch reaches the sequencer", func() bool { return f.sequencer.recordCount.Load() == 1 })
	f.check(f.closeServer())
	_, err = stream.Receive()
	f.expectCode("StreamAppend", err, connect.CodeUnavailable)
}

func TestCloseEndsIdleAndBlockedStreams(t *testing.T) {
	f := newFixture(t)
	// More blocks than the flow control windows hold, for a watch that stops reading.
	for range 200 {
		f.expose(f.chains[1].Extend(256))
	}
	stalled, err := f.connect(f.profile.Token).WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{})
	f.check(err)
	defer stalled.Close()
	_, err = stalled.Receive()
	f.check(err)
	frontiers, appends := f.openStreams(f.api)
	time.Sleep(300 * time.Millisecond) // lets the watch fill the windows; the test holds either way

	f.check(f.closeServer())
	_, err = frontiers.Receive()
	f.expectCode("WatchFrontier", err, connect.CodeUnavailable)
	_, err = appends.Receive()
	f.expectCode("StreamAppend", err, connect.CodeUnavailable)
	_, err = f.api.GetBlock(t.Context(), &lacev1.GetBlockRequest{Id: "member-1:1"})
	f.expectCode("GetBlock after Close", err, connect.CodeUnavailable)
}
