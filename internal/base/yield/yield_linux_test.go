package yield

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestReaderOfAReadyDescriptorRunsBeforeTheYieldReturns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	SetEnabled(true)
	defer SetEnabled(false)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		for buffer := make([]byte, 64); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	// A preemption can reorder the two goroutines. Without the yield, the reader runs about once in 10 ms.
	const roundCount = 200
	promptCount := 0
	for range roundCount {
		earlierCount := readCount.Load()
		if _, err := writer.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		yieldedAt.Add(-int64(minInterval))
		if ToPoller(); readCount.Load() > earlierCount {
			promptCount++
		}
	}
	if promptCount < roundCount/2 {
		t.Errorf("the reader has run during %d of %d yields, expected nearly all", promptCount, roundCount)
	}
}

func BenchmarkToPoller(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	SetEnabled(true)
	defer SetEnabled(false)
	for b.Loop() {
		yieldedAt.Add(-int64(time.Second))
		ToPoller()
	}
}
