package sequencer

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// The least time between the questions of a pointerQuery doubles within these bounds.
	minPointerDelay = 4 * time.Millisecond
	maxPointerDelay = 100 * time.Millisecond
	// maxPointerWait ends a query for a block that has no second holder, or is still spreading.
	maxPointerWait = time.Second
)

// pointerChecker finds out whether referenced blocks of other members have a second holder: a sibling, or most peers.
// The chain points to no others: one lost disk could leave it with a predecessor that nobody holds. It asks a sibling
// about each reference, for the standing of the creator and for blocks that this node lacks. An undecided query continues
// when a node has stored blocks, and at each tick.
// See journal/second-holder.md.
type pointerChecker struct {
	selfIndex int
	executor  *cluster.Executor
	node      clusterNode
	store     *blockstore.Store
	graph     Graph

	queries    map[uint64]*pointerQuery
	lastSerial uint64
	// isNotificationDue is set from a call of Graph.NotifyOfHolders until its review.
	isNotificationDue bool
	// archiveJobCount counts the running jobs of lookUpArchivedBlocks.
	archiveJobCount int
	// linkEpochs count the openings and closings of each sibling's link. A serial is valid on one link only.
	linkEpochs [network.NodeCount]uint64
}

type pointerQuery struct {
	clusterwire.PointerQuery
	holders []holderSet // of each ID
	// answered has a bit per node index for the current question, and everAnswered for any.
	answered, everAnswered uint8
	// No question precedes nextQuestionAt, which is delay after the last.
	delay                     time.Duration
	startedAt, nextQuestionAt time.Time
	// cancelHedge, unless it is nil, ends the timer that repeats the first question to both siblings.
	cancelHedge func()
	isLookingUp bool
	done        func(errs []error) error
}

// checkReferences calls done with nil for each ID that has a second holder, and whose creator neither this node nor one
// sibling has barred. Two nodes hold every revocation or proof that a client has seen.
func (p *pointerChecker) checkReferences(ids []block.ID, done func(errs []error) error) error {
	p.lastSerial++
	query := &pointerQuery{
		PointerQuery: clusterwire.PointerQuery{Serial: p.lastSerial, IDs: ids},
		holders:      make([]holderSet, len(ids)),
		delay:        minPointerDelay,
		done:         done,
	}
	p.queries[query.Serial] = query
	return p.continueQuery(query)
}

func (p *pointerChecker) reviewQueries() error {
	if len(p.queries) == 0 {
		return nil
	}
	serials := slices.Sorted(maps.Keys(p.queries))
	continueAt := func(index int) error { return p.continueQuery(p.queries[serials[index]]) }
	return p.executor.ForEach(len(serials), continueAt, func() error { return nil })
}

// continueQuery accepts a nil or finished query.
func (p *pointerChecker) continueQuery(query *pointerQuery) error {
	if query == nil || p.queries[query.Serial] == nil || query.isLookingUp {
		return nil
	}
	if !p.isNotificationDue {
		p.isNotificationDue = true
		p.graph.NotifyOfHolders(func() {
			p.executor.Post(func() error {
				p.isNotificationDue = false
				return p.reviewQueries()
			})
		})
	}
	if !slices.ContainsFunc(query.holders, func(holders holderSet) bool { return holders.nodes&(1<<p.selfIndex) == 0 }) {
		return p.askSiblings(query, slices.Repeat([]bool{true}, len(query.IDs)))
	}
	query.isLookingUp = true
	return p.lookUpBlocks(query.IDs, func(areDurable []bool) error {
		query.isLookingUp = false
		return p.askSiblings(query, areDurable)
	})
}

