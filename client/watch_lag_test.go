package client

import (
	"context"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// laggingNode exposes the block "1" from the start if it is node 2, and otherwise once a cursor names it.
type laggingNode struct{ *graphNode }

func (n laggingNode) WatchBlocks(
	ctx context.Context,
	_ *lacev1.WatchBlocksRequest,
	stream lacev1.LaceServiceWatchBlocksServerStream,
) error {
	err := stream.Send(&lacev1.WatchBlocksResponse{Cursor: "0"})
	if err == nil && n.index == 2 {
		err = stream.Send(&lacev1.WatchBlocksResponse{Blocks: n.getLog(), Cursor: "1"})
	}
	<-ctx.Done()
	return err
}

func (n laggingNode) ListBlocks(
	_ context.Context,
	request *lacev1.ListBlocksRequest,
) (*lacev1.ListBlocksResponse, error) {
	if n.index == 2 {
		return nil, connect.NewError(connect.CodeUnavailable, "stopping")
	}
	if slices.Max(new(parseHeads(request.GetCursor()))[:]) > uint64(len(n.getLog())) {
		n.exposeBlock(0)
	}
	return &lacev1.ListBlocksResponse{Blocks: n.getLog()}, nil
}

func (n laggingNode) GetContent(context.Context, *lacev1.GetContentRequest) (*lacev1.GetContentResponse, error) {
	if len(n.getLog()) == 0 {
		return nil, connect.NewError(connect.CodeNotFound, "absent")
	}
	return &lacev1.GetContentResponse{}, nil
}

func TestReadAfterAWatchIncludesItsBlocks(t *testing.T) {
	for name, countBlocks := range map[string]func(*Client) (int, error){
		"list": func(api *Client) (int, error) {
			page, err := api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{})
			return len(page.GetBlocks()), err
		},
		"content": func(api *Client) (int, error) {
			_, err := api.GetContent(t.Context(), &lacev1.GetContentRequest{})
			return 1, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler {
				node := laggingNode{&graphNode{fakeNode: n}}
				if n.index == 2 {
					node.exposeBlock(0)
				}
				return node
			})
			api := cluster.newClient(t, Options{FailoverTimeout: lacev1.MaxWait})
			for response, err := range api.Watch(t.Context(), nil) {
				if err != nil {
					t.Fatal(err)
				}
				if len(response.GetBlocks()) > 0 {
					break
				}
			}
			if count, err := countBlocks(api); count != 1 || err != nil {
				t.Errorf("read found %d blocks with error %v, expected the watch's block", count, err)
			}
		})
	}
}
