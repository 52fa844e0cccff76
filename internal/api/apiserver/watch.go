package apiserver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/feed"
)

const (
	// evidencePollInterval is how often a watch without new blocks looks for new evidence.
	evidencePollInterval = 250 * time.Millisecond
	// backlogReaderBytes is about what a pager keeps of the log while it has more to return.
	backlogReaderBytes = 512 << 10
	// cursorHeadBytes is about what one head adds to the text of a cursor.
	cursorHeadBytes = 60
)

// watch is the state of one WatchBlocks call.
type watch struct {
	*blockService
	request  *lacev1.WatchBlocksRequest
	creators *memberFilter
	source   watchSource
	// subscription wakes the watch for the creators that it selects.
	subscription *blockstore.Subscription
	// announced has the offenders whose proofs were sent.
	announced map[block.MemberID]bool
	heartbeat
	cursor  watchCursor
	hasMore bool
	// page backs the response that is being sent. It can be nil.
	page *page
	// change leads to the cursor of that response. It is nil if there is nothing to send.
	change *feed.CursorChange
	// confirmedCount, unless it is 0, limits that response to the blocks that have a second holder.
	confirmedCount int
}

func (s *blockService) WatchBlocks(
	ctx context.Context,
	request *lacev1.WatchBlocksRequest,
	stream lacev1.LaceServiceWatchBlocksServerStream,
) (err error) {
	w := &watch{blockService: s, request: request, announced: map[block.MemberID]bool{}}
	defer w.closeSource()
	for text := request.GetCursor(); err == nil; {
		w.cursor = watchCursor{}
		if err = w.sendBlocks(ctx, text, stream); w.cursor.wholeBytes > 0 && errors.Is(err, feed.ErrForeignCursor) {
			text = w.cursor.sent.Encode()
		}
		text, err = s.dropLostSummaries(ctx, text, err)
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
	w.cursor.sent, w.confirmedCount = feed.CursorChange{Cursor: cursor, IsComplete: true}, 0
	if err := w.openSource(ctx); err != nil {
		return err
	}
	call := admission.GetCall(ctx)
	poll := time.NewTimer(evidencePollInterval)
	defer poll.Stop()
	for ctx.Err() == nil {
		changed := w.subscription.GetChanged()
		response := &lacev1.WatchBlocksResponse{}
		err := call.FillPage(ctx, selectSource(request.GetFilter()), 0, func(capacityBytes int) (int, error) {
			return w.fillResponse(ctx, response, capacityBytes)
		})
		if err == nil && w.change != nil {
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
			w.waitForNews(ctx, changed, poll)
		}
	}
	return ctx.Err()
}

// openSource continues after the last response with a reader of the watch's own.
func (w *watch) openSource(ctx context.Context) (err error) {
	w.closeSource()
	filter := w.request.GetFilter()
	w.subscription, w.hasMore = w.Store.Subscribe(w.getFilterScope(filter, w.creators).creators), true
	w.source, err = w.newPager(ctx, filter, w.creators, w.cursor.sent.Cursor)
	return err
}

func (w *watch) closeSource() {
	if follower, isFollower := w.source.(*feedFollower); isFollower {
		follower.leave()
	}
	if w.subscription != nil {
		w.subscription.Close()
	}
	w.source, w.subscription = nil, nil
}

// fillPage replaces the watch's own reader by the shared feed as soon as that has the same pages.
func (w *watch) fillPage(ctx context.Context, target *page) (hasMore bool, err error) {
	own, isOwn := w.source.(headerPager)
	info, _ := connect.CallInfoForServerContext(ctx)
	if !isOwn || len(own.repeatedCreators) > 0 || info.Codec != connect.CodecNameProto ||
		w.request.GetIncludeAttestations() || proto.Size(w.request.GetFilter()) > 0 {
		return w.source.fillPage(ctx, target)
	}
	follower, hasMore, err := w.fillPageAndJoin(ctx, own.Reader, target)
	if follower != nil {
		w.source = follower
	}
	return hasMore, err
}

func (w *watch) acceptsSuffix() bool {
	return w.request.GetAcceptCursorSuffix() && w.isUpgradeFinalized()
}

// waitForNews returns when the watch may have a response to send, or must end.
func (w *watch) waitForNews(ctx context.Context, changed <-chan struct{}, poll *time.Timer) {
	for {
		select {
		case <-changed:
			if !w.acceptsSuffix() {
				w.pauseAfterCursor(ctx, w.cursor.wholeBytes)
			}
			return
		case <-poll.C:
			poll.Reset(ctxtime.Coalesce(evidencePollInterval))
		case <-ctx.Done():
			return
		}
		isUnannounced := func(proof *block.EquivocationProof) bool { return !w.announced[proof.Offender()] }
		if isDue, err := w.isDue(w.checkCurrent()); isDue || err != nil || w.Replica.Roster() != w.creators.roster ||
			slices.ContainsFunc(w.Replica.Evidence(), isUnannounced) {
			return
		}
	}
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
	skipped := slices.DeleteFunc(slices.Clone(frontier), func(head block.ID) bool {
		return !selected.selectsCreator(head.Creator)
	})
	return cursor, s.awaitSecondHolder(ctx, skipped...)
}

// sendResponse sends nothing if only the first blocks of response have a second holder. The next response has those.
func (w *watch) sendResponse(
	ctx context.Context,
	stream lacev1.LaceServiceWatchBlocksServerStream,
	response *lacev1.WatchBlocksResponse,
) error {
	if err := w.awaitSecondHolder(ctx, w.page.listShown(w.change.Cursor)...); err != nil {
		if w.confirmedCount = w.countConfirmedBlocks(w.page); w.confirmedCount > 0 {
			return w.openSource(ctx)
		}
		return err
	}
	if len(response.GetEvidence()) > 0 {
		if err := w.awaitDocumentHolder(ctx); err != nil {
			return err
		}
	}
	w.cursor.encodeChange(response, *w.change, w.acceptsSuffix())
	w.sentAt, w.confirmedCount = time.Now(), 0
	if w.page != nil {
		admission.GetCall(ctx).SetEncodedFields(w.page.sharedEncodings)
	}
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
// cursor to sendResponse.
func (w *watch) fillResponse(
	ctx context.Context,
	response *lacev1.WatchBlocksResponse,
	capacityBytes int,
) (usedBytes int, err error) {
	_, isFollower := w.source.(*feedFollower)
	keepsBuffers := capacityBytes > backlogReaderBytes && !isFollower
	if keepsBuffers {
		capacityBytes -= backlogReaderBytes
	}
	capacityBytes -= w.cursor.wholeBytes
	staleness := w.checkCurrent()
	usedBytes = w.addNewEvidence(response, capacityBytes)
	// The first response has no blocks: it fixes the starting cursor. Evidence also travels without blocks.
	hasNews := w.sentAt.IsZero() || usedBytes > 0
	hasBlocks := false
	w.hasMore, w.change = true, nil
	if !hasNews {
		next := w.newPage(cmp.Or(w.confirmedCount, lacev1.MaxPageSize), capacityBytes, w.request.GetIncludeAttestations())
		w.page = next
		w.hasMore, err = w.fillPage(ctx, next)
		// The pager may have skipped a new member's blocks since the last response.
		if errors.Is(err, errOutsideSharedFeed) || err == nil && w.creators.addMembers(w.Replica.Roster()) {
			return 0, w.openSource(ctx)
		}
		if err != nil {
			return 0, err
		}
		if response.Blocks, response.Attestations, err = w.describePage(ctx, next, response); err != nil {
			return 0, err
		}
		usedBytes, hasBlocks = next.usedBytes, next.blockCount > 0
	}
	// A search through a backlog is not silence, so it never ends the watch.
	if w.hasMore {
		staleness = nil
	}
	isDue := hasNews || hasBlocks
	if !isDue {
		if isDue, err = w.isDue(staleness); err != nil {
			return 0, err
		}
	}
	if isDue {
		w.change, response.HasMore = new(w.source.TakeCursorChange()), w.hasMore
		usedBytes += max(w.cursor.wholeBytes, len(w.change.Heads)*cursorHeadBytes)
	}
	if w.hasMore && keepsBuffers && hasBlocks {
		usedBytes += backlogReaderBytes
	} else if w.hasMore && isDue {
		w.source.ReleaseBuffers()
	}
	return usedBytes, nil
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
