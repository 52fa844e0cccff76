package admission

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// openCall admits a call from remoteAddress, which lasts until the test ends.
func openCall(t *testing.T, controller *Controller, class Class, remoteAddress string) (context.Context, error) {
	request := httptest.NewRequest(http.MethodPost, "/", nil)
	request.RemoteAddr = remoteAddress
	call, request := newHTTPCall(controller, httptest.NewRecorder(), request, class)
	if err := controller.addCall(call); err != nil {
		return nil, err
	}
	t.Cleanup(func() { controller.endCall(call, call.endResponse) })
	return request.Context(), nil
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCallThatMakesProgressIsNotEvicted(t *testing.T) {
	controller := NewController(0)
	controller.Pages = NewBudget(BudgetLimits{LargeBytes: 2, MaxStall: time.Hour})
	var holders []context.Context
	for _, transferredBytes := range []int{progressBytes, progressBytes - 1} {
		ctx, err := openCall(t, controller, Unary, "")
		check(t, err)
		call := GetCall(ctx)
		_, err = call.pages.TryReserve(1)
		check(t, err)
		controller.Pages.large.heldSince[&call.pages] = time.Now().Add(-2 * time.Hour)
		call.progress.recordTransfer(transferredBytes)
		holders = append(holders, ctx)
	}
	controller.Pages.large.evictedAt = time.Time{}
	controller.Pages.large.evictStalledCalls(&Account{budget: controller.Pages})
	if slow, stalled := GetRefusal(holders[0]), GetRefusal(holders[1]); slow != nil || stalled == nil {
		t.Errorf("the slow call ended with %v and the stalled one with %v, expected only the second", slow, stalled)
	}
}

func TestWaitsLeaveSlotsMemoryAndConnectionsForOtherCalls(t *testing.T) {
	for name, scenario := range map[string]struct {
		connectionCount, requestBytes, expectedWaits int
	}{
		"slots":       {1, 100, MaxWaits},
		"memory":      {1, 1 << 20, maxWaitBytes >> 20},
		"connections": {MaxWaits, 100, 75},
	} {
		t.Run(name, func(t *testing.T) {
			controller := NewController(100)
			waitCount := 0
			for ; ; waitCount++ {
				ctx, err := openCall(t, controller, Unary, fmt.Sprint(waitCount%scenario.connectionCount))
				check(t, err)
				call := GetCall(ctx)
				call.lastRequest.Encoding, err = call.requests.TryReserve(int64(scenario.requestBytes))
				check(t, err)
				if call.BeginWait() != nil {
					break
				}
			}
			if waitCount != scenario.expectedWaits {
				t.Errorf("%d calls wait, expected %d", waitCount, scenario.expectedWaits)
			}
			ctx, err := openCall(t, controller, Unary, "other")
			check(t, err)
			_, err = GetCall(ctx).requests.TryReserve(16 << 20)
			check(t, err)
		})
	}
}

func TestJSONElementsInsideStringsAreNotCounted(t *testing.T) {
	size := measureJSONElements([]byte(`{"kind": "{,\",{", "terms": ""}`))
	if size != MessageElementBytes+scalarElementBytes {
		t.Errorf("size is %d, expected that of one object and one comma", size)
	}
}

func TestDecisionCallsBeyondTheirLimitAreRefusedWhileAppendsAreAdmitted(t *testing.T) {
	controller := NewController(0)
	var first *Call
	for range MaxDecisionCalls {
		ctx, err := openCall(t, controller, Decision, "")
		check(t, err)
		first = cmp.Or(first, GetCall(ctx))
	}
	if _, err := openCall(t, controller, Decision, ""); err == nil {
		t.Error("a call beyond the limit is admitted")
	}
	_, err := openCall(t, controller, Urgent, "")
	check(t, err)
	// A verdict that waits for a block leaves its slot.
	check(t, first.BeginWait())
	_, err = openCall(t, controller, Decision, "")
	check(t, err)
}
