package quorum

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// The delay before a FrontierQuery is repeated doubles within these bounds.
const (
	minFrontierRetryDelay = 4 * time.Millisecond
	maxFrontierRetryDelay = 250 * time.Millisecond
)

// siblingFrontier is what a sibling held durably at some time after a request. The node holds its documents. It is
// immutable.
type siblingFrontier struct {
	isRecovered, areDocumentsRecovered bool
	// isQuorum is set if the two nodes each count the other as a holder.
	isQuorum bool
	// missing has the heads that the node lacked when the answer arrived.
	missing []block.ID
	// forked has the sibling's forked creators if the node may lack one of their blocks.
	forked []block.MemberID
	// isTruncated is set if missing omits the forks.
	isTruncated bool
	// holdsThird has the meaning that it has in wire.FrontierAnswer.
	holdsThird bool
}

// frontierRequest waits for a siblingFrontier.
type frontierRequest interface {
	// acceptFrontier runs on the loop. If it returns false, the sibling is asked again.
	acceptFrontier(frontier *siblingFrontier) bool
	// needsHeads is false for a request that concerns only documents.
	needsHeads() bool
	isFinished(now time.Time) bool
}

type frontierPhase int

const (
	frontierIdle frontierPhase = iota
	// frontierAsked lasts until the answer.
	frontierAsked
	// frontierComparing lasts until the answer is compared with the store.
	frontierComparing
)

// frontierLink is the state of one link's frontier queries. One is open at a time, and serves all earlier requests.
type frontierLink struct {
	queued, asked []frontierRequest
	phase         frontierPhase
	// documents is the node's state at the open query.
	documents *membership.State
	// The counts of Exchange.CountRequests when the node sent its last query and its last answer.
	queryRequestCount, answerRequestCount uint64
	// received is the sibling's unanswered query, or nil.
	received *wire.FrontierQuery
	// needsThird is set once a query of the sibling has had NeedsThird. thirdTarget follows it.
	needsThird  bool
	thirdTarget *siblingTarget

	retryAt    time.Time
	retryDelay time.Duration
}

// siblingFrontiers asks the siblings what they hold durably, and answers their queries.
//
// Each query and answer follows its sender's offers and the documents that were requested from it. A node that has
// requested no document during a round trip therefore holds all that its sibling has offered.
type siblingFrontiers struct {
	loop       eventloop.Loop
	durable    blockstore.View
	registry   *membership.Registry
	links      *linkSet
	holders    *holders
	ownHolders *ownHolders
	recovery   *recovery
}

// addRequest passes request a frontier that sibling reports from now on.
func (f *siblingFrontiers) addRequest(sibling *Link, request frontierRequest) {
	state, now := &sibling.frontiers, f.loop.Now()
	for len(state.queued) > 0 && state.queued[0].isFinished(now) {
		state.queued = state.queued[1:]
	}
	state.queued, state.retryAt, state.retryDelay = append(state.queued, request), time.Time{}, 0
	f.sendMessages(sibling)
}

// retryNow ends the delay before a query that the sibling has answered without use.
func (f *siblingFrontiers) retryNow(sibling *Link) {
	sibling.frontiers.retryAt, sibling.frontiers.retryDelay = time.Time{}, 0
	f.sendMessages(sibling)
}

func (f *siblingFrontiers) sendMessages(sibling *Link) {
	if f.queueMessages(sibling) {
		sibling.Flush()
	}
}

// queueMessages adds the answer and the query that are due to the link's frame, and reports whether there was one.
func (f *siblingFrontiers) queueMessages(sibling *Link) bool {
	state := &sibling.frontiers
	isQueryDue := state.phase == frontierIdle && f.needsQuery(sibling) && !f.loop.Now().Before(state.retryAt)
	if sibling.IsClosed() || state.received == nil && !isQueryDue || sibling.Exchange.Flush() {
		return false
	}
	if state.received != nil {
		sibling.Send(f.buildAnswer(sibling))
		state.received, state.answerRequestCount = nil, sibling.Exchange.CountRequests()
	}
	if isQueryDue {
		state.phase, state.asked, state.queued = frontierAsked, state.queued, nil
		state.documents, state.queryRequestCount = f.registry.State(), sibling.Exchange.CountRequests()
		digest, _ := f.durable.GetDigest(f.durable.ListForked())
		sibling.Send(&wire.FrontierQuery{
			NeedsHeads: slices.ContainsFunc(state.asked, frontierRequest.needsHeads) || f.holders.needsPolling(sibling),
			ForkDigest: digest, NeedsThird: slices.ContainsFunc(state.asked, needsThird),
		})
	}
	return true
}

func (f *siblingFrontiers) needsQuery(sibling *Link) bool {
	return len(sibling.frontiers.queued) > 0 || f.holders.needsPolling(sibling) ||
		!f.holders.haveDocumentsSecondHolder() && f.links.isCounted(sibling)
}

