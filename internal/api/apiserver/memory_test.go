package apiserver

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// stalledClient is both ends of a call whose client never reads the response.
type stalledClient struct {
	*httptest.ResponseRecorder
	body      io.Reader
	readBytes *atomic.Int64
	// onStall runs when a response blocks. Closing interrupted fails the write.
	onStall     func()
	interrupted chan struct{}
	interrupt   func()
}

func (c *stalledClient) Read(buffer []byte) (int, error) {
	count, err := c.body.Read(buffer)
	c.readBytes.Add(int64(count))
	return count, err
}

func (c *stalledClient) Write(data []byte) (int, error) {
	if c.Code != http.StatusOK {
		return c.ResponseRecorder.Write(data)
	}
	c.onStall()
	<-c.interrupted
	return 0, io.ErrClosedPipe
}

func (c *stalledClient) SetReadDeadline(time.Time) error {
	c.interrupt()
	return nil
}

// startStalledCalls starts callCount calls, and returns once each is stalled in its response or is refused.
func (f *fixture) startStalledCalls(
	procedure string,
	message proto.Message,
	callCount int,
) (stalledCount, readBytes int64) {
	encoding := testnetwork.Must(proto.Marshal(message))
	var stalled, read atomic.Int64
	var settled sync.WaitGroup
	for range callCount {
		settled.Add(1)
		settle := sync.OnceFunc(settled.Done)
		caller := &stalledClient{
			ResponseRecorder: httptest.NewRecorder(),
			body:             bytes.NewReader(encoding),
			readBytes:        &read,
			interrupted:      make(chan struct{}),
		}
		caller.interrupt = sync.OnceFunc(func() { close(caller.interrupted) })
		caller.onStall = sync.OnceFunc(func() {
			stalled.Add(1)
			settle()
		})
		request := httptest.NewRequest(http.MethodPost, procedure, caller)
		request.ContentLength = int64(len(encoding))
		request.Header = http.Header{"Content-Type": {"application/proto"}, "Authorization": {"Bearer " + f.profile.Token}}
		go func() {
			defer settle()
			f.server.ServeHTTP(caller, request)
			if caller.Code != http.StatusOK && !strings.Contains(caller.Body.String(), `"unavailable"`) {
				f.Errorf("refusal is %d %s, expected unavailable", caller.Code, caller.Body)
			}
		}()
	}
	settled.Wait()
	return stalled.Load(), read.Load()
}

// useBudget replaces a budget by one that holds largeBytes and evicts after maxStall.
func useBudget(target **admission.Budget, largeBytes int64, maxWait, maxStall time.Duration) {
	limits := (*target).Limits
	limits.LargeBytes, limits.MaxWait, limits.MaxStall = largeBytes, maxWait, maxStall
	*target = admission.NewBudget(limits)
}

func (s *fakeSequencer) ReadContent(_ block.ID, done func(sequencer.Content, error)) {
	content := sequencer.Content{State: sequencer.ContentAvailable}
	content.Record.Payload.Content = make([]byte, 3<<20)
	done(content, s.readError)
	if s.afterRead != nil {
		s.afterRead()
	}
}

func TestRequestsBeyondTheBudgetAreRefusedUnreadWhileSmallOnesSucceed(t *testing.T) {
	f := newFixture(t)
	useBudget(&f.server.admission.Requests, 9<<20, time.Millisecond, time.Hour)
	large := &lacev1.AppendRequest{Payload: make([]byte, 2<<20)}
	stalledCount, readBytes := f.startStalledCalls(lacev1.LaceServiceAppendProcedure, large, 100)
	if stalledCount != 4 || readBytes != 4*int64(proto.Size(large)) {
		t.Errorf("%d calls were admitted and %d bytes read, expected 4 calls of 2 MiB", stalledCount, readBytes)
	}
	_, err := f.api.Append(t.Context(), large)
	f.expectCode("large request", err, connect.CodeUnavailable)
	stream, err := f.api.StreamAppend(t.Context())
	f.check(err)
	defer stream.Close()
	_ = stream.Send(&lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{large}}) // Receive reports a failure
	_, err = stream.Receive()
	f.expectCode("large batch on a stream", err, connect.CodeUnavailable)
	_, err = f.api.Append(t.Context(), &lacev1.AppendRequest{Payload: make([]byte, 1<<10)})
	f.check(err)
}

