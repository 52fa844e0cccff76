package sequencer

import (
	"log/slog"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// erasureQueryTicks is the time between the queries of a node at which no read waits, and the timeout of one.
const erasureQueryTicks = uint64(time.Second / cluster.TickInterval)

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
	query     clusterwire.ErasureQuery
	isAsking  bool
	askedTick uint64
	// scannedIndex ends the entries whose erasures of blocks up to query.Head are carried out.
	scannedIndex uint64
	isListing    bool
	// queued wait for the next query, and asking for a complete answer.
	queued, asking []repairWaiter
}

// covers reports whether a read of blocks up to lastSequence, where 0 is the end of the chain, must use await.
func (e *erasureExchange) covers(lastSequence uint64) bool {
	return e.space.isSuspended() && lastSequence != 0 && lastSequence <= e.chain.Head().Sequence
}

// await calls run once the held records reflect every erasure that was acknowledged before the call.
func (e *erasureExchange) await(request *operation, run func() error) {
	e.queued = append(e.queued, repairWaiter{request, run})
	if !e.isAsking {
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
	isFinished := func(waiter repairWaiter) bool { return waiter.operation.IsFinished() }
	e.queued, e.asking = slices.DeleteFunc(e.queued, isFinished), slices.DeleteFunc(e.asking, isFinished)
	isNeeded := e.space.isSuspended() || len(e.queued)+len(e.asking) > 0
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
		e.query.Head, e.scannedIndex = head, 0
	}
	e.query.Round++
	e.query.AfterIndex = max(e.scannedIndex, e.chain.AppliedIndex())
	e.asking, e.queued = append(e.asking, e.queued...), nil
	e.isAsking, e.askedTick = true, e.executor.TickCount()
	e.node.Send(leaderIndex, &e.query)
}

func (e *erasureExchange) handleQuery(nodeIndex int, query *clusterwire.ErasureQuery) {
	barrier := e.operations.addInternal()
	e.node.AwaitBarrier(barrier, func() error {
		barrier.finish()
		if isHeld, err := e.holdsBlock(query.Head); !isHeld || e.checkReadable() != nil {
			return err
		}
		erasures, lastIndex, err := e.chain.ListErasures(query.AfterIndex, query.Head.Sequence)
		if err != nil {
			return e.repairer.repairDamage(err)
		}
		answer := &clusterwire.ErasureAnswer{
			Round: query.Round, LastIndex: lastIndex, IsComplete: lastIndex >= e.chain.AppliedIndex(),
		}
		for _, erasure := range erasures {
			answer.Erasures = append(answer.Erasures, clusterwire.Erasure(erasure))
		}
		e.node.Send(nodeIndex, answer)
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
	if !e.isAsking || answer.Round != e.query.Round {
		return nil
	}
	e.isAsking, e.scannedIndex = false, answer.LastIndex
	for _, erasure := range answer.Erasures {
		if err := e.chain.EraseAhead(ownchain.Erasure(erasure)); err != nil {
			return err
		}
	}
	var answered []repairWaiter
	if answer.IsComplete && e.chain.Head() == e.query.Head {
		answered, e.asking = e.asking, nil
	}
	if !answer.IsComplete || len(e.queued)+len(e.asking) > 0 {
		e.sendQuery()
	}
	return retryWaiters(answered)
}
