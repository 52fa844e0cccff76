package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// holderQueryTimeout is how long answers to a query are accepted.
	holderQueryTimeout = 3 * time.Second
	// maxQueuedHolderQueries bounds the unanswered queries of one link. Further ones are dropped.
	maxQueuedHolderQueries = 16
)

// HolderAnswerHandler receives one peer's answer: whether it durably holds each block of the query.
type HolderAnswerHandler func(peer block.MemberID, areDurable []bool)

// holderQueries asks peers by hash whether they hold blocks, and answers their queries. An advertised sequence cannot
// tell that, since the peer may hold another branch.
type holderQueries struct {
	loop          eventloop.Loop
	durable       blockstore.View
	links         *linkSet
	secondHolders *quorum.Holders

	open       map[uint64]*holderQuery
	lastSerial uint64
}

type holderQuery struct {
	blockCount   int
	awaited      []block.MemberID
	handleAnswer HolderAnswerHandler
}

// AskPeers asks each linked peer whether it durably holds ids, of which there are at most wire.MaxHolderQueryCount.
// handleAnswer runs on the replica's loop, at most once per peer. A query may be lost, so the caller repeats it.
func (r *Replica) AskPeers(ids []block.ID, handleAnswer HolderAnswerHandler) {
	r.post(func() { r.holders.askPeers(ids, handleAnswer) })
}

// askPeers is Replica.AskPeers on the loop.
func (q *holderQueries) askPeers(ids []block.ID, handleAnswer HolderAnswerHandler) {
	q.sendQuery(wire.HolderQuery{Blocks: ids}, handleAnswer)
}

func (q *holderQueries) sendQuery(message wire.HolderQuery, handleAnswer HolderAnswerHandler) {
	q.lastSerial++
	serial, query := q.lastSerial, &holderQuery{blockCount: len(message.Blocks), handleAnswer: handleAnswer}
	message.Serial = serial
	_, peers := q.links.partition()
	for _, peer := range peers {
		if member := peer.link.Peer().Member; !peer.isClosed && !peer.IsFull() && !slices.Contains(query.awaited, member) {
			query.awaited = append(query.awaited, member)
			wire.Send(peer.link, &message)
		}
	}
	q.open[serial] = query
	q.loop.PostAfter(holderQueryTimeout, func() { delete(q.open, serial) })
}

func (q *holderQueries) handleAnswer(sender *connection, answer *wire.HolderAnswer) {
	query, member := q.open[answer.Serial], sender.link.Peer().Member
	if query == nil || len(answer.AreDurable) != query.blockCount {
		return
	}
	if index := slices.Index(query.awaited, member); index >= 0 {
		query.awaited = slices.Delete(query.awaited, index, index+1)
		query.handleAnswer(member, answer.AreDurable)
	}
}

func (q *holderQueries) handleQuery(sender *connection, query *wire.HolderQuery) {
	// A sibling repeats no query before its answer.
	if len(sender.holderQueries) == maxQueuedHolderQueries || sender.IsFull() && !sender.neighbor.IsSibling() {
		return
	}
	sender.holderQueries = append(sender.holderQueries, query)
	if len(sender.holderQueries) == 1 {
		q.answerFirstQuery(sender)
	}
}

// answerFirstQuery looks the blocks up off the loop, since old ones are read from the disk.
func (q *holderQueries) answerFirstQuery(sender *connection) {
	query, isSibling := sender.holderQueries[0], sender.neighbor.IsSibling()
	q.loop.Offload(func() {
		answer := &wire.HolderAnswer{Serial: query.Serial, AreDurable: q.durable.ContainsEach(query.Blocks)}
		// This follows the lookup, so that a later partner finds each confirmed block in this node's frontier.
		if isSibling && !q.secondHolders.IsCounted(sender.link) {
			clear(answer.AreDurable)
		}
		if query.NeedsSecondHolder {
			q.denyUnconfirmed(query.Blocks, answer.AreDurable)
		}
		wire.Send(sender.link, answer)
	}, func() {
		sender.holderQueries = slices.Delete(sender.holderQueries, 0, 1)
		if len(sender.holderQueries) > 0 && !sender.isClosed {
			q.answerFirstQuery(sender)
		}
	})
}

// denyUnconfirmed clears the flags of the blocks that no sibling is known to hold, and starts their confirmation.
func (q *holderQueries) denyUnconfirmed(ids []block.ID, areDurable []bool) {
	var held []block.ID
	for index, id := range ids {
		if areDurable[index] {
			held = append(held, id)
		}
	}
	unconfirmed := q.secondHolders.SelectWithoutSecondHolder(held)
	for index, id := range ids {
		areDurable[index] = areDurable[index] && !slices.Contains(unconfirmed, id)
	}
}
