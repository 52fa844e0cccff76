package sequencer

import (
	"fmt"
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
	// The delay between the questions of a pointerQuery doubles within these bounds.
	minPointerDelay = 4 * time.Millisecond
	maxPointerDelay = 100 * time.Millisecond
	// maxPointerWait ends a query for a block that has no second holder, or is still spreading.
	maxPointerWait = time.Second
)

// pointerChecker finds out whether referenced blocks of other members have a second holder: a sibling, or most peers.
// The chain points to no others: one lost disk could leave it with a predecessor that nobody holds. It asks a sibling
// about each reference, for the standing of the creator and for blocks that this node lacks.
// See journal/second-holder.md.
type pointerChecker struct {
	selfIndex int
	executor  *cluster.Executor
	node      clusterNode
	store     *blockstore.Store
	graph     Graph

	queries    map[uint64]*pointerQuery
	lastSerial uint64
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
	delay                  time.Duration
	startedAt              time.Time
	cancelRepeat           func()
	isRepeated             bool
	done                   func(errs []error) error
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
	return p.lookUpBlocks(query.IDs, func(areDurable []bool) error {
		query.startedAt = p.executor.Now()
		p.queries[query.Serial] = query
		return p.askSiblings(query, areDurable)
	})
}

func (p *pointerChecker) repeatQuery(query *pointerQuery) error {
	if p.queries[query.Serial] == nil {
		return nil
	}
	return p.lookUpBlocks(query.IDs, func(areDurable []bool) error { return p.askSiblings(query, areDurable) })
}

// askSiblings starts a question with this node's own answer.
func (p *pointerChecker) askSiblings(query *pointerQuery, areDurable []bool) error {
	if p.queries[query.Serial] == nil {
		return nil
	}
	query.answered = 0
	query.recordAnswer(p.selfIndex, areDurable)
	p.recordConfirmations(query, areDurable)
	if p.areAllDecided(query) || p.executor.Now().Sub(query.startedAt) > maxPointerWait {
		return p.finish(query)
	}
	// A block that is durable here needs one more holder, so the other sibling is asked only if that is late.
	fastIndex, hedgeDelay := p.node.SelectFastSibling()
	switch {
	case p.awaitsOnlyPushes(query, areDurable):
	case fastIndex != cluster.NoNode && !query.isRepeated && !slices.Contains(areDurable, false):
		p.node.Send(fastIndex, &query.PointerQuery)
	default:
		p.node.Broadcast(&query.PointerQuery)
	}
	delay := max(query.delay, hedgeDelay)
	query.cancelRepeat = p.executor.Schedule(delay, func() error { return p.repeatQuery(query) })
	query.delay, query.isRepeated = min(2*delay, maxPointerDelay), true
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
	if query.cancelRepeat != nil {
		query.cancelRepeat()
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
