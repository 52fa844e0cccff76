package admission

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestDetachedHandlerKeepsItsSlotAndLosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, release := NewController(0), make(chan struct{})
		var callErr, lateErr error
		serve := func(_ http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithTimeout(request.Context(), time.Second)
			defer cancel()
			callErr = GetCall(ctx).RunDetachable(ctx, t.Context(), func() error {
				<-release
				lateErr = GetCall(ctx).UseConnection(func() error { return nil })
				return GetCall(ctx).BeginWait()
			})
		}
		request := httptest.NewRequest(http.MethodPost, "/", nil)
		controller.Serve(httptest.NewRecorder(), request, Unary, http.HandlerFunc(serve))
		isClosed := make(chan struct{})
		go func() {
			controller.Close()
			close(isClosed)
		}()
		select {
		case <-isClosed:
			t.Error("Close has returned beside a running handler")
		case <-time.After(time.Minute):
		}
		close(release)
		<-isClosed
		if !errors.Is(callErr, ErrDetached) || !errors.Is(lateErr, ErrDetached) {
			t.Errorf("the call ended with %v and its late write with %v, expected ErrDetached", callErr, lateErr)
		}
		if controller.counts != [classCount]int{} {
			t.Errorf("the counts of calls are %v after the handler's end, expected zeros", controller.counts)
		}
	})
}

func TestPanicOfADetachableHandlerFailsOnlyItsCall(t *testing.T) {
	ctx, err := openCall(t, NewController(0), Unary, "")
	check(t, err)
	err = GetCall(ctx).RunDetachable(ctx, t.Context(), func() error { panic("injected") })
	if err == nil || !strings.Contains(err.Error(), "injected") {
		t.Errorf("RunDetachable gave %v, expected the panic's value", err)
	}
}