func (f *siblingFrontiers) buildAnswer(sibling *Link) *wire.FrontierAnswer {
	isCounted, third := f.links.isCounted(sibling), sibling.frontiers.thirdTarget
	answer := &wire.FrontierAnswer{
		CountsReceiver:        isCounted,
		IsRecovered:           f.recovery.hasReached(phaseRecovered),
		AreDocumentsRecovered: f.recovery.hasReached(phaseHasDocuments),
		ExportableHead:        f.ownHolders.confirmed,
		HoldsThird:            third != nil && third.isReached.Load(),
		HasDocuments: sibling.frontiers.answerRequestCount == sibling.Exchange.CountRequests() && f.registry.IsDurable() &&
			isCounted,
	}
	if !sibling.frontiers.received.NeedsHeads {
		return answer
	}
	forked := f.durable.ListForked()
	if digest, _ := f.durable.GetDigest(forked); digest != sibling.frontiers.received.ForkDigest {
		answer.Forked, answer.Heads = forked, f.durable.Frontier()
		if answer.IsTruncated = len(answer.Heads) > wire.MaxFrontierHeadCount; !answer.IsTruncated {
			return answer
		}
	} else if answer.AreHeadsPushed = f.holders.queueAllHeads(sibling); answer.AreHeadsPushed {
		// The sibling holds the same blocks of the forked creators, and the pushes name all other heads.
		return answer
	}
	answer.Heads = f.durable.MainHeads()
	return answer
}

func (f *siblingFrontiers) handleQuery(sender *Link, query *wire.FrontierQuery) {
	if sender.isSibling() {
		sender.frontiers.received = query
		sender.frontiers.needsThird = sender.frontiers.needsThird || query.NeedsThird
		f.sendMessages(sender)
	}
}

// handleAnswer looks the heads up off the loop, since those of a sibling that lags are read from the disk.
func (f *siblingFrontiers) handleAnswer(sender *Link, answer *wire.FrontierAnswer) error {
	state := &sender.frontiers
	if state.phase != frontierAsked {
		return nil
	}
	state.phase = frontierComparing
	if err := f.holders.handlePolledHeads(sender, answer); err != nil {
		return err
	}
	f.ownHolders.recordReported(answer.ExportableHead)
	if answer.HasDocuments && state.documents == f.registry.State() && f.links.isCounted(sender) {
		f.holders.recordDocuments(state.documents)
	}
	if len(state.asked) == 0 || state.queryRequestCount != sender.Exchange.CountRequests() || !f.registry.IsDurable() ||
		!f.links.admission.Load().admitsProcess(sender) {
		f.finishQuery(sender)
		return nil
	}
	frontier := &siblingFrontier{
		isRecovered: answer.IsRecovered, areDocumentsRecovered: answer.AreDocumentsRecovered,
		isQuorum: answer.CountsReceiver && f.links.isCounted(sender),
		forked:   answer.Forked, isTruncated: answer.IsTruncated, holdsThird: answer.HoldsThird,
	}
	deliver := func() {
		state.asked = slices.DeleteFunc(state.asked, func(request frontierRequest) bool {
			return request.acceptFrontier(frontier)
		})
		f.finishQuery(sender)
	}
	if answer.AreHeadsPushed {
		answer.Heads = f.holders.listUncheckedHeads(sender)
	}
	// A head beyond the main branch of a creator without forks needs no lookup.
	answer.Heads = slices.DeleteFunc(answer.Heads, func(head block.ID) bool {
		isMissing := head.Sequence > f.durable.Head(head.Creator).Sequence && !f.durable.HasForks(head.Creator)
		if isMissing {
			frontier.missing = append(frontier.missing, head)
		}
		return isMissing
	})
	if len(answer.Heads) == 0 {
		deliver()
		return nil
	}
	f.loop.Offload(func() {
		isHeld := func(head block.ID) bool { return isReached(f.durable, head) }
		frontier.missing = append(frontier.missing, slices.DeleteFunc(answer.Heads, isHeld)...)
	}, deliver)
	return nil
}

// finishQuery starts the next query: at once for a new request, and otherwise after a delay.
func (f *siblingFrontiers) finishQuery(sibling *Link) {
	state, now := &sibling.frontiers, f.loop.Now()
	hasNewRequest := len(state.queued) > 0
	state.queued = slices.DeleteFunc(append(state.asked, state.queued...), func(request frontierRequest) bool {
		return request.isFinished(now)
	})
	state.phase, state.asked = frontierIdle, nil
	switch {
	case hasNewRequest:
		f.sendMessages(sibling)
	case f.needsQuery(sibling):
		state.retryDelay = min(max(2*state.retryDelay, minFrontierRetryDelay), maxFrontierRetryDelay)
		retryAt := now.Add(state.retryDelay)
		state.retryAt = retryAt
		f.loop.PostAfter(state.retryDelay, func() {
			if state.retryAt.Equal(retryAt) {
				state.retryAt = time.Time{}
				f.sendMessages(sibling)
			}
		})
	default:
		state.retryDelay = 0
	}
}

// isReached reports whether view holds a sibling's head. The sequence decides if the stored hash cannot be read, so
// that a damaged segment or a missing archive fails only the reads of its own blocks.
func isReached(view blockstore.View, head block.ID) bool {
	isHeld, err := view.Contains(head)
	return isHeld || err != nil && head.Sequence <= view.Head(head.Creator).Sequence
}

// skipReached returns heads from the first that view lacks.
func skipReached(view blockstore.View, heads []block.ID) []block.ID {
	for len(heads) > 0 && isReached(view, heads[0]) {
		heads = heads[1:]
	}
	return heads
}
