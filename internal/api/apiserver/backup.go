package apiserver

import (
	"fmt"
	"net/http"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/api/auth"
)

// serveBackup handles lacev1.BackupPath.
func (s *adminService) serveBackup(w http.ResponseWriter, request *http.Request) {
	token, err := s.Tokens.Authenticate(request.Header.Get("Authorization"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnauthorized)
		return
	}
	for _, right := range []auth.Right{auth.Administer, auth.ReadContent} {
		if !token.Has(right) {
			http.Error(w, fmt.Sprintf("token %q lacks the right %q", token.Name, right), http.StatusForbidden)
			return
		}
	}
	err = s.accessLog.Append(accesslog.Entry{
		Time: time.Now().UTC(), Principal: token.Name, RemoteAddress: request.RemoteAddr, Action: "backup",
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/x-tar")
	w.Header().Set("Trailer", lacev1.BackupErrorTrailer)
	body := &trackingWriter{ResponseWriter: w}
	if err := s.WriteBackup(request.Context(), body, request.URL.Query().Get("graph") != "false"); err != nil {
		s.Logger.Error("backup failed", "error", err)
		if body.hasWritten {
			w.Header().Set(lacev1.BackupErrorTrailer, err.Error())
		} else {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

type trackingWriter struct {
	http.ResponseWriter
	hasWritten bool
}

func (t *trackingWriter) Write(data []byte) (int, error) {
	t.hasWritten = true
	return t.ResponseWriter.Write(data)
}
