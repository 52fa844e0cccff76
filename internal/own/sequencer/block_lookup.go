package sequencer

import (
	"sync/atomic"

	"github.com/salvora/blocklace/block"
)

const (
	// A lookup reads the archive with up to maxLookupJobCount jobs, and all lookups together with maxArchiveJobCount.
	maxLookupJobCount  = 8
	maxArchiveJobCount = 32
)

// lookUpBlocks calls done with whether this node holds each of ids durably. A block that cannot be read counts as absent.
func (p *pointerChecker) lookUpBlocks(ids []block.ID, done func(areDurable []bool) error) error {
	view, areDurable := p.store.Durable().WithArchiveBudget(), make([]bool, len(ids))
	var archivedIndexes []int
	return p.executor.ForEach(len(ids), func(i int) error {
		if view.NeedsArchive(ids[i]) {
			archivedIndexes = append(archivedIndexes, i)
			return nil
		}
		isHeld, err := view.Contains(ids[i])
		areDurable[i] = isHeld && err == nil
		return nil
	}, func() error {
		return p.lookUpArchivedBlocks(ids, archivedIndexes, areDurable, done)
	})
}

// lookUpArchivedBlocks sets areDurable at indexes off the loop, as far as it gets within a request's timeout.
func (p *pointerChecker) lookUpArchivedBlocks(
	ids []block.ID,
	indexes []int,
	areDurable []bool,
	done func(areDurable []bool) error,
) error {
	runningCount := min(len(indexes), maxLookupJobCount, maxArchiveJobCount-p.archiveJobCount)
	if runningCount == 0 {
		return done(areDurable)
	}
	view, deadline := p.store.Durable().WithArchivedHashCache(), p.executor.Now().Add(requestTimeout)
	var takenCount atomic.Int64
	job := func() error {
		for p.executor.Now().Before(deadline) {
			position := int(takenCount.Add(1)) - 1
			if position >= len(indexes) {
				break
			}
			isHeld, err := view.Contains(ids[indexes[position]])
			areDurable[indexes[position]] = isHeld && err == nil
		}
		return nil
	}
	p.archiveJobCount += runningCount
	for range runningCount {
		p.executor.Offload(job, func() error {
			p.archiveJobCount--
			if runningCount--; runningCount > 0 {
				return nil
			}
			return done(areDurable)
		})
	}
	return nil
}
