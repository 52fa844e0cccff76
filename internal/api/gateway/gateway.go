// Package gateway serves the API of a whole organization at one address. Each call goes through the Go client with the
// caller's own token, so applications in any language get its failover, hedging and retries. The gateway holds no
// credential and no state that outlasts a call. See journal/gateway.md.
package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/apiserver"
	"github.com/salvora/blocklace/internal/api/auth"
)

const servicePathPrefix = "/" + lacev1.LaceServiceName + "/"

var errStopping = connect.NewError(connect.CodeUnavailable, "gateway is stopping")

// Gateway is an http.Handler. It needs HTTP/2 for gRPC and for StreamAppend.
type Gateway struct {
	admission *admission.Controller
	callers   *callerCache
	// classes has the admission class of each procedure.
	classes map[string]admission.Class
	// standardRoutes serves health checks and reflection, which need no token.
	standardRoutes *http.ServeMux
}

// New returns a gateway to the nodes of pool.
func New(pool *client.Pool) *Gateway {
	g := &Gateway{
		admission: admission.NewController(maxConnections), callers: newCallerCache(pool),
		classes: map[string]admission.Class{}, standardRoutes: http.NewServeMux(),
	}
	dispatcher := newDispatcher(nil) // Reflection describes the services of its own dispatcher.
	apiserver.RegisterStandardServices(dispatcher, pool.IsServing)
	apiserver.Mount(g.standardRoutes, dispatcher)
	for spec := range dispatcher.Specs() {
		g.classes[spec.Procedure] = admission.Urgent // The nodes queue the reads.
		if spec.StreamType == connect.StreamTypeBidi {
			g.classes[spec.Procedure] = admission.AppendStream
		}
	}
	return g
}

func newDispatcher(api *client.Client) *connect.Server {
	dispatcher := connect.NewServer(intercept)
	lacev1.RegisterLaceServiceHandler(dispatcher, service{api})
	return dispatcher
}

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	class, isKnown := g.classes[request.URL.Path]
	if !isKnown {
		admission.WriteRefusal(w, request, connect.Errorf(connect.CodeUnimplemented,
			"gateway has no procedure %q; only the nodes serve the console and backups", request.URL.Path))
		return
	}
	if !strings.HasPrefix(request.URL.Path, servicePathPrefix) {
		g.admission.Serve(w, request, class, g.standardRoutes)
		return
	}
	token, err := auth.ParseBearer(request.Header.Get("Authorization"))
	if err != nil {
		admission.WriteRefusal(w, request, connect.NewError(connect.CodeUnauthenticated, err.Error()))
		return
	}
	current := g.callers.acquire(token)
	defer g.callers.release(current)
	g.admission.Serve(w, request, class, current.routes)
}

// intercept bounds the memory of a call, and gives its caller the error of the nodes.
func intercept(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		err := next(ctx, spec, &checkedStream{admission.LimitStream(ctx, stream, true), ctx, spec.StreamType})
		if err == nil {
			return nil
		}
		switch refusal := admission.GetRefusal(ctx); {
		case errors.Is(refusal, admission.ErrClosing):
			return errStopping
		case refusal != nil:
			return refusal
		default:
			return copyError(err)
		}
	}
}

// copyError returns err as the gateway's own. Connect sends no error that a remote call has returned.
func copyError(err error) *connect.Error {
	source, isCoded := errors.AsType[*connect.Error](err)
	if !isCoded {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	copied := connect.NewError(source.Code(), source.Message())
	for _, detail := range source.Details() {
		copied = copied.WithDetail(detail)
	}
	return copied
}

// checkedStream applies the limits that the nodes cannot, because they do not see the caller's connection.
type checkedStream struct {
	connect.ServerStream
	ctx        context.Context
	streamType connect.StreamType
}

func (s *checkedStream) Receive(message any) error {
	if err := s.ServerStream.Receive(message); err != nil {
		return err
	}
	if request, isMessage := message.(proto.Message); isMessage {
		if err := checkRecords(s.ctx, request.ProtoReflect()); err != nil {
			return err
		}
	}
	waiting, canWait := message.(interface{ GetWait() *durationpb.Duration })
	if s.streamType == connect.StreamTypeServer || canWait && waiting.GetWait().AsDuration() > 0 {
		return admission.GetCall(s.ctx).BeginWait()
	}
	return nil
}

// checkRecords passes each record in message to apiserver.CheckReadable.
func checkRecords(ctx context.Context, message protoreflect.Message) (err error) {
	if record, isRecord := message.Interface().(*lacev1.AppendRequest); isRecord {
		return apiserver.CheckReadable(ctx, len(record.GetTerms())+len(record.GetPayload()))
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := 0; index < value.List().Len() && err == nil; index++ {
				err = checkRecords(ctx, value.List().Get(index).Message())
			}
		default:
			err = checkRecords(ctx, value.Message())
		}
		return err == nil
	})
	return err
}
