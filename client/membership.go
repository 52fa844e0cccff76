package client

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

// ListEvidence returns all pages of evidence as one response.
func (c *Client) ListEvidence(
	ctx context.Context,
	request *lacev1.ListEvidenceRequest,
) (*lacev1.ListEvidenceResponse, error) {
	request = proto.CloneOf(cmp.Or(request, new(lacev1.ListEvidenceRequest)))
	var evidence []*lacev1.Evidence
	for {
		page, err := c.LaceServiceClient.ListEvidence(ctx, request)
		if err != nil {
			return nil, err
		}
		evidence = append(evidence, page.GetEvidence()...)
		if !page.GetHasMore() {
			page.Evidence = evidence
			return page, nil
		}
		request.Cursor = page.GetCursor()
	}
}

// GetRoster returns all pages of the roster as one response. It starts again if the roster changes meanwhile.
func (c *Client) GetRoster(ctx context.Context, _ *lacev1.GetRosterRequest) (*lacev1.GetRosterResponse, error) {
	whole := &lacev1.GetRosterResponse{}
	for {
		page, err := c.LaceServiceClient.GetRoster(ctx, &lacev1.GetRosterRequest{Cursor: whole.GetCursor()})
		if connect.CodeOf(err) == connect.CodeAborted && whole.GetCursor() != "" {
			whole.Reset()
			continue
		}
		if err != nil {
			return nil, err
		}
		page.Members = append(whole.Members, page.GetMembers()...)
		page.Updates = append(whole.Updates, page.GetUpdates()...)
		if !page.GetHasMore() {
			return page, nil
		}
		whole = page
	}
}