// A call that waited would fill its connection's window, and so stall the call that it waits for.
func TestRequestWaitsOnlyIfItsConnectionSendsNoOther(t *testing.T) {
	f := newFixture(t)
	limits := f.server.admission
	useBudget(&limits.Requests, 5<<20, time.Hour, time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	encoding := testnetwork.Must(proto.Marshal(&lacev1.AppendRequest{Payload: make([]byte, 3<<20)}))
	postAppend := func(remoteAddress string, body io.Reader, expectedStatus int) {
		request, recorder := httptest.NewRequestWithContext(
			ctx,
			http.MethodPost,
			lacev1.LaceServiceAppendProcedure,
			body,
		), httptest.NewRecorder()
		request.RemoteAddr, request.ContentLength = remoteAddress, int64(len(encoding))
		request.Header = http.Header{"Content-Type": {"application/proto"}, "Authorization": {"Bearer " + f.profile.Token}}
		f.server.ServeHTTP(recorder, request)
		if recorder.Code != expectedStatus || ctx.Err() != nil {
			t.Errorf(
				"call from %s has status %d and context error %v, expected %d and none",
				remoteAddress,
				recorder.Code,
				ctx.Err(),
				expectedStatus,
			)
		}
	}
	var callers sync.WaitGroup
	body, bodyWriter := io.Pipe()
	callers.Go(func() { postAppend("shared", body, http.StatusOK) })
	testnetwork.Must(bodyWriter.Write(encoding[:1])) // returns once the call is admitted
	callers.Go(func() { postAppend("separate", bytes.NewReader(encoding), http.StatusOK) })
	postAppend("shared", bytes.NewReader(encoding), http.StatusServiceUnavailable)
	testnetwork.Must(bodyWriter.Write(encoding[1:]))
	f.check(bodyWriter.Close())
	callers.Wait()
	if usage := limits.GetUsage(); usage.UploadingConnectionCount != 0 {
		t.Errorf("usage is %+v after all calls ended", usage)
	}
}

func TestUnreadResponsesStayWithinTheBudget(t *testing.T) {
	for procedure, newRequest := range map[string]func(f *fixture) proto.Message{
		lacev1.LaceServiceGetContentProcedure: func(f *fixture) proto.Message {
			return &lacev1.GetContentRequest{Id: f.chains[0].Extend(1).LastID().String()}
		},
		lacev1.LaceServiceListBlocksProcedure: func(f *fixture) proto.Message {
			for range 4 {
				f.expose(f.chains[1].Extend(256))
			}
			return &lacev1.ListBlocksRequest{}
		},
	} {
		t.Run(procedure, func(t *testing.T) {
			f := newFixture(t)
			const budgetBytes = 1 << 20 // one record, or a few pages of over 200 KiB
			useBudget(&f.server.admission.Responses, budgetBytes, time.Millisecond, time.Hour)
			if stalledCount, _ := f.startStalledCalls(procedure, newRequest(f), 30); stalledCount < 1 || stalledCount > 5 {
				t.Errorf("%d responses are held, expected 1 to 5", stalledCount)
			}
			_, err := f.api.GetFrontier(t.Context(), &lacev1.GetFrontierRequest{})
			f.check(err)
		})
	}
}

func TestStalledCallIsEvictedForOneThatWaits(t *testing.T) {
	f := newFixture(t)
	useBudget(&f.server.admission.Responses, 1<<20, time.Hour, time.Millisecond)
	request := &lacev1.GetContentRequest{Id: f.chains[0].Extend(1).LastID().String()}
	if stalledCount, _ := f.startStalledCalls(lacev1.LaceServiceGetContentProcedure, request, 1); stalledCount != 1 {
		t.Fatal("the first call was refused")
	}
	response, err := f.api.GetContent(t.Context(), request)
	f.check(err)
	if len(response.GetPayload()) != 3<<20 {
		t.Errorf("payload has %d bytes, expected %d", len(response.GetPayload()), 3<<20)
	}
}

// Each loop passes more than its budget through one stream, so a leak would end in a refusal.
func TestStreamsReturnTheirReservations(t *testing.T) {
	f := newSerialFixture(t)
	limits := f.server.admission
	for _, target := range []**admission.Budget{&limits.Requests, &limits.Elements, &limits.Responses, &limits.Pages} {
		useBudget(target, 2<<20, 10*time.Second, time.Hour)
	}
	appends, err := f.api.StreamAppend(t.Context())
	f.check(err)
	defer appends.Close()
	batch := &lacev1.StreamAppendRequest{}
	for range 500 {
		batch.Records = append(batch.Records, &lacev1.AppendRequest{Payload: make([]byte, 1000)})
	}
	for range 20 {
		f.check(appends.Send(batch))
		_, err = appends.Receive()
		f.check(err)
	}

	const rangeCount, rangeBlocks = 80, 256
	for range rangeCount {
		f.expose(f.chains[1].Extend(rangeBlocks))
	}
	var watchers sync.WaitGroup
	for range 12 { // they contend for slots and large pages, and so drop their buffers
		watchers.Go(func() {
			watch := testnetwork.Must(f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{}))
			defer watch.Close()
			for expected := uint64(1); expected <= rangeCount*rangeBlocks; {
				response, err := watch.Receive()
				if err != nil {
					t.Error(err)
					return
				}
				for _, received := range response.GetBlocks() {
					if received.GetSequence() != expected {
						t.Errorf("watch returned sequence %d, expected %d", received.GetSequence(), expected)
						return
					}
					expected++
				}
			}
		})
	}
	watchers.Wait()
}

