package client

import (
	"cmp"
	"context"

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
