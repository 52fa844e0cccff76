package quorum

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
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

// peerQueries asks peers by hash whether they hold blocks, and answers the queries of peers and siblings. An
// advertised sequence cannot tell that, since the peer may hold another branch.
type peerQueries struct {
	loop    eventloop.Loop
	durable blockstore.View
	links   *linkSet
	holders *holders

	open       map[uint64]*peerQuery
	lastSerial uint64
}

type peerQuery struct {
	blockCount   int
	awaited      []block.MemberID
	handleAnswer HolderAnswerHandler
}

// AskPeers asks each linked peer whether it durably holds ids, of which there are at most wire.MaxHolderQueryCount.
// handleAnswer runs on the replica's loop, at most once per peer. A query may be lost, so the caller repeats it.
func (t *Tracker) AskPeers(ids []block.ID, handleAnswer HolderAnswerHandler) {
	t.options.Post(func() { t.AskPeersNow(ids, handleAnswer) })
}

// AskPeersNow is AskPeers on the loop.
func (t *Tracker) AskPeersNow(ids []block.ID, handleAnswer HolderAnswerHandler) {
	t.peerQueries.sendQuery(wire.HolderQuery{Blocks: ids}, t.links.peers, handleAnswer)
}

func (q *peerQueries) sendQuery(message wire.HolderQuery, peers []*Link, handleAnswer HolderAnswerHandler) {
	q.lastSerial++
	serial, query := q.lastSerial, &peerQuery{blockCount: len(message.Blocks), handleAnswer: handleAnswer}
	message.Serial = serial
	for _, peer := range peers {
		if member := peer.Link.Peer().Member; !peer.IsClosed() && !peer.IsFull() && !slices.Contains(query.awaited, member) {
			query.awaited = append(query.awaited, member)
			wire.Send(peer.Link, &message)
		}
	}
	q.open[serial] = query
	q.loop.PostAfter(holderQueryTimeout, func() { delete(q.open, serial) })
}

func (q *peerQueries) handleAnswer(sender *Link, answer *wire.HolderAnswer) {
	query, member := q.open[answer.Serial], sender.Link.Peer().Member
	if query == nil || len(answer.AreDurable) != query.blockCount {
		return
	}
	if index := slices.Index(query.awaited, member); index >= 0 {
		query.awaited = slices.Delete(query.awaited, index, index+1)
		query.handleAnswer(member, answer.AreDurable)
	}
}

func (q *peerQueries) handleQuery(sender *Link, query *wire.HolderQuery) {
	// A sibling repeats no query before its answer.
	if len(sender.receivedQueries) == maxQueuedHolderQueries || sender.IsFull() && !sender.isSibling() {
		return
	}
	sender.receivedQueries = append(sender.receivedQueries, query)
	if len(sender.receivedQueries) == 1 {
		q.answerFirstQuery(sender)
	}
}

// answerFirstQuery looks the blocks up off the loop, since old ones are read from the disk.
func (q *peerQueries) answerFirstQuery(sender *Link) {
	query, isSibling := sender.receivedQueries[0], sender.isSibling()
	q.loop.Offload(func() {
		answer := &wire.HolderAnswer{Serial: query.Serial, AreDurable: q.durable.ContainsEach(query.Blocks)}
		// This follows the lookup, so that a later partner finds each confirmed block in this node's frontier.
		if isSibling && !q.links.isCounted(sender) {
			clear(answer.AreDurable)
		}
		if query.NeedsSecondHolder {
			q.denyUnconfirmed(query.Blocks, answer.AreDurable)
		}
		wire.Send(sender.Link, answer)
	}, func() {
		sender.receivedQueries = slices.Delete(sender.receivedQueries, 0, 1)
		if len(sender.receivedQueries) > 0 && !sender.IsClosed() {
			q.answerFirstQuery(sender)
		}
	})
}

// denyUnconfirmed clears the flags of the blocks that no sibling is known to hold, and starts their confirmation.
func (q *peerQueries) denyUnconfirmed(ids []block.ID, areDurable []bool) {
	var held []block.ID
	for index, id := range ids {
		if areDurable[index] {
			held = append(held, id)
		}
	}
	// A peer is no waiter: it could otherwise make the siblings send packets and read their disks.
	unconfirmed := q.holders.selectUnconfirmed(held)
	q.holders.requestBlocks(unconfirmed)
	for index, id := range ids {
		areDurable[index] = areDurable[index] && !slices.Contains(unconfirmed, id)
	}
}
