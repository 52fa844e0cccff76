package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/graph/feed"
)

const (
	// evidencePollInterval is how often a watch on an unchanged store looks for new evidence.
	evidencePollInterval = 250 * time.Millisecond
	// backlogReaderBytes is about what a pager keeps of the log while it has more to return.
	backlogReaderBytes = 512 << 10
)

// watch is the state of one WatchBlocks call.
type watch struct {
	*blockService
	request  *lacev1.WatchBlocksRequest
	creators *memberFilter
	source   pager
	// announced has the offenders whose proofs were sent.
	announced map[block.MemberID]bool
	heartbeat
	// sentCursor is the cursor of the last response.
	sentCursor string
	hasMore    bool
	// page backs the response that is being sent. It can be nil.
	page *page
	// start and end are the cursors before and after that response.
	start, end feed.Cursor
	// confirmedCount, unless it is 0, limits that response to the blocks that have a second holder.
	confirmedCount int
}

func (s *blockService) WatchBlocks(
	ctx context.Context,
	request *lacev1.WatchBlocksRequest,
	stream lacev1.LaceServiceWatchBlocksServerStream,
) (err error) {
	w := &watch{blockService: s, request: request, announced: map[block.MemberID]bool{}}
	for text := request.GetCursor(); err == nil; {
		w.sentCursor = ""
		err = w.sendBlocks(ctx, text, stream)
		text, err = s.dropLostSummaries(ctx, cmp.Or(w.sentCursor, text), err)
	}
	return err
}

