package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// ErrSkipping is passed to Options.OnFailure so that the node opens its storage again, which then skips to the archive.
var ErrSkipping = errors.New("the graph is far behind, and continues from the archive")

const (
	// maxFetchedBytes exceeds the history in which no pointer is old.
	maxFetchedBytes = 768 << 20
	// minFetchedSegmentCount applies to a window of only a few segments.
	minFetchedSegmentCount = 2
	// expendablePeriod after a start without blocks, the node has only blocks that its neighbors have just sent.
	expendablePeriod = 30 * time.Second
)

// skipper lets a node that is empty or far behind take the history from the archive, which two nodes have verified,
// instead of fetching it. It asks each sibling once per link.
type skipper struct {
	*archiver
	jobs jobQueue
	// asked are the open links that have had a query, and queries the siblings that await an answer.
	asked, queries []Neighbor
	// target awaits its job, and skip its next one, unless they are nil.
	target *blockstore.SkipTarget
	skip   *blockstore.Skip
	// emptyAt is the time of the start, or zero if the store had blocks then.
	emptyAt time.Time
}

// countFetchedSegments returns how many segments the node fetches even so. Most pointers go to recent blocks, which
// would each take a request. The sibling has those segments locally.
func countFetchedSegments(store *blockstore.Store, windowBytes int64) uint32 {
	return uint32(max(min(windowBytes/3, maxFetchedBytes)/store.GetSegmentBytes(), minFetchedSegmentCount))
}

// RequestRestoredSkip prepares the next Open of an empty store to skip to the archive of a restored log, since no
// sibling has a graph then. Like a restore from a file, it takes no block of owner that no other member points to: an
// earlier restore may have signed that sequence again. It waits for the object store.
func RequestRestoredSkip(
	store *blockstore.Store, reader archive.Reader, owner block.MemberID, windowBytes int64,
) (isRequested bool, _ error) {
	fetchedCount := countFetchedSegments(store, windowBytes)
	if reader.SegmentCount <= fetchedCount {
		return false, nil
	}
	target := blockstore.SkipTarget{Checkpoint: reader.Checkpoint, Serial: reader.SegmentCount - fetchedCount}
	skip, err := store.StartSkip(target, fetchedCount, true)
	if skip == nil {
		return false, err
	}
	state, err := reader.LoadState(target.Serial)
	if err != nil {
		return false, err
	}
	if own := state.FindChain(owner); own != nil {
		head := own.Branches[archive.MainBranch].Head
		if isWitnessed, err := reader.IsWitnessed(head, fetchedCount); !isWitnessed {
			return false, cmp.Or(err, fmt.Errorf("no archived block of another member points to own block %s", head))
		}
	}
	return skip.Advance()
}

func (s *skipper) runHeartbeat() {
	siblings, _ := s.ListNeighbors()
	s.asked = slices.DeleteFunc(s.asked, Neighbor.IsClosed)
	for _, sibling := range siblings {
		if s.Finalized.Get() >= protocol.V5 && !slices.Contains(s.asked, sibling) {
			s.asked = append(s.asked, sibling)
			sibling.SendNow(&wire.ArchiveQuery{})
		}
	}
	s.advance()
}

func (s *skipper) handleQuery(sender Neighbor) {
	if s.queries = slices.DeleteFunc(s.queries, Neighbor.IsClosed); !slices.Contains(s.queries, sender) {
		s.queries = append(s.queries, sender)
	}
	s.advance()
}

func (s *skipper) handleAnswer(answer *wire.ArchiveAnswer) error {
	checkpoint, err := archive.DecodeCheckpoint(string(answer.Checkpoint))
	if err == nil && answer.Serial > 0 && answer.Serial <= checkpoint.SegmentCount {
		s.target = &blockstore.SkipTarget{Checkpoint: checkpoint, Serial: answer.Serial}
		s.advance()
	}
	return err
}

func (s *skipper) advance() {
	switch fetchedCount := countFetchedSegments(s.Store, s.WindowBytes); {
	case s.jobs.isBusy:
	case len(s.queries) > 0 && s.committed.SegmentCount > fetchedCount:
		s.answerQueries(blockstore.SkipTarget{Checkpoint: s.committed, Serial: s.committed.SegmentCount - fetchedCount})
	case s.skip != nil:
		var isRequested, isOvertaken bool
		var damage error
		skip := s.skip
		s.runJob(&s.jobs, func() (err error) {
			isRequested, err = skip.Advance()
			if isOvertaken = errors.Is(err, blockstore.ErrSkipOvertaken); isOvertaken {
				return nil
			}
			return separateDamage(err, &damage)
		}, func() {
			if damage != nil {
				s.Logger.Error("the graph keeps its log and fetches the blocks that it lacks", "error", damage)
			}
			if damage != nil || isOvertaken {
				s.skip, s.target = nil, nil
			}
			if isRequested {
				s.OnFailure(ErrSkipping)
			} else {
				s.advance()
			}
		})
	case s.target != nil:
		var skip *blockstore.Skip
		target, isExpendable := *s.target, s.Loop.Now().Sub(s.emptyAt).Abs() < expendablePeriod
		s.target = nil
		s.runJob(&s.jobs, func() (err error) {
			skip, err = s.Store.StartSkip(target, fetchedCount, isExpendable)
			return err
		}, func() {
			s.skip = skip
			s.advance()
		})
	}
}

// answerQueries names only blocks that this node holds. After a restore, the archive can have own blocks whose
// sequences were signed again.
func (s *skipper) answerQueries(target blockstore.SkipTarget) {
	queries, isHeld := s.queries, false
	s.queries = nil
	s.runJob(&s.jobs, func() (err error) {
		isHeld, err = s.Store.HoldsArchivedBlocks(target)
		return err
	}, func() {
		for _, sibling := range queries {
			if isHeld && !sibling.IsClosed() {
				sibling.SendNow(&wire.ArchiveAnswer{Checkpoint: []byte(target.Checkpoint.Encode()), Serial: target.Serial})
			}
		}
		s.advance()
	})
}
