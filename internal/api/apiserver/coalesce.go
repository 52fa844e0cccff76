package apiserver

import (
	"context"
	"net/http"
)

// coalescingWriter lets several messages of a stream share one packet. Connect flushes after
// each message and has no option to defer that.
type coalescingWriter struct {
	http.ResponseWriter
	// isFlushDeferred makes Flush do nothing. It belongs to the goroutine that sends.
	isFlushDeferred bool
}

type coalescingWriterKey struct{}

// getCoalescingWriter returns the writer that Server.ServeHTTP gave to a StreamAppend call.
func getCoalescingWriter(ctx context.Context) *coalescingWriter {
	writer, _ := ctx.Value(coalescingWriterKey{}).(*coalescingWriter)
	return writer
}

// Flush implements http.Flusher.
func (w *coalescingWriter) Flush() {
	if !w.isFlushDeferred {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // the next write reports a failure
	}
}

// Unwrap serves http.ResponseController.
func (w *coalescingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
