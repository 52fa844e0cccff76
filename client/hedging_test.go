package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
)

const creatorCount = 4

// graphNode exposes the blocks "creator:sequence" in an order of its own. A cursor lists each creator's sequence.
type graphNode struct {
	*fakeNode
	mutex sync.Mutex
	log   []*lacev1.Block
	heads [creatorCount]uint64
	// lastWait is the wait of the latest GetBlock.
	// isBehind replaces "not_found" by "unavailable".
	isBehind bool
	lastWait time.Duration
}

func startGraphCluster(t *testing.T) (cluster *fakeCluster, nodes []*graphNode) {
	cluster = startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler {
		nodes = append(nodes, &graphNode{fakeNode: n})
		return nodes[n.index]
	})
	return cluster, nodes
}

func (n *graphNode) exposeBlock(creator int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.heads[creator]++
	id := fmt.Sprint(creator, ":", n.heads[creator])
	n.log = append(n.log, &lacev1.Block{Id: id, Creator: strconv.Itoa(creator), Sequence: n.heads[creator]})
}

func (n *graphNode) getLog() []*lacev1.Block {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log
}

func parseHeads(cursor string) (heads [creatorCount]uint64) {
	for part := range strings.SplitSeq(cursor, lacev1.CursorSeparator) {
		for creator, text := range strings.Fields(strings.Trim(part, "[]")) {
			sequence, _ := strconv.ParseUint(text, 10, 64)
			heads[creator] = max(heads[creator], sequence)
		}
	}
	return heads
}

// WatchBlocks fails at random, about once in 40 responses.
func (n *graphNode) WatchBlocks(
	ctx context.Context,
	request *lacev1.WatchBlocksRequest,
	stream lacev1.LaceServiceWatchBlocksServerStream,
) error {
	heads := parseHeads(request.GetCursor())
	err := stream.Send(&lacev1.WatchBlocksResponse{Cursor: fmt.Sprint(heads)})
	for offset := 0; err == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		response := &lacev1.WatchBlocksResponse{}
		for _, header := range n.getLog()[offset:] {
			offset++
			creator, _ := strconv.Atoi(header.GetCreator())
			if header.GetSequence() > heads[creator] {
				heads[creator] = header.GetSequence()
				response.Blocks = append(response.Blocks, header)
			}
		}
		response.Cursor = fmt.Sprint(heads)
		if len(response.GetBlocks()) == 0 {
			continue
		}
		if rand.N(40) == 0 {
			return connect.NewError(connect.CodeUnavailable, "stopping")
		}
		err = stream.Send(response)
	}
	return err
}

func (n *graphNode) GetBlock(ctx context.Context, request *lacev1.GetBlockRequest) (*lacev1.GetBlockResponse, error) {
	n.mutex.Lock()
	n.lastWait = request.GetWait().AsDuration()
	n.mutex.Unlock()
	for deadline := time.Now().Add(request.GetWait().AsDuration()); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		log := n.getLog()
		if index := slices.IndexFunc(log, func(b *lacev1.Block) bool { return b.GetId() == request.GetId() }); index >= 0 {
			return &lacev1.GetBlockResponse{Block: log[index]}, nil
		}
		if time.Now().After(deadline) {
			break
		}
	}
	if n.isBehind {
		return nil, connect.NewError(connect.CodeUnavailable, "a sibling holds more")
	}
	return nil, connect.NewError(connect.CodeNotFound, "absent")
}

func TestHedgedWatchYieldsEachBlockOnceAndEachCursorIsExact(t *testing.T) {
	const blocksPerCreator = 150
	cluster, nodes := startGraphCluster(t)
	var producers sync.WaitGroup
	defer producers.Wait()
	for _, node := range nodes {
		producers.Go(func() {
			for _, step := range rand.Perm(creatorCount * blocksPerCreator) {
				node.exposeBlock(step % creatorCount)
				time.Sleep(rand.N(time.Millisecond))
			}
		})
	}
	var heads [creatorCount]uint64
	blockCount, joinedCursorCount := 0, 0
	for response, err := range cluster.newClient(t, Options{FailoverTimeout: time.Minute}).Watch(t.Context(), nil) {
		if err != nil {
			t.Fatal(err)
		}
		for _, header := range response.GetBlocks() {
			creator, _ := strconv.Atoi(header.GetCreator())
			heads[creator]++
			blockCount++
			if header.GetSequence() != heads[creator] {
				t.Fatalf("watch yielded %s, expected sequence %d", header.GetId(), heads[creator])
			}
		}
		if parseHeads(response.GetCursor()) != heads {
			t.Fatalf("cursor is %s after the blocks up to %v", response.GetCursor(), heads)
		}
		joinedCursorCount += strings.Count(response.GetCursor(), lacev1.CursorSeparator)
		if blockCount == creatorCount*blocksPerCreator {
			break
		}
	}
	t.Logf("%d cursors were joined", joinedCursorCount)
}