func TestRequestOfTooManyElementsIsRefusedBeforeDecoding(t *testing.T) {
	f := newFixture(t)
	request := &lacev1.BatchAppendRequest{}
	request.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0x0a, 0}, 1<<20)) // empty records
	_, err := f.api.BatchAppend(t.Context(), request)
	f.expectCode("binary", err, connect.CodeResourceExhausted)
	if !strings.Contains(err.Error(), "decoded size") {
		t.Errorf("error is %v, expected it to name the decoded size", err)
	}
	status, response := f.postJSON(
		"BatchAppend",
		`{"records": [`+strings.Repeat("{},", 1<<20)+`{}]}`,
	)
	if status != 429 || !strings.Contains(response, "decoded size") {
		t.Errorf("JSON response is %d %s, expected 429 and the decoded size", status, response)
	}
}

func TestBodyOfUnknownLengthIsReadWhole(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{4, 1 << 20} {
		body := io.MultiReader(strings.NewReader(`{"payload": "` + strings.Repeat("A", size) + `"}`))
		request, recorder := httptest.NewRequest(
			http.MethodPost,
			lacev1.LaceServiceAppendProcedure,
			body,
		), httptest.NewRecorder()
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + f.profile.Token}}
		f.server.ServeHTTP(recorder, request)
		if recorder.Code != http.StatusOK {
			t.Errorf("response to %d bytes is %d %s", size, recorder.Code, recorder.Body)
		}
	}
}

func TestStreamsBeyondTheLimitAreRefusedWhileAppendsSucceed(t *testing.T) {
	f := newSerialFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for index := 0; index <= admission.MaxStreams; index++ {
		if index%200 == 0 { // the test server allows 250 streams per connection
			f.api = f.connect(f.profile.Token)
		}
		stream, err := f.api.WatchFrontier(ctx, &lacev1.WatchFrontierRequest{})
		f.check(err)
		if _, err = stream.Receive(); index < admission.MaxStreams {
			f.check(err)
		} else {
			f.expectCode("stream beyond the limit", err, connect.CodeUnavailable)
		}
	}
	_, err := f.api.Append(ctx, &lacev1.AppendRequest{})
	f.check(err)
	appends, err := f.api.StreamAppend(ctx)
	f.check(err)
	defer appends.Close()
	_ = appends.Send(&lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{{}}}) // Receive reports a failure
	_, err = appends.Receive()
	f.check(err)
}
