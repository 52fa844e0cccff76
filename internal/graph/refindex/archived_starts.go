package refindex

import (
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
)

const (
	// The origins of sharedSegmentCount segments share a start, and the coverage of the coveringSegmentCount at that
	// start. They follow those.
	sharedSegmentCount, coveringSegmentCount = 16, 2
	// Fewer than minSharedSearchCount searches take fewer bytes from the archive's start than a coverage does.
	minSharedSearchCount = 16
)

// Search is the arguments of a call of FindStart.
type Search struct {
	Origin  block.ID
	Creator block.MemberID
}

// FindArchivedStarts is FindStart for many searches whose origins are archived, with few distinct results. It omits the
// searches for which it knows no start.
func (x *Index) FindArchivedStarts(searches []Search) (map[Search]Position, error) {
	b, view, bySerial := x.getBoundary(), x.options.View, map[uint32][]Search{}
	var origins []block.ID
	for _, next := range searches {
		origin := next.Origin
		if !b.needsArchive(0) || view.HasForks(origin.Creator) || view.HasForks(next.Creator) {
			continue
		}
		at, isFound, err := b.FindStart(origin.Creator, origin.Sequence)
		if err != nil {
			return nil, err
		} else if isFound {
			serial := (max(at.GetSerial(), coveringSegmentCount+1)-coveringSegmentCount-1)/sharedSegmentCount*sharedSegmentCount + 1
			origins, bySerial[serial] = append(origins, origin), append(bySerial[serial], next)
		}
	}
	if err := view.WithArchivedHashCache().PrefetchHashes(origins); err != nil {
		return nil, err
	}
	starts := map[Search]Position{}
	for _, serial := range slices.Sorted(maps.Keys(bySerial)) {
		shared := bySerial[serial]
		if len(shared) < minSharedSearchCount {
			continue
		}
		coverage, err := x.loadCoverage(&b, serial)
		if err != nil {
			return nil, err
		}
		for _, next := range shared {
			if isHeld, _ := view.Contains(next.Origin); isHeld && coverage.Covers(next.Origin, next.Creator) {
				starts[next] = Position{b.local.generation, getArchivedOrdinal(archive.GetPosition(serial, 0), 0)}
			}
		}
	}
	return starts, nil
}

// keptCoverage is the coverage of the segments at serial.
type keptCoverage struct {
	*archive.Coverage
	generation uint64
	serial     uint32
}

// loadCoverage keeps its last result, since consecutive steps of a rebuild share it, and it reads whole segments.
func (x *Index) loadCoverage(b *boundary, serial uint32) (*archive.Coverage, error) {
	if kept := x.coverage.Load(); kept != nil && kept.generation == b.local.generation && kept.serial == serial {
		return kept.Coverage, nil
	}
	coverage, err := b.ComputeCoverage(serial, serial+coveringSegmentCount-1)
	if err == nil {
		x.coverage.Store(&keptCoverage{coverage, b.local.generation, serial})
	}
	return coverage, err
}
