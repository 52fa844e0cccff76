package client

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// slowlyCheckingNode completes the check of an erasure at its fifth call.
type slowlyCheckingNode struct{ *fakeNode }

func (n slowlyCheckingNode) Erase(context.Context, *lacev1.EraseRequest) (*lacev1.EraseResponse, error) {
	if n.recordCount.Add(1) < 5 {
		return nil, connect.NewError(connect.CodeUnavailable, "timeout; "+lacev1.CheckContinuesHint)
	}
	return &lacev1.EraseResponse{}, nil
}

func TestErasureStaysAtTheNodeThatContinuesItsCheck(t *testing.T) {
	cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return slowlyCheckingNode{n} })
	_, err := cluster.newClient(t, Options{}).Erase(t.Context(), &lacev1.EraseRequest{Ids: []string{"id"}})
	var callCount int64
	for _, n := range cluster.nodes {
		callCount += n.recordCount.Load()
	}
	if err != nil || callCount != 5 {
		t.Errorf("the erasure returns %v after %d calls, expected success after 5 at one node", err, callCount)
	}
}
