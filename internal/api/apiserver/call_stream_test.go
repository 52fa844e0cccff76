package apiserver

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// openCallStream returns a stream after its first response.
func (f *fixture) openCallStream(api lacev1.LaceServiceClient) lacev1.LaceServiceStreamCallsClientStream {
	stream := testnetwork.Must(api.StreamCalls(f.Context()))
	f.Cleanup(func() { _ = stream.Close() })
	f.check(stream.Send(new(lacev1.StreamCallsRequest)))
	f.check(getError(stream.Receive()))
	return stream
}

func (f *fixture) receiveResults(
	stream lacev1.LaceServiceStreamCallsClientStream,
	count int,
) map[uint64]*lacev1.CallResult {
	results := map[uint64]*lacev1.CallResult{}
	for len(results) < count {
		for _, result := range testnetwork.Must(stream.Receive()).GetResults() {
			results[result.GetId()] = result
		}
	}
	return results
}

func newBlockCall(id uint64, blockID string, wait time.Duration) *lacev1.Call {
	request := testnetwork.Must(proto.Marshal(&lacev1.GetBlockRequest{Id: blockID, Wait: durationpb.New(wait)}))
	return &lacev1.Call{Id: id, Procedure: lacev1.LaceServiceGetBlockProcedure, Request: request}
}

func TestEachStreamedCallHasItsOwnRightAndOutcome(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[1].Extend(1))
	held := f.chains[1].Head().String()
	stream := f.openCallStream(f.connect(f.addToken(auth.ReadHeaders)))
	missing := f.chains[1].Head().Creator.String() + ":99"
	f.check(stream.Send(&lacev1.StreamCallsRequest{Calls: []*lacev1.Call{
		newBlockCall(1, missing, lacev1.MaxWait), newBlockCall(2, held, 0), newBlockCall(3, missing, 0),
		{Id: 4, Procedure: lacev1.LaceServiceEraseProcedure},
		{Id: 5, Procedure: lacev1.LaceServiceStreamCallsProcedure},
		{Id: 6, Procedure: lacev1.LaceServiceGetBlockProcedure, Request: []byte{0xff}},
		newBlockCall(7, strings.Repeat("x", lacev1.MaxStreamedCallBytes), 0),
	}}))
	results := f.receiveResults(stream, 6)
	for id, expected := range map[uint64]connect.Code{
		3: connect.CodeNotFound, 4: connect.CodePermissionDenied, 5: connect.CodeInvalidArgument,
		6: connect.CodeInvalidArgument, 7: connect.CodeResourceExhausted,
	} {
		f.expectCode(results[id].String(), results[id].GetError().Err(), expected)
	}
	var response lacev1.GetBlockResponse
	if f.check(proto.Unmarshal(results[2].GetResponse(), &response)); response.GetBlock().GetId() != held {
		t.Errorf("call 2 has the result %v, expected block %s", results[2], held)
	}

	f.check(stream.Send(&lacev1.StreamCallsRequest{Calls: []*lacev1.Call{newBlockCall(1, held, 0)}}))
	f.expectCode(
		"a call with the ID of another",
		f.receiveResults(stream, 1)[1].GetError().Err(),
		connect.CodeInvalidArgument,
	)
	f.check(stream.Send(&lacev1.StreamCallsRequest{CancelledIds: []uint64{1, 2}}))
	f.check(stream.CloseSend())
	f.expectCode("the cancelled wait", f.receiveResults(stream, 1)[1].GetError().Err(), connect.CodeCanceled)
	if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ends with %v, expected its regular end", err)
	}
}

func TestStreamedCallsShareTheLimitOfWaitsAndEndWithTheirStream(t *testing.T) {
	f := newFixture(t)
	stream, missing := f.openCallStream(f.api), f.chains[1].Head().Creator.String()+":99"
	waitForCounts := func(description string, expected admission.Usage) {
		for deadline := time.Now().Add(time.Minute); f.server.admission.GetUsage() != expected; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s, the usage is %+v, expected %+v", description, f.server.admission.GetUsage(), expected)
			}
		}
	}
	request := new(lacev1.StreamCallsRequest)
	for id := range uint64(admission.MaxWaits) {
		request.Calls = append(request.Calls, newBlockCall(id, missing, lacev1.MaxWait))
	}
	f.check(stream.Send(request))
	waitForCounts("with all waits", admission.Usage{CallCount: 1 + admission.MaxWaits, WaitCount: admission.MaxWaits})
	_, err := f.api.GetBlock(t.Context(), &lacev1.GetBlockRequest{Id: missing, Wait: durationpb.New(time.Second)})
	f.expectCode("a further wait", err, connect.CodeUnavailable)
	f.check(stream.Close())
	waitForCounts("after the stream", admission.Usage{})
}
