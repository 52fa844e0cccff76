package apiserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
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
	useBudget(&f.server.service.limits.requests, 1<<20, time.Millisecond, time.Hour)
	for index := range maxBufferedCalls {
		size := smallCallBytes << (index / (maxBufferedCalls - 1) * 4) // the last one takes the large pool
		f.startStalledStream(
			lacev1.LaceServiceStreamAppendProcedure,
			io.MultiReader(bytes.NewReader(newEnvelopePrefix(size)), endlessBody{}),
			0,
		)
	}
	record := &lacev1.AppendRequest{Payload: make([]byte, smallCallBytes/2)}
	_, err := f.api.Append(t.Context(), record)
	f.check(err)
	f.appendOnStream(&lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{record}}, 10)
}

func TestStalledWatchesLeaveRoomForSmallReads(t *testing.T) {
	for name, blockCount := range map[string]int{"small pages": 200, "large pages": 1000} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			useBudget(&f.server.service.limits.responses, 1<<20, time.Hour, time.Hour)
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
			if f.check(err); len(response.GetBlocks()) != 10 {
				t.Errorf("watch returned %d blocks, expected 10", len(response.GetBlocks()))
			}
		})
	}
}

func TestListThatMustWaitReadsOnlyASample(t *testing.T) {
	f := newFixture(t)
	limits := f.server.service.limits
	useBudget(&limits.responses, 1<<20, time.Hour, time.Hour)
	f.exposeRecords(fakePageRecords, 1)
	pageLimits := make(chan int, 2)
	f.sequencer.onList = func(filter sequencer.RecordFilter) { pageLimits <- filter.Limit }
	holder := &account{budget: limits.responses, progress: &progress{}}
	testnetwork.Must(holder.tryReserve(1 << 20))
	for _, expected := range []int{lacev1.MaxPageSize, sampleBlocks} {
		_, err := f.api.ListBlocks(
			t.Context(),
			&lacev1.ListBlocksRequest{Limit: lacev1.MaxPageSize, Filter: &lacev1.Filter{OwnRecords: true}},
		)
		f.check(err)
		if actual := <-pageLimits; actual != expected {
			t.Errorf("list read up to %d blocks, expected %d", actual, expected)
		}
		go func() { _, _ = holder.reserve(t.Context(), 1<<20) }() // waits until the test ends
		for !limits.responses.large.hasWaitingCalls() {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestStalledSmallCallsAreEvicted(t *testing.T) {
	f := newFixture(t)
	limits := requestLimits
	limits.smallBytes, limits.maxStall = smallCallBytes, 0
	f.server.service.limits.requests = newBudget(limits)
	request := &lacev1.AppendRequest{Payload: make([]byte, smallCallBytes*3/4)}
	f.startStalledCalls(lacev1.LaceServiceAppendProcedure, request, 1)
	_, err := f.api.Append(t.Context(), request) // finds the small pool full
	f.check(err)
	f.waitUntilNoCallRuns()
}

func (f *fixture) waitUntilNoCallRuns() {
	f.Helper()
	ended := make(chan struct{})
	go func() {
		f.server.calls.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		f.Fatal("a call is still in progress")
	}
}

// Each batch fits the budget, but the stream's window holds more of them than the budget does.
func TestAppendStreamWaitsForItsOwnBatches(t *testing.T) {
	for _, name := range []string{"requests", "elements"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			limits := f.server.service.limits
			useBudget(
				map[string]**budget{"requests": &limits.requests, "elements": &limits.elements}[name],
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
