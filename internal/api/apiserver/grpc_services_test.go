package apiserver

import (
	"slices"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/grpcreflect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/healthv1"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (f *fixture) connectOverGRPC() *connect.Client {
	return connect.NewClient(connecthttp.NewTransport(f.listener.Client(), f.listener.URL, connecthttp.WithGRPC()))
}

func TestHealthCheckNeedsNoTokenAndFollowsReadiness(t *testing.T) {
	f := newFixture(t)
	health := healthv1.NewHealthClient(f.connectOverGRPC())
	for isStale, expected := range map[bool]healthv1.HealthCheckResponse_ServingStatus{
		false: healthv1.HealthCheckResponse_SERVING,
		true:  healthv1.HealthCheckResponse_NOT_SERVING,
	} {
		f.replica.isStale.Store(isStale)
		response, err := health.Check(t.Context(), &healthv1.HealthCheckRequest{Service: lacev1.LaceServiceName})
		if response.GetStatus() != expected {
			t.Errorf("Check = %v, %v, expected %v", response, err, expected)
		}
	}
	_, err := health.Check(t.Context(), &healthv1.HealthCheckRequest{Service: "other"})
	f.expectCode("unknown service", err, connect.CodeNotFound)
	_, err = health.Check(t.Context(), &healthv1.HealthCheckRequest{Service: string(make([]byte, 1<<20))})
	f.expectCode("large request", err, connect.CodeResourceExhausted)
}

func TestReflectionDescribesTheServiceToAnyToken(t *testing.T) {
	f := newFixture(t)
	ctx, info := connect.NewClientContext(t.Context())
	info.RequestHeader().Set("Authorization", "Bearer "+f.addToken(auth.Erase))
	stream := grpcreflect.NewClient(f.connectOverGRPC()).NewStream(ctx)
	defer stream.Close()
	if names := testnetwork.Must(stream.ListServices()); !slices.Contains(names, lacev1.LaceServiceName) {
		t.Errorf("services are %v", names)
	}
	if files := testnetwork.Must(stream.FileContainingSymbol(lacev1.LaceServiceName)); len(files) < 2 {
		t.Errorf("reflection returned %d files, expected the service's and its imports", len(files))
	}
	anonymous := grpcreflect.NewClient(f.connectOverGRPC()).NewStream(t.Context())
	defer anonymous.Close()
	f.expectCode("reflection without a token", getError(anonymous.ListServices()), connect.CodeUnauthenticated)
}

func TestHealthWatchNeedsNoTokenAndSendsEachChange(t *testing.T) {
	f := newFixture(t)
	health := healthv1.NewHealthClient(f.connectOverGRPC())
	stream := testnetwork.Must(health.Watch(t.Context(), &healthv1.HealthCheckRequest{}))
	defer stream.Close()
	for _, isStale := range []bool{false, true, false} {
		f.replica.isStale.Store(isStale)
		status := testnetwork.Must(stream.Receive()).GetStatus()
		if (status == healthv1.HealthCheckResponse_SERVING) == isStale {
			t.Errorf("status is %v with isStale %t", status, isStale)
		}
	}
	unknown := testnetwork.Must(health.Watch(t.Context(), &healthv1.HealthCheckRequest{Service: "other"}))
	defer unknown.Close()
	if status := testnetwork.Must(unknown.Receive()).GetStatus(); status != healthv1.HealthCheckResponse_SERVICE_UNKNOWN {
		t.Errorf("status is %v, expected SERVICE_UNKNOWN", status)
	}
}
