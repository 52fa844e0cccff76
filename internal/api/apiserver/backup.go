package apiserver

import (
	"cmp"
	"net/http"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
)

// serveBackup handles lacev1.BackupPath.
func (s *adminService) serveBackup(w http.ResponseWriter, request *http.Request) {
	ctx := request.Context()
	authorize := func() error { return cmp.Or(s.authorize(ctx, auth.Administer), s.authorize(ctx, auth.ReadContent)) }
	token, err := s.authenticate(ctx)
	if err = cmp.Or(err, authorize()); err != nil {
		s.refuseCall(w, request, err)
		return
	}
	admission.GetCall(ctx).InterruptOnError(authorize)
	err = s.accessLog.Append(accesslog.Entry{
		Time: time.Now().UTC(), Principal: token.Name, RemoteAddress: request.RemoteAddr, Action: "backup",
		Subject: getSession(ctx).GetSubject(),
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/x-tar")
	w.Header().Set("Trailer", lacev1.BackupErrorTrailer)
	body := &trackingWriter{ResponseWriter: w, call: admission.GetCall(ctx), authorize: authorize}
	includesGraph := request.URL.Query().Get("graph") != "false"
	if err := s.runWithDisk(ctx, func() error { return s.WriteBackup(ctx, body, includesGraph) }); err != nil {
		err = cmp.Or(authorize(), admission.GetRefusal(ctx), err)
		s.Logger.Error("backup failed", "error", err)
		if body.hasWritten {
			w.Header().Set(lacev1.BackupErrorTrailer, err.Error())
		} else {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// trackingWriter writes nothing once authorize fails.
type trackingWriter struct {
	http.ResponseWriter
	call       *admission.Call
	authorize  func() error
	hasWritten bool
}

func (t *trackingWriter) Write(data []byte) (count int, _ error) {
	if err := t.authorize(); err != nil {
		return 0, err
	}
	err := t.call.UseConnection(func() (err error) {
		t.hasWritten = true
		count, err = t.ResponseWriter.Write(data)
		return err
	})
	return count, err
}
