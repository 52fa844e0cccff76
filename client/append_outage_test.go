package client

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

func (c *fakeCluster) setUnavailable(isUnavailable bool) {
	for _, n := range c.nodes {
		n.isUnavailable.Store(isUnavailable)
	}
}

func (c *fakeCluster) countReceivedRecords() (count int) {
	for _, n := range c.nodes {
		count += int(n.recordCount.Load())
	}
	return count
}

func TestAppendsWaitOutAnOutageInTheClient(t *testing.T) {
	t.Parallel()
	const callCount = 2000
	cluster := startFakeCluster(t)
	cluster.setUnavailable(true)
	api := cluster.newClient(t, Options{FailoverTimeout: time.Minute})
	var callers sync.WaitGroup
	for call := range callCount {
		callers.Go(func() { mustAppend(t, api, fmt.Sprint(call)) })
	}
	// The probes take most of a second for 200 attempts, in which each call would make dozens.
	const expectedCount = callCount*(clusterSize+1) + 200
	for cluster.countReceivedRecords() < expectedCount {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(2 * maxBackoff)
	count := cluster.countReceivedRecords()
	cluster.setUnavailable(false)
	callers.Wait()
	if count > expectedCount+callCount {
		t.Errorf("%d calls made %d attempts, expected about %d", callCount, count, expectedCount)
	}
}

func TestAppendsThatWaitOutAnOutageEndAtTheRetryTimeout(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t)
	cluster.setUnavailable(true)
	api := cluster.newClient(t, Options{RetryTimeout: 300 * time.Millisecond})
	var callers sync.WaitGroup
	for range 500 {
		callers.Go(func() {
			if _, err := api.Append(t.Context(), &lacev1.AppendRequest{}); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Errorf("Append fails with %v, expected unavailable", err)
			}
		})
	}
	callers.Wait()
}
