package client

import (
	"context"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// suffixingNode extends the request's cursor by one suffix, and then fails.
type suffixingNode struct{ *fakeNode }

func (suffixingNode) WatchDecisions(
	_ context.Context,
	request *lacev1.WatchDecisionsRequest,
	stream lacev1.LaceServiceWatchDecisionsServerStream,
) error {
	_ = stream.Send(&lacev1.WatchDecisionsResponse{Cursor: "(" + request.GetCursor() + ")"})
	if request.GetAcceptCursorSuffix() {
		_ = stream.Send(&lacev1.WatchDecisionsResponse{CursorSuffix: "~s"})
	}
	return connect.NewError(connect.CodeUnavailable, "the node is stopping")
}

func TestFollowedDecisionsHaveWholeCursorsAndResumeAfterTheLastSuffix(t *testing.T) {
	cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return suffixingNode{n} })
	var cursors []string
	expected := []string{"()", "()~s", "(()~s)", "(()~s)~s"}
	for response, err := range cluster.newClient(t, Options{}).FollowDecisions(t.Context(), nil) {
		if cursors = append(cursors, response.GetCursor()); err != nil || len(cursors) == len(expected) {
			break
		}
	}
	if !slices.Equal(cursors, expected) {
		t.Errorf("the cursors are %q, expected %q", cursors, expected)
	}
}
