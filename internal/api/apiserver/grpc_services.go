package apiserver

import (
	"context"

	"connectrpc.com/connect/v2"
	"connectrpc.com/grpcreflect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/healthv1"
)

const (
	reflectionProcedure      = "/" + grpcreflect.ReflectV1ServiceName + "/ServerReflectionInfo"
	alphaReflectionProcedure = "/" + grpcreflect.ReflectV1AlphaServiceName + "/ServerReflectionInfo"
)

// registerStandardServices adds what gRPC tools and load balancers expect: health checks and reflection.
func registerStandardServices(dispatcher *connect.Server, shared *backend) {
	healthv1.RegisterHealthHandler(dispatcher, healthService{shared})
	grpcreflect.Register(dispatcher)
}

type healthService struct{ *backend }

func (s healthService) Check(
	_ context.Context,
	request *healthv1.HealthCheckRequest,
) (*healthv1.HealthCheckResponse, error) {
	if name := request.GetService(); name != "" && name != lacev1.LaceServiceName {
		return nil, connect.Errorf(connect.CodeNotFound, "service %q is unknown", name)
	}
	if s.IsReady != nil && !s.IsReady() {
		return &healthv1.HealthCheckResponse{Status: healthv1.HealthCheckResponse_NOT_SERVING}, nil
	}
	return &healthv1.HealthCheckResponse{Status: healthv1.HealthCheckResponse_SERVING}, nil
}
