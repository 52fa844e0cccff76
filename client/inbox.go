package client

import (
	"context"
	"iter"

	"github.com/salvora/blocklace/api/lacev1"
)

// InboxPages yields every page of ListInbox for filter, which may be nil. It stops after the first error.
func (c *Client) InboxPages(
	ctx context.Context,
	filter *lacev1.InboxFilter,
) iter.Seq2[*lacev1.ListInboxResponse, error] {
	return func(yield func(*lacev1.ListInboxResponse, error) bool) {
		for request := (&lacev1.ListInboxRequest{Filter: filter}); ; {
			page, err := c.ListInbox(ctx, request)
			if !yield(page, err) || !page.GetHasMore() {
				return
			}
			request.Cursor = page.GetCursor()
		}
	}
}

// FollowInbox yields the responses of WatchInbox. When a node fails it continues on another, which repeats the open
// entries. It stops after the first error.
func (c *Client) FollowInbox(
	ctx context.Context,
	request *lacev1.WatchInboxRequest,
) iter.Seq2[*lacev1.WatchInboxResponse, error] {
	return func(yield func(*lacev1.WatchInboxResponse, error) bool) {
		open := func(ctx context.Context, service lacev1.LaceServiceClient) (receiver[lacev1.WatchInboxResponse], error) {
			return service.WatchInbox(ctx, request)
		}
		followStream(ctx, c, open, yield)
	}
}
