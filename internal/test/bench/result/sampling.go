package result

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// MarkPeriod is the resolution of Client.Marks.
const MarkPeriod = 250 * time.Millisecond

// The budgets are totals over all nodes. They keep the record of one of 900
// machines under 160 kB, and leave smaller runs a finer resolution.
const (
	exposureBudget = 900 * 8100
	snapshotBudget = 900 * 70_000

	// tracedBlockCount is about how many of a run's sampled blocks are followed through the stages of every node.
	tracedBlockCount = 2500

	minSnapshotPeriod = 250 * time.Millisecond
	// maxSnapshotPeriod leaves room to establish a maximum visibility of 3 s.
	maxSnapshotPeriod = time.Second
)

// Sampling selects the blocks whose exposure every observer times, and the
// times at which it records all heads. Observers apply it without coordination.
type Sampling struct {
	Seed uint64 `json:"seed"`
	// Interval is the number of consecutive blocks of a creator that hold one sample.
	Interval       uint64        `json:"interval"`
	SnapshotPeriod time.Duration `json:"snapshot_period"`
	// TraceStride is the number of consecutive samples of a creator that hold one traced block.
	TraceStride int `json:"trace_stride"`
	// HistoryHeads holds each creator's last sequence in the history; nil without history.
	HistoryHeads []uint64 `json:"history_heads,omitempty"`
}

// NewSampling returns the sampling for a workload. An interval of 0 selects 1
// on a single machine without simulated members, and otherwise the smallest one within the size budget.
func NewSampling(w *workload.Workload, machineCount int, interval uint64) Sampling {
	nodeCount := float64(len(w.Running) * network.NodeCount)
	if interval == 0 && (machineCount > 1 || w.HasSimulatedMembers()) {
		interval = uint64(math.Ceil(w.EstimateAppendCount() * nodeCount / exposureBudget))
	}
	observedTime := w.Duration.Duration() + workload.CompletionTimeout
	period := time.Duration(float64(observedTime) * nodeCount * float64(w.OrganizationCount) / snapshotBudget)
	return Sampling{
		Seed:           w.NewRandom("sampling").Uint64(),
		Interval:       max(interval, 1),
		TraceStride:    max(int(w.EstimateAppendCount()/float64(max(interval, 1))/tracedBlockCount), 1),
		SnapshotPeriod: min(period.Truncate(minSnapshotPeriod)+minSnapshotPeriod, maxSnapshotPeriod),
	}
}

// GetHistoryHead returns the creator's last sequence in the history, or 0.
func (s *Sampling) GetHistoryHead(creator int) uint64 {
	if s.HistoryHeads == nil {
		return 0
	}
	return s.HistoryHeads[creator]
}

// GetSampleSequence returns the sequence of the creator's index-th sampled block.
func (s *Sampling) GetSampleSequence(creator, index int) uint64 {
	first := s.GetHistoryHead(creator) + uint64(index)*s.Interval + 1
	if s.Interval == 1 {
		return first
	}
	var source rand.PCG
	source.Seed(s.Seed+uint64(creator), uint64(index))
	return first + source.Uint64()%s.Interval
}

// FindSample returns the index of the creator's first sampled block at or after
// sequence, which must be beyond the history, and whether it is that block.
func (s *Sampling) FindSample(creator int, sequence uint64) (index int, isSampled bool) {
	index = int((sequence - s.GetHistoryHead(creator) - 1) / s.Interval)
	sampled := s.GetSampleSequence(creator, index)
	if sampled < sequence {
		index++
	}
	return index, sampled == sequence
}

// ListTracedSequences returns the sequences of the creator's traced blocks from first to last.
func (s *Sampling) ListTracedSequences(creator int, first, last uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		index, _ := s.FindSample(creator, max(first, s.GetHistoryHead(creator)+1))
		// The creator's index shifts the stride, so that a creator with fewer samples can have a traced one.
		index += (s.TraceStride - (index+creator)%s.TraceStride) % s.TraceStride
		for ; ; index += s.TraceStride {
			if sequence := s.GetSampleSequence(creator, index); sequence > last || !yield(sequence) {
				return
			}
		}
	}
}

// IsTraced reports whether a block is followed through the stages of every node.
func (s *Sampling) IsTraced(creator int, sequence uint64) bool {
	for range s.ListTracedSequences(creator, sequence, sequence) {
		return true
	}
	return false
}
