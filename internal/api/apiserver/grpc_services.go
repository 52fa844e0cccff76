package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/grpcreflect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/healthv1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const (
	reflectionProcedure      = "/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo"
	alphaReflectionProcedure = "/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo"

	healthPollInterval = 200 * time.Millisecond
)

// RegisterStandardServices adds what gRPC tools and load balancers expect: health checks and reflection. isReady may be
// nil.
func RegisterStandardServices(dispatcher *connect.Server, isReady func() bool) {
	healthv1.RegisterHealthHandler(dispatcher, healthService{isReady})
	grpcreflect.Register(dispatcher)
}

type healthService struct{ isReady func() bool }

func (s healthService) Check(
	_ context.Context,
	request *healthv1.HealthCheckRequest,
) (*healthv1.HealthCheckResponse, error) {
	status := s.getServingStatus(request.GetService())
	if status == healthv1.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, connect.Errorf(connect.CodeNotFound, "service %q is unknown", request.GetService())
	}
	return &healthv1.HealthCheckResponse{Status: status}, nil
}

func (s healthService) Watch(
	ctx context.Context,
	request *healthv1.HealthCheckRequest,
	stream healthv1.HealthWatchServerStream,
) error {
	for sent := healthv1.HealthCheckResponse_UNKNOWN; ctx.Err() == nil; ctxtime.Sleep(ctx, healthPollInterval) {
		admission.GetCall(ctx).RenewWriteDeadline()
		if status := s.getServingStatus(request.GetService()); status != sent {
			if err := stream.Send(&healthv1.HealthCheckResponse{Status: status}); err != nil {
				return err
			}
			sent = status
		}
	}
	return ctx.Err()
}

func (s healthService) getServingStatus(serviceName string) healthv1.HealthCheckResponse_ServingStatus {
	switch {
	case serviceName != "" && serviceName != lacev1.LaceServiceName:
		return healthv1.HealthCheckResponse_SERVICE_UNKNOWN
	case s.isReady != nil && !s.isReady():
		return healthv1.HealthCheckResponse_NOT_SERVING
	default:
		return healthv1.HealthCheckResponse_SERVING
	}
}
