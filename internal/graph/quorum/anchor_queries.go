package quorum

import (
	"errors"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// AnchorQueryTimeout is how long a node waits for its siblings' answers.
const AnchorQueryTimeout = time.Second

// anchorQueries asks the siblings whether their logs have certain anchors, and answers their queries.
type anchorQueries struct {
	loop    eventloop.Loop
	durable blockstore.View
	links   *linkSet

	open       map[uint64]*anchorQuery
	lastSerial uint64
}

type anchorQuery struct {
	deniedBy []int // node indexes
	done     func(isAbsent bool)
}

// AskSiblings calls done on the replica's loop, with true if both siblings state that their log lacks one of anchors.
func (t *Tracker) AskSiblings(anchors []wire.Anchor, done func(isAbsent bool)) {
	t.options.Post(func() { t.anchors.askSiblings(anchors, done) })
}

func (q *anchorQueries) askSiblings(anchors []wire.Anchor, done func(isAbsent bool)) {
	q.lastSerial++
	serial := q.lastSerial
	for _, sibling := range q.links.siblings {
		if !sibling.IsClosed() && !sibling.IsFull() {
			wire.Send(sibling.Link, &wire.AnchorQuery{Serial: serial, Anchors: anchors})
		}
	}
	q.open[serial] = &anchorQuery{done: done}
	q.loop.PostAfter(AnchorQueryTimeout, func() { q.finishQuery(serial, false) })
}

func (q *anchorQueries) finishQuery(serial uint64, isAbsent bool) {
	if query := q.open[serial]; query != nil {
		delete(q.open, serial)
		query.done(isAbsent)
	}
}

func (q *anchorQueries) handleAnswer(sender *Link, answer *wire.AnchorAnswer) {
	query, nodeIndex := q.open[answer.Serial], sender.nodeIndex
	if query == nil || !sender.isSibling() || slices.Contains(query.deniedBy, nodeIndex) {
		return
	}
	query.deniedBy = append(query.deniedBy, nodeIndex)
	if !answer.IsAbsent || len(query.deniedBy) == network.NodeCount-1 {
		q.finishQuery(answer.Serial, answer.IsAbsent)
	}
}

// handleQuery reads the log off the loop, for one query of a link at a time. An unreadable anchor is not absent.
func (q *anchorQueries) handleQuery(sender *Link, query *wire.AnchorQuery) {
	if !sender.isSibling() || sender.isReadingAnchors {
		return
	}
	isAbsent := func(expected wire.Anchor) bool {
		actual, err := q.durable.GetAnchor(blockstore.GroupPosition(expected.Position))
		return errors.Is(err, blockstore.ErrNotFound) || err == nil && uint64(actual) != expected.Checksum
	}
	sender.isReadingAnchors = true
	q.loop.Offload(func() {
		answer := &wire.AnchorAnswer{Serial: query.Serial, IsAbsent: slices.ContainsFunc(query.Anchors, isAbsent)}
		wire.Send(sender.Link, answer)
	}, func() { sender.isReadingAnchors = false })
}
