package replica

import (
	"fmt"
	"time"

	"github.com/salvora/blocklace/internal/graph/catchup"
)

// stallDelay exceeds the time that a repair, or the first pack of a fetch, takes.
const stallDelay = 2 * time.Second

// StallCause says which stage holds up the blocks of a stalled node.
type StallCause string

// The causes, from the last stage of a block's way into the store to the first.
const (
	StallFsync        StallCause = "fsync"
	StallIngestPaused StallCause = "ingest_paused"
	StallFetch        StallCause = "fetch"
	StallSiblingFetch StallCause = "sibling_fetch"
	StallMissingBlock StallCause = "missing_block"
	StallNoDelivery   StallCause = "no_delivery"
)

// Stall describes a node that exposes no block of another member, although it has received some or although a sibling
// or most peers hold some. It is the zero value while the node advances.
type Stall struct {
	Since  time.Time
	Cause  StallCause
	Reason string
}

// stallState is what the replica remembers between two checks for a stall.
type stallState struct {
	current Stall
	// exposedCount is the sum of the other members' durable heads at advancedAt.
	exposedCount          uint64
	advancedAt, checkedAt time.Time
}

// updateStall logs the start of a stall, each change of its cause, and its end.
func (s *statusReporter) updateStall(now time.Time) {
	state := &s.stall
	// A check costs a pass over every route.
	const intervalPerCreator = 125 * time.Microsecond
	if now.Sub(state.checkedAt).Abs() < time.Duration(s.table.CreatorCount())*intervalPerCreator &&
		state.current.Cause == "" {
		return
	}
	state.checkedAt = now
	var exposedCount, committedCount uint64
	for creator, head := range s.quorum.GetDurableSequences() {
		if s.table.CreatorID(creator) != s.ingester.self.Member {
			exposedCount += head
			committedCount += s.table.Committed(creator)
		}
	}
	hasUnsynced := committedCount > exposedCount
	if exposedCount != state.exposedCount || state.advancedAt.IsZero() || !hasUnsynced && !s.table.Backlog.IsBehind() {
		if state.current.Cause != "" {
			s.logger.Info("the node advances again", "stall_duration", now.Sub(state.advancedAt))
		}
		*state = stallState{exposedCount: exposedCount, advancedAt: now, checkedAt: now}
		return
	}
	if now.Sub(state.advancedAt) < stallDelay {
		return
	}
	cause, reason := s.explainStall(committedCount - min(exposedCount, committedCount))
	if state.current.Cause == "" {
		s.counters.Stalls++
	}
	if cause != state.current.Cause {
		s.logger.Warn("the node has stopped advancing", "cause", cause, "reason", reason)
	}
	state.current = Stall{Since: state.advancedAt, Cause: cause, Reason: reason}
}

func (s *statusReporter) explainStall(unsyncedCount uint64) (cause StallCause, reason string) {
	source, isFetching := s.fetcher.FindActiveSource()
	sibling, isSiblingFetching := s.fetcher.FindFetchingSibling()
	missing, isWaiting := s.gate.FindOldestMissing()
	switch {
	case unsyncedCount > 0 || s.store.UnsyncedBytes() >= catchup.MaxUnsyncedBytes:
		return StallFsync, fmt.Sprintf("%d blocks wait for the disk's fsync", unsyncedCount)
	case s.ingester.isPaused():
		return StallIngestPaused, "storing is paused for lack of disk space"
	case isFetching && s.store.ExceedsWindow():
		return StallFetch, fmt.Sprintf("the fetch from %s has delivered no new block, or waits for the archive", source)
	case isFetching:
		return StallFetch, fmt.Sprintf("the fetch from %s has delivered no new block", source)
	case isSiblingFetching:
		return StallSiblingFetch, fmt.Sprintf("it waits for the packs that node %d fetches", sibling.NodeIndex)
	case isWaiting:
		return StallMissingBlock, fmt.Sprintf("received ranges wait for block %s", missing)
	default:
		return StallNoDelivery, "no neighbor delivers the blocks that it advertises"
	}
}