// With a failover timeout of an hour, only hedging gets an answer from another node.
func TestReadsAndWatchesUseTheNodeThatHasTheBlock(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused ", isPaused), func(t *testing.T) {
			cluster, nodes := startGraphCluster(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if isPaused {
				nodes[0].pause.Lock()
				t.Cleanup(nodes[0].pause.Unlock)
			}
			nodes[2].exposeBlock(0)
			nodes[0].isBehind, nodes[1].isBehind = true, true
			options := Options{FailoverTimeout: time.Hour}
			for _, wait := range []time.Duration{0, lacev1.MaxWait} {
				request := &lacev1.GetBlockRequest{Id: "0:1", Wait: durationpb.New(wait)}
				response, err := cluster.newClient(t, options).GetBlock(ctx, request)
				if response.GetBlock().GetId() != "0:1" {
					t.Errorf("GetBlock with a wait of %v = %v, %v", wait, response, err)
				}
			}
			for response, err := range cluster.newClient(t, options).Watch(ctx, nil) {
				if err != nil {
					t.Fatal(err)
				}
				if len(response.GetBlocks()) > 0 {
					break
				}
				nodes[1].exposeBlock(0) // in case the stream of node 2 fails
			}
		})
	}
}

func TestWaitContinuesOnAnotherNodeWithItsRemainder(t *testing.T) {
	const wait = 200 * time.Millisecond
	cluster, nodes := startGraphCluster(t)
	api := cluster.newClient(t, Options{FailoverTimeout: time.Minute})
	_, err := api.GetBlock(t.Context(), &lacev1.GetBlockRequest{Id: "0:1", Wait: durationpb.New(wait)})
	nodes[1].mutex.Lock()
	defer nodes[1].mutex.Unlock()
	if connect.CodeOf(err) != connect.CodeNotFound || nodes[1].lastWait >= wait {
		t.Errorf("error is %v after a second wait of %v, expected not_found and less than %v", err, nodes[1].lastWait, wait)
	}
}

func TestHedgedReadBlamesNoNodeForAnothersFailure(t *testing.T) {
	cluster, nodes := startGraphCluster(t)
	nodes[0].isBehind = true
	nodes[1].kill()
	nodes[2].kill()
	// The hedges fail during the wait at node 0.
	api := cluster.newClient(t, Options{FailoverTimeout: time.Minute})
	call := &unaryCall{client: api, ctx: t.Context()}
	call.spec.Procedure, call.spec.StreamType = lacev1.LaceServiceGetBlockProcedure, connect.StreamTypeUnary
	_ = call.Send(&lacev1.GetBlockRequest{Id: "0:1", Wait: durationpb.New(time.Second)})
	if err := call.callHedged(0, &lacev1.GetBlockResponse{}); !strings.Contains(fmt.Sprint(err), "a sibling holds more") {
		t.Errorf("the error is %v, expected that of node 0", err)
	}
}

// restartingNode ends the first two waits of its cluster at once, and the third after it has served it for some seconds.
type restartingNode struct {
	*fakeNode
	attemptCount *atomic.Int64
}

func (n restartingNode) GetBlock(context.Context, *lacev1.GetBlockRequest) (*lacev1.GetBlockResponse, error) {
	switch count := n.attemptCount.Add(1); {
	case count == 3:
		time.Sleep(lacev1.HeartbeatInterval + time.Millisecond)
	case count > 3:
		return &lacev1.GetBlockResponse{}, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, "node is stopping")
}

func TestWaitThatANodeHasServedOutlastsTheRetryTimeout(t *testing.T) {
	attemptCount := new(atomic.Int64)
	cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return restartingNode{n, attemptCount} })
	api := cluster.newClient(t, Options{FailoverTimeout: time.Minute, RetryTimeout: time.Second, DisableHedging: true})
	if _, err := api.GetBlock(t.Context(), &lacev1.GetBlockRequest{Wait: durationpb.New(lacev1.MaxWait)}); err != nil {
		t.Error(err)
	}
}
