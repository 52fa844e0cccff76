package gateway

import (
	"context"
	"iter"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

// exportChunkBytes is the limit of ExportResponse.Chunk.
const exportChunkBytes = 64 << 10

// errOneNode refuses the calls whose result depends on the node that answers.
var errOneNode = connect.NewError(connect.CodeFailedPrecondition,
	"this call acts on a single node, so send it to that node instead of the gateway")

// service implements lacev1.LaceServiceHandler. The client's own methods serve the unary calls that are not below.
type service struct{ *client.Client }

func (service) ListAccessLog(context.Context, *lacev1.ListAccessLogRequest) (*lacev1.ListAccessLogResponse, error) {
	return nil, errOneNode
}

func (service) OverrideRecovery(
	context.Context, *lacev1.OverrideRecoveryRequest,
) (*lacev1.OverrideRecoveryResponse, error) {
	return nil, errOneNode
}

func (service) Reload(context.Context, *lacev1.ReloadRequest) (*lacev1.ReloadResponse, error) {
	return nil, errOneNode
}

// StreamCalls is refused, and the Go client then makes each call alone. The gateway's own client streams them to the nodes.
func (service) StreamCalls(context.Context, lacev1.LaceServiceStreamCallsServerStream) error {
	return connect.NewError(connect.CodeUnimplemented, "a gateway does not serve StreamCalls; make each call alone")
}

func (s service) WatchBlocks(
	ctx context.Context, request *lacev1.WatchBlocksRequest, stream lacev1.LaceServiceWatchBlocksServerStream,
) error {
	return sendAll(s.Watch(ctx, request), stream.Send)
}

func (s service) WatchFrontier(
	ctx context.Context, request *lacev1.WatchFrontierRequest, stream lacev1.LaceServiceWatchFrontierServerStream,
) error {
	return sendAll(s.FollowFrontier(ctx, request), stream.Send)
}

func (s service) WatchDecisions(
	ctx context.Context, request *lacev1.WatchDecisionsRequest, stream lacev1.LaceServiceWatchDecisionsServerStream,
) error {
	return sendAll(s.FollowDecisions(ctx, request), stream.Send)
}

func (s service) WatchInbox(
	ctx context.Context, request *lacev1.WatchInboxRequest, stream lacev1.LaceServiceWatchInboxServerStream,
) error {
	return sendAll(s.FollowInbox(ctx, request), stream.Send)
}

func sendAll[T any](responses iter.Seq2[*T, error], send func(*T) error) error {
	for response, err := range responses {
		if err == nil {
			err = send(response)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Export sends nothing before it has the whole bundle, because another node cannot continue it.
func (s service) Export(
	ctx context.Context, request *lacev1.ExportRequest, stream lacev1.LaceServiceExportServerStream,
) error {
	file, err := s.ExportBundle(ctx, request)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(file, exportChunkBytes) {
		if err := stream.Send(&lacev1.ExportResponse{Chunk: chunk}); err != nil {
			return err
		}
	}
	return nil
}
