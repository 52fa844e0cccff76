package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
)

type receivedStream struct{ connect.ServerStream }

func (receivedStream) Receive(any) error { return nil }

// Each runtime.Gosched stands for one hand-over of an append between goroutines.
func TestQueuedReadsDoNotRunBetweenTheStepsOfAnAppend(t *testing.T) {
	const readCount, stepCount = 1000, 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	controller := NewController(0)
	var startedCount atomic.Int32
	var reads sync.WaitGroup
	arrival := make(chan struct{})
	for range readCount {
		ctx, err := openCall(t, controller, Unary, "")
		check(t, err)
		reads.Go(func() {
			<-arrival
			if LimitStream(ctx, receivedStream{}, false).Receive(nil) == nil {
				startedCount.Add(1)
			}
		})
	}
	ctx, err := openCall(t, controller, Urgent, "")
	check(t, err)
	close(arrival)
	for range stepCount {
		runtime.Gosched()
	}
	check(t, LimitStream(ctx, receivedStream{}, true).Receive(nil))
	if count := startedCount.Load(); count > stepCount {
		t.Errorf("%d reads started during %d steps of an append, expected at most one per step", count, stepCount)
	}
	reads.Wait()
	if count := startedCount.Load(); count != readCount {
		t.Errorf("%d reads started in the end, expected %d", count, readCount)
	}
}

func TestReadsCannotExcludeUnaryAppends(t *testing.T) {
	controller := NewController(0)
	for range MaxUnaryCalls {
		_, err := openCall(t, controller, Unary, "")
		check(t, err)
	}
	if _, err := openCall(t, controller, Unary, ""); err == nil {
		t.Error("a read beyond MaxUnaryCalls was admitted")
	}
	_, err := openCall(t, controller, Urgent, "")
	check(t, err)
}
