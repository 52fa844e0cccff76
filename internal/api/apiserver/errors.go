package apiserver

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

// errorCodes lists the errors whose text is meant for clients.
var errorCodes = []struct {
	cause error
	code  connect.Code
}{
	{context.Canceled, connect.CodeCanceled},
	{context.DeadlineExceeded, connect.CodeDeadlineExceeded},
	{sequencer.ErrUnavailable, connect.CodeUnavailable},
	{sequencer.ErrOverloaded, connect.CodeUnavailable},
	{sequencer.ErrSigningStopped, connect.CodeUnavailable},
	{sequencer.ErrQuotaExhausted, connect.CodeResourceExhausted},
	{sequencer.ErrInvalid, connect.CodeInvalidArgument},
	{sequencer.ErrKeyConflict, connect.CodeAlreadyExists},
	{sequencer.ErrKeyOwnerConflict, connect.CodeAlreadyExists},
	{sequencer.ErrKeyErased, connect.CodeFailedPrecondition},
	{sequencer.ErrUnknownReference, connect.CodeNotFound},
	{sequencer.ErrNotFound, connect.CodeNotFound},
	{sequencer.ErrBarredReference, connect.CodeFailedPrecondition},
	{sequencer.ErrFloodReference, connect.CodeFailedPrecondition},
	{accesslog.ErrStalled, connect.CodeUnavailable},
	{blockstore.ErrCorrupt, connect.CodeUnavailable},
	{blockstore.ErrArchiveUnavailable, connect.CodeUnavailable},
	{feed.ErrForeignCursor, connect.CodeUnavailable},
	{errFilterOutdated, connect.CodeUnavailable},
	{refindex.ErrBehind, connect.CodeUnavailable},
	{feed.ErrMalformedCursor, connect.CodeInvalidArgument},
	{roster.ErrVotesPending, connect.CodeUnavailable},
	{block.ErrDisclosureMismatch, connect.CodeInvalidArgument},
}

// translateError returns the error that a client sees. Any unlisted error is a fault of this node,
// such as a failed disk: its text goes to the log, and the client should try another node.
func (s *backend) translateError(err error) *connect.Error {
	if rpcError, ok := errors.AsType[*connect.Error](err); ok {
		return rpcError
	}
	for _, known := range errorCodes {
		if errors.Is(err, known.cause) {
			return connect.NewError(known.code, err.Error())
		}
	}
	s.Logger.Error("API call failed", "error", err)
	return connect.NewError(connect.CodeUnavailable, "node failed to serve the call; its log names the cause")
}

func newInvalidArgument(format string, arguments ...any) error {
	return connect.Errorf(connect.CodeInvalidArgument, format, arguments...)
}
