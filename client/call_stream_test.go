package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// streamingNode answers each streamed call with answer, whose error ends the stream, and refuses unary ones after that.
type streamingNode struct {
	*fakeNode
	answer        func() (*lacev1.ItemError, error)
	streamedCount *atomic.Int64
}

func (n streamingNode) RecordProposal(
	context.Context,
	*lacev1.RecordProposalRequest,
) (*lacev1.RecordProposalResponse, error) {
	if n.streamedCount.Load() > 0 {
		return nil, connect.NewError(connect.CodeUnauthenticated, "the token is removed")
	}
	return &lacev1.RecordProposalResponse{}, nil
}

func (n streamingNode) StreamCalls(_ context.Context, stream lacev1.LaceServiceStreamCallsServerStream) error {
	for response := new(lacev1.StreamCallsResponse); ; {
		_ = stream.Send(response) // Receive reports a failure.
		request, err := stream.Receive()
		response = new(lacev1.StreamCallsResponse)
		for _, call := range request.GetCalls() {
			result := &lacev1.CallResult{Id: call.GetId()}
			n.streamedCount.Add(1)
			result.Error, err = n.answer()
			response.Results = append(response.Results, result)
		}
		if err != nil {
			return err
		}
	}
}

// proposeUntilStreamed returns the error of the first proposal that has taken the stream.
func proposeUntilStreamed(t *testing.T, answer func() (*lacev1.ItemError, error)) error {
	var streamedCount atomic.Int64
	cluster := startCluster(
		t,
		func(n *fakeNode) lacev1.LaceServiceHandler { return streamingNode{n, answer, &streamedCount} },
	)
	client := cluster.newClient(t, Options{FailoverTimeout: lacev1.MaxWait})
	for range 100_000 {
		if _, err := client.Propose(t.Context(), &lacev1.AppendRequest{}); streamedCount.Load() > 0 {
			if streamedCount.Load() > 1 {
				t.Errorf("the proposal was streamed %d times, expected once", streamedCount.Load())
			}
			return err
		} else if err != nil {
			t.Fatal(err)
		}
	}
	t.Fatal("no proposal has taken the stream")
	return nil
}

func TestStreamedCallKeepsTheErrorOfAnErasedKey(t *testing.T) {
	err := proposeUntilStreamed(t, func() (*lacev1.ItemError, error) {
		return &lacev1.ItemError{Code: "already_exists", Message: "erased", ErasedId: "block"}, nil
	})
	if erased, _ := errors.AsType[*lacev1.ErasedKeyError](
		err,
	); connect.CodeOf(err) != connect.CodeAlreadyExists ||
		erased == nil {
		t.Errorf("the error is %v, expected already_exists with an ErasedKeyError", err)
	}
}

func TestRefusalThatEndsAStreamDoesNotDenyASentCall(t *testing.T) {
	for _, code := range []connect.Code{connect.CodeUnauthenticated, connect.CodeUnavailable} {
		err := proposeUntilStreamed(t, func() (*lacev1.ItemError, error) {
			return nil, connect.NewError(code, "refused"+lacev1.NotSubmittedSuffix)
		})
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("after a stream's %v, the error is %v, expected unavailable, since the proposal may be stored", code, err)
		}
	}
}
