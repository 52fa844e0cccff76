package admission

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
)

type discardingStream struct{ receivedStream }

func (discardingStream) Send(any) error { return nil }

// Each runtime.Gosched stands for the decoding of one frame that precedes an append.
func TestReadsOfAConnectionYieldToItsInputWithoutStarving(t *testing.T) {
	const readCount, frameCount = 1000, 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	controller, queue := NewController(0), NewInputQueue()
	queue.SetDecoding(true)
	var admitted, reads sync.WaitGroup
	var answeredCount atomic.Int32
	arrival := make(chan struct{})
	answerRead := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		admitted.Done()
		<-arrival
		if LimitStream(request.Context(), discardingStream{}, false).Send(&lacev1.GetBlockResponse{}) == nil {
			answeredCount.Add(1)
		}
	})
	admitted.Add(readCount)
	for range readCount {
		request := httptest.NewRequestWithContext(WithInputQueue(t.Context(), queue), http.MethodPost, "/", nil)
		reads.Go(func() { controller.Serve(httptest.NewRecorder(), request, Unary, answerRead) })
	}
	admitted.Wait()
	close(arrival)
	for range frameCount {
		runtime.Gosched()
	}
	if count := answeredCount.Load(); count > frameCount/8 {
		t.Errorf("%d reads were answered during %d frames, expected at most one per 8", count, frameCount)
	}
	reads.Wait()
	if count := answeredCount.Load(); count != readCount {
		t.Errorf("%d reads were answered beside endless input, expected %d", count, readCount)
	}
}
