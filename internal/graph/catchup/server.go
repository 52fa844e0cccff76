// Package catchup transfers, as packs, everything that a neighbor holds and a
// node lacks: one request, then a stream under credit-based flow control. It
// serves a gap of any size and is the fallback whenever subscriptions stall.
package catchup

import (
	"errors"
	"io"
	"iter"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

const (
	minPackTargetBytes = 32 << 10
	// minPackCredit is the least credit that a pack uses, which bounds the
	// number of packs in flight.
	minPackCredit = 16 << 10
	// maxQueuedPackBytes stops a fetch whose requester grants credit but does not read.
	maxQueuedPackBytes = 8 << 20
	// maxPartCount bounds the parts that one fetch holds in memory.
	maxPartCount = 4
	// maxArchiveJobCount selections wait for the archive at once, each with a stripe in memory. They do not count toward
	// the job limit, so that a store that is slow or away delays no other fetch.
	maxArchiveJobCount = 4
	// followPeriod is how long after this node's last pack of a backlog a response to a sibling
	// at the end of the log waits for the next, so that the requester keeps its window.
	followPeriod = 600 * time.Millisecond
	// followInterval is the least time between two selections of a waiting response, unless a pack arrives. Each live
	// group would otherwise become a pack, with a signature per creator.
	followInterval = 100 * time.Millisecond
)

func computePackCredit(packBytes int) int64 { return int64(max(packBytes, minPackCredit)) }

// Server answers fetch requests, one per link, in round-robin order. It is not
// safe for concurrent use.
type Server struct {
	loop               eventloop.Loop
	view, durable      blockstore.View
	settings           roster.Settings
	logger             *slog.Logger
	jobCount, jobLimit int
	archiveJobCount    int
	responses          []*response // the next to be served first
	// isSelecting has the links with a selection job, which outlasts a request that is replaced.
	isSelecting        map[network.Link]bool
	relayed            relayCache
	lastPackAt         time.Time         // of the last RetainPack
	ancestorRequests   []ancestorRequest // the next to be served first
	isReadingAncestors bool
	isFetchingBacklog  bool
	startedAt          time.Time
}

// NewServer returns a server of the committed view that runs at most jobLimit jobs at once.
func NewServer(
	loop eventloop.Loop,
	store *blockstore.Store,
	settings roster.Settings,
	jobLimit int,
	logger *slog.Logger,
) *Server {
	return &Server{
		loop: loop, view: store.Committed(), durable: store.Durable(), settings: settings, jobLimit: jobLimit, logger: logger,
		startedAt: loop.Now(), isSelecting: map[network.Link]bool{},
	}
}

// GetClock returns the node's current wire.Clock.Milliseconds.
func (s *Server) GetClock() uint64 {
	return uint64(max(s.loop.Now().Sub(s.startedAt).Milliseconds(), 0))
}

// RetainPack keeps a received pack of a backlog for passing on. The caller is about
// to append all of its rangeCount ranges, untrimmed, as the group at position.
func (s *Server) RetainPack(position blockstore.GroupPosition, rangeCount int, data []byte) {
	s.lastPackAt = s.loop.Now()
	s.relayed.add(relayedPack{position: position, rangeCount: rangeCount, data: data, addedAt: s.lastPackAt})
}

// DiscardPacks drops the retained packs.
func (s *Server) DiscardPacks() { s.relayed.evict(s.lastPackAt.Add(2*relayRetention), false) }

// SetFetchingBacklog keeps the responses to siblings open while the node fetches a backlog for them.
func (s *Server) SetFetchingBacklog(isFetching bool) { s.isFetchingBacklog = isFetching }

// HandleRequest starts a fetch and ends the link's earlier one. Each iteration of advertised yields the sequences that
// the requester has advertised by then, which the response skips.
func (s *Server) HandleRequest(
	link network.Link,
	request *wire.FetchRequest,
	advertised iter.Seq2[block.MemberID, uint64],
) {
	s.removeResponse(link)
	started := &response{
		link: link, request: request, advertised: advertised, endPosition: math.MaxUint64,
		credit: int64(min(request.Credit, maxWindowBytes)), targetBytes: s.clampPackBytes(request.Credit / 4),
	}
	// Another organization has its own sources for what this node stores later, and may well be the source of it.
	if request.IsMainOnly {
		started.endPosition = s.view.GetEndPosition()
	}
	s.responses = append(s.responses, started)
}

// HandleCredit adds to a fetch's credit.
func (s *Server) HandleCredit(link network.Link, message *wire.FetchCredit) {
	current := s.find(link, message.FetchID)
	if current == nil {
		return
	}
	current.credit = min(current.credit+int64(min(message.Credit, maxWindowBytes)), maxWindowBytes)
	current.targetBytes = s.clampPackBytes(message.PackBytes)
	if message.IsRenewal && current.request.IsMainOnly && !current.isCut {
		current.endPosition = s.view.GetEndPosition()
	}
}

func (s *Server) clampPackBytes(requested uint64) int {
	return int(min(max(requested, minPackTargetBytes), uint64(s.settings.MaxGroupBytes)))
}

// HandleCut makes a fetch of another organization end soon, at a frontier that its next selection announces.
func (s *Server) HandleCut(link network.Link, message *wire.FetchCut) {
	if current := s.find(link, message.FetchID); current != nil && current.request.IsMainOnly && !current.isCut {
		current.wantsCut, current.isCut = true, true
	}
}

// HandleCancel ends a fetch.
func (s *Server) HandleCancel(link network.Link, message *wire.FetchCancel) {
	if s.find(link, message.FetchID) != nil {
		s.removeResponse(link)
	}
}

// RemoveLink ends the link's requests, if any.
func (s *Server) RemoveLink(link network.Link) {
	s.removeResponse(link)
	s.removeAncestorRequest(link)
}

func (s *Server) removeResponse(link network.Link) {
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

// Serve sends the packs that are built and starts the jobs that can start. It
// reports whether a fetch is waiting for its link's queue to drain or for the log
// to grow, in which case it must be called again soon.
func (s *Server) Serve() (isWaiting bool) {
	servesPeer := slices.ContainsFunc(s.responses, func(current *response) bool { return current.request.IsMainOnly })
	s.relayed.evict(s.loop.Now(), !servesPeer)
	isWaiting = s.serveAncestors()
	for _, current := range slices.Clone(s.responses) {
		isWaiting = s.advanceResponse(current) || isWaiting
	}
	return isWaiting
}

func (s *Server) advanceResponse(current *response) (isWaiting bool) {
	if err := current.sendFrames(s.GetClock()); err != nil {
		s.endResponse(current, err)
		return false
	}
	for _, next := range current.parts {
		if next.scanner != nil && s.jobCount < s.jobLimit {
			s.startBuild(current, next)
		}
	}
	if s.isSelecting[current.link] {
		return false
	}
	if current.isBetweenRounds() {
		return s.awaitsRound(current)
	}
	if errors.Is(current.selectionError, io.EOF) && !current.request.IsMainOnly &&
		(s.isFetchingBacklog || current.selectedAt.Sub(s.lastPackAt) < followPeriod) {
		if s.loop.Now().Sub(current.selectedAt) < followInterval && s.lastPackAt.Before(current.selectedAt) {
			return true
		}
		current.selectionError = nil
	}
	if current.selectionError != nil {
		if len(current.parts) == 0 {
			s.endResponse(current, current.selectionError)
		}
		return false
	}
	if _, queued := current.link.QueuedBytes(); queued > maxQueuedPackBytes {
		return true
	}
	// Parts are built ahead only as far as the credit would cover them.
	coveredCount := int((current.credit + int64(current.targetBytes) - 1) / int64(current.targetBytes))
	count := min(coveredCount, s.jobLimit+1, maxPartCount) - len(current.parts)
	switch {
	case count <= 0:
	case !s.readsArchive(current):
		if s.jobCount < s.jobLimit {
			s.startSelection(current, count, &s.jobCount)
		}
	case s.archiveJobCount < maxArchiveJobCount:
		s.startSelection(current, count, &s.archiveJobCount)
	}
	return false
}

func (s *Server) readsArchive(current *response) bool {
	if current.scanner == nil {
		return s.view.LacksArchivedBlocks(current.request.Held)
	}
	return current.scanner.IsBelowFloor()
}

// sendFrames sends the built packs in order while credit remains. It returns a
// part's error once the packs before it are sent.
func (r *response) sendFrames(clock uint64) error {
	for len(r.parts) > 0 && r.parts[0].isBuilt {
		first := r.parts[0]
		for len(first.frames) > 0 && r.credit > 0 {
			r.credit -= first.frames[0].credit
			r.link.SendBulk(first.frames[0].data)
			if first.frames[0].endsPack {
				wire.SendBulk(r.link, &wire.Clock{Milliseconds: clock, IsBulk: true})
				if r.tail != nil {
					r.tail.unstoredCount++
				}
			}
			first.frames[0], first.frames = packFrame{}, first.frames[1:]
		}
		if len(first.frames) > 0 {
			return nil
		}
		if first.err != nil {
			return first.err
		}
		r.parts = slices.Delete(r.parts, 0, 1)
	}
	return nil
}

func (s *Server) endResponse(current *response, cause error) {
	end := &wire.FetchEnd{FetchID: current.request.FetchID, IsIncomplete: !errors.Is(cause, io.EOF)}
	if end.IsIncomplete {
		s.logger.Error("cannot build a pack", "peer", current.link.Peer(), "error", cause)
	}
	s.removeResponse(current.link)
	wire.SendBulk(current.link, end)
}

func (s *Server) startSelection(current *response, count int, jobCount *int) {
	s.isSelecting[current.link], current.selectedAt = true, s.loop.Now()
	targetBytes, endPosition, heldSequences := current.targetBytes, current.endPosition, current.listHeldSequences()
	var parts []*part
	var err error
	var boundary block.Frontier
	wantsCut := current.wantsCut
	current.wantsCut = false
	s.startJob(current, jobCount, func() {
		if parts, err = s.selectParts(current, heldSequences, endPosition, count, targetBytes); wantsCut && err == nil {
			endPosition, boundary = s.view.FindBoundary(current.scanner.GetPosition())
		}
	}, func() {
		if len(boundary) > 0 {
			current.endPosition = endPosition
			wire.Send(current.link, &wire.FetchBoundary{FetchID: current.request.FetchID, Heads: boundary})
		}
		delete(s.isSelecting, current.link)
		current.selectionError, current.parts = err, append(current.parts, parts...)
	})
}

func (s *Server) startBuild(current *response, built *part) {
	scanner := built.scanner
	built.scanner = nil
	s.startJob(
		current, &s.jobCount,
		func() {
			built.frames, built.err = s.buildFrames(scanner, current.link.Version(), current.request.FetchID)
		},
		func() { built.isBuilt = true },
	)
}

// startJob offloads a job, which jobCount counts meanwhile. When it ends, its response moves behind the others.
func (s *Server) startJob(current *response, jobCount *int, job, done func()) {
	*jobCount++
	s.loop.Offload(job, func() {
		*jobCount--
		done()
		if index := slices.Index(s.responses, current); index >= 0 {
			s.responses = append(slices.Delete(s.responses, index, index+1), current)
		}
		s.Serve()
	})
}
