package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/graph/timebudget"
	"github.com/salvora/blocklace/internal/link/network"
)

// linkSet holds the open connections, and when the closed ones closed.
type linkSet struct {
	logger *slog.Logger
	// budget pays for the messages of other members that bring nothing new. A link is not read while it is overdrawn.
	budget   *timebudget.Budget
	open     []*connection
	closedAt map[network.Peer]time.Time
	// violationCount counts the links that reject has closed.
	violationCount uint64
}

func newLinkSet(logger *slog.Logger, budget *timebudget.Budget) *linkSet {
	return &linkSet{logger: logger, budget: budget, closedAt: map[network.Peer]time.Time{}}
}

func (s *linkSet) add(opened *connection) {
	s.open = append(s.open, opened)
	delete(s.closedAt, opened.link.Peer())
}

func (s *linkSet) remove(link network.Link, now time.Time) *connection {
	index := slices.IndexFunc(s.open, func(open *connection) bool { return open.link == link })
	closed := s.open[index]
	closed.isClosed, closed.unread = true, nil
	s.open = slices.Delete(s.open, index, index+1)
	s.closedAt[link.Peer()] = now
	return closed
}

// partition returns the links inside the organization and those to other organizations.
func (s *linkSet) partition() (siblings, peers []*connection) {
	for _, open := range s.open {
		if open.neighbor.IsSibling() {
			siblings = append(siblings, open)
		} else {
			peers = append(peers, open)
		}
	}
	return siblings, peers
}

// drainSiblingSockets precedes a step that a timer may have started. After a stall, the timer fires before the links'
// goroutines have read what the stall left in the sockets, and all of that would wait for the next tick.
func (s *linkSet) drainSiblingSockets() {
	for _, open := range s.open {
		if poller, isPoller := open.link.(network.Poller); isPoller && open.neighbor.IsSibling() {
			poller.Poll()
		}
	}
}

func (s *linkSet) doSiblingsTakeUnverified() bool {
	return !slices.ContainsFunc(s.open, func(open *connection) bool {
		return open.neighbor.IsSibling() && !open.neighbor.TakesUnverified()
	})
}

// flushSiblings sends the siblings' frames. Without areRangesUrgent it leaves those that have nothing but ranges.
func (s *linkSet) flushSiblings(areRangesUrgent bool) {
	for _, open := range s.open {
		if open.neighbor.IsSibling() && (areRangesUrgent || open.hasUnsentControl) {
			open.flush()
		}
	}
}

// hasRecentlyClosedLink reports whether a link has closed and not reopened. Its neighbor will fetch what it misses.
func (s *linkSet) hasRecentlyClosedLink(now time.Time) bool {
	// A longer absence may be for good, and its backlog soon exceeds the page cache.
	const maxAbsence = 10 * time.Minute
	for _, closedAt := range s.closedAt {
		if now.Sub(closedAt) < maxAbsence {
			return true
		}
	}
	return false
}

// reject closes the link of a neighbor that has sent what no honest node sends.
// The fault counts against the link, never against a creator or a hash.
func (s *linkSet) reject(sender *connection, err error) {
	if sender == nil {
		s.logger.Error("the published range is invalid", "error", err)
	} else if !sender.isClosed {
		s.violationCount++
		sender.close(fmt.Errorf("protocol violation: %w", err))
	}
}

func (s *linkSet) closeBarred(state *membership.State) {
	for _, open := range s.open {
		if !open.neighbor.IsSibling() && state.IsBarred(open.link.Peer().Member) {
			open.close(errors.New("the peer is convicted or revoked"))
		}
	}
}
