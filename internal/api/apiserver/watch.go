package apiserver

import (
	"context"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
)

const (
	// evidencePollInterval is how often a watch on an unchanged store looks for new evidence.
	evidencePollInterval = 250 * time.Millisecond
	// progressInterval is how often a watch without matches reports an advanced cursor.
	progressInterval = 5 * time.Second
	watchPageSize    = 2048
	// backlogReaderBytes is about what a reader keeps of the log while it has more to return.
	backlogReaderBytes = 512 << 10
)

// watch is the state of one WatchBlocks call.
type watch struct {
	*service
	request *lacev1.WatchBlocksRequest
	source  pager
	// sentCursor is the cursor of the last response.
	sentCursor string
	// hasUnsentBlocks is set while source has returned blocks that were not sent.
	hasUnsentBlocks bool
	hasMore         bool
	// changed is closed once the store differs from what source last read.
	changed <-chan struct{}
}

func (s *service) WatchBlocks(
	ctx context.Context,
	request *lacev1.WatchBlocksRequest,
	stream lacev1.LaceServiceWatchBlocksServerStream,
) error {
	cursor, err := s.waitForCursor(ctx, request.GetCursor())
	if err != nil {
		return err
	}
	if request.GetCursor() == "" && request.GetFromNow() {
		_, cursor = feed.GetEndCursor(s.view)
	}
	w := &watch{service: s, request: request, hasMore: true}
	if w.source, err = s.newPager(ctx, request.GetFilter(), cursor); err != nil {
		return err
	}
	announced := map[block.MemberID]bool{}
	evidenceTicker := time.NewTicker(evidencePollInterval)
	defer evidenceTicker.Stop()
	var reportedAt time.Time
	// The first response has no blocks: it fixes the starting cursor.
	for response := new(lacev1.WatchBlocksResponse); ; {
		response.Evidence = s.describeNewEvidence(announced)
		hasNews := w.hasUnsentBlocks || len(response.GetEvidence()) > 0 || reportedAt.IsZero()
		if hasNews || time.Since(reportedAt) > progressInterval {
			if !w.hasUnsentBlocks {
				response.Cursor = s.cursors.Encode(w.source.Cursor())
			}
			if hasNews || response.GetCursor() != w.sentCursor {
				w.sentCursor, w.hasUnsentBlocks = response.GetCursor(), false
				if err := stream.Send(response); err != nil {
					return err
				}
			}
			reportedAt = time.Now()
		}
		getCallMemory(ctx).responses.releaseAll()
		if !w.hasMore {
			select {
			case <-w.changed:
			case <-evidenceTicker.C:
			case <-ctx.Done():
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		response, err = buildReserved(
			ctx,
			s.selectSlots(request.GetFilter()),
			w.releaseBacklog,
			func() (*lacev1.WatchBlocksResponse, int64, error) {
				return w.readResponse(ctx)
			},
		)
		if err != nil {
			return err
		}
	}
}

func (w *watch) releaseBacklog() {
	if w.hasMore || w.hasUnsentBlocks {
		w.source.ReleaseBuffers()
	}
}

// readResponse returns the blocks after sentCursor, and the memory that sending them takes.
func (w *watch) readResponse(ctx context.Context) (*lacev1.WatchBlocksResponse, int64, error) {
	if w.hasUnsentBlocks {
		cursor, err := w.waitForCursor(ctx, w.sentCursor)
		if err == nil {
			w.source, err = w.newPager(ctx, w.request.GetFilter(), cursor)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	w.changed = w.Store.Changed()
	pageSize := selectPageSize(ctx, watchPageSize)
	next, err := w.source.readPage(ctx, pageSize.limit)
	w.hasMore, w.hasUnsentBlocks = next.hasMore, len(next.blocks) > 0
	response := &lacev1.WatchBlocksResponse{}
	if err != nil || !w.hasUnsentBlocks {
		return response, 0, err
	}
	response.Cursor = w.cursors.Encode(w.source.Cursor())
	response.Blocks, response.Attestations, err = w.describePage(next, w.request.GetIncludeAttestations())
	size := pageSize.estimateBytes(response, len(next.blocks))
	if next.hasMore {
		size += backlogReaderBytes
	}
	return response, size, err
}
