package apiserver

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/auth"
)

// observedWriter calls beforeWrite at each write of a response.
type observedWriter struct {
	*httptest.ResponseRecorder
	beforeWrite func()
}

func (w observedWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.ResponseRecorder.Write(data)
}

func TestRefusedCallHoldsNoSlotWhileItsErrorIsWritten(t *testing.T) {
	f := newFixture(t)
	for _, authorization := range []string{"", "Bearer unknown", "Bearer " + f.addToken(auth.Erase)} {
		request := httptest.NewRequest(http.MethodPost, lacev1.LaceServiceStreamAppendProcedure, nil)
		request.ProtoMajor = 2
		request.Header.Set("Content-Type", "application/connect+proto")
		request.Header.Set("Authorization", authorization)
		callCount := -1
		f.server.ServeHTTP(
			observedWriter{httptest.NewRecorder(), func() { callCount = f.server.admission.GetUsage().CallCount }}, request)
		if callCount != 0 {
			t.Errorf("%d calls hold a slot while %q is refused, expected 0", callCount, authorization)
		}
	}
}

func TestRemovingATokenOrItsRightEndsItsBackup(t *testing.T) {
	for name, rights := range map[string][]auth.Right{"token": nil, "right": {auth.Administer}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.backend.WriteBackup = func(ctx context.Context, w io.Writer, _ bool) error {
				_, _ = io.WriteString(w, "before")
				f.accepted[0].Rights = rights
				f.check(f.tokens.Replace(f.accepted[:len(rights)]))
				_, _ = io.WriteString(w, "after")
				<-ctx.Done()
				return ctx.Err()
			}
			f.server.routes.HandleFunc(lacev1.BackupPath, (&adminService{f.server.backend}).serveBackup)
			request, recorder := httptest.NewRequest(http.MethodGet, lacev1.BackupPath, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+f.profile.Token)
			f.server.ServeHTTP(recorder, request)
			trailer := recorder.Result().Trailer.Get(lacev1.BackupErrorTrailer)
			if !bytes.Equal(recorder.Body.Bytes(), []byte("before")) || trailer == "" {
				t.Errorf("the backup has %q and the error %q, expected \"before\" and an error", recorder.Body, trailer)
			}
		})
	}
}
