package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

// refusingNode fails every write: node 0 with "unavailable" and firstMessage, and the others with code.
// A record's kind ends the message of its error.
type refusingNode struct {
	*fakeNode
	firstMessage string
	code         connect.Code
}

func (n refusingNode) createError() *connect.Error {
	if n.index == 0 {
		return connect.NewError(connect.CodeUnavailable, n.firstMessage)
	}
	if n.code == connect.CodeUnavailable {
		return connect.NewError(n.code, "no leader"+lacev1.NotSubmittedSuffix)
	}
	return connect.NewError(n.code, "refused")
}

func (n refusingNode) RecordVerdict(
	context.Context,
	*lacev1.RecordVerdictRequest,
) (*lacev1.RecordVerdictResponse, error) {
	return nil, n.createError()
}

func (n refusingNode) SubmitUpdate(context.Context, *lacev1.SubmitUpdateRequest) (*lacev1.SubmitUpdateResponse, error) {
	return nil, n.createError()
}

func (n refusingNode) RotateSigningKey(
	context.Context,
	*lacev1.RotateSigningKeyRequest,
) (*lacev1.RotateSigningKeyResponse, error) {
	return nil, n.createError()
}

func (n refusingNode) StreamAppend(_ context.Context, stream lacev1.LaceServiceStreamAppendServerStream) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		failure := n.createError()
		if failure.Code() == connect.CodeUnauthenticated {
			return failure
		}
		var results []*lacev1.AppendResult
		for _, record := range request.GetRecords() {
			message := failure.Message() + record.GetKind()
			results = append(
				results,
				&lacev1.AppendResult{Error: &lacev1.ItemError{Code: failure.Code().String(), Message: message}},
			)
		}
		if err := stream.Send(&lacev1.StreamAppendResponse{BatchId: request.GetBatchId(), Results: results}); err != nil {
			return err
		}
	}
}

func TestRefusalAfterAnUncertainAttemptIsUnavailable(t *testing.T) {
	const timeout, notSubmitted, down = "timeout", "no leader" + lacev1.NotSubmittedSuffix, "node 0 is down"
	for _, test := range []struct {
		firstMessage   string
		code, expected connect.Code
	}{
		{timeout, connect.CodeUnauthenticated, connect.CodeUnavailable},
		{timeout, connect.CodeFailedPrecondition, connect.CodeUnavailable},
		{timeout, connect.CodeResourceExhausted, connect.CodeUnavailable},
		{timeout, connect.CodeInvalidArgument, connect.CodeUnavailable},
		{timeout, connect.CodeAlreadyExists, connect.CodeAlreadyExists},
		{notSubmitted, connect.CodeFailedPrecondition, connect.CodeFailedPrecondition},
		{down, connect.CodeUnauthenticated, connect.CodeUnauthenticated},
	} {
		t.Run(fmt.Sprint(test.firstMessage, " ", test.code), func(t *testing.T) {
			cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler {
				return refusingNode{n, test.firstMessage, test.code}
			})
			if test.firstMessage == down {
				cluster.nodes[0].kill()
			}
			options := Options{FailoverTimeout: time.Minute}
			_, appendErr := cluster.newClient(t, options).Append(t.Context(), &lacev1.AppendRequest{})
			_, commitErr := cluster.newClient(t, options).Commit(t.Context(), "id", nil)
			_, updateErr := cluster.newClient(t, options).SubmitUpdate(t.Context(), &lacev1.SubmitUpdateRequest{})
			_, rotationErr := cluster.newClient(t, options).RotateSigningKey(t.Context(), &lacev1.RotateSigningKeyRequest{})
			for call, err := range map[string]error{
				"Append": appendErr, "Commit": commitErr, "SubmitUpdate": updateErr, "RotateSigningKey": rotationErr,
			} {
				if connect.CodeOf(err) != test.expected {
					t.Errorf("%s returns %v, expected %v", call, err, test.expected)
				}
			}
		})
	}
}

func TestLastErrorDoesNotDenyAnUncertainAttempt(t *testing.T) {
	for firstMessage, isExpectedToDeny := range map[string]bool{"timeout": false, "no leader" + lacev1.NotSubmittedSuffix: true} {
		cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler {
			return refusingNode{n, firstMessage, connect.CodeUnavailable}
		})
		// Each call ends with the third node's answer.
		options := Options{FailoverTimeout: time.Minute, RetryTimeout: time.Nanosecond}
		_, appendErr := cluster.newClient(t, options).Append(t.Context(), &lacev1.AppendRequest{})
		_, commitErr := cluster.newClient(t, options).Commit(t.Context(), "id", nil)
		for _, err := range []error{appendErr, commitErr} {
			isDenied := strings.HasSuffix(fmt.Sprint(err), lacev1.NotSubmittedSuffix)
			if connect.CodeOf(err) != connect.CodeUnavailable || isDenied != isExpectedToDeny {
				t.Errorf("after %q the error is %v, expected unavailable and a denial %t", firstMessage, err, isExpectedToDeny)
			}
		}
	}
}

