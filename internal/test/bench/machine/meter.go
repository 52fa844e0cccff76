package machine

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/observer"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const bytesPerMiB = 1 << 20

// meter measures one node's use of resources.
type meter struct {
	trial    *trial.Trial
	node     *testbed.Node
	trace    *result.Trace
	observer *observer.Observer

	mutex sync.Mutex
	// counters are totals over all of the node's processes. lastCounters is the
	// latest reading of the process with the start count lastStartCount.
	counters, lastCounters testbed.Counters
	lastStartCount         int
	term                   uint32
	// readings are taken in the middle of the run, and at its edges and those of every limit's window.
	readings map[workload.Seconds]reading
	// peakBytes holds the highest anonymous memory in each limit's window, and runPeakBytes overall.
	peakBytes    map[int]int64
	runPeakBytes int64
}

type reading struct {
	testbed.Counters
	cpuTime time.Duration
	term    uint32
	// exposedSequences holds the highest sequence that the node has exposed, by creator.
	exposedSequences []uint64
	storedBytes      int64
	// hasFailed means that a running node did not report its counters.
	hasFailed bool
}

// updateCounters reads the node's counters, which start from 0 after a restart.
func (m *meter) updateCounters(ctx context.Context) (isCurrent bool) {
	state := m.node.GetProcessState()
	if !state.IsRunning {
		return true
	}
	current, term, err := m.node.ReadCounters(ctx)
	if err != nil {
		// A node that has just restarted has received nothing yet, and a fault can end the process during the reading.
		state = m.node.GetProcessState()
		return state.StartCount > 1 || !state.IsRunning
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state.StartCount != m.lastStartCount {
		m.lastCounters = testbed.Counters{}
	}
	for i := range current {
		m.counters[i] += max(0, current[i]-m.lastCounters[i])
	}
	m.lastCounters, m.lastStartCount, m.term = current, state.StartCount, max(m.term, term)
	return true
}

// takeReadings returns after the last reading, at the end of the run.
func (m *meter) takeReadings(ctx context.Context) {
	w := m.trial.Workload
	edges := map[workload.Seconds]bool{0: true, w.Duration / 2: true, w.Duration: true}
	for i := range w.Limits {
		from, to := getWindow(w, &w.Limits[i])
		edges[from], edges[to] = true, true
	}
	for _, edge := range slices.Sorted(maps.Keys(edges)) {
		if !m.trial.Clock.SleepUntil(ctx, edge.Duration()) {
			return
		}
		taken := reading{cpuTime: m.node.GetProcessState().CPUTime}
		taken.hasFailed = !m.updateCounters(ctx)
		taken.exposedSequences = m.observer.ListHighestSequences()
		if slices.ContainsFunc(w.Limits, func(limit workload.Limit) bool { return limit.Metric == workload.StoredMiB }) {
			taken.storedBytes = m.node.MeasureStoredBytes()
		}
		m.mutex.Lock()
		taken.Counters, taken.term = m.counters, m.term
		m.readings[edge] = taken
		m.mutex.Unlock()
	}
}

// getWindow returns the limit's window. That of fork_block_count starts no earlier
// than the first equivocation, because the offender's earlier blocks are no forks.
func getWindow(w *workload.Workload, limit *workload.Limit) (from, to workload.Seconds) {
	if limit.Metric != workload.ForkBlockCount {
		return limit.From, limit.To
	}
	from = limit.To
	for _, fault := range w.Faults {
		if fault.Action == workload.Equivocate {
			from = min(from, max(limit.From, fault.At))
		}
	}
	return from, limit.To
}

func (m *meter) sampleMemory() {
	byteCount, now := m.node.GetAnonymousBytes(), m.trial.Clock.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.runPeakBytes = max(m.runPeakBytes, byteCount)
	for i, limit := range m.trial.Workload.Limits {
		if now >= limit.From.Duration() && now <= limit.To.Duration() {
			m.peakBytes[i] = max(m.peakBytes[i], byteCount)
		}
	}
}

// fillRecord adds the node's usage, and its values of the limits that were measured.
func (m *meter) fillRecord(record *result.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	w := m.trial.Workload
	for i := range w.Limits {
		from, to := getWindow(w, &w.Limits[i])
		usage, forkBlockCount := m.computeUsage(from, to)
		hasCounters := !m.readings[from].hasFailed && !m.readings[to].hasFailed && to > from
		switch metric := w.Limits[i].Metric; {
		case metric == workload.CPUCores && to > from:
			record.LimitValues[i] = histogram.Value(usage.CPUCores)
		case metric == workload.StoredMiB:
			storedBytes := max(0, m.readings[to].storedBytes-m.readings[from].storedBytes)
			record.LimitValues[i] = histogram.Value(storedBytes) / bytesPerMiB
		case metric == workload.MemoryMiB:
			if peakBytes, isSampled := m.peakBytes[i]; isSampled {
				record.LimitValues[i] = histogram.Value(peakBytes) / bytesPerMiB
			}
		case metric == workload.ReceivedBytesPerSecond && hasCounters:
			record.LimitValues[i] = histogram.Value((usage.PeerBytes + usage.SiblingBytes) / float64(to-from))
		case metric == workload.SyncBytesPerBlock && hasCounters:
			record.LimitValues[i] = histogram.Value(usage.PeerBytes)
			record.ForeignBlockCounts[i] = uint64(usage.ForeignBlockCount)
		case metric == workload.ForkBlockCount && hasCounters:
			record.LimitValues[i] = histogram.Value(forkBlockCount)
		}
	}
	record.Trace = m.trace
	record.FirstTerm, record.LastTerm = m.readings[0].term, m.readings[w.Duration].term
	record.Usage, _ = m.computeUsage(0, w.Duration)
	record.Usage.MemoryMiB = float64(m.runPeakBytes) / bytesPerMiB
	record.Usage.CommitRate = m.computeCommitRate(w.Duration/2, w.Duration)
	if resources := w.NodeResources; resources != nil && record.Usage.MemoryMiB > resources.MemoryGiB*1024 {
		m.trial.Findings.AddViolation(
			"node %v used %.0f MiB, more than its memory_gib of %v",
			record.ID,
			record.Usage.MemoryMiB,
			resources.MemoryGiB,
		)
	}
}

// computeCommitRate returns the blocks committed per second, or 0 if a reading has failed.
func (m *meter) computeCommitRate(from, to workload.Seconds) float64 {
	first, last := m.readings[from], m.readings[to]
	if first.hasFailed || last.hasFailed {
		return 0
	}
	return (last.Counters[testbed.CommittedBlocks] - first.Counters[testbed.CommittedBlocks]) / float64(to-from)
}

func (m *meter) computeUsage(from, to workload.Seconds) (usage result.Usage, forkBlockCount float64) {
	first, last := m.readings[from], m.readings[to]
	getIncrease := func(counter int) float64 { return last.Counters[counter] - first.Counters[counter] }
	forkBlockCount = getIncrease(testbed.EquivocatorBlocks)
	var foreignBlockCount float64
	for creator := range min(len(first.exposedSequences), len(last.exposedSequences)) {
		exposedCount := float64(last.exposedSequences[creator] - first.exposedSequences[creator])
		if creator != m.node.ID.Organization {
			foreignBlockCount += exposedCount
		}
		// The node counts by creator. Of what it newly exposes, all but one branch are ordinary blocks.
		if fault := m.trial.Workload.FindFault(workload.Equivocate, creator); fault != nil {
			forkBlockCount -= max(0, exposedCount-float64(fault.Depth))
		}
	}
	return result.Usage{
		CPUCores:           (last.cpuTime - first.cpuTime).Seconds() / float64(to-from),
		PeerBytes:          getIncrease(testbed.PeerBytes),
		SiblingBytes:       getIncrease(testbed.SiblingBytes),
		ReceivedBlockCount: getIncrease(testbed.ForeignBlocks),
		ForeignBlockCount:  foreignBlockCount,
	}, max(0, forkBlockCount)
}
