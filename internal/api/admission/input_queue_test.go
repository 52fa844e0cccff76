package admission

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsOfAConnectionYieldToItsInputWithoutStarving(t *testing.T) {
	for _, isInSocket := range []bool{true, false} {
		for _, isEndless := range []bool{true, false} {
			t.Run(fmt.Sprintf("input in the socket %t, endless %t", isInSocket, isEndless), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { testInputQueue(t, isInSocket, isEndless) })
			})
		}
	}
}

func testInputQueue(t *testing.T, isInSocket, isEndless bool) {
	const readCount, timeoutCount = 1000, 10
	var hasUnreadInput atomic.Bool
	hasUnreadInput.Store(isInSocket)
	controller, queue := NewController(0), NewInputQueue(hasUnreadInput.Load)
	queue.SetDecoding(!isInSocket)
	var calls sync.WaitGroup
	var startedCount atomic.Int32
	end := make(chan struct{})
	defer calls.Wait()
	defer close(end)
	startCall := func(class Class, text string) {
		body := strings.NewReader(text)
		request := httptest.NewRequestWithContext(WithInputQueue(t.Context(), queue), http.MethodPost, "/", body)
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if received, err := io.ReadAll(request.Body); string(received) != text || err != nil {
				t.Errorf("the handler reads %d bytes and %v, expected its request of %d", len(received), err, len(text))
			}
			startedCount.Add(1)
			<-end
		})
		calls.Go(func() { controller.Serve(httptest.NewRecorder(), request, class, handler) })
		synctest.Wait()
		if body.Len() > 0 {
			t.Fatalf("a call waits with %d unread bytes in the connection's window", body.Len())
		}
	}
	checkStarted := func(description string, minCount, maxCount int32) {
		t.Helper()
		synctest.Wait()
		if count := startedCount.Load(); count < minCount || count > maxCount {
			t.Errorf("%s, %d calls have started, expected %d to %d", description, count, minCount, maxCount)
		}
	}
	for range readCount {
		startCall(Unary, "read")
	}
	startCall(Urgent, "append")
	startCall(Unary, strings.Repeat("large read", unaryQuotaBytes))
	const unqueuedCount = maxUnqueuedCalls + 2
	checkStarted("before any timeout", unqueuedCount, unqueuedCount)
	time.Sleep(timeoutCount * maxInputWait)
	checkStarted("during a burst", unqueuedCount+1, unqueuedCount+timeoutCount)

	if isEndless {
		time.Sleep(2 * maxWaitBudget)
	} else {
		hasUnreadInput.Store(false)
		queue.SetDecoding(false)
		time.Sleep(maxWaitBudget / 2)
	}
	checkStarted("in the end", readCount+2, readCount+2)
}
