package simulation

import (
	"context"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// targetLog lists the heads that simulated blocks can point to. A head stands for the blocks that came with it.
// It is safe for concurrent use.
type targetLog struct {
	mutex      sync.RWMutex
	entries    []targetEntry
	blockCount uint64
}

type targetEntry struct {
	head block.ID
	// exposedAt is when the head has reached every simulated member.
	exposedAt time.Duration
	// firstIndex is the number of blocks that earlier entries stand for.
	firstIndex uint64
}

// collectTargets logs the honest creators' heads that reach the hub, until ctx ends. Like a real node, it stays behind
// a backlog of pointers to old blocks.
func (s *Simulation) collectTargets(ctx context.Context) {
	t, log := s.trial, &s.targets
	sequences := make([]uint64, t.Workload.OrganizationCount)
	var heads block.Frontier
	held := map[block.MemberID]bool{}
	var version blockstore.Version
	maxAge := getMaxTargetAge(t.Workload)
	for ctxtime.Sleep(ctx, s.options.FlushInterval) {
		heads, version = s.store.Committed().AppendChangedHeads(heads[:0], version)
		for creator := range held {
			heads = append(heads, s.store.Committed().Head(creator))
		}
		clear(held)
		for i, head := range heads {
			if released := s.hub.GetReferenceLimit(head.Creator).ReleasedSequence; released < head.Sequence {
				hash, err := s.store.Committed().HashAt(head.Creator, released)
				heads[i], held[head.Creator] = block.ID{Creator: head.Creator}, true
				if err == nil {
					heads[i].Sequence, heads[i].Hash = released, hash
				}
			}
		}
		exposedAt := t.Clock.Now() + s.paths.maxDelay
		log.mutex.Lock()
		log.dropEntriesBefore(t.Clock.Now() - maxAge)
		for _, head := range heads {
			creator := t.Organizations[head.Creator]
			previous := max(sequences[creator], t.Sampling.GetHistoryHead(creator))
			if t.Workload.IsHonest(creator) && head.Sequence > previous {
				log.entries = append(log.entries, targetEntry{head, exposedAt, log.blockCount})
				log.blockCount += head.Sequence - previous
				sequences[creator] = head.Sequence
			}
		}
		log.mutex.Unlock()
	}
}

// getMaxTargetAge returns the age beyond which no simulated block points to a head.
func getMaxTargetAge(w *workload.Workload) time.Duration {
	// The margin covers the publish interval, from which tips are drawn, and a creator that is behind its schedule.
	const margin = 5 * time.Second
	var maxAge time.Duration
	for index := range w.Streams {
		if stream := &w.Streams[index]; stream.ReferenceFraction > 0 {
			maxAge = max(maxAge, stream.TargetAge.Max.Duration())
		}
	}
	return maxAge + margin
}

// dropEntriesBefore needs the mutex. Each growth of entries copies them while all creators wait.
func (l *targetLog) dropEntriesBefore(at time.Duration) {
	l.entries = l.entries[l.countEntriesBefore(at):]
}

// drawTarget returns a head that was exposed from oldest to newest, weighted by its blocks.
func (l *targetLog) drawTarget(random *rand.Rand, oldest, newest time.Duration) (head block.ID, isFound bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	first, end := l.countBlocksBefore(oldest), l.countBlocksBefore(newest)
	if first >= end {
		return block.ID{}, false
	}
	index := first + random.Uint64N(end-first)
	next := sort.Search(len(l.entries), func(i int) bool { return l.entries[i].firstIndex > index })
	return l.entries[next-1].head, true
}

func (l *targetLog) countEntriesBefore(at time.Duration) int {
	return sort.Search(len(l.entries), func(i int) bool { return l.entries[i].exposedAt >= at })
}

func (l *targetLog) countBlocksBefore(at time.Duration) uint64 {
	index := l.countEntriesBefore(at)
	if index == len(l.entries) {
		return l.blockCount
	}
	return l.entries[index].firstIndex
}
