package node

import (
	"errors"
	"net/http"
	"net/http/pprof"

	"github.com/salvora/blocklace/internal/graph/stagetrace"
)

// newDebugHandler returns the handler of monitoring.pprof_listen.
func (n *node) newDebugHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux.HandleFunc("GET /debug/stages", func(response http.ResponseWriter, request *http.Request) {
		// After any other error, the response has begun.
		if err := n.stages.Stream(request.Context(), flushingWriter{response}); errors.Is(err, stagetrace.ErrBusy) {
			http.Error(response, err.Error(), http.StatusConflict)
		}
	})
	return mux
}

type flushingWriter struct{ response http.ResponseWriter }

func (w flushingWriter) Write(data []byte) (int, error) {
	count, err := w.response.Write(data)
	return count, errors.Join(err, http.NewResponseController(w.response).Flush())
}