func TestAttemptOfABatchIsUncertainIfThatOfAnyRecordIs(t *testing.T) {
	cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler {
		return refusingNode{n, "no leader", connect.CodeUnauthenticated}
	})
	request := &lacev1.BatchAppendRequest{Records: []*lacev1.AppendRequest{{Kind: lacev1.NotSubmittedSuffix}, {}}}
	_, err := cluster.newClient(t, Options{FailoverTimeout: time.Minute}).BatchAppend(t.Context(), request)
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the error is %v, expected unavailable", err)
	}
}

func TestAbandonedAppendNoLongerReadsItsRequest(t *testing.T) {
	api := startFakeCluster(t).newClient(t, Options{})
	stream := &appendStream{wake: make(chan struct{}, 1), unanswered: map[uint64]*batch{}} // Nothing sends its batches.
	api.nodes[0].appends = stream
	request := &lacev1.AppendRequest{Payload: []byte("original"), IdempotencyKey: "key"}
	wait := api.StartBatchAppend(&lacev1.BatchAppendRequest{Records: []*lacev1.AppendRequest{request}})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := wait(ctx); connect.CodeOf(err) != connect.CodeCanceled {
		t.Fatalf("the error is %v, expected canceled", err)
	}
	copy(request.GetPayload(), "reused")
	message := stream.unsent[0].createRequest()
	copy(stream.unsent[0].parts[0].records[0].GetPayload(), "reused") // as after the return of a hedged call
	if encoding, _ := proto.Marshal(message); !bytes.Contains(encoding, []byte("original")) {
		t.Errorf("the message is %q, expected the original payload", encoding)
	}
}

func TestWatchSharesNoCallInfoAmongItsStreams(t *testing.T) {
	ctx, info := connect.NewClientContext(t.Context())
	for _, err := range startFakeCluster(t).newClient(t, Options{}).Watch(ctx, nil) {
		if err != nil || info.RequestHeader().Len()+info.ResponseHeader().Len() > 0 {
			t.Errorf("error is %v, and a stream has written the caller's headers: %v", err, info.RequestHeader().Len())
		}
		break
	}
}

func TestOneUntrustedNodeDoesNotEndTheRetries(t *testing.T) {
	untrusted := connect.NewError(connect.CodeUnavailable, "TLS").WithCause(new(tls.CertificateVerificationError))
	api := startFakeCluster(t).newClient(t, Options{})
	retry := api.newRetrier()
	for _, failure := range []error{io.EOF, io.EOF, untrusted} {
		if err := retry.advance(t.Context(), failure); err != nil {
			t.Fatalf("the call ends with %v while two nodes may return", err)
		}
	}
	if retry.advance(t.Context(), untrusted) != nil || retry.advance(t.Context(), untrusted) == nil {
		t.Error("the call does not end exactly when the third node is untrusted")
	}
}

func TestNodeIsTriedAgainAfterTheClockHasGoneBack(t *testing.T) {
	var failed node
	failed.avoid()
	if end := time.Unix(
		0,
		failed.avoidUntil.Load(),
	); !failed.isAvoided(end.Add(-time.Second)) ||
		failed.isAvoided(end.Add(-time.Hour)) {
		t.Error("the node is not avoided for exactly the last seconds before the end")
	}
}

func TestOrderedBatchFollowsAnUnansweredOneToItsNode(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.leader.Store(1)
	api := cluster.newClient(t, Options{FailoverTimeout: time.Minute})
	request := &lacev1.BatchAppendRequest{Records: []*lacev1.AppendRequest{{}}}
	cluster.nodes[0].pause.Lock()
	waitForFirst := api.StartBatchAppend(request)
	api.preferred.Store(1) // as after a leader hint, or another call's hedge
	waitForSecond := api.StartBatchAppend(request)
	cluster.nodes[0].pause.Unlock()
	_, firstErr := waitForFirst(t.Context())
	_, secondErr := waitForSecond(t.Context())
	_, thirdErr := api.StartBatchAppend(request)(t.Context())
	if err := errors.Join(firstErr, secondErr, thirdErr); err != nil {
		t.Fatal(err)
	}
	counts := [...]int64{cluster.nodes[0].recordCount.Load(), cluster.nodes[1].recordCount.Load()}
	if counts != [...]int64{2, 1} {
		t.Errorf("nodes 0 and 1 got %v records, expected the two overlapping ones and then the third", counts)
	}
}
