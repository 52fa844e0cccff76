// Package catchup transfers, as packs, everything that a neighbor holds and a
// node lacks: one request, then a stream under credit-based flow control. It
// serves a gap of any size and is the fallback whenever subscriptions stall.
package catchup

import (
	"errors"
	"io"
	"log/slog"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/blockstore"
	"github.com/salvora/blocklace/internal/equivocation"
	"github.com/salvora/blocklace/internal/eventloop"
	"github.com/salvora/blocklace/internal/network"
	"github.com/salvora/blocklace/internal/pack"
	"github.com/salvora/blocklace/internal/wire"
	"github.com/salvora/blocklace/roster"
)

const (
	minPackTargetBytes = 256 << 10
	// minPackCredit is the least credit that a pack uses, which bounds the
	// number of packs in flight.
	minPackCredit = 16 << 10
	// maxQueuedPackBytes stops a fetch whose requester grants credit but does not read.
	maxQueuedPackBytes = 8 << 20
)

func computePackCredit(packBytes int) int64 { return int64(max(packBytes, minPackCredit)) }

// response is the state of one fetch at the server.
type response struct {
	link    network.Link
	request *wire.FetchRequest
	credit  int64
	builder *pack.Builder // nil before the first job
}

// Server answers fetch requests, one per link, in round-robin order. It is not
// safe for concurrent use.
type Server struct {
	loop      eventloop.Loop
	view      blockstore.View
	settings  roster.Settings
	logger    *slog.Logger
	jobLimit  int
	responses []*response    // the next to be served first
	busyLinks []network.Link // links with a job in flight
}

// NewServer returns a server of the committed view that runs at most jobLimit jobs at once.
func NewServer(loop eventloop.Loop, view blockstore.View, settings roster.Settings, jobLimit int, logger *slog.Logger) *Server {
	return &Server{loop: loop, view: view, settings: settings, jobLimit: jobLimit, logger: logger}
}

// HandleRequest starts a fetch and ends the link's earlier one.
func (s *Server) HandleRequest(link network.Link, request *wire.FetchRequest) {
	s.RemoveLink(link)
	s.responses = append(s.responses, &response{link: link, request: request, credit: int64(min(request.Credit, maxWindowBytes))})
}

// HandleCredit adds to a fetch's credit.
func (s *Server) HandleCredit(link network.Link, message *wire.FetchCredit) {
	if current := s.find(link, message.FetchID); current != nil {
		current.credit = min(current.credit+int64(min(message.Credit, maxWindowBytes)), maxWindowBytes)
	}
}

// HandleCancel ends a fetch.
func (s *Server) HandleCancel(link network.Link, message *wire.FetchCancel) {
	if s.find(link, message.FetchID) != nil {
		s.RemoveLink(link)
	}
}

// RemoveLink ends the link's fetch, if any.
func (s *Server) RemoveLink(link network.Link) {
	s.responses = slices.DeleteFunc(s.responses, func(current *response) bool { return current.link == link })
}

func (s *Server) find(link network.Link, fetchID uint64) *response {
	for _, current := range s.responses {
		if current.link == link && current.request.FetchID == fetchID {
			return current
		}
	}
	return nil
}

// Serve starts the jobs that can start. It reports whether a fetch is waiting
// for its link's queue to drain, in which case it must be called again soon.
func (s *Server) Serve() (isWaiting bool) {
	for _, current := range s.responses {
		if len(s.busyLinks) == s.jobLimit || current.credit <= 0 || slices.Contains(s.busyLinks, current.link) {
			continue
		}
		if _, queued := current.link.QueuedBytes(); queued > maxQueuedPackBytes {
			isWaiting = true
			continue
		}
		s.startJob(current)
	}
	return isWaiting
}

func (s *Server) startJob(current *response) {
	s.busyLinks = append(s.busyLinks, current.link)
	fetchID := current.request.FetchID
	frame := wire.Append(nil, &wire.Pack{FetchID: fetchID})
	prefixBytes, targetBytes := len(frame), int(max(current.credit, minPackTargetBytes))
	var err error
	s.loop.Offload(func() {
		if current.builder == nil {
			if current.builder, err = s.openBuilder(current); err != nil {
				return
			}
		}
		frame, err = current.builder.AppendNext(frame, min(targetBytes, s.settings.MaxGroupBytes))
	}, func() {
		s.busyLinks = slices.DeleteFunc(s.busyLinks, func(link network.Link) bool { return link == current.link })
		if slices.Contains(s.responses, current) {
			s.RemoveLink(current.link)
			if err == nil {
				current.credit -= computePackCredit(len(frame) - prefixBytes)
				s.responses = append(s.responses, current)
			} else {
				if !errors.Is(err, io.EOF) {
					s.logger.Error("cannot build a pack", "peer", current.link.Peer(), "error", err)
				}
				frame = wire.Append(nil, &wire.FetchEnd{FetchID: fetchID})
			}
			current.link.SendBulk(frame)
		}
		s.Serve()
	})
}

// openBuilder translates the requester's frontier into blocks of this store.
// Unless a creator is known to have forked, holding a sequence means holding
// this store's chain up to it. A head that contradicts this reveals a fork, and
// is answered with the conflicting range, from which the requester makes a proof.
func (s *Server) openBuilder(current *response) (*pack.Builder, error) {
	isForked := map[block.MemberID]bool{}
	for _, creator := range current.request.Forked {
		isForked[creator] = true
	}
	var held block.Frontier
	hasSentConflict := false
	for _, id := range current.request.Held {
		if isForked[id.Creator] {
			held = append(held, id)
			continue
		}
		local := s.view.Head(id.Creator)
		if id.Sequence < local.Sequence {
			hash, err := s.view.HashAt(id.Creator, id.Sequence)
			if err != nil {
				return nil, err
			}
			local.Sequence, local.Hash = id.Sequence, hash
		}
		held = append(held, local)
		if local.Sequence == id.Sequence && local.Hash != id.Hash && !hasSentConflict {
			if conflict, err := equivocation.FindConflict(s.view, id); err == nil && conflict != nil {
				current.link.SendBulk(wire.Append(nil, &wire.Conflict{Attestation: *conflict}))
				hasSentConflict = true
			}
		}
	}
	scanner, err := s.view.Scan(held)
	if err != nil {
		return nil, err
	}
	return pack.NewBuilder(scanner, s.settings), nil
}
