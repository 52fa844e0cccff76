package client

import (
	"context"
	"sync"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
)

// holdingNode answers no verdict until released is closed.
type holdingNode struct {
	*fakeNode
	arrived  chan<- struct{}
	released <-chan struct{}
}

func (n holdingNode) RecordVerdict(
	context.Context,
	*lacev1.RecordVerdictRequest,
) (*lacev1.RecordVerdictResponse, error) {
	n.recordCount.Add(1)
	n.arrived <- struct{}{}
	<-n.released
	return &lacev1.RecordVerdictResponse{}, nil
}

func TestConcurrentVerdictsAreSpreadOverTheNodes(t *testing.T) {
	arrived, released := make(chan struct{}), make(chan struct{})
	cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return holdingNode{n, arrived, released} })
	client := cluster.newClient(t, Options{FailoverTimeout: lacev1.MaxWait})
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(released)
	for _, step := range []struct {
		callCount int
		expected  [clusterSize]int64
	}{
		{maxLoadDifference + 1, [clusterSize]int64{maxLoadDifference + 1, 0, 0}},
		{90, [clusterSize]int64{maxLoadDifference + 31, 30, 30}},
	} {
		for range step.callCount {
			calls.Go(func() { _, _ = client.Commit(t.Context(), "id", nil) })
			<-arrived
		}
		for index, n := range cluster.nodes {
			if count := n.recordCount.Load(); count != step.expected[index] {
				t.Errorf("node %d has %d calls, expected %d", index, count, step.expected[index])
			}
		}
	}
}

func TestBacklogOfAppendsIsSpreadOverTheFollowers(t *testing.T) {
	cluster := startFakeCluster(t)
	client := cluster.newClient(t, Options{FailoverTimeout: lacev1.MaxWait})
	const extraCount = 20
	var calls []*appendCall
	for range maxUnspreadRecords + 2*extraCount {
		call := &appendCall{retry: client.newRetrier()}
		call.start([]*lacev1.AppendRequest{{}})
		calls = append(calls, call)
	}
	for _, call := range calls {
		if _, err := call.wait(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := client.Append(t.Context(), &lacev1.AppendRequest{}); err != nil {
		t.Fatal(err)
	}
	for index, expected := range []int64{maxUnspreadRecords + 1, extraCount, extraCount} {
		if count := cluster.nodes[index].recordCount.Load(); count != expected {
			t.Errorf("node %d has %d records, expected %d", index, count, expected)
		}
	}
}

func TestReadsLeaveTheLeader(t *testing.T) {
	cluster := startFakeCluster(t)
	client := cluster.newClient(t, Options{})
	if _, err := client.Append(t.Context(), &lacev1.AppendRequest{}); err != nil {
		t.Fatal(err)
	}
	if appender, reader := client.preferred.Load(), client.newReadRetrier().index; appender != 0 || reader == 0 {
		t.Errorf("appends go to node %d and reads to node %d, expected the leader 0 and a follower", appender, reader)
	}
}