// askSiblings takes this node's own answer, and starts a question if one is needed and due.
func (p *pointerChecker) askSiblings(query *pointerQuery, areDurable []bool) error {
	if p.queries[query.Serial] == nil {
		return nil
	}
	now, isFirst := p.executor.Now(), query.startedAt.IsZero()
	if isFirst {
		query.startedAt = now
	}
	query.recordAnswer(p.selfIndex, areDurable)
	p.recordConfirmations(query, areDurable)
	if p.areAllDecided(query) || now.Sub(query.startedAt) > maxPointerWait {
		return p.finish(query)
	}
	if now.Before(query.nextQuestionAt) || p.awaitsOnlyPushes(query, areDurable) {
		return nil
	}
	fastIndex, hedgeDelay := p.node.SelectFastSibling()
	query.answered, query.nextQuestionAt = 1<<p.selfIndex, now.Add(max(query.delay, hedgeDelay))
	query.delay = min(2*query.delay, maxPointerDelay)
	// A block that is durable here needs one more holder, so the other sibling is asked only if that is late.
	if isFirst && fastIndex != cluster.NoNode && !slices.Contains(areDurable, false) {
		p.node.Send(fastIndex, &query.PointerQuery)
		query.cancelHedge = p.executor.Schedule(query.nextQuestionAt.Sub(now), func() error { return p.continueQuery(query) })
	} else {
		p.node.Broadcast(&query.PointerQuery)
	}
	return nil
}

func (p *pointerChecker) handleQuery(nodeIndex int, query *clusterwire.PointerQuery) error {
	linkEpoch := p.linkEpochs[nodeIndex]
	return p.lookUpBlocks(query.IDs, func(areDurable []bool) error {
		if linkEpoch == p.linkEpochs[nodeIndex] {
			answer := &clusterwire.PointerAnswer{Serial: query.Serial, IsDeferrable: query.IsDeferrable, AreDurable: areDurable}
			for _, id := range query.IDs {
				answer.AreBarred = append(answer.AreBarred, p.graph.IsBarred(id.Creator))
			}
			p.node.Send(nodeIndex, answer)
		}
		return nil
	})
}

func (p *pointerChecker) handleAnswer(nodeIndex int, answer *clusterwire.PointerAnswer) error {
	query := p.queries[answer.Serial]
	if query == nil || len(answer.AreDurable) != len(query.IDs) || len(answer.AreBarred) != len(query.IDs) {
		return nil
	}
	query.recordAnswer(nodeIndex, answer.AreDurable)
	for i, isBarred := range answer.AreBarred {
		// One sibling's bar refuses nothing, since a concurrent amendment can void it.
		query.holders[i].isUnbarredAtSibling = query.holders[i].isUnbarredAtSibling || !isBarred
	}
	return p.finishIfDecided(query)
}

func (q *pointerQuery) recordAnswer(nodeIndex int, areDurable []bool) {
	q.answered |= 1 << nodeIndex
	q.everAnswered |= q.answered
	for i, isDurable := range areDurable {
		if isDurable {
			q.holders[i].nodes |= 1 << nodeIndex
		}
	}
}

// recordConfirmations takes the second holders of the blocks that are durable here from the siblings' pushes.
func (p *pointerChecker) recordConfirmations(query *pointerQuery, areDurable []bool) {
	for i, isDurable := range areDurable {
		if holders := &query.holders[i]; isDurable && !holders.isConfirmed {
			holders.isConfirmed = len(p.graph.SelectWithoutSecondHolder(query.IDs[i:i+1])) == 0
		}
	}
}

// awaitsOnlyPushes reports that a further question would tell no more than the siblings' next pushes do, unless those
// are overdue.
func (p *pointerChecker) awaitsOnlyPushes(query *pointerQuery, areDurable []bool) bool {
	isStandingUnknown := func(holders holderSet) bool { return !holders.isUnbarredAtSibling }
	return !slices.Contains(areDurable, false) && !slices.ContainsFunc(query.holders, isStandingUnknown) &&
		p.executor.Now().Sub(query.startedAt) < peerQueryDelay
}

// isFullyAnswered reports whether each linked sibling, and at least one, has answered the current question.
func (p *pointerChecker) isFullyAnswered(query *pointerQuery) bool {
	for _, siblingIndex := range p.node.SiblingIndexes() {
		if p.node.IsLinked(siblingIndex) && query.answered&(1<<siblingIndex) == 0 {
			return false
		}
	}
	return bits.OnesCount8(query.answered) > 1
}

