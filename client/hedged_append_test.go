package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// scriptedNode answers each batch of one record with the result of answer, which may block.
type scriptedNode struct {
	*fakeNode
	answer func(ctx context.Context, n *fakeNode, record *lacev1.AppendRequest) *lacev1.AppendResult
}

func (n scriptedNode) StreamAppend(ctx context.Context, stream lacev1.LaceServiceStreamAppendServerStream) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		results := []*lacev1.AppendResult{n.answer(ctx, n.fakeNode, request.GetRecords()[0])}
		response := &lacev1.StreamAppendResponse{BatchId: request.GetBatchId(), LeaderIndex: new(uint32), Results: results}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// startScriptedClient returns a client that hedges after 600 ms, of three nodes that name node 0 as the leader.
func startScriptedClient(
	t *testing.T, answer func(context.Context, *fakeNode, *lacev1.AppendRequest) *lacev1.AppendResult,
) (*fakeCluster, *Client) {
	t.Parallel()
	cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return scriptedNode{n, answer} })
	return cluster, cluster.newClient(t, Options{FailoverTimeout: 2 * time.Second})
}

func TestOverdueAppendIsHedgedAndTheSlowNodeAvoided(t *testing.T) {
	var heldCount atomic.Int64
	cluster, api := startScriptedClient(t,
		func(ctx context.Context, n *fakeNode, record *lacev1.AppendRequest) *lacev1.AppendResult {
			if n.index == 0 { // It answers pings and health checks.
				heldCount.Add(1)
				<-ctx.Done()
			}
			return n.appendRecord(record)
		})
	appendCount := 0
	for ; api.preferred.Load() == 0 && appendCount < 20; appendCount++ { // A hedge that stalls shows no faster node.
		if receipt, err := api.Append(t.Context(), &lacev1.AppendRequest{}); err != nil || receipt.GetDuplicate() {
			t.Fatalf("the receipt is %v and the error %v, expected a new block", receipt, err)
		}
	}
	if api.preferred.Load() == 0 || heldCount.Load() != 1 || cluster.getBlockCount() != appendCount {
		t.Errorf("after %d appends, there are %d blocks and node %d is preferred",
			appendCount, cluster.getBlockCount(), api.preferred.Load())
	}
}

// answerInOrder makes node 0 wait until node 1 has answered.
func answerInOrder(
	answer func(*fakeNode, *lacev1.AppendRequest) *lacev1.AppendResult,
) func(context.Context, *fakeNode, *lacev1.AppendRequest) *lacev1.AppendResult {
	hedgeAnswered := make(chan struct{})
	return func(ctx context.Context, n *fakeNode, record *lacev1.AppendRequest) *lacev1.AppendResult {
		if n.index == 1 {
			defer close(hedgeAnswered)
			return answer(n, record)
		}
		select {
		case <-hedgeAnswered:
		case <-ctx.Done():
		}
		return answer(n, record)
	}
}

func TestRefusalCountsOnlyIfBothNodesRefuse(t *testing.T) {
	for name, test := range map[string]struct {
		codes    [2]string // by node index
		expected connect.Code
	}{
		"the hedge is refused":    {codes: [2]string{"", "not_found"}},
		"the original is refused": {codes: [2]string{"not_found", ""}},
		"the hedge fails":         {codes: [2]string{"", "unavailable"}},
		"both are refused":        {[2]string{"not_found", "not_found"}, connect.CodeNotFound},
		"the hedge may be stored": {[2]string{"not_found", "unavailable"}, connect.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			_, api := startScriptedClient(t, answerInOrder(func(n *fakeNode, record *lacev1.AppendRequest) *lacev1.AppendResult {
				if code := test.codes[n.index]; code != "" {
					return &lacev1.AppendResult{Error: &lacev1.ItemError{Code: code}}
				}
				return n.appendRecord(record)
			}))
			_, err := api.Append(t.Context(), &lacev1.AppendRequest{})
			if (err == nil) != (test.expected == 0) || err != nil && connect.CodeOf(err) != test.expected {
				t.Errorf("the error is %v, expected code %v", err, test.expected)
			}
		})
	}
}

func TestHedgedAppendIsNoDuplicateOfItself(t *testing.T) {
	_, api := startScriptedClient(t, answerInOrder((*fakeNode).appendRecord))
	if receipt, err := api.Append(t.Context(), &lacev1.AppendRequest{}); err != nil || receipt.GetDuplicate() {
		t.Errorf("the receipt is %v and the error %v, expected a new block", receipt, err)
	}
}

func TestSlowNodeIsAvoidedTwiceAsLongEachTime(t *testing.T) {
	var slow node
	for _, expected := range []int{2, 4, 8, 16, 32, 32} {
		slow.avoidLonger()
		slow.avoidLonger()
		if slow.slowDuration != time.Duration(expected)*time.Second {
			t.Fatalf("the node is avoided for %v, expected %d s", slow.slowDuration, expected)
		}
		slow.avoidUntil.Store(time.Now().UnixNano())
	}
	slow.trialEnd.Store(new(time.Now()))
	if slow.avoidLonger(); slow.slowDuration != avoidDuration {
		t.Errorf("after its trial, the node is avoided for %v, expected %v", slow.slowDuration, avoidDuration)
	}
}
