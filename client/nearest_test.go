package client

import (
	"net"
	"runtime"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

func (c *fakeCluster) newDistantClient(t *testing.T, distances [clusterSize]time.Duration) *Client {
	for index, each := range c.nodes {
		c.replaceEndpoint(t, index, serveHealth("SERVING", each.server.Config.Handler.ServeHTTP))
	}
	api := c.newClient(t, Options{})
	for index, each := range api.nodes {
		each.liveness.readRoundTrip = func(net.Conn) time.Duration { return distances[index] }
	}
	return api
}

// appendUntil appends until count records in a row have reached the node at index.
func (c *fakeCluster) appendUntil(t *testing.T, api *Client, index int, count int64) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for runCount := int64(0); runCount < count; runCount++ {
		earlierCount := c.nodes[index].recordCount.Load()
		if _, err := api.Append(t.Context(), &lacev1.AppendRequest{}); err != nil || time.Now().After(deadline) {
			t.Fatalf("the appends do not reach node %d; the last error is %v", index, err)
		}
		if c.nodes[index].recordCount.Load() == earlierCount {
			runCount = -1
		}
	}
}

func TestAppendsGoToAFollowerOnlyIfItIsMuchNearerThanTheLeader(t *testing.T) {
	const leaderIndex, microsecond = 1, time.Microsecond
	for distances, expectedIndex := range map[[clusterSize]time.Duration]int{
		{50 * microsecond, 2000 * microsecond, 2000 * microsecond}:   0,
		{2000 * microsecond, 2000 * microsecond, 50 * microsecond}:   2, // The client has to find it.
		{50 * microsecond, 500 * microsecond, 500 * microsecond}:     leaderIndex,
		{1000 * microsecond, 2000 * microsecond, 2000 * microsecond}: leaderIndex,
		{}: leaderIndex,
	} {
		cluster := startFakeCluster(t)
		cluster.leader.Store(leaderIndex)
		cluster.appendUntil(t, cluster.newDistantClient(t, distances), expectedIndex, 200)
	}
}

func TestAppendsStayAwayFromANearNodeUntilItPassesAHealthCheck(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.leader.Store(1)
	api := cluster.newDistantClient(t, [clusterSize]time.Duration{time.Microsecond, time.Second, time.Second})
	cluster.appendUntil(t, api, 0, 200)
	api.preferred.Store(1)
	api.nodes[0].recordFailure(t.Context(), connect.NewError(connect.CodeUnavailable, "the node is overloaded"))
	if index := api.selectAppendNode(1, time.Unix(0, api.nodes[0].liveness.checkedAt.Load())); index != 1 {
		t.Errorf("node %d is selected after its failure, expected the leader", index)
	}
	cluster.appendUntil(t, api, 0, 200)
}

func TestClientMeasuresTheDistanceOnLinux(t *testing.T) {
	cluster := startFakeCluster(t)
	api := cluster.newClient(t, Options{})
	cluster.appendUntil(t, api, 0, 1)
	if distance := api.nodes[0].liveness.getDistance(); (distance > 0) != (runtime.GOOS == "linux") {
		t.Errorf("the distance on %s is %v", runtime.GOOS, distance)
	}
}

func TestLargeAppendGoesToTheLeaderOnAnotherStream(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.leader.Store(1)
	api := cluster.newDistantClient(t, [clusterSize]time.Duration{time.Microsecond, time.Second, time.Second})
	cluster.appendUntil(t, api, 0, 200)
	earlierCount := cluster.nodes[1].recordCount.Load()
	if _, err := api.Append(t.Context(), &lacev1.AppendRequest{Payload: make([]byte, targetBatchBytes)}); err != nil {
		t.Fatal(err)
	}
	if count := cluster.nodes[1].recordCount.Load() - earlierCount; count != 1 || api.nodes[1].largeAppends == nil {
		t.Errorf("the leader has got %d records, expected one on the stream for large calls", count)
	}
}

func TestAppendsLeaveANearFollowerThatIsBusy(t *testing.T) {
	cluster := startFakeCluster(t)
	cluster.leader.Store(1)
	api := cluster.newDistantClient(t, [clusterSize]time.Duration{time.Microsecond, time.Second, time.Second})
	cluster.appendUntil(t, api, 0, 200)
	cluster.nodes[0].isBusy.Store(true)
	cluster.appendUntil(t, api, 1, 200)
	cluster.nodes[0].isBusy.Store(false)
	api.nodes[0].liveness.busyAt.Add(-int64(busyDuration))
	cluster.appendUntil(t, api, 0, 200)
}
