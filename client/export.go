package client

import (
	"context"
	"errors"
	"io"
	"slices"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// ExportBundle returns the file that Export streams. When a node fails it starts again on another,
// because range boundaries, and so the bytes of a bundle, differ between nodes.
func (c *Client) ExportBundle(ctx context.Context, request *lacev1.ExportRequest) ([]byte, error) {
	for retry := c.newRetrier(); ; {
		file, err := receiveBundle(ctx, retry.node().monitored, request)
		if err == nil {
			return file, nil
		}
		if err := retry.advance(ctx, err); err != nil {
			return nil, err
		}
	}
}

func receiveBundle(
	ctx context.Context,
	service lacev1.LaceServiceClient,
	request *lacev1.ExportRequest,
) ([]byte, error) {
	stream, err := service.Export(ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close() //nolint:errcheck // The stream has ended.
	var chunks [][]byte
	for {
		response, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return slices.Concat(chunks...), nil
		}
		if err != nil {
			return nil, err
		}
		if request.GetDated() && !response.GetDated() {
			return nil, connect.NewError(connect.CodeUnavailable, "the node runs the previous release, which ignores dated")
		}
		chunks = append(chunks, response.GetChunk())
	}
}
