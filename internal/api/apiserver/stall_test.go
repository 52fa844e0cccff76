package apiserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// stalledStream is both ends of a stream whose client sends body and nothing more, and reads readCount responses.
type stalledStream struct {
	*httptest.ResponseRecorder
	body      io.Reader
	readCount int
	// settle runs when the stream blocks. Closing interrupted fails the read or write.
	settle, interrupt func()
	interrupted       chan struct{}
}

func (c *stalledStream) block() (int, error) {
	c.settle()
	<-c.interrupted
	return 0, io.ErrClosedPipe
}

func (c *stalledStream) Read(buffer []byte) (int, error) {
	count, err := c.body.Read(buffer)
	if err == io.ErrNoProgress { //nolint:errorlint // The test's own reader returns it unwrapped.
		return c.block()
	}
	return count, err
}

func (c *stalledStream) Write(data []byte) (int, error) {
	if c.readCount == 0 {
		return c.block()
	}
	return len(data), nil
}

func (c *stalledStream) Flush() {
	if c.readCount > 0 {
		c.readCount--
		c.settle()
	}
}

func (c *stalledStream) SetReadDeadline(time.Time) error {
	c.interrupt()
	return nil
}

// endlessBody is the rest of a request body that never arrives.
type endlessBody struct{}

func (endlessBody) Read([]byte) (int, error) { return 0, io.ErrNoProgress }

func newEnvelopePrefix(size int) []byte {
	return binary.BigEndian.AppendUint32([]byte{0}, uint32(size))
}

func newEnvelope(message proto.Message) []byte {
	encoding := testnetwork.Must(proto.Marshal(message))
	return append(newEnvelopePrefix(len(encoding)), encoding...)
}

// startStalledStream returns once the stream has read a response, has blocked or has ended.
func (f *fixture) startStalledStream(procedure string, body io.Reader, readCount int) {
	settled := make(chan struct{})
	caller := &stalledStream{
		ResponseRecorder: httptest.NewRecorder(),
		body:             body,
		readCount:        readCount,
		interrupted:      make(chan struct{}),
	}
	caller.settle, caller.interrupt = sync.OnceFunc(
		func() { close(settled) },
	), sync.OnceFunc(
		func() { close(caller.interrupted) },
	)
	request := httptest.NewRequest(http.MethodPost, procedure, caller)
	request.ProtoMajor = 2
	request.Header = http.Header{
		"Content-Type":  {"application/connect+proto"},
		"Authorization": {"Bearer " + f.profile.Token},
	}
	go func() {
		defer caller.settle()
		f.server.ServeHTTP(caller, request)
	}()
	<-settled
}

// appendOnStream sends batchCount copies of batch on one stream, and expects a receipt for every record.
func (f *fixture) appendOnStream(batch *lacev1.StreamAppendRequest, batchCount int) {
	f.Helper()
	stream, err := f.api.StreamAppend(f.Context())
	f.check(err)
	defer stream.Close()
	go func() {
		for range batchCount {
			_ = stream.Send(batch) // Receive reports a failure
		}
	}()
	for range batchCount {
		response, err := stream.Receive()
		f.check(err)
		for _, result := range response.GetResults() {
			f.check(result.GetError().Err())
		}
	}
}

func TestStalledUploadsOnStreamsLeaveRoomForSmallAppends(t *testing.T) {
	f := newFixture(t)
	useBudget(&f.server.admission.Requests, 1<<20, time.Millisecond, time.Hour)
	for index := range admission.MaxStreams {
		size := admission.SmallCallBytes << (index / (admission.MaxStreams - 1) * 4) // the last one takes the large pool
		f.startStalledStream(
			lacev1.LaceServiceStreamAppendProcedure,
			io.MultiReader(bytes.NewReader(newEnvelopePrefix(size)), endlessBody{}),
			0,
		)
	}
	record := &lacev1.AppendRequest{Payload: make([]byte, admission.SmallCallBytes/2)}
	_, err := f.api.Append(t.Context(), record)
	f.check(err)
	f.appendOnStream(&lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{record}}, 10)
}

