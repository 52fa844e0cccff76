package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

// List yields every block that ListBlocks returns for request, page after page.
// It stops after the first error.
func (c *Client) List(ctx context.Context, request *lacev1.ListBlocksRequest) iter.Seq2[*lacev1.Block, error] {
	return func(yield func(*lacev1.Block, error) bool) {
		request := proto.CloneOf(cmp.Or(request, new(lacev1.ListBlocksRequest)))
		for {
			page, err := c.ListBlocks(ctx, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, header := range page.GetBlocks() {
				if !yield(header, nil) {
					return
				}
			}
			if !page.GetHasMore() {
				return
			}
			request.Cursor = page.GetCursor()
		}
	}
}

// Watch yields the responses of WatchBlocks. Once it has no backlog it follows all nodes, and yields each
// block from the first that exposes it. Each block and proof arrives exactly once and in causal order, also
// when nodes fail, and each cursor resumes on any node. Only a block with MayRepeat can arrive again. It stops after the first error.
func (c *Client) Watch(
	ctx context.Context,
	request *lacev1.WatchBlocksRequest,
) iter.Seq2[*lacev1.WatchBlocksResponse, error] {
	return func(yield func(*lacev1.WatchBlocksResponse, error) bool) {
		watch := c.newHedgedWatch(cmp.Or(request, new(lacev1.WatchBlocksRequest)))
		err := watch.run(ctx, func(response *lacev1.WatchBlocksResponse) bool { return yield(response, nil) })
		if err != nil {
			yield(nil, err)
		}
	}
}

// FollowFrontier yields the responses of WatchFrontier. When a node fails it continues on another,
// whose first response holds all heads and can be older than the last. It stops after the first error.
func (c *Client) FollowFrontier(
	ctx context.Context,
	request *lacev1.WatchFrontierRequest,
) iter.Seq2[*lacev1.WatchFrontierResponse, error] {
	return func(yield func(*lacev1.WatchFrontierResponse, error) bool) {
		open := func(ctx context.Context, service lacev1.LaceServiceClient) (receiver[lacev1.WatchFrontierResponse], error) {
			return service.WatchFrontier(ctx, request)
		}
		followStream(ctx, c, open, yield)
	}
}

// recordResponse ends a series of failures once a watch makes progress. A node sends the first response of a
// stream before it reads, so that one counts only with news.
func (r *retrier) recordResponse(isFirst bool, response any) {
	newsCount := 0
	switch response := response.(type) {
	case *lacev1.WatchBlocksResponse:
		newsCount = len(response.GetBlocks())
	case *lacev1.WatchDecisionsResponse:
		newsCount = len(response.GetChanges())
	}
	if !isFirst || newsCount > 0 {
		r.failureCount = 0
	}
}

type receiver[T any] interface {
	Receive() (*T, error)
	Close() error
}

// followStream passes responses to yield and reopens the stream after each retryable failure.
func followStream[T any](
	ctx context.Context,
	c *Client,
	open func(context.Context, lacev1.LaceServiceClient) (receiver[T], error),
	yield func(*T, error) bool,
) {
	retry := c.newRetrier()
	// receiveAll returns nil if yield asks to stop.
	receiveAll := func() error {
		stream, err := open(ctx, retry.node().monitored)
		if err != nil {
			return err
		}
		defer stream.Close() //nolint:errcheck // The stream is abandoned or has already failed.
		for isFirst := true; ; isFirst = false {
			start := time.Now()
			response, err := stream.Receive()
			if err != nil {
				if !isFirst && time.Since(start) > lacev1.HeartbeatInterval {
					retry.failureCount = 0 // The node served a long interval, so this is a new outage.
				}
				return err
			}
			retry.recordResponse(isFirst, response)
			if !yield(response, nil) {
				return nil
			}
		}
	}
	for {
		err := receiveAll()
		if err == nil {
			return
		}
		if err := retry.advance(ctx, err); err != nil {
			yield(nil, err)
			return
		}
	}
}
