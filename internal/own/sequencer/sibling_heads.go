package sequencer

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

const (
	// A node asks for a sibling's heads at each of the headsQueryTicks ticks after a reference.
	headsQueryTicks = 20
	// maxHeadsAge is how long an answer is relied on.
	maxHeadsAge = 3 * tickInterval
	// maxReportedHeads bounds an answer. A reference to an omitted creator takes a pointerQuery.
	maxReportedHeads = 4096
)

// siblingHeads is a sibling's durable frontier, as reported on the current link.
// It confirms a reference to all but the newest blocks without a round trip.
// The leader's question shares the packet of its heartbeat. See journal/append-hot-path.md.
type siblingHeads struct {
	frontier   block.Frontier
	receivedAt time.Time
}

// tickSiblingHeads asks the siblings in turn while appends have references.
func (s *Sequencer) tickSiblingHeads() {
	if s.tickCount >= s.pointers.headsQueryEndTick {
		return
	}
	peer := s.siblings[s.tickCount%2]
	if peer.link == nil {
		peer = s.siblings[(s.tickCount+1)%2]
	}
	peer.sendFields(messageHeadsQuery, nil)
}

func (s *Sequencer) handleHeadsQuery(peer *sibling) {
	frontier := s.options.Store.Durable().Frontier()
	peer.send(messageHeadsAnswer, frontier[:min(len(frontier), maxReportedHeads)].AppendEncoding)
}

func (s *Sequencer) handleHeadsAnswer(peer *sibling, body *binenc.Reader) {
	frontier, _, err := block.DecodeFrontier(body.Rest())
	if err != nil {
		body.Failf("%v", err)
		return
	}
	peer.heads = siblingHeads{frontier, s.options.Loop.Now()}
}

// isReportedDurable reports whether id is a chain ancestor of a head that peer has recently reported.
func (s *Sequencer) isReportedDurable(peer *sibling, id block.ID) bool {
	if s.options.Loop.Now().Sub(peer.heads.receivedAt) > maxHeadsAge {
		return false
	}
	frontier := peer.heads.frontier
	index, _ := slices.BinarySearchFunc(frontier, block.ID{Creator: id.Creator, Sequence: id.Sequence}, block.ID.Compare)
	if index == len(frontier) || frontier[index].Creator != id.Creator {
		return false
	}
	isAncestor, err := s.options.Store.Committed().IsChainAncestor(id, frontier[index])
	return isAncestor && err == nil
}
