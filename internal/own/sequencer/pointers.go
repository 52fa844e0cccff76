package sequencer

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	// The delay between the questions of a pointerQuery doubles within these bounds.
	minPointerDelay = 4 * time.Millisecond
	maxPointerDelay = 100 * time.Millisecond
	// maxPointerWait ends a query for a block that fewer than two nodes hold.
	maxPointerWait = time.Second
)

// pointerQueries finds out whether other members' blocks are durable on two
// nodes. The chain points to no others: one lost disk could leave it with a
// predecessor that nobody holds.
type pointerQueries struct {
	active     map[uint64]*pointerQuery
	lastSerial uint64
	// headsQueryEndTick ends the questions of tickSiblingHeads.
	headsQueryEndTick uint64
}

type pointerQuery struct {
	serial uint64
	kind   messageType
	ids    []block.ID
	// holders has a bit per node index for each ID, answered for the current question,
	// and everAnswered for any.
	holders                []uint8
	answered, everAnswered uint8
	delay                  time.Duration
	deadline               time.Time
	done                   func(errs []error)
}

// confirmPointers calls done with nil for each ID that is durable on two nodes.
// kind is messagePointerQuery if a request waits, and otherwise messageTipQuery.
func (s *Sequencer) confirmPointers(kind messageType, ids []block.ID, done func(errs []error)) {
	state := &s.pointers
	if state.active == nil {
		state.active = map[uint64]*pointerQuery{}
	}
	state.lastSerial++
	query := &pointerQuery{
		serial: state.lastSerial, kind: kind, ids: ids, holders: make([]uint8, len(ids)),
		delay: minPointerDelay, deadline: s.options.Loop.Now().Add(maxPointerWait), done: done,
	}
	if kind.isDeferrable() {
		query.delay = tipQueryDelay
	}
	for i, id := range ids {
		if index := slices.IndexFunc(
			s.siblings[:],
			func(peer *sibling) bool { return s.isReportedDurable(peer, id) },
		); index >= 0 {
			query.holders[i] = 1 << s.siblings[index].nodeIndex
		}
	}
	state.active[query.serial] = query
	s.askForPointers(query)
}

func (s *Sequencer) askForPointers(query *pointerQuery) {
	if s.pointers.active[query.serial] == nil {
		return
	}
	query.answered = 0
	if s.recordHolder(query, s.options.Self.NodeIndex, s.findDurableBlocks(query.ids)) {
		return
	}
	if s.options.Loop.Now().After(query.deadline) {
		s.finishPointerQuery(query)
		return
	}
	for _, peer := range s.siblings {
		peer.send(query.kind, func(dst []byte) []byte {
			dst = binary.AppendUvarint(dst, query.serial)
			for _, id := range query.ids {
				dst = id.AppendEncoding(dst)
			}
			return dst
		})
	}
	s.options.Loop.PostAfter(query.delay, s.bind(func() { s.askForPointers(query) }))
	query.delay = min(2*query.delay, maxPointerDelay)
}

// findDurableBlocks returns a byte per ID: 1 if it is durable here. A block that
// cannot be read counts as absent; the replica reports and repairs the store.
func (s *Sequencer) findDurableBlocks(ids []block.ID) []byte {
	flags := make([]byte, len(ids))
	for i, id := range ids {
		isHeld, err := s.options.Store.Durable().Contains(id)
		flags[i] = byte(encodeBool(isHeld && err == nil))
	}
	return flags
}

// handlePointerQuery reads a serial and then block IDs. The answer has the serial and a byte per ID.
func (s *Sequencer) handlePointerQuery(peer *sibling, body *binenc.Reader, answerKind messageType) {
	var serial uint64
	var ids []block.ID
	for readFields(body, &serial); len(body.Rest()) > 0; {
		ids = append(ids, ownchain.ReadID(body))
	}
	if body.Err() == nil {
		peer.sendFields(answerKind, s.findDurableBlocks(ids), serial)
	}
}

func (s *Sequencer) handlePointerAnswer(peer *sibling, body *binenc.Reader) {
	var serial uint64
	readFields(body, &serial)
	if query := s.pointers.active[serial]; query != nil && len(body.Rest()) == len(query.ids) {
		s.recordHolder(query, peer.nodeIndex, body.Rest())
	}
}

// recordHolder reports whether the answer has ended the query: each block is
// either on two nodes or on none of those that can answer.
func (s *Sequencer) recordHolder(query *pointerQuery, nodeIndex int, flags []byte) bool {
	query.answered |= 1 << nodeIndex
	query.everAnswered |= query.answered
	isFullyAnswered := bits.OnesCount8(query.answered) > 1 &&
		!slices.ContainsFunc(s.siblings[:], func(peer *sibling) bool {
			return peer.link != nil && query.answered&(1<<peer.nodeIndex) == 0
		})
	isDecided := true
	for i, flag := range flags {
		query.holders[i] |= (flag & 1) << nodeIndex
		holderCount := bits.OnesCount8(query.holders[i])
		isDecided = isDecided && (holderCount >= 2 || holderCount == 0 && isFullyAnswered)
	}
	if isDecided {
		s.finishPointerQuery(query)
	}
	return isDecided
}

func (s *Sequencer) finishPointerQuery(query *pointerQuery) {
	delete(s.pointers.active, query.serial)
	errs := make([]error, len(query.ids))
	for i, id := range query.ids {
		switch holderCount := bits.OnesCount8(query.holders[i]); {
		case s.options.Graph.IsBarred(id.Creator):
			errs[i] = fmt.Errorf("%w: %s", ErrBarredReference, id)
		case holderCount == 0 && bits.OnesCount8(query.everAnswered) < network.NodeCount:
			errs[i] = fmt.Errorf("%w: referenced block %s can only be on a node that does not answer", ErrUnavailable, id)
		case holderCount == 0:
			errs[i] = fmt.Errorf("%w: %s", ErrUnknownReference, id)
		case holderCount == 1:
			errs[i] = fmt.Errorf("%w: referenced block %s is durable on only one node", ErrUnavailable, id)
		}
	}
	query.done(errs)
}
