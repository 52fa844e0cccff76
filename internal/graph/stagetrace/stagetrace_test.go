package stagetrace

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/link/network"
)

// attachReader returns the stream's output, and a channel with its result.
func attachReader(ctx context.Context, recorder *Recorder) (*io.PipeReader, <-chan error) {
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		result <- recorder.Stream(ctx, writer)
		writer.Close()
	}()
	synctest.Wait()
	return reader, result
}

func TestReaderGetsOnlyLaterEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		recorder.Record(Event{Stage: SyncEnded})
		reader, _ := attachReader(t.Context(), &recorder)
		defer reader.Close()
		if err := recorder.Stream(t.Context(), io.Discard); !errors.Is(err, ErrBusy) {
			t.Errorf("a second Stream returned %v, expected ErrBusy", err)
		}
		expected := Event{
			Stage: Verified, At: time.UnixMicro(time.Now().UnixMicro()), Creator: block.MemberID{1}, First: 7, Last: 1 << 40,
			ReadAt: time.UnixMicro(5), Sender: network.Peer{Member: block.MemberID{7: 2}, NodeIndex: 2},
		}
		recorder.Record(expected)
		var encoded [EventBytes]byte
		if _, err := io.ReadFull(reader, encoded[:]); err != nil {
			t.Fatal(err)
		}
		if event := DecodeEvent(&encoded); event != expected {
			t.Errorf("read %+v, expected %+v", event, expected)
		}
	})
}

func TestSlowReaderIsDetached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		reader, result := attachReader(t.Context(), &recorder)
		for range 2 * maxBufferedBytes / EventBytes {
			recorder.Record(Event{})
		}
		byteCount, _ := io.Copy(io.Discard, reader)
		if err := <-result; !errors.Is(err, ErrOverflow) || byteCount > int64(maxBufferedBytes+EventBytes) {
			t.Errorf(
				"Stream wrote %d bytes and returned %v, expected about %d and ErrOverflow",
				byteCount,
				err,
				maxBufferedBytes,
			)
		}
	})
}

func TestPassageAndEventsFillTheSpans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorder Recorder
		var passage Passage
		passage.Start(&recorder)
		readAt := time.Now()
		time.Sleep(time.Second)
		passage.Enter(AppendCommit)
		verifiedAt := recorder.Record(Event{Stage: Verified, ReadAt: readAt})
		time.Sleep(2 * time.Second)
		recorder.Record(Event{Stage: Committed, VerifiedAt: verifiedAt})
		time.Sleep(time.Second)
		recorder.Record(Event{Stage: SyncStarted})
		time.Sleep(4 * time.Second)

		checkDurations := func(actual, expected Waits) {
			t.Helper()
			for span := range SpanCount {
				if (actual[span] - expected[span]).Abs() > time.Microsecond {
					t.Errorf("span %d has %v, expected %v", span, actual[span], expected[span])
				}
			}
		}
		waits := recorder.GetWaits()
		passage.RaiseWaits(&waits, latency.Now())
		checkDurations(waits, Waits{AppendTotal: 8 * time.Second, AppendCommit: 7 * time.Second, BlockSync: 4 * time.Second})

		recorder.Record(Event{Stage: SyncEnded})
		passage.Finish()
		passage.Enter(AppendSigning) // The loop can continue an append that has timed out.
		passage.Finish()
		waits = recorder.GetWaits()
		passage.RaiseWaits(&waits, latency.Now())
		checkDurations(waits, Waits{})
		var sums Waits
		for span := range SpanCount {
			sums[span] = recorder.GetHistogram(span).GetCounts().Sum
		}
		checkDurations(sums, Waits{
			AppendTotal: 8 * time.Second, AppendQueue: time.Second, AppendCommit: 7 * time.Second,
			BlockVerification: time.Second, BlockPredecessors: 2 * time.Second, BlockSyncQueue: time.Second,
			BlockSync: 4 * time.Second,
		})
	})
}

func TestTimingAllocatesNothing(t *testing.T) {
	var recorder Recorder
	var passage Passage
	if count := testing.AllocsPerRun(100, func() {
		passage.Start(&recorder)
		passage.Enter(AppendCommit)
		passage.Finish()
		recorder.Record(Event{Stage: Committed, VerifiedAt: recorder.Record(Event{Stage: Verified, ReadAt: time.Now()})})
	}); count > 0 {
		t.Errorf("an append and a range allocate %v times, expected 0", count)
	}
}
