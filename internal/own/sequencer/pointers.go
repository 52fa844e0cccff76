package sequencer

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// The delay between the questions of a pointerQuery doubles within these bounds.
	minPointerDelay = 4 * time.Millisecond
	maxPointerDelay = 100 * time.Millisecond
	// maxPointerWait ends a query for a block that fewer than two nodes hold.
	maxPointerWait = time.Second

	// A node asks for a sibling's heads at each of the headsQueryTicks ticks after a reference.
	headsQueryTicks = 20
	// maxHeadsAge is how long an answer is relied on.
	maxHeadsAge = 3 * cluster.TickInterval
	// maxReportedHeads bounds an answer. A reference to an omitted creator takes a pointerQuery.
	maxReportedHeads = 4096
)

// pointerChecker finds out whether other members' blocks are durable on two
// nodes. The chain points to no others: one lost disk could leave it with a
// predecessor that nobody holds.
type pointerChecker struct {
	*environment
	queries    map[uint64]*pointerQuery
	lastSerial uint64
	// heads is indexed by node.
	heads             [network.NodeCount]siblingHeads
	headsQueryEndTick uint64
}

// siblingHeads is a sibling's durable frontier, as reported on the current link.
// It confirms a reference to all but the newest blocks without a round trip.
// The leader's question shares the packet of its heartbeat. See journal/append-hot-path.md.
type siblingHeads struct {
	frontier   block.Frontier
	receivedAt time.Time
}

type pointerQuery struct {
	clusterwire.PointerQuery
	// holders has a bit per node index for each ID, answered for the current question,
	// and everAnswered for any.
	holders                []uint8
	answered, everAnswered uint8
	delay                  time.Duration
	deadline               time.Time
	isRepeated             bool
	done                   func(errs []error) error
}

func newPointerChecker(env *environment) *pointerChecker {
	return &pointerChecker{environment: env, queries: map[uint64]*pointerQuery{}}
}

// checkReferences calls done with nil for each ID that is durable on two nodes.
func (p *pointerChecker) checkReferences(ids []block.ID, done func(errs []error) error) error {
	if len(ids) > 0 {
		p.headsQueryEndTick = p.executor.TickCount() + headsQueryTicks
	}
	return p.start(clusterwire.PointerQuery{IDs: ids}, minPointerDelay, done)
}

// checkTips is checkReferences for blocks that no request waits for.
func (p *pointerChecker) checkTips(ids []block.ID, done func(errs []error) error) error {
	return p.start(clusterwire.PointerQuery{IDs: ids, IsDeferrable: true}, tipQueryDelay, done)
}

func (p *pointerChecker) start(message clusterwire.PointerQuery, delay time.Duration, done func([]error) error) error {
	p.lastSerial++
	message.Serial = p.lastSerial
	query := &pointerQuery{
		PointerQuery: message,
		holders:      make([]uint8, len(message.IDs)),
		delay:        delay,
		deadline:     p.executor.Now().Add(maxPointerWait),
		done:         done,
	}
	for i, id := range query.IDs {
		for _, nodeIndex := range p.node.SiblingIndexes() {
			if p.isReportedDurable(nodeIndex, id) {
				query.holders[i] = 1 << nodeIndex
				break
			}
		}
	}
	p.queries[query.Serial] = query
	return p.askSiblings(query)
}

func (p *pointerChecker) askSiblings(query *pointerQuery) error {
	if p.queries[query.Serial] == nil {
		return nil
	}
	query.answered = 0
	areDurable := p.findDurableBlocks(query.IDs)
	isDecided := p.recordAnswer(query, p.Self.NodeIndex, areDurable)
	if isDecided || p.executor.Now().After(query.deadline) {
		return p.finish(query)
	}
	// A block that is durable here needs one more holder, so the other sibling is asked only if that is late.
	fastIndex, hedgeDelay := p.node.SelectFastSibling()
	if fastIndex != cluster.NoNode && !query.isRepeated && !slices.Contains(areDurable, false) {
		p.node.Send(fastIndex, &query.PointerQuery)
	} else {
		p.node.Broadcast(&query.PointerQuery)
	}
	delay := max(query.delay, hedgeDelay)
	p.executor.Schedule(delay, func() error { return p.askSiblings(query) })
	query.delay, query.isRepeated = min(2*delay, maxPointerDelay), true
	return nil
}

// findDurableBlocks reports for each ID whether it is durable here. A block that
// cannot be read counts as absent; the replica reports and repairs the store.
func (p *pointerChecker) findDurableBlocks(ids []block.ID) []bool {
	areDurable := make([]bool, len(ids))
	for i, id := range ids {
		isHeld, err := p.Store.Durable().Contains(id)
		areDurable[i] = isHeld && err == nil
	}
	return areDurable
}