// isDecided reports whether no further answer is needed for the block at index i of query.
func (p *pointerChecker) isDecided(query *pointerQuery, i int) bool {
	holders := &query.holders[i]
	if holders.nodes == 0 {
		return p.isFullyAnswered(query)
	}
	if p.isDeferred(query.IDs[i]) {
		return true
	}
	if p.isInFlood(query, i) {
		// Peers that lack a block within its creator's quota are about to store it.
		isDenied := holders.isDeniedByPeers && p.graph.GetReferenceLimit(query.IDs[i].Creator).IsFlooding
		return isDenied || p.isBarredReference(query, i)
	}
	return holders.hasSecondHolder() && holders.isUnbarredAtSibling && !p.isSpreading(query, i) ||
		p.isBarredReference(query, i)
}

func (h *holderSet) hasSecondHolder() bool {
	return h.isConfirmed || bits.OnesCount8(h.nodes) >= 2 || h.isAtMostPeers
}

func (p *pointerChecker) isBarredReference(query *pointerQuery, i int) bool {
	return p.graph.IsBarred(query.IDs[i].Creator)
}

func (p *pointerChecker) isInFlood(query *pointerQuery, i int) bool {
	id := query.IDs[i]
	return !query.holders[i].isAtThirdOfPeers &&
		id.Sequence > p.graph.GetReferenceLimit(id.Creator).HeldSequence
}

// isSpreading reports a reference to a flood's block that distant nodes probably lack. Its record waits here, or the
// whole chain would wait there.
func (p *pointerChecker) isSpreading(query *pointerQuery, i int) bool {
	limit := p.graph.GetReferenceLimit(query.IDs[i].Creator)
	return query.IDs[i].Sequence > min(limit.SpreadSequence, limit.ReleasedSequence)
}

// isDeferred reports a reference that would wait too long for the records beside it. The client repeats it.
func (p *pointerChecker) isDeferred(id block.ID) bool {
	return id.Sequence > p.graph.GetReferenceLimit(id.Creator).AwaitedSequence
}

func (p *pointerChecker) areAllDecided(query *pointerQuery) bool {
	for i := range query.IDs {
		if !p.isDecided(query, i) {
			return false
		}
	}
	return true
}

func (p *pointerChecker) finishIfDecided(query *pointerQuery) error {
	if p.queries[query.Serial] == nil || !p.areAllDecided(query) {
		return nil
	}
	return p.finish(query)
}

func (p *pointerChecker) finish(query *pointerQuery) error {
	delete(p.queries, query.Serial)
	if query.cancelHedge != nil {
		query.cancelHedge()
	}
	errs := make([]error, len(query.IDs))
	for i, id := range query.IDs {
		switch holders := &query.holders[i]; {
		case p.isBarredReference(query, i):
			errs[i] = fmt.Errorf("%w: %s", ErrBarredReference, id)
		case p.isInFlood(query, i):
			errs[i] = fmt.Errorf("%w: %s", ErrFloodReference, id)
		case holders.nodes != 0 && p.isDeferred(id):
			errs[i] = fmt.Errorf("%w: referenced block %s follows more pointers to old blocks than other members have checked",
				ErrUnavailable, id)
		case holders.nodes == 0 && bits.OnesCount8(query.everAnswered) < network.NodeCount:
			errs[i] = fmt.Errorf("%w: referenced block %s can only be on a node that does not answer", ErrUnavailable, id)
		case holders.nodes == 0:
			errs[i] = p.explainAbsence(id)
		case !holders.hasSecondHolder():
			errs[i] = fmt.Errorf("%w: referenced block %s is durable on only one node, and at too few peers", ErrUnavailable, id)
		case !holders.isUnbarredAtSibling:
			errs[i] = fmt.Errorf(
				"%w: no sibling confirms that the creator of referenced block %s is unbarred",
				ErrUnavailable,
				id,
			)
		}
	}
	return query.done(errs)
}

// explainAbsence returns the error for a block that no node has confirmed. A node denies a block that it cannot read,
// and all three can share one archive.
func (p *pointerChecker) explainAbsence(id block.ID) error {
	if isHeld, err := p.store.Durable().WithArchiveBudget().Contains(id); err != nil {
		return fmt.Errorf("%w: referenced block %s cannot be read: %w", ErrUnavailable, id, err)
	} else if isHeld {
		return fmt.Errorf("%w: referenced block %s has only just become readable", ErrUnavailable, id)
	}
	return fmt.Errorf("%w: %s", ErrUnknownReference, id)
}

func (p *pointerChecker) resetSibling(nodeIndex int) { p.linkEpochs[nodeIndex]++ }
