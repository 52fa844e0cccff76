package cluster

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// Request is an operation that waits for a barrier.
type Request interface {
	// IsFinished reports that the request has ended, so that the barrier can be dropped.
	IsFinished() bool
}

// barriers makes reads linearizable with one round trip. Two nodes that are in
// one term after a read has started, the leader among them, prove that no later
// leader existed at its start. The read then waits for every entry that any
// node may have applied, which the library's ReadIndex would miss after
// progressExchange. Reads that arrive together share a round.
type barriers struct {
	*Options
	siblings  siblings
	consensus *consensus
	progress  *progressExchange
	batcher   *batcher

	// queued wait for the next round, asking for the answer to the current one,
	// and applying for their index.
	queued, asking, applying []barrier
	round                    uint64
	askedTick                uint64
	// leaderIndex is getReadIndex at the start of a leader's round.
	leaderIndex uint64
	// cancelHedge, unless it is nil, ends the timer of the latest round.
	cancelHedge func()
}

type barrier struct {
	request Request
	index   uint64
	run     func() error
	// skipsApplication makes the barrier pass with the answer.
	skipsApplication bool
}

func (b *barriers) await(request Request, run func() error) {
	b.queued = append(b.queued, barrier{request: request, run: run})
}

func (b *barriers) getReadIndex() uint64 {
	return max(b.consensus.commit, b.consensus.termStartIndex, b.progress.announcedIndex)
}

func (b *barriers) advance() error {
	appliedIndex, _ := b.Application.GetApplied()
	for len(b.applying) > 0 && b.applying[0].index <= appliedIndex {
		next := b.applying[0]
		b.applying[0] = barrier{}
		b.applying = b.applying[1:]
		if next.request.IsFinished() {
			continue
		}
		if err := next.run(); err != nil {
			return err
		}
		if b.Executor.isStepOver() {
			break
		}
	}
	if len(b.asking) == 0 && len(b.queued) > 0 && b.consensus.leader != raft.None {
		b.asking, b.queued = b.queued, nil
		b.askedTick = b.Executor.TickCount()
		b.round++
		b.startRound()
	}
	return nil
}

// startRound asks the batched follower only if the other is late: a question would also flush its entries.
func (b *barriers) startRound() {
	if b.consensus.isLeader() {
		if b.leaderIndex = b.getReadIndex(); b.leaderIndex > b.consensus.commit {
			b.batcher.demandCommit()
		}
	}
	batched, round := b.batcher.batchedFollower, b.round
	if batched == nil {
		b.query()
		return
	}
	b.siblings.getOther(batched).send(&clusterwire.BarrierQuery{Round: round})
	b.cancelHedge = b.Executor.Schedule(b.batcher.getHedgeDelay(), func() error {
		if b.round == round && len(b.asking) > 0 {
			b.query()
		}
		return nil
	})
}

func (b *barriers) query() {
	for _, peer := range b.siblings {
		if b.consensus.isLeader() || b.consensus.leader == peer.getRaftID() {
			peer.send(&clusterwire.BarrierQuery{Round: b.round})
		}
	}
}

// restart asks again after a change of leader, whose log may lack an awaited entry.
func (b *barriers) restart() {
	b.queued = slices.Concat(b.applying, b.asking, b.queued)
	b.applying, b.asking = nil, nil
}

func (b *barriers) tick() {
	for _, list := range []*[]barrier{&b.queued, &b.asking, &b.applying} {
		*list = slices.DeleteFunc(*list, func(waiting barrier) bool { return waiting.request.IsFinished() })
	}
	if len(b.asking) > 0 && b.Executor.TickCount() > b.askedTick+1 {
		b.query()
	}
}

func (b *barriers) handleQuery(peer *sibling, query *clusterwire.BarrierQuery) {
	answer := &clusterwire.BarrierAnswer{Round: query.Round, Term: b.consensus.term}
	if b.consensus.isLeader() {
		answer.Index = b.getReadIndex()
		peer.follower.await(answer.Index)
	}
	peer.send(answer)
}

func (b *barriers) handleAnswer(answer *clusterwire.BarrierAnswer) {
	if answer.Round != b.round || answer.Term != b.consensus.term {
		return
	}
	index := answer.Index
	if b.consensus.isLeader() {
		index = b.leaderIndex
	} else if index == 0 {
		return
	}
	if b.cancelHedge != nil {
		b.cancelHedge()
	}
	var passed []barrier
	for _, waiting := range b.asking {
		if waiting.skipsApplication {
			passed = append(passed, waiting)
		} else {
			waiting.index = index
			b.applying = append(b.applying, waiting)
		}
	}
	b.applying, b.asking = slices.Insert(b.applying, 0, passed...), nil
}