func (p *pointerChecker) handleQuery(nodeIndex int, query *clusterwire.PointerQuery) {
	p.node.Send(nodeIndex, &clusterwire.PointerAnswer{
		Serial:       query.Serial,
		IsDeferrable: query.IsDeferrable,
		AreDurable:   p.findDurableBlocks(query.IDs),
	})
}

func (p *pointerChecker) handleAnswer(nodeIndex int, answer *clusterwire.PointerAnswer) error {
	query := p.queries[answer.Serial]
	if query == nil || len(answer.AreDurable) != len(query.IDs) {
		return nil
	}
	isDecided := p.recordAnswer(query, nodeIndex, answer.AreDurable)
	if !isDecided {
		return nil
	}
	return p.finish(query)
}

// recordAnswer reports whether the answer decides the query: each block is
// either on two nodes or on none of those that can answer.
func (p *pointerChecker) recordAnswer(query *pointerQuery, nodeIndex int, areDurable []bool) (isDecided bool) {
	query.answered |= 1 << nodeIndex
	query.everAnswered |= query.answered
	isFullyAnswered := bits.OnesCount8(query.answered) > 1
	for _, siblingIndex := range p.node.SiblingIndexes() {
		if p.node.IsLinked(siblingIndex) && query.answered&(1<<siblingIndex) == 0 {
			isFullyAnswered = false
		}
	}
	isDecided = true
	for i, isDurable := range areDurable {
		if isDurable {
			query.holders[i] |= 1 << nodeIndex
		}
		holderCount := bits.OnesCount8(query.holders[i])
		isDecided = isDecided && (holderCount >= 2 || holderCount == 0 && isFullyAnswered || p.isInFlood(query.IDs[i]))
	}
	return isDecided
}

func (p *pointerChecker) isInFlood(id block.ID) bool {
	return id.Sequence > p.Graph.GetReferenceLimit(id.Creator)
}

func (p *pointerChecker) finish(query *pointerQuery) error {
	delete(p.queries, query.Serial)
	errs := make([]error, len(query.IDs))
	for i, id := range query.IDs {
		switch holderCount := bits.OnesCount8(query.holders[i]); {
		case !query.IsDeferrable && p.Graph.IsBarred(id.Creator):
			errs[i] = fmt.Errorf("%w: %s", ErrBarredReference, id)
		case p.isInFlood(id):
			errs[i] = fmt.Errorf("%w: %s", ErrFloodReference, id)
		case holderCount == 0 && bits.OnesCount8(query.everAnswered) < network.NodeCount:
			errs[i] = fmt.Errorf("%w: referenced block %s can only be on a node that does not answer", ErrUnavailable, id)
		case holderCount == 0:
			errs[i] = fmt.Errorf("%w: %s", ErrUnknownReference, id)
		case holderCount == 1:
			errs[i] = fmt.Errorf("%w: referenced block %s is durable on only one node", ErrUnavailable, id)
		}
	}
	return query.done(errs)
}

// tick asks the siblings in turn for their heads while appends have references.
func (p *pointerChecker) tick() {
	tickCount := p.executor.TickCount()
	if tickCount >= p.headsQueryEndTick {
		return
	}
	siblingIndexes := p.node.SiblingIndexes()
	nodeIndex := siblingIndexes[tickCount%2]
	if !p.node.IsLinked(nodeIndex) {
		nodeIndex = siblingIndexes[(tickCount+1)%2]
	}
	p.node.Send(nodeIndex, &clusterwire.HeadsQuery{})
}

func (p *pointerChecker) handleHeadsQuery(nodeIndex int) {
	frontier := p.Store.Durable().Frontier()
	p.node.Send(nodeIndex, &clusterwire.HeadsAnswer{Frontier: frontier[:min(len(frontier), maxReportedHeads)]})
}

func (p *pointerChecker) handleHeadsAnswer(nodeIndex int, answer *clusterwire.HeadsAnswer) {
	p.heads[nodeIndex] = siblingHeads{answer.Frontier, p.executor.Now()}
}

func (p *pointerChecker) forgetHeads(nodeIndex int) { p.heads[nodeIndex] = siblingHeads{} }

// isReportedDurable reports whether id is a chain ancestor of a head that a sibling has recently reported.
func (p *pointerChecker) isReportedDurable(nodeIndex int, id block.ID) bool {
	if p.executor.Now().Sub(p.heads[nodeIndex].receivedAt) > maxHeadsAge {
		return false
	}
	frontier := p.heads[nodeIndex].frontier
	index, _ := slices.BinarySearchFunc(frontier, block.ID{Creator: id.Creator, Sequence: id.Sequence}, block.ID.Compare)
	if index == len(frontier) || frontier[index].Creator != id.Creator {
		return false
	}
	isAncestor, err := p.Store.Committed().IsChainAncestor(id, frontier[index])
	return isAncestor && err == nil
}
