package sequencer

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// barriers makes reads linearizable with one round trip. Two nodes that are in
// one term after a read has started, the leader among them, prove that no later
// leader existed at its start. The read then waits for every entry that any
// node may have applied. Reads that arrive together share a round.
type barriers struct {
	// queued wait for the next round, asking for the answer to the current one,
	// and applying for their index.
	queued, asking, applying []barrier
	round                    uint64
	askedTick                uint64
	// announcedIndex is the last entry that a follower may have committed by
	// itself from this node's progress messages.
	announcedIndex uint64
}

type barrier struct {
	operation *operation
	index     uint64
	run       func()
}

// awaitBarrier calls run once this node has applied every write that was
// acknowledged before the call, unless the operation fails first.
func (s *Sequencer) awaitBarrier(request *operation, run func()) {
	s.barriers.queued = append(s.barriers.queued, barrier{operation: request, run: run})
}

func (s *Sequencer) getReadIndex() uint64 {
	return max(s.consensus.commit, s.consensus.termStartIndex, s.barriers.announcedIndex)
}

func (s *Sequencer) advanceBarriers() {
	state := &s.barriers
	for len(state.applying) > 0 && state.applying[0].index <= s.chain.AppliedIndex() {
		next := state.applying[0]
		state.applying[0] = barrier{}
		if state.applying = state.applying[1:]; !next.operation.isFinished.Load() {
			next.run()
		}
	}
	if len(state.asking) > 0 || len(state.queued) == 0 || s.consensus.leader == raft.None {
		return
	}
	state.asking, state.queued, state.askedTick = state.queued, nil, s.tickCount
	state.round++
	s.queryBarrier()
}

func (s *Sequencer) queryBarrier() {
	for _, peer := range s.siblings {
		if s.isLeader() || s.consensus.leader == getRaftID(peer.nodeIndex) {
			peer.sendFields(messageBarrierQuery, nil, s.barriers.round)
		}
	}
}

// restartBarriers asks again after a change of leader, whose log may lack an awaited entry.
func (s *Sequencer) restartBarriers() {
	state := &s.barriers
	*state = barriers{queued: slices.Concat(state.applying, state.asking, state.queued), round: state.round}
}

func (s *Sequencer) tickBarriers() {
	state := &s.barriers
	for _, list := range []*[]barrier{&state.queued, &state.asking, &state.applying} {
		*list = slices.DeleteFunc(*list, func(waiting barrier) bool { return waiting.operation.isFinished.Load() })
	}
	if len(state.asking) > 0 && s.tickCount > state.askedTick+1 {
		s.queryBarrier()
	}
}

func (s *Sequencer) handleBarrierQuery(peer *sibling, body *binenc.Reader) {
	var round, index uint64
	if !readFields(body, &round) {
		return
	}
	if s.isLeader() {
		index = s.getReadIndex()
		peer.follower.awaitedIndex = max(peer.follower.awaitedIndex, index)
	}
	peer.sendFields(messageBarrierAnswer, nil, round, s.consensus.term, index)
}

func (s *Sequencer) handleBarrierAnswer(body *binenc.Reader) {
	state := &s.barriers
	var round, term, index uint64
	if !readFields(body, &round, &term, &index) || round != state.round || term != s.consensus.term {
		return
	}
	if s.isLeader() {
		index = s.getReadIndex()
	} else if index == 0 {
		return
	}
	for _, waiting := range state.asking {
		waiting.index = index
		state.applying = append(state.applying, waiting)
	}
	state.asking = nil
}
