package sequencer

import (
	"log/slog"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	// erasureQueryTicks is the longest time between two queries.
	erasureQueryTicks = uint64(time.Second / cluster.TickInterval)
	// An answer ends after maxAnswerPageCount pages of the log, about 64 MiB, or with the page that brings it to
	// fullAnswerErasureCount.
	maxAnswerPageCount     = 32
	fullAnswerErasureCount = 2048
)

// erasureExchange lets a follower that has no space for the end of the log erase and serve the records that it holds.
// It asks the leader which of them the later entries erase. The leader answers after a barrier, so a complete answer
// is a barrier for those records.
type erasureExchange struct {
	executor      *cluster.Executor
	node          clusterNode
	chain         *ownchain.Chain
	operations    *operationTable
	repairer      *repairer
	space         *spaceTracker
	checkReadable func() error
	logger        *slog.Logger

	// query is the latest one. Its Round starts from the process's ID, so that no answer reaches a later process.
	query clusterwire.ErasureQuery
	// openRoundCount is the number of latest rounds whose answers still count. A barrier can take longer than a round.
	openRoundCount uint64
	askedTick      uint64
	// scannedIndex ends the entries whose erasures of blocks up to query.Head are carried out.
	scannedIndex uint64
	isListing    bool
	// waiters are in the order of their rounds.
	waiters []erasureWaiter
	// isAnswering has the siblings for which this node is reading its log. Their queries meanwhile get no answer.
	isAnswering [network.NodeCount]bool
}

// erasureWaiter waits for a complete answer to round or a later one.
type erasureWaiter struct {
	repairWaiter
	round uint64
}

// covers reports whether a read of blocks up to lastSequence, where 0 is the end of the chain, must use await.
func (e *erasureExchange) covers(lastSequence uint64) bool {
	return e.space.isSuspended() && lastSequence != 0 && lastSequence <= e.chain.Head().Sequence
}

// await calls run once the held records reflect every erasure that was acknowledged before the call.
func (e *erasureExchange) await(request *operation, run func() error) {
	e.waiters = append(e.waiters, erasureWaiter{repairWaiter{request, run}, e.query.Round + 1})
	if e.openRoundCount == 0 {
		e.sendQuery()
	}
}

// listErasures records the new erasures for an offline check. The node works without that, also without a free byte.
func (e *erasureExchange) listErasures() {
	if e.isListing {
		return
	}
	job := e.chain.PrepareErasureList()
	if job == nil {
		return
	}
	e.isListing = true
	e.executor.Offload(func() error {
		if err := job(); err != nil {
			e.logger.Warn("lace check may take erased records for corrupt ones until the node has space", "error", err)
		}
		return nil
	}, func() error {
		e.isListing = false
		return nil
	})
}

func (e *erasureExchange) tick() {
	e.listErasures()
	e.waiters = slices.DeleteFunc(e.waiters, func(waiter erasureWaiter) bool { return waiter.operation.IsFinished() })
	isNeeded := e.space.isSuspended() || len(e.waiters) > 0
	if isNeeded && e.executor.TickCount() >= e.askedTick+erasureQueryTicks {
		e.sendQuery()
	}
}

func (e *erasureExchange) sendQuery() {
	leaderIndex := e.node.LeaderIndex()
	if leaderIndex == cluster.NoNode || e.node.IsLeader() {
		return
	}
	if head := e.chain.Head(); head != e.query.Head {
		e.query.Head, e.scannedIndex, e.openRoundCount = head, 0, 0
	}
	e.query.Round++
	e.query.AfterIndex = max(e.scannedIndex, e.chain.AppliedIndex())
	e.openRoundCount++
	e.askedTick = e.executor.TickCount()
	e.node.Send(leaderIndex, &e.query)
}

func (e *erasureExchange) handleQuery(nodeIndex int, query *clusterwire.ErasureQuery) {
	barrier := e.operations.addInternal()
	e.node.AwaitBarrier(barrier, func() error {
		barrier.finish()
		if isHeld, err := e.holdsBlock(query.Head); !isHeld || e.checkReadable() != nil || e.isAnswering[nodeIndex] {
			return err
		}
		return e.sendAnswer(nodeIndex, query)
	})
}

// sendAnswer follows a barrier. It reads several pages, because the log can grow by more than one during a barrier.
func (e *erasureExchange) sendAnswer(nodeIndex int, query *clusterwire.ErasureQuery) error {
	answer := &clusterwire.ErasureAnswer{Round: query.Round, LastIndex: query.AfterIndex}
	barrierIndex, hasFailed := e.chain.AppliedIndex(), false
	addPage := func(int) error {
		if hasFailed || answer.LastIndex >= barrierIndex || len(answer.Erasures) >= fullAnswerErasureCount {
			return nil
		}
		erasures, lastIndex, err := e.chain.ListErasures(answer.LastIndex, query.Head.Sequence)
		if hasFailed = err != nil; hasFailed {
			return e.repairer.repairDamage(err)
		}
		answer.LastIndex = lastIndex
		for _, erasure := range erasures {
			answer.Erasures = append(answer.Erasures, clusterwire.Erasure(erasure))
		}
		return nil
	}
	e.isAnswering[nodeIndex] = true
	return e.executor.ForEach(maxAnswerPageCount, addPage, func() error {
		e.isAnswering[nodeIndex], answer.IsComplete = false, answer.LastIndex >= barrierIndex
		if answer.IsComplete || answer.LastIndex > query.AfterIndex {
			e.node.Send(nodeIndex, answer)
		}
		return nil
	})
}

func (e *erasureExchange) holdsBlock(id block.ID) (bool, error) {
	if id.Sequence == 0 {
		return true, nil
	}
	return e.chain.Contains(id)
}

func (e *erasureExchange) handleAnswer(answer *clusterwire.ErasureAnswer) error {
	laterRoundCount := e.query.Round - answer.Round
	if laterRoundCount >= e.openRoundCount {
		return nil
	}
	e.openRoundCount, e.scannedIndex = laterRoundCount, max(e.scannedIndex, answer.LastIndex)
	for _, erasure := range answer.Erasures {
		if err := e.chain.EraseAhead(ownchain.Erasure(erasure)); err != nil {
			return err
		}
	}
	var answered []repairWaiter
	if answer.IsComplete && e.chain.Head() == e.query.Head {
		for len(e.waiters) > 0 && e.waiters[0].round <= answer.Round {
			answered, e.waiters = append(answered, e.waiters[0].repairWaiter), e.waiters[1:]
		}
	}
	if e.openRoundCount == 0 && (!answer.IsComplete || len(e.waiters) > 0) {
		e.sendQuery()
	}
	return retryWaiters(answered)
}
