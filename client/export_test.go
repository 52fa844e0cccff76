package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
)

// A proxy can end a response cleanly although the node's stream was cut.
func TestExportBundleRefusesAStreamWithoutItsEndMessage(t *testing.T) {
	const message = "\x00\x00\x00\x00\x03" + "\x0a\x01{" // a chunk of one byte
	for length := range len(message) + 1 {
		cluster := startFakeCluster(t)
		cluster.truncatedBody.Store(new(message[:length]))
		api := cluster.newClient(t, Options{FailoverTimeout: time.Minute, RetryTimeout: time.Nanosecond})
		if file, err := api.ExportBundle(t.Context(), &lacev1.ExportRequest{}); err == nil {
			t.Errorf("a response of %d bytes gives the file %q, expected an error", length, file)
		}
	}
}

// serveTruncated answers every call with truncatedBody once that is set.
func (c *fakeCluster) serveTruncated(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		body := c.truncatedBody.Load()
		if body == nil {
			next.ServeHTTP(w, request)
			return
		}
		w.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		_, _ = w.Write([]byte(*body))
	}
}
