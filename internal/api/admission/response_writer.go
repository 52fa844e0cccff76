package admission

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// progressBytes is the least transfer that counts as progress.
const progressBytes = 64 << 10

// progress tells a slow client from a stalled one. It is safe for concurrent use.
type progress struct {
	byteCount atomic.Int64
	// madeAt is nil until the call has transferred progressBytes.
	madeAt atomic.Pointer[time.Time]
}

func (p *progress) recordTransfer(count int) {
	total := p.byteCount.Add(int64(count))
	if total/progressBytes != (total-int64(count))/progressBytes {
		p.madeAt.Store(new(time.Now()))
	}
}

func (p *progress) isMadeAfter(start time.Time) bool {
	madeAt := p.madeAt.Load()
	return madeAt != nil && madeAt.After(start)
}

// responseWriter splits large writes to record their progress.
type responseWriter struct {
	http.ResponseWriter
	progress        *progress
	isFlushDeferred bool
}

func (w *responseWriter) Write(data []byte) (total int, err error) {
	// A unary Connect response is one write without framing, and a binary message that is cut between two fields is
	// valid. Only its length tells a proxy on HTTP/1.0 that the connection has ended early.
	if w.Header().Get("Content-Type") == "application/proto" {
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	}
	for isFirst := true; err == nil && (isFirst || total < len(data)); isFirst = false {
		var count int
		count, err = w.ResponseWriter.Write(data[total:min(total+progressBytes, len(data))])
		total += count
		w.progress.recordTransfer(count)
	}
	return total, err
}

// Flush implements http.Flusher.
func (w *responseWriter) Flush() {
	if !w.isFlushDeferred {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write reports a failure
	}
}

// Unwrap serves http.ResponseController.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