// sendBlocks follows the blocks after the cursor in text. It returns only with an error.
func (w *watch) sendBlocks(ctx context.Context, text string, stream lacev1.LaceServiceWatchBlocksServerStream) error {
	s, request := w.blockService, w.request
	cursor, err := s.waitForCursor(ctx, text)
	if err != nil {
		return err
	}
	if w.creators, err = s.parseCreators(request.GetFilter()); err != nil {
		return err
	}
	if text == "" && request.GetFromNow() {
		if cursor, err = s.findCurrentCursor(ctx, s.getFilterScope(request.GetFilter(), w.creators)); err != nil {
			return err
		}
	} else if err := waitForState(ctx, s.checkCurrent); err != nil && !w.hasBacklog(ctx, cursor) {
		return err
	}
	w.start, w.confirmedCount = cursor, 0
	if w.source, err = s.newPager(ctx, request.GetFilter(), w.creators, cursor); err != nil {
		return err
	}
	call := admission.GetCall(ctx)
	poll := time.NewTicker(evidencePollInterval)
	defer poll.Stop()
	for ctx.Err() == nil {
		changed := s.Store.Changed()
		response := &lacev1.WatchBlocksResponse{}
		err := call.FillPage(ctx, selectSource(request.GetFilter()), 0, func(capacityBytes int) (int, error) {
			return w.fillResponse(ctx, response, capacityBytes)
		})
		if err == nil && response.GetCursor() != "" {
			err = w.sendResponse(ctx, stream, response)
		}
		if err != nil {
			return err
		}
		call.ReleaseResponses()
		if w.page != nil {
			w.page.recycle()
			w.page = nil
		}
		if !w.hasMore {
			select {
			case <-changed:
			case <-poll.C:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// findCurrentCursor returns the cursor that follows all selected blocks that the organization has shown.
func (s *blockService) findCurrentCursor(ctx context.Context, selected scope) (feed.Cursor, error) {
	if err := s.awaitSiblingFrontier(ctx, selected); err != nil {
		return feed.Cursor{}, err
	}
	frontier, cursor, err := feed.GetEndCursor(s.view)
	if err != nil {
		return feed.Cursor{}, err
	}
	skipped := slices.DeleteFunc(slices.Clone(frontier), func(head block.ID) bool { return !selected(head.Creator) })
	return cursor, s.awaitSecondHolder(ctx, skipped...)
}

// sendResponse sends nothing if only the first blocks of response have a second holder. The next response has those.
func (w *watch) sendResponse(
	ctx context.Context,
	stream lacev1.LaceServiceWatchBlocksServerStream,
	response *lacev1.WatchBlocksResponse,
) error {
	if err := w.awaitSecondHolder(ctx, w.page.listShown(w.end)...); err != nil {
		if w.confirmedCount = w.countConfirmedBlocks(w.page); w.confirmedCount > 0 {
			w.hasMore = true
			w.source, err = w.newPager(ctx, w.request.GetFilter(), w.creators, w.start)
		}
		return err
	}
	if len(response.GetEvidence()) > 0 {
		if err := w.awaitDocumentHolder(ctx); err != nil {
			return err
		}
	}
	w.sentCursor, w.sentAt, w.start, w.confirmedCount = response.GetCursor(), time.Now(), w.end, 0
	return stream.Send(response)
}

// hasBacklog reports whether the filter may select a stored block after cursor.
func (w *watch) hasBacklog(ctx context.Context, cursor feed.Cursor) (hasMore bool) {
	s, filter := w.blockService, w.request.GetFilter()
	source, err := s.newPager(ctx, filter, w.creators, cursor)
	if err != nil {
		return false
	}
	first := s.newPage(1, 0, false)
	err = admission.GetCall(ctx).RunInSlot(ctx, selectSource(filter), func() (err error) {
		hasMore, err = source.fillPage(ctx, first)
		return err
	})
	return err == nil && (hasMore || len(first.blocks) > 0)
}

// fillResponse returns the memory that the watch holds while it sends response. It leaves the
// cursor empty if there is nothing to send.
func (w *watch) fillResponse(
	ctx context.Context,
	response *lacev1.WatchBlocksResponse,
	capacityBytes int,
) (usedBytes int, err error) {
	keepsBuffers := capacityBytes > backlogReaderBytes
	if keepsBuffers {
		capacityBytes -= backlogReaderBytes
	}
	capacityBytes -= len(w.sentCursor)
	staleness := w.checkCurrent()
	usedBytes = w.addNewEvidence(response, capacityBytes)
	// The first response has no blocks: it fixes the starting cursor. Evidence also travels without blocks.
	hasNews := w.sentAt.IsZero() || usedBytes > 0
	hasBlocks := false
	w.hasMore = true
	if !hasNews {
		next := w.newPage(cmp.Or(w.confirmedCount, lacev1.MaxPageSize), capacityBytes, w.request.GetIncludeAttestations())
		w.page = next
		if w.hasMore, err = w.source.fillPage(ctx, next); err != nil {
			return 0, err
		}
		if w.creators.addMembers(w.Replica.Roster()) {
			// The pager may have skipped the new member's blocks since the last response.
			w.hasMore = true
			w.source, err = w.newPager(ctx, w.request.GetFilter(), w.creators, w.start)
			return 0, err
		}
		if response.Blocks, response.Attestations, err = w.describePage(ctx, next, response); err != nil {
			return 0, err
		}
		usedBytes, hasBlocks = next.usedBytes, len(next.blocks) > 0
	}
	// A search through a backlog is not silence, so it never ends the watch.
	if w.hasMore {
		staleness = nil
	}
	isDue := hasNews || hasBlocks
	if !isDue {
		if isDue, err = w.isDue(ctx, staleness); err != nil {
			return 0, err
		}
	}
	if isDue {
		w.end = w.source.Cursor()
		response.Cursor, response.HasMore = w.end.Encode(), w.hasMore
	}
	if w.hasMore && keepsBuffers && hasBlocks {
		usedBytes += backlogReaderBytes
	} else if w.hasMore && isDue {
		w.source.ReleaseBuffers()
	}
	return usedBytes + len(response.GetCursor()), nil
}

// addNewEvidence adds the proofs that were not announced, as far as they fit. The first always does.
func (w *watch) addNewEvidence(response *lacev1.WatchBlocksResponse, capacityBytes int) (usedBytes int) {
	for _, proof := range w.Replica.Evidence() {
		if w.announced[proof.Offender()] {
			continue
		}
		evidence := w.describeEvidence(proof)
		size := proto.Size(evidence)
		if usedBytes > 0 && usedBytes+size > capacityBytes {
			break
		}
		usedBytes += size
		w.announced[proof.Offender()] = true
		response.Evidence = append(response.Evidence, evidence)
	}
	return usedBytes
}
