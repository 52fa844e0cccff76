package catchup

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// A tailing fetch does not end with its source's log. It continues in rounds, each of which sends what has become
// durable since the last. The requester sets the least time between them, and a round waits until the requester has
// stored the last. So the slower a node is, the fewer and larger are its packs, each with one signature per
// creator. See journal/tailing.md.

// tailResponse is the part of a response that concerns its rounds.
type tailResponse struct {
	interval  time.Duration
	startedAt time.Time // of the last round
	// unstoredCount is the number of sent packs that no wire.FetchTail has answered.
	unstoredCount int
}

// HandleTail makes a sibling's fetch a tailing one, or takes the report that one of its packs is stored.
func (s *Server) HandleTail(link network.Link, message *wire.FetchTail) {
	current := s.find(link, message.FetchID)
	if current == nil || current.request.IsMainOnly {
		return
	}
	if current.tail == nil {
		current.tail, current.endPosition = &tailResponse{}, 0
	}
	current.tail.interval = time.Duration(message.IntervalMilliseconds) * time.Millisecond
	current.tail.unstoredCount = max(current.tail.unstoredCount-1, 0)
}

// StartRound starts the next round of the link's tailing fetch if that is due, and reports whether it has. The round
// ends at the present end of the durable log.
func (s *Server) StartRound(link network.Link) (isStarted bool) {
	index := slices.IndexFunc(s.responses, func(current *response) bool { return current.link == link })
	if index < 0 || !s.awaitsRound(s.responses[index]) {
		return false
	}
	current, now := s.responses[index], s.loop.Now()
	if tail := current.tail; tail.unstoredCount > 0 || now.Sub(tail.startedAt).Abs() < tail.interval {
		return false
	}
	current.tail.startedAt, current.endPosition, current.selectionError = now, s.durable.GetEndPosition(), nil
	s.advanceResponse(current)
	return true
}

// awaitsRound reports that a tailing fetch has sent all of its last round, and that the log has grown since.
func (s *Server) awaitsRound(current *response) bool {
	return current.isBetweenRounds() && len(current.parts) == 0 && s.durable.GetEndPosition() != current.endPosition
}

func (r *response) isBetweenRounds() bool {
	return r.tail != nil && (r.tail.startedAt.IsZero() || errors.Is(r.selectionError, io.EOF))
}

// Tail keeps a tailing fetch open at source, a sibling of protocol.V5, with at least interval between its rounds. A nil
// source ends that.
func (f *Fetcher) Tail(source *Source, interval time.Duration) {
	if previous := f.tailed; previous != source {
		f.tailedAt = f.options.Loop.Now()
		if previous != nil && previous.isTailed() {
			previous.cancelFetch()
		}
	}
	f.tailed, f.tailInterval = source, interval
}

// FindTailedSibling returns the source of Tail.
func (f *Fetcher) FindTailedSibling() (peer network.Peer, isTailing bool) {
	if f.tailed == nil {
		return network.Peer{}, false
	}
	return f.tailed.link.Peer(), true
}

// MayTail is false while a backlog has to pass along the siblings in their order.
func (f *Fetcher) MayTail() bool { return !f.needsChain() }

// GetTailIdleTime returns for how long the source of Tail has delivered no new block, or 0 while its packs wait here.
func (f *Fetcher) GetTailIdleTime(now time.Time) time.Duration {
	if f.tailed == nil || f.tailed.fetch != nil && len(f.tailed.fetch.packs) > 0 {
		return 0
	}
	return min(now.Sub(f.tailedAt).Abs(), now.Sub(f.tailed.fragmentAt).Abs())
}

func (s *Source) isTailed() bool { return s.fetch != nil && s.fetch.isTailing }

// advanceTailing opens the tailing fetch. It replaces one that omits a barred member's blocks by their sequence.
func (f *Fetcher) advanceTailing(now time.Time) {
	source := f.tailed
	if source == nil {
		return
	}
	if source.isTailed() && !slices.Equal(source.requestedBarred, f.options.Host.ListBarred()) {
		source.cancelFetch()
	}
	if source.fetch == nil && !now.Before(source.retryAt) {
		f.startFetch(source, now)
	}
}

// recordStages times the ranges of a pack that stands in for live traffic. None of them waits for a predecessor.
func (f *Fetcher) recordStages(source *Source, group []*block.HashedRange, readAt time.Time) {
	for _, signed := range group {
		event := stagetrace.Event{
			Stage: stagetrace.Verified, Creator: signed.Creator, First: signed.First, Last: signed.Last(),
			ReadAt: readAt, Sender: source.link.Peer(),
		}
		event.Stage, event.VerifiedAt = stagetrace.Committed, f.options.Stages.Record(event)
		f.options.Stages.Record(event)
	}
}

// listWithTail returns messages, and after them the wire.FetchTail of a tailing fetch.
func (f *Fetcher) listWithTail(current *fetch, messages ...wire.Message) []wire.Message {
	if !current.isTailing {
		return messages
	}
	interval := uint64(f.tailInterval.Milliseconds())
	return append(messages, &wire.FetchTail{FetchID: current.id, IntervalMilliseconds: interval})
}
