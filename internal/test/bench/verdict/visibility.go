package verdict

import (
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// findExposure returns the time by which the node had exposed a block beyond the
// history. It is exact for a sampled block, and otherwise an upper bound: the
// exposure of the next sample, or the first snapshot that covers the block.
func (m *merger) findExposure(n *node, creator int, sequence uint64) time.Duration {
	exposure := never
	index, isSampled := m.sampling.FindSample(creator, sequence)
	if times := n.ExposureMS[creator]; index < len(times) {
		exposure = time.Duration(times[index])*time.Millisecond + n.clockOffset
	}
	if isSampled {
		return exposure
	}
	if snapshot, isCovered := n.findSnapshot(creator, sequence); isCovered {
		exposure = min(exposure, time.Duration(snapshot)*m.sampling.SnapshotPeriod+n.clockOffset)
	}
	return exposure
}

// findSnapshot returns the index of the first snapshot that covers a block.
func (n *node) findSnapshot(creator int, sequence uint64) (index int, isCovered bool) {
	index, _ = slices.BinarySearch(n.Snapshots[creator], int64(sequence))
	return index, index < len(n.Snapshots[creator])
}

// findVisibility is findExposure for a block whose append was scheduled at the
// given time. A node exposes everything while a fault excludes it.
func (m *merger) findVisibility(n *node, creator int, sequence uint64, scheduled time.Duration) time.Duration {
	exposure := m.findExposure(n, creator, sequence)
	for _, exclusion := range n.Exclusions {
		if scheduled <= exclusion.To+n.clockOffset {
			exposure = min(exposure, max(scheduled, exclusion.From+n.clockOffset))
		}
	}
	return exposure
}

// findLastNode returns the observer that exposed a block last, and when.
func (m *merger) findLastNode(
	observers []*node,
	creator int,
	sequence uint64,
	scheduled time.Duration,
) (last *node, exposure time.Duration) {
	for _, n := range observers {
		if candidate := m.findVisibility(n, creator, sequence, scheduled); last == nil || candidate > exposure {
			last, exposure = n, candidate
		}
	}
	return last, exposure
}

// observerSet is the nodes of a limit, ordered by organization, and the scope that selects one of their exposures.
type observerSet struct {
	nodes []*node
	scope workload.Scope
}

// findScopedVisibility returns when the observer that the scope selects exposed a block.
func (m *merger) findScopedVisibility(
	observers observerSet, creator int, sequence uint64, scheduled time.Duration,
) time.Duration {
	switch observers.scope {
	case workload.LastOrganization:
		return m.findLastOrganization(observers.nodes, creator, sequence)
	case workload.MedianNode:
		times := make([]time.Duration, len(observers.nodes))
		for i, n := range observers.nodes {
			times[i] = m.findVisibility(n, creator, sequence, scheduled)
		}
		slices.Sort(times)
		return times[(len(times)-1)/2]
	default:
		_, exposure := m.findLastNode(observers.nodes, creator, sequence, scheduled)
		return exposure
	}
}

// findLastOrganization returns when each organization had a node that exposed a block. The nodes of an organization
// must be consecutive.
func (m *merger) findLastOrganization(observers []*node, creator int, sequence uint64) (last time.Duration) {
	first := never
	for i, n := range observers {
		first = min(first, m.findExposure(n, creator, sequence))
		if i+1 == len(observers) || observers[i+1].ID.Organization != n.ID.Organization {
			last = max(last, first)
			first = never
		}
	}
	return last
}

// mapClients calls compute for each client, in parallel.
func mapClients[T any](clients []*client, compute func(*client) T) []T {
	results := make([]T, len(clients))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, c := range clients {
		group.Go(func() error {
			results[i] = compute(c)
			return nil
		})
	}
	_ = group.Wait() // no function returns an error
	return results
}

// measureVisibility returns the visibility of the sampled appends that the limit covers.
func (m *merger) measureVisibility(limitIndex int) *histogram.Histogram {
	limit := &m.workload.Limits[limitIndex]
	observers := observerSet{m.selectObservers(limit), limit.Scope}
	merged := &histogram.Histogram{}
	if len(observers.nodes) == 0 {
		return merged
	}
	for _, part := range mapClients(m.clients, func(c *client) *histogram.Histogram {
		part := &histogram.Histogram{}
		var bestPath time.Duration
		if limit.IsBeyondBestPath {
			bestPath, _ = m.paths.findFarthest(c.Organization, observers.nodes)
		}
		for _, sample := range c.Samples {
			if limit.Covers(c.Organization, sample.Scheduled) {
				scheduled := sample.Scheduled + c.clockOffset
				exposure := m.findScopedVisibility(observers, c.Organization, sample.Sequence, scheduled)
				part.Add(toMilliseconds(getElapsed(scheduled+bestPath, exposure)), 1)
			}
		}
		return part
	}) {
		merged.Merge(part)
	}
	unacknowledgedCount, interval := 0, int(m.sampling.Interval)
	for _, c := range m.clients {
		unacknowledgedCount += c.Limits[limitIndex].Unacknowledged
	}
	merged.Add(histogram.Infinite, (unacknowledgedCount+interval-1)/interval)
	return merged
}

// boundVisibility returns an upper bound on the visibility of every append that
// the limit covers, sampled or not. Each mark stands for the appends scheduled
// in one mark period, as if all were scheduled at its start and had its sequence.
func (m *merger) boundVisibility(limit *workload.Limit) time.Duration {
	observers := observerSet{m.selectObservers(limit), limit.Scope}
	bounds := mapClients(m.clients, func(c *client) (bound time.Duration) {
		if !limit.Organizations.Contains(c.Organization) {
			return 0
		}
		for index, sequence := range c.Marks {
			start := time.Duration(index) * result.MarkPeriod
			end := start + result.MarkPeriod
			if sequence > 0 && end > limit.From.Duration() && start < limit.To.Duration() {
				exposure := m.findScopedVisibility(observers, c.Organization, sequence, end+c.clockOffset)
				bound = max(bound, getElapsed(start+c.clockOffset, exposure))
			}
		}
		return bound
	})
	return slices.Max(append(bounds, 0))
}
