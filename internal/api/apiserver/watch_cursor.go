package apiserver

import (
	"context"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/feed"
)

// cursorBytesPerSecond paces a watch that sends a whole cursor with each response: every 4 ms with 300 members, and
// every 40 ms with 3,000.
const cursorBytesPerSecond = 4 << 20

// watchCursor is the cursor of a watch's last response. See journal/shared-feed.md.
type watchCursor struct {
	// sent is always complete.
	sent feed.CursorChange
	// wholeBytes is the length of the last whole cursor, and suffixBytes that of the suffixes since.
	wholeBytes, suffixBytes int
}

// encodeChange gives response the cursor after change. It uses suffixes until they are as long as a whole cursor, so
// the bytes of a stream follow its blocks, and a client's cursor has at most twice the least size.
func (c *watchCursor) encodeChange(response *lacev1.WatchBlocksResponse, change feed.CursorChange, acceptsSuffix bool) {
	c.sent = feed.JoinChanges(c.sent, change)
	change.IsReduced = c.sent.IsReduced
	if acceptsSuffix && !change.IsComplete {
		if suffix := change.EncodeSuffix(); c.suffixBytes+len(suffix) <= c.wholeBytes {
			response.CursorSuffix, c.suffixBytes = suffix, c.suffixBytes+len(suffix)
			return
		}
	}
	response.Cursor = c.sent.Encode()
	c.wholeBytes, c.suffixBytes = len(response.GetCursor()), 0
}

// pauseAfterCursor keeps a stream without a backlog to cursorBytesPerSecond. Its last response had cursorBytes.
func (h *heartbeat) pauseAfterCursor(ctx context.Context, cursorBytes int) {
	if pause := time.Duration(cursorBytes)*time.Second/cursorBytesPerSecond - time.Since(h.sentAt); pause > 0 {
		ctxtime.Sleep(ctx, pause)
	}
}