func TestStalledWatchesLeaveRoomForSmallReads(t *testing.T) {
	for name, blockCount := range map[string]int{"small pages": 200, "large pages": 1000} {
		t.Run(name, func(t *testing.T) {
			f := newSerialFixture(t)
			useBudget(&f.server.admission.Responses, 1<<20, time.Hour, time.Hour)
			f.expose(f.chains[1].Extend(blockCount))
			for range 256 {
				f.startStalledStream(
					lacev1.LaceServiceWatchBlocksProcedure,
					bytes.NewReader(newEnvelope(&lacev1.WatchBlocksRequest{})),
					1,
				)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := f.api.ListBlocks(ctx, &lacev1.ListBlocksRequest{Limit: 200})
			f.check(err)
			watch, err := f.api.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{FromNow: true})
			f.check(err)
			defer watch.Close()
			_, err = watch.Receive()
			f.check(err)
			f.expose(f.chains[2].Extend(10))
			response, err := watch.Receive()
			f.check(err)
			if len(response.GetBlocks()) != 10 {
				t.Errorf("watch returned %d blocks, expected 10", len(response.GetBlocks()))
			}
		})
	}
}

func TestListReadsNothingUntilItsPageIsReserved(t *testing.T) {
	f := newFixture(t)
	limits := f.server.admission
	useBudget(&limits.Responses, 1<<20, time.Hour, time.Hour)
	f.exposeRecords(fakePageRecords, 1)
	var readCount atomic.Int64
	f.sequencer.onList = func(sequencer.RecordFilter) { readCount.Add(1) }
	listed := make(chan error)
	f.holdResponseMemory(1<<20, func() {
		go func() {
			_, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{OwnRecords: true}})
			listed <- err
		}()
		f.waitUntil("the list waits for memory", limits.Responses.HasWaitingCalls)
		if readCount.Load() != 0 {
			t.Error("the list read records before it had memory for them")
		}
	})
	f.check(<-listed)
	if readCount.Load() != 1 {
		t.Errorf("the list read its page %d times, expected once", readCount.Load())
	}
}

func TestStalledSmallCallsAreEvicted(t *testing.T) {
	f := newFixture(t)
	limits := f.server.admission.Requests.Limits
	limits.SmallBytes, limits.MaxStall = admission.SmallCallBytes, 0
	f.server.admission.Requests = admission.NewBudget(limits)
	request := &lacev1.AppendRequest{Payload: make([]byte, admission.SmallCallBytes*3/4)}
	f.startStalledCalls(lacev1.LaceServiceAppendProcedure, request, 1)
	_, err := f.api.Append(t.Context(), request) // finds the small pool full
	f.check(err)
	f.waitUntil("no call is in progress", func() bool { return f.server.admission.GetUsage().CallCount == 0 })
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timeout before %s", description)
		}
	}
}

// holdResponseMemory waits for size bytes of the response budget as a call would, and holds them while use runs.
func (f *fixture) holdResponseMemory(size int64, use func()) {
	request := httptest.NewRequestWithContext(f.Context(), http.MethodPost, "/", nil)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, err := admission.GetCall(request.Context()).Responses.Reserve(request.Context(), size); err != nil {
			f.Error(err)
		}
		use()
	})
	f.server.admission.Serve(httptest.NewRecorder(), request, admission.Unary, handler)
}

// Each batch fits the budget, but the stream's window holds more of them than the budget does.
func TestAppendStreamWaitsForItsOwnBatches(t *testing.T) {
	for _, name := range []string{"requests", "elements"} {
		t.Run(name, func(t *testing.T) {
			f := newSerialFixture(t)
			limits := f.server.admission
			useBudget(
				map[string]**admission.Budget{"requests": &limits.Requests, "elements": &limits.Elements}[name],
				1<<20,
				time.Nanosecond,
				0,
			)
			f.sequencer.appendDelay = 50 * time.Millisecond
			batch := &lacev1.StreamAppendRequest{}
			for range 500 {
				batch.Records = append(batch.Records, &lacev1.AppendRequest{Payload: make([]byte, 500)})
			}
			f.appendOnStream(batch, 30)
		})
	}
}
